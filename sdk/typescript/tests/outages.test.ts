/** Long outages, recoveries that abandon blocks, and nodes of earlier releases. */

import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";

import { raceTimeout } from "../src/timers.js";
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
  /** Returns a node whose blocks' ids consist of the digit `branch.digit`. */
  function createNode(branch: { digit: string; knowsAfter?: boolean }, fields: Partial<ScriptedNode> = {}) {
    const node = new ScriptedNode(fields);
    node.overrideBody = ({ pathname, searchParams }) => {
      if (!/blocks|stream/.test(pathname)) return undefined;
      const [id, after] = [branch.digit.repeat(64), searchParams.get("after")];
      if (after && !branch.knowsAfter) return createError("malformed");
      if (after && !after.endsWith(id)) return createError("branch_abandoned");
      const height = after
        ? parseInt(after) + 1
        : Number(searchParams.get("from_height") ?? pathname.split("/")[3]);
      return height > node.height
        ? createError("not_found", true)
        : { height, slot: height, id, transactions: [] };
    };
    return node;
  }

  test.each([true, false])(
    "an open subscription fails, if the node knows `after` or not (%s)",
    async (knowsAfter) => {
      const branch = { digit: "a", knowsAfter };
      const blocks = createClient([createNode(branch)]).subscribeBlocks({ fromHeight: 50 });
      for (const height of [50, 51])
        expect(await getOutcome(blocks.next())).toMatchObject({ value: { height } });
      branch.digit = "b";
      expect(await getOutcome(blocks.next())).toMatchObject({ name: "ApiError", code: "branch_abandoned" });
    },
  );

  test.each([
    ["continues on its branch", { height: 50, slot: 50 }, { value: { height: 51 } }],
    ["fails if its block was replaced", { height: 50, slot: 49 }, { code: "branch_abandoned" }],
    ["fails if its block is above the new head", { height: 150, slot: 99 }, { code: "branch_abandoned" }],
    ["waits for a node that is behind", { height: 150, slot: 150 }, { value: { height: 151 } }],
  ])("a subscription from a saved position %s", async (_, after, expectedOutcome) => {
    for (const knowsAfter of [true, false]) {
      const node = createNode({ digit: "a", knowsAfter });
      if ("value" in expectedOutcome) setTimeout(() => (node.height = 200), 60_000);
      const blocks = createClient([node]).subscribeBlocks({ after });
      expect(
        await getOutcome(
          raceTimeout(
            blocks.next().catch((error: unknown) => error),
            120_000,
          ),
        ),
      ).toMatchObject(expectedOutcome);
    }
  });

  test("an open client that has read only rows since the fork reads the new branch", async () => {
    const node = new ScriptedNode({ headSlot: 100 });
    const { game } = await connectPlayer([node]);
    node.overrideBody = () => ({
      value: "heal",
      ready: true,
      final_height: node.height,
      final_slot: node.height === 200 ? node.headSlot : undefined,
    });
    for (const [height, headSlot, expectedOutcome] of [
      [600, 600, "heal"],
      [200, 599, expect.objectContaining({ code: "node_behind" })],
      [200, 601, "heal"],
    ] as const) {
      Object.assign(node, { height, headSlot });
      expect(await getOutcome(game.getRow("moves", ["alice"]))).toEqual(expectedOutcome);
    }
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

  test("an open client reads the new branch, whose slot is later and whose height is lower", async () => {
    const node = new ScriptedNode({ height: 600 });
    const client = createClient([node]);
    await client.getAccount("alice");
    node.height = 200;
    node.overrideBody = ({ pathname }) =>
      pathname === "/v1/status" ? { ready: true, final_height: 200, final_slot: 601 } : undefined;
    expect(await getOutcome(client.getAccount("alice"))).toMatchObject({ height: 200 });
  });

  test("a client without a slot to compare fails once, and then forgets a height that is five minutes old", async () => {
    const node = new ScriptedNode({ height: 600 });
    const client = createClient([node]);
    await client.getAccount("alice");
    node.height = 200;
    const readAccount = () => getOutcome(client.getAccount("alice"));
    for (const delayMs of [0, 0, 300_000]) {
      await vi.advanceTimersByTimeAsync(delayMs);
      expect(await readAccount()).toMatchObject({ code: "node_behind" });
    }
    expect(await readAccount()).toMatchObject({ height: 200 });
  });

  test("a stale node's receipt does not decide a transaction", async () => {
    const { client, heal } = await connectPlayer([
      new ScriptedNode(),
      new ScriptedNode({ isStale: true, result: EXECUTED }),
    ]);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toMatchObject({ code: "unknown_outcome" });
  });
});

describe("with a node of an earlier release", () => {
  test("totals fail unless its history covers the range", async () => {
    const node = new ScriptedNode({ firstHeight: 40 });
    node.overrideBody = ({ pathname }) =>
      pathname === "/v1/blocks/40" ? { height: 40, slot: 40 } : undefined;
    const readTotals = (from?: Date) => getOutcome(createClient([node]).getAccountTotals("alice", { from }));
    for (const from of [undefined, new Date(19_500)])
      expect(await readTotals(from)).toMatchObject({ code: "history_unavailable" });
    expect(await readTotals(new Date(20_000))).toMatchObject({ first_height: 40 });
  });

  const oldTotal = { contract: "game", action: "play", executed_count: 1, charged_us: 70 };
  const newTotal = { ...oldTotal, charged_us: 0, sponsored_us: 70, failed_call_count: 0 };

  test.each([
    ["a player's rows", [oldTotal], 2],
    ["a player's rows behind a proxy that takes the status from another node", [oldTotal], 3],
    ["a sponsor's empty page", [], 2],
  ])("totals skip release 0.2.0, given %s", async (_, totals, max_protocol_version) => {
    const oldNode = new ScriptedNode({ protocolVersion: 2, fields: { totals, max_protocol_version } });
    const newNode = new ScriptedNode({
      protocolVersion: 2,
      fields: { totals: [newTotal], max_protocol_version: 3 },
    });
    const readTotals = (nodes: ScriptedNode[]) => getOutcome(createClient(nodes).getAccountTotals("alice"));
    expect(await readTotals([oldNode, newNode])).toMatchObject({ totals: [newTotal] });
    expect(await readTotals([oldNode])).toMatchObject({ code: "history_unavailable" });
  });

  test.each([2, 3, 4])(
    "a sponsor's totals and history are complete behind a round-robin proxy of %i nodes, one of them upgraded",
    async (nodeCount) => {
      const oldNode = new ScriptedNode({
        protocolVersion: 2,
        fields: { totals: [], max_protocol_version: 2 },
      });
      const fields = {
        totals: [newTotal],
        transactions: [
          { ...EXECUTED.receipt, sponsor: "alice", scaled_usage_after: "0", used_us_after: "0", events: [] },
        ],
        max_protocol_version: 4,
      };
      const newNode = new ScriptedNode({ protocolVersion: 2, headSlot: 100, fields });
      const createProxyClient = () => {
        let requestCount = 0;
        const fetch = (url: URL, init: RequestInit) =>
          Promise.resolve((requestCount++ % nodeCount === 1 ? newNode : oldNode).createResponse(url, init));
        return createClient([oldNode], { fetch });
      };
      expect(await getOutcome(createProxyClient().getAccountTotals("alice"))).toMatchObject({
        totals: [newTotal],
      });
      oldNode.fields = {};
      newNode.fields = { transactions: fields.transactions };
      expect(await getOutcome(createProxyClient().getAccountHistory("alice"))).toMatchObject({
        transactions: [{ sponsor: "alice" }],
      });
    },
  );

  test.each([
    [1, { transactions: [] }],
    [2, { code: "history_unavailable" }],
    [3, { transactions: [] }],
  ])(
    "a page without a slot at a block of protocol version %i gives %o",
    async (protocol_version, expected) => {
      // The chain has activated version 3 after the page's block.
      const overrideBody = ({ pathname }: URL) =>
        ({ "/v1/blocks/100": { epoch: 7 }, "/v1/epochs/7": { protocol_version } })[pathname];
      const client = createClient([new ScriptedNode({ protocolVersion: 3, overrideBody })]);
      expect(await getOutcome(client.getAccountHistory("alice"))).toMatchObject(expected);
    },
  );

  test("a history continues from a newer node's cursor", async () => {
    const overrideBody = (url: URL) =>
      /^\/v1\/(blocks|epochs)\//.test(url.pathname) || url.searchParams.get("cursor") === "7-2"
        ? undefined
        : createError("malformed");
    const client = createClient([new ScriptedNode({ overrideBody })]);
    const page = client.getAccountHistory("alice", { cursor: `7-2-90-95-${"a".repeat(64)}` });
    expect(await getOutcome(page)).toMatchObject({ height: 90 });
  });
});
