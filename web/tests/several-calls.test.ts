/** One session and one sponsor for two contracts, and both calls of a purchase in one transaction. */

import { join } from "node:path";

import { Client, combineActions, type Contract, decodeTransaction, type Signer } from "@meterchain/client";
import { beforeAll, expect, onTestFinished, test } from "vitest";

import { BINARY, collectItems, Devnet, REPOSITORY, runProgram } from "../../sdk/typescript/tests/devnet.js";
import { expectText, getField, getRows, launchBrowser, openPage } from "./browser.js";

const SCOPE = ["token:approve", "token:get_balance", "arcade"];
const OPTIONS = { sponsor: "player9" };

let devnet: Devnet;
let client: Client;
let token: Contract;
let arcade: Contract;

beforeAll(async () => {
  devnet = await Devnet.start();
  return () => devnet.stop();
});

beforeAll(async () => {
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  const args = ["contract", "deploy", "--devnet", join(devnet.directory, "devnet")];
  await runProgram(join(REPOSITORY, "contracts/token"), BINARY, args);
  [token, arcade] = await Promise.all([client.loadContract("token"), client.loadContract("arcade")]);
  await token.callAction(await client.getDevnetSigner("token"), "mint", { amounts: [["player0", 100]] });
  await devnet.runCommand(`account sponsor player9 --player-allowance-us 1000000 --contract ${SCOPE.join()}`);
});

async function startSession(account: string): Promise<Signer> {
  return client.createSession(await client.getDevnetSigner(account), SCOPE, OPTIONS);
}

const createApproval = (amount: number) => token.createAction("approve", { spender: "arcade", amount });

test("each call has its own result, and feeds and histories find the transaction by any of them", async () => {
  const session = await startSession("player0");
  const action = combineActions([
    createApproval(7),
    token.createAction("get_balance", { account: "player0" }),
    arcade.createAction("open_pack", { count: 2 }),
  ]);
  const signed = await client.signAction(session, action, OPTIONS);
  expect(decodeTransaction(signed).leading_calls?.map((call) => call.abi_fingerprint?.length)).toEqual([
    8, 8,
  ]);
  const receipt = await client.submitTransaction(signed);
  expect(token.getReturnValue(receipt, "get_balance")).toBe(100n);
  expect(arcade.getReturnValue(receipt, "open_pack")).toHaveLength(2);
  expect(await token.getRow("approvals", ["player0", "arcade"])).toBe(7n);
  expect((await client.getAccount("player0")).cpu.used_us).toBe(0n);

  const range = { fromHeight: receipt.height, toHeight: receipt.height };
  for (const [filter, expected] of [
    [{ contract: "token" }, [receipt.id]],
    [{ contract: "token", action: "approve" }, [receipt.id]],
    [{ contract: "token", action: "open_pack" }, []],
  ] as const) {
    const blocks = await collectItems(client.subscribeBlocks({ ...filter, ...range }));
    expect(blocks.flatMap(({ transactions }) => transactions.map(({ id }) => id))).toEqual(expected);
    const { transactions } = await client.getAccountHistory("player0", filter);
    expect(transactions.map(({ id }) => id)).toEqual(expected);
  }
  const getStateRoot = async (height: number) => (await client.getBlockSummary(height)).state_root;
  for (const name of ["player0", "player9"])
    expect((await client.getProvenAccount(name, getStateRoot)).keys).toEqual(
      (await client.getAccount(name)).keys,
    );
});

test("a failure names its call and keeps no write, also in the explorer", async () => {
  const transfer = arcade.createAction("transfer", { to: "player2", amount: 2n ** 63n });
  const action = combineActions([createApproval(7), transfer, arcade.createAction("roll", {})]);
  const session = await startSession("player1");
  const message = "arcade.transfer failed in the simulation: insufficient_balance";
  await expect(client.sendAction(session, action)).rejects.toThrow(message);
  const failure = await client
    .sendAction(session, action, { maxCpuUs: 5_000 })
    .catch((error: unknown) => error);
  expect(failure).toMatchObject({ isFinal: true, receipt: { failed_call_index: 1 } });
  expect(await token.getRow("approvals", ["player1", "arcade"])).toBeUndefined();

  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const page = await openPage(browser, `${devnet.getUrl()}/explorer#/accounts/player1`);
  await expectText(getRows(page, "Keys").last()).toContain(`${SCOPE.join(", ")} until`);
  const row = page.getByRole("row").filter({ hasText: "token.approve + arcade.transfer + arcade.roll" });
  await row.locator('a[href*="transactions"]').click();
  await expectText(getField(page, "Failed call")).toBe("1: arcade.transfer");
  await expect.poll(() => getRows(page, "Calls").count()).toBe(3);
});

test("a call outside the scope is refused at any position, before anything is sent", async () => {
  const [owner, session] = [await client.getDevnetSigner("player2"), await startSession("player2")];
  const transfer = token.createAction("transfer", { to: "player3", amount: 0 });
  for (const calls of [
    [transfer, createApproval(1)],
    [createApproval(1), transfer],
  ]) {
    const details = { contract: "token", action: "transfer" };
    await expect(client.sendAction(session, combineActions(calls))).rejects.toMatchObject({
      code: "invalid_signature",
      details,
    });
    await expect(client.sendAction(owner, combineActions(calls), OPTIONS)).rejects.toMatchObject({
      code: "not_sponsored",
      details,
    });
  }
  expect(() => combineActions(Array.from({ length: 9 }, () => transfer))).toThrow("9 calls, expected 1 to 8");
});

test("transactions that differ only in a leading call do not block each other", async () => {
  const storage = {};
  const session = await startSession("player3");
  const sendRoll = (amount: number) =>
    new Client(devnet.urls, { storage }).sendAction(
      session,
      combineActions([createApproval(amount), arcade.createAction("roll", {})]),
    );
  const receipts = await Promise.all([sendRoll(1), sendRoll(2)]);
  expect(receipts.map(({ outcome }) => outcome)).toEqual(["executed", "executed"]);
});
