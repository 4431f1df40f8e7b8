/** A change of keys takes effect only on the keys that its signer saw. */

import { Client, createAddKeyAction, createSetKeysAction, SecretKey } from "@meterchain/client";
import { beforeAll, expect, test } from "vitest";

import { Devnet } from "./devnet.js";

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --accounts 1");
  return () => devnet.stop();
});

test("a delayed change of keys does not reinstate a revoked key", async () => {
  const client = new Client(devnet.urls);
  const owner = await client.getDevnetSigner("player0");
  const { keys } = await client.getAccount("player0");
  const lostKey = { public_key: SecretKey.generate().publicKey, scope: "full" } as const;
  await client.sendAction(owner, createAddKeyAction(lostKey));
  const delayed = await client.signAction(owner, createSetKeysAction("player0", [...keys, lostKey], 1));
  await client.sendAction(owner, createSetKeysAction("player0", keys, 1));
  await expect(client.submitTransaction(delayed)).rejects.toMatchObject({ code: "stale_account_change" });
  expect((await client.getAccount("player0")).keys).toEqual(keys);
});
