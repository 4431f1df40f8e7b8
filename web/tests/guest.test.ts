/** A guest's key in several tabs, on another device, and after its loss. */

import { readFile } from "node:fs/promises";

import type { Browser, Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { BINARY, Devnet } from "../../sdk/typescript/tests/devnet.js";
import {
  clickButton,
  createOpenFailureScript,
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

let devnet: Devnet;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  // The tests share one address, which may create half of these accounts.
  await devnet.runCommand("account set-role player1 --create-accounts 5000000 --actions-per-day 100");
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

/** Signs up, and opens one pack. */
async function startGuest() {
  const page = await openPage(browser, `${await startService()}/game`, PHONE_VIEWPORT);
  await clickButton(page, "Create an account and play");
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

/** Replaces `localStorage` with `entries` while the game is closed. */
async function reloadWithStorage(page: Page, entries: Record<string, unknown>): Promise<void> {
  const url = page.url();
  await page.goto(new URL("explorer", url).href);
  await page.evaluate((values) => {
    localStorage.clear();
    Object.assign(localStorage, values);
  }, entries);
  await page.goto(url);
}

function openOtherDevice(): Promise<Page> {
  return openPage(browser, `${devnet.getUrl()}/game`, PHONE_VIEWPORT);
}

test("a playing guest is asked to save the key, and continues with it on other devices", async () => {
  const { page, name } = await startGuest();
  const notice = page.getByRole("region", { name: "Account key" });
  await expectText(notice).toContain(`Only this browser has the key of ${name}`);
  await saveScreenshot(page, "game-save-key");
  const keyFile = await saveKey(page);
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
  await sleepingTab.addInitScript(() =>
    addEventListener("storage", (event) => event.stopImmediatePropagation()),
  );
  await sleepingTab.reload();
  const secret = (await saveKey(sleepingTab)).buffer.toString();
  await getButton(secondTab, `Continue as ${name}`).waitFor();

  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Remove the key");
  await getButton(secondTab, "Create an account and play").waitFor();
  expect(await getButton(secondTab, "Save the key").count()).toBe(0);
  expect(await sleepingTab.content()).not.toContain(secret);
  const linkCount = await getButton(sleepingTab, "Save the key").evaluate((button: HTMLElement) => {
    let clickCount = 0;
    HTMLAnchorElement.prototype.click = () => {
      clickCount++;
    };
    button.click();
    return clickCount;
  });
  expect(linkCount).toBe(0);
});

test("the staff recover an account whose key is lost, with the command that the page shows", async () => {
  const { page: lostDevice, name } = await startGuest();
  await devnet.runCommand("account set-role player2 --recover-accounts 5000000 --actions-per-day 5");
  const page = await openOtherDevice();
  await page.getByLabel("Guest name").fill(name);
  await clickButton(page, "I lost my key");
  const command = await page.locator("pre").innerText();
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
  const proxy = await FaultProxy.start(await startService());
  const page = await openPage(browser, `${proxy.url}/game`);
  await getButton(page, "Create an account and play").waitFor();
  const keyFile = await saveKey(guest.page);
  proxy.heldRequests = /sign-up/;
  await clickButton(page, "Create an account and play");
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
  await saveKey(page);
  await notice.waitFor({ state: "detached" });
});

test("part of a secret key is not sent as an account's name", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/game`);
  await signIn(page, "ab12".repeat(8));
  await page.getByText("nor a whole key").waitFor();
  expect(proxy.paths.join()).not.toContain("ab12");
});

test("the game explains that the browser denies it storage", async () => {
  const page = await openOtherDevice();
  await page.addInitScript(() =>
    Object.defineProperty(window, "localStorage", {
      get() {
        throw new DOMException("denied", "SecurityError");
      },
    }),
  );
  await page.reload();
  await page.getByText("Allow site data").waitFor();
});

test("a guest whose key a crash has lost from localStorage gets the same account, unless it was removed", async () => {
  const { page, name } = await startGuest();
  await page.evaluate(() => localStorage.clear());
  await page.reload();
  await clickButton(page, `Continue as ${name}`);
  expect(await getField(page, "Player").innerText()).toBe(name);

  await clickButton(page, "End session");
  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Remove the key");
  await clickButton(page, "Create an account and play");
  expect(await getField(page, "Player").innerText()).not.toBe(name);
});

test("a removed key stays removed if a crash has brought it back into localStorage", async () => {
  const proxy = await FaultProxy.start(await startService());
  const page = await openPage(browser, `${proxy.url}/game`);
  await clickButton(page, "Create an account and play");
  await clickButton(page, "End session");
  await getButton(page, "Remove the key").waitFor();
  const entries = await page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Remove the key");
  await getButton(page, "Create an account and play").waitFor();
  await page.evaluate((values) => void Object.assign(localStorage, values), entries);
  const tab = await openTab(page.context(), page.url());
  await getButton(tab, "Start session").waitFor();
  expect(
    await tab.evaluate(() => Object.keys(localStorage).filter((key) => key.includes("/guest/"))),
  ).toEqual([]);
});

test("a crash that brings back an earlier guest's key and session leaves the later guest's key", async () => {
  const { page } = await startGuest();
  const entries = await page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
  page.on("dialog", (dialog) => void dialog.accept());
  for (const label of ["End session", "Remove the key", "Create an account and play"])
    await clickButton(page, label);
  const laterName = await getField(page, "Player").innerText();
  await reloadWithStorage(page, entries);
  const button = page.getByRole("button", { name: /Create an account|Continue as|End session/ });
  expect(await button.innerText()).toBe(`Continue as ${laterName}`);
  await button.click();
  expect(await getField(page, "Player").innerText()).toBe(laterName);
});

test.each(["Save the key", "Remove the key"])(
  "%s of an earlier guest that a crash has brought back restores the later guest's key",
  async (buttonLabel) => {
    const { page, name } = await startGuest();
    page.on("dialog", (dialog) => void dialog.accept());
    await clickButton(page, "End session");
    await getButton(page, "Remove the key").waitFor();
    const entries = await page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
    for (const label of ["Remove the key", "Create an account and play"]) await clickButton(page, label);
    const laterName = await getField(page, "Player").innerText();
    await clickButton(page, "End session");
    await getButton(page, `Continue as ${laterName}`).waitFor();
    // The page outlives the process that holds `localStorage`.
    const tab = await openTab(page.context(), new URL("explorer", page.url()).href);
    await tab.evaluate((values) => void Object.assign(localStorage, values), entries);
    await getButton(page, `Continue as ${name}`).waitFor();
    await clickButton(page, buttonLabel);
    await getButton(page, `Continue as ${laterName}`).waitFor();
    await reloadWithStorage(page, {});
    await clickButton(page, `Continue as ${laterName}`);
    await expectText(getField(page, "Player")).toBe(laterName);
  },
);

test("removing a key whose backup has failed does not bring back the key that it replaced", async () => {
  const [{ page, name }, other] = [await startGuest(), await startGuest()];
  page.on("dialog", (dialog) => void dialog.accept());
  for (const guestPage of [page, other.page]) {
    await clickButton(guestPage, "End session");
    await getButton(guestPage, "Remove the key").waitFor();
  }
  // `localStorage` has the later key, and the backup still has the earlier one.
  const entries = await other.page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
  const tab = await openTab(page.context(), new URL("explorer", page.url()).href);
  await tab.evaluate((values) => void Object.assign(localStorage, values), entries);
  await getButton(page, `Continue as ${other.name}`).waitFor();
  await clickButton(page, "Remove the key");
  await expect.poll(() => page.evaluate(() => Object.keys(localStorage).join())).not.toContain("key");
  await reloadWithStorage(page, {});
  await clickButton(page, "Create an account and play");
  expect([name, other.name]).not.toContain(await getField(page, "Player").innerText());
});

test("a key whose backup was written late replaces the earlier key that a crash has brought back", async () => {
  const [{ page }, other] = [await startGuest(), await startGuest()];
  const readEntries = async (guestPage: Page) => {
    await clickButton(guestPage, "End session");
    await getButton(guestPage, "Remove the key").waitFor();
    return guestPage.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
  };
  const earlierEntries = await readEntries(page);
  await reloadWithStorage(page, await readEntries(other.page));
  await saveKey(page);
  // The question follows a read of the backup, and so its write.
  const question = page.waitForEvent("dialog").then((dialog) => dialog.dismiss());
  await page.getByLabel("Guest name").fill(other.name);
  await clickButton(page, "I lost my key");
  await question;
  await reloadWithStorage(page, earlierEntries);
  expect(await page.getByRole("button", { name: "Continue as" }).innerText()).toBe(
    `Continue as ${other.name}`,
  );
});

test("the backup does not replace a key that a page of release 0.3.0 has stored", async () => {
  const [{ page }, other] = [await startGuest(), await startGuest()];
  await clickButton(other.page, "End session");
  await reloadWithStorage(
    page,
    await other.page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage))),
  );
  await clickButton(page, `Continue as ${other.name}`);
  expect(await getField(page, "Player").innerText()).toBe(other.name);
});

test.each(["a page of release 0.3.0 removes it", "the removal of its backup fails"])(
  "a removed key stays removed if %s",
  async (cause) => {
    const { page } = await startGuest();
    await clickButton(page, "End session");
    const secret = await page.evaluate(
      () => Object.entries<string>(localStorage).find(([key]) => key.endsWith("/guest/key"))?.[1] ?? "",
    );
    if (cause.includes("0.3.0"))
      await page.evaluate(() => {
        for (const key of Object.keys(localStorage))
          if (/\/guest\/(key|account|state)$/.test(key)) localStorage.removeItem(key);
      });
    else {
      await page.evaluate("void (IDBObjectStore.prototype.put = function () { this.transaction.abort(); })");
      page.once("dialog", (dialog) => void dialog.accept());
      await clickButton(page, "Remove the key");
      await getButton(page, "Create an account and play").waitFor();
    }
    // The second load would restore a backup that the first had only ignored.
    for (let loadCount = 0; loadCount < 2; loadCount++) {
      await page.reload();
      await getButton(page, "Start session").waitFor();
      expect(await page.evaluate(() => JSON.stringify(localStorage))).not.toContain(secret);
    }
  },
);

test.fails("known issue: a key returns after localStorage.clear()", async () => {
  const { page } = await startGuest();
  await reloadWithStorage(page, {});
  await getButton(page, "Start session").waitFor();
  expect(await page.evaluate(() => Object.keys(localStorage).join())).not.toContain("/guest/key");
});

test("no account is created until the backup of its key is written", async () => {
  const proxy = await FaultProxy.start(await startService());
  const page = await openPage(browser, `${proxy.url}/game`, PHONE_VIEWPORT);
  await page.evaluate(`window.originalPut = IDBObjectStore.prototype.put;
    void (IDBObjectStore.prototype.put = function () { this.transaction.abort(); })`);
  await clickButton(page, "Create an account and play");
  const result = page.getByRole("alert").or(getField(page, "Player"));
  expect(await result.first().innerText()).toContain("cannot save the account's key");
  await page.evaluate("void (IDBObjectStore.prototype.put = originalPut)");
  await clickButton(page, "Create an account and play");
  await getField(page, "Player").waitFor();
});

test("a recovery whose key has no backup fails, and leaves the previous key", async () => {
  const [{ page, name }, other] = [await startGuest(), await startGuest()];
  page.on("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "End session");
  await page.getByLabel("Guest name").fill(other.name);
  await page.evaluate("void (IDBObjectStore.prototype.put = function () { this.transaction.abort(); })");
  await clickButton(page, "I lost my key");
  await expectText(page.getByRole("alert")).toContain("cannot save the account's key");
  await page.locator("pre").waitFor({ state: "detached" });
  await page.reload();
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Player")).toBe(name);
});

test.each([true, false])(
  "a removal whose write fails shows an error, and is repeated until a crash cannot undo it (public key stored: %s)",
  async (hasPublicKey) => {
    const { page } = await startGuest();
    page.on("dialog", (dialog) => void dialog.accept());
    await clickButton(page, "End session");
    await getButton(page, "Remove the key").waitFor();
    // Release 0.3.0 stored no public key.
    if (!hasPublicKey)
      await page.evaluate(() => {
        for (const key of Object.keys(localStorage))
          if (key.endsWith("/guest/public-key")) localStorage.removeItem(key);
      });
    const entries = await page.evaluate(() => Object.entries<unknown>(localStorage));
    await page.evaluate(`window.originalPut = IDBObjectStore.prototype.put;
    void (IDBObjectStore.prototype.put = function () { this.transaction.abort(); })`);
    await clickButton(page, "Remove the key");
    await expectText(page.getByRole("alert")).toContain("not removed yet");
    await page.evaluate("void (IDBObjectStore.prototype.put = originalPut)");
    await page.getByRole("alert").waitFor({ state: "detached" });
    await reloadWithStorage(page, Object.fromEntries(entries));
    await getButton(page, "Create an account and play").waitFor();
  },
);

/** Returns a page whose backup has the key of `name`, and whose `localStorage` has only one that release 0.3.0 stored. */
async function startGuestWithEarlierKey() {
  const [{ page, name }, earlier] = [await startGuest(), await startGuest()];
  const entries = await earlier.page.evaluate(() => Object.entries<unknown>(localStorage));
  await reloadWithStorage(
    page,
    Object.fromEntries(entries.filter(([key]) => /\/guest\/(key|account|state)$/.test(key))),
  );
  await getButton(page, `Continue as ${earlier.name}`).waitFor();
  return { page, name, earlierName: earlier.name };
}

test("saving and removing a key of release 0.3.0 that a crash has brought back restores the later guest's key", async () => {
  const { page, name } = await startGuestWithEarlierKey();
  page.on("dialog", (dialog) => void dialog.accept());
  await saveKey(page);
  await clickButton(page, "Remove the key");
  await getButton(page, `Continue as ${name}`).click();
  await expectText(getField(page, "Player")).toBe(name);
});

test("the question before replacing a key of release 0.3.0 names the later guest of the backup too", async () => {
  const { page, name, earlierName } = await startGuestWithEarlierKey();
  await page.getByLabel("Guest name").fill(earlierName);
  const question = page
    .waitForEvent("dialog")
    .then((dialog) => dialog.dismiss().then(() => dialog.message()));
  await clickButton(page, "I lost my key");
  expect(await question).toContain(`the key of ${earlierName} and of ${name}`);
});

test("a new account does not overwrite a backup that was unreadable when the page loaded", async () => {
  const { page, name } = await startGuest();
  await page.addInitScript(createOpenFailureScript("meterchain-guest-keys"));
  await reloadWithStorage(page, {});
  const result = page.getByRole("alert").or(getField(page, "Player")).first();
  await clickButton(page, "Create an account and play");
  expect(await result.innerText()).toContain("cannot save the account's key");
  await page.evaluate("void (IDBFactory.prototype.open = originalOpen)");
  await clickButton(page, "Create an account and play");
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Items")).toBe("5");
});

test("a loaded key replaces one that only the backup has only after a confirmation", async () => {
  const [{ page, name }, other] = [await startGuest(), await startGuest()];
  await clickButton(page, "End session");
  await page.getByLabel("Saved key").fill((await saveKey(other.page)).buffer.toString());
  await page.evaluate(() => localStorage.clear());
  const question = page
    .waitForEvent("dialog")
    .then((dialog) => dialog.dismiss().then(() => dialog.message()));
  await clickButton(page, "Load the key");
  expect(await question).toContain(`This replaces the key of ${name}`);
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Player")).toBe(name);
});
