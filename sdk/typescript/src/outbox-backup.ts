/**
 * Copies of the undecided transactions that survive a crash of the browser. `localStorage` reaches the disk seconds
 * after a write, whereas an IndexedDB transaction can wait for the disk.
 */

import { IndexedStore } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import type { TabClaims } from "./tab-claims.js";
import { sleep } from "./timers.js";
import { STORAGE_ROUND_TRIP_MS, type TransactionStore } from "./transaction-store.js";

/** Twice the longest lifetime of a transaction. */
const REMOVAL_LIFETIME_MS = 600_000;
const PRUNING_INTERVAL_MS = 60_000;
/** `ID` is in `sessionStorage` until its removal is recorded, because a reload aborts IndexedDB's queued transactions. */
const REMOVAL_PREFIX = "meterchain/removal/";

interface BackupRecord extends SignedTransaction {
  chainId: string;
  callId: string;
}

interface RemovalRecord {
  id: string;
  removalTimeMs: number;
}

export class OutboxBackup {
  readonly #records = new IndexedStore<BackupRecord | RemovalRecord>("outbox");
  readonly #store: TransactionStore;
  readonly #claims: TabClaims | undefined;
  #restoration: Promise<void> | undefined;
  #pruningTime = performance.now();

  constructor(store: TransactionStore, claims?: TabClaims) {
    this.#store = store;
    this.#claims = claims;
  }

  /** Resolves once `record` is on disk. Its transaction must be in the store already. */
  async addRecord(record: BackupRecord): Promise<void> {
    await this.#records.commitRequests((store) => store.put(record), "strict");
  }

  /** Releases the claim of `id`, and records its removal from the store, which a crash can undo. Resolves once that record is on disk. */
  async removeRecord(id: string): Promise<void> {
    const record = { id, removalTimeMs: Date.now() };
    accessSessionStorage((storage) => storage.setItem(REMOVAL_PREFIX + id, ""));
    const release = Promise.resolve(this.#claims?.releaseClaim(id));
    const isCommitted = await this.#records.commitRequests((store) => store.put(record), "strict");
    if (isCommitted !== false)
      void release.then(() => accessSessionStorage((storage) => storage.removeItem(REMOVAL_PREFIX + id)));
    if (performance.now() - this.#pruningTime < PRUNING_INTERVAL_MS) return;
    this.#pruningTime = performance.now();
    void this.#applyRemovals();
  }

  /** Applies each record of a removal, and returns the other records. */
  async #applyRemovals(): Promise<BackupRecord[]> {
    const records = await this.#records.readRecords();
    await this.#records.commitRequests((store) => {
      for (const record of records) if ("removalTimeMs" in record) this.#applyRemoval(record, store);
    });
    return records.filter((record) => "callId" in record);
  }

  /** Repeats a removal that the store has lost, or else deletes its record after `REMOVAL_LIFETIME_MS`. */
  #applyRemoval({ id, removalTimeMs }: RemovalRecord, records: IDBObjectStore): void {
    if (this.#store.hasTransaction(id)) {
      this.#store.removeTransaction(id, false);
      records.put({ id, removalTimeMs: Date.now() });
    } else if (Date.now() - removalTimeMs > REMOVAL_LIFETIME_MS) records.delete(id);
  }

  /** Repeats the changes that the store has lost. Only the first call does so, because a crash ends every client. */
  restoreTransactions(): Promise<void> {
    return (this.#restoration ??= this.#restoreMissingTransactions());
  }

  async #restoreMissingTransactions(): Promise<void> {
    const keys = accessSessionStorage((storage) => Object.keys(storage)) ?? [];
    const removalKeys = keys.filter((key) => key.startsWith(REMOVAL_PREFIX));
    await Promise.all(removalKeys.map((key) => this.removeRecord(key.slice(REMOVAL_PREFIX.length))));
    const isMissing = (id: string) => !this.#store.hasTransaction(id);
    let missingIds = (await this.#applyRemovals()).map(({ id }) => id).filter(isMissing);
    if (missingIds.length === 0) return;
    // Another tab may be adding or removing them.
    await sleep(STORAGE_ROUND_TRIP_MS);
    missingIds = missingIds.filter(isMissing);
    for (const record of await this.#records.readRecords())
      if ("callId" in record && missingIds.includes(record.id))
        this.#store.addTransaction(record.chainId, record.callId, record);
  }
}

function accessSessionStorage<T>(access: (storage: Storage) => T): T | undefined {
  try {
    return access(window.sessionStorage);
  } catch {
    // The storage is denied or full, which must not replace the outcome of a transaction.
    return undefined;
  }
}
