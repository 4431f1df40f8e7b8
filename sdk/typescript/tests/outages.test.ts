/** Long outages, and recoveries that abandon blocks. */

import { decodeTransaction } from "@meterchain/client";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";

import { raceTimeout, sleep } from "../src/timers.js";
import {
  connectPlayer,
  createClient,
  createError,
  EXECUTED,
  getOutcome,
  PLAYER,
  ScriptedNode,
  watchTransactions,
} from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

describe("during an outage", () => {
  async function storeTransaction() {
    const [node, storage] = [new ScriptedNode(), {}];
    const { client, heal } = await connectPlayer([node], { storage });
    await getOutcome(client.sendAction(PLAYER, heal));
    return { node: Object.assign(node, { isDown: true, result: EXECUTED }), storage };
  }

  test("a new watcher waits for a node", async () => {
    const { node, storage } = await storeTransaction();
    const tab = watchTransactions(createClient([node], { storage }));
    await vi.advanceTimersByTimeAsync(60_000);
    node.isDown = false;
    await vi.advanceTimersByTimeAsync(10_000);
    expect(tab.outcomes).toEqual([EXECUTED.receipt]);
  });

  test("a watcher still reports the outcome that another tab has collected", async () => {
    const { node, storage } = await storeTransaction();
    const client = createClient([Object.assign(node, { isDown: false })], { storage });
    await client.getChain();
    node.isDown = true;
    const tab = watchTransactions(client);
    await vi.advanceTimersByTimeAsync(100);
    watchTransactions(createClient([new ScriptedNode({ result: EXECUTED })], { storage }));
    await vi.advanceTimersByTimeAsync(10_000);
    node.isDown = false;
    await vi.advanceTimersByTimeAsync(10_000);
    expect(tab.outcomes).toEqual([EXECUTED.receipt]);
  });

  test.each(["isDown", "isStale"] as const)("a new subscription waits for a node that %s", async (fault) => {
    const node = new ScriptedNode({ [fault]: true });
    setTimeout(() => (node[fault] = false), 60_000);
    expect(await getOutcome(createClient([node]).subscribeBlocks().next())).toMatchObject({ done: false });
  });

  test("a subscription to a past range fails like a read, unless it allows stale reads", async () => {
    const node = new ScriptedNode({ isStale: true });
    const readRange = (allowStaleReads: boolean, toHeight = 100) =>
      getOutcome(
        createClient([node], { allowStaleReads }).subscribeBlocks({ fromHeight: 100, toHeight }).next(),
      );
    setTimeout(() => (node.isStale = false), 120_000);
    expect(await readRange(false)).toMatchObject({ code: "node_stale" });
    expect([await readRange(true), node.isStale]).toMatchObject([{ value: { height: 100 } }, true]);
    expect([await readRange(false, 101), node.isStale]).toMatchObject([{ value: { height: 100 } }, false]);
  });

  test.each([
    ["before", 100, { code: "node_stale" }],
    ["after", 100, { code: "node_stale" }],
    ["before", 101, { done: false }],
    ["after", 101, { done: false }],
  ])(
    "a halt at height 100 %s the saved block is read, with toHeight %i, gives %o",
    async (order, toHeight, expected) => {
      const node = new ScriptedNode({ isStale: order === "before" });
      const after = { height: 50, slot: 50, id: "ab".repeat(32) };
      let isHalted = true;
      node.overrideBody = ({ pathname }) => {
        if (pathname !== "/v1/blocks/50") return undefined;
        queueMicrotask(() => (node.isStale = isHalted));
        return after;
      };
      setTimeout(() => (node.isStale = isHalted = false), 120_000);
      const blocks = createClient([node]).subscribeBlocks({ after, fromHeight: 100, toHeight });
      expect(await getOutcome(blocks.next())).toMatchObject(expected);
    },
  );
});

describe("after a recovery", () => {
  const RESUME_HEIGHT = 40;

  /** Returns a node whose blocks' ids consist of the digit `branch.digit`. */
  function createNode(branch: { digit: string }, fields: Partial<ScriptedNode> = {}) {
    const node = new ScriptedNode(fields);
    node.overrideBody = ({ pathname, searchParams }) => {
      if (!/blocks|stream/.test(pathname)) return undefined;
      const [id, after] = [branch.digit.repeat(64), searchParams.get("after")];
      const height = after
        ? parseInt(after) + 1
        : Number(searchParams.get("from_height") ?? pathname.split("/")[3]);
      if (
        Number(searchParams.get("incarnation") ?? Infinity) < node.incarnation &&
        height - 1 > RESUME_HEIGHT
      )
        return createError("branch_abandoned");
      if (height > node.height) return createError("not_found", true);
      if (after && !after.endsWith(id)) return createError("branch_abandoned");
      return { height, slot: height, id, transactions: [] };
    };
    return node;
  }

  /** Returns the outcome of `operation`, or undefined after two minutes. */
  function awaitOutcome(operation: Promise<unknown>): Promise<unknown> {
    return getOutcome(
      raceTimeout(
        operation.catch((error: unknown) => error),
        120_000,
      ),
    );
  }

  test.each([
    ["its block was replaced", 50, { height: 100 }, { name: "ApiError", code: "branch_abandoned" }],
    ["its block is above the new head", 50, { height: 45 }, { name: "ApiError", code: "branch_abandoned" }],
    ["its block has survived", RESUME_HEIGHT, { height: 45 }, { value: { height: RESUME_HEIGHT + 1 } }],
  ])("an open subscription learns whether %s", async (_, fromHeight, head, expected) => {
    const node = createNode({ digit: "a" });
    const blocks = createClient([node]).subscribeBlocks({ fromHeight });
    await getOutcome(blocks.next());
    Object.assign(node, { ...head, incarnation: 1 });
    expect(await awaitOutcome(blocks.next())).toMatchObject(expected);
  });

  test("a subscription that has had no block yet fails if its start is abandoned", async () => {
    const node = createNode({ digit: "a" });
    setTimeout(() => Object.assign(node, { height: 45, incarnation: 1 }), 1_000);
    const blocks = createClient([node]).subscribeBlocks();
    expect(await awaitOutcome(blocks.next())).toMatchObject({ code: "branch_abandoned" });
  });

  test.each([
    ["continues on its branch", { height: 50, slot: 50 }, { value: { height: 51 } }],
    ["fails if its block was replaced", { height: 50, slot: 49 }, { code: "branch_abandoned" }],
    ["fails if its block is above the new head", { height: 150, slot: 99 }, { code: "branch_abandoned" }],
    ["fails if its branch had later slots", { height: 150, slot: 7_300 }, { code: "branch_abandoned" }],
    ["waits for a node that is behind", { height: 150, slot: 150 }, { value: { height: 151 } }],
  ])("a subscription from a saved position %s", async (_, after, expectedOutcome) => {
    const node = createNode({ digit: "a" }, { incarnation: 1 });
    if ("value" in expectedOutcome) setTimeout(() => (node.height = 200), 60_000);
    const blocks = createClient([node]).subscribeBlocks({ after });
    expect(await awaitOutcome(blocks.next())).toMatchObject(expectedOutcome);
  });

  test.each([false, true])(
    "a stale node's abandoned block is not used, with allowStaleReads %s",
    async (allowStaleReads) => {
      const current = createNode({ digit: "b" });
      const nodes = [current, createNode({ digit: "a" }, { height: 600, isStale: true })];
      for (const order of [nodes, nodes.toReversed()]) {
        current.height = 200;
        const client = createClient(order, { allowStaleReads });
        expect(await getOutcome(client.getBlock(150))).toMatchObject({ id: "b".repeat(64) });
        expect(await getOutcome(client.getBlock(500))).toMatchObject({ code: "not_found" });
        setTimeout(() => (current.height = 500), 60_000);
        const blocks = createClient(order, { allowStaleReads }).subscribeBlocks({ fromHeight: 500 });
        expect(await getOutcome(blocks.next())).toMatchObject({ value: { id: "b".repeat(64) } });
      }
    },
  );

  test("a current node's history is preferred to a stale node's longer one", async () => {
    const nodes = [new ScriptedNode({ firstHeight: 40 }), new ScriptedNode({ height: 600, isStale: true })];
    const client = createClient(nodes, { allowStaleReads: true });
    expect(await getOutcome(client.getAccountHistory("alice"))).toMatchObject({ height: 100 });
  });

  test("an open client reads the new branch at once, and then never the abandoned one", async () => {
    const [node, forgottenNode] = [new ScriptedNode({ height: 600 }), new ScriptedNode({ height: 700 })];
    const client = createClient([node, forgottenNode], { allowStaleReads: true });
    await client.getAccount("alice");
    Object.assign(node, { height: 200, incarnation: 3 });
    expect(await client.getAccount("alice")).toMatchObject({ height: 200 });
    expect(client.getFreshness()).toMatchObject({ height: 200, incarnation: 3 });
    node.isDown = true;
    expect(await getOutcome(client.getAccount("alice"))).toMatchObject({ code: "node_stale" });
  });

  test("a lower height without a higher incarnation is never taken for a recovery", async () => {
    const node = new ScriptedNode({ height: 600 });
    const client = createClient([node]);
    await client.getAccount("alice");
    Object.assign(node, { height: 200, fields: { final_slot: 601 } });
    await vi.advanceTimersByTimeAsync(600_000);
    for (let index = 0; index < 2; index++)
      expect(await getOutcome(client.getAccount("alice"))).toMatchObject({ code: "node_behind" });
  });

  test.each([
    [4, undefined],
    [5, 2],
  ])(
    "an open client signs no expiry of the abandoned branch at protocol version %i",
    async (protocolVersion, incarnation) => {
      const node = new ScriptedNode({ height: 7_300, protocolVersion, result: EXECUTED });
      const { client, heal } = await connectPlayer([node]);
      await client.sendAction(PLAYER, heal);
      Object.assign(node, { height: 100, incarnation: 2 });
      for (let index = 0; index < 2; index++) {
        await getOutcome(client.sendAction(PLAYER, heal));
        const signed = decodeTransaction({ transaction: node.submissions.at(-1) ?? "" });
        expect([signed.expiry_slot < 300, signed.incarnation]).toEqual([true, incarnation]);
      }
    },
  );

  test("a call whose reads span a recovery is planned again", async () => {
    const node = new ScriptedNode({ height: 7_300, protocolVersion: 5, result: EXECUTED });
    const { client, heal } = await connectPlayer([node], {
      async fetch(url, init) {
        if (url.pathname.startsWith("/v1/accounts")) {
          await sleep(100);
          Object.assign(node, { height: 100, incarnation: 1 });
        }
        return node.createResponse(url, init);
      },
    });
    await getOutcome(client.sendAction(PLAYER, heal));
    const signed = node.submissions.map((transaction) => decodeTransaction({ transaction }));
    expect(signed).toMatchObject([{ expiry_slot: 219n, incarnation: 1 }]);
  });

  test("an admitted transaction of an earlier incarnation is reported by name, and is not signed again", async () => {
    const node = new ScriptedNode({ protocolVersion: 5 });
    const { client, heal } = await connectPlayer([node]);
    const result = { status: "refused", ...createError("wrong_incarnation") };
    setTimeout(() => Object.assign(node, { incarnation: 1, result }), 2_000);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "wrong_incarnation" });
    expect(new Set(node.submissions).size).toBe(1);
  });

  test("a stored transaction of an earlier incarnation stops the next call only until a node refuses it", async () => {
    const node = new ScriptedNode({ height: 7_300, protocolVersion: 5 });
    const { client, heal } = await connectPlayer([node]);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
    Object.assign(node, { height: 100, incarnation: 1, result: { status: "unknown" } });
    // A node that answers `unknown` may not have searched its blocks.
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "transaction_pending" });
    node.results.set(node.submissions[0], { status: "refused", ...createError("wrong_incarnation") });
    node.onSubmission = () => (node.result = EXECUTED);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
  });

  test("a stale node's receipt does not decide a transaction", async () => {
    const { client, heal } = await connectPlayer([
      new ScriptedNode(),
      new ScriptedNode({ isStale: true, result: EXECUTED }),
    ]);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
  });
});
