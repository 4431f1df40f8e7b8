/** A caller's numbers at and beyond the ends of their ranges. */

import { type Client, computeUsage, type Contract } from "@meterchain/client";
import { afterEach, beforeEach, expect, test, vi } from "vitest";

import { sleep } from "../src/timers.js";
import { connectPlayer, createClient, getOutcome, PLAYER, ScriptedNode } from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

type Operation = (value: number, client: Client, game: Contract) => unknown;

const INVALID_INTEGERS = [-1, 1.5, NaN, -Infinity, 2 ** 53];
const INVALID_DURATIONS = [0, -5, NaN, Infinity];
const WINDOW = { allowance_us: 1n, scaled_usage: 0n, last_charged_slot: 0 };

test.each<[string, number[], Operation]>([
  [
    "responseTimeoutMs",
    INVALID_DURATIONS,
    (responseTimeoutMs) => createClient([new ScriptedNode()], { responseTimeoutMs }),
  ],
  ["retryTimeoutMs", [-1, NaN], (retryTimeoutMs) => createClient([new ScriptedNode()], { retryTimeoutMs })],
  ["idleTimeoutMs", [-1, NaN], (idleTimeoutMs) => createClient([new ScriptedNode()], { idleTimeoutMs })],
  ["timeoutMs", [-1, NaN], (timeoutMs, client) => client.submitBatch([], { timeoutMs })],
  [
    "durationSeconds",
    [...INVALID_DURATIONS, 1e18],
    (durationSeconds, client) => client.createSession(PLAYER, "game", { durationSeconds }),
  ],
  [
    "lifetimeSeconds",
    [...INVALID_DURATIONS, 301],
    (lifetimeSeconds, _, game) => game.callAction(PLAYER, "play", { move: "heal" }, { lifetimeSeconds }),
  ],
  [
    "maxCpuUs",
    INVALID_INTEGERS,
    (maxCpuUs, _, game) => game.callAction(PLAYER, "play", { move: "heal" }, { maxCpuUs }),
  ],
  ["requiredUs", INVALID_INTEGERS, (requiredUs, client) => client.getAccount("alice", { requiredUs })],
  ["limit", INVALID_INTEGERS, (limit, _, game) => game.scanRows("moves", { limit }).next()],
  ["limit", INVALID_INTEGERS, (limit, client) => client.getAccountHistory("alice", { limit })],
  ["from", [NaN], (timeMs, client) => client.getAccountTotals("alice", { from: new Date(timeMs) })],
  ["topic", [1.5, NaN, 2 ** 53], (topic, client) => client.getTopicHistory(topic)],
  ["fromHeight", INVALID_INTEGERS, (fromHeight, client) => client.subscribeBlocks({ fromHeight }).next()],
  [
    "toHeight",
    INVALID_INTEGERS,
    (toHeight, client) => client.subscribeBlocks({ fromHeight: 1, toHeight }).next(),
  ],
  ["slot", INVALID_INTEGERS, (slot) => computeUsage(WINDOW, slot, { window_slots: 1, precision: 1 })],
])("%s refuses %o by name", async (name, values, runOperation) => {
  const node = new ScriptedNode();
  const { client, game } = await connectPlayer([node]);
  for (const value of values) {
    const outcome = await getOutcome(Promise.resolve().then(() => runOperation(value, client, game)));
    expect(String(outcome)).toMatch(new RegExp(`^(Range|Abi)Error: ${name}`));
  }
  expect(node.submissions).toEqual([]);
});

test("a timeout above 2^31 - 1 ms does not end at once", async () => {
  const node = new ScriptedNode();
  const client = createClient([node], {
    responseTimeoutMs: 2 ** 31,
    retryTimeoutMs: 0,
    async fetch(url, init) {
      await sleep(60_000);
      init.signal?.throwIfAborted();
      return node.createResponse(url, init);
    },
  });
  expect(await getOutcome(client.getAccount("alice"))).toMatchObject({ height: 100 });
});

test("a delay above 2^31 - 1 ms ends on time", async () => {
  const onEnd = vi.fn();
  void sleep(2 ** 32).then(onEnd);
  await vi.advanceTimersByTimeAsync(2 ** 32 - 1);
  expect(onEnd).not.toHaveBeenCalled();
  await vi.advanceTimersByTimeAsync(1);
  expect(onEnd).toHaveBeenCalled();
});
