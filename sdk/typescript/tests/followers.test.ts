/** What a client learns from a real follower about its connection and its epoch. */

import { Client } from "@meterchain/client";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";

import { Devnet } from "./devnet.js";

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --followers 1 --accounts 2");
  return () => devnet.stop();
});

test("a repeated call is signed once after an epoch has lowered the highest limit", async () => {
  const client = new Client(devnet.getUrl(), {
    responseTimeoutMs: 60_000,
    retryTimeoutMs: 60_000,
    WebSocket,
  });
  const arcade = await client.loadContract("arcade");
  const { account, keys } = await client.getDevnetSigner("player0");
  let signatureCount = 0;
  const countingKeys = keys.map((key) => ({
    publicKey: key.publicKey,
    signMessage(message: Uint8Array) {
      signatureCount++;
      return key.signMessage(message);
    },
  }));
  const playMove = () => arcade.callAction({ account, keys: countingKeys }, "roll", {});
  await playMove();
  await devnet.runCommand("epoch schedule --set max_transaction_cpu_us=100000 --force");
  const readLimit = async () =>
    (await new Client(devnet.getUrl()).getChain()).parameters.max_transaction_cpu_us;
  await expect.poll(readLimit).toBe(100_000);
  await playMove();
  expect(signatureCount).toBe(2);
});

test("a socket's status says whether the follower is cut off", async () => {
  const socket = new WebSocket(`${devnet.getUrl().replace("http", "ws")}/v1/socket?allow_stale=true`);
  onTestFinished(() => socket.terminate());
  let status: { is_connected: boolean } | undefined;
  socket.on("message", (data: Buffer) => (status = JSON.parse(data.toString()) as typeof status));
  const pollConnection = () => {
    if (status) socket.send(JSON.stringify({ type: "get_status" }));
    return status?.is_connected;
  };
  await expect.poll(pollConnection).toBe(true);
  await devnet.controlNodes("partition f0");
  await expect.poll(pollConnection).toBe(false);
  await devnet.controlNodes("heal");
  await expect.poll(pollConnection).toBe(true);
});

test("a socket's status tells a producer's partition from a chain without blocks", async () => {
  const producers = await Devnet.start("--producers 4 --accounts 2");
  onTestFinished(() => producers.stop());
  const socket = new WebSocket(`${producers.getUrl(0).replace("http", "ws")}/v1/socket?allow_stale=true`);
  onTestFinished(() => socket.terminate());
  let status: { is_connected: boolean; age_ms: number } | undefined;
  socket.on("message", (data: Buffer) => (status = JSON.parse(data.toString()) as typeof status));
  const pollConnection = () => {
    if (status) socket.send(JSON.stringify({ type: "get_status" }));
    return status && status.age_ms > 900 ? status.is_connected : undefined;
  };
  await producers.controlNodes("partition p2 p3");
  await expect.poll(pollConnection).toBe(true);
  await producers.controlNodes("partition p0");
  await expect.poll(pollConnection).toBe(false);
});
