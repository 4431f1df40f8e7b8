/** Stores each signed transaction until its outcome is known, so that a reload or a second tab never repeats it. */

import { equalBytes } from "@noble/curves/utils.js";

import { type MeterchainError, PendingTransactionError } from "./errors.js";
import type { Receipt, SignedTransaction } from "./models.js";
import { pollSubmission, Submission, submitUntilDecided } from "./submission.js";
import { decodeTransaction, type Transaction } from "./transaction.js";
import type { Transport } from "./transport.js";

/**
 * Tabs share storage without a lock, because plain-HTTP pages have no Web Locks. So the tab that has
 * stored a transaction treats a refusal as final only for this long, and other tabs wait for twice as
 * long before they resend it. Otherwise one tab could report a refusal while another's copy executes.
 */
const EXCLUSIVE_MS = 3_000;
const POLL_INTERVAL_MS = 1_000;
const RESEND_TIMEOUT_MS = 4_000;

type Intent = Pick<Transaction, "sender" | "contract" | "action" | "args">;
type Outcome = Receipt | MeterchainError;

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
   * Receives a final receipt, whatever its outcome, or an error, before the transaction leaves that list.
   * An `UnknownOutcomeError` means that it cannot execute any more, and that every node has pruned its history.
   */
  onSettled?: (transaction: PendingTransaction, outcome: Outcome) => void;
}

export class Outbox {
  readonly #transport: Transport;
  /** Has one entry per transaction, so that tabs never overwrite each other's. */
  readonly #storage: Record<string, unknown>;
  readonly #exclusiveMs: number;
  /** The ids that a call of `storeAndSubmit` is waiting for. */
  readonly #awaitedIds = new Set<string>();
  /** Called after each change that this client makes, with the id and the outcome of a removed transaction. */
  readonly #listeners = new Set<(id?: string, outcome?: Outcome) => void>();

  constructor(transport: Transport, storage = findLocalStorage()) {
    this.#transport = transport;
    this.#storage = storage ?? {};
    this.#exclusiveMs = storage ? EXCLUSIVE_MS : Infinity;
  }

  /**
   * Throws if an identical transaction is stored that no call is waiting for. One that turns out to be
   * decided is removed, but still throws if it was executed, because the caller may not know that.
   */
  async collectDuplicates(chainId: string, intent: Intent): Promise<void> {
    for (const duplicate of this.#listDuplicates(chainId, intent)) {
      const submission = new Submission(duplicate);
      await pollSubmission(this.#transport, submission, 0);
      this.#finishSubmission(submission);
      const { result } = submission;
      const isRepeatable =
        result && ("outcome" in result ? result.outcome !== "executed" : result.code === "expired");
      if (!isRepeatable) throw new PendingTransactionError(duplicate);
    }
  }

  /** This client's watchers get no outcome for which `isReplaced` is true, because the caller signs a replacement. */
  async storeAndSubmit(
    chainId: string,
    transaction: SignedTransaction,
    timeoutMs: number,
    isReplaced?: (outcome: Outcome) => boolean,
  ): Promise<Outcome> {
    // Another tab may have stored one during the signing.
    const [duplicate] = this.#listDuplicates(chainId, decodeTransaction(transaction));
    if (duplicate) throw new PendingTransactionError(duplicate);
    const submission = new Submission(transaction, this.#exclusiveMs, isReplaced);
    this.#storage[getStorageKey(transaction.id)] = `${chainId} ${transaction.transaction}`;
    this.#awaitedIds.add(transaction.id);
    this.#notifyListeners();
    try {
      await submitUntilDecided(this.#transport, [submission], timeoutMs);
    } finally {
      this.#awaitedIds.delete(transaction.id);
    }
    const outcome = submission.getOutcome();
    this.#finishSubmission(submission, isReplaced?.(outcome));
    return outcome;
  }

  async submitBatch(transactions: readonly SignedTransaction[], timeoutMs: number): Promise<Outcome[]> {
    const submissions = transactions.map((transaction) => new Submission(transaction));
    await submitUntilDecided(this.#transport, submissions, timeoutMs);
    for (const submission of submissions) this.#finishSubmission(submission);
    return submissions.map((submission) => submission.getOutcome());
  }

  async watchTransactions(chainId: string, watcher: TransactionWatcher): Promise<void> {
    const { sender, contract, signal, onPending, onSettled } = watcher;
    const pending = new Map<string, PendingTransaction>();
    const isActive = () => !signal?.aborted;
    const reportPending = () => {
      callListener(() => onPending?.([...pending.values()]));
    };
    const removeTransaction = (id: string, outcome: Outcome | undefined) => {
      const transaction = pending.get(id);
      if (!transaction || !isActive()) return;
      pending.delete(id);
      if (outcome) callListener(() => onSettled?.(transaction, outcome));
      reportPending();
    };
    const handleChange = (removedId?: string, outcome?: Outcome) => {
      if (removedId !== undefined) removeTransaction(removedId, outcome);
      for (const transaction of this.#listTransactions(chainId, pending)) {
        if (!isActive()) return;
        if ((sender ?? transaction.sender) !== transaction.sender) continue;
        if ((contract ?? transaction.contract) !== transaction.contract) continue;
        pending.set(transaction.id, transaction);
        reportPending();
        void this.#settleTransaction(transaction, () => isActive() && pending.has(transaction.id)).then(
          () => {
            removeTransaction(transaction.id, undefined);
          },
        );
      }
    };
    const rescanStorage = () => {
      handleChange();
    };

    const page = typeof window === "undefined" ? undefined : window;
    page?.addEventListener("storage", rescanStorage);
    this.#listeners.add(handleChange);
    rescanStorage();
    if (pending.size === 0) reportPending();
    while (isActive()) {
      await sleep(POLL_INTERVAL_MS);
      rescanStorage();
    }
    this.#listeners.delete(handleChange);
    page?.removeEventListener("storage", rescanStorage);
  }

  /** Returns once `transaction` is decided, another tab has removed it, or `shouldContinue` is false. */
  async #settleTransaction(transaction: SignedTransaction, shouldContinue: () => boolean): Promise<void> {
    const submission = new Submission(transaction);
    const resendTime = performance.now() + (this.#exclusiveMs === Infinity ? 0 : 2 * this.#exclusiveMs);
    while (shouldContinue()) {
      const interval = sleep(POLL_INTERVAL_MS);
      if (!this.#awaitedIds.has(transaction.id)) {
        const isStored = getStorageKey(transaction.id) in this.#storage;
        if (isStored && performance.now() >= resendTime)
          await submitUntilDecided(this.#transport, [submission], RESEND_TIMEOUT_MS);
        else await pollSubmission(this.#transport, submission, POLL_INTERVAL_MS);
        this.#finishSubmission(submission);
        if (submission.result || !isStored) return;
      }
      await interval;
    }
  }

  #finishSubmission({ transaction: { id }, result }: Submission, isReplaced = false): void {
    if (!result) return;
    Reflect.deleteProperty(this.#storage, getStorageKey(id));
    this.#notifyListeners(id, isReplaced ? undefined : result);
  }

  #notifyListeners(removedId?: string, outcome?: Outcome): void {
    for (const listener of this.#listeners) listener(removedId, outcome);
  }

  #listDuplicates(chainId: string, { sender, contract, action, args }: Intent): PendingTransaction[] {
    return this.#listTransactions(chainId, this.#awaitedIds).filter(
      (stored) =>
        stored.sender === sender &&
        stored.contract === contract &&
        stored.action === action &&
        equalBytes(stored.args, args),
    );
  }

  #listTransactions(chainId: string, excludedIds: { has: (id: string) => boolean }): PendingTransaction[] {
    const prefix = getStorageKey("");
    return Object.keys(this.#storage).flatMap((key) => {
      const id = key.slice(prefix.length);
      if (!key.startsWith(prefix) || excludedIds.has(id)) return [];
      const [storedChainId, transaction = ""] = String(this.#storage[key]).split(" ");
      if (storedChainId !== chainId) return [];
      const { sender, contract, action, args } = decodeTransaction({ transaction });
      return [{ id, transaction, sender, contract, action, args }];
    });
  }
}

function getStorageKey(id: string): string {
  return `meterchain/pending/${id}`;
}

function findLocalStorage(): Record<string, unknown> | undefined {
  try {
    return window.localStorage;
  } catch {
    // There is no page, or the browser denies it storage.
    return undefined;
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

function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}
