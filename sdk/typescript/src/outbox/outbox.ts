/** Stores each signed transaction until its outcome is known, so that a reload or a second tab never repeats it. */

import { ApiError, ExecutionError, PendingTransactionError, UnknownOutcomeError } from "../errors.js";
import type { SignedTransaction } from "../models.js";
import { type Entries, ignoreStorageError, StorageError } from "../storage/entry-store.js";
import { pollSubmission, Submission, type SubmissionOptions, submitUntilDecided } from "../submission.js";
import { sleep } from "../timers.js";
import { isUnsent } from "../transaction.js";
import type { Transport } from "../transport.js";
import type { Intent, StoredCall } from "./call-records.js";
import { CallStore } from "./call-store.js";
import {
  Collector,
  findRefusal,
  isFound,
  markAsFound,
  mayHaveExecuted,
  type Outcome,
  POLL_INTERVAL_MS,
} from "./collector.js";
import { type TransactionWatcher, Watcher } from "./watcher.js";

/** `retryTimeoutMs` may be 0, and a browser can take seconds to open a database. */
const MIN_STORAGE_TIMEOUT_MS = 5_000;

type SubmitOptions = SubmissionOptions & { timeoutMs: number; mayBeReplaced: boolean };

export interface CallContext {
  chainId: string;
  /** An identical transaction that was reported as refused and may still run. The call must reuse its idempotency key. */
  refusedTransaction: SignedTransaction | undefined;
  /** Stores and submits a transaction. After one with `mayBeReplaced`, the call may submit another. */
  submitTransaction: (transaction: SignedTransaction, options: SubmitOptions) => Promise<Submission>;
}

interface RunningCall {
  callId: string;
  chainId: string;
  /** That of the stored transaction. */
  submission?: Submission;
  retry?: Retry | undefined;
}

/** The exclusive right to sign a copy of a refused transaction. */
interface Retry {
  original: SignedTransaction;
  releaseLock: () => void;
}

export class Outbox {
  readonly #transport: Transport;
  readonly #calls: CallStore;
  readonly #collector: Collector;
  readonly #watchers = new Set<Watcher>();
  /** The refused transactions of which a call may sign a copy, by id. Another call waits to see whether it does. */
  readonly #retryLocks = new Map<string, Promise<void>>();
  /** The refused transactions of which this client has submitted a copy, so that an identical call is no retry. */
  readonly #retriedIds = new Set<string>();
  /** For each running call, the `#retriedIds` of any time since its start, which its list of refusals may still have. */
  readonly #retriedIdSets = new Set<Set<string>>();
  /** The signed copies of refused transactions, by id, which the application has not submitted and may have discarded. */
  readonly #unsubmittedRetries = new Map<string, SignedTransaction>();

  constructor(transport: Transport, storage: Entries | undefined) {
    this.#transport = transport;
    this.#calls = new CallStore(storage, Math.max(MIN_STORAGE_TIMEOUT_MS, transport.retryTimeoutMs));
    this.#collector = new Collector(transport, this.#calls);
  }

  /**
   * Runs `sendCall`, which signs transactions for `intent`. Throws instead of sending one if an identical transaction,
   * which no call of this client was waiting for, has been undecided at any time since the start.
   */
  async runCall<T>(
    intent: Intent,
    getChainId: () => Promise<string>,
    sendCall: (context: CallContext) => Promise<T>,
  ): Promise<T> {
    const call: RunningCall = { callId: this.#calls.createCallId(intent), chainId: "" };
    const retriedIds = this.#trackRetries();
    try {
      const identicalCalls = await this.#calls.registerCall(call.callId);
      const chainId = (call.chainId = await getChainId());
      const storedCalls = identicalCalls.filter(({ transaction }) => transaction.chainId === chainId);
      for (const storedCall of storedCalls)
        if (!storedCall.refusal && !(await this.#collectCall(storedCall)))
          throw new PendingTransactionError(this.#collector.createCopy(storedCall));
      call.retry = await this.#takeRefusal(storedCalls, retriedIds);
      return await sendCall({
        chainId,
        refusedTransaction: call.retry?.original,
        submitTransaction: (transaction, options) => this.#storeAndSubmit(call, transaction, options),
      }).catch(async (error: unknown) => {
        if (call.submission || error instanceof PendingTransactionError) throw error;
        // The duplicate may have caused the error, after which the caller would count another call as safe.
        const duplicate = await this.#calls.findDuplicate(call.callId, chainId).catch(ignoreStorageError);
        throw duplicate ? new PendingTransactionError(markAsFound(duplicate)) : error;
      });
    } finally {
      this.#retriedIdSets.delete(retriedIds);
      if (call.retry) this.#retriedIds.delete(call.retry.original.id);
      call.retry?.releaseLock();
      await this.#endCall(call);
    }
  }

  /** Passes `signCopy` a refused transaction for `intent` that may still run, if any, whose idempotency key it must reuse. */
  async signRetry(
    intent: Intent,
    chainId: string,
    signCopy: (original: SignedTransaction | undefined) => Promise<SignedTransaction>,
  ): Promise<SignedTransaction> {
    const retriedIds = this.#trackRetries();
    let retry;
    try {
      // Without a storage, no refusal is reported before the expiry.
      const calls = await this.#calls.listCallsIfStored(intent);
      retry = await this.#takeRefusal(
        calls.filter(({ transaction }) => transaction.chainId === chainId),
        retriedIds,
      );
      const signed = await signCopy(retry?.original);
      if (retry) this.#unsubmittedRetries.set(retry.original.id, signed);
      return signed;
    } finally {
      this.#retriedIdSets.delete(retriedIds);
      retry?.releaseLock();
    }
  }

  #trackRetries(): Set<string> {
    const retriedIds = new Set(this.#retriedIds);
    this.#retriedIdSets.add(retriedIds);
    return retriedIds;
  }

  #recordRetry(id: string): void {
    for (const retriedIds of [this.#retriedIds, ...this.#retriedIdSets]) retriedIds.add(id);
  }

  /** Throws if every refused transaction has a signed retry that was not submitted, since a new key could pay twice. */
  async #takeRefusal(calls: StoredCall[], retriedIds: Set<string>): Promise<Retry | undefined> {
    for (const call of calls.filter(({ refusal }) => refusal)) {
      const { id } = call.transaction;
      const releaseLock = await this.#acquireRetryLock(id);
      let isTaken = false;
      try {
        if (retriedIds.has(id) || (await this.#collectCall(call, retriedIds))) continue;
        isTaken = !this.#unsubmittedRetries.has(id) && !retriedIds.has(id);
        if (isTaken) return { original: call.transaction, releaseLock };
      } finally {
        if (!isTaken) releaseLock();
      }
    }
    for (const { transaction } of calls) {
      const signedRetry = this.#unsubmittedRetries.get(transaction.id);
      if (signedRetry) throw new PendingTransactionError(signedRetry);
    }
    return undefined;
  }

  /** Returns the function that releases the lock, which may be called repeatedly. */
  async #acquireRetryLock(id: string): Promise<() => void> {
    const previousLock = this.#retryLocks.get(id);
    let releaseLock!: () => void;
    const lock = new Promise<void>((resolve) => (releaseLock = resolve));
    this.#retryLocks.set(id, lock);
    await previousLock;
    return () => {
      if (this.#retryLocks.get(id) === lock) this.#retryLocks.delete(id);
      releaseLock();
    };
  }

  /**
   * Removes `call` if it is decided, and returns whether it is. Throws if it was executed, because the caller may not know
   * that. Its record then stays until the receipt is collected.
   */
  async #collectCall(call: StoredCall, retriedIds?: Set<string>): Promise<boolean> {
    const submission = new Submission(this.#collector.createCopy(call));
    await pollSubmission(this.#transport, submission, 0);
    // The application may have submitted its signed retry during that request.
    if (!submission.result || retriedIds?.has(call.transaction.id)) return false;
    this.#unsubmittedRetries.delete(call.transaction.id);
    if ("outcome" in submission.result && mayHaveExecuted(submission.result))
      throw new PendingTransactionError(submission.transaction);
    const replacement = await this.#finishSubmission(submission, 0);
    if (replacement ?? mayHaveExecuted(submission.result))
      throw new PendingTransactionError(replacement ?? submission.transaction);
    return true;
  }

  async #storeAndSubmit(
    call: RunningCall,
    transaction: SignedTransaction,
    { timeoutMs, mayBeReplaced, ...options }: SubmitOptions,
  ): Promise<Submission> {
    const { callId, chainId, submission: replaced } = call;
    const deadline = performance.now() + timeoutMs;
    const submission = new Submission(transaction, { ...options, retriesWithKey: true });
    const [stored, replacedId] = [{ ...transaction, chainId }, replaced?.transaction.id];
    const conflict = await this.#calls
      .addTransaction(callId, stored, { mayBeReplaced, replacedId })
      .catch((cause: unknown) => {
        if (!(cause instanceof StorageError && cause.mayBeWritten)) throw cause;
        // A watcher may find and send it.
        call.submission = submission;
        throw new UnknownOutcomeError(transaction, { cause });
      });
    if (typeof conflict === "object") throw new PendingTransactionError(markAsFound(conflict));
    if (conflict && replaced) {
      const outcome = replaced.getOutcome();
      throw "outcome" in outcome ? new ExecutionError(outcome, true) : outcome;
    }
    call.submission = submission;
    if (call.retry) this.#recordRetry(call.retry.original.id);
    call.retry?.releaseLock();
    for (const watcher of this.#watchers)
      watcher.addCall({ callId, timeMs: Date.now(), transaction: stored });
    if (replacedId !== undefined && replacedId !== transaction.id) this.#reportOutcome(replacedId, undefined);

    await submitUntilDecided(this.#transport, [submission], timeoutMs);
    if (
      submission.refusalScope === "sole_copy" &&
      !(await this.#calls.withdrawCall(callId).catch(ignoreStorageError))
    ) {
      submission.discardRefusal();
      await submitUntilDecided(this.#transport, [submission], deadline - performance.now());
    }
    return submission;
  }

  async #endCall({ callId, chainId, submission }: RunningCall): Promise<void> {
    if (!submission) return this.#calls.unregisterCall(callId);
    const { transaction, result, refusalScope } = submission;
    if (result instanceof ApiError && refusalScope === "one_copy") {
      // After a failure, the record stays pending, which stops a retry.
      await this.#calls
        .addRefusals([{ callId, transaction: { ...transaction, chainId }, error: result }])
        .catch(ignoreStorageError);
      this.#calls.markAsEnded(callId);
      this.#reportOutcome(transaction.id, result, true);
    } else if (result) {
      const removal = this.#calls.removeCall(callId);
      this.#reportOutcome(transaction.id, result);
      await removal;
    } else this.#calls.markAsEnded(callId);
  }

  async submitBatch(transactions: readonly SignedTransaction[], timeoutMs: number): Promise<Outcome[]> {
    for (const { id } of transactions) if (this.#unsubmittedRetries.delete(id)) this.#recordRetry(id);
    // Each of these can be a refused one, whose key an identical call must not take meanwhile.
    const resentIds = transactions.flatMap((transaction) =>
      isUnsent(transaction) || isFound(transaction) || this.#retriedIds.has(transaction.id)
        ? []
        : [transaction.id],
    );
    for (const id of resentIds) this.#recordRetry(id);
    try {
      return await this.#submitTransactions(transactions, performance.now() + timeoutMs);
    } finally {
      for (const id of resentIds) this.#retriedIds.delete(id);
    }
  }

  async #submitTransactions(
    transactions: readonly SignedTransaction[],
    deadline: number,
  ): Promise<Outcome[]> {
    const storedCalls = transactions.every(isUnsent)
      ? undefined
      : (await this.#calls.readSnapshot().catch(ignoreStorageError))?.calls;
    const submissions = transactions.map((transaction) => {
      const call = storedCalls?.get(transaction.id);
      // Submitting a refused transaction is a retry.
      if (call?.refusal) return new Submission({ ...transaction }, { retriesWithKey: true });
      if (call && !isFound(transaction)) return new Submission(this.#collector.createCopy(call));
      return new Submission(transaction, { retriesWithKey: !isFound(transaction) });
    });
    const batch = submissions.filter(({ transaction }) => !isFound(transaction));
    const batchSubmission = this.#submitOwnBatch(batch, deadline, storedCalls);
    const outcomes = submissions.map(async (submission) => {
      if (isFound(submission.transaction)) return this.#collectOutcome(submission, deadline);
      await batchSubmission;
      return submission.getOutcome();
    });
    return Promise.all(outcomes);
  }

  /** Submits transactions that no call is sending. A refusal that other copies may outlive is stored for the retry. */
  async #submitOwnBatch(
    submissions: Submission[],
    deadline: number,
    storedCalls: Map<string, StoredCall> | undefined,
  ): Promise<void> {
    await submitUntilDecided(this.#transport, submissions, deadline - performance.now());
    const refused = submissions.filter(({ refusalScope }) => refusalScope === "one_copy");
    const refusals = refused.map(({ transaction: { id, transaction }, result }) => ({
      callId: storedCalls?.get(id)?.callId,
      transaction: { id, transaction, chainId: this.#transport.getChainId() ?? "" },
      error: result as ApiError,
    }));
    try {
      if (refusals.length > 0) await this.#calls.addRefusals(refusals);
    } catch (error) {
      ignoreStorageError(error);
      for (const submission of refused) submission.discardRefusal();
      await submitUntilDecided(this.#transport, refused, deadline - performance.now());
    }
    for (const { transaction, result, refusalScope } of submissions) {
      const call = storedCalls?.get(transaction.id);
      if (result) this.#retriedIds.delete(transaction.id);
      if (!call || !result || refusalScope) continue;
      this.#reportOutcome(transaction.id, result);
      await this.#calls.removeCall(call.callId);
    }
  }

  /** Returns the outcome of a transaction that was found in the storage, or that of its replacement. */
  async #collectOutcome(submission: Submission, deadline: number): Promise<Outcome> {
    do {
      const interval = sleep(POLL_INTERVAL_MS);
      try {
        const call = await this.#collector.advanceSubmission(submission, deadline - performance.now());
        // A node that has refused a transaction cannot tell from its id that it has expired, so its replacement counts too.
        const replacement = await this.#finishSubmission(submission);
        if (replacement) return await this.#collectOutcome(new Submission(replacement), deadline);
        const outcome = submission.result ?? findRefusal(call);
        if (outcome) return outcome;
      } catch (error) {
        ignoreStorageError(error);
        if (!submission.result) await pollSubmission(this.#transport, submission, POLL_INTERVAL_MS);
        if (submission.result && mayHaveExecuted(submission.result)) return submission.result;
      }
      await interval;
    } while (performance.now() < deadline);
    // Without the storage, a failure does not rule out a replacement.
    return submission.result ? new UnknownOutcomeError(submission.transaction) : submission.getOutcome();
  }

  /** Returns the replacement of another call's `submission`. Without one, a decided call is removed. */
  async #finishSubmission(
    submission: Submission,
    timeoutMs?: number,
  ): Promise<SignedTransaction | undefined> {
    const { replacement, call } = await this.#collector.waitForReplacement(submission, timeoutMs);
    if (replacement ?? !submission.result) return replacement;
    const removal = call && this.#calls.removeCall(call.callId);
    this.#reportOutcome(submission.transaction.id, submission.result);
    await removal;
    return undefined;
  }

  async watchTransactions(chainId: string, options: TransactionWatcher): Promise<void> {
    const context = {
      calls: this.#calls,
      collector: this.#collector,
      reportOutcome: this.#reportOutcome.bind(this),
    };
    const watcher = new Watcher(context, chainId, options);
    this.#watchers.add(watcher);
    try {
      await watcher.watchTransactions();
    } finally {
      this.#watchers.delete(watcher);
    }
  }

  #reportOutcome(id: string, outcome: Outcome | undefined, mayStillRun = false): void {
    for (const watcher of this.#watchers) watcher.removeTransaction(id, outcome, mayStillRun);
  }
}
