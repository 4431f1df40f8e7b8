/** Sockets that authenticate at a real follower and a real gateway. */

import { Client, type ClientOptions, type Signer } from "@meterchain/client";
import { beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";

import { Devnet } from "./devnet.js";

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --followers 1 --gateways 1 --accounts 2");
  return () => devnet.stop();
});

/** Returns a client, and the `authenticated` messages that it gets. */
function createClient(url: string, options: ClientOptions = {}) {
  const replies: unknown[] = [];
  class RecordingSocket extends WebSocket {
    constructor(address: string) {
      super(address);
      this.on("message", (data: Buffer) => {
        const { type, ...reply } = JSON.parse(data.toString()) as { type: string };
        if (type === "authenticated") replies.push(reply);
      });
    }
  }
  const timeouts = { responseTimeoutMs: 60_000, retryTimeoutMs: 60_000 };
  return { client: new Client(url, { ...timeouts, WebSocket: RecordingSocket, ...options }), replies };
}

async function createSession(): Promise<Signer> {
  const { client } = createClient(devnet.getUrl());
  return client.createSession(await client.getDevnetSigner("player0"), "arcade");
}

test.each([
  ["follower", -2],
  ["gateway", -1],
])("a player whose address is over its rate at a %s reads and plays through the socket", async (_, index) => {
  const error = { code: "rate_limited", message: "", retryable: true, details: {} };
  const fetch = () => Promise.resolve(Response.json({ error }, { status: 429 }));
  const session = await createSession();
  // The session's receipt can precede the state that has its key.
  await expect
    .poll(async () => (await createClient(devnet.getUrl(index)).client.getAccount("player0")).keys)
    .toContainEqual(expect.objectContaining({ public_key: session.keys[0]?.publicKey }));
  const { client, replies } = createClient(devnet.getUrl(index), { fetch });
  client.setSigner(session);
  const arcade = await client.loadContract("arcade");
  await arcade.callAction(session, "roll", {});
  await expect.poll(() => replies[0]).toEqual({ account: "player0" });
});

test("a call authenticates the socket by default, but never with a key that may prompt", async () => {
  const { client, replies } = createClient(devnet.getUrl());
  const [arcade, player] = await Promise.all([
    client.loadContract("arcade"),
    client.getDevnetSigner("player1"),
  ]);
  let promptCount = 0;
  const walletKeys = player.keys.map((key) => ({
    publicKey: key.publicKey,
    signMessage: (message: Uint8Array) => {
      promptCount++;
      return key.signMessage(message);
    },
  }));
  await arcade.callAction({ ...player, keys: walletKeys }, "roll", {});
  expect([promptCount, replies]).toEqual([1, []]);
  await arcade.callAction(player, "roll", {});
  await expect.poll(() => replies[0]).toEqual({ account: "player1" });
});
