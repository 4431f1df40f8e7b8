/** The game's passkeys, with Chromium's virtual authenticators as a player's devices. */

import { Client, createAddKeyAction, formatPublicKey, isPasskey, SecretKey } from "@meterchain/client";
import type { Browser, Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { BINARY, Devnet } from "../../sdk/typescript/tests/devnet.js";
import { addSecondDevice, openDevice } from "./authenticators.js";
import {
  clickButton,
  expectText,
  getField,
  getRows,
  launchBrowser,
  saveScreenshot,
  submitSearch,
} from "./browser.js";
import { startProgram } from "./process.js";
import { readRecords } from "./storage.js";

let devnet: Devnet;
let client: Client;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  client = new Client(devnet.urls);
  await devnet.runCommand("account set-role player1 --create-accounts 5000000 --actions-per-day 100");
  await devnet.runCommand("account set-role player2 --recover-accounts 5000000 --actions-per-day 100");
  return () => devnet.stop();
});

beforeAll(async () => {
  browser = await launchBrowser();
  return () => browser.close();
});

function startService(): Promise<string> {
  const args = "account serve-sign-up --devnet devnet --sender player1 --listen 127.0.0.1:0".split(" ");
  return startProgram(devnet.directory, BINARY, args).waitForOutput(/http:[/\d.]+:\d+(?=\/game)/);
}

async function signUp(page: Page, name: string): Promise<void> {
  await page.getByLabel("New name").fill(name);
  await clickButton(page, "Sign up with a passkey");
}

async function listPasskeys(name: string): Promise<string[]> {
  return (await client.getAccount(name)).keys.map(({ public_key }) => public_key).filter(isPasskey);
}

test("a player signs up, adds a second device, and removes the first after losing it", async () => {
  const url = `${await startService()}/game`;
  const phone = await openDevice(browser, url);
  await signUp(phone.page, "player3");
  await expectText(phone.page.getByRole("alert")).toContain("The name player3 is taken");
  await signUp(phone.page, " Ann ");
  await clickButton(phone.page, "Open a pack");
  await expectText(getField(phone.page, "Items")).toBe("5");
  await expectText(getField(phone.page, "Player")).toBe("ann");
  const [phoneKey = ""] = await listPasskeys("ann");

  const moveSecondDevice = await addSecondDevice(phone);
  await expectText(phone.page.getByRole("region", { name: "Devices" })).toContain("ann has 2 passkeys");
  await saveScreenshot(phone.page, "game-passkeys");
  expect(await phone.page.locator("main").innerText()).not.toMatch(/mcpk1|[0-9a-f]{32}/);

  // Another account lists the same passkey, and sorts first in the index.
  const [, laptopKey = ""] = await listPasskeys("ann");
  await devnet.runCommand(
    `account create a --allowance-us 5000000 --public-key ${formatPublicKey(laptopKey)}`,
  );
  const laptop = await openDevice(browser, url);
  await moveSecondDevice(laptop);
  await clickButton(laptop.page, "Sign in with a passkey");
  await expectText(getField(laptop.page, "Player")).toBe("ann");
  await expectText(getField(laptop.page, "Items")).toBe("5");

  laptop.page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(laptop.page, "Remove all other devices");
  await expectText(laptop.page.getByRole("region", { name: "Devices" })).toContain("ann has 1 passkey.");
  await clickButton(laptop.page, "Open a pack");
  await expectText(getField(laptop.page, "Items")).toBe("10");
  expect(await listPasskeys("ann")).not.toContain(phoneKey);

  await phone.page.reload();
  await phone.page.getByRole("heading", { name: "Your session key was removed" }).waitFor();
  expect(await phone.page.getByRole("region", { name: "Devices" }).count()).toBe(0);
  await clickButton(phone.page, "End session");
  await clickButton(phone.page, "Sign in with a passkey");
  await expectText(phone.page.getByRole("alert")).toContain("That passkey no longer belongs to an account");

  await laptop.page.getByRole("link", { name: "Explorer" }).click();
  await submitSearch(laptop.page, formatPublicKey(laptopKey));
  await expect.poll(() => getRows(laptop.page, "Accounts").allInnerTexts()).toEqual(["a", "ann"]);
  await laptop.page.getByRole("link", { name: "ann", exact: true }).click();
  await expectText(getRows(laptop.page, "Keys").first()).toContain("passkey full");
});

test("a player who has lost every device recovers the account with a link, which expires and works once", async () => {
  const url = `${await startService()}/game`;
  const phone = await openDevice(browser, url);
  await signUp(phone.page, "bob");
  await clickButton(phone.page, "Open a pack");
  await expectText(getField(phone.page, "Items")).toBe("5");
  const lostKeys = await listPasskeys("bob");

  async function createLink(options = "") {
    const output = await devnet.runCommand(`account recover bob --link ${url} --sender player2${options}`);
    return /http\S+#recover=\S+/.exec(output)?.[0] ?? "";
  }
  const late = await openDevice(browser, await createLink(" --expires 1s"));
  await expect
    .poll(async () => {
      const { keys, slot } = await client.getAccount("bob");
      return keys.every(({ scope }) => scope !== "full" && scope.session.expiry_slot < slot);
    })
    .toBe(true);
  await clickButton(late.page, "Create a new passkey");
  await expectText(late.page.getByRole("alert")).toContain("has expired");

  const link = await createLink();
  const { page } = await openDevice(browser, link);
  await clickButton(page, "Create a new passkey");
  await expectText(getField(page, "Items")).toBe("5");
  await expect.poll(() => page.url()).not.toContain("recover");
  const fullKeys = (await client.getAccount("bob")).keys.filter(({ scope }) => scope === "full");
  expect(fullKeys.map(({ public_key }) => isPasskey(public_key) && !lostKeys.includes(public_key))).toEqual([
    true,
  ]);

  const other = await openDevice(browser, link);
  await clickButton(other.page, "Create a new passkey");
  await expectText(other.page.getByRole("alert")).toContain("This link has been used");
});

test("a request that the player does not verify signs nothing, and the sign-up can continue", async () => {
  const { page, session, authenticatorId } = await openDevice(browser, `${await startService()}/game`);
  const setVerification = (isUserVerified: boolean) =>
    session.send("WebAuthn.setUserVerified", { authenticatorId, isUserVerified });
  await page.route(/sign-up/, (route) =>
    setVerification(route.request().method() !== "POST").then(() => route.continue()),
  );
  await signUp(page, "carol");
  await expectText(page.getByRole("alert")).toContain("No passkey was used");
  await page.unrouteAll();
  await setVerification(true);
  await signUp(page, "carol");
  await expectText(getField(page, "Player")).toBe("carol");
  expect((await session.send("WebAuthn.getCredentials", { authenticatorId })).credentials).toHaveLength(1);
});

test("the service gives a key no second account, and keeps the guests' names free", async () => {
  const url = `${await startService()}/sign-up`;
  const requestAccount = async (public_key: string, name?: string) => {
    const body = JSON.stringify({ public_key, name });
    return (await fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body }))
      .status;
  };
  const { publicKey } = SecretKey.generate();
  expect(await requestAccount(publicKey, "guest-0123456789ab")).toBe(400);
  expect(await requestAccount(`02${"ff".repeat(32)}`, "dan")).toBe(400);
  expect(await requestAccount(publicKey, "dan")).toBe(200);
  expect(await requestAccount(publicKey, "dan")).toBe(200);
  expect(await requestAccount(publicKey)).toBe(409);
  expect(await requestAccount(SecretKey.generate().publicKey, "dan")).toBe(409);
});

async function openGuest(transport: "internal" | "usb") {
  const device = await openDevice(browser, `${await startService()}/game`, transport);
  const { page } = device;
  page.on("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Create an account and play");
  await clickButton(page, "Add a device");
  const devices = page.getByRole("region", { name: "Devices" });
  await expectText(devices).toContain("has 1 passkey.");
  return { ...device, devices, account: await getField(page, "Player").innerText() };
}

async function endSession(page: Page, account: string): Promise<void> {
  await page.getByRole("region", { name: "Devices" }).waitFor();
  await clickButton(page, "End session");
  await expect.poll(async () => (await client.getAccount(account)).keys).toHaveLength(2);
}

test("a guest who has signed in with a security key removes it after losing it", async () => {
  const { page, session, authenticatorId, devices, account } = await openGuest("usb");
  await endSession(page, account);
  await clickButton(page, "Sign in with a passkey");
  await endSession(page, account);
  await session.send("WebAuthn.clearCredentials", { authenticatorId });
  await clickButton(page, `Continue as ${account}`);
  await clickButton(page, "Remove all other devices");
  await expectText(devices).toMatch(/has 0 passkeys|No passkey was used/);
  expect(await listPasskeys(account)).toEqual([]);
});

test("removing the other devices keeps a passkey of this one", async () => {
  const { page, account } = await openGuest("internal");
  const countKeys = async () => (await client.getAccount(account)).keys.length;
  const key =
    /guests.*?([0-9a-f]{64})/.exec(JSON.stringify(await readRecords(page, "meterchain-game")))?.[1] ?? "";
  const action = createAddKeyAction({ public_key: SecretKey.generate().publicKey, scope: "full" });
  await client.sendAction({ account, keys: [SecretKey.fromHex(key)] }, action);
  await clickButton(page, "Remove all other devices");
  await expect.poll(countKeys).toBeLessThan(4);
  expect(await listPasskeys(account)).toHaveLength(1);
});
