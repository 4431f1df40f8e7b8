/** Sends signed transactions until their outcome is known. Resending the same bytes cannot execute them twice. */

import { base64 } from "@scure/base";

import { ApiError, MeterchainError, UnknownOutcomeError } from "./errors.js";
import type { NodeResult, Receipt, SignedTransaction } from "./models.js";
import type { NodeUrl } from "./node-url.js";
import { markAsSent } from "./transaction.js";
import { type ApiResponse, isNodeSpecific, type Transport } from "./transport.js";

/** How long one node gets to finalize a transaction before the next one receives it too. */
const FIRST_WAIT_MS = 1_000;
/** The wait grows to this, so that a backlog causes few copies. */
const MAX_WAIT_MS = 4_000;
/** Errors that every version of the node raises before it admits anything of a request. */
const INVALID_REQUEST_CODES = ["malformed", "batch_too_large", "request_too_large"];
/** Unlike the status `expired`, these refusals do not rule out a block that holds the transaction. */
const INCONCLUSIVE_REFUSAL_CODES = ["expired", "history_unavailable"];

/** What is known about one transaction. */
export class Submission {
  readonly transaction: SignedTransaction;
  /** Set once no further attempt can change the outcome or reveal more of it. */
  result: Receipt | MeterchainError | undefined;
  /**
   * Until this `performance.now()`, no node holds the transaction and nobody else sends it. Only then
   * does a refusal decide anything.
   */
  #exclusiveUntil: number;
  #lastError: MeterchainError | undefined;
  readonly #isReplaced: ((error: MeterchainError) => boolean) | undefined;
  readonly #prunedNodes = new Set<NodeUrl>();

  /** After `exclusiveMs`, someone else may send the transaction too. A refusal for which `isReplaced` is true is not retried. */
  constructor(
    transaction: SignedTransaction,
    exclusiveMs = Infinity,
    isReplaced?: (error: MeterchainError) => boolean,
  ) {
    this.#isReplaced = isReplaced;
    this.transaction = transaction;
    this.#exclusiveUntil = markAsSent(transaction) ? performance.now() + exclusiveMs : -Infinity;
  }

  /** Returns the result, or the error that describes an undecided transaction. */
  getOutcome(): Receipt | MeterchainError {
    return this.result ?? new UnknownOutcomeError(this.transaction, { cause: this.#lastError });
  }

  /** Ends the attempts. If every one was refused, the last refusal becomes the result. */
  stopAttempts(): void {
    if (this.#isExclusive()) this.result ??= this.#lastError;
  }

  recordResponse(
    transport: Transport,
    node: NodeUrl,
    { body, freshness, freshnessError }: ApiResponse<NodeResult | undefined>,
  ): void {
    if (body instanceof ApiError) {
      // A node that reports no freshness may admit a transaction and then fail the request.
      const isConclusive = freshness !== undefined || INVALID_REQUEST_CODES.includes(body.code);
      this.#recordNodeError(transport, node, body, isConclusive);
    } else if (body && "error" in body) {
      const refusal = new ApiError(body.error);
      if (body.status === "final" || INCONCLUSIVE_REFUSAL_CODES.includes(refusal.code))
        this.#recordNodeError(transport, node, refusal, false);
      else this.recordError(freshnessError ?? refusal, true);
    } else if (body?.status === "final") {
      transport.requireHeight(body.receipt.height);
      this.result = body.receipt;
    } else if (body?.status === "expired") {
      const message = `transaction ${body.id} expired without being executed`;
      this.result = new MeterchainError("expired", message, { cause: this.#lastError });
    } else {
      this.#exclusiveUntil = -Infinity;
    }
  }

  /** `isConclusive` is whether `error` proves that this attempt has admitted nothing. */
  recordError(error: MeterchainError, isConclusive: boolean): void {
    this.#lastError = error;
    if (!isConclusive) this.#exclusiveUntil = -Infinity;
    const isRetryable: boolean = isNodeSpecific(error) && !this.#isReplaced?.(error);
    if (this.#isExclusive() && !isRetryable) this.result = error;
  }

  #recordNodeError(transport: Transport, node: NodeUrl, error: ApiError, isConclusive: boolean): void {
    const isPruned = error.code === "history_unavailable";
    this.recordError(error, isConclusive && !isPruned);
    // The transaction cannot execute any more, but no node can tell whether it has.
    if (isPruned && transport.includesAllNodes(this.#prunedNodes.add(node)))
      this.result = new UnknownOutcomeError(this.transaction, { cause: error });
  }

  #isExclusive(): boolean {
    return performance.now() < this.#exclusiveUntil;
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
  if (first && submissions.length === 1) await submitOverSocket(transport, first, deadline);
  let undecided = submissions.filter((submission) => !submission.result);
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
    if (performance.now() - startTime < waitMs / 2) await transport.waitBeforeRetry(attemptCount);
  }
  for (const submission of undecided) submission.stopAttempts();
}

/**
 * Sends `submission` on the WebSocket, and on each new one after a failure. If a working node leaves it
 * undecided, the connection stays, and the caller sends copies to the other nodes over HTTP.
 */
async function submitOverSocket(
  transport: Transport,
  submission: Submission,
  deadline: number,
): Promise<void> {
  const { id, transaction } = submission.transaction;
  let bytes;
  try {
    bytes = base64.decode(transaction);
  } catch {
    // The HTTP API describes the error.
    return;
  }
  while (performance.now() < deadline) {
    const socket = await transport.sockets.getSocket();
    if (!socket) return;
    const waitMs = Math.min(MAX_WAIT_MS, deadline - performance.now());
    try {
      const body = await socket.submitTransaction(id, bytes, transport.getMinimumHeight(), waitMs);
      // A node serves a WebSocket only while it is current.
      submission.recordResponse(transport, socket.node, {
        body,
        freshness: undefined,
        freshnessError: undefined,
      });
      if (!submission.result) transport.skipNode(socket.node);
      return;
    } catch (error) {
      if (!(error instanceof MeterchainError)) throw error;
      submission.recordError(error, false);
    }
  }
}

/** Asks the current node for the outcome of `submission` without sending it, and waits up to `waitMs` for one. */
export async function pollSubmission(
  transport: Transport,
  submission: Submission,
  waitMs: number,
): Promise<void> {
  const node = transport.getCurrentNode();
  const path = `v1/transactions/${submission.transaction.id}`;
  const request = { path, query: { wait: "final", timeout_ms: waitMs }, waitMs };
  try {
    submission.recordResponse(transport, node, await transport.requestJson<NodeResult>(node, request));
  } catch (error) {
    if (!(error instanceof MeterchainError)) throw error;
    submission.recordError(error, false);
  }
  if (!submission.result) transport.skipNode(node);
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
    for (const submission of submissions) submission.recordError(error, error.code === "wrong_chain");
    return true;
  }
}
