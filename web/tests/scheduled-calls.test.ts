/** Scheduled calls in the client and the explorer. */

import { Client } from "@meterchain/client";
import type { Browser } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import { deploySource } from "../../sdk/typescript/tests/echo-contract.js";
import {
  expectText,
  getField,
  getRows,
  launchBrowser,
  openPage,
  PHONE_VIEWPORT,
  saveScreenshot,
} from "./browser.js";

const ABI = {
  version: 1,
  tables: [],
  events: [],
  errors: [{ name: "not_ready", code: 1 }],
  actions: [
    { name: "start", args: [], returns: "unit" },
    { name: "ring", args: [{ name: "volume", type: "u8" }], returns: "unit" },
  ],
} as const;

/** `start` schedules `ring`, which always fails, under key 1 for now and under the highest key for the last slot. */
const SOURCE = `(module
  (import "meterchain" "abort" (func $abort (param i32)))
  (import "meterchain" "schedule_call" (func $schedule_call (param i32 i32 i64 i64 i32 i32)))
  (memory 1)
  (data (i32.const 0) "ring\\07")
  (func (export "start")
    (call $schedule_call (i32.const 0) (i32.const 4) (i64.const 1) (i64.const 0) (i32.const 4) (i32.const 1))
    (call $schedule_call (i32.const 0) (i32.const 4) (i64.const -1) (i64.const -1) (i32.const 4) (i32.const 1)))
  (func (export "ring") (call $abort (i32.const 1)))
  (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(ABI))}))`;
const MAX_U64 = 2n ** 64n - 1n;

let devnet: Devnet;
let browser: Browser;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  await deploySource(devnet, "alarm", SOURCE);
  browser = await launchBrowser();
  return () => browser.close();
});

test("pending calls are listed with their failed attempt and why they wait, until cancelled", async () => {
  const client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  const alarm = await client.loadContract("alarm", ABI);
  await alarm.callAction(await client.getDevnetSigner("player1"), "start", {});
  const first = await client.listScheduledCalls("alarm", { limit: 1 });
  expect(first).toMatchObject({
    wait_reason: null,
    calls: [{ action: "ring", key: 1n, args: { volume: 7 } }],
  });
  expect(await client.findScheduledCall("alarm", "ring", MAX_U64)).toMatchObject({
    due_slot: MAX_U64,
    failure: null,
  });
  expect(await client.findScheduledCall("alarm", "ring", 2n)).toBeUndefined();

  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/contracts/alarm`, PHONE_VIEWPORT);
  const rows = getRows(page, "Scheduled calls");
  await expectText(rows.first()).toMatch(/ring 1 .*volume.* \d+: not_ready$/);
  await expectText(rows.last()).toContain(`slot ${MAX_U64} ring ${MAX_U64}`);
  await devnet.runCommand("contract pause alarm");
  await expectText(page.getByRole("region", { name: "Scheduled calls" })).toContain(
    "until the contract is resumed",
  );
  await saveScreenshot(page, "scheduled-calls");
  await rows.first().getByRole("link").click();
  await expectText(getField(page, "Sender")).toBe("Scheduled by the contract under key 1");

  await devnet.runCommand("contract cancel-scheduled alarm ring 1");
  expect((await client.listScheduledCalls("alarm")).calls).toMatchObject([{ key: MAX_U64 }]);
});
