"""Resends one transaction's bytes until its outcome is known."""

import asyncio

from .errors import ApiError, MeterchainError, UnknownOutcomeError
from .receipt import Receipt
from .transaction import SignedTransaction
from .transport import Failover, Transport, is_node_specific


async def submit_until_decided(
    transport: Transport, transaction: SignedTransaction, timeout: float
) -> Receipt:
    """Returns the final receipt. After any error but `UnknownOutcomeError`, no copy can run.

    A refusal covers only the copy that it answers. Nothing repeats a WebSocket message, so it is
    the outcome if every copy was refused. Otherwise only a block or the expiry decides.
    """
    failover = Failover(transport)
    copy_count = transaction.copy_count
    copy_count.value += 1
    unrefused_count = 0

    def can_still_run() -> bool:
        return unrefused_count > 0 or copy_count.value > 1

    try:
        async with asyncio.timeout(timeout):
            while True:
                try:
                    connection = await failover.connect_node()
                    unrefused_count += 1
                    result = await connection.submit(transaction)
                    transport.accept_height(connection, result.get("receipt", {}).get("height", 0))
                except MeterchainError as error:
                    if not is_node_specific(error):
                        raise
                    await failover.select_next_node(error)
                    continue
                if "receipt" in result:
                    return Receipt.from_json(result["receipt"])
                if result["status"] == "expired":
                    message = f"transaction {transaction.id} has expired without being executed"
                    outcome = MeterchainError("expired", message)
                    if failover.has_answer:
                        outcome.__cause__ = failover.error
                    break
                if "error" not in result:
                    message = f"{connection.node.name} has not decided transaction {transaction.id}"
                    await failover.select_next_node(MeterchainError("unreachable", message))
                    continue
                outcome = ApiError(result["error"])
                if result["status"] == "refused":
                    unrefused_count -= 1
                    is_abandoned = outcome.code == "wrong_incarnation"
                    if not is_node_specific(outcome) and (is_abandoned or not can_still_run()):
                        break
                await failover.select_next_node(outcome)
    except (MeterchainError, TimeoutError) as cause:
        outcome = cause if isinstance(cause, MeterchainError) else failover.error
        if can_still_run():
            raise UnknownOutcomeError(transaction) from outcome
    finally:
        if unrefused_count == 0:
            copy_count.value -= 1
    raise outcome
