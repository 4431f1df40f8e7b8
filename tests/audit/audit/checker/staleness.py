"""Checks that a node marks answers from an old block as stale, and refuses nothing from one."""

from audit.checker.report import Promise, Report
from audit.checker.responses import get_head_height, get_transaction_result
from audit.checker.timeline import NodeTimeline
from audit.record import Exchange, Kind

MAX_AGE_MS = 5_000
# A block can be final before its block time, by the voting lead and the clock skew.
AGE_TOLERANCE_MS = 1_000
# A transaction of the recorder is malformed only under an earlier protocol version.
STATE_ERROR_CODES = (
    "allowance_exceeded", "pending_limit", "invalid_max_cpu",
    "expiry_too_far", "unknown_account", "account_banned", "contract_paused", "not_sponsored",
    "abi_mismatch", "unpaid_charges", "malformed",
)  # fmt: skip


def check_staleness(report: Report, exchanges: list[Exchange]) -> None:
    """A block is at least as old as the first confirmation that any client got for it."""
    timeline = NodeTimeline(exchanges)

    def is_old(height: int, exchange: Exchange) -> bool:
        age_ms = (exchange.sent_at - timeline.find_confirmation_time(height)) * 1000
        return age_ms > MAX_AGE_MS + AGE_TOLERANCE_MS

    for exchange in exchanges:
        if exchange.http_status is None:
            continue
        if exchange.is_socket and exchange.http_status == 200:
            if (height := get_head_height(exchange)) is not None:
                is_valid = height >= (exchange.min_height or 0) and not is_old(height, exchange)
                report.require(Promise.STALENESS, is_valid, "refusal from old state: {}", exchange)
            continue
        if exchange.height is None or exchange.age_ms is None or exchange.is_stale is None:
            report.require(Promise.STALENESS, False, "a header is missing: {}", exchange)
            continue
        head_height = get_head_height(exchange)
        if is_old(exchange.height, exchange) or exchange.age_ms > MAX_AGE_MS:
            report.coverage["answers from old blocks"] += 1
            template = (
                "{0.node} at time {0.sent_at:.3f}: {0.kind} from height {0.height}"
                " is not marked stale"
            )
            report.require(Promise.STALENESS, exchange.is_stale, template, exchange)
        if is_refusal_from_state(exchange):
            is_fresh = not is_old(head_height or exchange.height, exchange)
            report.require(Promise.STALENESS, is_fresh, "refusal from stale state: {}", exchange)
        if exchange.http_status == 200:
            check_headers(report, exchange, exchange.height, head_height)


def is_refusal_from_state(exchange: Exchange) -> bool:
    error = (get_transaction_result(exchange) or {}).get("error", {})
    # A signature that does not verify is refused without a read, and so names no account.
    if error.get("code") == "invalid_signature":
        return bool(error.get("details") != {})
    return error.get("code") in STATE_ERROR_CODES


def check_headers(report: Report, exchange: Exchange, height: int, head_height: int | None) -> None:
    is_read = head_height is not None and exchange.kind != Kind.SUBMIT
    is_consistent = not is_read or height == head_height
    if exchange.kind == Kind.STATUS:
        status = exchange.response
        # Only a node with a producer key, which a devnet names p0… or s0…, fetches earlier blocks.
        may_lack_history = (
            exchange.node.startswith(("p", "s"))
            and not status["ready"]
            and status.get("first_height", 0) > 0
        )
        is_consistent &= status["ready"] != exchange.is_stale or may_lack_history
    report.require(Promise.STALENESS, is_consistent, "headers and body differ: {}", exchange)
    if exchange.min_height is not None:
        lowest_height = min(height, head_height or height)
        is_reached = lowest_height >= exchange.min_height
        report.require(Promise.STALENESS, is_reached, "answer below min_height: {}", exchange)
