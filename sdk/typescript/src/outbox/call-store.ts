/** One client's access to the records of calls. Each method is one atomic step for all clients of the storage. */

import { randomBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import type { ApiError } from "../errors.js";
import type { SignedTransaction } from "../models.js";
import { type Entries, type EntryStore, ObjectStore, StorageError } from "../storage/entry-store.js";
import { IndexedStore } from "../storage/indexed-store.js";
import { findLocalStorage, readLegacyRecords } from "../storage/legacy-storage.js";
import { raceTimeout, sleep } from "../timers.js";
import { decodeTransaction } from "../transaction.js";
import {
  CALL_PREFIX,
  type CallRecord,
  hashIntent,
  type Intent,
  listCallIds,
  parseCallId,
  readCall,
  readReplacement,
  removeOldRecords,
  type StoredCall,
  type StoredTransaction,
  writeCall,
  writeReplacement,
} from "./call-records.js";
import { BACKUP_NAME, type BackupRecord, importLegacyCalls, isImportedCall } from "./legacy-calls.js";

const DATABASE_NAME = "meterchain-calls";
/** How long an outcome waits for the removal of its record, and the interval between failed removals. */
const REMOVAL_INTERVAL_MS = 1_000;
const CLEANUP_INTERVAL_MS = 60_000;

/** Why a transaction was not stored: an identical one, or another client has reported the failure that it would replace. */
export type Conflict = SignedTransaction | "replacement_forbidden";

export class CallStore {
  readonly #store: EntryStore;
  readonly #legacyEntries: Entries;
  readonly #timeoutMs: number;
  readonly #clientId = hex.encode(randomBytes(8));
  /** The calls of this client that have ended and left their record. Its others are running, or being removed. */
  readonly #endedCallIds = new Set<string>();
  /** The calls whose removal has not been written yet. */
  readonly #removedCallIds = new Set<string>();
  #hasUnreadBackup: boolean;
  #import: Promise<void> | undefined;
  #callCount = 0;
  #cleanupTime = -Infinity;

  constructor(storage: Entries | undefined, timeoutMs: number) {
    const localEntries = findLocalStorage();
    const usesDatabase = typeof document !== "undefined" && (storage ?? localEntries) === localEntries;
    this.#store = usesDatabase ? new IndexedStore(DATABASE_NAME, timeoutMs) : new ObjectStore(storage ?? {});
    this.#legacyEntries = usesDatabase ? localEntries : (storage ?? {});
    this.#hasUnreadBackup = usesDatabase;
    this.#timeoutMs = timeoutMs;
  }

  createCallId(intent: Intent): string {
    return `${hashIntent(intent)}/${this.#clientId}/${this.#callCount++}`;
  }

  /** Returns the stored identical calls. From now on, {@link addTransaction} tells this call of each new one. */
  async registerCall(callId: string): Promise<StoredCall[]> {
    await this.#importLegacyCalls();
    const entries = await this.#store.writeEntry(
      CALL_PREFIX + callId,
      JSON.stringify({ timeMs: Date.now() }),
    );
    return this.#selectCalls(entries, parseCallId(callId).intentHash);
  }

  /** Returns the calls that have a transaction, except the running ones of this client. */
  async listCalls(intent?: Intent): Promise<StoredCall[]> {
    await this.#importLegacyCalls();
    return this.#selectCalls(await this.#store.readEntries(), intent && hashIntent(intent));
  }

  /** Like {@link listCalls}, but a page that has never had a storage has no calls. */
  listCallsIfStored(intent: Intent): Promise<StoredCall[]> {
    return this.listCalls(intent).catch((error: unknown) => {
      if (error instanceof StorageError && error.isDenied && this.#endedCallIds.size === 0) return [];
      throw error;
    });
  }

  /** Returns the calls that have a transaction, the running ones of this client included, and the replacements. */
  async readSnapshot() {
    await this.#importLegacyCalls();
    const entries = await this.#store.readEntries();
    const callIds = listCallIds(entries).filter((callId) => !this.#removedCallIds.has(callId));
    return {
      calls: new Map(readCalls(entries, callIds).map((call) => [call.transaction.id, call])),
      findReplacement: (id: string) => readReplacement(entries, id),
    };
  }

  watchCalls(listener: () => void, signal: AbortSignal): void {
    this.#store.watchEntries(listener, signal);
  }

  isOwnCall(callId: string): boolean {
    return parseCallId(callId).clientId === this.#clientId;
  }

  isRunning(callId: string): boolean {
    return this.isOwnCall(callId) && !this.#endedCallIds.has(callId);
  }

  /** Returns an identical transaction that has been undecided since {@link registerCall}. */
  async findDuplicate(callId: string, chainId: string): Promise<SignedTransaction | undefined> {
    return this.#selectDuplicate(await this.#store.readEntries(), callId, chainId);
  }

  /** Writes the call's transaction through to the disk, in place of a refused one with the same id. */
  addTransaction(
    callId: string,
    transaction: StoredTransaction,
    { mayBeReplaced, replacedId }: { mayBeReplaced: boolean; replacedId: string | undefined },
  ): Promise<Conflict | undefined> {
    return this.#store.updateEntries((entries) => {
      const duplicate = this.#selectDuplicate(entries, callId, transaction.chainId);
      if (duplicate) return duplicate;
      if (replacedId !== undefined && !readCall(entries, callId)?.mayBeReplaced)
        return "replacement_forbidden";
      for (const otherId of listCallIds(entries, parseCallId(callId).intentHash)) {
        if (this.isRunning(otherId)) continue;
        const other = readCall(entries, otherId);
        if (other?.transaction?.id === transaction.id) writeCall(entries, otherId, undefined);
        else if (other && !other.transaction)
          writeCall(entries, otherId, { ...other, duplicate: transaction });
      }
      if (replacedId !== undefined && replacedId !== transaction.id)
        writeReplacement(entries, replacedId, { id: transaction.id, transaction: transaction.transaction });
      if (performance.now() - this.#cleanupTime >= CLEANUP_INTERVAL_MS) {
        this.#cleanupTime = performance.now();
        removeOldRecords(entries);
      }
      writeCall(entries, callId, { timeMs: Date.now(), transaction, mayBeReplaced });
      return undefined;
    });
  }

  /** Removes the call unless anyone else may have sent its transaction. Nobody sends it after that. */
  withdrawCall(callId: string): Promise<boolean> {
    return this.#store.updateEntries((entries) => {
      const record = readCall(entries, callId);
      if (!record || record.isShared) return false;
      writeCall(entries, callId, undefined);
      return true;
    });
  }

  /** Keeps the call from reporting the refusal of its copy as final. Returns false if its transaction must not be sent. */
  async shareCall(call: StoredCall): Promise<boolean> {
    // A page of release 0.4.0 records such a report only in its backup.
    if (isImportedCall(call.callId) && this.#store instanceof IndexedStore) await this.#readLegacyCalls(true);
    return this.updateCall(call, { isShared: true });
  }

  /** Sets `fields` if the call still has the same transaction, and returns whether it has. */
  updateCall({ callId, transaction }: StoredCall, fields: Partial<CallRecord>): Promise<boolean> {
    return this.#store.updateEntries((entries) => {
      const record = readCall(entries, callId);
      if (record?.transaction?.id !== transaction.id) return false;
      writeCall(entries, callId, { ...record, ...fields });
      return true;
    });
  }

  /** Keeps each transaction for a retry. One without a call gets a new record. */
  async addRefusals(
    refusals: { callId: string | undefined; transaction: StoredTransaction; error: ApiError }[],
  ): Promise<void> {
    await this.#store.updateEntries((entries) => {
      for (const { transaction, error, ...call } of refusals) {
        const callId = call.callId ?? this.createCallId(decodeTransaction(transaction));
        const { code, message, retryable, details } = error;
        writeCall(entries, callId, {
          timeMs: Date.now(),
          transaction,
          refusal: { code, message, retryable, details },
        });
        this.markAsEnded(callId);
      }
    });
  }

  /** Makes the record of a call of this client count like another client's. */
  markAsEnded(callId: string): void {
    if (this.isOwnCall(callId)) this.#endedCallIds.add(callId);
  }

  /**
   * Resolves once a reload or a crash of the browser cannot undo the removal, or after `REMOVAL_INTERVAL_MS`. It does
   * not wait for the disk, because a reload during that wait would lose the outcome, and the player would pay again.
   */
  async removeCall(callId: string): Promise<void> {
    const writeRemoval = async () => {
      const key = CALL_PREFIX + callId;
      while (!(await this.#store.writeEntry(key, undefined).catch(() => undefined)))
        await sleep(REMOVAL_INTERVAL_MS);
      this.#removedCallIds.delete(callId);
      this.#store.writeEntry(key, undefined, "strict").catch(() => undefined);
    };
    this.#endedCallIds.delete(callId);
    this.#removedCallIds.add(callId);
    await raceTimeout(writeRemoval(), REMOVAL_INTERVAL_MS);
  }

  /** Removes the record of a call that has stored no transaction. One that remains does no harm. */
  async unregisterCall(callId: string): Promise<void> {
    const removal = this.#store.writeEntry(CALL_PREFIX + callId, undefined).catch(() => undefined);
    await raceTimeout(removal, REMOVAL_INTERVAL_MS);
  }

  #selectCalls(entries: Entries, intentHash: string | undefined): StoredCall[] {
    const callIds = listCallIds(entries, intentHash);
    return readCalls(
      entries,
      callIds.filter((callId) => !this.isRunning(callId) && !this.#removedCallIds.has(callId)),
    );
  }

  #selectDuplicate(entries: Entries, callId: string, chainId: string): SignedTransaction | undefined {
    const calls = this.#selectCalls(entries, parseCallId(callId).intentHash).filter(
      ({ refusal }) => !refusal,
    );
    return [...calls.map(({ transaction }) => transaction), readCall(entries, callId)?.duplicate].find(
      (transaction) => transaction?.chainId === chainId,
    );
  }

  /** A page of an earlier release may still be open and add entries, but only a crash leaves one in the backup alone. */
  #importLegacyCalls(): Promise<void> {
    return (this.#import ??= this.#readLegacyCalls(this.#hasUnreadBackup).finally(
      () => (this.#import = undefined),
    ));
  }

  async #readLegacyCalls(includesBackup: boolean): Promise<void> {
    const backups = includesBackup ? await readLegacyRecords<BackupRecord>(BACKUP_NAME, this.#timeoutMs) : [];
    await importLegacyCalls(this.#store, this.#legacyEntries, backups, this.#timeoutMs);
    this.#hasUnreadBackup = false;
  }
}

function readCalls(entries: Entries, callIds: string[]): StoredCall[] {
  return callIds.flatMap((callId) => {
    const record = readCall(entries, callId);
    return record?.transaction ? [{ ...record, callId, transaction: record.transaction }] : [];
  });
}
