/** What a browser's tabs share: its storage and its connections. */

import { Client, type SignedTransaction } from "@meterchain/client";
import type { Browser, Page } from "playwright-core";
import { beforeAll, describe, expect, test } from "vitest";

import { raceTimeout } from "../../sdk/typescript/src/timers.js";
import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import { BROWSER_NAMES, launchBrowser, openPage, openTab } from "./browser.js";
import { FaultProxy } from "./proxy.js";
import {
  createFullDiskScript,
  createOpenFailureScript,
  DELETE_DATABASES_SCRIPT,
  DENIAL_SCRIPT,
  readRecords,
  readStorage,
  writeLegacyStorage,
} from "./storage.js";

const IS_TRANSACTION = `method === "put" && record.text.includes('"transaction"')`;

let devnet: Devnet;
let client: Client;
let playerCount = 0;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --accounts 90");
  client = new Client(devnet.urls, { retryTimeoutMs: 60_000 });
  return () => devnet.stop();
});

describe.each(BROWSER_NAMES)("in %s", (browserName) => {
  let browser: Browser;

  beforeAll(async () => {
    browser = await launchBrowser(browserName);
    return () => browser.close();
  });

  /** `runScript` provides `client`, `createClient`, `listPending`, and `callRoll`, which resolves to an outcome or an error's code. */
  async function openPlayerPage() {
    const account = `player${playerCount++}`;
    const proxy = await FaultProxy.start(devnet.getUrl());
    const page = await openPage(browser, `${proxy.url}/explorer`);
    const runScript = (script: string, tab: Page = page) =>
      tab.evaluate(`(async () => {
        const { Client } = await import("/client.js");
        const createClient = (options) => new Client(location.origin, { retryTimeoutMs: 60000, ...options });
        const client = (window.sharedClient ??= createClient());
        const callRoll = async (caller = client) => {
          const [arcade, player] = [await caller.loadContract("arcade"), await caller.getDevnetSigner("${account}")];
          return arcade.callAction(player, "roll", {}, { lifetimeSeconds: 290 })
            .then(({ receipt }) => receipt.outcome, (error) => (window.latestError = error).code);
        };
        const listPending = (controller = new AbortController()) => new Promise((resolve) =>
          createClient().watchTransactions({
            signal: controller.signal,
            onPending: (transactions) => (controller.abort(), resolve(transactions.map(({ id }) => id))),
          }));
        ${script}
      })()`);
    const hasSent = () => proxy.paths.some((path) => path.endsWith("/v1/transactions"));
    return { account, proxy, page, runScript, hasSent };
  }

  test("eight feeds over HTTP/1.1 leave a connection for the reads of their consumers", async () => {
    const { proxy, runScript } = await openPlayerPage();
    proxy.refusesUpgrades = true;
    const script = `const fromHeight = (await client.getStatus()).final_height;
      return Promise.all(Array.from({ length: 8 }, async () => {
        const offsets = [];
        for await (const { height } of client.subscribeBlockSummaries({ fromHeight })) {
          if (offsets.push(height - fromHeight) === 4) return offsets;
          if (offsets.length === 2) await client.getAccount("player2");
        }
      }));`;
    expect(await runScript(script)).toEqual(Array(8).fill([0, 1, 2, 3]));
  });

  test("a call is written through to the disk before it is sent, and stops another after a reload", async () => {
    const { page, runScript } = await openPlayerPage();
    const script = `const [durabilities, { put }] = [[], IDBObjectStore.prototype];
      IDBObjectStore.prototype.put = function (record) {
        const [method, { transaction }] = ["put", this];
        if (${IS_TRANSACTION}) transaction.addEventListener("complete", () => durabilities.push(transaction.durability));
        return put.call(this, record);
      };
      return new Promise((resolve) => callRoll(createClient({
        fetch: (url, init) =>
          url.pathname === "/v1/transactions" ? new Promise(() => setTimeout(resolve, 0, durabilities)) : fetch(url, init),
      })));`;
    expect(await runScript(script)).toEqual(["strict"]);
    expect(await page.evaluate("localStorage.length")).toBe(0);
    await page.reload();
    expect(await runScript("return callRoll()")).toBe("transaction_pending");
    const collection = "return (await client.submitTransaction(latestError.transaction)).outcome";
    expect(await runScript(collection)).toBe("executed");
  });

  test("a call returns in the task in which its removal commits, without a wait for the disk", async () => {
    const { page, runScript } = await openPlayerPage();
    const script = `const [durabilities, { delete: remove }] = [[], IDBObjectStore.prototype];
      // A slow machine must not end the wait for the removal.
      const { setTimeout } = window;
      window.setTimeout = (callback, delayMs) => setTimeout(callback, delayMs === 1000 ? 60000 : delayMs);
      window.durabilities = durabilities;
      IDBObjectStore.prototype.delete = function (key) {
        const { oncomplete, durability } = this.transaction;
        this.transaction.oncomplete = () => (durabilities.push(durability), oncomplete());
        return remove.call(this, key);
      };
      return [await callRoll(), ...durabilities];`;
    expect(await runScript(script)).toEqual(["executed", "relaxed"]);
    await expect.poll(() => page.evaluate("durabilities")).toEqual(["relaxed", "strict"]);
  });

  test("a collected call is not pending again if nothing is written after it has returned", async () => {
    const { page, runScript } = await openPlayerPage();
    const script = `const [transactions, { transaction }] = [new Set(), IDBDatabase.prototype];
      IDBTransaction.prototype.commit = () => {};
      IDBDatabase.prototype.transaction = function (...args) {
        const result = transaction.apply(this, args);
        transactions.add(result);
        return result;
      };
      // A slow machine must not end the wait for the removal.
      const { setTimeout } = window;
      window.setTimeout = (callback, delayMs) => setTimeout(callback, delayMs === 1000 ? 60000 : delayMs);
      await callRoll();
      for (const queued of transactions) try { queued.abort(); } catch { /* It has ended. */ }
      IDBDatabase.prototype.transaction = () => { throw new Error("the browser has crashed"); };
      localStorage.clear();`;
    await runScript(script);
    await page.reload();
    expect(await runScript("return [await listPending(), await callRoll()]")).toEqual([[], "executed"]);
  });

  test("calls continue in both tabs after one has deleted the databases", async () => {
    const { page, runScript } = await openPlayerPage();
    const tab = await openTab(page.context(), page.url());
    for (const caller of [page, tab]) expect(await runScript("return callRoll()", caller)).toBe("executed");
    await page.evaluate(DELETE_DATABASES_SCRIPT);
    await page.reload();
    for (const caller of [page, tab])
      expect(await raceTimeout(runScript("return callRoll()", caller), 60_000)).toBe("executed");
  });

  test.each([
    ["the browser lacks IndexedDB", DENIAL_SCRIPT],
    ["IndexedDB aborts every write", createFullDiskScript()],
    ["only the write of its transaction fails", createFullDiskScript(IS_TRANSACTION)],
    ["the database does not open", createOpenFailureScript("meterchain-calls")],
    ["the backup of release 0.4.0 does not open", createOpenFailureScript("meterchain-outbox")],
  ])("a call is not sent if %s", async (_, setup) => {
    const { page, runScript, hasSent } = await openPlayerPage();
    expect(await runScript(`${setup}; return callRoll()`)).toBe("storage_failed");
    await page.reload();
    expect([await runScript("return listPending()"), hasSent()]).toEqual([[], false]);
  });

  test("a call that a blocked database has failed is not sent later", async () => {
    const { page, runScript, hasSent } = await openPlayerPage();
    // A page of release 0.4.0 never closes its connection.
    const script = `const request = indexedDB.open("meterchain-outbox");
      await new Promise((resolve) => (request.onsuccess = resolve));
      await ${DELETE_DATABASES_SCRIPT};
      const code = await callRoll(createClient({ retryTimeoutMs: 5000 }));
      request.result.close();
      return code;`;
    expect(await runScript(script)).toBe("storage_failed");
    expect([await runScript("return listPending()"), hasSent()]).toEqual([[], false]);
    expect(await readRecords(page, "meterchain-calls")).toEqual([]);
  });

  test("a call executes without IndexedDB if the application passes a storage", async () => {
    const { runScript } = await openPlayerPage();
    expect(await runScript(`${DENIAL_SCRIPT}; return callRoll(createClient({ storage: {} }))`)).toBe(
      "executed",
    );
  });

  test("a call is not reported as unsent if the database closes during the write of its transaction", async () => {
    const { runScript } = await openPlayerPage();
    // Chromium does this on a full disk.
    const script = `const { put } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.put = function (record) {
        const [method, { transaction }] = ["put", this];
        if (${IS_TRANSACTION}) {
          IDBObjectStore.prototype.put = put;
          transaction.oncomplete = () => (transaction.db.close(), transaction.db.dispatchEvent(new Event("close")));
        }
        return put.call(this, record);
      };
      const code = await callRoll();
      return [code, (await client.submitTransaction(latestError.transaction)).outcome, await callRoll()];`;
    expect(await runScript(script)).toEqual(["unknown_outcome", "executed", "executed"]);
  });

  test("a call that returned on a full disk stops neither its client, nor another once the disk is free", async () => {
    const { page, runScript } = await openPlayerPage();
    const script = `${createFullDiskScript('method === "delete"')} return [await callRoll(), await callRoll()]`;
    expect(await runScript(script)).toEqual(["executed", "executed"]);
    await page.evaluate("isDiskFull = false");
    await expect.poll(() => readRecords(page, "meterchain-calls")).toEqual([]);
    expect(await runScript("return callRoll(createClient())")).toBe("executed");
  });

  test("a call in a second tab is not paid while the first tab's has not returned", async () => {
    const { account, page, runScript } = await openPlayerPage();
    const tab = await openTab(page.context(), page.url());
    // The first tab gets its result only after the second has called.
    await runScript(`const fetchSlowly = async (url, init) => {
        const response = await fetch(url, init);
        if (url.pathname === "/v1/transactions" && (await response.clone().text()).includes('"final"'))
          await new Promise((resolve) => (window.releaseResult = resolve));
        return response;
      };
      window.firstCall = callRoll(createClient({ fetch: fetchSlowly, responseTimeoutMs: 60000 }));`);
    await expect.poll(() => page.evaluate("window.releaseResult !== undefined")).toBe(true);
    const outcomes = await runScript("return [await callRoll(), await callRoll()]", tab);
    expect(outcomes).toEqual(["transaction_pending", "transaction_pending"]);
    expect(await runScript("releaseResult(); return firstCall")).toBe("executed");
    expect((await client.getAccountHistory(account)).transactions).toHaveLength(1);
  });

  test("a discarded signature after a refusal does not free the call whose hidden copy has run", async () => {
    const { account, page, runScript } = await openPlayerPage();
    const script = `let hiddenCopy;
      const error = { code: "account_banned", message: "", retryable: false, details: {} };
      const refuseCopy = async (url, init) => {
        if (url.pathname !== "/v1/transactions") return fetch(url, init);
        hiddenCopy = () => fetch("/v1/transactions?wait=final", { ...init, signal: undefined });
        return Response.json({ results: [{ status: "refused", error }] }, await fetch("/v1/chain"));
      };
      const caller = createClient({ fetch: refuseCopy });
      const outcomes = [await callRoll(caller)];
      const roll = (await caller.loadContract("arcade")).createAction("roll", {});
      await caller.signAction(await caller.getDevnetSigner("${account}"), roll);
      outcomes.push(await callRoll(caller));
      await hiddenCopy();
      return [...outcomes, await callRoll(caller)];`;
    expect(await runScript(script)).toEqual(["account_banned", "transaction_pending", "transaction_pending"]);
    await page.reload();
    expect(await runScript("return callRoll()")).toBe("transaction_pending");
    expect((await client.getAccountHistory(account)).transactions).toHaveLength(1);
  });

  test("a dialog after a call's start does not block another tab's call", async () => {
    const { page, runScript } = await openPlayerPage();
    const tab = await openTab(page.context(), page.url());
    await runScript("await callRoll()");
    const dialogEvent = page.waitForEvent("dialog");
    await runScript(`const arcade = await client.loadContract("arcade");
      const player = await client.getDevnetSigner("player${playerCount++}");
      const { getAll } = IDBObjectStore.prototype;
      IDBObjectStore.prototype.getAll = function () {
        IDBObjectStore.prototype.getAll = getAll;
        queueMicrotask(() => alert());
        return getAll.call(this);
      };
      setTimeout(() => arcade.callAction(player, "roll", {}), 100);`);
    const dialog = await dialogEvent;
    const outcome = await raceTimeout(runScript("return callRoll()", tab), 60_000);
    await dialog.dismiss();
    expect(outcome).toBe("executed");
  });

  describe("a transaction that an earlier release has stored", () => {
    type LegacyState = "entry_of_0_3_0" | "entry" | "marker" | "backup" | "removal" | "running_call";

    async function storeTransaction(
      page: Page,
      { id, transaction }: SignedTransaction,
      states: LegacyState[],
    ) {
      const [chainId, callId] = [(await client.getChain()).chain_id, "hash/client/0"];
      const entries = {
        ...(states.includes("entry_of_0_3_0") && {
          [`meterchain/pending/${id}`]: `${chainId} ${transaction}`,
        }),
        ...(states.includes("entry") && {
          [`meterchain/pending/${id}`]: `${chainId} ${transaction} ${callId}`,
        }),
        ...(states.includes("marker") && { [`meterchain/backup/${id}`]: "" }),
        ...(states.includes("running_call") && { [`meterchain/call/${callId}`]: "0" }),
      };
      const outbox = [
        ...(states.includes("backup") ? [{ id, transaction, chainId, callId }] : []),
        ...(states.includes("removal") ? [{ id, removalTimeMs: 0 }] : []),
      ];
      await writeLegacyStorage(page, entries, outbox.length > 0 ? { outbox } : {});
    }

    async function signRoll(account: string): Promise<SignedTransaction> {
      const roll = (await client.loadContract("arcade")).createAction("roll", {});
      return client.signAction(await client.getDevnetSigner(account), roll, { lifetimeSeconds: 290 });
    }

    test.each<[LegacyState[]]>([[["entry_of_0_3_0"]], [["entry", "marker", "backup"]], [["backup"]]])(
      "as %j stops an identical call, and executes once",
      async (states) => {
        const { account, page, runScript } = await openPlayerPage();
        const transaction = await signRoll(account);
        await storeTransaction(page, transaction, states);
        expect(await runScript("return callRoll()")).toBe("transaction_pending");
        const collection = "return (await client.submitTransaction(latestError.transaction)).id";
        expect(await runScript(collection)).toBe(transaction.id);
        expect(await readStorage(page, "meterchain-outbox")).toBe("[[],{}]");
        // A crash undoes the removal of the source.
        await storeTransaction(page, transaction, states);
        expect(await runScript("return listPending()")).toEqual([]);
      },
    );

    test.each<[LegacyState[]]>([[["marker", "backup"]], [["entry", "marker", "removal"]]])(
      "as %j has been collected, and is not pending",
      async (states) => {
        const { account, page, runScript } = await openPlayerPage();
        await storeTransaction(page, await signRoll(account), states);
        expect(await runScript("return listPending()")).toEqual([]);
        expect(await readStorage(page, "meterchain-outbox")).toBe("[[],{}]");
      },
    );

    test("is not sent after the open page that stored it has reported its refusal", async () => {
      const { account, page, runScript } = await openPlayerPage();
      const transaction = await signRoll(account);
      await storeTransaction(page, transaction, ["entry", "marker", "backup", "running_call"]);
      expect(await runScript("return callRoll()")).toBe("transaction_pending");
      const backups = await readRecords(page, "meterchain-outbox");
      await storeTransaction(page, transaction, ["removal"]);
      await runScript(`await new Promise((resolve) => {
        void client.watchTransactions({ onPending: (transactions) => transactions.length === 0 && resolve() });
      })`);
      expect(await client.getTransaction(transaction.id)).toMatchObject({ status: "unknown" });
      // A deletion of the backup could have removed the record of the refusal.
      expect(backups).toHaveLength(1);
    });

    test("stays there until the import is on disk", async () => {
      const { account, page, runScript } = await openPlayerPage();
      const transaction = await signRoll(account);
      await storeTransaction(page, transaction, ["entry_of_0_3_0"]);
      expect(await runScript(`${createFullDiskScript()} return callRoll()`)).toBe("storage_failed");
      await page.reload();
      expect(await runScript("return listPending()")).toEqual([transaction.id]);
    });
  });
});
