"""The transactions whose outcome the application has not received."""

import os
from contextlib import suppress

from .errors import MeterchainError, PendingTransactionError, UnknownOutcomeError
from .outbox_file import OutboxFile, may_be_written
from .receipt import Receipt
from .submission import submit_until_decided
from .transaction import SignedTransaction
from .transport import Transport


class Outbox:
    """Storage does not yield, so a cancellation cannot separate a removal from its report."""

    def __init__(self, transport: Transport, path: str | os.PathLike[str] | None) -> None:
        self._transport = transport
        # By chain and intent, then by id. It omits the transactions of running calls.
        self._pending: dict[tuple[str, bytes], dict[str, SignedTransaction]] = {}
        self._file = None if path is None else OutboxFile(path)

    def close(self) -> None:
        if self._file:
            self._file.close()

    def list_pending(self, chain_id: str) -> list[SignedTransaction]:
        self._load_pending()
        groups = [group for key, group in self._pending.items() if key[0] == chain_id]
        return [transaction for group in groups for transaction in group.values()]

    def check_intent(self, chain_id: str, intent: bytes) -> None:
        """Raises if a transaction with `intent` is pending."""
        self._load_pending()
        for transaction in self._pending.get((chain_id, intent), {}).values():
            raise PendingTransactionError(transaction)

    async def submit(
        self, chain_id: str, transaction: SignedTransaction, timeout: float
    ) -> Receipt:
        """Stores `transaction` from before its first copy until its outcome is known."""
        try:
            self._load_pending()
            self._execute(
                "REPLACE INTO transactions VALUES (?, ?, ?)",
                chain_id,
                transaction.id,
                transaction.data,
            )
        except MeterchainError as cause:
            if may_be_written(cause):
                # The next process can find it, and would send it.
                self._mark_pending(chain_id, transaction)
            if may_be_written(cause) or transaction.copy_count.value > 0:
                raise UnknownOutcomeError(transaction) from cause
            raise
        try:
            receipt = await submit_until_decided(self._transport, transaction, timeout)
        except BaseException as error:
            if isinstance(error, MeterchainError) and not isinstance(error, UnknownOutcomeError):
                self._remove_unexecuted(chain_id, transaction)
            else:
                self._mark_pending(chain_id, transaction)
            raise
        # If the record stays, the next process gets this receipt again, and nothing runs twice.
        with suppress(MeterchainError):
            self.remove(chain_id, transaction)
        return receipt

    def remove(self, chain_id: str, transaction: SignedTransaction) -> None:
        self._load_pending()
        key = (chain_id, transaction.intent)
        self._pending.get(key, {}).pop(transaction.id, None)
        if not self._pending.get(key):
            self._pending.pop(key, None)
        self._execute(
            "DELETE FROM transactions WHERE chain_id = ? AND id = ?", chain_id, transaction.id
        )

    def _remove_unexecuted(self, chain_id: str, transaction: SignedTransaction) -> None:
        try:
            self.remove(chain_id, transaction)
        except MeterchainError as cause:
            # The next process would send it, although a refusal invites another call.
            self._mark_pending(chain_id, transaction)
            raise UnknownOutcomeError(transaction) from cause

    def _mark_pending(self, chain_id: str, transaction: SignedTransaction) -> None:
        self._pending.setdefault((chain_id, transaction.intent), {})[transaction.id] = transaction

    def _load_pending(self) -> None:
        """Another process can have used the file since a fork."""
        if self._file and (records := self._file.take_new_records()) is not None:
            self._pending.clear()
            for chain_id, data in records:
                self._mark_pending(chain_id, SignedTransaction(data))

    def _execute(self, statement: str, *values: object) -> None:
        if self._file:
            self._file.execute_statement(statement, *values)
