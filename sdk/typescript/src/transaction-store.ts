/** The entries that the clients of one storage share. Each has its own key, so that tabs never overwrite each other's. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { removeAccountBase } from "./account.js";
import type { SignedTransaction } from "./models.js";
import { decodeTransaction, type Transaction } from "./transaction.js";

/** `ID` holds `CHAIN_ID TRANSACTION CALL_ID`, and then `pruned` if no node knows its outcome. */
const PENDING_PREFIX = "meterchain/pending/";
/** A call id, `INTENT_HASH/CLIENT_ID/NUMBER`, holds a `Date.now()` of that call, and then the id of a transaction that it may replace. */
const CALL_PREFIX = "meterchain/call/";
/** The same key holds `CHAIN_ID ID TRANSACTION` of another client's identical transaction that ended during the call. */
const DUPLICATE_PREFIX = "meterchain/duplicate/";
/** The id of a replaced transaction holds `TIME ID TRANSACTION` of its replacement. */
const REPLACEMENT_PREFIX = "meterchain/replacement/";
/** An older call belongs to a tab that was closed. */
const MAX_CALL_AGE_MS = 86_400_000;
/** A tenth of the characters that browsers allow in `localStorage`. */
const MAX_REPLACEMENTS_LENGTH = 500_000;
/** Covers the time that a write to `localStorage` takes to reach another tab, and that of its answer. */
export const STORAGE_ROUND_TRIP_MS = 1_000;

export type Intent = Pick<Transaction, "sender" | "contract" | "action" | "args">;

/** A stored transaction and its content. */
export type PendingTransaction = SignedTransaction & Intent;

export function hashIntent(intent: Intent): string {
  const { sender, contract, action } = intent;
  return hex.encode(
    sha256(concatBytes(utf8ToBytes(`${sender} ${contract} ${action} `), removeAccountBase(intent))),
  );
}

export class TransactionStore {
  readonly clientId = hex.encode(randomBytes(8));
  readonly #storage: Record<string, unknown>;
  readonly #isShared: boolean;
  #callCount = 0;

  constructor(storage: Record<string, unknown> | undefined) {
    this.#storage = storage ?? {};
    this.#isShared = storage !== undefined;
  }

  /** Announces a call to the other clients, and returns its id. */
  registerCall(intentHash: string): string {
    const callId = `${intentHash}/${this.clientId}/${this.#callCount++}`;
    if (!this.#isShared) return callId;
    for (const otherId of this.#listIds(CALL_PREFIX))
      if (Date.now() - Number(this.#readFields(CALL_PREFIX + otherId)[0]) > MAX_CALL_AGE_MS)
        this.removeCall(otherId);
    this.#storage[CALL_PREFIX + callId] = String(Date.now());
    return callId;
  }

  removeCall(callId: string): void {
    for (const key of [CALL_PREFIX + callId, DUPLICATE_PREFIX + callId])
      if (key in this.#storage) Reflect.deleteProperty(this.#storage, key);
  }

  /** Returns another client's identical transaction that may have executed, and was removed during the call. */
  findFinishedDuplicate(chainId: string, callId: string): SignedTransaction | undefined {
    const [storedChainId, id, transaction] = this.#readFields(DUPLICATE_PREFIX + callId);
    return storedChainId === chainId && id && transaction ? { id, transaction } : undefined;
  }

  /** Announces that the call may replace the transaction `id`, whose failure is then not the call's outcome. */
  markAsReplaceable(callId: string, id: string): void {
    if (this.#isShared) this.#storage[CALL_PREFIX + callId] = `${Date.now()} ${id}`;
  }

  /** Returns the id of the call that may still replace the transaction `id`. */
  findReplacingCall(id: string): string | undefined {
    return this.#listIds(CALL_PREFIX).find((callId) => this.mayReplace(callId, id));
  }

  forbidReplacement(callId: string): void {
    if (CALL_PREFIX + callId in this.#storage) this.#storage[CALL_PREFIX + callId] = String(Date.now());
  }

  mayReplace(callId: string, id: string): boolean {
    return !this.#isShared || this.#readFields(CALL_PREFIX + callId)[1] === id;
  }

  /** Links `replacedId` to its replacement, and removes the oldest links beyond the limits. */
  addReplacement(replacedId: string, { id, transaction }: SignedTransaction): void {
    if (!this.#isShared) return;
    const links = this.#listIds(REPLACEMENT_PREFIX).map((otherId) => {
      const key = REPLACEMENT_PREFIX + otherId;
      return { key, ageMs: Date.now() - Number(this.#readFields(key)[0]) };
    });
    let totalLength = 0;
    for (const { key, ageMs } of links.sort((left, right) => left.ageMs - right.ageMs)) {
      totalLength += key.length + String(this.#storage[key]).length;
      if (ageMs > MAX_CALL_AGE_MS || totalLength > MAX_REPLACEMENTS_LENGTH)
        Reflect.deleteProperty(this.#storage, key);
    }
    this.#storage[REPLACEMENT_PREFIX + replacedId] = `${Date.now()} ${id} ${transaction}`;
  }

  findReplacement(replacedId: string): SignedTransaction | undefined {
    const [, id, transaction] = this.#readFields(REPLACEMENT_PREFIX + replacedId);
    return id && transaction ? { id, transaction } : undefined;
  }

  addTransaction(chainId: string, callId: string, { id, transaction }: SignedTransaction): void {
    this.#storage[PENDING_PREFIX + id] = `${chainId} ${transaction} ${callId}`;
  }

  hasTransaction(id: string): boolean {
    return PENDING_PREFIX + id in this.#storage;
  }

  isOwnTransaction(id: string): boolean {
    return this.#readEntry(id).clientId === this.clientId;
  }

  isPruned(id: string): boolean {
    return this.#readEntry(id).isPruned;
  }

  markAsPruned(id: string): void {
    const { chainId, transaction, callId } = this.#readEntry(id);
    if (transaction) this.#storage[PENDING_PREFIX + id] = `${chainId} ${transaction} ${callId} pruned`;
  }

  /** With `mayHaveExecuted`, the identical calls that other clients are still preparing learn of the transaction. */
  removeTransaction(id: string, mayHaveExecuted: boolean): void {
    const { chainId, transaction, callId: ownerId, clientId } = this.#readEntry(id);
    if (transaction && mayHaveExecuted && this.#isShared) {
      // Its own call ends with it, also if that tab was closed.
      this.removeCall(ownerId);
      const intentHash = hashIntent(decodeTransaction({ transaction }));
      for (const callId of this.#listIds(CALL_PREFIX))
        if (callId.startsWith(intentHash) && !callId.startsWith(`${intentHash}/${clientId}/`))
          this.#storage[DUPLICATE_PREFIX + callId] = `${chainId} ${id} ${transaction}`;
    }
    Reflect.deleteProperty(this.#storage, PENDING_PREFIX + id);
  }

  listTransactions(chainId: string, excludedIds: { has: (id: string) => boolean }): PendingTransaction[] {
    return this.#listIds(PENDING_PREFIX).flatMap((id) => {
      if (excludedIds.has(id)) return [];
      const { chainId: storedChainId, transaction } = this.#readEntry(id);
      if (storedChainId !== chainId) return [];
      const { sender, contract, action, args } = decodeTransaction({ transaction });
      return [{ id, transaction, sender, contract, action, args }];
    });
  }

  /** An entry of release 0.3.0 or earlier has only the first two fields. */
  #readEntry(id: string) {
    const [chainId = "", transaction = "", callId = "", state] = this.#readFields(PENDING_PREFIX + id);
    return {
      chainId,
      transaction,
      callId,
      clientId: callId.split("/")[1] ?? "",
      isPruned: state === "pruned",
    };
  }

  #readFields(key: string): string[] {
    const value = this.#storage[key];
    return typeof value === "string" ? value.split(" ") : [];
  }

  #listIds(prefix: string): string[] {
    return Object.keys(this.#storage).flatMap((key) =>
      key.startsWith(prefix) ? [key.slice(prefix.length)] : [],
    );
  }
}
