/** Reads that take longer than a slot, beside other results of the same client. */

import { afterEach, beforeEach, expect, test, vi } from "vitest";

import { sleep } from "../src/timers.js";
import { connectPlayer, EXECUTED, getOutcome, PLAYER, ScriptedNode } from "./scripted-node.js";

const EMPTY_ROOT = "00".repeat(32);

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

/** Returns a player whose client returns a newer `source` every 100 ms, and whose reads of bob take 700 ms. */
async function connectBusyPlayer(source: "read" | "block" | "receipt", fields: Partial<ScriptedNode> = {}) {
  const node = new ScriptedNode(fields);
  node.overrideBody = ({ pathname }) => {
    const proof = { value: null, steps: [], entries: [] };
    return /stream|rows|blocks/.test(pathname)
      ? { height: Number(pathname.split("/")[3]) || node.height, proof, state_root: EMPTY_ROOT }
      : undefined;
  };
  const { client, game, heal } = await connectPlayer([node], {
    async fetch(url, init) {
      const response = node.createResponse(url, init);
      if (url.pathname.includes("bob")) await sleep(700);
      return response;
    },
  });
  const blocks = client.subscribeBlocks({ fromHeight: node.height });
  const operations = {
    read: () => client.getStatus(),
    block: () => blocks.next(),
    receipt: () => client.sendAction(PLAYER, heal),
  };
  const progress = { returnedHeight: 0 };
  void (async () => {
    for (;;) {
      const height = ++node.height;
      node.result = { ...EXECUTED, receipt: { ...EXECUTED.receipt, height, slot: height } };
      await operations[source]();
      progress.returnedHeight = height;
      await sleep(100);
    }
  })();
  return { client, game, progress };
}

test.each(["read", "block", "receipt"] as const)("a slow read is not older than a %s", async (source) => {
  const { client, progress } = await connectBusyPlayer(source);
  const lag = client.getAccount("bob").then(({ height }) => progress.returnedHeight - height);
  expect(await getOutcome(lag)).toBeLessThanOrEqual(0);
  const { returnedHeight } = progress;
  await vi.advanceTimersByTimeAsync(1_000);
  expect(progress.returnedHeight).toBeGreaterThan(returnedHeight + 3);
});

test("overlapping slow reads of a pruned history all end, in the order of their heights", async () => {
  const { client, progress } = await connectBusyPlayer("block", { firstHeight: 40 });
  const heights: number[] = [];
  const lags = Array.from({ length: 20 }, async (_, index) => {
    await sleep(index * 130);
    const { height } = await client.getAccountHistory("bob");
    heights.push(height);
    return Math.max(0, progress.returnedHeight - height);
  });
  expect(await getOutcome(Promise.all(lags))).toEqual(lags.map(() => 0));
  expect(heights).toEqual(heights.toSorted((left, right) => left - right));
});

test("a proven row is not older than what was returned during the wait for its root", async () => {
  const { client, game, progress } = await connectBusyPlayer("block");
  let provenHeight = 0;
  const getStateRoot = async (height: number) => {
    provenHeight = height;
    await sleep(700);
    return (await client.getBlockSummary(height)).state_root;
  };
  const row = game.getProvenRow("moves", ["alice"], getStateRoot);
  expect(await getOutcome(row.then(() => progress.returnedHeight - provenHeight))).toBeLessThanOrEqual(0);
});

test("a read that gets slower with each attempt fails, and does not stop a feed", async () => {
  const { game, progress } = await connectBusyPlayer("block");
  let delayMs = 500;
  const getStateRoot = () => sleep((delayMs *= 4)).then(() => EMPTY_ROOT);
  const row = game.getProvenRow("moves", ["alice"], getStateRoot);
  expect(await getOutcome(row)).toMatchObject({ code: "node_behind" });
  expect(progress.returnedHeight).toBeGreaterThan(200);
});
