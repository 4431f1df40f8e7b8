/**
 * Copies of the undecided transactions that survive a crash of the browser. `localStorage` reaches the disk seconds
 * after a write, whereas an IndexedDB transaction can wait for the disk.
 */

import { IndexedStore, WRITE_RETRY_INTERVAL_MS } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import type { TabClaims } from "./tab-claims.js";
import { sleep } from "./timers.js";
import { STORAGE_ROUND_TRIP_MS, type TransactionStore } from "./transaction-store.js";

/** Twice the longest lifetime of a transaction. */
const REMOVAL_LIFETIME_MS = 600_000;
const PRUNING_INTERVAL_MS = 60_000;
/**
 * `ID` is in `localStorage` from after its entry is added until its removal is recorded. No crash leaves it without
 * the entry, but a removal does: by release 0.3.0, or by a page whose end has aborted its IndexedDB transactions.
 */
const MARKER_PREFIX = "meterchain/backup/";

interface BackupRecord extends SignedTransaction {
  chainId: string;
  callId: string;
}

interface RemovalRecord {
  id: string;
  removalTimeMs: number;
  /** Present once the removal has been repeated, which renews `removalTimeMs`. */
  firstRemovalTimeMs?: number;
}

type StoredRecord = BackupRecord | RemovalRecord;

export class OutboxBackup {
  readonly #records = new IndexedStore<StoredRecord>("outbox");
  readonly #store: TransactionStore;
  readonly #claims: TabClaims | undefined;
  /** The removals whose write has failed, and is being repeated. */
  readonly #unwrittenRemovals = new Map<string, RemovalRecord>();
  #restoration: Promise<boolean> | undefined;
  #hasReadRecords = false;
  #latestRecords: StoredRecord[] = [];
  #pruningTime = performance.now();

  constructor(store: TransactionStore, claims?: TabClaims) {
    this.#store = store;
    this.#claims = claims;
  }

  /**
   * Writes `record` through to the disk. Its transaction must be in the store already. The result is unknown
   * if the browser closes the database without a commit or an abort.
   */
  async addRecord(record: BackupRecord): Promise<"written" | "failed" | "unknown"> {
    addMarker(record.id);
    let failure: "failed" | "unknown" = "failed";
    const isCommitted = await this.#records.commitRequests((store) => {
      store.put(record);
      failure = "unknown";
      store.transaction.addEventListener("abort", () => (failure = "failed"));
    }, "strict");
    return isCommitted === false ? failure : "written";
  }

  /** Returns whether the latest restoration has read a removal of `id` from before the `Date.now()` of `timeMs`. */
  isRemovedBefore(id: string, timeMs: number): boolean {
    const record = this.#latestRecords.find((other) => other.id === id);
    if (!record || "callId" in record) return false;
    return (record.firstRemovalTimeMs ?? record.removalTimeMs) < timeMs;
  }

  /**
   * Releases the claim of `id`, and records its removal from the store, which a crash can undo. Resolves once that
   * record is on disk, or its first write has failed.
   */
  async removeRecord(id: string): Promise<void> {
    const record = { id, removalTimeMs: Date.now() };
    addMarker(id);
    const release = Promise.resolve(this.#claims?.releaseClaim(id));
    const removeMarker = () =>
      release.then(() => accessLocalStorage((storage) => storage.removeItem(MARKER_PREFIX + id)));
    if (await this.#writeRemoval(record)) void removeMarker();
    else if (!this.#unwrittenRemovals.has(id)) void this.#repeatRemoval(record).then(removeMarker);
    if (performance.now() - this.#pruningTime < PRUNING_INTERVAL_MS) return;
    this.#pruningTime = performance.now();
    void this.#records.readRecords().then((records) => this.#applyRemovals(records));
  }

  /** Returns false if the write fails. */
  async #writeRemoval(record: RemovalRecord): Promise<boolean> {
    return (await this.#records.commitRequests((store) => store.put(record), "strict")) !== false;
  }

  /** Repeats a failed write until it succeeds. On a full disk, the marker may never reach the disk either. */
  async #repeatRemoval(record: RemovalRecord): Promise<void> {
    const { id, removalTimeMs: firstRemovalTimeMs } = record;
    this.#unwrittenRemovals.set(id, record);
    do await sleep(WRITE_RETRY_INTERVAL_MS);
    while (!(await this.#writeRemoval({ id, removalTimeMs: Date.now(), firstRemovalTimeMs })));
    this.#unwrittenRemovals.delete(id);
  }

  /** Applies each record of a removal in `records`. */
  async #applyRemovals(records: StoredRecord[] = []): Promise<void> {
    await this.#records.commitRequests((store) => {
      for (const record of records) if ("removalTimeMs" in record) this.#applyRemoval(record, store);
    });
  }

  /** Repeats a removal that the store has lost, or else deletes its record after `REMOVAL_LIFETIME_MS`. */
  #applyRemoval(record: RemovalRecord, records: IDBObjectStore): void {
    const { id, removalTimeMs, firstRemovalTimeMs = removalTimeMs } = record;
    if (this.#store.hasTransaction(id)) {
      this.#store.removeTransaction(id, false);
      records.put({ id, removalTimeMs: Date.now(), firstRemovalTimeMs });
    } else if (Date.now() - removalTimeMs > REMOVAL_LIFETIME_MS) records.delete(id);
  }

  /**
   * Repeats the changes that the store has lost, or resolves to false if the backup is unreadable. A page can outlive
   * the process that holds `localStorage`, so each call reads the backup again.
   */
  restoreTransactions(): Promise<boolean> {
    return (this.#restoration ??= this.#restoreMissingTransactions().finally(
      () => (this.#restoration = undefined),
    ));
  }

  async #restoreMissingTransactions(): Promise<boolean> {
    const isStored = (id: string) => this.#store.hasTransaction(id);
    const isMissing = (id: string) => !isStored(id) && !hasMarker(id);
    if (!this.#hasReadRecords)
      await Promise.all(
        listMarkedIds()
          .filter((id) => !isStored(id))
          .map((id) => this.removeRecord(id)),
      );
    let records = await this.#records.readRecords();
    if (!records) return false;
    records = records.map((record) => this.#unwrittenRemovals.get(record.id) ?? record);
    this.#latestRecords = records;
    let missingIds = records
      .filter((record) => "callId" in record && isMissing(record.id))
      .map(({ id }) => id);
    if (!this.#hasReadRecords || records.some((record) => "removalTimeMs" in record && isStored(record.id)))
      await this.#applyRemovals(records);
    this.#hasReadRecords = true;
    if (missingIds.length === 0) return true;
    // Another tab may be adding or removing them.
    await sleep(STORAGE_ROUND_TRIP_MS);
    missingIds = missingIds.filter(isMissing);
    records = await this.#records.readRecords();
    for (const record of records ?? [])
      if ("callId" in record && missingIds.includes(record.id) && isMissing(record.id)) {
        this.#store.addTransaction(record.chainId, record.callId, record);
        addMarker(record.id);
      }
    return records !== undefined;
  }
}

function hasMarker(id: string): boolean {
  return accessLocalStorage((storage) => MARKER_PREFIX + id in storage) ?? false;
}

function addMarker(id: string): void {
  accessLocalStorage((storage) => storage.setItem(MARKER_PREFIX + id, ""));
}

function listMarkedIds(): string[] {
  const keys = accessLocalStorage((storage) => Object.keys(storage)) ?? [];
  return keys.filter((key) => key.startsWith(MARKER_PREFIX)).map((key) => key.slice(MARKER_PREFIX.length));
}

function accessLocalStorage<T>(access: (storage: Storage) => T): T | undefined {
  try {
    return access(window.localStorage);
  } catch {
    // The storage is full, which must not replace the outcome of a transaction.
    return undefined;
  }
}
