/** The marketplace example's page, and a player's feed in the client. */

import { join } from "node:path";

import { type Abi, Client, listTickets, type Row, type RowView } from "@meterchain/client";
import { beforeAll, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";

import { BINARY, collectItems, Devnet, REPOSITORY, runProgram } from "../../sdk/typescript/tests/devnet.js";
import {
  clickButton,
  expectText,
  getField,
  getRows,
  launchBrowser,
  openPage,
  PHONE_VIEWPORT,
  saveScreenshot,
} from "./browser.js";
import { startProgram } from "./process.js";

let devnet: Devnet;
let client: Client;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  for (const name of ["token", "market"])
    await runProgram(join(REPOSITORY, "contracts", name), BINARY, [
      "contract",
      "deploy",
      "--devnet",
      join(devnet.directory, "devnet"),
    ]);
  const players = ["player0", "player1", "player2", "player3"];
  await callAction("token", "token", "mint", { amounts: players.map((player) => [player, 100]) });
  await Promise.all(
    players.map((player) => callAction(player, "token", "approve", { spender: "market", amount: 100 })),
  );
});

async function callAction(sender: string, contract: string, action: string, args: Record<string, unknown>) {
  return (await client.loadContract(contract)).callAction(await client.getDevnetSigner(sender), action, args);
}

/** Returns the description of the item. */
async function sellItem(seller: string, buyer: string, price: number): Promise<string> {
  const { value: id, receipt } = await callAction(seller, "market", "open_chest", {});
  const market = await client.loadContract("market");
  const item = (await market.waitForSettlement(receipt, "reveal_chest")).value as object;
  await callAction(seller, "market", "offer_item", { id, price });
  await callAction(buyer, "market", "buy_item", { id, price });
  return `${Object.keys(item).join()} ${String(id)}`;
}

test("a player sees each payment and sale once, across a restart of the node and a reload", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const args = ["contract", "serve", join(REPOSITORY, "contracts/market/web"), "--devnet", "devnet"];
  const url = await startProgram(devnet.directory, BINARY, args).waitForOutput(/(?<= at )http\S+/);
  await callAction("player1", "token", "transfer", { to: "player0", amount: 1 });
  const page = await openPage(browser, url, PHONE_VIEWPORT);
  await page.getByLabel("Player").fill(" Player0");
  await clickButton(page, "Follow");
  await expectText(page.getByRole("status")).toBe("player0 has 101 tokens");

  await callAction("player1", "token", "transfer", { to: "player2", amount: 2 });
  const item = await sellItem("player0", "player1", 30);
  await devnet.controlNodes("kill p0");
  await devnet.controlNodes("up --detach");
  await callAction("player1", "token", "transfer", { to: "player0", amount: 3 });
  const expectedEntries = [
    "Received 3 from player1",
    `Sold ${item} to player1 for 30`,
    "Received 30 from player1",
    ...(item.startsWith("potion") ? ["Received 10 from market"] : []),
    "Paid 10 to market",
    "Received 1 from player1",
  ];
  await expect.poll(() => page.getByRole("listitem").allInnerTexts()).toEqual(expectedEntries);
  await expectText(page.getByRole("status")).toBe(
    `player0 has ${item.startsWith("potion") ? 134 : 124} tokens`,
  );
  await saveScreenshot(page, "market-feed");
  await page.reload();
  await expect.poll(() => page.getByRole("listitem").allInnerTexts()).toEqual(expectedEntries);
});

test("subscriptions on both transports and the history select the same events by topic", async () => {
  const fromHeight = (await client.getStatus()).final_height + 1;
  await callAction("player2", "token", "transfer", { to: "player1", amount: 4 });
  await callAction("player2", "token", "transfer", { to: "player3", amount: 5 });
  await sellItem("player3", "player2", 6);
  const range = { fromHeight, toHeight: (await client.getStatus()).final_height + 1 };
  for (const options of [{ WebSocket }, { WebSocket: null }]) {
    const token = await new Client(devnet.urls, options).loadContract("token");
    const events = await collectItems(token.subscribeEvents("transferred", { ...range, topic: "player3" }));
    expect(events.map(({ data }) => data).filter(({ from }) => from !== "market")).toEqual([
      { from: "player2", to: "player3", amount: 5n },
      { from: "player3", to: "market", amount: 10n },
      { from: "player2", to: "player3", amount: 6n },
    ]);
    const matches = await collectItems(
      token.subscribeMatchingEvents("transferred", { ...range, topic: "player3" }),
    );
    expect(matches.map(({ data, receipt: { id, slot } }) => ({ data, id, slot }))).toEqual(
      events.map(({ data, receipt: { id, slot } }) => ({ data, id, slot })),
    );
    const { transactions } = await client.getTopicHistory("player3", {
      contract: "token",
      event: "transferred",
    });
    expect(
      transactions.reverse().flatMap((receipt) => token.getEvents(receipt, "transferred", "player3")),
    ).toEqual(events.map(({ data }) => data));
    expect(transactions.flatMap((receipt) => token.getEvents(receipt, "transferred", "player1"))).toEqual([]);
  }
  const { transactions } = await client.getAccountHistory("player2", { topic: "player3", event: "sold" });
  expect(transactions).toMatchObject([{ action: "buy_item" }]);
});

test("a client awaits the settlement of a chest, and the explorer links its two receipts", async () => {
  const market = await client.loadContract("market");
  const player = await client.getDevnetSigner("player1");
  const { receipt: commit } = await market.callAction(player, "open_chest", {});
  const { value, receipt } = await market.waitForSettlement(commit, "reveal_chest");
  expect(listTickets(commit)).toMatchObject([{ id: receipt.id, action: "reveal_chest", args: receipt.args }]);
  expect(receipt).toMatchObject({ sender: "player1", charged_us: 0, draw: { ticket_id: receipt.id } });
  expect(await market.getRow("items", ["player1", BigInt(String(commit.return_value))])).toEqual(value);
  await expect(market.waitForSettlement(commit, "buy_item")).rejects.toThrow(
    "has no ticket for market.buy_item",
  );
  await expect(market.callAction(player, "reveal_chest", { id: 1 })).rejects.toThrow("not_settlement");
  const signal = AbortSignal.abort();
  await expect(client.waitForSettlements(commit, { signal })).rejects.toBe(signal.reason);

  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/transactions/${commit.id}`);
  await getRows(page, "Tickets").getByRole("link").click();
  await expectText(getField(page, "Seed")).toBe(receipt.draw?.seed);
  await expectText(getField(page, "Action")).toBe("reveal_chest");
  await saveScreenshot(page, "settlement");
});

test("the feed continues after an empty page of the history", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const args = ["contract", "serve", join(REPOSITORY, "contracts/market/web"), "--devnet", "devnet"];
  const url = await startProgram(devnet.directory, BINARY, args).waitForOutput(/(?<= at )http\S+/);
  await callAction("player1", "token", "transfer", { to: "player2", amount: 7 });
  const page = await openPage(browser, url);
  await page.route(/v1\/history/, async (route) => {
    const response = await fetch(new URL("/v1/history?topic=player2", devnet.getUrl()));
    const history = (await response.json()) as object;
    const hasCursor = new URL(route.request().url()).searchParams.has("cursor");
    return route.fulfill({
      json: hasCursor ? history : { ...history, transactions: [], next_cursor: "9-0" },
    });
  });
  await page.getByLabel("Player").fill("player2");
  await clickButton(page, "Follow");
  expect(await page.getByText(/player2 has|The feed has stopped/).innerText()).toContain("player2 has");
  expect(await page.getByRole("listitem").allInnerTexts()).toContain("Received 7 from player1");
});

test("watched rows show an index's top, and a balance that a nested call has changed", async () => {
  const controller = new AbortController();
  onTestFinished(() => controller.abort());
  const { signal } = controller;
  const watcher = new Client(devnet.urls, { WebSocket });
  await callAction("token", "token", "mint", { amounts: [["player9", 5_000]] });
  await callAction("player9", "token", "approve", { spender: "market", amount: 5_000 });
  const balances = (await watcher.loadContract("token")).watchRows("balances", { key: ["player3"], signal });
  const market = await watcher.loadContract("market");
  const leaders = market.watchRows("by_revenue", { limit: 1, reverse: true, signal });
  const { value: id, receipt: commit } = await callAction("player3", "market", "open_chest", {});
  await (await client.loadContract("market")).waitForSettlement(commit, "reveal_chest");
  await callAction("player3", "market", "offer_item", { id, price: 4_000 });
  await watcher.getStatus();
  const [before] = await Promise.all([balances.next(), leaders.next()]);
  const { height } = (await callAction("player9", "market", "buy_item", { id, price: 4_000 })).receipt;
  const value = ((before.value as RowView<Row<Abi, string>>).rows[0]?.value as bigint) + 4_000n;
  expect((await balances.next()).value).toMatchObject({ height, rows: [{ value }] });
  expect((await leaders.next()).value).toMatchObject({
    height,
    rows: [{ key: [expect.anything(), "player3"] }],
  });
});
