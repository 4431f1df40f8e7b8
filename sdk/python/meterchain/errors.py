"""The errors of this package."""

from typing import TYPE_CHECKING, Any

from .receipt import Receipt

if TYPE_CHECKING:
    from .transaction import SignedTransaction


class MeterchainError(Exception):
    """The base class. `code` identifies the cause."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class AbiError(MeterchainError):
    """A value does not match the ABI."""

    def __init__(self, message: str) -> None:
        super().__init__("abi_mismatch", message)


class ApiError(MeterchainError):
    """A node has answered with an error, or has refused every copy of a transaction."""

    def __init__(self, body: dict[str, Any]) -> None:
        super().__init__(body["code"], body["message"])
        self.retryable: bool = body["retryable"]
        self.details: dict[str, Any] = body["details"]


class ExecutionError(MeterchainError):
    """An action has failed or was rejected. Unless `is_final`, only the simulation ran."""

    def __init__(self, receipt: Receipt, *, is_final: bool) -> None:
        code = receipt.error_name or receipt.outcome
        call = receipt.list_calls()[receipt.json.get("failed_call_index", -1)]
        location = f"at height {receipt.height}" if is_final else "in the simulation"
        message = f"{call['contract']}.{call['action']} {receipt.outcome} {location}: {code}"
        super().__init__(code, message)
        self.receipt = receipt
        self.is_final = is_final


class UnknownOutcomeError(MeterchainError):
    """`transaction` may still run, or may have run. Submit it again, because a new call can too."""

    def __init__(self, transaction: "SignedTransaction") -> None:
        message = f"no node has reported transaction {transaction.id} as final or expired"
        super().__init__("unknown_outcome", message)
        self.transaction = transaction


class PendingTransactionError(MeterchainError):
    """Nothing was sent, because the outcome of the identical `transaction` was never reported."""

    def __init__(self, transaction: "SignedTransaction") -> None:
        message = (
            f"the identical transaction {transaction.id} is pending: submit it to get its outcome"
        )
        super().__init__("transaction_pending", message)
        self.transaction = transaction


class UndecodableResultError(MeterchainError):
    """The action was executed, but its return value does not match the generated types."""

    def __init__(self, receipt: Receipt) -> None:
        message = (
            f"transaction {receipt.id} was executed, but its return value does not match the ABI"
        )
        super().__init__("undecodable_result", message)
        self.receipt = receipt
