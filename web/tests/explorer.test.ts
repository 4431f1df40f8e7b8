import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { Client } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import { deployEchoContract } from "../../sdk/typescript/tests/echo-contract.js";
import {
  clickButton,
  expectText,
  getButton,
  getField,
  getRows,
  launchBrowser,
  openPage,
  PHONE_VIEWPORT,
  saveScreenshot,
  submitSearch,
} from "./browser.js";
import { FaultProxy } from "./proxy.js";

let devnet: Devnet;
let client: Client;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 4 --accounts 100");
  client = new Client(devnet.getUrl());
  return () => devnet.stop();
});

beforeAll(async () => {
  browser = await launchBrowser();
  return () => browser.close();
});

test("a receipt shows its bill and its recorded inputs", async () => {
  const arcade = await client.loadContract("arcade");
  const { receipt } = await arcade.callAction(await client.getDevnetSigner("player1"), "battle", {
    opponent: "player2",
    rounds: 50,
  });
  const page = await openPage(browser, devnet.getUrl());
  await submitSearch(page, ` ${receipt.id.toUpperCase()} `);
  await expectText(getField(page, "Outcome")).toBe("executed");
  await expectText(getField(page, "Charged")).toBe(`${receipt.charged_us.toLocaleString("en-US")} µs`);
  const rows = (await getRows(page, "Recorded inputs").allTextContents()).map((row) =>
    row.replaceAll(",", ""),
  );
  expect(rows.length).toBeGreaterThanOrEqual(6);
  for (const [index, { kind, value }] of receipt.inputs.entries())
    expect(rows[index]).toContain(`${index}${kind}${value}`);
  await saveScreenshot(page, "transaction");

  await submitSearch(page, String(receipt.height));
  await expectText(getField(page, "State root")).toBe((await client.getBlock(receipt.height)).state_root);
  await expectText(getRows(page, "Transactions")).toContain("player1 arcade.battle executed");
  await saveScreenshot(page, "block");
  await page.getByLabel("Filter").fill("player2");
  await expect.poll(() => getRows(page, "Transactions").count()).toBe(0);
});

test("an account shows its refill, when it can play again, and its paged history", async () => {
  await writeFile(
    join(devnet.directory, "accounts.csv"),
    "name,allowance_us,used_us\nalice,1000000,700000\n",
  );
  await devnet.runCommand(`account import accounts.csv --url ${devnet.getUrl()}`);
  const alice = await client.createSession(await client.getDevnetSigner("alice"), "arcade");
  const arcade = await client.loadContract("arcade");
  await Promise.all(Array.from({ length: 26 }, () => arcade.callAction(alice, "roll", {})));

  const page = await openPage(browser, `${devnet.getUrl()}/explorer/`);
  await submitSearch(page, "Alice");
  await expectText(getField(page, "CPU allowance")).toBe("1,000,000 µs");
  const points = await page.locator("polyline").getAttribute("points");
  const heights = (points ?? "").split(" ").map((point) => -Number(point.split(",")[1]));
  expect(heights.length).toBeGreaterThan(2);
  expect(heights).toEqual([...new Set(heights)].sort((left, right) => left - right));

  await expectText(page.locator("output")).toContain("is available now");
  await page.getByLabel("A limit of").fill("500,000");
  const retrySlot = (await client.getAccount("alice", { requiredUs: 500_000 })).cpu.retry_slot ?? NaN;
  await expectText(page.locator("output")).toContain(new Date(retrySlot * 500).toISOString().slice(11, 23));

  await expect.poll(() => getRows(page, "History").count()).toBe(25);
  await clickButton(page, "Next");
  await expectText(getRows(page, "History").last()).toContain("system.add_key");
  expect(await getRows(page, "History").count()).toBe(2);

  await page.getByLabel("Action", { exact: true }).fill(" Add_Key");
  await expect.poll(() => getRows(page, "History").count()).toBe(1);
  await page.getByLabel("Action", { exact: true }).fill("roll");
  await page.getByLabel("From", { exact: true }).fill("2020-01-01 09:00");
  await clickButton(page, "Add up the matching transactions");
  await page.reload();
  await expectText(getRows(page, "Totals")).toMatch(/^arcade\.roll\s*26/);
  expect((await client.getAccountTotals("alice", { to: new Date("2020-01-01") })).totals).toEqual([]);
  await saveScreenshot(page, "account");
  await page.setViewportSize({ width: 390, height: 800 });
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(390);
  await expect.poll(async () => (await page.locator(".chart").boundingBox())?.height).toBeGreaterThan(200);
  await saveScreenshot(page, "account-narrow");
});

test("the preset limit is the one that a client requests for the account's latest action", async () => {
  await devnet.runCommand("account create carol --allowance-us 1000000");
  const proxy = await FaultProxy.start(devnet.getUrl());
  proxy.replacement = { path: /v1\/simulate/, fields: { suggested_max_cpu_us: 321 } };
  const page = await openPage(browser, `${proxy.url}/explorer#/accounts/carol`);
  await expectText(page.locator("output")).toContain("must be entered");
  const arcade = await client.loadContract("arcade");
  await arcade.callAction(await client.getDevnetSigner("carol"), "open_pack", { count: 5 });
  await page.reload();
  await page.getByText("now requests for arcade.open_pack").waitFor();
  expect(await page.getByLabel("A limit of").inputValue()).toBe("321");
});

test("markup in arguments, events, rows and searches stays text", async () => {
  const text = "</pre><img src=x onerror=alert(1)><b>bold</b>";
  await deployEchoContract(devnet);
  const echo = await client.loadContract("echo");
  const { receipt } = await echo.callAction(await client.getDevnetSigner("player0"), "post_note", { text });
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/transactions/${receipt.id}`);
  for (const locator of [
    getField(page, "Arguments"),
    getField(page, "Return value"),
    getRows(page, "Events"),
  ]) {
    await expectText(locator).toContain(text);
  }
  await page.getByRole("link", { name: "echo" }).click();
  await clickButton(page, "notes");
  await expectText(getRows(page, "Tables")).toContain(text);
  await submitSearch(page, text);
  await expectText(page.getByRole("alert")).toContain(text);
});

test("a sponsored bill above the fuel band is explained by its resource charge", async () => {
  await devnet.runCommand("account sponsor echo --player-allowance-us 1000000");
  const echo = await client.loadContract("echo");
  const player = await client.getDevnetSigner("player4");
  const { receipt } = await echo.callAction(
    player,
    "post_note",
    { text: "a".repeat(900) },
    { sponsor: "echo" },
  );
  expect(receipt.cpu_us).toBeGreaterThan(
    Math.ceil(receipt.fuel / (await client.getChain()).parameters.min_fuel_per_us),
  );
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer#/transactions/${receipt.id}`);
  await expectText(getField(page, "Resource charge")).toBe(`${receipt.cpu_us.toLocaleString("en-US")} µs`);
  await expectText(getField(page, "Sponsor")).toBe("echo");
  await expectText(page.getByRole("region", { name: "Billing" })).toContain(
    "The bill is the resource charge for",
  );

  const failed_calls = [
    { index: 1, error_code: "aborted", error_details: { contract: "token", code: 1, name: "no_funds" } },
  ];
  proxy.replacement = { path: /v1\/transactions/, fields: { receipt: { ...receipt, failed_calls } } };
  await expectText(getRows(page, "Failed calls")).toMatch(/^1 aborted .*no_funds/);
  await expectText(getField(page, "Outcome")).toBe("executed failed calls: 1");
  await saveScreenshot(page, "transaction-sponsored");
  await submitSearch(page, "player4");
  await expectText(getRows(page, "History")).toContain("µs to echo");
});

test("a ban, a pause, a role, a sponsorship and a player's window with the sponsor are shown", async () => {
  await devnet.runCommand("account create guest --allowance-us 0");
  await devnet.runCommand("account sponsor arcade --player-allowance-us 6000");
  await devnet.runCommand("account set-role player9 --ban --create-accounts 700 --actions-per-day 50");
  const arcade = await client.loadContract("arcade");
  const { receipt } = await arcade.callAction(
    await client.getDevnetSigner("guest"),
    "roll",
    {},
    { sponsor: "arcade" },
  );
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/accounts/guest`, PHONE_VIEWPORT);
  const window = getRows(page, "Sponsored usage");
  await expectText(window).toMatch(
    new RegExp(`^arcade arcade 6,000 µs ${receipt.charged_us} µs .* is available now`),
  );
  await page.getByLabel("A limit of").fill("6000");
  await expectText(window).toContain("is available from");
  await devnet.runCommand("account ban guest --sender player9");
  await expectText(page.getByRole("alert")).toContain("This account is banned");
  await expectText(page.locator("output")).toContain("cannot be used while the account is banned");
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(PHONE_VIEWPORT.width);
  await saveScreenshot(page, "account-banned");

  await submitSearch(page, "player9");
  await expectText(getField(page, "Rights")).toBe(
    "Create accounts with an allowance of up to 700 µs Ban and unban accounts",
  );
  await expectText(getField(page, "Uses left")).toBe("49 of 50 a day");
  await submitSearch(page, "arcade");
  await expectText(getField(page, "For each player")).toBe("6,000 µs a day");
  await page.getByRole("link", { name: "Show its contract" }).click();
  await devnet.runCommand("contract pause arcade");
  await expectText(page.getByRole("alert")).toContain("This contract is paused");
  await devnet.runCommand("contract resume arcade");
  await page.getByRole("alert").waitFor({ state: "detached" });
});

test("filters and the search take an action and an id as the columns show them", async () => {
  const arcade = await client.loadContract("arcade");
  const player = await client.getDevnetSigner("player10");
  const { receipt } = await arcade.callAction(player, "open_pack", { count: 1 });
  await arcade.callAction(player, "roll", {});
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/accounts/player10`);
  const rows = getRows(page, "History");
  for (const label of ["Contract", "Action"]) {
    await page.getByLabel("Contract", { exact: true }).fill("");
    await expect.poll(() => rows.count()).toBe(2);
    await page.getByLabel(label, { exact: true }).fill("arcade.open_pack");
    await expect.poll(() => rows.allInnerTexts()).toEqual([expect.stringContaining("arcade.open_pack")]);
  }
  const shortId = await rows.getByRole("link").first().innerText();
  const otherPage = await openPage(browser, devnet.getUrl());
  for (const [searchedPage, text] of [
    [otherPage, shortId.replace("…", "...")],
    [page, receipt.id.slice(-12)],
  ] as const) {
    await submitSearch(searchedPage, text);
    await expectText(getField(searchedPage, "Id")).toBe(receipt.id);
  }
});

test("a filter skips the node's empty pages", async () => {
  await devnet.runCommand("account create busy --allowance-us 100000000");
  const arcade = await client.loadContract("arcade");
  const player = await client.getDevnetSigner("busy");
  await arcade.callAction(player, "open_pack", { count: 1 });
  const proxy = await FaultProxy.start(devnet.getUrl());
  await arcade.callAction(player, "roll", {});
  const { next_cursor } = await client.getAccountHistory("busy", { limit: 1 });
  proxy.replacement = { path: /history(?!.*cursor=)/, fields: { transactions: [], next_cursor } };
  const page = await openPage(browser, `${proxy.url}/explorer#/accounts/busy?action=open_pack`);
  await expectText(getRows(page, "History")).toContain("arcade.open_pack");
  expect(await getButton(page, "Next").count()).toBe(0);
});

test("a table, a filtered history and its totals refresh after a partition", async () => {
  const url = `${devnet.getUrl(0)}/explorer#`;
  const tablePage = await openPage(browser, `${url}/contracts/arcade?table=items&prefix=player11`);
  const historyPage = await openPage(browser, `${url}/accounts/player11?action=open_pack`);
  await clickButton(historyPage, "Add up the matching transactions");
  await expectText(historyPage.getByRole("region", { name: "Totals" })).toContain("None.");
  await devnet.controlNodes("partition p0");
  const arcade = await client.loadContract("arcade");
  await arcade.callAction(await client.getDevnetSigner("player11"), "open_pack", { count: 3 });
  await historyPage.getByText("Stale since").waitFor();
  await devnet.controlNodes("heal");
  await expect.poll(() => getRows(tablePage, "Tables").count()).toBe(3);
  for (const title of ["History", "Totals"])
    await expectText(getRows(historyPage, title)).toContain("arcade.open_pack");
});

test("a contract's rows are paged", async () => {
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/contracts/arcade`);
  const response = await fetch(`${devnet.getUrl()}/v1/contracts/arcade/tables/balances/rows`);
  const { rows } = (await response.json()) as { rows: { key: string }[] };
  await clickButton(page, "Next");
  await expectText(getRows(page, "Tables").first()).toContain(JSON.stringify(rows[25]?.key));
  await clickButton(page, "Previous");
  await expectText(getRows(page, "Tables").last()).toContain(JSON.stringify(rows[24]?.key));
  await saveScreenshot(page, "contract");
});

test.each([
  ["accounts/nobody", "nobody does not exist"],
  ["accounts/%zz", "expected a name"],
  ["blocks/99999999", "expected a height from 0 to"],
  ["constructor", "no page matches"],
])("the route %s explains its error", async (route, message) => {
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/${route}`);
  await expectText(page.getByRole("alert")).toContain(message);
});

test("files have a content security policy and can be revalidated", async () => {
  const url = `${devnet.getUrl()}/explorer`;
  const { headers } = await fetch(url);
  expect(headers.get("content-security-policy")).toContain("default-src 'self'");
  expect((await fetch(url, { headers: { "if-none-match": headers.get("etag") ?? "" } })).status).toBe(304);
});

test("a receipt shows the fuel band of its own epoch", async () => {
  const arcade = await client.loadContract("arcade");
  const player = await client.getDevnetSigner("player3");
  const { receipt } = await arcade.callAction(player, "battle", { opponent: "player2", rounds: 500 });
  const { epoch, parameters } = await client.getChain();
  await devnet.runCommand(`epoch schedule --set max_fuel_per_us=${parameters.min_fuel_per_us}`);
  await expect.poll(async () => (await client.getChain()).epoch).toBeGreaterThan(epoch);
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/transactions/${receipt.id}`);
  const floorUs = Math.floor(receipt.fuel / parameters.max_fuel_per_us);
  await expectText(getField(page, "Fuel band")).toMatch(
    new RegExp(`^${floorUs.toLocaleString("en-US")} to `),
  );
});

test("the overview follows the chain, counts a stopped producer's misses and survives its node's restart", async () => {
  const page = await openPage(browser, devnet.getUrl());
  const readHeight = async () =>
    Number((await getField(page, "Final height").innerText()).replaceAll(",", ""));
  const cells = getRows(page, "Producers").filter({ hasText: "p0" }).locator("td");
  await devnet.runCommand("bench --rate 200 --duration 4");
  await expectText(cells.last()).toMatch(/^[\d.]+ µs$/);
  const missedTurnCount = Number(await cells.nth(2).innerText());
  await devnet.controlNodes("kill p0");
  await expect.poll(async () => Number(await cells.nth(2).innerText())).toBeGreaterThan(missedTurnCount + 1);
  await expectText(cells.first()).toBe("p0 skipped: unreachable from this node");
  await saveScreenshot(page, "overview");

  const proxy = await FaultProxy.start(devnet.getUrl());
  proxy.replacement = { path: /v1\/status/, fields: { skipped_producers: null } };
  const followerPanel = (await openPage(browser, proxy.url)).getByRole("region", { name: "Producers" });
  await expectText(followerPanel).toMatch(/p0 no block in its last \d+ turns.*Only a voting producer knows/);

  await devnet.controlNodes("kill p3");
  await expectText(page.getByRole("alert").first()).toContain("The node has stopped answering");
  const height = await readHeight();
  await devnet.controlNodes("start p0 p3");
  await expect.poll(readHeight).toBeGreaterThan(height + 2);
  await expect.poll(() => page.getByRole("alert").count()).toBe(0);
});

test("the overview shows a halt as stale, and counts its slots as an outage", async () => {
  const page = await openPage(browser, devnet.getUrl());
  await expectText(getField(page, "Transactions per second")).toMatch(/^\d/);
  await devnet.controlNodes("kill p0 p1");
  await expectText(page.getByRole("alert")).toMatch(/^Stale since \d{4}-.* the chain has halted/);
  await expectText(getField(page, "Transactions per second")).toBe("–");
  await expect.poll(async () => (await client.getStatus()).age_ms).toBeGreaterThan(10_000);
  await expectText(page.getByRole("region", { name: "Producers" })).not.toContain("skipped: ");
  await saveScreenshot(page, "overview-halted");
  const { final_height } = await client.getStatus();

  await devnet.controlNodes("start p0 p1");
  await expect
    .poll(async () => Number((await getField(page, "Final height").innerText()).replaceAll(",", "")))
    .toBeGreaterThan(final_height + 2);
  await expect.poll(() => page.getByRole("alert").count()).toBe(0);
  await expectText(page.getByRole("region", { name: "Producers" })).toMatch(
    /\d\d slots passed without a quorum/,
  );
  await saveScreenshot(page, "overview-after-halt");
});
