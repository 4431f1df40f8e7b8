/** The requests that `callAction` makes, and what it does when an estimated limit is too low. */

import { type Abi, Client, type Receipt } from "@meterchain/client";
import { beforeAll, expect, test } from "vitest";

import { abi } from "../../../web/src/game/abi.js";
import { Devnet } from "./devnet.js";
import { deploySource } from "./echo-contract.js";

const SUBMISSION = "/v1/transactions";
/** Over HTTP, a repeated call reads its sender and its contract at once, and then sends. */
const REPEATED_CALL = ["/v1/accounts", "/v1/contracts", SUBMISSION];
/** Costs more than `SMALL_ALLOWANCE_US`, even on the fastest permitted producer. */
const HEAVY_ITERATION_COUNT = 20_000_000;
const SMALL_ALLOWANCE_US = 2_000;

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

async function connectPlayer(name: string) {
  const paths: string[] = [];
  const client = new Client(devnet.urls, {
    responseTimeoutMs: 60_000,
    fetch(url, init) {
      paths.push(url.pathname.split("/", 3).join("/"));
      return fetch(url, init);
    },
  });
  return {
    client,
    player: await client.getDevnetSigner(name),
    arcade: await client.loadContract("arcade", abi),
    /** Returns the paths of the requests since the previous call. */
    takePaths: () => paths.splice(0),
    listOutcomes: async () =>
      (await client.getAccountHistory(name)).transactions.map(({ error_code }) => error_code).reverse(),
  };
}

/**
 * `work` loops `baseCount` times plus the stored count, and returns how often it has succeeded.
 * `gamble` does the same after a draw that its reservation does not cover.
 */
function deployWorker(account: string, { baseCount = 0, argumentType = "u8" } = {}): Promise<void> {
  const workerAbi = {
    version: 1,
    actions: [
      { name: "set_count", args: [{ name: "count", type: "u32" }], returns: "unit" },
      { name: "work", args: [{ name: "tag", type: argumentType }], returns: "u32" },
      { name: "gamble", args: [], returns: "u32" },
    ],
    tables: [{ name: "counts", key: ["u8"], value: "u32" }],
    events: [],
    errors: [],
  } as Abi;
  const source = `(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
    (import "meterchain" "get_row" (func $get_row (param i32 i32 i32 i32) (result i32)))
    (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (memory 1)
    (data (i32.const 0) "counts\\00\\00counts\\00\\01")
    (func (export "set_count")
      (call $set_row (i32.const 0) (i32.const 8) (i32.const 32) (call $read_args (i32.const 32) (i32.const 4))))
    (func $work (export "work") (local $count i32)
      (drop (call $get_row (i32.const 0) (i32.const 8) (i32.const 32) (i32.const 4)))
      (local.set $count (i32.add (i32.load (i32.const 32)) (i32.const ${baseCount})))
      (loop $next (br_if $next (i32.gt_s (local.tee $count (i32.sub (local.get $count) (i32.const 1))) (i32.const 0))))
      (drop (call $get_row (i32.const 8) (i32.const 8) (i32.const 40) (i32.const 4)))
      (i32.store (i32.const 40) (i32.add (i32.load (i32.const 40)) (i32.const 1)))
      (call $set_row (i32.const 8) (i32.const 8) (i32.const 40) (i32.const 4))
      (call $set_return_value (i32.const 40) (i32.const 4)))
    (func (export "gamble")
      (call $reserve_fuel (i64.const 200000))
      (call $draw_random (i32.const 48) (i32.const 4))
      (call $work))
    (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(workerAbi))}))`;
  return deploySource(devnet, account, source, argumentType === "u8" ? [] : ["action:work"]);
}

async function setCount(contract: string, count: number): Promise<void> {
  await devnet.runCommand(`contract call --sender player19 ${contract} set_count {"count":${count}}`);
}

test("a repeated action takes no simulation, also with other names, amounts and an explicit limit", async () => {
  const { player, arcade, takePaths } = await connectPlayer("player0");
  const moves = [
    () => arcade.callAction(player, "roll", {}),
    () => arcade.callAction(player, "open_pack", { count: 5 }),
    () => arcade.callAction(player, "battle", { opponent: "player1", rounds: 40 }),
    () => arcade.callAction(player, "transfer", { to: "player1", amount: 1 }),
  ];
  await Promise.all(moves.map((move) => move()));
  takePaths();
  moves.push(
    () => arcade.callAction(player, "open_pack", { count: 2 }),
    () => arcade.callAction(player, "battle", { opponent: "player17", rounds: 450 }),
    () => arcade.callAction(player, "transfer", { to: "player17", amount: 200 }),
    () => arcade.callAction(player, "raid", { boss: 1 }, { maxCpuUs: 5_000 }),
  );
  for (const move of moves) {
    await move();
    expect(takePaths()).toEqual(REPEATED_CALL);
  }
});

/** Returns a player whose client has seen a small allowance, which has been raised since. */
async function connectUnderestimatingPlayer(name: string, action: string, args: object) {
  await deployWorker(`${name}_game`);
  await devnet.runCommand(`contract set-draw-limit ${name}_game 400000000`);
  await devnet.runCommand(`account create ${name} --allowance-us ${SMALL_ALLOWANCE_US}`);
  const connection = await connectPlayer(name);
  const worker = await connection.client.loadContract(`${name}_game`);
  const callWorker = async () => (await worker.callAction(connection.player, action, { ...args })).value;
  expect([await callWorker(), await callWorker()]).toEqual([1, 2]);
  await devnet.runCommand(`account set-allowance ${name} 10000000`);
  await setCount(`${name}_game`, HEAVY_ITERATION_COUNT);
  return { ...connection, callWorker };
}

test("arguments that may cost more than any limit are simulated, so they fail free of charge", async () => {
  const { player, arcade, listOutcomes } = await connectPlayer("player1");
  const fight = (rounds: number) => arcade.callAction(player, "battle", { opponent: "player2", rounds });
  await fight(1);
  await expect(fight(4_000_000_000)).rejects.toMatchObject({ isFinal: false });
  await fight(5_000);
  expect(await listOutcomes()).toEqual([null, null]);
});

test.each(["work", "gamble"])(
  "a jump in the cost of %s takes no further request or attempt",
  async (action) => {
    await deployWorker(action);
    await devnet.runCommand(`contract set-draw-limit ${action} 400000000`);
    const { client, player, takePaths } = await connectPlayer("player2");
    const worker = await client.loadContract(action);
    const callWorker = async () =>
      (await worker.callAction(player, action, action === "work" ? { tag: 0 } : {})).value;
    await callWorker();
    await setCount(action, HEAVY_ITERATION_COUNT);
    takePaths();
    expect(await callWorker()).toBe(2);
    expect(takePaths()).toEqual(REPEATED_CALL);
  },
);

test("concurrent calls fit in an allowance of twice the highest limit", async () => {
  const { max_transaction_cpu_us } = (await new Client(devnet.urls).getChain()).parameters;
  await devnet.runCommand(`account create busy --allowance-us ${2 * max_transaction_cpu_us + 20_000}`);
  const { player, arcade, takePaths } = await connectPlayer("busy");
  await arcade.callAction(player, "roll", {});
  takePaths();
  const results = await Promise.all(Array.from({ length: 20 }, () => arcade.callAction(player, "roll", {})));
  expect(results.reduce((sum, { receipt }) => sum + receipt.max_cpu_us, 0)).toBeLessThan(
    2 * max_transaction_cpu_us + 19_000,
  );
  expect(takePaths()).toHaveLength(20 * REPEATED_CALL.length);
});

test("after too low a limit, the action executes once, watchers see one outcome, and later calls are simulated", async () => {
  const { client, callWorker, takePaths, listOutcomes } = await connectUnderestimatingPlayer("ann", "work", {
    tag: 0,
  });
  const controller = new AbortController();
  const outcomes: unknown[] = [];
  const watcher = client.watchTransactions({
    signal: controller.signal,
    onSettled: (_, outcome) => outcomes.push((outcome as Receipt).outcome),
  });
  expect(await callWorker()).toBe(3);
  takePaths();
  expect(await callWorker()).toBe(4);
  expect(takePaths()).toContain("/v1/simulate");
  controller.abort();
  await watcher;
  expect(outcomes).toEqual(["executed", "executed"]);
  expect(await listOutcomes()).toEqual([null, null, "cpu_exceeded", null, null]);
});

test("a run that has drawn is never repeated", async () => {
  const { callWorker, listOutcomes } = await connectUnderestimatingPlayer("bob", "gamble", {});
  await expect(callWorker()).rejects.toMatchObject({ code: "cpu_exceeded", isFinal: true });
  expect(await listOutcomes()).toEqual([null, null, "cpu_exceeded"]);
});

test("a costlier deployment executes once, and an incompatible one is not called", async () => {
  await deployWorker("upgraded");
  const { client, player, takePaths, listOutcomes } = await connectPlayer("player5");
  const worker = await client.loadContract("upgraded");
  const callWork = async () => (await worker.callAction(player, "work", { tag: 0 })).value;
  await callWork();
  await deployWorker("upgraded", { baseCount: HEAVY_ITERATION_COUNT });
  takePaths();
  expect(await callWork()).toBe(2);
  expect(takePaths().filter((path) => path === SUBMISSION)).toHaveLength(1);

  await deployWorker("upgraded", { argumentType: "u16" });
  await expect(worker.callAction(player, "work", { tag: 0 })).rejects.toMatchObject({
    name: "AbiError",
  });
  expect(takePaths()).not.toContain(SUBMISSION);
  expect(await listOutcomes()).toEqual([null, null]);
});

test.each([
  ["allowance", undefined],
  ["window with a sponsor", "arcade"],
])("a player with a small %s plays on without a simulation", async (_, sponsor) => {
  const name = sponsor ? "sponsored" : "frugal";
  await devnet.runCommand(`account create ${name} --allowance-us ${sponsor ? 0 : SMALL_ALLOWANCE_US}`);
  await devnet.runCommand(`account sponsor arcade --player-allowance-us ${SMALL_ALLOWANCE_US}`);
  const { player, arcade, takePaths, listOutcomes } = await connectPlayer(name);
  const roll = () => arcade.callAction(player, "roll", {}, { sponsor });
  await roll();
  takePaths();
  await roll();
  await roll();
  const expectedPaths = sponsor ? ["/v1/accounts", ...REPEATED_CALL] : REPEATED_CALL;
  expect(takePaths()).toEqual([...expectedPaths, ...expectedPaths]);
  expect(await listOutcomes()).toEqual([null, null, null]);

  await devnet.runCommand(
    sponsor ? "account sponsor arcade --player-allowance-us 1" : `account set-allowance ${name} 1`,
  );
  await expect(roll()).rejects.toMatchObject({
    name: "ApiError",
    code: "allowance_exceeded",
  });
  expect(takePaths()).not.toContain(SUBMISSION);
});

test("a failure of a repeated action is final once, and then found by the simulation", async () => {
  const { player, arcade } = await connectPlayer("player6");
  const buyChest = () => arcade.callAction(player, "buy_chest", {});
  await buyChest();
  for (const isFinal of [true, false])
    await expect(buyChest()).rejects.toMatchObject({ code: "chest_already_bought", isFinal });
});
