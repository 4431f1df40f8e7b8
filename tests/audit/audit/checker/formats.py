"""Decoders for the formats of docs/protocol.md and the block file of docs/backup.md."""

import hashlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from audit.record import BLOCKS_FILE_HEADER

ERROR_CODES = (
    "allowance_exceeded", "arithmetic_overflow", "cpu_exceeded", "reservation_exceeded",
    "aborted", "unreachable", "memory_out_of_bounds", "invalid_arithmetic",
    "invalid_indirect_call", "stack_overflow", "call_depth_exceeded", "reentrant_call",
    "draw_without_reservation", "nested_draw", "call_after_draw", "seed_unavailable",
    "row_limit_exceeded", "data_limit_exceeded", "event_limit_exceeded", "input_limit_exceeded",
    "quota_exceeded", "unknown_contract", "unknown_action", "invalid_arguments",
    "unauthorized", "account_exists", "unknown_account", "invalid_module", "deployment_too_soon",
)  # fmt: skip
PARAMETER_NAMES = (
    "min_fuel_per_us", "max_fuel_per_us", "min_transaction_cpu_us", "max_transaction_cpu_us",
    "fuel_per_slot", "max_block_bytes", "deployment_delay_slots",
)  # fmt: skip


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

    def get_bytes_since(self, start: int) -> bytes:
        return self.data[start : self.offset]


@dataclass(slots=True)
class Transaction:
    id: str
    sender: str
    contract: str
    action: str
    args: bytes
    max_cpu_us: int
    expiry_slot: int


@dataclass(slots=True)
class Receipt:
    error_code: str | None
    fuel: int
    cpu_us: int
    scaled_usage: int
    times_us: list[int]
    cpu_readings_us: list[int]
    draws: list[bytes]

    @property
    def outcome(self) -> str:
        if self.error_code in ("allowance_exceeded", "arithmetic_overflow"):
            return "rejected"
        return "failed" if self.error_code else "executed"

    @property
    def charged_us(self) -> int:
        return 0 if self.outcome == "rejected" else self.cpu_us


@dataclass
class Epoch:
    """`producers` holds the names in the order of their public keys."""

    producers: list[str]
    parameters: dict[str, int]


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


@dataclass
class Block:
    """`body_hashes` is computed from the entries, for comparison with `header.commitments`."""

    header: Header
    entries: list[tuple[Transaction, Receipt]]
    body_hashes: bytes
    certificate: Certificate | None


def read_signed_transaction(reader: Reader) -> Transaction:
    start = reader.offset
    reader.read_version()
    sender, contract, action = reader.read_name(), reader.read_name(), reader.read_name()
    args = reader.read_bytes()
    max_cpu_us, expiry_slot, _salt = (reader.read_integer() for _ in range(3))
    digest = hash_bytes(b"meterchain/transaction/v1", reader.get_bytes_since(start))
    reader.read_fixed(reader.read_integer(4) * (1 + 32 + 64))  # authorizations
    transaction_id = (expiry_slot.to_bytes(8, "big") + digest[:24]).hex()
    return Transaction(transaction_id, sender, contract, action, args, max_cpu_us, expiry_slot)


def read_receipt(reader: Reader) -> Receipt:
    error_code = ERROR_CODES[reader.read_integer(1)] if reader.read_integer(1) else None
    if error_code == "aborted":
        reader.read_name()
    if error_code in ("aborted", "cpu_exceeded"):
        reader.read_integer(4)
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
    reader.read_bytes()  # return value
    for _ in reader.read_count():  # events
        reader.read_name()
        reader.read_name()
        reader.read_bytes()
    return receipt


def read_epoch(reader: Reader) -> Epoch:
    reader.read_version()
    reader.read_fixed(8 + 8 + 4)  # epoch, activation height, protocol version
    producers = []
    for _ in reader.read_count():
        producers.append(reader.read_name())
        reader.read_fixed(32 + 32)  # keys
    return Epoch(producers, {name: reader.read_integer() for name in PARAMETER_NAMES})


def read_header(reader: Reader) -> Header:
    start = reader.offset
    reader.read_version()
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


def skip_account_keys(reader: Reader) -> None:
    for _ in reader.read_count():
        reader.read_fixed(1 + 32)
        if reader.read_integer(1):  # session scope
            reader.read_name()
            reader.read_integer()


def decode_final_block(data: bytes) -> Block:
    reader = Reader(data)
    header = read_header(reader)
    reader.read_fixed(64)  # the leader's signature
    ids_hash, transactions_hash, receipts_hash = (hashlib.sha256() for _ in range(3))
    entries = []
    for _ in reader.read_count():
        start = reader.offset
        transaction = read_signed_transaction(reader)
        ids_hash.update(bytes.fromhex(transaction.id))
        transactions_hash.update(reader.get_bytes_since(start))
        start = reader.offset
        entries.append((transaction, read_receipt(reader)))
        receipts_hash.update(reader.get_bytes_since(start))
    certificate = read_certificate(reader) if reader.read_integer(1) else None
    if reader.offset != len(data):
        raise FormatError(f"block {header.height} has {len(data) - reader.offset} trailing bytes")
    body_hashes = ids_hash.digest() + transactions_hash.digest() + receipts_hash.digest()
    return Block(header, entries, body_hashes, certificate)


def read_block_file(path: Path) -> Iterator[Block]:
    with path.open("rb") as file:
        if file.readline() != BLOCKS_FILE_HEADER:
            raise FormatError(f"{path} does not start with {BLOCKS_FILE_HEADER!r}")
        while length := Reader(file.read(8)).read_integer():
            yield decode_final_block(file.read(length))
