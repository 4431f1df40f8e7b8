/** IndexedDB's requests as promises that end within a timeout. */

import { startTimer } from "../timers.js";
import { StorageError } from "./entry-store.js";

/** Opens the database `name`. Without `createSchema`, one that does not exist is not created, and gives undefined. */
export function openDatabase(
  name: string,
  createSchema?: (database: IDBDatabase) => void,
): Promise<IDBDatabase | undefined> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(name);
    let isMissing = false;
    request.onupgradeneeded = () => {
      isMissing = !createSchema;
      if (createSchema) createSchema(request.result);
      else request.transaction?.abort();
    };
    request.onsuccess = () => {
      const database = request.result;
      // A deletion waits for every connection, and each later `open` waits for the deletion.
      database.onversionchange = () => database.close();
      resolve(database);
    };
    request.onerror = (event) => {
      // Firefox would report an uncaught error.
      event.preventDefault();
      if (isMissing) resolve(undefined);
      else reject(request.error ?? new Error("unknown error"));
    };
  });
}

/**
 * Runs the transaction from `createTransaction`, if any, with the requests of `addRequests`, which calls `commit` after
 * the last. From then on it ends without this page, which may be closed or show a dialog by then.
 */
export function runTransaction(
  databaseName: string,
  timeoutMs: number,
  createTransaction: () => Promise<IDBTransaction | undefined>,
  addRequests: (transaction: IDBTransaction, commit: () => void) => void,
): Promise<void> {
  const controller = new AbortController();
  const { signal } = controller;
  let cancelTimer: (() => void) | undefined;
  return new Promise<void>((resolve, reject) => {
    let isCommitting = false;
    let activeTransaction: IDBTransaction | undefined;
    const failTransaction = (reason: string, cause?: unknown, isDenied = false) => {
      const message = `the IndexedDB database ${databaseName} ${reason}`;
      reject(new StorageError(message, { cause, mayBeWritten: isCommitting, isDenied }));
    };
    cancelTimer = startTimer(() => {
      failTransaction(`has not answered for ${timeoutMs} ms`);
      if (!isCommitting) activeTransaction?.abort();
    }, timeoutMs);
    createTransaction()
      .then((transaction) => {
        if (!transaction || signal.aborted) {
          resolve();
          return;
        }
        activeTransaction = transaction;
        transaction.oncomplete = () => resolve();
        transaction.onabort = () => {
          isCommitting = false;
          failTransaction("has aborted a transaction; the disk may be full", transaction.error);
        };
        // After a failed write, Chromium closes the database, and a queued transaction gets neither event.
        transaction.db.addEventListener("close", () => failTransaction("was closed"), { signal });
        addRequests(transaction, () => {
          transaction.commit();
          isCommitting = true;
        });
      })
      .catch((cause: unknown) => {
        failTransaction(
          `cannot be used; the browser may deny IndexedDB to this page: ${String(cause)}`,
          cause,
          true,
        );
      });
  }).finally(() => {
    cancelTimer?.();
    controller.abort();
  });
}
