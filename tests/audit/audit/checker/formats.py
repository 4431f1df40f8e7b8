"""Decoders for docs/reference/protocol.md and the block file of docs/operations/backup.md."""

import hashlib
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import TypeAlias

from audit.record import BLOCKS_FILE_HEADER, P256_ORDER, RESUMED_BLOCKS_FILE_HEADER

ERROR_CODES = (
    "allowance_exceeded", "arithmetic_overflow", "cpu_exceeded", "reservation_exceeded",
    "aborted", "unreachable", "memory_out_of_bounds", "invalid_arithmetic",
    "invalid_indirect_call", "stack_overflow", "call_depth_exceeded", "reentrant_call",
    "draw_without_reservation", "nested_draw", "call_after_draw", "seed_unavailable",
    "row_limit_exceeded", "data_limit_exceeded", "event_limit_exceeded", "input_limit_exceeded",
    "quota_exceeded", "unknown_contract", "unknown_action", "invalid_arguments",
    "unauthorized", "account_exists", "unknown_account", "invalid_module", "deployment_too_soon",
    "time_exceeded", "resources_exceeded", "abi_mismatch", "contract_paused",
    "role_limit_exceeded", "stale_epoch_change", "call_not_owed", "stale_account_change",
    "too_many_keys", "draw_limit_exceeded", "draw_before_last_call", "scheduled_draw",
    "draw_keys_missing", "forbidden_in_settlement", "upgrade_pending",
)  # fmt: skip
NOT_RUN_ERROR_CODES = ("allowance_exceeded", "abi_mismatch")
# These can replace any result of an action.
RESOURCE_ERROR_CODES = (*NOT_RUN_ERROR_CODES, "cpu_exceeded", "time_exceeded", "resources_exceeded")
PARAMETER_NAMES = (
    "min_fuel_per_us", "max_fuel_per_us", "min_transaction_cpu_us", "max_transaction_cpu_us",
    "fuel_per_slot", "max_block_bytes", "deployment_delay_slots",
)  # fmt: skip


# Each entry is `contract` or `contract:action`.
Scope: TypeAlias = tuple[str, ...]


class FormatError(Exception):
    """Bytes that do not have the documented format."""


def hash_bytes(*parts: bytes) -> bytes:
    return hashlib.sha256(b"".join(parts)).digest()


class Reader:
    """A cursor over Borsh bytes."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_fixed(self, length: int) -> bytes:
        value = self.data[self.offset : self.offset + length]
        if len(value) != length:
            raise FormatError(f"expected {length} bytes at offset {self.offset}, got {len(value)}")
        self.offset += length
        return value

    def read_integer(self, length: int = 8) -> int:
        return int.from_bytes(self.read_fixed(length), "little")

    def read_bytes(self) -> bytes:
        return self.read_fixed(self.read_integer(4))

    def read_name(self) -> str:
        return self.read_fixed(self.read_integer(1)).decode("ascii")

    def read_count(self) -> range:
        return range(self.read_integer(4))

    def read_version(self) -> None:
        if (version := self.read_integer(1)) != 1:
            raise FormatError(f"expected version 1 at offset {self.offset - 1}, got {version}")

    def read_has_extension(self) -> bool:
        """Reads the version of a value that can have an extension."""
        if (version := self.read_integer(1)) not in (1, 2):
            raise FormatError(f"expected version 1 or 2 at offset {self.offset - 1}, got {version}")
        return version == 2

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]


@dataclass(frozen=True, slots=True)
class Call:
    contract: str
    action: str
    args: bytes


@dataclass(frozen=True, slots=True)
class DrawTerms:
    ticket_id: str
    seed: bytes
    max_fuel: int
    caller: str | None = None
    attempt_index: int = 0


@dataclass(slots=True)
class Transaction:
    """`contract`, `action` and `args` are those of the last call."""

    id: str
    sender: str
    contract: str
    action: str
    args: bytes
    max_cpu_us: int
    expiry_slot: int
    public_keys: list[str]
    has_extension: bool
    size_bytes: int
    sponsor: str | None
    incarnation: int | None = None
    salt: int = 0
    draw: DrawTerms | None = None
    leading_calls: list[Call] = field(default_factory=list)
    passkey_count: int = 0
    has_invalid_assertion: bool = False
    body_digest: bytes = b""

    @property
    def calls(self) -> list[Call]:
        return [*self.leading_calls, Call(self.contract, self.action, self.args)]

    @property
    def is_scheduled(self) -> bool:
        return self.sender == "system" and self.incarnation is not None

    @property
    def is_postponement(self) -> bool:
        return self.is_scheduled and self.contract == "system"

    @property
    def payer(self) -> str:
        return self.sponsor or self.sender


@dataclass(frozen=True, slots=True)
class Event:
    contract: str
    name: str
    data: bytes


@dataclass(slots=True)
class CallReceipt:
    call: Call
    error_code: str | None
    fuel: int
    event_count: int


@dataclass(slots=True)
class OwedCall:
    debtor: str
    sender: str
    height: int
    call: Call
    error_code: str | None


@dataclass(frozen=True, slots=True)
class Role:
    can_create_accounts: bool
    can_recover: bool
    max_allowance_us: int
    can_ban: bool
    can_pause: bool
    actions_per_day: int
    can_raise_allowances: bool = False


@dataclass(frozen=True, slots=True)
class Sponsorship:
    scope: Scope
    player_allowance_us: int


def get_outcome(error_code: str | None) -> str:
    if error_code in ("allowance_exceeded", "arithmetic_overflow", "abi_mismatch"):
        return "rejected"
    return "failed" if error_code else "executed"


@dataclass(slots=True)
class Receipt:
    """`failed_calls` holds error codes by call index, and only under protocol version 2."""

    error_code: str | None
    fuel: int
    cpu_us: int
    scaled_usage: int
    times_us: list[int]
    cpu_readings_us: list[int]
    draws: list[bytes]
    return_value: bytes = b""
    resource_us: int = 0
    cold_key_count: int = 0
    size_bytes: int = 0
    events: list[Event] = field(default_factory=list)
    failed_calls: dict[int, str] = field(default_factory=dict)
    calls: list[CallReceipt] = field(default_factory=list)
    has_overdraft: bool = False
    leading_results: list[tuple[bytes, int]] = field(default_factory=list)
    failed_call_index: int | None = None

    @property
    def outcome(self) -> str:
        return get_outcome(self.error_code)

    @property
    def charged_us(self) -> int:
        if self.outcome == "rejected":
            return 0
        return self.resource_us if self.has_overdraft else self.cpu_us


@dataclass
class Epoch:
    """`producers` holds the names in the order in which they lead."""

    producers: list[str]
    parameters: dict[str, int]
    protocol_version: int
    number: int = 0
    activation_height: int = 1
    producer_keys: list[str] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class AccountKey:
    """`session` is the scope and the expiry slot, or None for a full key."""

    public_key: str
    session: tuple[Scope, int] | None = None


@dataclass
class Certificate:
    block_id: str
    signer_indexes: list[int]


@dataclass
class Header:
    id: str
    protocol_version: int
    epoch: int
    view: int
    height: int
    slot: int
    parent_id: str
    producer: str
    next_epoch: Epoch | None
    seed: bytes
    fuel_bucket: int
    commitments: bytes
    state_root: str
    incarnation: int = 0


@dataclass
class Block:
    """`body_hashes` is computed from the entries, for comparison with `header.commitments`."""

    header: Header
    entries: list[tuple[Transaction, Receipt]]
    body_hashes: bytes
    certificate: Certificate | None


def read_draw_entry(reader: Reader) -> Transaction:
    """Reads a transaction of format 4 or 5."""
    start = reader.offset
    has_sponsor = reader.read_integer(1) == 5
    sender, call, expiry_slot = reader.read_name(), read_call(reader), reader.read_integer()
    terms = DrawTerms(reader.read_fixed(32).hex(), reader.read_fixed(32), reader.read_integer())
    sponsor = reader.read_name() if has_sponsor else None
    if has_sponsor:
        caller = reader.read_name() if reader.read_integer(1) else None
        terms = replace(terms, caller=caller, attempt_index=reader.read_integer(4))
    body_digest = hash_bytes(b"meterchain/transaction/v1", reader.get_bytes_since(start))
    if reader.read_count():
        raise FormatError(f"the transaction of a draw at offset {start} has a signature")
    return Transaction(
        id=expiry_slot.to_bytes(8, "big").hex()
        + f"{int(terms.ticket_id[16:], 16) ^ terms.attempt_index:048x}",
        sender=sender,
        contract=call.contract,
        action=call.action,
        args=call.args,
        max_cpu_us=0,
        expiry_slot=expiry_slot,
        public_keys=[],
        has_extension=True,
        size_bytes=reader.offset - start,
        sponsor=sponsor,
        draw=terms,
        body_digest=body_digest,
    )


def read_signed_transaction(reader: Reader) -> Transaction:
    start = reader.offset
    if reader.data[start : start + 1] in (b"\x04", b"\x05"):
        return read_draw_entry(reader)
    if (version := reader.read_integer(1)) not in (1, 2, 3):
        raise FormatError(f"expected version 1 to 3 at offset {start}, got {version}")
    sender = reader.read_name()
    call_count = reader.read_integer(1) if version == 3 else 1
    if not 1 <= call_count <= 8:
        raise FormatError(f"expected 1 to 8 calls at offset {reader.offset - 1}, got {call_count}")
    leading_calls = [read_call(reader) for _ in range(call_count - 1)]
    contract, action, args = reader.read_name(), reader.read_name(), reader.read_bytes()
    sponsor = incarnation = None
    if version == 3:
        expiry_slot, salt = reader.read_integer(), reader.read_integer()
        digest = hash_bytes(b"meterchain/transaction-id/v1", reader.get_bytes_since(start))
        max_cpu_us, incarnation = reader.read_integer(), reader.read_integer(4)
    else:
        max_cpu_us, expiry_slot, salt = (reader.read_integer() for _ in range(3))
    if version > 1:
        sponsor = reader.read_name() if reader.read_integer(1) else None
        for _ in range(call_count):
            reader.read_fixed(8 * reader.read_integer(1))  # ABI fingerprint
    body_digest = hash_bytes(b"meterchain/transaction/v1", reader.get_bytes_since(start))
    if version < 3:
        digest = body_digest
    authorizations = [read_authorization(reader) for _ in reader.read_count()]
    public_keys = [public_key for public_key, _ in authorizations]
    return Transaction(
        id=(expiry_slot.to_bytes(8, "big") + digest[:24]).hex(),
        sender=sender,
        contract=contract,
        action=action,
        args=args,
        max_cpu_us=max_cpu_us,
        expiry_slot=expiry_slot,
        public_keys=public_keys,
        has_extension=version > 1,
        size_bytes=reader.offset - start,
        sponsor=sponsor,
        incarnation=incarnation,
        salt=salt,
        leading_calls=leading_calls,
        passkey_count=sum(len(public_key) > 64 for public_key in public_keys),
        has_invalid_assertion=not all(is_valid for _, is_valid in authorizations),
        body_digest=body_digest,
    )


def read_public_key(reader: Reader) -> str:
    """A passkey's scheme is the first byte of its compressed point."""
    if (key := reader.read_fixed(33))[0] not in (1, 2, 3):
        raise FormatError(f"expected scheme 1 to 3 at offset {reader.offset - 33}, got {key[0]}")
    return (key[1:] if key[0] == 1 else key).hex()


def read_authorization(reader: Reader) -> tuple[str, bool]:
    """Returns the key, and False for a passkey with a high `s` or without a verified user."""
    public_key, signature = read_public_key(reader), reader.read_fixed(64)
    if len(public_key) == 64:
        return public_key, True
    flags, _client_data = reader.read_bytes()[32], reader.read_bytes()
    return public_key, flags & 0b101 == 0b101 and int.from_bytes(signature[32:]) <= P256_ORDER // 2


def read_scope(reader: Reader) -> Scope:
    if contract := reader.read_name():
        return (contract,)
    return tuple(
        reader.read_name() + (f":{reader.read_name()}" if reader.read_integer(1) else "")
        for _ in reader.read_count()
    )


def read_error_code(reader: Reader) -> str:
    error_code = ERROR_CODES[reader.read_integer(1)]
    if error_code == "aborted":
        reader.read_name()
    if error_code in ("aborted", "cpu_exceeded", "time_exceeded"):
        reader.read_integer(4)
    return error_code


def read_call(reader: Reader) -> Call:
    return Call(reader.read_name(), reader.read_name(), reader.read_bytes())


def read_call_receipt(reader: Reader) -> CallReceipt:
    call = read_call(reader)
    error_code = read_error_code(reader) if reader.read_integer(1) else None
    return CallReceipt(call, error_code, reader.read_integer(), reader.read_integer(2))


def read_owed_call(reader: Reader) -> OwedCall:
    reader.read_version()
    debtor, sender, height = reader.read_name(), reader.read_name(), reader.read_integer()
    return OwedCall(debtor, sender, height, read_call(reader), read_error_code(reader))


def read_role(reader: Reader) -> Role:
    flags = reader.read_integer(1)
    return Role(
        can_create_accounts=bool(flags & 1),
        can_recover=bool(flags & 2),
        can_raise_allowances=bool(flags & 4),
        max_allowance_us=reader.read_integer(),
        can_ban=bool(reader.read_integer(1)),
        can_pause=bool(reader.read_integer(1)),
        actions_per_day=reader.read_integer(4),
    )


def read_sponsorship(reader: Reader) -> Sponsorship | None:
    is_present = reader.read_integer(1)
    return Sponsorship(read_scope(reader), reader.read_integer()) if is_present else None


def read_receipt(reader: Reader) -> Receipt:
    start = reader.offset
    if (flags := reader.read_integer(1)) > 31:
        raise FormatError(f"unknown receipt flags {flags} at offset {start}")
    error_code = read_error_code(reader) if flags & 1 else None
    fuel, cpu_us = reader.read_integer(), reader.read_integer()
    receipt = Receipt(error_code, fuel, cpu_us, reader.read_integer(16), [], [], [])
    for _ in reader.read_count():
        match reader.read_integer(1):
            case 0:
                receipt.times_us.append(reader.read_integer())
            case 1:
                receipt.cpu_readings_us.append(reader.read_integer())
            case 2:
                receipt.draws.append(reader.read_bytes())
            case variant:
                raise FormatError(f"unknown input variant {variant}")
    receipt.return_value = reader.read_bytes()
    for _ in reader.read_count():
        receipt.events.append(Event(reader.read_name(), reader.read_name(), reader.read_bytes()))
    if flags & 2:
        receipt.resource_us, receipt.cold_key_count = reader.read_integer(4), reader.read_integer(4)
        for _ in reader.read_count():
            index = reader.read_integer(1)
            receipt.failed_calls[index] = read_error_code(reader)
    if flags & 4:
        receipt.calls = [read_call_receipt(reader) for _ in reader.read_count()]
    receipt.has_overdraft = bool(flags & 8)
    if flags & 16 and error_code:
        receipt.failed_call_index = reader.read_integer(1)
    elif flags & 16:
        for _ in reader.read_count():
            receipt.leading_results.append((reader.read_bytes(), reader.read_integer(2)))
    receipt.size_bytes = reader.offset - start
    return receipt


def read_epoch(reader: Reader) -> Epoch:
    reader.read_version()
    return read_epoch_settings(reader, number=reader.read_integer(), is_sorted_by_key=False)


def read_epoch_settings(reader: Reader, number: int, *, is_sorted_by_key: bool = True) -> Epoch:
    """Reads the arguments of `schedule_epoch`, which are also the end of an `EpochConfig`."""
    activation_height, protocol_version = reader.read_integer(), reader.read_integer(4)
    producers = [(reader.read_name(), reader.read_fixed(64).hex()) for _ in reader.read_count()]
    if is_sorted_by_key:
        producers.sort(key=lambda producer: producer[1])
    return Epoch(
        producers=[name for name, _ in producers],
        parameters={name: reader.read_integer() for name in PARAMETER_NAMES},
        protocol_version=protocol_version,
        number=number,
        activation_height=activation_height,
        producer_keys=[keys for _, keys in producers],
    )


def read_incarnation_number(reader: Reader) -> int:
    number = reader.read_integer(4)
    reader.read_integer()  # salt
    return number


def read_header(reader: Reader) -> Header:
    start = reader.offset
    has_incarnation = reader.read_has_extension()
    protocol_version = reader.read_integer(4)
    epoch, view, _parent_view, height, slot = (reader.read_integer() for _ in range(5))
    return Header(
        protocol_version=protocol_version,
        epoch=epoch,
        view=view,
        height=height,
        slot=slot,
        parent_id=reader.read_fixed(32).hex(),
        producer=reader.read_name(),
        next_epoch=read_epoch(reader) if reader.read_integer(1) else None,
        seed=hash_bytes(b"meterchain/seed/v1", reader.read_fixed(96 + 32)[:32]),  # with seeds_hash
        fuel_bucket=reader.read_integer(),
        commitments=reader.read_fixed(3 * 32),
        state_root=reader.read_fixed(32).hex(),
        incarnation=read_incarnation_number(reader) if has_incarnation else 0,
        id=hash_bytes(b"meterchain/block/v1", reader.get_bytes_since(start)).hex(),
    )


def read_certificate(reader: Reader) -> Certificate:
    reader.read_version()
    reader.read_fixed(3 * 8)  # epoch, view, parent view
    certificate = Certificate(reader.read_fixed(32).hex(), [])
    for _ in reader.read_count():
        certificate.signer_indexes.append(reader.read_integer(2))
        reader.read_fixed(64)
    return certificate


def read_account_key(reader: Reader) -> AccountKey:
    public_key = read_public_key(reader)
    session = (read_scope(reader), reader.read_integer()) if reader.read_integer(1) else None
    return AccountKey(public_key, session)


def hash_receipt_tree(leaves: list[bytes]) -> bytes:
    """Returns the Merkle tree hash of RFC 6962 over the nonempty list `leaves`."""
    if len(leaves) == 1:
        return hashlib.sha256(b"\x00" + leaves[0]).digest()
    split = 1 << ((len(leaves) - 1).bit_length() - 1)
    children = hash_receipt_tree(leaves[:split]) + hash_receipt_tree(leaves[split:])
    return hashlib.sha256(b"\x01" + children).digest()


def hash_receipts(
    protocol_version: int, entries: list[tuple[Transaction, Receipt]], receipts: list[bytes]
) -> bytes:
    """Returns the `receipts_hash` of `entries`, whose encoded receipts are `receipts`."""
    if protocol_version < 5 or not entries:
        return hash_bytes(*receipts)
    prefixes, totals = [bytes.fromhex(transaction.id) for transaction, _ in entries], b""
    if protocol_version >= 6:
        prefixes = [transaction.body_digest for transaction, _ in entries]
        charged_us = min(sum(receipt.charged_us for _, receipt in entries), 2**64 - 1)
        has_system_call = any(transaction.contract == "system" for transaction, _ in entries)
        totals = charged_us.to_bytes(8, "little") + bytes([has_system_call])
    top = hash_receipt_tree(
        [prefix + receipt for prefix, receipt in zip(prefixes, receipts, strict=True)]
    )
    return hash_bytes(b"\x02", len(entries).to_bytes(4, "little"), top, totals)


def decode_final_block(data: bytes) -> Block:
    reader = Reader(data)
    header = read_header(reader)
    reader.read_fixed(64)  # the leader's signature
    ids_hash, transactions_hash = hashlib.sha256(), hashlib.sha256()
    entries, receipts = [], []
    for _ in reader.read_count():
        start = reader.offset
        transaction = read_signed_transaction(reader)
        ids_hash.update(bytes.fromhex(transaction.id))
        transactions_hash.update(reader.get_bytes_since(start))
        start = reader.offset
        entries.append((transaction, read_receipt(reader)))
        receipts.append(reader.get_bytes_since(start))
    certificate = read_certificate(reader) if reader.read_integer(1) else None
    if reader.offset != len(data):
        raise FormatError(f"block {header.height} has {len(data) - reader.offset} trailing bytes")
    receipts_hash = hash_receipts(header.protocol_version, entries, receipts)
    body_hashes = ids_hash.digest() + transactions_hash.digest() + receipts_hash
    return Block(header, entries, body_hashes, certificate)


def read_block_file(path: Path) -> Iterator[Block]:
    with path.open("rb") as file:
        first_line = file.readline()
        if first_line == RESUMED_BLOCKS_FILE_HEADER:
            file.read(Reader(file.read(8)).read_integer())  # the signed lineage
        elif first_line != BLOCKS_FILE_HEADER:
            raise FormatError(f"{path} does not start with {BLOCKS_FILE_HEADER!r}")
        while length := Reader(file.read(8)).read_integer():
            yield decode_final_block(file.read(length))
