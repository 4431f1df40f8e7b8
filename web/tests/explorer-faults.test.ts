/** The explorer under reloads, outages, mistyped input and keyboard use, in each browser. */

import { Client } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, describe, expect, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import {
  BROWSER_NAMES,
  clickButton,
  expectText,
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

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  const arcade = await client.loadContract("arcade");
  for (const name of ["player1", "player2"])
    await arcade.callAction(await client.getDevnetSigner(name), "open_pack", { count: 30 });
});

describe.each(BROWSER_NAMES)("in %s", (browserName) => {
  let browser: Browser;

  beforeAll(async () => {
    browser = await launchBrowser(browserName);
    return () => browser.close();
  });

  async function openExplorer(route: string) {
    const proxy = await FaultProxy.start(devnet.getUrl());
    return { proxy, page: await openPage(browser, `${proxy.url}/explorer#/${route}`, PHONE_VIEWPORT) };
  }

  test("a prefix finds one player's rows, and the table, prefix and page survive a reload", async () => {
    const { page } = await openExplorer("contracts/arcade");
    const firstRow = getRows(page, "Tables").first();
    await clickButton(page, "items");
    await page.getByLabel("Key prefix").pressSequentially(" Player2");
    await expectText(firstRow).toContain('"player2", "0"');
    await clickButton(page, "Next");
    await expectText(firstRow).toContain('"player2", "25"');
    await page.reload();
    await expectText(firstRow).toContain('"player2", "25"');
    expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBeLessThanOrEqual(
      PHONE_VIEWPORT.width,
    );
    await saveScreenshot(page, `contract-phone-${browserName}`);
    await page.evaluate(() => history.back());
    await expectText(firstRow).toContain('"player2", "0"');
    await page.getByLabel("Key prefix").fill('["player1", "7"]');
    await expectText(firstRow).toContain('"player1", "7"');
  });

  test("a block's filter survives a reload", async () => {
    const [receipt] = (await client.getAccountHistory("player1")).transactions;
    const { page } = await openExplorer(`blocks/${String(receipt?.height)}`);
    await page.getByLabel("Filter").fill("player9");
    await page.reload();
    await expectText(page.getByRole("region", { name: "Transactions" })).toContain("None.");
  });

  test.each([
    ["blocks/1", "State root"],
    ["contracts/arcade", "balances"],
  ])("%s, opened while the node is down, loads when it is back", async (route, expectedText) => {
    const { proxy, page } = await openExplorer("accounts/player0");
    await getField(page, "CPU allowance").waitFor();
    proxy.droppedRequests = /v1/;
    await page.evaluate((hash) => (location.hash = hash), `#/${route}`);
    await getField(page, "CPU allowance").waitFor({ state: "detached" });
    await page.getByText("The node is not answering").waitFor();
    await page.getByText("Stale since").waitFor();
    proxy.droppedRequests = undefined;
    await page.getByText(expectedText).waitFor();
    await expect.poll(() => page.getByRole("alert").count()).toBe(0);
  });

  test("a mistyped id is not found", async () => {
    const { page } = await openExplorer("");
    for (const id of ["0".repeat(63) + "1", "0".repeat(63), "f".repeat(64), "0".repeat(63) + "o"]) {
      await submitSearch(page, "player0");
      await getField(page, "CPU allowance").waitFor();
      await submitSearch(page, id);
      await expectText(page.locator("main")).toContain("Not found");
    }
  });

  test("Enter opens the live row that has the focus", async () => {
    const { page } = await openExplorer("");
    const link = getRows(page, "Final blocks").first().getByRole("link");
    const height = await link.evaluate((element) => {
      element.focus();
      return Number(element.textContent);
    });
    await expect
      .poll(async () => Number(await getField(page, "Final height").innerText()))
      .toBeGreaterThan(height + 2);
    await saveScreenshot(page, `overview-phone-${browserName}`);
    await page.keyboard.press("Enter");
    await expectText(page.getByRole("heading", { level: 1 })).toBe(`Block ${height}`);
  });

  test("the age of a block does not depend on the device's clock", async () => {
    const { page } = await openExplorer("");
    await page.addInitScript(() => (Date.now = () => 0));
    await page.reload();
    await expectText(getField(page, "Age of the final block")).toMatch(/^\d+\.\d s$/);
  });

  test("an account's history says where the node's history starts", async () => {
    const { proxy, page } = await openExplorer("");
    proxy.replacement = { path: /history/, fields: { first_height: 1_234 } };
    await submitSearch(page, "player5");
    await expectText(page.getByRole("region", { name: "History" })).toContain(
      "history starts at height 1,234",
    );
  });
});
