import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import {
  Client,
  computeUsage,
  type Contract,
  createAddKeyAction,
  createRemoveKeyAction,
  createSetKeysAction,
  decodeTransaction,
  encodeRowKey,
  formatJson,
  type Proof,
  SecretKey,
  type SignedTransaction,
  signTransaction,
  verifyAccountProof,
} from "@meterchain/client";
import { hex } from "@scure/base";
import { beforeAll, describe, expect, expectTypeOf, test, vi } from "vitest";
import { WebSocket } from "ws";

import { abi } from "../../../web/src/game/abi.js";
import { collectItems, Devnet } from "./devnet.js";
import { deployEchoContract, VALUE_VECTORS } from "./echo-contract.js";

let devnet: Devnet;
let client: Client;
let arcade: Contract<typeof abi>;
let echo: Contract;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  client = new Client(devnet.urls, { responseTimeoutMs: 60_000, WebSocket });
  arcade = await client.loadContract("arcade", abi);
  await deployEchoContract(devnet);
  echo = await client.loadContract("echo");
});

const getStateRoot = async (height: number) => (await client.getBlockSummary(height)).state_root;

test("a view needs no sender", async () => {
  expect(await echo.callView("view_value", { value: 7 })).toBe(7n);
  await expect(echo.callView("post_note", { text: "" })).rejects.toThrow("expected a view");
});

test("a string key with separators and control characters is read, scanned and proven", async () => {
  await echo.callAction(await client.getDevnetSigner("player0"), "post_note", { text: "found" });
  const key = ["a, b/%\0\x01", 7];
  expect(await echo.getProvenRow("string_keys", key, getStateRoot)).toBe("found");
  expect(await collectItems(echo.scanRows("string_keys", { prefix: [key[0]] }))).toEqual([
    { key, value: "found" },
  ]);
  expect(await collectItems(echo.scanRows("string_keys", { prefix: ["a"] }))).toEqual([]);
});

test.each([...VALUE_VECTORS.entries()])(
  "the Rust code agrees on vector %i",
  async (index, [, value, bytes]) => {
    const player = await client.getDevnetSigner("player0");
    const { contract, action, args } = echo.createAction(`echo_${index}`, { value });
    const line = formatJson({ sender: player.account, contract, action, args, max_cpu_us: 5_000 });
    const expected = JSON.parse(await devnet.runCommand("tx sign", line)) as SignedTransaction;
    const body = decodeTransaction(expected);
    expect(hex.encode(body.args)).toBe(bytes);
    expect(await signTransaction((await client.getChain()).chain_id, body, player.keys)).toEqual(expected);
    const signed = await client.signAction(player, echo.createAction(action, { value }));
    expect(body.abi_fingerprint).toHaveLength(8);
    expect(decodeTransaction(signed).abi_fingerprint).toEqual(body.abi_fingerprint);
    const simulation = await client.simulateAction(player.account, echo.createAction(action, { value }));
    expect(simulation.return_value).toEqual(JSON.parse(formatJson(value)));
  },
);

describe("actions", () => {
  test("have the types of the ABI, and their effects are readable at once", async () => {
    const player = await client.getDevnetSigner("player1");
    const { value, receipt } = await arcade.callAction(player, "open_pack", { count: 3 });
    expectTypeOf(value).toEqualTypeOf<
      { kind: number; rarity: "common" | "rare" | "epic" | "legendary"; power: number }[]
    >();
    const rows = await collectItems(arcade.scanRows("items", { prefix: ["player1"] }));
    expectTypeOf(rows).items.toHaveProperty("key").toEqualTypeOf<[string, bigint]>();
    expect(rows).toEqual(value.map((item, index) => ({ key: ["player1", BigInt(index)], value: item })));
    expect(receipt.max_cpu_us).toBeGreaterThanOrEqual(
      receipt.fuel / (await client.getChain()).parameters.min_fuel_per_us,
    );
    expect((await client.getAccountHistory("player1")).transactions).toMatchObject([
      { id: receipt.id, used_us_after: BigInt(receipt.charged_us) },
    ]);

    // @ts-expect-error The action does not exist.
    await expect(arcade.callAction(player, "open_pak", {})).rejects.toThrow(
      "expected one of the actions [battle,",
    );
    // @ts-expect-error `count` is missing.
    await expect(arcade.callAction(player, "open_pack", {})).rejects.toThrow(
      "args.count: expected an integer",
    );
    // @ts-expect-error The key has two parts.
    await expect(arcade.getRow("items", ["player1"])).rejects.toThrow("an array of 2 parts");
  });

  test("keep integers above 2^53 exact", async () => {
    const result = await echo.callAction(await client.getDevnetSigner("player0"), "echo_4", {
      value: 2n ** 53n + 1n,
    });
    expect(result.value).toBe(2n ** 53n + 1n);
    expect(await arcade.getRow("balances", ["overflow.sink"])).toBe(2n ** 64n - 1n);
    expect((await client.getAccount("operator")).cpu.allowance_us).toBe(2n ** 64n - 1n);
  });

  test("are not sent if the simulation fails, unless the caller sets maxCpuUs", async () => {
    const player = await client.getDevnetSigner("player2");
    await expect(arcade.callAction(player, "open_chest", {})).rejects.toMatchObject({
      code: "no_chest",
      isFinal: false,
    });
    expect((await client.getAccount("player2")).cpu.used_us).toBe(0n);
    const overflow = arcade.callAction(
      player,
      "transfer",
      { to: "overflow.sink", amount: 1 },
      { maxCpuUs: 5_000 },
    );
    await expect(overflow).rejects.toMatchObject({
      code: "arithmetic_overflow",
      isFinal: true,
      receipt: { outcome: "rejected" },
    });
  });

  test("report an undecodable return value together with the receipt", async () => {
    const result = echo.callAction(await client.getDevnetSigner("player0"), "return_wrong_type", {
      value: 9,
    });
    await expect(result).rejects.toMatchObject({
      code: "undecodable_result",
      receipt: { outcome: "executed" },
    });
  });

  test("do not depend on the local clock", async ({ onTestFinished }) => {
    onTestFinished(() => void vi.useRealTimers());
    vi.setSystemTime(0);
    const { receipt } = await arcade.callAction(await client.getDevnetSigner("player0"), "roll", {});
    expect(receipt.outcome).toBe("executed");
  });
});

test("a stale expected ABI is refused", async () => {
  const staleAbi = { ...abi, actions: [{ name: "roll", args: [], returns: "u64" }] } as const;
  await expect(client.loadContract("arcade", staleAbi)).rejects.toThrow("differs in actions.roll");
});

test("a session key calls only its contract, until it is removed", async () => {
  const owner = await client.getDevnetSigner("player3");
  const session = await client.createSession(owner, "arcade");
  const refusal = { code: "invalid_signature" };
  expect((await arcade.callAction(session, "roll", {})).receipt.sender).toBe("player3");
  await expect(echo.callAction(session, "post_note", { text: "" })).rejects.toMatchObject(refusal);
  await expect(client.createSession(session, "echo")).rejects.toMatchObject(refusal);
  await client.sendAction(owner, createRemoveKeyAction(session.keys[0].publicKey));
  await expect(arcade.callAction(session, "roll", {})).rejects.toMatchObject(refusal);
});

test("a session key is renewed for its contract, and refused for another", async () => {
  const owner = await client.getDevnetSigner("player8");
  const session = await client.createSession(owner, "arcade");
  const [key] = session.keys;
  await expect(client.createSession(owner, "echo", { key })).rejects.toMatchObject({ code: "key_in_use" });
  await client.createSession(owner, "arcade", { key });
  expect((await arcade.callAction(session, "roll", {})).receipt.outcome).toBe("executed");

  const options = { key: SecretKey.generate() };
  const results = await Promise.allSettled(
    ["arcade", "echo"].map((name) => client.createSession(owner, name, options)),
  );
  expect(results).toMatchObject([{ status: "fulfilled" }, { reason: { code: "key_in_use" } }]);
});

test("a session's expiry above 2^53 is never written back rounded", async () => {
  const owner = await client.getDevnetSigner("player9");
  const session = { contract: "arcade", expiry_slot: (2n ** 53n + 1n) as unknown as number };
  const action = createAddKeyAction({ public_key: SecretKey.generate().publicKey, scope: { session } });
  await client.sendAction(owner, action, { maxCpuUs: 5_000 });
  const { keys } = await client.getAccount("player9");
  expect(() => createSetKeysAction("player9", keys, 1)).toThrow("not exact");
});

test("an account with a threshold of 2 needs both keys", async () => {
  const keys = [SecretKey.generate(), SecretKey.generate()];
  const rotation = createSetKeysAction(
    "player4",
    keys.map((key) => ({ public_key: key.publicKey, scope: "full" })),
    2,
  );
  await client.sendAction(await client.getDevnetSigner("player4"), rotation);
  await expect(
    arcade.callAction({ account: "player4", keys: keys.slice(1) }, "roll", {}),
  ).rejects.toMatchObject({ code: "invalid_signature" });
  expect((await arcade.callAction({ account: "player4", keys }, "roll", {})).receipt.outcome).toBe(
    "executed",
  );
});

test("computeUsage predicts the node's retry_slot exactly", async () => {
  const player = await client.getDevnetSigner("exhausted");
  await writeFile(
    join(devnet.directory, "accounts.csv"),
    "name,allowance_us,used_us\nexhausted,100003,100003\n",
  );
  await devnet.runCommand("account import accounts.csv");
  const { parameters } = await client.getChain();
  const { cpu, slot } = await client.getAccount("exhausted", { requiredUs: 5_000 });
  const retrySlot = cpu.retry_slot ?? NaN;
  expect(cpu).toMatchObject(computeUsage(cpu, slot, parameters));
  expect([retrySlot - 1, retrySlot].map((slot) => computeUsage(cpu, slot, parameters).available_us)).toEqual([
    4_999n,
    5_000n,
  ]);
  await expect(arcade.callAction(player, "roll", {}, { maxCpuUs: 5_000 })).rejects.toMatchObject({
    details: { retry_slot: retrySlot },
  });
  await expect(arcade.callAction(player, "roll", {})).rejects.toMatchObject({
    name: "ApiError",
    code: "allowance_exceeded",
  });
});

test("a batch has one result per transaction, and its rows and events span pages", async () => {
  const player = await client.getDevnetSigner("player5");
  const action = arcade.createAction("open_pack", { count: 50 });
  const transactions = await Promise.all(
    Array.from({ length: 50 }, () => client.signAction(player, action, { maxCpuUs: 20_000 })),
  );
  const stranger = { ...player, keys: [SecretKey.generate()] };
  transactions.unshift(await client.signAction(stranger, action, { maxCpuUs: 20_000, lifetimeSeconds: 20 }));
  expect(await client.submitBatch(transactions)).toMatchObject([
    { code: "invalid_signature" },
    ...transactions.slice(1).map(({ id }) => ({ id, outcome: "executed" })),
  ]);

  const rows = await collectItems(arcade.scanRows("items", { prefix: ["player5"] }));
  expect(rows.map(({ key }) => Number(key[1]))).toEqual([...Array(2_500).keys()]);
  expect(await collectItems(arcade.scanRows("items", { after: ["player5", 9], limit: 1_001 }))).toEqual(
    rows.slice(10, 1_011),
  );

  const range = { fromHeight: 0, toHeight: (await client.getStatus()).final_height, sender: "player5" };
  const events = await collectItems(arcade.subscribeEvents("legendary_found", range));
  expect(events.map(({ data }) => [data.player, data.serial_number])).toEqual(
    rows.filter(({ value }) => value.rarity === "legendary").map(({ key }) => key),
  );

  const unsent = await client.signAction(player, arcade.createAction("roll", {}));
  const [refused, resent] = await client.submitBatch([
    unsent,
    ...Array.from({ length: 20 }, () => transactions).flat(),
  ]);
  expect(refused).toMatchObject({ code: "batch_too_large" });
  expect(resent).toMatchObject({ code: "unknown_outcome", cause: { code: "batch_too_large" } });
});

test("a scan starts after a key that is outside its prefix", async () => {
  await arcade.callAction(await client.getDevnetSigner("player5"), "open_pack", { count: 1 });
  const scanAfter = (account: string) =>
    collectItems(arcade.scanRows("items", { prefix: ["player5"], after: [account, 3], limit: 1 }));
  for (const account of ["player", "player4"])
    expect(await scanAfter(account)).toMatchObject([{ key: ["player5", 0n] }]);
  for (const account of ["player50", "player6"]) expect(await scanAfter(account)).toEqual([]);
});

test("a signal ends a subscription", async () => {
  const controller = new AbortController();
  const blocks = client.subscribeBlocks({ signal: controller.signal });
  await blocks.next();
  const nextBlock = blocks.next();
  controller.abort(new Error("stopped"));
  await expect(nextBlock).rejects.toThrow("stopped");
});

test("a response names the slot of its height, and the epoch", async () => {
  const { headers } = await fetch(`${devnet.getUrl()}/v1/contracts/arcade/tables/balances/rows/player0`);
  const { slot } = await client.getBlockSummary(Number(headers.get("meterchain-height")));
  expect(headers.get("meterchain-slot")).toBe(String(slot));
  expect(headers.get("meterchain-epoch")).toBe(String((await client.getChain()).epoch));
});

describe("proofs", () => {
  test("cover accounts, rows and absent rows", async () => {
    await client.createSession(await client.getDevnetSigner("player6"), "arcade");
    expect(await client.getAccount("player6")).toMatchObject(
      await client.getProvenAccount("player6", getStateRoot),
    );
    expect(await arcade.getProvenRow("balances", ["player6"], getStateRoot)).toBe(10n ** 12n);
    expect(await arcade.getProvenRow("balances", ["nobody"], getStateRoot)).toBeUndefined();
    await expect(arcade.getProvenRow("balances", ["player6"], () => getStateRoot(0))).rejects.toMatchObject({
      code: "invalid_proof",
    });
  });

  test("use the node's encoding of every kind of key part", async () => {
    const response = await fetch(
      `${devnet.getUrl()}/v1/contracts/echo/tables/mixed_keys/rows/a,-2,3,258,true,0a0b?proof=true`,
    );
    const { error } = (await response.json()) as { error: { details: { proof: { key: string } } } };
    const keys = echo.abi.tables
      .filter(({ name }) => name === "mixed_keys")
      .map((table) => encodeRowKey(table, ["a", -2, 3, 258n, true, "0a0b"]));
    expect(keys.map((key) => `04046563686f${hex.encode(key)}`)).toEqual([error.details.proof.key]);
  });

  test.for([1, 2, 3])(
    "of protocol version %i fail if any part is changed",
    async (version, { onTestFinished }) => {
      const network = await Devnet.start(`--producers 1 --accounts 200 --protocol-version ${version}`);
      onTestFinished(() => network.stop());
      const response = await fetch(`${network.getUrl()}/v1/accounts/player7?proof=true`);
      const { height, proof } = (await response.json()) as {
        height: number;
        proof: Proof & { value: string };
      };
      const root = (await new Client(network.urls).getBlockSummary(height)).state_root;
      expect(verifyAccountProof(root, "player7", proof)?.threshold).toBe(1);
      expect(() => verifyAccountProof(root, "player8", proof)).toThrow("does not connect");
      const changes: Partial<Proof>[] = [
        { value: null },
        { value: `01ff${proof.value.slice(4)}` },
        { value: null, leaf: null, entries: undefined, steps: [] },
        { value: null, entries: [], steps: [] },
        { value: null, entries: (proof.entries ?? []).filter((entry) => entry.value !== proof.value) },
        { steps: proof.steps.slice(1) },
        ...proof.steps.flatMap((step, index) =>
          [
            { bit_index: step.bit_index + 1 },
            { bit_index: step.bit_index + 256 },
            { sibling: root },
            { sibling: "" },
          ].map((change) => ({ steps: proof.steps.with(index, { ...step, ...change }) })),
        ),
      ];
      for (const change of changes) {
        expect(() => verifyAccountProof(root, "player7", { ...proof, ...change })).toThrow(
          "does not connect",
        );
      }
      // Another key's leaf proves absence only if the path of the absent key leads to it.
      expect(() => verifyAccountProof(root, "player8", { ...proof, value: null })).toThrow(
        "does not connect",
      );
    },
  );
});

test("a sponsor pays for a player without an allowance", async () => {
  await devnet.runCommand("account create sponsored --allowance-us 0");
  await devnet.runCommand("account sponsor arcade --player-allowance-us 1000");
  const player = await client.getDevnetSigner("sponsored");
  const { receipt } = await arcade.callAction(player, "roll", {}, { sponsor: "arcade" });
  expect(receipt).toMatchObject({ outcome: "executed", sponsor: "arcade" });
  await expect(arcade.callAction(player, "roll", {})).rejects.toMatchObject({ code: "allowance_exceeded" });
});

test("a sponsored player without an allowance starts and ends a session", async () => {
  await devnet.runCommand("account create sponsored_session --allowance-us 0");
  await devnet.runCommand("account sponsor arcade --player-allowance-us 100000");
  const [player, options] = [await client.getDevnetSigner("sponsored_session"), { sponsor: "arcade" }];
  const session = await client.createSession(player, "arcade", options);
  await arcade.callAction(session, "roll", {}, options);
  await client.sendAction(player, createRemoveKeyAction(session.keys[0].publicKey), options);
  expect((await client.getAccount("sponsored_session")).keys).toHaveLength(1);
});

test("an owner without an allowance removes a key, but adds none", async () => {
  await devnet.runCommand("account create drained --allowance-us 100000");
  const owner = await client.getDevnetSigner("drained");
  const session = await client.createSession(owner, "arcade");
  await devnet.runCommand("account set-allowance drained 0");
  const replacement = createSetKeysAction(
    "drained",
    [{ public_key: session.keys[0].publicKey, scope: "full" }],
    1,
  );
  await expect(client.sendAction(owner, replacement)).rejects.toMatchObject({ code: "allowance_exceeded" });
  await client.sendAction(owner, createRemoveKeyAction(session.keys[0].publicKey));
  expect((await client.getAccount("drained")).keys).toHaveLength(1);
});

test("a refusal over HTTP is reported at once, and of it and its retry only one runs", async () => {
  await devnet.runCommand("account create retrying --allowance-us 1000000");
  const httpClient = new Client(devnet.urls, { WebSocket: null, retryTimeoutMs: 60_000 });
  const [player, roll] = [await client.getDevnetSigner("retrying"), arcade.createAction("roll", {})];
  const refused = await httpClient.signAction(player, roll, { lifetimeSeconds: 290 });
  await devnet.runCommand("account ban retrying");
  await expect(httpClient.submitTransaction(refused)).rejects.toMatchObject({ code: "account_banned" });
  await devnet.runCommand("account unban retrying");
  await httpClient.getBlockSummary((await client.getStatus()).final_height);
  expect((await httpClient.sendAction(player, roll)).id).toBe(refused.id);
  // A delayed copy of the refused request arrives.
  expect((await client.submitTransaction(refused)).id).toBe(refused.id);
  expect((await client.getAccountHistory("retrying")).transactions).toHaveLength(1);
});
