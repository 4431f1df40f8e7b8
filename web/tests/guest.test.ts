/** A guest's key in several tabs, on another device, and after its loss. */

import { readFile } from "node:fs/promises";

import { Client, SecretKey } from "@meterchain/client";
import type { Browser, Page } from "playwright-core";
import { beforeAll, describe, expect, test } from "vitest";

import { BINARY, Devnet } from "../../sdk/typescript/tests/devnet.js";
import {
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
} from "./browser.js";
import { startProgram } from "./process.js";
import { FaultProxy } from "./proxy.js";
import {
  createFullDiskScript,
  createOpenFailureScript,
  DELETE_DATABASES_SCRIPT,
  DENIAL_SCRIPT,
  readStorage,
  writeLegacyStorage,
} from "./storage.js";

const SIGN_UP_LABEL = "Create an account and play";
const STORAGE_MESSAGE = "cannot read or save them";

let devnet: Devnet;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  // The tests share one address, which may create half of these accounts.
  await devnet.runCommand("account set-role player1 --create-accounts 5000000 --actions-per-day 200");
  return () => devnet.stop();
});

beforeAll(async () => {
  browser = await launchBrowser();
  return () => browser.close();
});

function startService(): Promise<string> {
  const args = "account serve-sign-up --devnet devnet --sender player1 --listen 127.0.0.1:0".split(" ");
  return startProgram(devnet.directory, BINARY, args).waitForOutput(/http\S+(?=\/game)/);
}

async function openGame() {
  const proxy = await FaultProxy.start(await startService());
  return { proxy, page: await openPage(browser, `${proxy.url}/game`, PHONE_VIEWPORT) };
}

/** Signs up, and opens one pack. */
async function startGuest() {
  const { page } = await openGame();
  await clickButton(page, SIGN_UP_LABEL);
  await clickButton(page, "Open a pack");
  await expectText(getField(page, "Items")).toBe("5");
  return { page, name: await getField(page, "Player").innerText() };
}

async function saveKey(page: Page) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Save the key")]);
  return {
    name: download.suggestedFilename(),
    mimeType: "text/plain",
    buffer: await readFile(await download.path()),
  };
}

async function openOtherDevice(): Promise<Page> {
  const proxy = await FaultProxy.start(devnet.getUrl());
  return openPage(browser, `${proxy.url}/game`, PHONE_VIEWPORT);
}

test("a playing guest is asked to save the key, and continues with it on other devices", async () => {
  const { page, name } = await startGuest();
  const notice = page.getByRole("region", { name: "Account key" });
  await expectText(notice).toContain(`Only this browser has the key of ${name}`);
  await saveScreenshot(page, "game-save-key");
  const keyFile = await saveKey(page);
  await page.getByLabel("To confirm, choose the saved file").setInputFiles(keyFile);
  await notice.waitFor({ state: "detached" });
  const secret = keyFile.buffer.toString();

  const loaders: ((device: Page) => Promise<void>)[] = [
    (device) => device.getByLabel("Choose your key file").setInputFiles({ ...keyFile, name: "copy.txt" }),
    async (device) => {
      await device.getByLabel("Saved key").fill(` ${secret.toUpperCase()} `);
      await clickButton(device, "Load the key");
    },
    async (device) => {
      for (const [text, message] of [
        [name, "does not have the key"],
        [secret.slice(1), "nor a whole key"],
        ["ab".repeat(32), "No guest account has this key"],
      ] as const) {
        await signIn(device, text);
        await expectText(device.getByRole("alert")).toContain(message);
        expect(await device.locator("main").innerText()).not.toMatch(/[0-9a-f]{16}/);
      }
      expect(await device.evaluate(() => document.documentElement.scrollWidth)).toBe(PHONE_VIEWPORT.width);
      await saveScreenshot(device, "game-returning-guest");
      await signIn(device, secret);
    },
  ];
  for (const loadKey of loaders) {
    const device = await openOtherDevice();
    await loadKey(device);
    await expectText(getField(device, "Items")).toBe("5");
    expect(await getField(device, "Player").innerText()).toBe(name);
  }
});

test("removing the key takes effect in every tab, even in one that has missed the change", async () => {
  const { page, name } = await startGuest();
  await clickButton(page, "End session");
  const [secondTab, sleepingTab] = [
    await openTab(page.context(), page.url()),
    await openTab(page.context(), page.url()),
  ];
  await sleepingTab.addInitScript(
    'Object.defineProperty(BroadcastChannel.prototype, "onmessage", { set() {} })',
  );
  await sleepingTab.reload();
  const secret = (await saveKey(sleepingTab)).buffer.toString();
  await getButton(secondTab, `Continue as ${name}`).waitFor();

  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Remove the key");
  await getButton(secondTab, SIGN_UP_LABEL).waitFor();
  expect(await getButton(secondTab, "Save the key").count()).toBe(0);
  expect(await sleepingTab.content()).not.toContain(secret);
  await sleepingTab.evaluate(
    "void (HTMLAnchorElement.prototype.click = () => (window.hasDownloaded = true))",
  );
  await clickButton(sleepingTab, "Save the key");
  await getButton(sleepingTab, SIGN_UP_LABEL).waitFor();
  expect(await sleepingTab.evaluate("window.hasDownloaded")).toBeUndefined();
  expect(await readStorage(page, "meterchain-game")).not.toContain(secret);
});

test("the staff recover an account whose key is lost, with the command that the page shows", async () => {
  const { page: lostDevice, name } = await startGuest();
  await devnet.runCommand("account set-role player2 --recover-accounts 5000000 --actions-per-day 5");
  const page = await openOtherDevice();
  await page.getByLabel("Guest name").fill(name);
  await clickButton(page, "I lost my key");
  const command = await page.locator("pre").innerText();
  expect(command).toContain("--public-key mcpk1");
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(PHONE_VIEWPORT.width);
  await saveScreenshot(page, "game-recovery");
  await devnet.runCommand(command.replace("meterchain ", "").replace("STAFF", "player2"));
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Items")).toBe("5");

  const device = await openOtherDevice();
  await device.getByLabel("Choose your key file").setInputFiles(await saveKey(page));
  await expectText(getField(device, "Items")).toBe("5");

  await lostDevice.getByText("Your session key was removed").waitFor();
  await clickButton(lostDevice, "End session");
  await clickButton(lostDevice, `Continue as ${name}`);
  await lostDevice.getByText(`This key no longer belongs to ${name}`).waitFor();
});

test("a key that is loaded during a slow sign-up keeps its account", async () => {
  const guest = await startGuest();
  const { proxy, page } = await openGame();
  await getButton(page, SIGN_UP_LABEL).waitFor();
  const keyFile = await saveKey(guest.page);
  proxy.heldRequests = /sign-up/;
  await clickButton(page, SIGN_UP_LABEL);
  await page.getByLabel("Choose your key file").setInputFiles(keyFile);
  await expectText(getField(page, "Player")).toBe(guest.name);
  const response = page.waitForResponse(/sign-up/);
  proxy.heldRequests = undefined;
  await (await response).finished();
  await clickButton(page, "End session");
  await clickButton(page, `Continue as ${guest.name}`);
  await expectText(getField(page, "Items")).toBe("5");
});

test("a pasted key leaves its field once it is stored, even if the sign-in fails", async () => {
  const guest = await startGuest();
  const page = await openOtherDevice();
  await page.getByLabel("Saved key").fill((await saveKey(guest.page)).buffer.toString());
  await devnet.runCommand(`account ban ${guest.name}`);
  await clickButton(page, "Load the key");
  await page.getByText("This account is banned").waitFor();
  expect(await page.getByLabel("Saved key").inputValue()).toBe("");
});

test("during a recovery, a sign-in by name waits for the staff, and a saved key counts as saved", async () => {
  const { name } = await startGuest();
  await devnet.runCommand("account set-role player3 --recover-accounts 5000000 --actions-per-day 5");
  const page = await openOtherDevice();
  await page.getByLabel("Guest name").fill(name);
  await clickButton(page, "I lost my key");
  const command = await page.locator("pre").innerText();
  await signIn(page, name);
  await page.getByText(`The staff have not recovered ${name} yet`).waitFor();
  await devnet.runCommand(command.replace("meterchain ", "").replace("STAFF", "player3"));
  await page.getByText("The staff have not recovered").waitFor({ state: "detached" });
  await signIn(page, name);
  const notice = page.getByRole("region", { name: "Account key" });
  await notice.waitFor();
  const keyFile = await saveKey(page);
  await page.getByLabel("To confirm, choose the saved file").setInputFiles(keyFile);
  await notice.waitFor({ state: "detached" });
});

test("part of a secret key is not sent as an account's name", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/game`);
  await signIn(page, "ab12".repeat(8));
  await page.getByText("nor a whole key").waitFor();
  expect(proxy.paths.join()).not.toContain("ab12");
});

test("a key does not count as saved after a refused download, or with another key's file", async () => {
  const { page } = await startGuest();
  await page.evaluate("void (HTMLAnchorElement.prototype.click = () => (window.hasDownloaded = true))");
  await clickButton(page, "Save the key");
  await expect.poll(() => page.evaluate("window.hasDownloaded")).toBe(true);
  await page.reload();
  await getField(page, "Player").waitFor();
  expect(await page.getByRole("region", { name: "Account key" }).count()).toBe(1);

  const otherFile = { ...(await saveKey(page)), buffer: Buffer.from(SecretKey.generate().toHex()) };
  await page.getByLabel("To confirm, choose the saved file").setInputFiles(otherFile);
  await page.getByText("That file does not hold the key").waitFor();
  expect(await page.evaluate(() => document.documentElement.scrollWidth)).toBe(PHONE_VIEWPORT.width);
  await saveScreenshot(page, "game-confirm-key");
});

test("a guest claims the coins for one chest, unless the chain's contract lacks that action", async () => {
  const { proxy, page } = await openGame();
  const { actions } = (await new Client(devnet.urls).loadContract("arcade")).abi;
  proxy.replacement = {
    path: /\/abi/,
    fields: { actions: actions.filter(({ name }) => name !== "claim_coins") },
  };
  await page.reload();
  await clickButton(page, SIGN_UP_LABEL);
  await getButton(page, "Buy a chest").waitFor();
  expect(await getButton(page, "Claim your first coins").count()).toBe(0);
  proxy.replacement = undefined;
  await page.reload();
  for (const label of ["Claim your first coins", "Buy a chest", "Open the chest"])
    await clickButton(page, label);
  await expectText(getField(page, "Items")).toBe("1");
  expect(await getButton(page, "Claim your first coins").count()).toBe(0);
});

test("two tabs that sign up at once create one account", async () => {
  const { page } = await openGame();
  const tabs = [page, await openTab(page.context(), page.url())];
  const publicKeys: string[] = [];
  for (const tab of tabs) {
    tab.on("request", (request) => {
      if (request.method() === "POST" && request.url().endsWith("/sign-up"))
        publicKeys.push(request.postData() ?? "");
    });
    await getButton(tab, SIGN_UP_LABEL).evaluate((button: HTMLElement) => {
      const channel = Object.assign(new BroadcastChannel("click"), { onmessage: () => button.click() });
      Object.assign(window, { channel });
    });
  }
  await page.evaluate(() => new BroadcastChannel("click").postMessage(null));
  for (const tab of tabs) await getField(tab, "Player").waitFor();
  expect(new Set(publicKeys).size).toBe(1);
});

test("the key is in one store, and does not return once that is deleted", async () => {
  const { page, name } = await startGuest();
  expect(await page.evaluate(() => localStorage.length)).toBe(0);
  await page.evaluate(DELETE_DATABASES_SCRIPT);
  await page.reload();
  await clickButton(page, SIGN_UP_LABEL);
  expect(await getField(page, "Player").innerText()).not.toBe(name);
});

test("no account is created until its key is on disk", async () => {
  const { proxy, page } = await openGame();
  await getButton(page, SIGN_UP_LABEL).waitFor();
  await page.evaluate(createFullDiskScript());
  proxy.paths.length = 0;
  await clickButton(page, SIGN_UP_LABEL);
  await expectText(page.getByRole("alert")).toContain(STORAGE_MESSAGE);
  expect(proxy.paths).not.toContain("/sign-up");
  await page.evaluate("isDiskFull = false");
  await clickButton(page, SIGN_UP_LABEL);
  await getField(page, "Player").waitFor();
});

test("on a full disk, a sign-out, a recovery and a removal fail visibly and change nothing", async () => {
  const [{ page, name }, other] = [await startGuest(), await startGuest()];
  page.on("dialog", (dialog) => void dialog.accept());
  await page.evaluate(createFullDiskScript());
  await clickButton(page, "End session");
  await page.getByText(STORAGE_MESSAGE).waitFor();
  await page.evaluate("isDiskFull = false");
  await clickButton(page, "End session");
  await page.getByLabel("Guest name").fill(other.name);
  await page.evaluate("isDiskFull = true");
  for (const [index, label] of ["I lost my key", "Remove the key"].entries()) {
    await clickButton(page, label);
    await expect.poll(() => page.getByText(STORAGE_MESSAGE).count()).toBe(index + 1);
  }
  await page.reload();
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Player")).toBe(name);
});

test("a loaded key replaces another only after a confirmation", async () => {
  const [{ page, name }, other] = [await startGuest(), await startGuest()];
  await clickButton(page, "End session");
  await page.getByLabel("Saved key").fill((await saveKey(other.page)).buffer.toString());
  const question = page
    .waitForEvent("dialog")
    .then((dialog) => dialog.dismiss().then(() => dialog.message()));
  await clickButton(page, "Load the key");
  expect(await question).toContain(`This replaces the key of ${name}`);
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Player")).toBe(name);
});

describe("what an earlier release has stored", () => {
  const guests = { ann: SecretKey.generate(), bob: SecretKey.generate() };
  type Name = keyof typeof guests;

  interface LegacyStorage {
    /** The guest in `localStorage`, and the one whose public key is there. */
    local?: Name;
    latest?: Name;
    /** The guest in the backup, and the one that it lists as removed. */
    backup?: Name;
    removed?: Name;
  }

  async function storeGuests(page: Page, { local, latest, backup, removed }: LegacyStorage, fields = {}) {
    const id = (await new Client(devnet.urls).getChain()).chain_id;
    const getFields = (name: Name | undefined) =>
      name && { key: guests[name].toHex(), account: `guest-${name}`, state: "saved" };
    const entries = Object.entries<string>({
      ...getFields(local),
      ...(latest && { "public-key": guests[latest].publicKey }),
      ...fields,
    }).map(([field, text]) => [`meterchain/${id}/guest/${field}`, text] as const);
    const record = {
      id,
      ...getFields(backup),
      removedPublicKeys: removed ? [guests[removed].publicKey] : [],
    };
    await writeLegacyStorage(
      page,
      Object.fromEntries(entries),
      (backup ?? removed) ? { "guest-keys": [record] } : {},
    );
  }

  async function listGuests(page: Page): Promise<string[]> {
    await page.reload();
    await getButton(page, "Start session").waitFor();
    const labels = await page.getByRole("button", { name: /^(Continue as|Switch to)/ }).allInnerTexts();
    return labels.map((label) => label.replace(/.*guest-/, ""));
  }

  test.each<[string, LegacyStorage, Name[]]>([
    ["a key of release 0.3.0", { local: "ann" }, ["ann"]],
    ["a key of release 0.4.0", { local: "ann", latest: "ann", backup: "ann" }, ["ann"]],
    ["a key that a crash has lost from localStorage", { backup: "ann" }, ["ann"]],
    ["a key beside the backup of another", { local: "ann", backup: "bob" }, ["ann", "bob"]],
    ["a key whose backup has failed", { local: "ann", latest: "ann", backup: "bob" }, ["ann", "bob"]],
    [
      "a replaced key that a crash has brought back",
      { local: "ann", latest: "ann", backup: "bob", removed: "ann" },
      ["bob"],
    ],
    ["a removed key that a crash has brought back", { local: "ann", latest: "ann", removed: "ann" }, []],
    ["a removed key whose backup has stayed", { latest: "ann", backup: "ann" }, []],
  ])("is imported once: %s", async (_, storage, expectedNames) => {
    const page = await openOtherDevice();
    page.on("dialog", (dialog) => void dialog.accept());
    await getButton(page, "Start session").waitFor();
    await storeGuests(page, storage);
    expect(await listGuests(page)).toEqual(expectedNames);
    expect(await readStorage(page, "meterchain-guest-keys")).toBe("[[],{}]");
    for (const name of expectedNames) {
      await getButton(page, `Continue as guest-${name}`).waitFor();
      expect((await saveKey(page)).buffer.toString()).toBe(guests[name].toHex());
      await clickButton(page, "Remove the key");
      await getButton(page, `Continue as guest-${name}`).waitFor({ state: "detached" });
    }
    // A crash undoes the removal of the source.
    await storeGuests(page, storage);
    expect(await listGuests(page)).toEqual([]);
  });

  test.each([
    ["the browser lacks IndexedDB", DENIAL_SCRIPT],
    ["the disk is full", createFullDiskScript()],
    ["the backup is unreadable", createOpenFailureScript("meterchain-guest-keys")],
  ])("stays there and can be saved if %s", async (_, script) => {
    const page = await openOtherDevice();
    await getButton(page, "Start session").waitFor();
    await storeGuests(page, { local: "ann" });
    await page.addInitScript(script);
    await page.reload();
    await expectText(page.getByRole("alert")).toContain(STORAGE_MESSAGE);
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      clickButton(page, "Save the key of guest-ann"),
    ]);
    expect(await readFile(await download.path(), "utf8")).toBe(guests.ann.toHex());
    expect(await listGuests(await openTab(page.context(), page.url()))).toEqual(["ann"]);
  });

  test("continues a sign-up that had no answer, and a key that an open page stores later is kept too", async () => {
    const { page } = await openGame();
    await getButton(page, SIGN_UP_LABEL).waitFor();
    const key = SecretKey.generate();
    await storeGuests(page, {}, { key: key.toHex() });
    await clickButton(page, SIGN_UP_LABEL);
    const name = key.publicKey.slice(0, 12);
    await expectText(getField(page, "Player")).toBe(`guest-${name}`);
    await clickButton(page, "End session");
    await getButton(page, "Remove the key").waitFor();
    await storeGuests(page, { local: "bob" });
    expect(await listGuests(page)).toEqual([name, "bob"]);
    await clickButton(page, "Switch to guest-bob");
    await getButton(page, "Continue as guest-bob").waitFor();
  });

  test.each([false, true])("includes the session, unless it has ended (%s)", async (hasEnded) => {
    const client = new Client(devnet.urls);
    const { keys } = await client.createSession(await client.getDevnetSigner("player4"), "arcade");
    const [page, id] = [await openOtherDevice(), (await client.getChain()).chain_id];
    await getButton(page, "Start session").waitFor();
    await writeLegacyStorage(
      page,
      { [`meterchain/${id}/arcade/session`]: `player4 ${keys[0].toHex()}` },
      { "ended-sessions": [{ id, publicKeys: hasEnded ? [keys[0].publicKey] : [] }] },
    );
    await page.reload();
    const button = page.getByRole("button", { name: /^(Start|End) session/ });
    expect(await button.innerText()).toBe(hasEnded ? "Start session" : "End session");
  });
});
