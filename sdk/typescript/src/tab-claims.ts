/**
 * Orders the identical calls that tabs make at the same instant. A write to `localStorage` takes milliseconds to
 * reach other tabs, even under a Web Lock. IndexedDB has transactions, also on plain-HTTP origins.
 */

import type { SignedTransaction } from "./models.js";
import { raceTimeout } from "./timers.js";

const DATABASE_NAME = "meterchain-claims";
const STORE_NAME = "claims";
/** By then every tab finds the transaction in `localStorage`. */
const CLAIM_LIFETIME_MS = 10_000;
/** Ends the wait for a blocked database. Up to as much again is added at random, so that tabs do not resume together. */
const DATABASE_TIMEOUT_MS = 5_000;

interface Claim extends SignedTransaction {
  intentHash: string;
  clientId: string;
  timeMs: number;
}

export class TabClaims {
  #database: Promise<IDBDatabase> | undefined;

  /**
   * Stores `claim`, or returns the transaction of another client's claim for the same intent. If the browser
   * denies IndexedDB, the caller's check of `localStorage` is the only one.
   */
  async acquireClaim(claim: Omit<Claim, "timeMs">): Promise<SignedTransaction | undefined> {
    let conflict: SignedTransaction | undefined;
    await this.#updateStore((store) => {
      const request = store.getAll() as IDBRequest<Claim[]>;
      request.onsuccess = () => {
        for (const { id, transaction, intentHash, clientId, timeMs } of request.result) {
          if (Math.abs(Date.now() - timeMs) > CLAIM_LIFETIME_MS) store.delete(id);
          else if (intentHash === claim.intentHash && clientId !== claim.clientId)
            conflict = { id, transaction };
        }
        if (!conflict) store.put({ ...claim, timeMs: Date.now() });
      };
    });
    return conflict;
  }

  async releaseClaim(id: string): Promise<void> {
    await this.#updateStore((store) => store.delete(id));
  }

  async #updateStore(update: (store: IDBObjectStore) => void): Promise<void> {
    const commitUpdate = async () => {
      const database = await (this.#database ??= openDatabase());
      const transaction = database.transaction(STORE_NAME, "readwrite", { durability: "relaxed" });
      update(transaction.objectStore(STORE_NAME));
      await new Promise((resolve) => (transaction.oncomplete = transaction.onabort = resolve));
    };
    // The next update opens the database again, for example after the player has cleared the site's data.
    await raceTimeout(
      commitUpdate().catch(() => (this.#database = undefined)),
      DATABASE_TIMEOUT_MS * (1 + Math.random()),
    );
  }
}

function openDatabase(): Promise<IDBDatabase> {
  return new Promise((resolve, reject) => {
    const request = indexedDB.open(DATABASE_NAME);
    request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME, { keyPath: "id" });
    request.onsuccess = () => resolve(request.result);
    request.onerror = () => reject(new Error(`cannot open ${DATABASE_NAME}`, { cause: request.error }));
  });
}
