/** The game under double clicks, reloads, several tabs, outages and at phone width, in each browser. */

import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import { Client, createAddKeyAction } from "@meterchain/client";
import type { Browser, Page } from "playwright-core";
import { beforeAll, describe, expect, onTestFinished, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import {
  BROWSER_NAMES,
  clickButton,
  expectText,
  getButton,
  getField,
  launchBrowser,
  openPage,
  openTab,
  PHONE_VIEWPORT,
  saveScreenshot,
  signIn,
  TIME_ZONE,
} from "./browser.js";
import { FaultProxy } from "./proxy.js";

const COINS_AFTER_ONE_CHEST = "999,999,999,900";

let devnet: Devnet;
let client: Client;
let playerCount = 0;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --accounts 40");
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  return () => devnet.stop();
});

async function listActions(account: string): Promise<string[]> {
  const { transactions } = await client.getAccountHistory(account);
  return transactions.flatMap(({ contract, action }) => (contract === "arcade" ? [action] : [])).reverse();
}

/** Clicks twice, 200 ms apart by the events' time stamps, and delivers the second click after the first has had its effect. */
async function clickTwice(page: Page, name: string, nextName: string) {
  await expect.poll(() => getButton(page, name).isEnabled()).toBe(true);
  const secondClick = await getButton(page, name).evaluateHandle((button) => {
    const firstClick = new MouseEvent("click", { bubbles: true });
    button.dispatchEvent(firstClick);
    const event = new MouseEvent("click", { bubbles: true });
    return Object.defineProperty(event, "timeStamp", { value: firstClick.timeStamp + 200 });
  });
  await page.getByRole("status").getByText("Power").first().waitFor();
  await expect.poll(() => getButton(page, nextName).isEnabled()).toBe(true);
  await getButton(page, nextName).evaluate((button, event) => button.dispatchEvent(event), secondClick);
}

/** Acts as a return to the tab, which refreshes it without a wait for the idle interval. */
async function changeVisibility(page: Page, isHidden = false): Promise<void> {
  await page.evaluate((value) => {
    Object.defineProperty(document, "hidden", { value, configurable: true });
    document.dispatchEvent(new Event("visibilitychange"));
  }, isHidden);
}

describe.each(BROWSER_NAMES)("in %s", (browserName) => {
  let browser: Browser;

  beforeAll(async () => {
    browser = await launchBrowser(browserName);
    return () => browser.close();
  });

  async function startGame(account = `player${playerCount++}`, nodeUrl = devnet.getUrl()) {
    const proxy = await FaultProxy.start(nodeUrl);
    const page = await openPage(browser, `${proxy.url}/game`, PHONE_VIEWPORT);
    await signIn(page, account);
    await getField(page, "Coins").waitFor();
    return { account, proxy, page };
  }

  test("a double click opens one pack, and one chest without buying another", async () => {
    const { account, page } = await startGame();
    await clickTwice(page, "Open a pack", "Open a pack");
    await clickButton(page, "Buy a chest");
    await clickTwice(page, "Open the chest", "Buy a chest");
    await expect.poll(() => page.getByRole("status").getByText("Power").count()).toBe(1);
    await getButton(page, "Open a pack").dblclick();
    await expectText(getField(page, "Items")).toBe("11");
    await getButton(page, "Open a pack").click({ trial: true });
    expect(await listActions(account)).toEqual(["open_pack", "buy_chest", "open_chest", "open_pack"]);
  });

  test.each(["droppedRequests", "droppedResponses"] as const)(
    "with %s, a purchase stays pending across a reload and in a second tab, and is paid once",
    async (fault) => {
      const { account, proxy, page } = await startGame();
      proxy.droppedResponses = /v1\/transactions/;
      proxy[fault] = /v1\/transactions/;
      await clickButton(page, "Buy a chest");
      await page.getByText("Your purchase is pending").waitFor();
      if (fault === "droppedResponses") await expect.poll(() => listActions(account)).toEqual(["buy_chest"]);
      await page.reload();
      const tabs = [page, await openTab(page.context(), page.url())];
      for (const tab of tabs) {
        await tab.getByText("Your purchase is pending").waitFor();
        expect(await tab.getByRole("region", { name: "Chest" }).getByRole("button").isEnabled()).toBe(false);
      }
      await saveScreenshot(page, `game-pending-${browserName}`);

      proxy.droppedRequests = proxy.droppedResponses = undefined;
      for (const tab of tabs) {
        await expectText(tab.getByRole("status")).toContain("The chest is paid for");
        await expectText(getField(tab, "Coins")).toBe(COINS_AFTER_ONE_CHEST);
      }
      expect(await listActions(account)).toEqual(["buy_chest"]);
    },
  );

  test.each([
    [false, "socket /v1/transactions"],
    [true, "/v1/transactions"],
  ])(
    "with refusesUpgrades %s, a repeated move goes to %s without a simulation",
    async (refusesUpgrades, expectedPath) => {
      const proxy = Object.assign(await FaultProxy.start(devnet.getUrl()), { refusesUpgrades });
      const page = await openPage(browser, `${proxy.url}/game`);
      await signIn(page, `player${playerCount++}`);
      for (const expectedItemCount of ["5", "10"]) {
        proxy.paths.length = 0;
        await clickButton(page, "Open a pack");
        await expectText(getField(page, "Items")).toBe(expectedItemCount);
      }
      expect(proxy.paths).toContain(expectedPath);
      expect(proxy.paths.filter((path) => /simulate|abi|chain/.test(path))).toEqual([]);
    },
  );

  test("of two tabs' identical calls at the same instant, one is not sent", async () => {
    const { account, proxy, page } = await startGame();
    const tabs = [page, await openTab(page.context(), page.url())];
    // No transaction is decided, so the calls overlap however late one starts.
    proxy.droppedRequests = /v1\/transactions/;
    // As text, because the test runner would rewrite the import.
    const script = `(async () => {
      const { Client } = await import("/client.js");
      const client = new Client(location.origin, { WebSocket: null, retryTimeoutMs: 60000 });
      const arcade = await client.loadContract("arcade");
      const { account, keys: [key] } = await client.getDevnetSigner("${account}");
      const channel = new BroadcastChannel("signatures");
      window.errorCodes = [];
      window.startCall = (amount) => new Promise((onSigning) => {
        const signMessage = (message) => new Promise((resolve) => {
          const signature = key.signMessage(message);
          channel.onmessage = () => resolve(signature);
          onSigning();
        });
        arcade
          .callAction({ account, keys: [{ publicKey: key.publicKey, signMessage }] }, "transfer", { to: "arcade", amount })
          .catch((error) => errorCodes.push(error.code));
      });
    })()`;
    const evaluateInTabs = (text: string) => Promise.all(tabs.map((tab) => tab.evaluate(text)));
    await evaluateInTabs(script);
    for (let amount = 1; amount <= 5; amount++) {
      await evaluateInTabs(`startCall(${amount})`);
      await page.evaluate(() => new BroadcastChannel("signatures").postMessage(null));
      await expect
        .poll(async () =>
          (await evaluateInTabs("errorCodes")).flat().filter((code) => code === "transaction_pending"),
        )
        .toHaveLength(amount);
    }
  });

  test("a frozen node is named while it keeps the buttons disabled", async () => {
    const { proxy, page } = await startGame();
    await getButton(page, "Open a pack").click({ trial: true });
    proxy.heldRequests = /v1\/simulate/;
    await clickButton(page, "Open a pack");
    const notice = page.getByText("The node is slow to answer");
    await notice.waitFor();
    proxy.heldRequests = undefined;
    await getButton(page, "Open a pack").click({ trial: true });
    await notice.waitFor({ state: "detached" });
  });

  test("without a quorum, the page is stale and settles its purchase afterwards", async () => {
    const cluster = await Devnet.start("--producers 2 --accounts 1");
    onTestFinished(() => cluster.stop());
    const { proxy, page } = await startGame("player0", cluster.getUrl(0));
    // The purchase is signed while the chain runs, and arrives after it has halted.
    proxy.droppedRequests = /v1\/transactions/;
    await clickButton(page, "Buy a chest");
    await page.getByText("Your purchase is pending").waitFor();
    await cluster.controlNodes("pause p1");
    proxy.droppedRequests = undefined;
    await page.getByText("Stale since").waitFor();
    await page.reload();
    await page.getByText("Your purchase is pending").waitFor();
    await page.getByText("Stale since").waitFor();
    await saveScreenshot(page, `game-stale-${browserName}`);

    await cluster.controlNodes("resume p1");
    await expectText(page.getByRole("status")).toContain("The chest is paid for");
    await expectText(getField(page, "Coins")).toBe(COINS_AFTER_ONE_CHEST);
  });

  test("ending the session signs out every tab, even if the key stays valid", async () => {
    const { proxy, page } = await startGame();
    const secondTab = await openTab(page.context(), page.url());
    await getField(secondTab, "Coins").waitFor();
    proxy.droppedRequests = /v1\/transactions/;
    await clickButton(page, "End session");
    await getButton(secondTab, "Start session").waitFor();
  });

  test("a hidden tab stops polling, and refreshes when it is visible again", async () => {
    const { proxy, page } = await startGame();
    proxy.droppedRequests = /v1\/accounts/;
    await changeVisibility(page);
    const alert = page.getByText("The node is not answering");
    await alert.waitFor();
    await changeVisibility(page, true);
    // A visible tab repeats a failed query after a second, and a running one ends within five.
    await page.waitForTimeout(8_000);
    proxy.droppedRequests = undefined;
    proxy.paths.length = 0;
    await page.waitForTimeout(2_000);
    expect(proxy.paths.filter((path) => path.includes("/tables/"))).toEqual([]);
    await changeVisibility(page);
    await alert.waitFor({ state: "detached" });
  });

  test("a dead node is described in plain words, and the page recovers", async () => {
    const { proxy, page } = await startGame();
    proxy.droppedRequests = /v1/;
    await changeVisibility(page);
    await page
      .getByText("The node is not answering. Check your connection. This page keeps trying.")
      .waitFor();
    expect(await getButton(page, "Open a pack").isEnabled()).toBe(false);
    await page.reload();
    await page.getByText("The node is not answering").waitFor();
    proxy.droppedRequests = undefined;
    await clickButton(page, "Open a pack");
    await expectText(getField(page, "Items")).toBe("5");
  });

  test("a player learns the next step after no coins, an empty allowance and a removed key", async () => {
    const account = `poor_${browserName}`;
    await writeFile(
      join(devnet.directory, "accounts.csv"),
      `name,allowance_us,used_us\n${account},1000000,500000\n`,
    );
    await devnet.runCommand("account import accounts.csv");
    const { page } = await startGame(account);
    await clickButton(page, "Buy a chest");
    await page.getByText("You do not have enough coins.").waitFor();

    await devnet.runCommand(`account set-allowance ${account} 100000`);
    await clickButton(page, "Open a pack");
    const alert = page.getByRole("region", { name: "Pack" }).getByRole("alert");
    const zoneName = new Date()
      .toLocaleString("en-US", { timeZone: TIME_ZONE, timeZoneName: "short" })
      .split(/\s/)
      .at(-1);
    await expectText(alert).toMatch(/You can play again in (19|20) hours, on \w+/);
    await expectText(alert).toContain(zoneName);
    await saveScreenshot(page, `game-allowance-${browserName}`);

    await devnet.runCommand(`account set-allowance ${account} 1000000`);
    const { keys } = await client.getAccount(account);
    await devnet.runCommand(`account remove-key ${account} --public-key ${keys[1]?.public_key ?? ""}`);
    await changeVisibility(page);
    await page.getByText("Your session key was removed").waitFor();
    await clickButton(page, "End session");
    await signIn(page, account);
    await getField(page, "Coins").waitFor();
  });

  test("a pause and a ban are explained for as long as they last", async () => {
    const { account, page } = await startGame();
    await clickButton(page, "Open a pack");
    for (const [command, undoCommand, message] of [
      ["contract pause arcade", "contract resume arcade", "have paused the game"],
      [`account ban ${account}`, `account unban ${account}`, "This account is banned"],
    ] as const) {
      await getButton(page, "Open a pack").click({ trial: true });
      await devnet.runCommand(command);
      // The click is refused, unless the page has already disabled the button.
      await getButton(page, "Open a pack").dispatchEvent("click");
      await expectText(page.getByRole("alert")).toContain(message);
      expect(await getButton(page, "Open a pack").isEnabled()).toBe(false);
      await saveScreenshot(page, `game-${command.split(" ")[1] ?? ""}-${browserName}`);
      // Over HTTP, a refused pack stays pending until its expiry.
      await page.getByText("Your pack is pending").waitFor({ state: "detached", timeout: 120_000 });
      await devnet.runCommand(undoCommand);
      await page.getByRole("alert").waitFor({ state: "detached" });
    }
    await expectText(getField(page, "Items")).toBe("5");
  });

  test("a player is warned before a chest expires, and told when it or the session has", async () => {
    const { account, proxy, page } = await startGame();
    await clickButton(page, "Buy a chest");
    await page.getByText("Your chest expires in 24 hours.").waitFor();
    const { height, slot } = await client.getAccount(account);
    const path = new RegExp(`accounts/${account}$`);
    proxy.replacement = { path, fields: { height: height + 172_800 - 3_600 } };
    await changeVisibility(page);
    await page.getByText(/Your chest expires in \d+ minutes. Open it now/).waitFor();
    proxy.replacement = { path, fields: { height: height + 173_800 } };
    await changeVisibility(page);
    await page.getByText("Your last chest expired unopened.").waitFor();
    proxy.replacement = { path, fields: { slot: slot + 7_200 } };
    await changeVisibility(page);
    await page.getByText("Your session has expired").waitFor();
  });

  test("the refusal of an expired session is not shown after its renewal", async () => {
    const { account, page } = await startGame();
    const owner = await client.getDevnetSigner(account);
    const { keys, slot } = await client.getAccount(account);
    const session = { contract: "arcade", expiry_slot: slot + 30 };
    await client.sendAction(
      owner,
      createAddKeyAction({ public_key: keys[1]?.public_key ?? "", scope: { session } }),
    );
    await expect
      .poll(async () => (await client.getAccount(account)).slot)
      .toBeGreaterThan(session.expiry_slot);
    // The click is refused, unless the page has already noticed the expiry.
    await getButton(page, "Open a pack").evaluateAll((buttons: HTMLElement[]) => buttons[0]?.click());
    await clickButton(page, "Approve with the devnet key");
    await expectText(page.getByRole("region", { name: "Pack" })).not.toContain("no longer valid");
  });

  test("at phone width, a pack's items are on screen and every item can be reached", async () => {
    const { account, page } = await startGame();
    const arcade = await client.loadContract("arcade");
    await arcade.callAction(await client.getDevnetSigner(account), "open_pack", { count: 50 });
    await clickButton(page, "Open a pack");
    const isOnScreen = (element: Element) => {
      const { top, bottom } = element.getBoundingClientRect();
      return top >= 0 && bottom <= innerHeight;
    };
    await expect.poll(() => page.getByRole("status").evaluate(isOnScreen)).toBe(true);
    expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBeLessThanOrEqual(
      PHONE_VIEWPORT.width,
    );
    await saveScreenshot(page, `game-phone-${browserName}`);

    const inventory = page.getByRole("region", { name: "Your items" });
    await clickButton(page, "Older");
    await expectText(inventory).toContain("31 to 55 of 55");
    const { power } = (await arcade.getRow("items", [account, 0])) as { power: number };
    await expectText(inventory.getByText("Power").last()).toBe(`Power ${power}`);
    await clickButton(page, "Newer");
    await expectText(inventory).toContain("1 to 30 of 55");
  });
});
