/** Finds the outcome of a transaction that another call has stored: in another tab, or before a reload. */

import { ApiError, type MeterchainError, UnknownOutcomeError } from "../errors.js";
import type { Receipt, SignedTransaction } from "../models.js";
import { pollSubmission, type Submission, submitUntilDecided } from "../submission.js";
import { sleep } from "../timers.js";
import type { Transport } from "../transport.js";
import type { StoredCall } from "./call-records.js";
import type { CallStore } from "./call-store.js";

export const POLL_INTERVAL_MS = 1_000;
/** Leaves the call time to report the refusal of its sole copy. A page of release 0.4.0 relies on this much. */
const RESEND_DELAY_MS = 3_000;
/** A tab that has not replaced its failed transaction after this long may be closed or frozen, and loses that right. */
const REPLACEMENT_TIMEOUT_MS = 5_000;
const REPLACEMENT_POLL_INTERVAL_MS = 100;

export type Outcome = Receipt | MeterchainError;

/** The `performance.now()` from which each transaction that was found in a storage may be sent, if it is still there. */
const resendTimes = new WeakMap<SignedTransaction, number>();

/** Returns a copy of `transaction` that is sent only while it is stored, since its call may report it as refused. */
export function markAsFound(
  { id, transaction }: SignedTransaction,
  delayMs = RESEND_DELAY_MS,
): SignedTransaction {
  const copy = { id, transaction };
  resendTimes.set(copy, performance.now() + delayMs);
  return copy;
}

export function isFound(transaction: SignedTransaction): boolean {
  return resendTimes.has(transaction);
}

export function mayHaveExecuted(outcome: Outcome): boolean {
  return "outcome" in outcome ? outcome.outcome === "executed" : outcome instanceof UnknownOutcomeError;
}

export class Collector {
  readonly #transport: Transport;
  readonly #calls: CallStore;

  constructor(transport: Transport, calls: CallStore) {
    this.#transport = transport;
    this.#calls = calls;
  }

  /** Like {@link markAsFound}. An ended call of this client needs no delay. */
  createCopy({ callId, transaction }: StoredCall): SignedTransaction {
    const hasEnded = this.#calls.isOwnCall(callId) && !this.#calls.isRunning(callId);
    return markAsFound(transaction, hasEnded ? 0 : RESEND_DELAY_MS);
  }

  /**
   * Sends `submission` for up to `timeoutMs` if that is allowed, and otherwise asks once for its outcome. Returns its
   * call as stored before that, whose reported refusal is the result unless a block has decided otherwise.
   */
  async advanceSubmission(submission: Submission, timeoutMs: number): Promise<StoredCall | undefined> {
    const { transaction } = submission;
    const call = (await this.#calls.readSnapshot()).calls.get(transaction.id);
    const isDue = performance.now() >= (resendTimes.get(transaction) ?? 0);
    if (call && !call.refusal && isDue && (call.isShared ?? (await this.#calls.shareCall(call))))
      await submitUntilDecided(this.#transport, [submission], timeoutMs);
    else await pollSubmission(this.#transport, submission, POLL_INTERVAL_MS);
    return call;
  }

  /** Returns the replacement of `submission`, or else its call. If it has failed, no replacement can follow after that. */
  async waitForReplacement(
    { transaction: { id }, result }: Submission,
    timeoutMs = REPLACEMENT_TIMEOUT_MS,
  ): Promise<{ replacement?: SignedTransaction; call?: StoredCall | undefined }> {
    const deadline = performance.now() + timeoutMs;
    for (;;) {
      const { calls, findReplacement } = await this.#calls.readSnapshot();
      const [call, replacement] = [calls.get(id), findReplacement(id)];
      if (replacement) return { replacement: markAsFound(replacement) };
      if (!call?.mayBeReplaced || !result || mayHaveExecuted(result)) return { call };
      if (performance.now() < deadline) await sleep(REPLACEMENT_POLL_INTERVAL_MS);
      else await this.#calls.updateCall(call, { mayBeReplaced: false });
    }
  }
}

export function findRefusal(call: StoredCall | undefined): ApiError | undefined {
  return call?.refusal && new ApiError(call.refusal);
}
