/** `meterchain account serve-sign-up`, and the game's sign-up through it. */

import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { Client, SecretKey } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { BINARY, Devnet, REPOSITORY, runProgram } from "../../sdk/typescript/tests/devnet.js";
import {
  clickButton,
  expectText,
  getButton,
  getField,
  launchBrowser,
  openPage,
  PHONE_VIEWPORT,
  saveScreenshot,
} from "./browser.js";
import { startProgram } from "./process.js";
import { FaultProxy } from "./proxy.js";
import { readStorage } from "./storage.js";

const SIGN_UP_LABEL = "Create an account and play";

let devnet: Devnet;
let client: Client;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  client = new Client(devnet.urls);
  return () => devnet.stop();
});

beforeAll(async () => {
  browser = await launchBrowser();
  return () => browser.close();
});

async function startService(sender: string, actionsPerDay: number, ...options: string[]): Promise<string> {
  await devnet.runCommand(
    `account set-role ${sender} --create-accounts 5000000 --actions-per-day ${actionsPerDay}`,
  );
  const args =
    `account serve-sign-up${options.includes("--url") ? "" : " --devnet devnet"} --sender ${sender} --listen 127.0.0.1:0`.split(
      " ",
    );
  const env = { ...process.env, STATE_DIRECTORY: devnet.directory };
  return startProgram(devnet.directory, BINARY, [...args, ...options], env).waitForOutput(
    /http:[/\d.]+:\d+(?=\/game)/,
  );
}

async function requestAccount(url: string, public_key = SecretKey.generate().publicKey, name?: string) {
  const response = await fetch(`${url}/sign-up`, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ public_key, name }),
  });
  return { status: response.status, text: await response.text() };
}

test("a new player signs up in one click, plays, and returns to the same account", async () => {
  const page = await openPage(browser, `${await startService("player1", 5)}/game`, PHONE_VIEWPORT);
  await getButton(page, SIGN_UP_LABEL).dblclick();
  await clickButton(page, "Open a pack");
  await expectText(getField(page, "Items")).toBe("5");
  const name = await getField(page, "Player").innerText();
  expect((await client.getAccount(name)).cpu.allowance_us).toBe(5_000_000n);
  expect((await client.getAccountHistory("player1")).transactions).toHaveLength(1);

  await clickButton(page, "End session");
  await expect.poll(async () => (await client.getAccount(name)).keys).toHaveLength(1);
  await page.reload();
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "Save the key")]);
  expect((await client.getAccount(name)).keys).toMatchObject([
    { public_key: SecretKey.fromHex(await readFile(await download.path(), "utf8")).publicKey },
  ]);
  await saveScreenshot(page, "game-sign-up");
  await clickButton(page, `Continue as ${name}`);
  await expectText(getField(page, "Items")).toBe("5");

  await clickButton(page, "End session");
  page.once("dialog", (dialog) => void dialog.accept());
  await clickButton(page, "Remove the key");
  await getButton(page, SIGN_UP_LABEL).waitFor();
  expect(await readStorage(page, "meterchain-game")).not.toContain(name);
});

test("the steps in docs/guide/explorer.md start a service", async () => {
  const manual = await readFile(join(REPOSITORY, "docs/guide/explorer.md"), "utf8");
  const script =
    /### Sign-up.*?```sh\n(.*?)```/s.exec(manual)?.[1]?.replace(/--listen \S+/, "--listen 127.0.0.1:0") ?? "";
  const shell = startProgram(
    devnet.directory,
    "bash",
    ["-euc", `meterchain() { "$0" "$@"; }\n${script}`, BINARY],
    {
      ...process.env,
      METERCHAIN_DEVNET: "devnet",
    },
  );
  expect((await requestAccount(await shell.waitForOutput(/http:[/\d.]+:\d+(?=\/game)/))).status).toBe(200);
});

test("a retry after a lost response and a reload creates no second account", async () => {
  const proxy = await FaultProxy.start(await startService("player2", 5));
  const page = await openPage(browser, `${proxy.url}/game`);
  await getButton(page, SIGN_UP_LABEL).waitFor();
  proxy.droppedResponses = /sign-up/;
  await clickButton(page, SIGN_UP_LABEL);
  await expectText(page.getByRole("alert")).toContain("The sign-up service is not answering");
  proxy.droppedResponses = undefined;
  await page.reload();
  await clickButton(page, SIGN_UP_LABEL);
  await expectText(getField(page, "Items")).toBe("0");
  expect((await client.getAccountHistory("player2")).transactions).toHaveLength(1);
});

test("concurrent sign-ups with one key create one account", async () => {
  await devnet.runCommand("account create registrar --allowance-us 5000000");
  const [url, { publicKey }] = [await startService("registrar", 100), SecretKey.generate()];
  const requests = ["ann", "bea", "cid", "dov"].map((name) => requestAccount(url, publicKey, name));
  const statuses = (await Promise.all(requests)).map(({ status }) => status);
  expect(statuses.sort()).toEqual([200, 409, 409, 409]);
});

test("the limit of an address, the limit of the role and a revocation refuse new accounts", async () => {
  const url = await startService("player3", 5, "--accounts-per-hour", "1");
  const { publicKey } = SecretKey.generate();
  expect((await requestAccount(url, "00".repeat(32))).status).toBe(400);
  expect((await requestAccount(url, publicKey)).status).toBe(200);
  expect((await requestAccount(url, publicKey)).status).toBe(200);
  expect((await requestAccount(url)).text).toContain("This address has created too many accounts");

  const otherUrl = await startService("player4", 1);
  expect((await requestAccount(otherUrl)).status).toBe(200);
  expect((await requestAccount(otherUrl)).text).toContain("The daily limit of new accounts");
  await devnet.runCommand("account revoke-role player4");
  expect((await requestAccount(otherUrl)).status).toBe(503);
});

test("one address gets half of the role's accounts, however many it requests at once", async () => {
  const url = await startService("player8", 30);
  const responses = await Promise.all(Array.from({ length: 30 }, () => requestAccount(url)));
  expect(responses.filter(({ status }) => status === 200)).toHaveLength(15);
});

test("an address's limit follows a raised limit of the role", async () => {
  const url = await startService("player15", 20);
  expect((await requestAccount(url)).status).toBe(200);
  await devnet.runCommand("account set-role player15 --create-accounts 5000000 --actions-per-day 30");
  const responses = await Promise.all(Array.from({ length: 20 }, () => requestAccount(url)));
  expect(responses.filter(({ status }) => status === 200)).toHaveLength(14);
});

test("concurrent requests for one key create and count one account", async () => {
  const url = await startService("player9", 30, "--accounts-per-hour", "2");
  const { publicKey } = SecretKey.generate();
  const responses = await Promise.all(Array.from({ length: 6 }, () => requestAccount(url, publicKey)));
  for (const { status } of [...responses, await requestAccount(url)]) expect(status).toBe(200);
  expect((await client.getAccountHistory("player9")).transactions).toHaveLength(2);
});

test("every invalid request gets 400", async () => {
  const url = await startService("player10", 30);
  for (const key of ["ab", "x".repeat(64), "ab".repeat(1_000)])
    expect((await requestAccount(url, key)).status).toBe(400);
});

test("a new process of the service keeps each address's count", async () => {
  const requestFromNewService = async () =>
    requestAccount(await startService("player11", 30, "--accounts-per-hour", "1"));
  await requestFromNewService();
  expect((await requestFromNewService()).status).toBe(429);
});

test("the service forwards requests with the credentials of its --url", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  proxy.authorization = `Basic ${btoa("signup:p/ss")}`;
  const url = await startService("player12", 30, "--url", proxy.url.replace("//", "//signup:p%2Fss@"));
  expect((await fetch(`${url}/v1/status`)).status).toBe(200);
});

test("the service leaves a frozen node, and explains an outage of all nodes in plain text", async () => {
  const nodes = [await FaultProxy.start(devnet.getUrl()), await FaultProxy.start(devnet.getUrl())] as const;
  // The service selects the first node.
  nodes[1].droppedRequests = /status/;
  const url = await startService("player13", 30, "--url", nodes.map((node) => node.url).join());
  nodes[1].droppedRequests = undefined;
  nodes[0].heldRequests = /./;
  const responses = await Promise.all([fetch(`${url}/game`), requestAccount(url)]);
  expect(responses.map(({ status }) => status)).toEqual([200, 200]);
  for (const node of nodes) node.droppedRequests = /./;
  expect(await (await fetch(`${url}/game`)).text()).toMatch(/^No node is answering/);
});

test("the service works on after a recovery has lowered the chain's height", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const url = await startService("player14", 30, "--url", proxy.url);
  const { publicKey } = SecretKey.generate();
  await requestAccount(url, publicKey);
  proxy.responseHeaders = { "meterchain-height": "1000000" };
  await requestAccount(url, publicKey);
  proxy.responseHeaders = {};
  expect((await requestAccount(url)).status).toBe(200);
});

test("the service does not start with other rights, too high an allowance or a wrong key", async () => {
  await devnet.runCommand("account set-role player5 --create-accounts 1000 --ban --actions-per-day 5");
  await devnet.runCommand("account set-role player6 --create-accounts 1000 --actions-per-day 5");
  await runProgram(devnet.directory, BINARY, ["key", "generate", "other.key"]);
  for (const [options, message] of [
    ["operator", "and no other"],
    ["player5", "and no other"],
    ["player7", "and no other"],
    ["player6 --allowance-us 1001", "exceeds the 1000"],
    ["player6 --key-file other.key", "of the full keys of player6"],
  ] as const) {
    await expect(
      devnet.runCommand(`account serve-sign-up --listen 127.0.0.1:0 --sender ${options}`),
    ).rejects.toThrow(message);
  }
});
