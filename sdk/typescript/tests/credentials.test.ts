import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { inspect } from "node:util";

import { Client, SecretKey, signTransaction } from "@meterchain/client";
import { expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";

const PASSWORD = "hunter2";

test("the password of a URL reaches the proxy, but no error", async () => {
  const requests = new Set<string>();
  const server = createServer(({ url = "", headers }, response) => {
    requests.add(`${url.replace(/\?.*/, "")} ${atob(headers.authorization?.replace("Basic ", "") ?? "")}`);
    response.writeHead(401).end();
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  const host = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client(`http://reader:${PASSWORD}%21@${host}`, {
    retryTimeoutMs: 0,
    responseTimeoutMs: 60_000,
    WebSocket,
  });
  const body = {
    sender: "ann",
    contract: "game",
    action: "play",
    args: new Uint8Array(),
    max_cpu_us: 1,
    expiry_slot: 1,
  };
  const transaction = await signTransaction("aa".repeat(32), body, [SecretKey.generate()]);
  for (const operation of [
    () => client.getStatus(),
    () => client.submitTransaction(transaction, { timeoutMs: 500 }),
  ]) {
    const text = inspect([await operation().catch((error: unknown) => error), client], { depth: 10 });
    expect(text).toContain(`${host}/ failed: Error: HTTP status 401`);
    expect(text).not.toContain(PASSWORD);
  }
  expect([...requests]).toEqual(
    ["status", "socket", "transactions"].map((path) => `/v1/${path} reader:${PASSWORD}!`),
  );
});

test.each([
  `ftp://reader:${PASSWORD}@node.test`,
  `http://reader:${PASSWORD}@node.test:99999`,
  `http://reader:1/${PASSWORD}@node.test`,
  `http://reader:#${PASSWORD}@node.test`,
  `http://reader:${PASSWORD}`,
])("the invalid URL %s is reported without its password", (url) => {
  expect(() => new Client(url)).toThrow(new RegExp(`^expected a node URL(?!.*${PASSWORD})`));
});
