/** A node refuses a limit above the allowance, and the call then waits for its expiry. */

import { decodeTransaction } from "@meterchain/client";
import { afterEach, beforeEach, expect, test, vi } from "vitest";

import { connectPlayer, createAbi, EXECUTED, getOutcome, PLAYER, ScriptedNode } from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Returns a player who has called `play` once, with an allowance of 20,000 µs. */
async function playFirstMove() {
  const abi = createAbi(["heal"]);
  const actions = [...abi.actions, { name: "rest", args: [], returns: "unit" } as const];
  const allowancesUs = { alice: 20_000 };
  const versions = [{ activation_slot: 0, abi: { ...abi, actions } }];
  const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED, allowancesUs, versions });
  const { client, game, heal } = await connectPlayer([node]);
  /** Returns the limits that one call of `play` sends. */
  const playMove = async () => {
    node.submissions.length = 0;
    node.result = EXECUTED;
    await getOutcome(client.sendAction(PLAYER, heal));
    return node.submissions.map((transaction) => Number(decodeTransaction({ transaction }).max_cpu_us));
  };
  const chargeNextTransaction = (charged_us: number) => {
    node.onSubmission = () => {
      node.onSubmission = undefined;
      allowancesUs.alice -= charged_us;
      node.result = { ...EXECUTED, receipt: { ...EXECUTED.receipt, sender: "alice", charged_us } };
    };
  };
  await playMove();
  return { client, allowancesUs, playMove, chargeNextTransaction, rest: game.createAction("rest", {}) };
}

test("a limit follows the charges of other actions and of signed transactions", async () => {
  const { client, rest, playMove, chargeNextTransaction } = await playFirstMove();
  chargeNextTransaction(12_000);
  await client.sendAction(PLAYER, rest);
  expect(await playMove()).toEqual([4_000]);
  chargeNextTransaction(6_000);
  await client.submitTransaction(await client.signAction(PLAYER, rest));
  expect(await playMove()).toEqual([1_000]);
});

test("no call is sent while the allowance is exhausted", async () => {
  const { allowancesUs, playMove, chargeNextTransaction } = await playFirstMove();
  chargeNextTransaction(19_950);
  await playMove();
  expect([await playMove(), await playMove()]).toEqual([[], []]);
  allowancesUs.alice = 5_000;
  expect([await playMove(), await playMove()]).toEqual([[100], [2_500]]);
});

test("a small allowance is read again after a minute", async () => {
  const { allowancesUs, playMove } = await playFirstMove();
  allowancesUs.alice = 8_000;
  await vi.advanceTimersByTimeAsync(60_000);
  expect([await playMove(), await playMove()]).toEqual([[100], [4_000]]);
});

test.fails("known issue: a limit exceeds an allowance that has just halved elsewhere", async () => {
  const { allowancesUs, playMove } = await playFirstMove();
  allowancesUs.alice = 8_000;
  expect(Math.max(...(await playMove()))).toBeLessThanOrEqual(8_000);
});
