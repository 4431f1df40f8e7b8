import { describeCalls } from "./calls.js";
import type { ErrorBody, Receipt, SignedTransaction } from "./models.js";

/** The base of the errors that this package throws. */
export class MeterchainError extends Error {
  override name = "MeterchainError";
  readonly code: string;

  constructor(code: string, message: string, options?: ErrorOptions) {
    super(message, options);
    this.code = code;
  }
}

/** A value does not match the ABI. */
export class AbiError extends MeterchainError {
  override name = "AbiError";

  constructor(message: string, options?: ErrorOptions) {
    super("abi_mismatch", message, options);
  }
}

/** A node answered with an error or refused a transaction. */
export class ApiError extends MeterchainError {
  override name = "ApiError";
  readonly retryable: boolean;
  readonly details: Record<string, unknown>;

  constructor({ code, message, retryable, details }: ErrorBody) {
    super(code, message);
    this.retryable = retryable;
    this.details = details;
  }
}

/** An action failed or was rejected. `code` is the name of the contract's error, or else the receipt's `error_code`. */
export class ExecutionError extends MeterchainError {
  override name = "ExecutionError";
  readonly receipt: Receipt;
  /** False if only the simulation ran, so that nothing was sent or charged. */
  readonly isFinal: boolean;

  constructor(receipt: Receipt, isFinal: boolean) {
    const code = receipt.error_details?.name ?? receipt.error_code ?? receipt.outcome;
    const location = isFinal ? `at height ${receipt.height}` : "in the simulation";
    const limit = receipt.error_details?.limit ? ` (${receipt.error_details.limit})` : "";
    super(code, `${describeCalls(receipt)} ${receipt.outcome} ${location}: ${code}${limit}`);
    this.receipt = receipt;
    this.isFinal = isFinal;
  }
}

/** A transaction may or may not become final. Submit the same bytes again; a replacement could execute too. */
export class UnknownOutcomeError extends MeterchainError {
  override name = "UnknownOutcomeError";
  readonly transaction: SignedTransaction;

  constructor(transaction: SignedTransaction, options?: ErrorOptions) {
    super(
      "unknown_outcome",
      `no node has reported transaction ${transaction.id} as final or expired`,
      options,
    );
    this.transaction = transaction;
  }
}

/** Nothing was sent, because an earlier `transaction` with the same sender, action and arguments may still execute. */
export class PendingTransactionError extends MeterchainError {
  override name = "PendingTransactionError";
  readonly transaction: SignedTransaction;

  constructor(transaction: SignedTransaction) {
    super(
      "transaction_pending",
      `the outcome of the identical transaction ${transaction.id} has not been collected`,
    );
    this.transaction = transaction;
  }
}

/** An action was executed and is final, but an upgrade has changed the type of its return value. */
export class UndecodableResultError extends MeterchainError {
  override name = "UndecodableResultError";
  readonly receipt: Receipt;

  constructor(receipt: Receipt, options?: ErrorOptions) {
    super(
      "undecodable_result",
      `transaction ${receipt.id} was executed, but its return value does not match the loaded ABI`,
      options,
    );
    this.receipt = receipt;
  }
}
