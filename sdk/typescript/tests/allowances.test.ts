/** A call that a node refuses can wait for its expiry, so the client finds the refusal before it sends. */

import { decodeTransaction } from "@meterchain/client";
import { afterEach, beforeEach, expect, test, vi } from "vitest";

import {
  connectPlayer,
  createAbi,
  createError,
  EXECUTED,
  getOutcome,
  PLAYER,
  ScriptedNode,
} from "./scripted-node.js";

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
  return {
    node,
    heal,
    client,
    allowancesUs,
    playMove,
    chargeNextTransaction,
    rest: game.createAction("rest", {}),
  };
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

test("a limit follows an allowance that has just halved elsewhere", async () => {
  const { allowancesUs, playMove } = await playFirstMove();
  allowancesUs.alice = 8_000;
  expect(Math.max(...(await playMove()))).toBeLessThanOrEqual(8_000);
});

test("a limit follows an epoch that has lowered the maximum", async () => {
  const { node, playMove } = await playFirstMove();
  node.epoch++;
  node.fields = {
    parameters: { slot_duration_us: 500_000, max_lifetime_slots: 600, max_transaction_cpu_us: 3_000 },
  };
  expect([await playMove(), await playMove()]).toEqual([[100], [3_000]]);
});

test.each([
  ["account_banned", { is_banned: true }],
  ["invalid_signature", { keys: [] }],
  ["not_sponsored", { sponsorship: undefined }],
  ["unpaid_charges", { unpaid_us: 500 }],
  ["contract_paused", { is_paused: true, outcome: "rejected", error_code: "contract_paused" }],
  ["abi_mismatch", { versions: [{ activation_slot: 50 }] }],
  [
    "allowance_exceeded",
    { sponsored_cpu: { allowance_us: 9, used_us: 0, scaled_usage: 0, available_us: 9 } },
  ],
])("over HTTP, a repeated call reports %s without sending", async (code, fields) => {
  const { node, client, heal } = await playFirstMove();
  const playMove = () => getOutcome(client.sendAction(PLAYER, heal, { sponsor: "game", maxCpuUs: 500 }));
  expect(await playMove()).toEqual(EXECUTED.receipt);
  node.submissions.length = 0;
  node.fields = fields;
  node.overrideBody = ({ pathname }) => {
    if (pathname.endsWith("/abi")) return createAbi(["flee", "heal"]);
    return pathname === "/v1/simulate" && code !== "contract_paused" ? createError(code) : undefined;
  };
  expect([await playMove(), node.submissions]).toMatchObject([{ code }, []]);
});

test("a repeated call is sent although the read of its account gets no answer", async () => {
  const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED });
  const { client, heal } = await connectPlayer([node], {
    fetch: (url, init) =>
      new Promise((resolve) => {
        if (node.submissions.length === 0 || init.body) resolve(node.createResponse(url, init));
      }),
  });
  await client.sendAction(PLAYER, heal);
  const startTime = performance.now();
  expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
  expect(performance.now() - startTime).toBeLessThanOrEqual(500);
});
