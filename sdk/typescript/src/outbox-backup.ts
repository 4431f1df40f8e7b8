/**
 * Copies of the undecided transactions that survive a crash of the browser. `localStorage` reaches the disk seconds
 * after a write, whereas an IndexedDB transaction can wait for the disk.
 */

import { IndexedStore } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import { sleep } from "./timers.js";
import { STORAGE_ROUND_TRIP_MS, type TransactionStore } from "./transaction-store.js";

/** Twice the longest lifetime of a transaction. */
const REFUSAL_LIFETIME_MS = 600_000;

interface BackupRecord extends SignedTransaction {
  chainId: string;
  callId: string;
}

interface RefusalRecord {
  id: string;
  refusalTimeMs: number;
}

export class OutboxBackup {
  readonly #records = new IndexedStore<BackupRecord | RefusalRecord>("outbox");
  readonly #store: TransactionStore;
  #restoration: Promise<void> | undefined;

  constructor(store: TransactionStore) {
    this.#store = store;
  }

  /** Resolves once `record` is on disk. Its transaction must be in the store already. */
  async addRecord(record: BackupRecord): Promise<void> {
    await this.#records.updateStore((store) => store.put(record), "strict");
  }

  /** A crash can undo a removal from the store. A refused transaction could then still run, so its refusal is recorded. */
  async removeRecord(id: string, isRefused: boolean): Promise<void> {
    if (isRefused)
      await this.#records.updateStore((store) => store.put({ id, refusalTimeMs: Date.now() }), "strict");
    else await this.#records.updateStore((store) => store.delete(id));
  }

  /** Repeats the changes that the store has lost. Only the first call does so, because a crash ends every client. */
  restoreTransactions(): Promise<void> {
    return (this.#restoration ??= this.#restoreMissingTransactions());
  }

  async #restoreMissingTransactions(): Promise<void> {
    const isMissing = (id: string) => !this.#store.hasTransaction(id);
    let missingIds: string[] = [];
    await this.#records.updateRecords((records, store) => {
      for (const record of records) {
        if ("refusalTimeMs" in record) {
          this.#store.removeTransaction(record.id, false);
          if (Date.now() - record.refusalTimeMs > REFUSAL_LIFETIME_MS) store.delete(record.id);
        } else if (isMissing(record.id)) missingIds.push(record.id);
      }
    });
    if (missingIds.length === 0) return;
    // Another tab may be adding or removing them.
    await sleep(STORAGE_ROUND_TRIP_MS);
    missingIds = missingIds.filter(isMissing);
    await this.#records.updateRecords((records) => {
      for (const record of records)
        if ("callId" in record && missingIds.includes(record.id))
          this.#store.addTransaction(record.chainId, record.callId, record);
    });
  }
}
