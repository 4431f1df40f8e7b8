/**
 * Copies of the undecided transactions that survive a crash of the browser. `localStorage` reaches the disk seconds
 * after a write, whereas an IndexedDB transaction can wait for the disk.
 */

import { IndexedStore } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import { sleep } from "./timers.js";
import { STORAGE_ROUND_TRIP_MS, type TransactionStore } from "./transaction-store.js";

/** Twice the longest lifetime of a transaction. */
const REMOVAL_LIFETIME_MS = 600_000;
const PRUNING_INTERVAL_MS = 60_000;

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
  #restoration: Promise<void> | undefined;
  #pruningTime = performance.now();

  constructor(store: TransactionStore) {
    this.#store = store;
  }

  /** Resolves once `record` is on disk. Its transaction must be in the store already. */
  async addRecord(record: BackupRecord): Promise<void> {
    await this.#records.commitRequests((store) => store.put(record), "strict");
  }

  /** A crash can undo a removal from the store, so it is recorded. Resolves once that record is on disk. */
  async removeRecord(id: string): Promise<void> {
    const record = { id, removalTimeMs: Date.now() };
    await this.#records.commitRequests((store) => store.put(record), "strict");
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
