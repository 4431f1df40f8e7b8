/** Sends signed transactions until their outcome is known. Resending the same bytes cannot execute them twice. */

import { base64 } from "@scure/base";

import { ApiError, MeterchainError, UnknownOutcomeError } from "./errors.js";
import { ExhaustedNodes } from "./exhausted-nodes.js";
import type { NodeResult, Receipt, SignedTransaction } from "./models.js";
import type { NodeUrl } from "./node-url.js";
import { OverloadBackoff } from "./overload-backoff.js";
import { findIncarnation, markAsSent } from "./transaction.js";
import { type ApiResponse, isNodeSpecific, type Transport } from "./transport.js";

/** How long one node gets to finalize a transaction before the next one receives it too. */
const FIRST_WAIT_MS = 1_000;
/** The wait grows to this, so that a backlog causes few copies. */
const MAX_WAIT_MS = 4_000;
/** Errors that every node gives for the same bytes in any state, so that no copy of the request admits anything. */
const INVALID_BYTES_CODES = ["malformed", "batch_too_large"];
/** Repeating the request is useless after these. */
const INVALID_REQUEST_CODES = [...INVALID_BYTES_CODES, "request_too_large"];
/** Unlike the status `expired`, these refusals do not rule out a block that holds the transaction. */
const INCONCLUSIVE_REFUSAL_CODES = ["expired", "history_unavailable"];

export interface SubmissionOptions {
  /** Set if the caller ensures that a retry reuses the idempotency key, so that any copy's refusal may be the result. */
  retriesWithKey?: boolean;
  /** Selects the refusals after which the caller would sign a replacement. Without the same key, that must follow the expiry. */
  isReplaceable?: (refusal: ApiError) => boolean;
  onRefusal?: (refusal: ApiError) => void;
}

/**
 * What is known about one transaction. A refusal covers one copy, and browsers and proxies repeat HTTP requests
 * unseen. So it decides only a transaction whose sole copy was one WebSocket message. An idempotency key makes it
 * harmless that another copy may run.
 */
export class Submission {
  readonly transaction: SignedTransaction;
  /** Set once no further attempt can change the outcome or reveal more of it. */
  result: Receipt | MeterchainError | undefined;
  /** Set if `result` is a refusal: either of the sole copy that this submission knows, or while another may still run. */
  refusalScope: "sole_copy" | "one_copy" | undefined;
  /** Whether the latest answer is that of a current node which has not seen the transaction. */
  isUnknownToNode = false;
  /** Whether the latest node has pruned the outcome, and its URL may lead to another node. */
  shouldRetryAtOnce = false;
  /** The pause that the latest node has asked for: 0 if it has taken the transaction, `Infinity` if it has failed without asking. */
  retryAfterMs = 0;
  /** Whether this process has made no copy except that of the running attempt. */
  #isFirstAttempt: boolean;
  #lastError: MeterchainError | undefined;
  #wasAdmitted = false;
  /** Whether an attempt has ended without a refusal, so that its copy may be in a mempool. */
  #mayBeAdmitted = false;
  #options: SubmissionOptions;
  readonly #prunedNodes = new ExhaustedNodes();

  constructor(transaction: SignedTransaction, options: SubmissionOptions = {}) {
    this.#options = options;
    this.transaction = transaction;
    this.#isFirstAttempt = markAsSent(transaction);
  }

  /** Returns the result, or the error that describes an undecided transaction. */
  getOutcome(): Receipt | MeterchainError {
    return this.result ?? new UnknownOutcomeError(this.transaction, { cause: this.#lastError });
  }

  /** `isSingleCopy` is whether nothing between the client and the node can have repeated the attempt. */
  recordResponse(
    transport: Transport,
    node: NodeUrl,
    { body, freshness, freshnessError }: ApiResponse<NodeResult | undefined>,
    isSingleCopy = false,
  ): void {
    const wasFirstAttempt = this.#isFirstAttempt;
    this.#endAttempt();
    this.#mayBeAdmitted ||= !(body && "status" in body && body.status === "refused");
    if (body instanceof ApiError || (body && "error" in body)) {
      const error = body instanceof ApiError ? body : new ApiError(body.error);
      const isRefusal = "status" in body && body.status === "refused" && !freshnessError;
      this.#lastError = body === error ? error : (freshnessError ?? error);
      this.retryAfterMs = Number(error.details.retry_after_ms ?? Infinity);
      if (isRefusal) this.#options.onRefusal?.(error);
      if (error.code === "history_unavailable") this.#recordPrunedNode(transport, node, error);
      const coversAllCopies = (isRefusal && isSingleCopy) || INVALID_BYTES_CODES.includes(error.code);
      // No copy of a transaction that a recovery has abandoned can run.
      if (isRefusal && error.code === "wrong_incarnation" && !error.retryable) this.result = error;
      else if (wasFirstAttempt && coversAllCopies && this.#isReportable(error))
        [this.result, this.refusalScope] = [error, "sole_copy"];
      else if (isRefusal && this.#isSafeToRetry(error))
        [this.result, this.refusalScope] = [error, "one_copy"];
    } else if (body?.status === "final" && freshness?.isStale && !transport.allowStaleReads) {
      // The receipt may be of a branch that a recovery has abandoned.
      this.#lastError = freshnessError;
    } else if (body?.status === "final") {
      transport.requireHeight(body.receipt.height);
      this.result = body.receipt;
    } else if (body?.status === "expired") {
      const cause = this.#lastError;
      const message = `transaction ${body.id} expired without being executed`;
      const wasRefused = !this.#wasAdmitted && cause instanceof ApiError && this.#isReportable(cause);
      this.result = wasRefused ? cause : new MeterchainError("expired", message, { cause });
    } else {
      this.#wasAdmitted ||= body?.status === "pending";
      this.isUnknownToNode = body?.status === "unknown" && !freshnessError;
    }
  }

  /** Continues after a refusal that the caller cannot report. No later one of the same scope is the result. */
  discardRefusal(): void {
    if (this.refusalScope === "one_copy") this.#options = { ...this.#options, retriesWithKey: false };
    this.result = this.refusalScope = undefined;
  }

  /** Records an attempt without an answer. */
  recordError(error: MeterchainError): void {
    this.#endAttempt();
    this.#mayBeAdmitted = true;
    this.retryAfterMs = Infinity;
    this.#lastError = error;
  }

  #endAttempt(): void {
    this.#isFirstAttempt = this.isUnknownToNode = this.shouldRetryAtOnce = false;
    this.retryAfterMs = 0;
  }

  #recordPrunedNode(transport: Transport, node: NodeUrl, cause: ApiError): void {
    this.shouldRetryAtOnce = this.#prunedNodes.recordError(node);
    // The transaction cannot execute any more, but no node can tell whether it has.
    if (this.#prunedNodes.includesAll(transport.listNodes()))
      this.result = new UnknownOutcomeError(this.transaction, { cause });
  }

  /** Returns whether `refusal` is the result although another copy may run. An admitted copy probably will. */
  #isSafeToRetry(refusal: ApiError): boolean {
    const { retriesWithKey = false, isReplaceable } = this.#options;
    // A retry would have the same expiry.
    if (!retriesWithKey || this.#mayBeAdmitted || refusal.code === "expiry_too_far") return false;
    if (findIncarnation(this.transaction) === undefined) return false;
    return (isReplaceable?.(refusal) ?? false) || this.#isReportable(refusal);
  }

  /** Returns whether `refusal` becomes the result once no copy can execute. */
  #isReportable(refusal: ApiError): boolean {
    if (INCONCLUSIVE_REFUSAL_CODES.includes(refusal.code) || this.#options.isReplaceable?.(refusal))
      return false;
    return !isNodeSpecific(refusal);
  }
}

/** Sends `submissions` to one node after another, until each has a result or `timeoutMs` has passed. */
export async function submitUntilDecided(
  transport: Transport,
  submissions: readonly Submission[],
  timeoutMs: number,
): Promise<void> {
  const deadline = performance.now() + timeoutMs;
  const [first] = submissions;
  // A batch is one HTTP request, which a node accepts or refuses as a whole.
  const usesSocket = first !== undefined && submissions.length === 1;
  const wasSent = usesSocket && (await submitOverSocket(transport, first, deadline));
  let undecided = submissions.filter((submission) => !submission.result);
  const backoff = new OverloadBackoff();
  const waitIfOverloaded = () => {
    const retryAfterMs = Math.min(...undecided.map((submission) => submission.retryAfterMs));
    return backoff.waitAfterAttempt(retryAfterMs, transport.listNodes().length, deadline);
  };
  if (wasSent && undecided.length > 0) await waitIfOverloaded();
  for (let attemptCount = 1; undecided.length > 0; attemptCount++) {
    const node = transport.getCurrentNode();
    const waitMs = Math.ceil(
      Math.max(0, Math.min(FIRST_WAIT_MS * attemptCount, MAX_WAIT_MS, deadline - performance.now())),
    );
    const startTime = performance.now();
    const isValidRequest = await submitToNode(transport, node, undecided, waitMs);
    undecided = undecided.filter((submission) => !submission.result);
    if (undecided.length === 0 || !isValidRequest) break;
    transport.skipNode(node);
    if (performance.now() >= deadline) break;
    if (undecided.every((submission) => submission.shouldRetryAtOnce)) continue;
    if (await waitIfOverloaded()) continue;
    if (performance.now() - startTime < waitMs / 2) await transport.waitBeforeRetry(attemptCount);
  }
  await waitForOlderReads(transport, submissions);
}

async function waitForOlderReads(transport: Transport, submissions: readonly Submission[]): Promise<void> {
  for (const { result } of submissions)
    if (result && "outcome" in result) await transport.order.waitForOlderReads(result.height);
}

/**
 * Sends `submission` on the WebSocket, and on each new one after a failure. If a working node leaves it
 * undecided, the connection stays, and the caller sends copies to the other nodes over HTTP. Returns whether a working node had it.
 */
async function submitOverSocket(
  transport: Transport,
  submission: Submission,
  deadline: number,
): Promise<boolean> {
  const { id, transaction } = submission.transaction;
  let bytes;
  try {
    bytes = base64.decode(transaction);
  } catch {
    // The HTTP API describes the error.
    return false;
  }
  while (performance.now() < deadline) {
    const socket = await transport.sockets.getSocket();
    if (!socket) return false;
    const waitMs = Math.min(MAX_WAIT_MS, deadline - performance.now());
    try {
      const body = await socket.submitTransaction(id, bytes, transport.getMinimumHeight(), waitMs);
      // A node serves a WebSocket only while it is current.
      const response = { body, freshness: undefined, freshnessError: undefined };
      submission.recordResponse(transport, socket.node, response, true);
      if (!submission.result) transport.skipNode(socket.node);
      return true;
    } catch (error) {
      if (!(error instanceof MeterchainError)) throw error;
      submission.recordError(error);
    }
  }
  return false;
}

/**
 * Asks the current node for the outcome of `submission`, and waits up to `waitMs` for one. It sends the transaction only
 * if that is of an earlier incarnation: no copy can run then, and only a refusal proves that none has.
 */
export async function pollSubmission(
  transport: Transport,
  submission: Submission,
  waitMs: number,
): Promise<void> {
  const path = `v1/transactions/${submission.transaction.id}`;
  const request = { path, query: { wait: "final", timeout_ms: waitMs }, waitMs };
  do {
    const node = transport.getCurrentNode();
    try {
      submission.recordResponse(transport, node, await transport.requestJson<NodeResult>(node, request));
    } catch (error) {
      if (!(error instanceof MeterchainError)) throw error;
      submission.recordError(error);
    }
    const incarnation = findIncarnation(submission.transaction) ?? Infinity;
    if (submission.isUnknownToNode && incarnation < transport.getIncarnation())
      await submitToNode(transport, node, [submission], 0);
    if (submission.result) return waitForOlderReads(transport, [submission]);
    transport.skipNode(node);
  } while (submission.shouldRetryAtOnce);
}

/** Returns false if the request is invalid as a whole, so that repeating it is useless. */
async function submitToNode(
  transport: Transport,
  node: NodeUrl,
  submissions: readonly Submission[],
  waitMs: number,
): Promise<boolean> {
  try {
    const { body, ...response } = await transport.requestJson<{ results?: NodeResult[] } | null>(node, {
      path: "v1/transactions",
      query: { wait: "final", timeout_ms: waitMs },
      body: { transactions: submissions.map((submission) => submission.transaction.transaction) },
      waitMs,
    });
    for (const [index, submission] of submissions.entries()) {
      const result = body instanceof ApiError ? body : body?.results?.[index];
      submission.recordResponse(transport, node, { ...response, body: result });
    }
    return !(body instanceof ApiError && INVALID_REQUEST_CODES.includes(body.code));
  } catch (error) {
    if (!(error instanceof MeterchainError)) throw error;
    for (const submission of submissions) submission.recordError(error);
    return true;
  }
}
