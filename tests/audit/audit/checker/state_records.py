"""The keys and values of the state records of docs/reference/protocol.md."""

from dataclasses import dataclass
from enum import IntEnum

from audit.checker.chain import BALANCE_ROW_PREFIX
from audit.checker.formats import (
    Reader,
    Role,
    Sponsorship,
    read_account_key,
    read_role,
    read_sponsorship,
)
from audit.checker.keys import Authority
from audit.checker.window import Window

BALANCE_KEY_PREFIX = b"\x04\x06arcade" + BALANCE_ROW_PREFIX


class RecordKind(IntEnum):
    """The first byte of a key."""

    ACCOUNT = 1
    CONTRACT = 2
    ROW = 4
    SPONSORED_WINDOW = 7
    OWED_CALL = 8
    SPONSORED_UNPAID = 9
    MISSED_TURNS = 16
    SCHEDULED_CALL = 17
    SCHEDULE_QUEUE = 18
    KEY_HOLDER = 25


@dataclass(slots=True)
class Account:
    window: Window
    keys: Authority
    is_banned: bool = False
    unpaid_us: int = 0
    role: Role | None = None
    role_usage: int = 0
    sponsorship: Sponsorship | None = None


def encode_account_key(name: str) -> bytes:
    return bytes([RecordKind.ACCOUNT, len(name)]) + name.encode()


def encode_balance_key(name: str) -> bytes:
    return BALANCE_KEY_PREFIX + name.encode() + b"\0"


def read_window(reader: Reader) -> Window:
    return Window(reader.read_integer(), reader.read_integer(16), reader.read_integer())


def decode_account(value: bytes) -> Account:
    reader = Reader(value)
    has_extension = reader.read_has_extension()
    window = read_window(reader)
    reader.read_fixed(8 + 1)  # storage quota, can_deploy
    threshold = reader.read_integer(1)
    keys = frozenset(read_account_key(reader) for _ in reader.read_count())
    account = Account(window, Authority(keys, threshold))
    if has_extension:
        account.is_banned, account.unpaid_us = bool(reader.read_integer(1)), reader.read_integer()
        if reader.read_integer(1):
            account.role, account.role_usage = read_role(reader), read_window(reader).scaled_usage
        account.sponsorship = read_sponsorship(reader)
    return account


def decode_is_paused(contract: bytes) -> bool:
    """The flag is the whole extension of a contract's record."""
    return Reader(contract).read_has_extension() and bool(contract[-1])
