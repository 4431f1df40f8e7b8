/** Sends signed transactions until their outcome is known. Resending the same bytes cannot execute them twice. */

import { ApiError, MeterchainError, UnknownOutcomeError } from "./errors.js";
import type { ErrorBody, Receipt, SignedTransaction, TransactionResult } from "./models.js";
import { isNodeSpecific, type Transport } from "./transport.js";

/** How long one node gets to finalize a transaction before the next one receives it too. */
const FIRST_WAIT_MS = 1_000;
/** The wait grows to this, so that a backlog causes few copies. */
const MAX_WAIT_MS = 4_000;

/** The transactions whose outcome an earlier call has left unknown. */
const undecidedTransactions = new WeakSet<SignedTransaction>();

/** A node that started from a snapshot knows that an earlier transaction is final, but lacks its receipt. */
type SubmissionResult = TransactionResult | { status: "final"; error: ErrorBody };

interface Submission {
  transaction: SignedTransaction;
  /** Whether some node may hold the transaction. If so, another node's refusal decides nothing. */
  mayBePending: boolean;
  lastError?: MeterchainError;
  result?: Receipt | MeterchainError;
}

/** Returns a receipt or an error for each of `transactions`, in order. */
export async function submitUntilDecided(
  transport: Transport,
  transactions: readonly SignedTransaction[],
  timeoutMs: number,
): Promise<(Receipt | MeterchainError)[]> {
  const deadline = performance.now() + timeoutMs;
  const submissions: Submission[] = transactions.map((transaction) => ({
    transaction,
    mayBePending: undecidedTransactions.has(transaction),
  }));
  let undecided = submissions;
  for (let attemptCount = 1; undecided.length > 0; attemptCount++) {
    const node = transport.getCurrentNode();
    const waitMs = Math.ceil(
      Math.max(0, Math.min(FIRST_WAIT_MS * attemptCount, MAX_WAIT_MS, deadline - performance.now())),
    );
    const startTime = performance.now();
    await submitToNode(transport, node, undecided, waitMs);
    undecided = undecided.filter((submission) => !submission.result);
    if (undecided.length === 0) break;
    transport.skipNode(node);
    if (performance.now() >= deadline) break;
    if (performance.now() - startTime < waitMs / 2) await transport.waitBeforeRetry(attemptCount);
  }
  for (const { transaction, mayBePending } of undecided) {
    if (mayBePending) undecidedTransactions.add(transaction);
  }
  return submissions.map(
    ({ transaction, mayBePending, lastError, result }) =>
      result ??
      (lastError && !mayBePending ? lastError : new UnknownOutcomeError(transaction, { cause: lastError })),
  );
}

async function submitToNode(
  transport: Transport,
  node: URL,
  submissions: Submission[],
  waitMs: number,
): Promise<void> {
  let results: SubmissionResult[] | undefined;
  try {
    ({ results } = await transport.requestJson<{ results?: SubmissionResult[] }>(node, {
      path: "v1/transactions",
      query: { wait: "final", timeout_ms: waitMs },
      body: { transactions: submissions.map((submission) => submission.transaction.transaction) },
      waitMs,
    }));
  } catch (error) {
    if (!(error instanceof MeterchainError)) throw error;
    for (const submission of submissions) recordError(submission, error);
    return;
  }
  for (const [index, submission] of submissions.entries()) {
    const result = results?.[index];
    if (result && "error" in result) {
      recordError(submission, new ApiError(result.error));
    } else if (result?.status === "final") {
      transport.requireHeight(result.receipt.height);
      submission.result = result.receipt;
    } else if (result?.status === "expired") {
      const message = `transaction ${result.id} expired without being executed`;
      submission.result = new MeterchainError("expired", message, { cause: submission.lastError });
    } else {
      submission.mayBePending = true;
    }
  }
}

function recordError(submission: Submission, error: MeterchainError): void {
  submission.lastError = error;
  // The refusal `expired`, unlike the status, does not rule out a block that holds the transaction.
  submission.mayBePending ||= ["unreachable", "internal_error", "history_unavailable", "expired"].includes(
    error.code,
  );
  if (!submission.mayBePending && !isNodeSpecific(error)) submission.result = submission.lastError;
}
