/** Answers that are hard to time with real nodes: lagging, stale and pruned nodes, upgrades, reloads and tabs. */

import {
  decodeTransaction,
  type PendingTransactionError,
  type Receipt,
  type SignedTransaction,
} from "@meterchain/client";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";

import {
  CHAIN_ID,
  connectPlayer,
  createAbi,
  createClient,
  createError,
  EXECUTED,
  getOutcome,
  PLAYER,
  REFUSED,
  ScriptedNode,
  watchTransactions,
} from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

describe("a read", () => {
  test.each([false, true])("never goes backwards, with allowStaleReads %s", async (allowStaleReads) => {
    const ahead = new ScriptedNode({ height: 76 });
    const client = createClient([ahead, new ScriptedNode({ height: 7 })], { allowStaleReads });
    expect((await client.getStatus()).final_height).toBe(76);
    ahead.isDown = true;
    const reads = [
      client.getStatus(),
      client.getAccountHistory("alice"),
      client.getAccount("nobody"),
      client.getChain(),
    ];
    expect(await getOutcome(Promise.allSettled(reads))).toMatchObject(
      reads.map(() => ({ reason: { code: "node_behind" } })),
    );
  });

  test("prefers a current node, and then the least stale one", async () => {
    const current = new ScriptedNode({ height: 5 });
    const staleNodes = [10, 30, 20].map((height) => new ScriptedNode({ height, isStale: true }));
    const readHistory = (nodes: ScriptedNode[]) =>
      getOutcome(createClient(nodes, { allowStaleReads: true }).getAccountHistory("alice"));
    expect(await readHistory([...staleNodes, current])).toMatchObject({ height: 5 });
    expect(await readHistory(staleNodes)).toMatchObject({ height: 30 });
  });

  test("does not report an account as unknown from stale state", async () => {
    const client = createClient([new ScriptedNode({ isStale: true })]);
    expect(await getOutcome(client.getAccount("nobody"))).toMatchObject({ code: "node_stale" });
  });

  test("of a history comes from the node with the longest one, in any order of URLs", async () => {
    const nodes = [90, 40, 70].map((firstHeight) => new ScriptedNode({ firstHeight }));
    for (const order of [nodes, nodes.toReversed(), [new ScriptedNode({ isDown: true }), ...nodes]])
      expect(await getOutcome(createClient(order).getAccountHistory("alice"))).toMatchObject({
        first_height: 40,
      });
  });
});

describe("an outcome is unknown", () => {
  test.each(["not_ready", "overloaded", "internal_error"])(
    "after %s from a node that may have admitted the transaction",
    async (code) => {
      const { client, heal } = await connectPlayer([
        new ScriptedNode({ hasHeaders: false, result: createError(code, true) }),
      ]);
      const transaction = await client.signAction(PLAYER, heal);
      const outcome = await getOutcome(client.submitTransaction(transaction, { timeoutMs: 3_000 }));
      expect(outcome).toMatchObject({ code: "unknown_outcome", transaction });
    },
  );

  test("after a refusal of bytes that may have been sent before", async () => {
    const node = new ScriptedNode({ result: REFUSED });
    const { client, heal } = await connectPlayer([node]);
    const transaction = await client.signAction(PLAYER, heal);
    const restored = JSON.parse(JSON.stringify(transaction)) as SignedTransaction;
    expect(await getOutcome(client.submitTransaction(restored))).toMatchObject({ code: "unknown_outcome" });

    node.result = EXECUTED;
    await client.submitTransaction(transaction);
    node.result = REFUSED;
    expect(await getOutcome(client.submitTransaction(transaction))).toMatchObject({
      code: "unknown_outcome",
    });
  });

  test("if only a node of another chain calls the transaction expired", async () => {
    const foreignNode = new ScriptedNode({ chainId: "bb".repeat(32), result: { status: "expired" } });
    const { client, heal } = await connectPlayer([new ScriptedNode(), foreignNode]);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
  });
});

test("a refusal by a node that lags behind an earlier read moves the transaction on", async () => {
  const [lagging, current] = [new ScriptedNode({ result: REFUSED }), new ScriptedNode({ result: EXECUTED })];
  const { client, heal } = await connectPlayer([lagging, current]);
  const transaction = await client.signAction(PLAYER, heal);
  lagging.height--;
  expect(await getOutcome(client.submitTransaction(transaction))).toEqual(EXECUTED.receipt);
});

test("nothing is signed from stale state", async () => {
  const node = new ScriptedNode({ isStale: true, result: EXECUTED });
  const { client, heal } = await connectPlayer([node], { allowStaleReads: true });
  for (const options of [{}, { maxCpuUs: 100 }])
    expect(await getOutcome(client.sendAction(PLAYER, heal, options))).toMatchObject({ code: "node_stale" });
  expect(node.submissions).toEqual([]);
});

describe("a repeated action", () => {
  async function playFirstMove(fields: Partial<ScriptedNode> = {}, sponsor?: string) {
    const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED, ...fields });
    const { client, heal } = await connectPlayer([node]);
    const playMove = async () => {
      node.submissions.length = 0;
      expect(await getOutcome(client.sendAction(PLAYER, heal, { sponsor }))).toEqual(EXECUTED.receipt);
      return node.submissions.map((transaction) => decodeTransaction({ transaction }));
    };
    await playMove();
    return { node, playMove };
  }

  test("waits for other pending calls, and lowers the next limit", async () => {
    const { node, playMove } = await playFirstMove();
    expect(await playMove()).toMatchObject([{ max_cpu_us: 200_000n }]);
    node.onSubmission = () => (node.unreservedUs = node.submissions.length === 1 ? 50_000 : Infinity);
    const [refused, ...resent] = await playMove();
    expect(resent).toEqual([refused]);
    expect(await playMove()).toMatchObject([{ max_cpu_us: 12_500n }]);
  });

  test("is never signed with more than a small allowance", async () => {
    const { playMove } = await playFirstMove({ allowancesUs: { alice: 5_000 } });
    expect(await playMove()).toMatchObject([{ max_cpu_us: 2_500n }]);
  });

  test("leaves a sponsor's allowance to its other players", async () => {
    const { playMove } = await playFirstMove({ allowancesUs: { game: 4_096_000 } }, "game");
    expect(await playMove()).toMatchObject([{ max_cpu_us: 2_000n }]);
  });

  test("does not count its expiry from a receipt that arrives after the device has slept", async () => {
    const { node, playMove } = await playFirstMove();
    node.onSubmission = () => void vi.setSystemTime(Date.now() + 600_000);
    await playMove();
    Object.assign(node, { onSubmission: undefined, height: 1_301 });
    expect(await playMove()).toMatchObject([{ expiry_slot: 1_300n + 120n }]);
  });

  test("is signed again if its estimated expiry has already passed", async () => {
    const { node, playMove } = await playFirstMove();
    node.height = 9_001;
    expect(await playMove()).toMatchObject([{ expiry_slot: 220n }, { expiry_slot: 9_000n + 120n }]);
    expect(await playMove()).toHaveLength(1);
  });

  test("counts its expiry on the monotonic clock, and asks a node after the device has slept", async () => {
    const { node, playMove } = await playFirstMove();
    await vi.advanceTimersByTimeAsync(600_000);
    expect(await playMove()).toMatchObject([{ expiry_slot: 100n + 1_200n + 120n }]);
    node.height = 9_001;
    vi.setSystemTime(Date.now() + 1_800_000);
    expect(await playMove()).toMatchObject([{ expiry_slot: 9_000n + 120n }]);
  });
});

describe("after an upgrade", () => {
  async function scheduleUpgrade(activation_slot: number, variants: string[]) {
    const node = new ScriptedNode({ result: EXECUTED });
    const player = await connectPlayer([node]);
    await player.client.signAction(PLAYER, player.heal);
    node.versions.push({ activation_slot, abi: createAbi(variants) });
    node.height = 110;
    return { node, ...player };
  }

  test.each([105, 112])(
    "in slot %i, arguments that would be misread are not sent",
    async (activationSlot) => {
      const { node, client, heal } = await scheduleUpgrade(activationSlot, ["attack", "surrender", "heal"]);
      for (const options of [{}, { maxCpuUs: 100 }])
        expect(await getOutcome(client.sendAction(PLAYER, heal, options))).toMatchObject({
          code: "abi_mismatch",
        });
      expect(node.submissions).toEqual([]);
    },
  );

  test("arguments that keep their meaning are sent", async () => {
    const { client, heal } = await scheduleUpgrade(105, ["attack", "heal", "surrender"]);
    expect(await client.sendAction(PLAYER, heal)).toEqual(EXECUTED.receipt);
  });

  test("no transaction that was signed while it was scheduled can execute", async () => {
    const { client, heal } = await scheduleUpgrade(120, ["attack", "surrender", "heal"]);
    expect(decodeTransaction(await client.signAction(PLAYER, heal)).expiry_slot).toBe(119n);
  });

  test("a proven row is not decoded with the old type", async () => {
    const { game } = await scheduleUpgrade(105, ["attack", "surrender", "heal"]);
    await expect(game.getProvenRow("moves", ["alice"], () => CHAIN_ID)).rejects.toMatchObject({
      code: "abi_mismatch",
    });
  });
});

describe("a stored transaction", () => {
  /** Returns the storage of a page that was closed after it had sent one transaction. */
  async function abandonTransaction(node: ScriptedNode) {
    const storage = {};
    const { client, heal } = await connectPlayer([node], { storage });
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
    return storage;
  }

  test("prevents an identical one until its outcome has been reported", async () => {
    const node = new ScriptedNode();
    const storage = await abandonTransaction(node);
    const { client, heal } = await connectPlayer([node], { storage });
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "transaction_pending" });
    node.result = EXECUTED;
    const error = (await getOutcome(client.sendAction(PLAYER, heal))) as PendingTransactionError;
    expect(error).toMatchObject({ code: "transaction_pending" });
    expect(await getOutcome(client.submitTransaction(error.transaction))).toEqual(EXECUTED.receipt);
    expect(new Set(node.submissions).size).toBe(1);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
    expect(storage).toEqual({});
  });

  test("does not prevent concurrent calls of one client", async () => {
    const node = new ScriptedNode({ result: EXECUTED });
    const { client, heal } = await connectPlayer([node], { storage: {} });
    await Promise.all([1, 2, 3].map(() => client.sendAction(PLAYER, heal)));
    expect(new Set(node.submissions).size).toBe(3);
  });

  test("is resent through an outage of ten minutes, and reported once in each tab", async () => {
    const node = new ScriptedNode();
    const storage = await abandonTransaction(node);
    const tabs = [1, 2].map(() => watchTransactions(createClient([node], { storage })));
    const submissionCount = node.submissions.length;
    await vi.advanceTimersByTimeAsync(30_000);
    expect(node.submissions.length).toBeGreaterThan(submissionCount);
    node.isDown = true;
    await vi.advanceTimersByTimeAsync(600_000);
    for (const tab of tabs) expect(tab).toMatchObject({ pending: [{ action: "play" }], outcomes: [] });

    Object.assign(node, { isDown: false, result: EXECUTED });
    await vi.advanceTimersByTimeAsync(30_000);
    for (const tab of tabs) expect(tab).toEqual({ pending: [], outcomes: [EXECUTED.receipt] });
    expect(new Set(node.submissions).size).toBe(1);
    expect(storage).toEqual({});
  });

  test("is not reported as refused once another tab may have resent it", async () => {
    const node = new ScriptedNode({ result: { status: "refused", ...createError("mempool_full", true) } });
    const { client, heal } = await connectPlayer([node], { storage: {} });
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
  });

  test("is removed once its expiry confirms a refusal", async () => {
    const [storage, node] = [{}, new ScriptedNode({ result: REFUSED })];
    const { client, heal } = await connectPlayer([node], { storage });
    const call = client.sendAction(PLAYER, heal);
    await vi.advanceTimersByTimeAsync(30_000);
    expect(JSON.stringify(storage)).toContain(node.submissions[0]);
    node.height = 300;
    expect(await getOutcome(call)).toMatchObject({ name: "ApiError", code: "allowance_exceeded" });
    expect(storage).toEqual({});
  });

  test("stops being pending once every node has pruned its outcome", async () => {
    const node = new ScriptedNode();
    const storage = await abandonTransaction(node);
    node.result = createError("history_unavailable");
    const tab = watchTransactions(createClient([node], { storage }));
    await vi.advanceTimersByTimeAsync(30_000);
    expect(tab).toMatchObject({ pending: [], outcomes: [{ code: "unknown_outcome" }] });
  });

  test("is not sent to another chain", async () => {
    const storage = await abandonTransaction(new ScriptedNode());
    const node = new ScriptedNode({ chainId: "bb".repeat(32), result: { status: "expired" } });
    const tab = watchTransactions(createClient([node], { storage }));
    await vi.advanceTimersByTimeAsync(30_000);
    expect([tab.outcomes, node.submissions, Object.keys(storage).length]).toEqual([[], [], 1]);
  });
});

test("the wait for a settlement ignores the ticket of another contract", async () => {
  const node = new ScriptedNode({ protocolVersion: 5, result: { status: "unknown" } });
  const { game } = await connectPlayer([node]);
  const events = ["paused", "game"].map((contract, index) => {
    const data = { id: `0${index}`.repeat(32), contract, action: "play" };
    return { contract: "system", name: "ticket", data };
  });
  const receipt = { ...EXECUTED.receipt, contract: "game", action: "play" };
  node.results.set("01".repeat(32), { status: "final", receipt });
  node.results.set("00".repeat(32), createError("overloaded", true));
  const commit = { id: "02".repeat(32), events } as Receipt;
  expect(await getOutcome(game.waitForSettlement(commit, "play"))).toMatchObject({ receipt });
});
