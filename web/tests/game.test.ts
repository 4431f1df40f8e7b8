import { once } from "node:events";
import { readFile, rm, writeFile } from "node:fs/promises";
import { type AddressInfo, createServer } from "node:net";
import { join } from "node:path";

import { Client } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, onTestFinished, test } from "vitest";

import {
  BINARY,
  collectItems,
  createTemporaryDirectory,
  Devnet,
  REPOSITORY,
  runProgram,
} from "../../sdk/typescript/tests/devnet.js";
import { abi } from "../src/game/abi.js";
import {
  clickButton,
  expectText,
  getButton,
  getField,
  launchBrowser,
  openPage,
  openTab,
  saveScreenshot,
  signIn,
} from "./browser.js";
import { readRecords, readStorage } from "./storage.js";
import { startProgram } from "./process.js";

let devnet: Devnet;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  browser = await launchBrowser();
  return () => browser.close();
});

test("a player opens packs and a chest with a session key, without WebCrypto", async () => {
  const client = new Client(devnet.urls);
  const arcade = await client.loadContract("arcade", abi);
  await arcade.callAction(await client.getDevnetSigner("player1"), "open_pack", { count: 50 });
  const page = await openPage(browser, `${devnet.getUrl()}/game`);
  expect(await page.evaluate(() => [isSecureContext, "subtle" in crypto])).toEqual([false, false]);
  await signIn(page, "nobody");
  await expectText(page.getByRole("alert")).toContain(
    "No account is named “nobody”. Check the spelling, or try player0.",
  );
  await saveScreenshot(page, "game-sign-in");
  const socketOpening = page.waitForEvent("websocket");
  await signIn(page, " Player1 ");
  await expectText(getField(page, "Items")).toBe("50");

  const sessionKey = (await client.getAccount("player1")).keys[1];
  expect(sessionKey?.scope).toMatchObject({ session: { contract: "arcade" } });
  const [{ payload }] = await Promise.all([
    (await socketOpening).waitForEvent("framesent", (frame) => typeof frame.payload !== "string"),
    clickButton(page, "Open a pack"),
  ]);
  expect(payload.toString("hex")).toContain(sessionKey?.public_key);

  await expectText(getField(page, "Items")).toBe("55");
  const powers = (await collectItems(arcade.scanRows("items", { prefix: ["player1"] }))).map(
    ({ value }) => `Power ${value.power}`,
  );
  await expect
    .poll(() => page.getByRole("status").getByText("Power").allInnerTexts())
    .toEqual(powers.slice(50));
  expect(await page.getByRole("region", { name: "Your items" }).getByText("Power").allInnerTexts()).toEqual(
    powers.slice(-30).reverse(),
  );
  await saveScreenshot(page, "game");

  await clickButton(page, "Buy a chest");
  await expectText(getField(page, "Coins")).toBe("999,999,999,900");
  await page.reload();
  await page.setViewportSize({ width: 390, height: 800 });
  await clickButton(page, "Open the chest");
  await expectText(getField(page, "Items")).toBe("56");
  await saveScreenshot(page, "game-narrow");

  await clickButton(page, "End session");
  await expect.poll(async () => (await client.getAccount("player1")).keys).toHaveLength(1);
  expect(await readStorage(page, "meterchain-game")).not.toContain("player1");
  expect(await readRecords(page, "meterchain-calls")).toEqual([]);
});

async function findFreePorts(count: number): Promise<number[]> {
  const servers = Array.from({ length: count }, () => createServer().listen(0, "127.0.0.1"));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const ports = servers.map((server) => (server.address() as AddressInfo).port);
  await Promise.all(servers.map((server) => once(server.close(), "close")));
  return ports;
}

test("on a chain that is not a devnet, the player approves the session key with the displayed command", async () => {
  const directory = await createTemporaryDirectory();
  onTestFinished(() => rm(directory, { recursive: true }));
  const runCommand = async (command: string, ...args: string[]) =>
    (await runProgram(directory, BINARY, [...command.split(" "), ...args])).trim();
  const publicKey = await runCommand("key generate alice.key");
  await writeFile(join(directory, "alpha.json"), await runCommand("key generate alpha.key --producer alpha"));
  await writeFile(
    join(directory, "accounts.csv"),
    `name,allowance_us,public_key\nalice,1000000,${publicKey}\narcade,1,${publicKey}\n`,
  );
  await runCommand(
    `genesis create --output genesis.json --producer alpha.json --operator-key ${publicKey} --accounts-file accounts.csv --contract`,
    `arcade=${REPOSITORY}/contracts/arcade/arcade.wasm`,
  );
  await runCommand(
    "config init --output node.toml --name alpha --address 127.0.0.1 --genesis genesis.json --key-file alpha.key --peer alpha=127.0.0.1 --data-directory data",
  );
  const ports = await findFreePorts(3);
  const config = await readFile(join(directory, "node.toml"), "utf8");
  await writeFile(
    join(directory, "node.toml"),
    config.replace(/[\d.]+:848(\d)/g, (_, index) => `127.0.0.1:${String(ports[Number(index)])}`),
  );
  await runCommand("chain create --config node.toml");
  startProgram(directory, BINARY, ["node", "--config", "node.toml"]);
  const url = `http://127.0.0.1:${String(ports[0])}`;
  const client = new Client(url, { retryTimeoutMs: 60_000 });
  await client.getAccount("alice");
  await expect(client.getDevnetSigner("alice")).rejects.toMatchObject({ code: "not_a_devnet" });

  const page = await openPage(browser, `${url}/game`);
  await signIn(page, "alice");
  const command = await page.locator("pre").innerText();
  expect(await page.locator("main").innerText()).not.toContain("devnet");
  await saveScreenshot(page, "game-approval");
  await runProgram(directory, "bash", [
    "-c",
    command.replace("meterchain", '"$0"').replace(new URL(page.url()).origin, url),
    BINARY,
  ]);
  await clickButton(page, "Open a pack");
  await expectText(getField(page, "Items")).toBe("5");

  const secondTab = await openTab(page.context(), page.url());
  await expectText(getField(secondTab, "Items")).toBe("5");
  await clickButton(page, "End session");
  await getButton(secondTab, "Start session").waitFor();
});

test("`demo --keep-running` prints the addresses of both pages", async () => {
  const demo = startProgram(
    devnet.directory,
    BINARY,
    "demo --keep-running --producers 1 --rate 50 --duration 1".split(" "),
  );
  const game = await openPage(browser, await demo.waitForOutput(/http\S+\/game/));
  await clickButton(game, "Start session");
  await clickButton(game, "Open a pack");
  await game.getByRole("link", { name: "Final at height" }).click();
  await expectText(getField(game, "Action")).toBe("open_pack");
  const explorer = await openPage(browser, await demo.waitForOutput(/http\S+\/explorer/));
  await expectText(getField(explorer, "Final height")).toMatch(/^\d+$/);
  expect(await demo.interruptProgram()).toMatchObject({ exitCode: 0 });
});

test("the boss and the leaderboard follow every player's attacks without a request", async () => {
  const page = await openPage(browser, `${devnet.getUrl()}/game`);
  await signIn(page, "player11");
  const [boss, leaders] = [
    page.getByRole("region", { name: "Boss" }),
    page.getByRole("list", { name: "Leaderboard" }),
  ];
  await expectText(boss).toContain("100,000 of 100,000 health");
  const requests: string[] = [];
  page.on(
    "request",
    (request) => /tables\/(bosses|leaderboard)/.test(request.url()) && requests.push(request.url()),
  );
  const client = new Client(devnet.urls);
  const arcade = await client.loadContract("arcade", abi);
  const { value: damage } = await arcade.callAction(await client.getDevnetSigner("player12"), "ranked_raid", {
    boss: 0,
  });
  await expectText(leaders).toBe(`player12 ${damage.toLocaleString("en-US")}`);
  await expectText(boss).toContain(`${(100_000 - damage).toLocaleString("en-US")} of 100,000 health`);
  await clickButton(page, "Attack");
  await expectText(leaders.locator("[aria-current=true]")).toContain("player11");
  expect(requests).toEqual([]);
  await saveScreenshot(page, "game-raid");
});
