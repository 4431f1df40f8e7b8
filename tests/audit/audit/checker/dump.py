"""Compares a dump of the whole state with the model."""

from collections.abc import Mapping
from typing import TypeVar

from audit.checker.chain import ChainModel, decode_balances, decode_entries
from audit.checker.formats import Reader, read_error_code, read_owed_call, read_public_key
from audit.checker.merkle import compute_root
from audit.checker.report import Promise, Report
from audit.checker.scheduled_calls import ScheduledCall
from audit.checker.state_records import (
    BALANCE_KEY_PREFIX,
    RecordKind,
    decode_account,
    decode_is_paused,
    read_window,
)
from audit.record import Json

Key = TypeVar("Key", str, tuple[str, str])


def compare_records(
    report: Report,
    promise: Promise,
    subject: str,
    actual: Mapping[Key, object],
    expected: Mapping[Key, object],
) -> None:
    """An absent record equals one that is None, zero or false."""
    for key in sorted(actual.keys() | expected.keys()):
        values = (actual.get(key) or None, expected.get(key) or None)
        report.require_equal(promise, *values, "dumped {} of {}", subject, key)


def select_records(entries: dict[bytes, bytes], kind: RecordKind) -> list[tuple[Reader, bytes]]:
    """Returns the rest of each key, and the value."""
    return [(Reader(key[1:]), value) for key, value in entries.items() if key[0] == kind]


def check_state_dump(model: ChainModel, dump: Json) -> None:
    """Checks `dump`, which is of the model's latest block."""
    report, entries = model.report, decode_entries(dump["entries"])
    report.coverage["state entries hashed"] += len(entries)
    header = model.headers[-1]
    root = compute_root(entries, header.protocol_version)
    report.require_equal(Promise.AGREEMENT, root, header.state_root, "root of the dump")
    balances = decode_balances(entries, BALANCE_KEY_PREFIX)
    compare_records(report, Promise.OVERFLOW, "balance", balances, model.balances)
    record = entries.get(bytes([RecordKind.MISSED_TURNS]) + header.epoch.to_bytes(8, "big"))
    expected = model.schedule.encode_record()
    report.require_equal(Promise.VALID_BLOCKS, record, expected, "dumped leader schedule")
    check_accounts(model, entries)
    check_key_index(model, entries)
    check_sponsored_usage(model, entries)
    check_prizes(model, entries)
    check_scheduled_calls(model, entries)


def check_accounts(model: ChainModel, entries: dict[bytes, bytes]) -> None:
    accounts = {
        key.read_name(): decode_account(value)
        for key, value in select_records(entries, RecordKind.ACCOUNT)
    }
    roles, names = model.roles, model.windows.keys()
    role_usages = {name: window.scaled_usage for name, window in roles.windows.items()}
    expected: Mapping[str, object]
    for promise, field, expected in (
        (Promise.EXACT_WINDOWS, "window", model.windows),
        (Promise.RECONFIGURATION, "keys", {name: model.keys.get_authority(name) for name in names}),
        (Promise.BOUNDED_BILLS, "unpaid_us", {name: model.unpaid_us[None, name] for name in names}),
        (Promise.SPONSORS, "sponsorship", model.sponsors.offers),
        (Promise.ROLES, "is_banned", dict.fromkeys(roles.banned, True)),
        (Promise.ROLES, "role", roles.roles),
        (Promise.ROLES, "role_usage", role_usages),
    ):
        actual = {name: value for name in accounts if (value := getattr(accounts[name], field))}
        compare_records(model.report, promise, field, actual, expected)
    paused = {
        key.read_name(): decode_is_paused(value)
        for key, value in select_records(entries, RecordKind.CONTRACT)
    }
    expected = dict.fromkeys(roles.paused, True)
    compare_records(model.report, Promise.ROLES, "is_paused", paused, expected)


def check_key_index(model: ChainModel, entries: dict[bytes, bytes]) -> None:
    holders = {
        (read_public_key(key), key.read_name())
        for key, _ in select_records(entries, RecordKind.KEY_HOLDER)
    }
    difference = sorted(holders ^ model.keys.list_key_holders())
    template = "the keys and accounts that only the dumped index or only the model has"
    model.report.require_equal(Promise.RECONFIGURATION, difference, [], template)


def check_sponsored_usage(model: ChainModel, entries: dict[bytes, bytes]) -> None:
    windows = {}
    for key, value in select_records(entries, RecordKind.SPONSORED_WINDOW):
        windows[key.read_name(), key.read_name()] = window = read_window(Reader(value))
        window.allowance_us = 0
    compare_records(model.report, Promise.SPONSORS, "window", windows, model.sponsors.windows)
    unpaid_us = {
        (key.read_name(), key.read_name()): Reader(value).read_integer()
        for key, value in select_records(entries, RecordKind.SPONSORED_UNPAID)
    }
    expected = {
        (sponsor, player): value for (sponsor, player), value in model.unpaid_us.items() if sponsor
    }
    compare_records(model.report, Promise.SPONSORS, "unpaid_us", unpaid_us, expected)


def check_scheduled_calls(model: ChainModel, entries: dict[bytes, bytes]) -> None:
    calls, positions = {}, []
    for key, value in select_records(entries, RecordKind.SCHEDULED_CALL):
        contract, _, reader = key.read_name(), key.read_name(), Reader(value)
        reader.read_version()
        due_slot, args, failure = reader.read_integer(), reader.read_bytes(), None
        if reader.read_integer(1):
            failure = (reader.read_integer(4), reader.read_fixed(32).hex(), read_error_code(reader))
        calls[contract, int.from_bytes(key.read_fixed(8))] = ScheduledCall(due_slot, args, failure)
    for key, _ in select_records(entries, RecordKind.SCHEDULE_QUEUE):
        contract, due_slot, _ = key.read_name(), int.from_bytes(key.read_fixed(8)), key.read_name()
        positions.append((contract, int.from_bytes(key.read_fixed(8)), due_slot))
    queues, report = model.scheduled_calls.queues, model.report
    expected = {(name, key): call for name in queues for key, call in queues[name].items()}
    report.require_equal(Promise.SCHEDULED_CALLS, calls, expected, "dumped scheduled calls")
    expected_positions = sorted((*call_id, call.due_slot) for call_id, call in expected.items())
    report.require_equal(
        Promise.SCHEDULED_CALLS, sorted(positions), expected_positions, "dumped queues"
    )


def check_prizes(model: ChainModel, entries: dict[bytes, bytes]) -> None:
    report, prizes = model.report, model.prizes
    owed_calls = {
        key.data.hex(): read_owed_call(Reader(value))
        for key, value in select_records(entries, RecordKind.OWED_CALL)
    }
    report.coverage["calls that are still owed"] += len(owed_calls)
    compare_records(report, Promise.OWED_CALLS, "record", owed_calls, prizes.owed_calls)
    balances = {
        (contract, key.read_name()): Reader(value).read_integer()
        for key, value in select_records(entries, RecordKind.ROW)
        if (contract := key.read_name()) in prizes.banks
    }
    compare_records(report, Promise.OVERFLOW, "balance", balances, prizes.balances)
