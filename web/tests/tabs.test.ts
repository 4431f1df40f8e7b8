/** What a browser's tabs share: its storage and its connections. */

import type { Browser, Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";

import { raceTimeout } from "../../sdk/typescript/src/timers.js";
import { Devnet } from "../../sdk/typescript/tests/devnet.js";
import {
  clickButton,
  createOpenFailureScript,
  getButton,
  getField,
  launchBrowser,
  openPage,
  openTab,
  signIn,
} from "./browser.js";
import { FaultProxy } from "./proxy.js";

let devnet: Devnet;
let browser: Browser;

beforeAll(async () => {
  [devnet, browser] = await Promise.all([Devnet.start(), launchBrowser("chromium")]);
  return () => Promise.all([devnet.stop(), browser.close()]);
});

test("an ended session stays ended if a crash has brought it back into localStorage", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/game`);
  await signIn(page, "player0");
  await getField(page, "Coins").waitFor();
  const entries = await page.evaluate(() => Object.fromEntries(Object.entries<unknown>(localStorage)));
  // The key stays valid, as for an account whose full key the page lacks.
  proxy.droppedRequests = /v1\/transactions/;
  await clickButton(page, "End session");
  await getButton(page, "Start session").waitFor();
  await page.evaluate((values) => void Object.assign(localStorage, values), entries);
  const tab = await openTab(page.context(), page.url());
  expect(await tab.getByRole("button", { name: /^(Start|End) session/ }).innerText()).toBe("Start session");
});

test("a call has a backup after the browser has closed the connections to IndexedDB", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    const [databases, { put }] = [[], IDBObjectStore.prototype];
    IDBObjectStore.prototype.put = function (record) {
      if ("callId" in record) databases.push(this.transaction.db);
      return put.call(this, record);
    };
    const client = new Client(location.origin, { retryTimeoutMs: 60000 });
    const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner("player1")];
    await arcade.callAction(player, "roll", {});
    databases[0].close();
    await arcade.callAction(player, "roll", {});
    return databases.length;
  })()`;
  expect(await page.evaluate(script)).toBe(2);
});

test("eight feeds over HTTP/1.1 leave a connection for the reads of their consumers", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  proxy.refusesUpgrades = true;
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    const client = new Client(location.origin, { retryTimeoutMs: 60000 });
    const fromHeight = (await client.getStatus()).final_height;
    return Promise.all(Array.from({ length: 8 }, async () => {
      const offsets = [];
      for await (const { height } of client.subscribeBlockSummaries({ fromHeight })) {
        if (offsets.push(height - fromHeight) === 4) return offsets;
        if (offsets.length === 2) await client.getAccount("player2");
      }
    }));
  })()`;
  expect(await page.evaluate(script)).toEqual(Array(8).fill([0, 1, 2, 3]));
});

test("a call after a crash waits for the backup, however long that takes to open", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    const callRoll = async (options) => {
      const client = new Client(location.origin, { retryTimeoutMs: 60000, ...options });
      const arcade = await client.loadContract("arcade");
      await arcade.callAction(await client.getDevnetSigner("player3"), "roll", {}, { lifetimeSeconds: 290 });
    };
    await new Promise((resolve) => callRoll({
      fetch: (url, init) => url.pathname === "/v1/transactions" ? new Promise(resolve) : fetch(url, init),
    }));
    localStorage.clear();
    const { open } = IDBFactory.prototype;
    IDBFactory.prototype.open = function (name) {
      // The first call's claim would have expired during a restart.
      const request = open.call(this, name.replace("claims", "empty"));
      const set = (listener) => request.addEventListener("success", () => setTimeout(listener, 12000));
      return name.endsWith("outbox") ? Object.defineProperty(request, "onsuccess", { set }) : request;
    };
    return callRoll().catch(({ code }) => code);
  })()`;
  expect(await page.evaluate(script)).toBe("transaction_pending");
});

test("an executed call returns in the task that removes it from localStorage, so no reload is in between", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    const { put } = IDBObjectStore.prototype;
    let isLaterTask = false;
    IDBObjectStore.prototype.put = function (record) {
      if ("removalTimeMs" in record) this.transaction.addEventListener("complete", () => (isLaterTask = true));
      return put.call(this, record);
    };
    const client = new Client(location.origin, { retryTimeoutMs: 60000 });
    const arcade = await client.loadContract("arcade");
    await arcade.callAction(await client.getDevnetSigner("player4"), "roll", {});
    return isLaterTask;
  })()`;
  expect(await page.evaluate(script)).toBe(false);
});

test.each(["getAll", "put"])(
  "a dialog after %s on the backup does not block another tab's call",
  async (method) => {
    const proxy = await FaultProxy.start(devnet.getUrl());
    const page = await openPage(browser, `${proxy.url}/explorer`);
    const tab = await openTab(page.context(), page.url());
    const createCallScript = (account: string) => `(async () => {
    const client = new (await import("/client.js")).Client(location.origin, { retryTimeoutMs: 60000 });
    const arcade = await client.loadContract("arcade");
    return (await arcade.callAction(await client.getDevnetSigner("${account}"), "roll", {})).receipt.outcome;
  })()`;
    const dialogEvent = page.waitForEvent("dialog");
    await page.evaluate(`{
    const original = IDBObjectStore.prototype.${method};
    IDBObjectStore.prototype.${method} = function (...args) {
      if (this.name === "outbox") {
        IDBObjectStore.prototype.${method} = original;
        queueMicrotask(() => alert());
      }
      return original.apply(this, args);
    };
    void ${createCallScript("player5")};
  }`);
    const dialog = await dialogEvent;
    const outcome = await raceTimeout(tab.evaluate(createCallScript("player6")), 60_000);
    await dialog.dismiss();
    expect(outcome).toBe("executed");
  },
);

/** Runs `setup`, and then calls an action. Returns what was sent and stored. */
async function callWithFault(setup: string): Promise<unknown> {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    // A slow machine must not end the time in which only this tab may send the call.
    const now = performance.now();
    performance.now = () => now;
    ${setup};
    const client = new Client(location.origin, { retryTimeoutMs: 60000, WebSocket: null });
    const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner("player1")];
    const { code } = await arcade.callAction(player, "roll", {}).catch((error) => error);
    return { code, storedCount: Object.keys(localStorage).filter((key) => !key.includes("/backup/")).length };
  })()`;
  const result = await page.evaluate<object>(script);
  // The record of the backup's removal stays only while IndexedDB fails.
  await page.reload();
  expect(await page.evaluate(PENDING_COUNT_SCRIPT)).toBe(0);
  await expect.poll(() => page.evaluate(() => Object.keys(localStorage))).toEqual([]);
  return { ...result, isSent: proxy.paths.some((path) => path.includes("/v1/transactions")) };
}

/** Makes IndexedDB abort each write of a `record` for which the expression `condition` is true. */
function createAbortScript(condition: string): string {
  return `const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record) {
      const request = put.call(this, record);
      // A duplicate key aborts the transaction asynchronously, as an exceeded quota does.
      return ${condition} ? this.add(record) : request;
    };
    IDBTransaction.prototype.commit = () => {};`;
}

test.each([
  ["IndexedDB aborts every write", createAbortScript("true")],
  ["only the write of its backup fails", createAbortScript('"callId" in record')],
  ["the backup's database does not open", createOpenFailureScript("meterchain-outbox")],
  ["the claims' database does not open", createOpenFailureScript("meterchain-claims")],
])("a call is not sent if %s", async (_, setup) => {
  expect(await callWithFault(setup)).toEqual({ code: "storage_failed", storedCount: 0, isSent: false });
});

test("a backup's write that fails when other tabs may send the call is repeated before it is sent", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    const { Client } = await import("/client.js");
    const [now, writeCounts] = [performance.now.bind(performance), []];
    let writeCount = 0;
    performance.now = () => now() + (writeCount > 0 ? 3000 : 0);
    ${createAbortScript('"callId" in record && ++writeCount < 3')}
    const client = new Client(location.origin, {
      retryTimeoutMs: 60000,
      fetch(url, init) {
        if (url.pathname === "/v1/transactions") writeCounts.push(writeCount);
        return fetch(url, init);
      },
    });
    const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner("player7")];
    return [(await arcade.callAction(player, "roll", {})).receipt.outcome, writeCounts[0]];
  })()`;
  expect(await page.evaluate(script)).toEqual(["executed", 3]);
});

/** Runs `script` in a page with `client`, `createClient` and `callRoll`, which resolves to an outcome or an error's code. */
async function runWithClient(script: string): Promise<unknown> {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  return page.evaluate(`(async () => {
    const { Client } = await import("/client.js");
    const createClient = (options) => new Client(location.origin, { retryTimeoutMs: 60000, ...options });
    const callRoll = async (client) => {
      const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner("player7")];
      return arcade.callAction(player, "roll", {}).then(({ receipt }) => receipt.outcome, ({ code }) => code);
    };
    const client = createClient();
    ${script}
  })()`);
}

/** Closes the database without an event for the first transaction that calls `method` on the backup, as Chromium does on a full disk. */
function createCloseScript(method: string): string {
  return `const original = IDBObjectStore.prototype.${method};
    IDBObjectStore.prototype.${method} = function (...args) {
      if (this.name === "outbox") {
        IDBObjectStore.prototype.${method} = original;
        const { db } = Object.defineProperty(this.transaction, "oncomplete", { set() {} });
        setTimeout(() => (db.close(), db.dispatchEvent(new Event("close"))));
      }
      return original.apply(this, args);
    };`;
}

test("a call fails if the database closes during its read, and the next one executes", async () => {
  const script = `${createCloseScript("getAll")} return [await callRoll(client), await callRoll(client)];`;
  expect(await raceTimeout(runWithClient(script), 60_000)).toEqual(["storage_failed", "executed"]);
});

test("a call is not reported as unsent if the database closes during the write of its backup", async () => {
  const script = `${createCloseScript("put")} return callRoll(client);`;
  expect(await raceTimeout(runWithClient(script), 60_000)).toBe("executed");
});

test.each([
  ["a new client", "callRoll(createClient())"],
  ["the same client", "callRoll(client)"],
  [
    "a client whose read follows another's repeated removal",
    `(() => {
      const [{ open }, { promise, resolve }] = [IDBFactory.prototype, Promise.withResolvers()];
      IDBFactory.prototype.open = function (name) {
        IDBFactory.prototype.open = open;
        void createClient().watchTransactions({ onPending: resolve });
        const request = open.call(this, name);
        const set = (listener) => request.addEventListener("success", () => promise.then(listener));
        return Object.defineProperty(request, "onsuccess", { set });
      };
      return callRoll(createClient());
    })()`,
  ],
])("a collected call that a crash has brought back into localStorage does not stop %s", async (_, call) => {
  const script = `let entries;
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record) {
      if ("callId" in record) entries ??= { ...localStorage };
      return put.call(this, record);
    };
    const firstOutcome = await callRoll(client);
    while (localStorage.length > 0) await new Promise((resolve) => setTimeout(resolve, 10));
    Object.assign(localStorage, entries);
    return [firstOutcome, await ${call}];`;
  expect(await runWithClient(script)).toEqual(["executed", "executed"]);
});

test.each([0, 60_000])(
  "a call is not repeated if it is collected during the read of the backup, with the clock set back by %i ms",
  async (stepMs) => {
    const script = `const { put, getAll } = IDBObjectStore.prototype;
    let entry;
    IDBObjectStore.prototype.put = function (record) {
      if ("callId" in record) entry = Object.entries(localStorage).find(([key]) => key.includes("/pending/"));
      return put.call(this, record);
    };
    await callRoll(client);
    localStorage.setItem(...entry);
    // A watcher of the same client removes the entry, and its record precedes the read.
    IDBObjectStore.prototype.getAll = function () {
      IDBObjectStore.prototype.getAll = getAll;
      const { now } = Date;
      Date.now = () => now() - ${stepMs};
      localStorage.removeItem(entry[0]);
      this.put({ id: entry[0].split("/").pop(), removalTimeMs: Date.now() });
      return getAll.call(this);
    };
    return callRoll(client);`;
    expect(await runWithClient(script)).toBe("transaction_pending");
  },
);

/** Fails each removal of a backup or a claim while `isDiskFull`. `openRemovals` names the stores that await one. */
const FULL_DISK_SCRIPT = `let isDiskFull = true;
  const openRemovals = new Set();
  const { put, delete: remove } = IDBObjectStore.prototype;
  const trackRemoval = ({ name, transaction }) => {
    openRemovals.add(name);
    transaction.addEventListener("complete", () => openRemovals.delete(name));
    if (isDiskFull) transaction.abort();
  };
  IDBObjectStore.prototype.put = function (record) {
    const request = put.call(this, record);
    if ("removalTimeMs" in record) trackRemoval(this);
    return request;
  };
  IDBObjectStore.prototype.delete = function (id) {
    const request = remove.call(this, id);
    trackRemoval(this);
    return request;
  };
  const sleep = (durationMs) => new Promise((resolve) => setTimeout(resolve, durationMs));`;

test("a call that returned on a full disk does not stop another client once the disk is free", async () => {
  const script = `${FULL_DISK_SCRIPT}
    const firstOutcome = await callRoll(client);
    await sleep(500);
    // The marker has not reached the disk.
    localStorage.clear();
    isDiskFull = false;
    for (let count = 0; openRemovals.size > 0 && count < 600; count++) await sleep(100);
    return [firstOutcome, [...openRemovals], await callRoll(createClient())];`;
  expect(await runWithClient(script)).toEqual(["executed", [], "executed"]);
});

test("a call that returned on a full disk does not stop its client before the removal is repeated", async () => {
  const script = `${FULL_DISK_SCRIPT}
    const firstOutcome = await callRoll(client);
    await sleep(500);
    localStorage.clear();
    return [firstOutcome, await callRoll(client)];`;
  expect(await runWithClient(script)).toEqual(["executed", "executed"]);
});

/** Returns a page with a stored call that no node has received, and with the functions `createClient` and `callRoll`. */
async function openPageWithUnsentCall(setup = ""): Promise<Page> {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  await page.evaluate(`(async () => {
    const { Client } = await import("/client.js");
    ${setup};
    window.createClient = (options) => new Client(location.origin, { retryTimeoutMs: 60000, ...options });
    window.callRoll = async (client, account = "player8") => {
      const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner(account)];
      return arcade.callAction(player, "roll", {}, { lifetimeSeconds: 290 }).catch(({ code }) => code);
    };
    await callRoll((window.earlierClient = createClient()), "player9");
    await new Promise((resolve) => callRoll(createClient({
      fetch: (url, init) => url.pathname === "/v1/transactions" ? new Promise(resolve) : fetch(url, init),
    })));
    // The call's claim expires.
    const { now } = Date;
    Date.now = () => now() + 11000;
  })()`);
  return page;
}

test("a client that has outlived the loss of localStorage finds a later call in the backup", async () => {
  const page = await openPageWithUnsentCall();
  expect(await page.evaluate("localStorage.clear(), callRoll(earlierClient)")).toBe("transaction_pending");
});

test.fails("known issue: without IndexedDB, a call is repeated after the loss of localStorage", async () => {
  const page = await openPageWithUnsentCall(
    'Object.defineProperty(window, "indexedDB", { value: undefined })',
  );
  expect(await page.evaluate("localStorage.clear(), callRoll(createClient())")).toBe("transaction_pending");
});

test("a backup that was unreadable after the loss of localStorage is read again", async () => {
  const page = await openPageWithUnsentCall();
  const script = `(async () => {
    localStorage.clear();
    ${createOpenFailureScript("meterchain-outbox")};
    const [caller, watcher] = [createClient(), createClient()];
    const code = await callRoll(caller);
    const sender = await new Promise((resolve) => watcher.watchTransactions({
      onPending: ([transaction]) => transaction ? resolve(transaction.sender) : (IDBFactory.prototype.open = originalOpen),
    }));
    return [code, sender, await callRoll(caller)];
  })()`;
  expect(await page.evaluate(script)).toEqual(["storage_failed", "player8", "transaction_pending"]);
});

test("a call executes in a browser without IndexedDB", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  const script = `(async () => {
    Object.defineProperty(window, "indexedDB", { value: undefined });
    const { Client } = await import("/client.js");
    const client = new Client(location.origin, { retryTimeoutMs: 60000 });
    const [arcade, player] = [await client.loadContract("arcade"), await client.getDevnetSigner("player1")];
    return (await arcade.callAction(player, "roll", {})).receipt.outcome;
  })()`;
  expect(await page.evaluate(script)).toBe("executed");
});

test("a call that only a client of release 0.3.0 has collected is not pending again", async () => {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  await page.evaluate(`(async () => {
    const { Client } = await import("/client.js");
    const { promise, resolve } = Promise.withResolvers();
    const client = new Client(location.origin, {
      retryTimeoutMs: 60000,
      fetch: (url, init) => fetch(url, init).then((response) =>
        url.pathname === "/v1/transactions" ? new Promise(() => resolve()) : response),
    });
    const arcade = await client.loadContract("arcade");
    await Promise.race([promise, arcade.callAction(await client.getDevnetSigner("player2"), "roll", {})]);
    // The watcher of release 0.3.0 removes only this entry.
    for (const key of Object.keys(localStorage))
      if (key.startsWith("meterchain/pending/")) localStorage.removeItem(key);
  })()`);
  await page.reload();
  const script = `import("/client.js").then(({ Client }) =>
    new Promise((onPending) => new Client(location.origin).watchTransactions({ onPending })))`;
  expect(await page.evaluate(script)).toHaveLength(0);
});

/** Returns a page that has collected a call's receipt, and whose record of that removal never reaches IndexedDB. */
async function openPageWithQueuedRemoval(): Promise<Page> {
  const proxy = await FaultProxy.start(devnet.getUrl());
  const page = await openPage(browser, `${proxy.url}/explorer`);
  await page.evaluate(`(async () => {
    const { Client } = await import("/client.js");
    const { put } = IDBObjectStore.prototype;
    IDBObjectStore.prototype.put = function (record) {
      if (!("removalTimeMs" in record)) return put.call(this, record);
      Object.defineProperty(this.transaction, "oncomplete", { set() {} });
    };
    // The release of the claim is lost too.
    IDBObjectStore.prototype.delete = () => {};
    const client = new Client(location.origin, { retryTimeoutMs: 60000 });
    const arcade = await client.loadContract("arcade");
    await arcade.callAction(await client.getDevnetSigner("player4"), "roll", {});
  })()`);
  return page;
}

const PENDING_COUNT_SCRIPT = `import("/client.js").then(({ Client }) => new Promise((resolve) =>
  new Client(location.origin).watchTransactions({ onPending: ({ length }) => resolve(length) })))`;

test("a collected call is not pending again after a reload has aborted its backup's removal", async () => {
  const page = await openPageWithQueuedRemoval();
  await page.reload();
  expect(await page.evaluate(PENDING_COUNT_SCRIPT)).toBe(0);
  await expect.poll(() => page.evaluate(() => Object.keys(localStorage).join())).not.toContain("/backup/");
  const script = `(async () => {
    const client = new (await import("/client.js")).Client(location.origin, { retryTimeoutMs: 60000 });
    const arcade = await client.loadContract("arcade");
    return (await arcade.callAction(await client.getDevnetSigner("player4"), "roll", {})).receipt.outcome;
  })()`;
  expect(await page.evaluate(script)).toBe("executed");
});

test("a collected call is not pending again if its tab closed during the removal", async () => {
  const page = await openPageWithQueuedRemoval();
  const tab = await openTab(page.context(), page.url());
  await page.goto("about:blank");
  expect(await tab.evaluate(PENDING_COUNT_SCRIPT)).toBe(0);
});

test.fails(
  "known issue: a collected call is pending again if the browser crashed during the removal",
  async () => {
    const page = await openPageWithQueuedRemoval();
    await page.evaluate("localStorage.clear(), sessionStorage.clear()");
    await page.reload();
    expect(await page.evaluate(PENDING_COUNT_SCRIPT)).toBe(0);
  },
);
