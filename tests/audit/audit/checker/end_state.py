"""Checks what every node holds after the last fault, and the blocks that were streamed."""

from audit.checker.chain import ChainModel
from audit.checker.report import Promise
from audit.record import EndState, Exchange, Json


def check_headers(model: ChainModel, node: str, headers: list[Json], heights: range) -> None:
    """Requires that `headers` are exactly the chain's headers at `heights`."""
    is_complete = [header["height"] for header in headers] == list(heights)
    is_complete &= heights.stop <= len(model.headers)
    template = "{} or the final chain lacks or reorders blocks in {}"
    model.report.require(Promise.DURABILITY, is_complete, template, node, heights)
    if not is_complete:
        return
    for actual in headers:
        header = model.headers[actual["height"]]
        expected = {"id": header.id, "state_root": header.state_root}
        subject = f"block {header.height} on {node}"
        model.report.require_fields(Promise.AGREEMENT, actual, expected, subject)


def check_stream(model: ChainModel, exchange: Exchange) -> None:
    """Checks the events of one subscription, which a node's exit may have ended early."""
    first_height = exchange.request[0]
    model.report.coverage["streamed blocks"] += len(exchange.response)
    heights = range(first_height, first_height + len(exchange.response))
    check_headers(model, exchange.node, exchange.response, heights)


def check_end_state(model: ChainModel, end_state: EndState) -> None:
    report = model.report
    last_height = len(model.headers) - 1
    report.require_equal(
        Promise.DURABILITY, model.certified_height, last_height, "last certified height"
    )
    for node, status in end_state.statuses.items():
        is_ready = status is not None and status["ready"]
        report.require(Promise.RECOVERY, is_ready, "{} is not ready at the end: {}", node, status)
        if not is_ready:
            continue
        expected = {"pending_count": 0, "pending_bill_us": 0}
        report.require_fields(Promise.PENDING_BILLS, status, expected, f"{node} at the end")
        headers = end_state.headers[node]
        # A follower may have started from a snapshot.
        first_height = (
            0 if node in model.epochs.all_producers or not headers else headers[0]["height"]
        )
        check_headers(model, node, headers, range(first_height, status["final_height"] + 1))
    for failure in end_state.recovery_failures:
        report.require(Promise.RECOVERY, False, "{}", failure)
    if end_state.bench_report is not None:
        report.require_fields(
            Promise.PENDING_BILLS, end_state.bench_report, {"lost_count": 0}, "bench"
        )
    report.require_fields(
        Promise.VALID_BLOCKS, end_state.verify_report, {"state_roots_match": True}, "verify"
    )
