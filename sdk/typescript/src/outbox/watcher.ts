/** Reports the stored transactions of all tabs to the application, and resends each until it is decided. */

import { UnknownOutcomeError } from "../errors.js";
import { listCalls } from "../calls.js";
import type { SignedTransaction } from "../models.js";
import { ignoreStorageError } from "../storage/entry-store.js";
import { Submission } from "../submission.js";
import { sleep } from "../timers.js";
import { decodeTransaction } from "../transaction.js";
import type { Intent, StoredCall } from "./call-records.js";
import type { CallStore } from "./call-store.js";
import { type Collector, findRefusal, type Outcome, POLL_INTERVAL_MS } from "./collector.js";

const RESEND_TIMEOUT_MS = 4_000;

/** A stored transaction and its content. */
export type PendingTransaction = SignedTransaction & Intent;

export interface TransactionWatcher {
  /** Selects the transactions of this account. By default all are reported. */
  sender?: string;
  /** Selects the transactions that call this contract. */
  contract?: string;
  signal?: AbortSignal;
  /** Receives the undecided transactions, at the start and after each change. */
  onPending?: (transactions: PendingTransaction[]) => void;
  /**
   * Receives a final receipt, whatever its outcome, or an error, before the transaction leaves that list. A receipt
   * follows a refusal if another copy has run. An `UnknownOutcomeError` means that the transaction cannot execute any
   * more, and that every node has pruned its history.
   */
  onSettled?: (transaction: PendingTransaction, outcome: Outcome) => void;
}

interface WatchedTransaction {
  callId: string;
  transaction: PendingTransaction;
  /** Whether its refusal has been reported, after which only a receipt is. */
  isRefused: boolean;
}

export interface WatcherContext {
  calls: CallStore;
  collector: Collector;
  /** Tells each watcher of this client the outcome of the transaction `id`. */
  reportOutcome: (id: string, outcome: Outcome | undefined) => void;
}

export class Watcher {
  readonly #context: WatcherContext;
  readonly #chainId: string;
  readonly #options: TransactionWatcher;
  readonly #transactions = new Map<string, WatchedTransaction>();
  /** A running scan may have read these before they were settled. */
  readonly #settledIds = new Set<string>();
  #scan: Promise<void> = Promise.resolve();
  #isScanQueued = false;

  constructor(context: WatcherContext, chainId: string, options: TransactionWatcher) {
    this.#context = context;
    this.#chainId = chainId;
    this.#options = options;
  }

  /** Resolves when the watcher's signal aborts. */
  async watchTransactions(): Promise<void> {
    const controller = new AbortController();
    await this.#queueScan();
    this.#context.calls.watchCalls(() => void this.#queueScan(), controller.signal);
    if (this.#listPending().length === 0) this.#reportPending();
    while (this.#isActive()) {
      await sleep(POLL_INTERVAL_MS);
      await this.#queueScan();
    }
    controller.abort();
  }

  addCall(call: StoredCall): void {
    const { id, chainId } = call.transaction;
    const previous = this.#transactions.get(id);
    const isRefused = call.refusal !== undefined;
    if (chainId !== this.#chainId || call.isPruned || !this.#isActive()) return;
    // A retry has the same id under another call.
    if (previous && (previous.callId === call.callId || isRefused)) return;
    const { sender, contract, action, args, leading_calls } = decodeTransaction(call.transaction);
    const contracts = listCalls({ contract, leading_calls }).map((entry) => entry.contract);
    if (
      (this.#options.sender ?? sender) !== sender ||
      !contracts.includes(this.#options.contract ?? contract)
    )
      return;
    const transaction = Object.assign(this.#context.collector.createCopy(call), {
      sender,
      contract,
      action,
      args,
      ...(leading_calls && { leading_calls }),
    });
    const watched = { callId: call.callId, transaction, isRefused };
    this.#transactions.set(id, watched);
    if (!isRefused) this.#reportPending();
    void this.#settleTransaction(watched);
  }

  /** Reports `outcome`, if any. With `mayStillRun`, the transaction is watched until a block decides it. */
  removeTransaction(id: string, outcome: Outcome | undefined, mayStillRun = false): void {
    const watched = this.#transactions.get(id);
    this.#settledIds.add(id);
    if (!watched || !this.#isActive()) return;
    const wasRefused = watched.isRefused;
    if (mayStillRun) watched.isRefused = true;
    else this.#transactions.delete(id);
    if (outcome && (!wasRefused || "outcome" in outcome))
      callListener(() => this.#options.onSettled?.(watched.transaction, outcome));
    if (!wasRefused) this.#reportPending();
  }

  #queueScan(): Promise<void> {
    if (this.#isScanQueued) return this.#scan;
    this.#isScanQueued = true;
    return (this.#scan = this.#scan.then(async () => {
      this.#isScanQueued = false;
      this.#settledIds.clear();
      const snapshot = await this.#context.calls.readSnapshot().catch(ignoreStorageError);
      for (const [id, call] of snapshot?.calls ?? []) if (!this.#settledIds.has(id)) this.addCall(call);
    }));
  }

  async #settleTransaction(watched: WatchedTransaction): Promise<void> {
    const submission = new Submission(watched.transaction);
    while (this.#isWatched(watched)) {
      const interval = sleep(POLL_INTERVAL_MS);
      if (!this.#context.calls.isRunning(watched.callId))
        await this.#advanceTransaction(watched, submission).catch(ignoreStorageError);
      await interval;
    }
  }

  async #advanceTransaction(watched: WatchedTransaction, submission: Submission): Promise<void> {
    const { calls, collector, reportOutcome } = this.#context;
    const { id } = watched.transaction;
    const previousCall = await collector.advanceSubmission(submission, RESEND_TIMEOUT_MS);
    const { replacement, call } = await collector.waitForReplacement(submission);
    const { result } = submission;
    // It stays stored, so that the next identical call learns of it.
    if (call && result instanceof UnknownOutcomeError) await calls.updateCall(call, { isPruned: true });
    // An aborted watcher reports no outcome, so the transaction must stay stored.
    if (!this.#isWatched(watched)) return;
    if (replacement) this.removeTransaction(id, undefined);
    else if (result) {
      if (call && !(result instanceof UnknownOutcomeError)) void calls.removeCall(call.callId);
      reportOutcome(id, result);
    } else if (call?.refusal) this.removeTransaction(id, findRefusal(call), true);
    // Another tab has removed it. If a current node does not know it, that was after a refusal.
    else if (!previousCall && submission.isUnknownToNode) this.removeTransaction(id, undefined);
  }

  #isActive(): boolean {
    return !this.#options.signal?.aborted;
  }

  #isWatched(watched: WatchedTransaction): boolean {
    return this.#isActive() && this.#transactions.get(watched.transaction.id) === watched;
  }

  #listPending(): PendingTransaction[] {
    return [...this.#transactions.values()].flatMap(({ transaction, isRefused }) =>
      isRefused ? [] : [transaction],
    );
  }

  #reportPending(): void {
    if (this.#isActive()) callListener(() => this.#options.onPending?.(this.#listPending()));
  }
}

/** Reports an exception from `listener` as uncaught, so that it cannot replace the outcome of a transaction. */
function callListener(listener: () => void): void {
  try {
    listener();
  } catch (error) {
    queueMicrotask(() => {
      throw error;
    });
  }
}
