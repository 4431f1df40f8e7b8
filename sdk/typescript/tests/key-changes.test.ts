/** A change of keys takes effect only on the keys that its signer saw. */

import {
  type AccountKey,
  Client,
  createAddKeyAction,
  createRemoveKeyAction,
  createSetKeysAction,
  SecretKey,
} from "@meterchain/client";
import { beforeAll, describe, expect, test, vi } from "vitest";

import { Devnet } from "./devnet.js";

let devnet: Devnet;

const generateKey = (): AccountKey => ({ public_key: SecretKey.generate().publicKey, scope: "full" });

describe.each([4, 5])("at protocol version %i", (protocolVersion) => {
  beforeAll(async () => {
    devnet = await Devnet.start(`--producers 1 --accounts 4 --protocol-version ${protocolVersion}`);
    return () => devnet.stop();
  });

  test("a delayed change of keys does not reinstate a revoked key", async () => {
    const client = new Client(devnet.urls);
    const owner = await client.getDevnetSigner("player0");
    const { keys } = await client.getAccount("player0");
    const lostKey = generateKey();
    await client.sendAction(owner, createAddKeyAction(lostKey));
    const delayed = await client.signAction(owner, createSetKeysAction("player0", [...keys, lostKey], 1));
    await client.sendAction(owner, createSetKeysAction("player0", keys, 1));
    await expect(client.submitTransaction(delayed)).rejects.toMatchObject({ code: "stale_account_change" });
    expect((await client.getAccount("player0")).keys).toEqual(keys);
  });

  test("a delayed copy of an addition does not reinstate the key after its removal", async () => {
    const client = new Client(devnet.urls);
    const [owner, key] = [await client.getDevnetSigner("player1"), generateKey()];
    const delayed = await client.signAction(owner, createAddKeyAction(key));
    await client.sendAction(owner, createAddKeyAction(key));
    await client.sendAction(owner, createRemoveKeyAction(key.public_key));
    await expect(client.submitTransaction(delayed)).rejects.toMatchObject({ code: "stale_account_change" });
    await client.sendAction(owner, createAddKeyAction(key));
  });

  test("a thief's change of keys does not stop a recovery", async () => {
    const client = new Client(devnet.urls);
    const [operator, thief] = [
      await client.getDevnetSigner("operator"),
      await client.getDevnetSigner("player2"),
    ];
    const keys = [generateKey()];
    const recovery = await client.signAction(operator, createSetKeysAction("player2", keys, 1));
    await client.sendAction(thief, createAddKeyAction(generateKey()));
    await client.submitTransaction(recovery);
    await client.sendAction(operator, createSetKeysAction("player2", keys, 1));
    expect(await client.getAccount("player2")).toMatchObject({
      keys,
      recovery_count: 2,
    });
  });

  test("a change that is signed after a revocation restores the key", async () => {
    const client = new Client(devnet.urls);
    const [operator, owner] = [
      await client.getDevnetSigner("operator"),
      await client.getDevnetSigner("player3"),
    ];
    const { keys, slot } = await client.getAccount("player3");
    const sessionKey = {
      ...generateKey(),
      scope: { session: { contract: "arcade", expiry_slot: slot + 10_000 } },
    };
    for (const [signer, key] of [
      [owner, sessionKey],
      [operator, generateKey()],
    ] as const) {
      await client.sendAction(owner, createAddKeyAction(key));
      await client.sendAction(owner, createRemoveKeyAction(key.public_key));
      await client.sendAction(signer, createSetKeysAction("player3", [...keys, key], 1));
      expect((await client.getAccount("player3")).keys).toEqual([...keys, key]);
    }
  });

  test("a delayed addition of a session key does not undo a sign-out", async () => {
    const client = new Client(devnet.urls);
    const [owner, key] = [await client.getDevnetSigner("player1"), SecretKey.generate()];
    const { slot } = await client.getAccount("player1");
    const scope = { session: { contract: "arcade", expiry_slot: slot + 10_000 } };
    const delayed = await client.signAction(owner, createAddKeyAction({ public_key: key.publicKey, scope }));
    await client.createSession(owner, "arcade", { key });
    await client.sendAction(owner, createRemoveKeyAction(key.publicKey));
    await expect(client.submitTransaction(delayed)).rejects.toMatchObject({ code: "stale_account_change" });
    await client.createSession(owner, "arcade", { key });
  });

  test("concurrent renewals of one session key all succeed", async () => {
    const [owner, key] = [await new Client(devnet.urls).getDevnetSigner("player0"), SecretKey.generate()];
    const renewals = Array.from({ length: 8 }, (_, index) =>
      new Client(devnet.urls).createSession(owner, "arcade", { key, durationSeconds: 600 * (index + 1) }),
    );
    await expect(Promise.all(renewals)).resolves.toHaveLength(8);
  });

  test("a pending session survives the removal of another key, but not of its own", async () => {
    const [client, otherClient] = [new Client(devnet.urls), new Client(devnet.urls)];
    const owner = await client.getDevnetSigner("player1");
    for (const isSameKey of [false, true]) {
      const key = SecretKey.generate();
      const removedKey = isSameKey ? key : SecretKey.generate();
      vi.spyOn(client, "sendAction").mockImplementationOnce(async (signer, action) => {
        const delayed = await client.signAction(signer, action, { maxCpuUs: 1_000 });
        await otherClient.createSession(owner, "arcade", { key: removedKey });
        await otherClient.sendAction(owner, createRemoveKeyAction(removedKey.publicKey));
        return client.submitTransaction(delayed);
      });
      const [result] = await Promise.allSettled([client.createSession(owner, "arcade", { key })]);
      expect(result).toMatchObject(
        isSameKey ? { reason: { code: "stale_account_change" } } : { status: "fulfilled" },
      );
      const { keys } = await client.getAccount("player1");
      expect(keys.some(({ public_key }) => public_key === key.publicKey)).toBe(!isSameKey);
    }
  });

  test("a delayed renewal does not reinstate a session that was shortened and has expired", async () => {
    const [client, otherClient] = [new Client(devnet.urls), new Client(devnet.urls)];
    const [owner, key] = [await client.getDevnetSigner("player1"), SecretKey.generate()];
    await otherClient.createSession(owner, "arcade", { key });
    const scope = { session: { contract: "arcade", expiry_slot: (await client.getAccount("player1")).slot } };
    const shortenedKey = { public_key: key.publicKey, scope };
    vi.spyOn(client, "sendAction").mockImplementationOnce(async (signer, action) => {
      const delayed = await client.signAction(signer, action, { maxCpuUs: 1_000 });
      await otherClient.sendAction(owner, createAddKeyAction(shortenedKey));
      return client.submitTransaction(delayed);
    });
    await expect(client.createSession(owner, "arcade", { key })).rejects.toMatchObject({
      code: "stale_account_change",
    });
    expect((await client.getAccount("player1")).keys).toContainEqual(shortenedKey);
  });

  test("a pending session survives the addition of a full key", async () => {
    const [client, otherClient] = [new Client(devnet.urls), new Client(devnet.urls)];
    const owner = await client.getDevnetSigner("player1");
    vi.spyOn(client, "sendAction").mockImplementationOnce(async (signer, action) => {
      const delayed = await client.signAction(signer, action, { maxCpuUs: 1_000 });
      await otherClient.sendAction(owner, createAddKeyAction(generateKey()));
      return client.submitTransaction(delayed);
    });
    const [key] = (await client.createSession(owner, "arcade")).keys;
    const { keys } = await client.getAccount("player1");
    expect(keys.map(({ public_key }) => public_key)).toContain(key.publicKey);
  });

  test("a delayed removal does not remove a key that was restored", async () => {
    const client = new Client(devnet.urls);
    const [owner, key] = [await client.getDevnetSigner("player0"), generateKey()];
    const [addition, removal] = [createAddKeyAction(key), createRemoveKeyAction(key.public_key)];
    await client.sendAction(owner, addition);
    const delayed = await client.signAction(owner, removal);
    await client.sendAction(owner, removal);
    await client.sendAction(owner, addition);
    await expect(client.submitTransaction(delayed)).rejects.toMatchObject({ code: "stale_account_change" });
    await client.sendAction(owner, removal);
  });

  test("two expired session keys are renewed concurrently", async () => {
    const [client, otherClient] = [new Client(devnet.urls), new Client(devnet.urls)];
    const owner = await client.getDevnetSigner("player0");
    const keys = [SecretKey.generate(), SecretKey.generate()] as const;
    const scope = { session: { contract: "arcade", expiry_slot: 1 } };
    const expiredKeys = keys.map(({ publicKey }) => ({ public_key: publicKey, scope }));
    const fullKey = { public_key: owner.keys[0]?.publicKey ?? "", scope: "full" } as const;
    await client.sendAction(owner, createSetKeysAction("player0", [fullKey, ...expiredKeys], 1));
    vi.spyOn(client, "sendAction").mockImplementationOnce(async (signer, action) => {
      const delayed = await client.signAction(signer, action, { maxCpuUs: 1_000 });
      await otherClient.createSession(owner, "arcade", { key: keys[1] });
      return client.submitTransaction(delayed);
    });
    await client.createSession(owner, "arcade", { key: keys[0] });
    expect((await client.getAccount("player0")).keys).toHaveLength(3);
  });
});

test.each([
  ["no point", "02" + "00".repeat(31)],
  ["the identity", "01" + "00".repeat(31)],
  ["a point of small order", "00".repeat(32)],
  ["a point outside the subgroup", "03" + "00".repeat(31)],
])("a public key that is %s is not installed", (_, public_key) => {
  const key = { public_key, scope: "full" } as const;
  expect(() => createAddKeyAction(key)).toThrow("is not a public key");
  expect(() => createSetKeysAction("player0", [generateKey(), key], 1)).toThrow("is not a public key");
  expect(createRemoveKeyAction(public_key).args).toEqual({ public_key });
});
