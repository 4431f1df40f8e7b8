/** A payout that fails after a draw, in the client, the explorer and the game. */

import { Client } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { collectItems, Devnet } from "../../sdk/typescript/tests/devnet.js";
import { deployEchoContract, deploySource } from "../../sdk/typescript/tests/echo-contract.js";
import { abi } from "../src/game/abi.js";
import {
  clickButton,
  expectText,
  getField,
  getRows,
  launchBrowser,
  openPage,
  PHONE_VIEWPORT,
  saveScreenshot,
  signIn,
  submitSearch,
} from "./browser.js";

/** Has the game's ABI. Each action draws, calls `echo.post_note("prize")` and returns an empty list. */
const PAYING_GAME_SOURCE = `(module
  (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
  (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
  (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
  (import "meterchain" "call_contract" (func $call_contract (param i32 i32 i32 i32 i32 i32) (result i32)))
  (memory 1)
  (data (i32.const 0) "echopost_note\\05\\00\\00\\00prize")
  (func ${abi.actions.map(({ name }) => `(export "${name}")`).join(" ")}
    (call $reserve_fuel (i64.const 2000000))
    (call $draw_random (i32.const 32) (i32.const 4))
    (drop (call $call_contract (i32.const 0) (i32.const 4) (i32.const 4) (i32.const 9) (i32.const 13) (i32.const 9)))
    (call $set_return_value (i32.const 64) (i32.const 4)))
  (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(abi))}))`;

let devnet: Devnet;
let client: Client;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  const topics = ["jackpot", "boss_defeated", "legendary_found"].map((event) => `topic:${event}.player`);
  await Promise.all([deployEchoContract(devnet), deploySource(devnet, "arcade", PAYING_GAME_SOURCE, topics)]);
  browser = await launchBrowser();
  return () => browser.close();
});

test("a failed payout is reported, listed and shown as owed, until any account has retried it once", async () => {
  const arcade = await client.loadContract("arcade", abi);
  const player = await client.getDevnetSigner("player1");
  const otherPlayer = await client.getDevnetSigner("player2");
  expect((await arcade.callAction(player, "open_pack", { count: 1 })).failedCalls).toEqual([]);
  await devnet.runCommand("contract pause echo");
  const { receipt, failedCalls } = await arcade.callAction(player, "open_pack", { count: 1 });
  expect(failedCalls).toMatchObject([{ index: 0, error_code: "contract_paused" }]);
  const id = receipt.calls?.[0]?.id ?? "";
  expect(await collectItems(client.listOwedCalls({ sender: "player1" }))).toMatchObject([
    { id, debtor: "arcade" },
  ]);
  await expect(client.retryCall(otherPlayer, id)).rejects.toMatchObject({ code: "contract_paused" });

  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/contracts/arcade`, PHONE_VIEWPORT);
  await expectText(getRows(page, "Owed calls")).toMatch(
    /^echo.post_note .*prize.* arcade player1 \d+ contract_paused$/,
  );
  await submitSearch(page, "player1");
  await expectText(getRows(page, "History").first()).toContain("failed calls: 1");
  await expectText(getRows(page, "Owed calls")).toContain("echo.post_note");
  await submitSearch(page, id);
  await expectText(getField(page, "State")).toBe("owed, after contract_paused");
  await saveScreenshot(page, "call-owed");
  await getField(page, "Transaction").getByRole("link").click();
  await expectText(getRows(page, "Calls after the draw")).toContain("owed, after contract_paused");
  await saveScreenshot(page, "transaction-owed");

  await devnet.runCommand("contract resume echo");
  expect((await client.retryCall(otherPlayer, id)).events).toMatchObject([{ data: { text: "prize" } }]);
  await expect(client.retryCall(player, id)).rejects.toMatchObject({ code: "call_not_owed" });
  expect(await client.getCall(id)).toMatchObject({ is_owed: false });
  await expectText(getRows(page, "Calls after the draw")).toContain("executed by a retry");
});

test("the game says that a payout is owed, also after a reload, and collects it", async () => {
  const page = await openPage(browser, `${devnet.getUrl()}/game`, PHONE_VIEWPORT);
  await signIn(page, "player3");
  await devnet.runCommand("contract pause echo");
  await clickButton(page, "Open a pack");
  await expectText(page.getByRole("status")).toContain("A payout of this draw failed");
  const panel = page.getByRole("region", { name: "Owed to you" });
  await clickButton(page, "Collect");
  await expectText(panel).toContain("It cannot be paid yet");
  await saveScreenshot(page, "game-owed");
  await page.reload();
  await devnet.runCommand("contract resume echo");
  await clickButton(page, "Collect");
  await panel.waitFor({ state: "detached" });
  expect(await collectItems(client.listOwedCalls({ sender: "player3" }))).toEqual([]);
});
