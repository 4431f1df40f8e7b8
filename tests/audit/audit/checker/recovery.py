"""Checks that nothing of a branch that `chain resume` abandoned comes back."""

from collections.abc import Iterable

from audit.checker.chain import ChainModel
from audit.checker.formats import Block
from audit.checker.report import Promise
from audit.checker.responses import get_transaction_result
from audit.record import Exchange

FIRST_VERSION_WITH_INCARNATIONS = 5


def check_abandoned_branch(
    model: ChainModel, blocks: Iterable[Block], exchanges: list[Exchange]
) -> None:
    """`blocks` were final before the recovery, above the height at which it resumed."""
    report, final_ids = model.report, {header.id for header in model.headers}
    abandoned_ids: set[str] = set()
    for block in blocks:
        header = block.header
        template = "the final chain has the abandoned block {}"
        report.require(Promise.HISTORY, header.id not in final_ids, template, header.height)
        report.coverage["abandoned blocks"] += 1
        abandoned_ids.update(transaction.id for transaction, _ in block.entries)
        height = model.heights_by_seed.get(header.seed)
        template = "block {} repeats the seed of the abandoned block {}"
        report.require(Promise.DRAWS, height is None, template, height, header.height)
    # The recorder never signs a lost call again, so an equal id means equal bytes.
    for transaction_id in abandoned_ids & model.heights_by_id.keys():
        version = model.headers[model.heights_by_id[transaction_id]].protocol_version
        is_allowed = version < FIRST_VERSION_WITH_INCARNATIONS
        report.require(Promise.HISTORY, is_allowed, "the lost {} ran again", transaction_id)
    abandoned_ids -= model.heights_by_id.keys()
    for exchange in exchanges:
        if (result := get_transaction_result(exchange)) and result["id"] in abandoned_ids:
            report.coverage["statuses of abandoned transactions"] += 1
            template = "{} answered final for the abandoned transaction {}"
            is_final = result["status"] == "final"
            report.require(Promise.HISTORY, not is_final, template, exchange.node, result["id"])
