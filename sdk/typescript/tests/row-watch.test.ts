/** Row subscriptions and reads at a past height, against real nodes. */

import { Client, type ClientOptions, type Contract } from "@meterchain/client";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";

import { collectItems, Devnet } from "./devnet.js";

let devnet: Devnet;
let writer: Client;
let arcade: Contract;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --followers 2 --accounts 12");
  writer = new Client(devnet.getUrl(0), { retryTimeoutMs: 60_000 });
  arcade = await writer.loadContract("arcade");
  return () => devnet.stop();
});

/** Returns the height of the action. */
async function attackBoss(player: string): Promise<number> {
  const signer = await writer.getDevnetSigner(player);
  return (await arcade.callAction(signer, "ranked_raid", { boss: 0 })).receipt.height;
}

async function watchLeaders(options: ClientOptions) {
  const controller = new AbortController();
  onTestFinished(() => controller.abort());
  const client = new Client([devnet.getUrl(1), devnet.getUrl(2)], { retryTimeoutMs: 60_000, ...options });
  const contract = await client.loadContract("arcade");
  const views = contract.watchRows("leaderboard", { limit: 3, reverse: true, signal: controller.signal });
  return async () => {
    const result = await views.next();
    if (result.done) throw new Error("the subscription has ended");
    return result.value;
  };
}

function readLeaders(height: number) {
  return collectItems(arcade.scanRows("leaderboard", { limit: 3, reverse: true, height }));
}

test("a watcher gets each block's changes once, although its node dies while it is not reading", async () => {
  const readView = await watchLeaders({ WebSocket });
  let view = await readView();
  expect(view).toMatchObject({ rows: [], isSnapshot: true });
  const heights = [await attackBoss("player0")];
  await devnet.controlNodes("kill f0");
  onTestFinished(async () => {
    await devnet.controlNodes("start f0");
  });
  for (const index of [1, 2, 3, 0, 4, 1]) heights.push(await attackBoss(`player${index}`));

  for (const height of heights) {
    const [previousRows, rows] = [view.rows, await readLeaders(height)];
    const omitRows = (all: readonly object[], others: readonly object[]) =>
      all.filter((row) => !others.some((other) => formatRow(other) === formatRow(row)));
    if (omitRows(rows, previousRows).length === 0) continue;
    view = await readView();
    expect(view).toEqual({
      ...{ height, incarnation: 0, isSnapshot: false, rows },
      changed: omitRows(rows, previousRows),
      removed: omitRows(previousRows, rows),
    });
  }
});

function formatRow(row: object): string {
  return String((row as { key: unknown }).key);
}

test("a watcher without a socket gets the rows of one height, and only those that differ as changed", async () => {
  const readView = await watchLeaders({ WebSocket: null });
  const first = await readView();
  expect(first.rows).toEqual(await readLeaders(first.height));
  const [leader] = first.rows.map(({ key }) => String(key[1]));
  const height = await attackBoss(leader ?? "player0");
  const second = await readView();
  const rows = await readLeaders(height);
  expect(second).toMatchObject({ rows, changed: rows.slice(0, 1), removed: first.rows.slice(0, 1) });
});

test("reads at one height agree, whatever becomes final between them", async () => {
  const signer = await writer.getDevnetSigner("player5");
  const transfer = () => arcade.callAction(signer, "transfer", { to: "player6", amount: 1 });
  const { height } = (await transfer()).receipt;
  const readAll = (height?: number) =>
    Promise.all([
      arcade.getRow("balances", ["player5"], { height }),
      collectItems(arcade.scanRows("balances", { height, reverse: true, after: ["player7"] })),
      writer.getAccount("player5", { height }).then(({ cpu }) => cpu.scaled_usage),
    ]);
  const expected = await readAll();
  expect(expected[1][0]?.key).toEqual(["player6"]);
  await transfer();
  expect(await readAll(height)).toEqual(expected);
  for (const [index, value] of (await readAll()).entries()) expect(value).not.toEqual(expected[index]);
});

test("an invalid query throws instead of retrying", async () => {
  const contract = await new Client(devnet.getUrl(0), { WebSocket }).loadContract("arcade");
  await expect(contract.watchRows("balances", { limit: 100_001 }).next()).rejects.toThrow(
    "limit: expected 1 to 100000, got 100001",
  );
});
