/** Reads, prepares and breaks what a page keeps in IndexedDB. */

import type { Page } from "playwright-core";

/** Returns the entries of the database `name`, and the content of `localStorage`, as one text. */
export async function readStorage(page: Page, name: string): Promise<string> {
  return JSON.stringify([await readRecords(page, name), await page.evaluate("({ ...localStorage })")]);
}

export function readRecords(page: Page, name: string): Promise<unknown[]> {
  return page.evaluate(`(async () => {
    if (!(await indexedDB.databases()).some(({ name }) => name === "${name}")) return [];
    const getResult = (request) => new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await getResult(indexedDB.open("${name}"));
    const [storeName] = database.objectStoreNames;
    return getResult(database.transaction(storeName).objectStore(storeName).getAll()).finally(() => database.close());
  })()`);
}

/** Writes `entries` to `localStorage`, and `records` to the databases that release 0.4.0 keeps under their names. */
export async function writeLegacyStorage(
  page: Page,
  entries: Record<string, string>,
  records: Record<string, object[]> = {},
): Promise<void> {
  await page.evaluate(`(async () => {
    Object.assign(localStorage, ${JSON.stringify(entries)});
    for (const [name, records] of Object.entries(${JSON.stringify(records)})) {
      const request = indexedDB.open("meterchain-" + name);
      request.onupgradeneeded = () => request.result.createObjectStore(name, { keyPath: "id" });
      await new Promise((resolve) => (request.onsuccess = resolve));
      const transaction = request.result.transaction(name, "readwrite");
      for (const record of records) transaction.objectStore(name).put(record);
      await new Promise((resolve) => (transaction.oncomplete = resolve));
      request.result.close();
    }
  })()`);
}

export const DELETE_DATABASES_SCRIPT = `indexedDB.databases().then((databases) => Promise.all(databases.map(({ name }) =>
  new Promise((resolve) => {
    const request = indexedDB.deleteDatabase(name);
    request.onsuccess = request.onblocked = resolve;
  }))).then(() => undefined))`;

export const DENIAL_SCRIPT = 'Object.defineProperty(window, "indexedDB", { value: undefined }), undefined';

/** Aborts each write for which the expression `condition` is true, as an exceeded quota does, while `isDiskFull`. */
export function createFullDiskScript(condition = "true"): string {
  return `{
    window.isDiskFull = true;
    for (const method of ["put", "delete"]) {
      const original = IDBObjectStore.prototype[method];
      IDBObjectStore.prototype[method] = function (record) {
        if (isDiskFull && (${condition})) this.transaction.commit = this.transaction.abort;
        return original.call(this, record);
      };
    }
  }`;
}

/** Returns a script after which the database `name` fails to open, as on a full disk. `originalOpen` undoes it. */
export function createOpenFailureScript(name: string): string {
  return `window.originalOpen = IDBFactory.prototype.open;
    void (IDBFactory.prototype.open = function (name) {
      if (name !== "${name}") return originalOpen.call(this, name);
      const request = { error: new DOMException("Internal error opening backing store", "UnknownError") };
      setTimeout(() => request.onerror(new Event("error")));
      return request;
    })`;
}
