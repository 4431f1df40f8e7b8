"""Compares reads, refusals and the state dump with the model, at the height that each names."""

from dataclasses import asdict

from audit.checker.chain import BALANCE_ROW_PREFIX, ChainModel, decode_balances, decode_entries
from audit.checker.formats import Reader, read_account_key
from audit.checker.keys import Authority, parse_authority
from audit.checker.merkle import compute_proof_root, compute_root
from audit.checker.report import Promise
from audit.checker.responses import decode_submission, get_allowance_refusal
from audit.checker.window import Window
from audit.record import Exchange, Json, Kind

ACCOUNT_KEY_PREFIX = b"\x01"
BALANCE_KEY_PREFIX = b"\x04\x06arcade" + BALANCE_ROW_PREFIX


def encode_account_key(name: str) -> bytes:
    return ACCOUNT_KEY_PREFIX + bytes([len(name)]) + name.encode()


def encode_balance_key(name: str) -> bytes:
    return BALANCE_KEY_PREFIX + name.encode() + b"\0"


def decode_account(account: bytes) -> tuple[Window, Authority, int]:
    """Returns the window, the keys and `unpaid_us`."""
    reader = Reader(account)
    has_extension = reader.read_has_extension()
    window = Window(reader.read_integer(), reader.read_integer(16), reader.read_integer())
    reader.read_fixed(8 + 1)  # storage quota, can_deploy
    threshold = reader.read_integer(1)
    authority = Authority(
        frozenset(read_account_key(reader) for _ in reader.read_count()), threshold
    )
    if not has_extension:
        return window, authority, 0
    reader.read_integer(1)  # is_banned
    return window, authority, reader.read_integer()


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
        elif exchange.kind == Kind.SUBMIT:
            check_refusal(model, exchange, first_refusals)


def check_account(model: ChainModel, exchange: Exchange, subject: str) -> None:
    slot = model.headers[-1].slot
    window = model.windows[exchange.request]
    expected = asdict(window) | {
        "used_us": window.get_used_us(slot),
        "available_us": window.get_available_us(slot),
    }
    model.report.require_fields(Promise.EXACT_WINDOWS, exchange.response["cpu"], expected, subject)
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
    window = model.windows[transaction.sender]
    available_us = window.get_available_us(header.slot)
    is_over_allowance = transaction.max_cpu_us > available_us
    report.require(Promise.REFUSALS, is_over_allowance, "{}: the allowance suffices", subject)
    expected = {
        "required_us": transaction.max_cpu_us,
        "available_us": available_us,
        "retry_slot": window.find_retry_slot(header.slot, transaction.max_cpu_us),
    }
    report.require_fields(Promise.REFUSALS, refusal["details"], expected, subject)
    first_node, first_refusal = first_refusals.setdefault(transaction.id, (exchange.node, refusal))
    if first_node != exchange.node:
        report.coverage["refusals compared between nodes"] += 1
        # The text form also compares the order of the fields.
        report.require_equal(Promise.REFUSALS, str(refusal), str(first_refusal), "{}", subject)


def check_state_dump(model: ChainModel, dump: Json) -> None:
    """Checks `dump`, which is of the model's latest block."""
    report, entries = model.report, decode_entries(dump["entries"])
    report.coverage["state entries hashed"] += len(entries)
    header = model.headers[-1]
    root = compute_root(entries, header.protocol_version)
    report.require_equal(Promise.AGREEMENT, root, header.state_root, "root of the dump")
    accounts = {
        key[2:].decode(): decode_account(value)
        for key, value in entries.items()
        if key.startswith(ACCOUNT_KEY_PREFIX)
    }
    unmatched_names = sorted(accounts.keys() ^ model.windows.keys())
    template = "accounts that only the dump or only the chain has"
    report.require_equal(Promise.EXACT_WINDOWS, unmatched_names, [], template)
    for name in sorted(accounts.keys() & model.windows.keys()):
        window, authority, unpaid_us = accounts[name]
        for promise, subject, actual, expected in (
            (Promise.EXACT_WINDOWS, "window", window, model.windows[name]),
            (Promise.RECONFIGURATION, "keys", authority, model.keys.get_authority(name)),
            (Promise.BOUNDED_BILLS, "unpaid_us", unpaid_us, model.unpaid_us[name]),
        ):
            report.require_equal(promise, actual, expected, "dumped {} of {}", subject, name)
    balances = decode_balances(entries, BALANCE_KEY_PREFIX)
    for name in sorted(balances.keys() | model.balances.keys()):
        report.require_equal(
            Promise.OVERFLOW,
            balances.get(name, 0),
            model.balances.get(name, 0),
            "dumped balance of {}",
            name,
        )
