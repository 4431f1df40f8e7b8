/** Stores each signed transaction until its outcome is known, so that a reload or a second tab never repeats it. */

import {
  ApiError,
  ExecutionError,
  MeterchainError,
  PendingTransactionError,
  UnknownOutcomeError,
} from "./errors.js";
import type { Receipt, SignedTransaction } from "./models.js";
import { OutboxBackup } from "./outbox-backup.js";
import { pollSubmission, Submission, type SubmissionOptions, submitUntilDecided } from "./submission.js";
import { TabClaims } from "./tab-claims.js";
import { sleep } from "./timers.js";
import {
  hashIntent,
  type Intent,
  type PendingTransaction,
  STORAGE_ROUND_TRIP_MS,
  TransactionStore,
} from "./transaction-store.js";
import type { Transport } from "./transport.js";

/**
 * The tab that has stored a transaction counts its own copy as the only one for this long, and whoever finds it
 * in the storage waits twice as long before sending it. Otherwise one tab could report a refusal while another's copy executes.
 */
const EXCLUSIVE_MS = 3_000;
const POLL_INTERVAL_MS = 1_000;
const RESEND_TIMEOUT_MS = 4_000;
/** A tab that has not replaced its failed transaction after this long may be closed or frozen, and loses that right. */
const REPLACEMENT_TIMEOUT_MS = 5_000;
const STORAGE_POLL_INTERVAL_MS = 100;
/** Browsers round `Date.now()` and `performance.now()` to this. */
const CLOCK_RESOLUTION_MS = 1;

type Outcome = Receipt | MeterchainError;

/** The `performance.now()` from which each transaction that was found in a storage may be sent, if it is still there. */
const resendTimes = new WeakMap<SignedTransaction, number>();

/**
 * Stores and submits a transaction. Watchers get no outcome for which `isReplaced` is true, because a replacement
 * follows. A transaction without `isReplaced` is never replaced.
 */
export type Submitter = (
  transaction: SignedTransaction,
  options: SubmissionOptions & { timeoutMs: number; isReplaced: ((outcome: Outcome) => boolean) | undefined },
) => Promise<Outcome>;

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
  readonly #store: TransactionStore;
  readonly #claims: TabClaims | undefined;
  readonly #backup: OutboxBackup | undefined;
  /** The ids that a call is waiting for. */
  readonly #awaitedIds = new Set<string>();
  /** The transactions that this client has stored. */
  readonly #ownTransactions = new WeakSet<SignedTransaction>();
  /** Called after each change that this client makes, with the id and the outcome of a removed transaction. */
  readonly #listeners = new Set<(id?: string, outcome?: Outcome) => void>();

  constructor(transport: Transport, storage = findLocalStorage()) {
    this.#transport = transport;
    this.#store = new TransactionStore(storage);
    if (!storage || storage !== findLocalStorage()) return;
    this.#claims = new TabClaims();
    this.#backup = new OutboxBackup(this.#store, this.#claims);
  }

  /**
   * Runs `call`, which signs transactions for `intent`. Throws instead of sending one if an identical transaction,
   * which no call of this client was waiting for, has been undecided at any time since the start.
   */
  async runCall<T>(
    intent: Intent,
    getChainId: () => Promise<string>,
    call: (chainId: string, submit: Submitter) => Promise<T>,
  ): Promise<T> {
    const intentHash = hashIntent(intent);
    const callId = this.#store.registerCall(intentHash);
    const getStartTimeMs = recordStartTime();
    try {
      const chainId = await getChainId();
      // A watcher of this client could remove a stored duplicate during the read of the backup.
      const listed = this.#listDuplicates(chainId, intentHash);
      const isRestored = !this.#backup || (await this.#backup.restoreTransactions());
      // A crash can bring back an entry whose outcome was collected before this call.
      const uncollected = listed.filter(({ id }) => !this.#backup?.isRemovedBefore(id, getStartTimeMs()));
      await this.#collectDuplicates([...uncollected, ...this.#listDuplicates(chainId, intentHash)]);
      if (!isRestored) throw createStorageError("read");
      let replaced: { id: string; outcome: Outcome } | undefined;
      let hasSubmitted = false;
      const findDuplicate = () =>
        this.#listDuplicates(chainId, intentHash)[0] ?? this.#store.findFinishedDuplicate(chainId, callId);
      return await call(chainId, async (transaction, options) => {
        const { clientId } = this.#store;
        const claimed = await this.#claims?.acquireClaim({ ...transaction, intentHash, clientId });
        hasSubmitted = true;
        const duplicate = findDuplicate() ?? claimed;
        let error: Error | undefined;
        if (duplicate) error = new PendingTransactionError(this.#scheduleResend(duplicate));
        // Another client has reported that failure as the outcome of this call.
        else if (replaced && !this.#store.mayReplace(callId, replaced.id))
          error =
            "outcome" in replaced.outcome ? new ExecutionError(replaced.outcome, true) : replaced.outcome;
        if (error) {
          void this.#claims?.releaseClaim(transaction.id);
          throw error;
        }
        if (replaced) this.#store.addReplacement(replaced.id, transaction);
        if (options.isReplaced) this.#store.markAsReplaceable(callId, transaction.id);
        const outcome = await this.#storeAndSubmit(chainId, callId, transaction, options);
        replaced = { id: transaction.id, outcome };
        return outcome;
      }).catch((error: unknown) => {
        // The duplicate may have caused the error, after which the caller would count another call as safe.
        const duplicate = hasSubmitted ? undefined : findDuplicate();
        throw duplicate ? new PendingTransactionError(this.#scheduleResend(duplicate)) : error;
      });
    } finally {
      this.#store.removeCall(callId);
    }
  }

  /** A duplicate that turns out to be decided is removed, but still throws if it was executed, because the caller may not know that. */
  async #collectDuplicates(duplicates: PendingTransaction[]): Promise<void> {
    for (const duplicate of new Map(duplicates.map((entry) => [entry.id, entry])).values()) {
      const submission = new Submission(duplicate);
      await pollSubmission(this.#transport, submission, 0);
      await this.#finishSubmission(submission);
      if (mayHaveExecuted(submission.getOutcome()))
        throw new PendingTransactionError(this.#scheduleResend(duplicate));
    }
  }

  async #storeAndSubmit(
    chainId: string,
    callId: string,
    ...[transaction, options]: Parameters<Submitter>
  ): Promise<Outcome> {
    const submission = new Submission(transaction, { ...options, exclusiveMs: EXCLUSIVE_MS });
    this.#store.addTransaction(chainId, callId, transaction);
    this.#ownTransactions.add(transaction);
    this.#awaitedIds.add(transaction.id);
    this.#notifyListeners();
    try {
      if (await this.#writeBackup(chainId, callId, submission, options.timeoutMs))
        await submitUntilDecided(this.#transport, [submission], options.timeoutMs);
    } finally {
      this.#awaitedIds.delete(transaction.id);
    }
    const outcome = submission.getOutcome();
    await this.#finishSubmission(submission, options.isReplaced?.(outcome));
    return outcome;
  }

  /**
   * Returns whether `submission` may be sent. A failed write cancels it, or is repeated once other tabs may send it
   * or a crash may restore it.
   */
  async #writeBackup(
    chainId: string,
    callId: string,
    submission: Submission,
    timeoutMs: number,
  ): Promise<boolean> {
    const deadline = performance.now() + timeoutMs;
    let mayBeWritten = false;
    while (this.#backup) {
      const result = await this.#backup.addRecord({ ...submission.transaction, chainId, callId });
      if (result === "written") break;
      mayBeWritten ||= result === "unknown";
      if (!mayBeWritten) submission.cancelIfExclusive(createStorageError("write"));
      if (!submission.result)
        await Promise.all([sleep(POLL_INTERVAL_MS), pollSubmission(this.#transport, submission, 0)]);
      if (submission.result || performance.now() >= deadline) return false;
    }
    return true;
  }

  async submitBatch(transactions: readonly SignedTransaction[], timeoutMs: number): Promise<Outcome[]> {
    const deadline = performance.now() + timeoutMs;
    const submissions = transactions.map((transaction) => new Submission(transaction));
    for (const transaction of transactions)
      if (this.#store.hasTransaction(transaction.id)) this.#scheduleResend(transaction);
    const deferred = new Set(submissions.filter(({ transaction }) => !this.#maySend(transaction)));
    const submitLater = async (submission: Submission) => {
      do {
        const interval = sleep(POLL_INTERVAL_MS);
        await this.#advanceSubmission(submission, deadline - performance.now());
        // A node that has refused a transaction cannot tell from its id that it has expired.
        if (submission.result || this.#store.findReplacement(submission.transaction.id)) return;
        await interval;
      } while (performance.now() < deadline);
    };
    const batch = submissions.filter((submission) => !deferred.has(submission));
    await Promise.all([
      submitUntilDecided(this.#transport, batch, timeoutMs),
      ...[...deferred].map(submitLater),
    ]);
    const collectOutcome = async (submission: Submission): Promise<Outcome[]> => {
      const replacement = await this.#waitForReplacement(submission);
      await this.#finishSubmission(submission, replacement !== undefined);
      if (!replacement) return [submission.getOutcome()];
      return this.submitBatch([this.#scheduleResend(replacement)], deadline - performance.now());
    };
    return (await Promise.all(submissions.map(collectOutcome))).flat();
  }

  /** Returns the replacement of `submission`. If that has failed and there is none, none can follow. */
  async #waitForReplacement({
    transaction: { id },
    result,
  }: Submission): Promise<SignedTransaction | undefined> {
    const deadline = performance.now() + REPLACEMENT_TIMEOUT_MS;
    while (result && !mayHaveExecuted(result) && !this.#store.findReplacement(id)) {
      const callId = this.#store.findReplacingCall(id);
      if (callId === undefined) break;
      const hasTimedOut = performance.now() >= deadline;
      if (hasTimedOut) this.#store.forbidReplacement(callId);
      await sleep(hasTimedOut ? STORAGE_ROUND_TRIP_MS : STORAGE_POLL_INTERVAL_MS);
    }
    return this.#store.findReplacement(id);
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
      for (const transaction of this.#store.listTransactions(chainId, pending)) {
        if (!isActive()) return;
        if (this.#store.isPruned(transaction.id)) continue;
        if ((sender ?? transaction.sender) !== transaction.sender) continue;
        if ((contract ?? transaction.contract) !== transaction.contract) continue;
        pending.set(transaction.id, this.#scheduleResend(transaction));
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

    let isRestored = !this.#backup || (await this.#backup.restoreTransactions());
    const page = typeof window === "undefined" ? undefined : window;
    page?.addEventListener("storage", rescanStorage);
    this.#listeners.add(handleChange);
    rescanStorage();
    if (pending.size === 0) reportPending();
    while (isActive()) {
      await sleep(POLL_INTERVAL_MS);
      isRestored ||= (await this.#backup?.restoreTransactions()) ?? true;
      rescanStorage();
    }
    this.#listeners.delete(handleChange);
    page?.removeEventListener("storage", rescanStorage);
  }

  /** Returns once `transaction` is decided, another tab has removed it, or `shouldContinue` is false. */
  async #settleTransaction(transaction: SignedTransaction, shouldContinue: () => boolean): Promise<void> {
    const submission = new Submission(transaction);
    while (shouldContinue()) {
      const interval = sleep(POLL_INTERVAL_MS);
      if (!this.#awaitedIds.has(transaction.id)) {
        const isStored = this.#store.hasTransaction(transaction.id);
        await this.#advanceSubmission(submission, RESEND_TIMEOUT_MS);
        const isReplaced = (await this.#waitForReplacement(submission)) !== undefined;
        // An aborted watcher reports no outcome, so the transaction must stay stored.
        if (!shouldContinue()) return;
        if (submission.result instanceof UnknownOutcomeError) {
          // It stays stored, so that the next identical call learns of it.
          this.#store.markAsPruned(transaction.id);
          this.#notifyListeners(transaction.id, submission.result);
        } else await this.#finishSubmission(submission, isReplaced);
        // Another tab has removed it. If a current node does not know it, that was after a refusal.
        if (submission.result || (!isStored && submission.isUnknownToNode)) return;
      }
      await interval;
    }
  }

  /** Sends `submission` for up to `timeoutMs` if that is allowed, and otherwise asks once for its outcome. */
  async #advanceSubmission(submission: Submission, timeoutMs: number): Promise<void> {
    if (this.#maySend(submission.transaction))
      await submitUntilDecided(this.#transport, [submission], timeoutMs);
    else await pollSubmission(this.#transport, submission, POLL_INTERVAL_MS);
  }

  /** Records that `transaction` was found in the storage, and returns it. */
  #scheduleResend<T extends SignedTransaction>(transaction: T): T {
    const { id } = transaction;
    const hasCallEnded = this.#store.isOwnTransaction(id) && !this.#awaitedIds.has(id);
    if (!resendTimes.has(transaction))
      resendTimes.set(transaction, performance.now() + (hasCallEnded ? 0 : 2 * EXCLUSIVE_MS));
    return transaction;
  }

  /** A transaction that has left the storage may have been reported as refused, so it is never sent again. */
  #maySend(transaction: SignedTransaction): boolean {
    const resendTime = resendTimes.get(transaction);
    return (
      resendTime === undefined ||
      (performance.now() >= resendTime && this.#store.hasTransaction(transaction.id))
    );
  }

  async #finishSubmission({ transaction, result }: Submission, isReplaced = false): Promise<void> {
    if (!result) return;
    const { id } = transaction;
    const isStored = this.#store.hasTransaction(id);
    if (isStored) this.#store.removeTransaction(id, mayHaveExecuted(result));
    // A client of release 0.3.0 removes an entry without its claim and its backup.
    if (isStored || this.#ownTransactions.has(transaction) || resendTimes.has(transaction)) {
      const removal = this.#backup?.removeRecord(id);
      // A refused transaction could still run after a crash. An executed one would be paid again after a reload during this wait.
      const isRefused = result instanceof ApiError || ("code" in result && result.code === "storage_failed");
      if (removal && isRefused) await removal;
    }
    this.#notifyListeners(id, isReplaced ? undefined : result);
  }

  #notifyListeners(removedId?: string, outcome?: Outcome): void {
    for (const listener of this.#listeners) listener(removedId, outcome);
  }

  #listDuplicates(chainId: string, intentHash: string): PendingTransaction[] {
    return this.#store
      .listTransactions(chainId, this.#awaitedIds)
      .filter((stored) => hashIntent(stored) === intentHash);
  }
}

/** Returns a function that gives the present `Date.now()`, less any later step back of that clock. */
function recordStartTime(): () => number {
  const [timeMs, monotonicTimeMs] = [Date.now(), performance.now()];
  return () => Math.min(timeMs, Date.now() - (performance.now() - monotonicTimeMs) - 2 * CLOCK_RESOLUTION_MS);
}

function createStorageError(operation: "read" | "write"): MeterchainError {
  const message = `the call was not sent, because a ${operation} of its backup in IndexedDB failed; the disk may be full`;
  return new MeterchainError("storage_failed", message);
}

function mayHaveExecuted(outcome: Outcome): boolean {
  return "outcome" in outcome ? outcome.outcome === "executed" : outcome instanceof UnknownOutcomeError;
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
