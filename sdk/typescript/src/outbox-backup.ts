/**
 * Copies of the undecided transactions that survive a crash of the browser. `localStorage` reaches the disk seconds
 * after a write, whereas an IndexedDB transaction can wait for the disk.
 */

import { IndexedStore } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import { sleep } from "./timers.js";
import { STORAGE_ROUND_TRIP_MS, type TransactionStore } from "./transaction-store.js";

interface BackupRecord extends SignedTransaction {
  chainId: string;
  callId: string;
}

export class OutboxBackup {
  readonly #records = new IndexedStore<BackupRecord>("outbox");
  readonly #store: TransactionStore;
  #restoration: Promise<void> | undefined;

  constructor(store: TransactionStore) {
    this.#store = store;
  }

  /** Resolves once `record` is on disk. Its transaction must be in the store already. */
  async addRecord(record: BackupRecord): Promise<void> {
    await this.#records.updateStore((store) => store.put(record), "strict");
  }

  /** A restored transaction is sent again, so the removal of one that `canStillRun` waits for the disk. */
  async removeRecord(id: string, canStillRun: boolean): Promise<void> {
    await this.#records.updateStore((store) => store.delete(id), canStillRun ? "strict" : "relaxed");
  }

  /** Adds the transactions that the store has lost. Only the first call does so, because a crash ends every client. */
  restoreTransactions(): Promise<void> {
    return (this.#restoration ??= this.#restoreMissingTransactions());
  }

  async #restoreMissingTransactions(): Promise<void> {
    const isMissing = (id: string) => !this.#store.hasTransaction(id);
    let missingIds: string[] = [];
    await this.#records.updateRecords(
      (records) => (missingIds = records.map(({ id }) => id).filter(isMissing)),
    );
    if (missingIds.length === 0) return;
    // Another tab may be adding or removing them.
    await sleep(STORAGE_ROUND_TRIP_MS);
    missingIds = missingIds.filter(isMissing);
    await this.#records.updateRecords((records) => {
      for (const record of records)
        if (missingIds.includes(record.id)) this.#store.addTransaction(record.chainId, record.callId, record);
    });
  }
}
