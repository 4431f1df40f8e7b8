/** The explorer's answers to filters that are invalid, slow, or older than the chain. */

import { Client, type Receipt } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import { expectText, getRows, launchBrowser, openPage } from "./browser.js";
import { FaultProxy } from "./proxy.js";

let devnet: Devnet;
let browser: Browser;
let receipt: Receipt;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  await devnet.runCommand("account sponsor arcade --player-allowance-us 60000");
  const client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  const roll = (await client.loadContract("arcade")).createAction("roll", {});
  receipt = await client.sendAction(await client.getDevnetSigner("player0"), roll, { sponsor: "arcade" });
  browser = await launchBrowser();
  return () => browser.close();
});

async function openExplorer(route: string) {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer#/${route}`);
  return { proxy, page, history: page.getByRole("region", { name: "History" }) };
}

test.each([
  ["account ban", "account unban", "the sponsor is banned"],
  ["contract pause", "contract resume", "the contract is paused"],
])("after `%s`, a sponsor's window is not shown as available", async (command, undoCommand, message) => {
  const { page } = await openExplorer("accounts/player0");
  await devnet.runCommand(`${command} arcade`);
  await expectText(getRows(page, "Sponsored usage")).toContain(message);
  const { page: sponsorPage } = await openExplorer("accounts/arcade");
  await sponsorPage.getByText(`It pays for nothing while ${message}`).waitFor();
  await devnet.runCommand(`${undoCommand} arcade`);
  await sponsorPage.getByText("What it pays is charged to its own allowance").waitFor();
  await expectText(getRows(page, "Sponsored usage")).toContain("is available now");
});

test("a filtered history names the height that it covers", async () => {
  const { history } = await openExplorer("accounts/player0?action=transfer");
  await expectText(history).toMatch(/None\. Searched up to height \d/);
});

test("a changed limit or filter is not shown with the previous answer", async () => {
  const { proxy, page, history } = await openExplorer("accounts/player0");
  await expectText(history).toContain("arcade.roll");
  proxy.heldRequests = /v1\/accounts/;
  await page.getByLabel("A limit of").fill("9".repeat(19));
  await page.getByLabel("Action", { exact: true }).fill("transfer");
  await expectText(page.locator("main")).not.toMatch(/is available now|arcade\.roll/);
  proxy.heldRequests = undefined;
  await expectText(page.locator("output")).toContain("exceeds the allowance");
  await expectText(history).toContain("None.");
});

test.each([
  ["contract=arcade&action=pay.v2.play", "contradict each other"],
  ["from=2027-02-30", "From: expected a UTC time"],
  ["from=2027-03-02&to=2027-03-01", "From: expected a time before"],
])("the history filter %s is refused", async (filter, message) => {
  const { history } = await openExplorer(`accounts/player0?${filter}`);
  await expectText(history).toContain(message);
});

test("a block's filter takes an id with 0x", async () => {
  const { page } = await openExplorer(`blocks/${receipt.height}?filter=0x${receipt.id}`);
  await expect.poll(() => getRows(page, "Transactions").count()).toBe(1);
});
