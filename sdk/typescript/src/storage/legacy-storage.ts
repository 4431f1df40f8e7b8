/** Access to what releases up to 0.4.0 have stored in a browser: `localStorage`, and one database for each kind of backup. */

import { openDatabase, runTransaction } from "./database.js";
import type { Entries } from "./entry-store.js";

/** Returns `localStorage`, or an empty object if the browser denies it. */
export function findLocalStorage(): Entries {
  try {
    return (window as { localStorage?: Entries | null }).localStorage ?? {};
  } catch {
    return {};
  }
}

export async function readLegacyRecords<T>(name: string, timeoutMs: number): Promise<T[]> {
  let request: IDBRequest<T[]> | undefined;
  await accessLegacyStore(
    name,
    timeoutMs,
    "readonly",
    (store) => (request = store.getAll() as IDBRequest<T[]>),
  );
  return request?.result ?? [];
}

/** The database stays, because an open page of release 0.4.0 would block its deletion and every later access. */
export async function removeLegacyRecords(name: string, ids: string[], timeoutMs: number): Promise<void> {
  if (ids.length === 0) return;
  await accessLegacyStore(name, timeoutMs, "readwrite", (store) => {
    for (const id of ids) store.delete(id);
  });
}

function accessLegacyStore(
  name: string,
  timeoutMs: number,
  mode: IDBTransactionMode,
  addRequests: (store: IDBObjectStore) => void,
): Promise<void> {
  const databaseName = `meterchain-${name}`;
  const createTransaction = async () => {
    const database = await openDatabase(databaseName);
    try {
      return database?.transaction(name, mode, { durability: "strict" });
    } finally {
      // It closes after the transaction.
      database?.close();
    }
  };
  return runTransaction(databaseName, timeoutMs, createTransaction, (transaction, commit) => {
    addRequests(transaction.objectStore(name));
    commit();
  });
}
