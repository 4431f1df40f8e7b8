/** The season example's page, with Chromium's virtual authenticators as the players' devices. */

import { join } from "node:path";

import { Client, combineActions, SecretKey } from "@meterchain/client";
import type { Page } from "playwright-core";
import { beforeAll, expect, onTestFinished, test } from "vitest";

import { BINARY, Devnet, REPOSITORY, runProgram } from "../../sdk/typescript/tests/devnet.js";
import { addSecondDevice, openDevice } from "./authenticators.js";
import {
  clickButton,
  expectText,
  getButton,
  getField,
  launchBrowser,
  openTab,
  saveScreenshot,
} from "./browser.js";
import { startProgram } from "./process.js";
import { FaultProxy } from "./proxy.js";

const HOUR_S = 3_600;

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  const args = ["contract", "deploy", "--devnet", join(devnet.directory, "devnet")];
  for (const name of ["token", "season"]) await runProgram(join(REPOSITORY, "contracts", name), BINARY, args);
  await Promise.all(
    [
      "account sponsor season --contract season,token:approve --player-allowance-us 1000000",
      "account set-role player1 --create-accounts 5000000 --actions-per-day 100",
      "account set-role player2 --recover-accounts 5000000 --actions-per-day 100",
    ].map((command) => devnet.runCommand(command)),
  );
});

/** Starts the sign-up service and the server of the page's files. Neither has a key that can call the game. */
async function servePage({ directory }: Devnet): Promise<string> {
  const serviceArgs = "account serve-sign-up --devnet devnet --sender player1 --listen 127.0.0.1:0".split(
    " ",
  );
  const service = startProgram(directory, BINARY, serviceArgs);
  const serviceUrl = await service.waitForOutput(/http:[/\d.]+:\d+(?=\/game)/);
  const args = ["contract", "serve", join(REPOSITORY, "contracts/season/web"), "--url", serviceUrl];
  return startProgram(directory, BINARY, args).waitForOutput(/(?<= at )http\S+/);
}

async function signUp(page: Page, name: string): Promise<void> {
  await page.getByLabel("New name").fill(name);
  await clickButton(page, "Sign up");
  await expectText(getField(page, "Player")).toBe(name.toLowerCase());
}

function expectPanel(page: Page, title: string) {
  return expectText(page.getByRole("region", { name: title, exact: true }));
}

test("players sign up, play a whole season without a keeper, and keep their accounts across devices", async () => {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const [client, url] = [new Client(devnet.urls), await servePage(devnet)];
  const callAsOwner = async (contract: string, action: string, args: Record<string, unknown>) =>
    (await client.loadContract(contract)).callAction(await client.getDevnetSigner(contract), action, args);
  // Every deadline is an hour away until the test wants it to pass, so no step races with one.
  const setSeason = (duration_s: number, turn_timeout_s: number) =>
    callAsOwner("season", "set_season", { duration_s, turn_timeout_s });

  const [annDevice, bobDevice] = await Promise.all([openDevice(browser, url), openDevice(browser, url)]);
  const [ann, bob] = [annDevice.page, bobDevice.page];
  await Promise.all([signUp(ann, "Ann"), signUp(bob, "bob"), setSeason(HOUR_S, HOUR_S)]);

  // The failed purchase leaves no approval.
  await clickButton(ann, "Buy an item for 10 coins");
  await expectText(ann.getByRole("alert")).toBe("You do not have enough coins.");
  expect(await (await client.loadContract("token")).getRow("approvals", ["ann", "season"])).toBeUndefined();
  await callAsOwner("token", "mint", { amounts: ["ann", "bob"].map((name) => [name, 100]) });
  await Promise.all([ann, bob].map((page) => clickButton(page, "Join the season for 1 coin")));
  await clickButton(ann, "Buy an item for 10 coins");
  await clickButton(ann, "Start an auction");
  await clickButton(bob, "Bid 5");
  await clickButton(ann, "Open a match");
  await clickButton(bob, "Join");
  await clickButton(ann, "Take 2");
  await expectPanel(bob, "Matches").toContain("7 left. You move against ann");
  await saveScreenshot(bob, "season-phone");

  await Promise.all([setSeason(HOUR_S, 0), clickButton(ann, "End now")]);
  await clickButton(bob, "Take 1");
  await expectPanel(bob, "Results").toContain("You beat ann by timeout");
  await expectPanel(ann, "Results").toContain("You sold item 0 for 5 coins");
  await expectPanel(bob, "Items").toContain("Your item 0");

  // The only spin either wins its stake back, or leaves it in the jackpot.
  await clickButton(ann, "Spin for 5 coins");
  const spinResult = await ann.getByText(/^Your spin (lost|won 5 coins)$/).innerText();
  const pot = spinResult === "Your spin lost" ? 5 : 0;
  await expectText(getField(bob, "Jackpot")).toBe(String(pot));
  await setSeason(0, 0);
  await expectText(getField(bob, "Coins")).toBe(String(100 - 1 - 5 + 4));
  await expectText(getField(ann, "Coins")).toBe(String(100 - 1 - 10 + 5 - pot + 1));
  const { transactions } = await client.getAccountHistory("bob", { contract: "season" });
  expect(new Set(transactions.map(({ sponsor }) => sponsor))).toEqual(new Set(["season"]));
  await ann.setViewportSize({ width: 1_100, height: 700 });
  await saveScreenshot(ann, "season");

  const moveSecondDevice = await addSecondDevice(bobDevice);
  await expectPanel(bob, "Devices").toContain("You have 2 passkeys.");
  const laptop = await openDevice(browser, url);
  await moveSecondDevice(laptop);
  await clickButton(laptop.page, "Sign in");
  await expectPanel(laptop.page, "Items").toContain("Your item 0");

  const output = await devnet.runCommand(`account recover bob --link ${url} --sender player2`);
  const { page: replacement } = await openDevice(browser, /http\S+#recover=\S+/.exec(output)?.[0] ?? "");
  await clickButton(replacement, "Create a new passkey");
  await expectPanel(replacement, "Items").toContain("Your item 0");
  await expectPanel(replacement, "Devices").toContain("You have 1 passkey.");
  await laptop.page.reload();
  await clickButton(laptop.page, "Sign in");
  await expectText(laptop.page.getByRole("alert")).toBe("That passkey no longer belongs to an account.");
});

/** Signs `name` up behind a proxy, with 100 coins. */
async function openPlayer(name: string) {
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const [client, proxy] = [new Client(devnet.urls), await FaultProxy.start(await servePage(devnet))];
  proxy.servesPageFiles = false;
  const device = await openDevice(browser, proxy.url);
  await signUp(device.page, name);
  const token = await client.loadContract("token");
  await token.callAction(await client.getDevnetSigner("token"), "mint", { amounts: [[name, 100]] });
  await expectText(getField(device.page, "Coins")).toBe("100");
  return { ...device, browser, client, proxy };
}

test("a call, its result and the page itself outlast a reload and an outage", async () => {
  const { page, proxy } = await openPlayer("c".repeat(32));
  expect(await page.evaluate("document.documentElement.scrollWidth <= innerWidth")).toBe(true);
  proxy.droppedRequests = /v1\/transactions/;
  proxy.paths.length = 0;
  await clickButton(page, "Spin for 5 coins");
  await expect.poll(() => proxy.paths.join()).toContain("/v1/transactions");
  await page.reload();
  await expectText(page.getByRole("status")).toContain("waiting for the chain");
  expect(await getButton(page, "Spin for 5 coins").isDisabled()).toBe(true);
  proxy.droppedRequests = undefined;
  await expectPanel(page, "Results").toMatch(/^Your latest results Your spin (lost|won \d+ coins)$/i);

  proxy.droppedRequests = /v1\/|client\.js/;
  await page.reload();
  await expectText(page.getByRole("status")).toContain("not reachable");
  proxy.droppedRequests = undefined;
  await expectPanel(page, "Results").toContain("Your spin");
});

test("a removal of the other devices takes effect although the result of an earlier one was lost in a reload", async () => {
  const { page, client, proxy, browser, session, authenticatorId } = await openPlayer("fay");
  page.on("dialog", (dialog) => void dialog.accept());
  const getAccount = () => client.getAccount("fay");
  proxy.droppedResponses = /v1\/transactions/;
  await clickButton(page, "Remove all other devices");
  await expect
    .poll(async () => (await client.getAccountHistory("fay")).transactions.map(({ action }) => action))
    .toContain("set_keys");
  await page.reload();
  proxy.droppedResponses = undefined;

  const laptop = await openDevice(browser, proxy.url);
  for (const credential of (await session.send("WebAuthn.getCredentials", { authenticatorId })).credentials)
    await laptop.session.send("WebAuthn.addCredential", {
      authenticatorId: laptop.authenticatorId,
      credential,
    });
  const { keys } = await getAccount();
  await clickButton(laptop.page, "Sign in");
  await expect.poll(async () => (await getAccount()).keys).toHaveLength(keys.length + 1);
  await clickButton(page, "Remove all other devices");
  await expect.poll(async () => (await getAccount()).keys).toEqual(keys);
});

test("a press survives a change of its list, and a second tap buys nothing", async () => {
  const { page, client } = await openPlayer("dan");
  await page.clock.install();
  await page.clock.pauseAt(Date.now() + 1_000);
  await getButton(page, "Buy an item for 10 coins").press("Enter");
  await expect.poll(() => page.clock.runFor(1).then(() => getField(page, "Coins").innerText())).toBe("90");
  expect(await getButton(page, "Buy an item for 10 coins").isDisabled()).toBe(true);
  await page.clock.resume();
  await expect.poll(() => page.evaluate("document.activeElement.id")).toBe("buy-item");

  const items = page.getByRole("region", { name: "Items" });
  await getButton(page, "Start an auction").hover();
  await page.mouse.down();
  const [season, token] = await Promise.all(["season", "token"].map((name) => client.loadContract(name)));
  const stored = await page.evaluate<string>(`JSON.parse(localStorage["season-player"]).sessionKey`);
  const calls = [
    token?.createAction("approve", { spender: "season", amount: 10 }),
    season?.createAction("buy_item", {}),
  ];
  await client.sendAction(
    { account: "dan", keys: [SecretKey.fromHex(stored)] },
    combineActions(calls.filter((call) => call !== undefined)),
  );
  await expect.poll(() => items.getByRole("listitem").count()).toBe(2);
  await page.mouse.up();
  await expectText(items).toContain("of dan: no bid");
});

test("a sign-out ends the session in every tab, and an ended session can be renewed", async () => {
  const { page, client, proxy } = await openPlayer("eve");
  const sessionKey = () => page.evaluate<string>(`JSON.parse(localStorage["season-player"]).sessionKey`);
  const tab = await openTab(page.context(), proxy.url, new URL(page.url()).hostname);
  await expectText(getField(tab, "Player")).toBe("eve");
  await page.bringToFront();
  await clickButton(page, "Sign out");
  await getButton(tab, "Sign in").waitFor();
  await clickButton(page, "Sign in");
  await expectText(getField(page, "Player")).toBe("eve");
  expect((await client.getAccount("eve")).keys).toHaveLength(2);

  const previousKey = await sessionKey();
  await page.evaluate(`import("./account.js").then(async ({ client, loadPlayer }) => {
    const [{ createRemoveKeyAction }, player] = [await import("./client.js"), await loadPlayer()];
    await client.sendAction({ ...player, keys: [player.passkey] }, createRemoveKeyAction(player.sessionKey.publicKey));
  })`);
  await clickButton(page, "Buy an item for 10 coins");
  await expectText(page.getByRole("alert")).toBe("Your session has ended. Renew it to go on.");
  await clickButton(page, "Renew the session");
  await getButton(page, "Renew the session").waitFor({ state: "hidden" });
  await clickButton(page, "Buy an item for 10 coins");
  await expectText(getField(page, "Coins")).toBe("90");
  expect(await sessionKey()).not.toBe(previousKey);

  await page.goto(`${page.url()}#recover=eve:12`);
  await expectText(page.getByRole("alert")).toContain("This recovery link is incomplete");
});
