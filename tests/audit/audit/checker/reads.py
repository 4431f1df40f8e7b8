"""Compares reads and refusals with the model, at the height that each names."""

from dataclasses import asdict

from audit.checker.chain import ChainModel
from audit.checker.keys import parse_authority
from audit.checker.merkle import compute_proof_root
from audit.checker.report import Promise
from audit.checker.responses import decode_submission, get_allowance_refusal
from audit.checker.scopes import parse_scope
from audit.checker.state_records import encode_account_key, encode_balance_key
from audit.checker.window import Window
from audit.record import Exchange, Json, Kind


def check_reads(model: ChainModel, exchanges: list[Exchange]) -> None:
    """Checks `exchanges`, which were all answered from the model's latest block."""
    header = model.headers[-1]
    first_refusals: dict[str, tuple[str, Json]] = {}
    expected: dict[str, Json]
    for exchange in exchanges:
        subject = f"{exchange.kind} from {exchange.node} at height {header.height}"
        if exchange.kind == Kind.STATUS:
            expected = {
                "final_block_id": header.id,
                "final_slot": header.slot,
                "state_root": header.state_root,
            }
            model.report.require_fields(Promise.AGREEMENT, exchange.response, expected, subject)
        elif exchange.kind == Kind.ACCOUNT:
            check_account(model, exchange, f"{exchange.request}: {subject}")
        elif exchange.kind == Kind.BALANCE:
            expected = {"value": model.balances.get(exchange.request)}
            model.report.require_fields(Promise.AGREEMENT, exchange.response, expected, subject)
            check_proof(model, encode_balance_key(exchange.request), exchange, subject)
        elif exchange.kind == Kind.CONTRACT:
            model.deployments.check_read(header, exchange, subject)
            expected = {"is_paused": exchange.request in model.roles.paused}
            actual = {"is_paused": False} | exchange.response
            model.report.require_fields(Promise.ROLES, actual, expected, subject)
        elif exchange.kind == Kind.SPONSORED_ACCOUNT:
            check_sponsored_account(model, exchange, f"{exchange.request}: {subject}")
        elif exchange.kind == Kind.CALL:
            model.prizes.check_call_read(exchange, f"{exchange.request}: {subject}")
        elif exchange.kind == Kind.OWED_CALLS:
            model.prizes.check_owed_page(exchange, f"{exchange.request}: {subject}")
        elif exchange.kind == Kind.SCHEDULED_CALLS:
            model.scheduled_calls.check_page(header, exchange, f"{exchange.request}: {subject}")
        elif exchange.kind == Kind.SUBMIT:
            check_refusal(model, exchange, first_refusals)


def describe_window(window: Window, slot: int) -> dict[str, Json]:
    return asdict(window) | {
        "used_us": window.get_used_us(slot),
        "available_us": window.get_available_us(slot),
    }


def check_sponsored_account(model: ChainModel, exchange: Exchange, subject: str) -> None:
    player, sponsor = exchange.request
    actual = exchange.response.get("sponsored_cpu")
    if actual is None:
        is_offered = sponsor in model.sponsors.list_scopes(model.roles.banned)
        model.report.require(Promise.SPONSORS, not is_offered, "{}: no sponsored_cpu", subject)
        return
    window = model.sponsors.get_player_window(sponsor, player)
    expected = describe_window(window, model.headers[-1].slot)
    model.report.require_fields(Promise.SPONSORS, actual, expected, subject)


def check_account_rights(model: ChainModel, exchange: Exchange, subject: str) -> None:
    report, name, account = model.report, exchange.request, exchange.response
    expected: dict[str, Json] = {"is_banned": name in model.roles.banned}
    actual = {"is_banned": account.get("is_banned", False), "has_role": "role" in account}
    if role := model.roles.roles.get(name):
        available_count = model.roles.windows[name].get_available_us(model.headers[-1].slot)
        expected |= asdict(role) | {"available_action_count": available_count}
        role_info = account.get("role", {"rights": {}})
        actual |= (
            {"can_recover": False, "can_raise_allowances": False} | role_info | role_info["rights"]
        )
    report.require_fields(Promise.ROLES, actual, expected | {"has_role": bool(role)}, subject)
    offer = model.sponsors.offers.get(name)
    sponsorship = account.get("sponsorship", {})
    expected = asdict(offer) if offer else {"scope": ()}
    actual = sponsorship | {"scope": parse_scope(sponsorship)}
    report.require_fields(Promise.SPONSORS, actual, expected, subject)


def check_account(model: ChainModel, exchange: Exchange, subject: str) -> None:
    expected = describe_window(model.windows[exchange.request], model.headers[-1].slot)
    model.report.require_fields(Promise.EXACT_WINDOWS, exchange.response["cpu"], expected, subject)
    check_account_rights(model, exchange, subject)
    model.report.require_equal(
        Promise.RECONFIGURATION,
        parse_authority(exchange.response),
        model.keys.get_authority(exchange.request),
        "{}: keys",
        subject,
    )
    check_proof(model, encode_account_key(exchange.request), exchange, subject)


def check_proof(model: ChainModel, key: bytes, exchange: Exchange, subject: str) -> None:
    proof = exchange.response["proof"]
    header = model.headers[-1]
    root = compute_proof_root(key, bytes.fromhex(proof["value"]), proof, header.protocol_version)
    expected = header.state_root
    model.report.coverage["proofs"] += 1
    model.report.require_equal(Promise.AGREEMENT, root, expected, "{}: proof root", subject)


def check_refusal(
    model: ChainModel, exchange: Exchange, first_refusals: dict[str, tuple[str, Json]]
) -> None:
    report, header = model.report, model.headers[-1]
    transaction, refusal = decode_submission(exchange), get_allowance_refusal(exchange)
    subject = f"refusal of {transaction.id} by {exchange.node} at height {header.height}"
    windows = model.list_windows(header, transaction)
    available_us = min(window.get_available_us(header.slot) for window in windows)
    retry_slots = [
        window.find_retry_slot(header.slot, transaction.max_cpu_us) for window in windows
    ]
    is_over_allowance = transaction.max_cpu_us > available_us
    report.require(Promise.REFUSALS, is_over_allowance, "{}: the allowance suffices", subject)
    expected = {
        "required_us": transaction.max_cpu_us,
        "available_us": available_us,
        "retry_slot": None if None in retry_slots else max(filter(None, retry_slots)),
    }
    report.require_fields(Promise.REFUSALS, refusal["details"], expected, subject)
    first_node, first_refusal = first_refusals.setdefault(transaction.id, (exchange.node, refusal))
    if first_node != exchange.node:
        report.coverage["refusals compared between nodes"] += 1
        # The text form also compares the order of the fields.
        report.require_equal(Promise.REFUSALS, str(refusal), str(first_refusal), "{}", subject)
