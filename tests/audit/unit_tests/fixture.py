"""A small record that keeps every promise: three nodes and five blocks."""

from base64 import b64encode
from dataclasses import dataclass

from audit.checker.check import check_record
from audit.checker.formats import (
    Block,
    Certificate,
    Header,
    Reader,
    Receipt,
    Transaction,
    hash_bytes,
    read_signed_transaction,
)
from audit.checker.inputs import SLOT_US, derive_draw
from audit.checker.merkle import compute_root
from audit.checker.report import Report
from audit.checker.responses import get_head_height
from audit.checker.state_records import encode_account_key, encode_balance_key
from audit.record import EndState, Exchange, Json, Kind, Record, TransportError

NODES = ("p0", "p1", "f0")
LISTING_KINDS = (Kind.HISTORY, Kind.OWED_CALLS, Kind.FEED)
GENESIS_SLOT = 1_000
USED_US = 106_751_991_168
ALLOWANCE_US = 106_751_383_393
# 106,751,991,168,000 x 172,799 / 172,800, rounded down, plus a bill of 20 us.
SCALED_USAGE = 106_751_373_410_273
PUBLIC_KEY = "a1" * 32
KEYS = {"keys": [{"public_key": PUBLIC_KEY, "scope": "full"}], "threshold": 1}


def encode_name(name: str) -> bytes:
    return bytes([len(name)]) + name.encode()


def encode_integer(value: int, length: int = 8) -> bytes:
    return value.to_bytes(length, "little")


@dataclass
class Submission:
    encoded: str
    transaction: Transaction


def create_submission(
    action: str,
    args: bytes = b"",
    max_cpu_us: int = 5_000,
    expiry_slot: int = GENESIS_SLOT + 500,
    *,
    contract: str = "arcade",
    public_key: str = PUBLIC_KEY,
) -> Submission:
    data = b"\x01" + b"".join(map(encode_name, ("alice", contract, action)))
    data += encode_integer(len(args), 4) + args
    data += b"".join(map(encode_integer, (max_cpu_us, expiry_slot, 0)))
    data += encode_integer(1, 4) + b"\x01" + bytes.fromhex(public_key) + bytes(64)
    return Submission(b64encode(data).decode(), read_signed_transaction(Reader(data)))


def encode_full_key(public_key: str) -> bytes:
    return b"\x01" + bytes.fromhex(public_key) + b"\0"


def encode_account(scaled_usage: int, public_key: str = PUBLIC_KEY) -> bytes:
    window = encode_integer(scaled_usage, 16) + encode_integer(GENESIS_SLOT + 1)
    keys = b"\x01" + encode_integer(1, 4) + encode_full_key(public_key)
    return b"\x01" + encode_integer(ALLOWANCE_US) + window + bytes(8 + 1) + keys


def encode_entries(entries: dict[bytes, bytes]) -> list[Json]:
    return [{"key": key.hex(), "value": value.hex()} for key, value in entries.items()]


STATE = {
    encode_account_key("alice"): encode_account(SCALED_USAGE),
    encode_balance_key("alice"): encode_integer(5),
    encode_balance_key("sink"): encode_integer(2**64 - 1),
}
STATE_ROOT = compute_root(STATE, 1)


def create_proof(key: bytes) -> Json:
    steps, subtree = [], STATE
    for bit_index in range(256):
        bits = {other: int.from_bytes(hash_bytes(other)) >> (255 - bit_index) for other in subtree}
        sibling = {other: STATE[other] for other in subtree if bits[other] != bits[key]}
        if sibling:
            steps.append({"bit_index": bit_index, "sibling": compute_root(sibling, 1)})
            subtree = {other: STATE[other] for other in subtree if other not in sibling}
    return {"value": STATE[key].hex(), "steps": steps}


def derive_seed(height: int) -> bytes:
    return hash_bytes(encode_integer(height))


def create_block(height: int, entries: list[tuple[Transaction, Receipt]]) -> Block:
    header = Header(
        id=f"id{height}",
        protocol_version=1,
        epoch=0,
        view=height,
        height=height,
        slot=GENESIS_SLOT + height,
        parent_id=f"id{height - 1}",
        producer=NODES[height % 2],
        next_epoch=None,
        seed=derive_seed(height),
        fuel_bucket=2_000_000 - sum(receipt.fuel for _, receipt in entries),
        commitments=b"hashes",
        state_root=STATE_ROOT if height else "genesis root",
    )
    return Block(header, entries, b"hashes", Certificate(header.id, [0, 1]))


def create_status(height: int, is_ready: bool = True) -> Json:
    return {
        "ready": is_ready,
        "final_height": height,
        "final_slot": GENESIS_SLOT + height,
        "final_block_id": f"id{height}",
        "state_root": STATE_ROOT,
        "pending_count": 0,
        "pending_bill_us": "0",
    }


def create_genesis() -> Json:
    rows = {b"balances\0alice\0": encode_integer(5), b"balances\0sink\0": encode_integer(2**64 - 1)}
    return {
        "protocol_version": 1,
        "slot": GENESIS_SLOT,
        "producers": [
            {"name": "p1", "public_key": "bb", "seed_key": "dd"},
            {"name": "p0", "public_key": "aa", "seed_key": "cc"},
        ],
        "parameters": {
            "min_fuel_per_us": 2_000,
            "max_fuel_per_us": 32_000,
            "fuel_per_slot": 10**6,
            "deployment_delay_slots": 1,
        },
        "accounts": [
            {"name": "alice", "allowance_us": str(ALLOWANCE_US), "used_us": str(USED_US), **KEYS}
        ],
        "contracts": [{"name": "arcade", "code": "00", "rows": encode_entries(rows)}],
    }


class Fixture:
    """Block 1 holds a roll and block 2 an overflow. Tests change an attribute and check again."""

    def __init__(self) -> None:
        self.roll = create_submission("roll")
        self.block_time_us = (GENESIS_SLOT + 1) * SLOT_US
        times_us = [self.block_time_us - SLOT_US, self.block_time_us]
        draw = derive_draw(derive_seed(1), self.roll.transaction.id, 0, 8)
        self.roll_receipt = Receipt(None, 80_000, 20, SCALED_USAGE, times_us, [10, 20], [draw])
        self.transfer = transfer = create_submission(
            "transfer", encode_name("sink") + encode_integer(1)
        )
        self.overflow_receipt = Receipt("arithmetic_overflow", 50_000, 9, SCALED_USAGE, [], [], [])
        self.blocks = [
            create_block(0, []),
            create_block(1, [(self.roll.transaction, self.roll_receipt)]),
            create_block(2, [(transfer.transaction, self.overflow_receipt)]),
            create_block(3, []),
            create_block(4, []),
        ]
        self.abandoned_blocks: list[Block] | None = None
        self.end_state = EndState(
            statuses={node: create_status(4) for node in NODES},
            headers={node: [dict(vars(block.header)) for block in self.blocks] for node in NODES},
            bench_report={"lost_count": 0},
            verify_report={"state_roots_match": True},
            recovery_failures=[],
        )
        dump = {"height": 3, "entries": encode_entries(STATE)}
        self.record = Record(create_genesis(), [], [], dump, self.end_state)

        self.add_submission("p0", self.roll, "pending")
        self.client_receipt = {
            "id": transfer.transaction.id,
            "height": 2,
            "sender": "alice",
            "action": "transfer",
            "outcome": "rejected",
            "error_code": "arithmetic_overflow",
            "cpu_us": 9,
            "charged_us": 0,
            "fuel": 50_000,
            "inputs": [],
            "events": [],
        }
        self.refusals = [self.add_refusal(node) for node in NODES]
        self.add_submission("p0", transfer, "final", receipt=self.client_receipt)
        self.account: Json = {
            **KEYS,
            "height": 2,
            "cpu": {
                "allowance_us": str(ALLOWANCE_US),
                "scaled_usage": str(SCALED_USAGE),
                "last_charged_slot": GENESIS_SLOT + 1,
                "used_us": "106750755637",
                "available_us": "627756",
            },
            "proof": create_proof(encode_account_key("alice")),
        }
        self.add_exchange("p1", Kind.ACCOUNT, "alice", self.account)
        self.balance = {
            "height": 2,
            "value": "5",
            "proof": create_proof(encode_balance_key("alice")),
        }
        self.add_exchange("p1", Kind.BALANCE, "alice", self.balance)
        page = {"height": 2, "first_height": 0, "next_cursor": None}
        self.add_exchange("p1", Kind.HISTORY, "bob", page | {"transactions": []})
        self.add_exchange("p1", Kind.OWED_CALLS, "bob", page | {"calls": []})
        block = {"height": 2, "id": "id2", "transactions": [self.client_receipt]}
        request = {"filter": {"sender": "alice", "skip_empty": True}, "from_height": 2}
        messages = [{"type": "status", "height": 2}, {"type": "block", "block": block}]
        self.add_exchange("p1", Kind.FEED, request, messages)
        self.add_status("p0", 3)

    def get_time(self) -> float:
        """Each request takes a second, except that listings run beside the next one."""
        return sum(exchange.kind not in LISTING_KINDS for exchange in self.record.exchanges)

    def add_exchange(self, node: str, kind: Kind, request: Json, response: Json) -> Exchange:
        time = self.get_time()
        exchange = Exchange(node, kind, request, time, time + 0.5, 200, response)
        exchange.height, exchange.age_ms, exchange.is_stale = 4, 0, False
        if response:
            exchange.height = get_head_height(exchange) or exchange.height
            exchange.is_stale = kind == Kind.STATUS and not response["ready"]
        self.record.exchanges.append(exchange)
        return exchange

    def add_entry(self, height: int, submission: Submission) -> Receipt:
        """Appends an executed transaction. It leaves the dump at height 3 and later usage wrong."""
        receipt = Receipt(None, 0, 1, 0, [], [], [])
        self.blocks[height].entries.append((submission.transaction, receipt))
        return receipt

    def add_status(self, node: str, height: int, is_ready: bool = True) -> Json:
        return self.add_exchange(node, Kind.STATUS, None, create_status(height, is_ready)).response

    def add_downtime(self, node: str) -> None:
        exchange = self.add_exchange(node, Kind.STATUS, None, None)
        exchange.http_status, exchange.transport_error = None, TransportError.REFUSED

    def add_submission(
        self, node: str, submission: Submission, status: str, **fields: Json
    ) -> Exchange:
        result = {"id": submission.transaction.id, "status": status, **fields}
        return self.add_exchange(node, Kind.SUBMIT, submission.encoded, {"results": [result]})

    def add_lookup(self, node: str, submission: Submission, status: str) -> None:
        transaction_id = submission.transaction.id
        self.add_exchange(
            node, Kind.LOOKUP, transaction_id, {"id": transaction_id, "status": status}
        )

    def add_refusal(self, node: str) -> Json:
        details = {
            "height": 1,
            "required_us": "9983",
            "available_us": "9982",
            "retry_slot": GENESIS_SLOT + 2,
        }
        error = {"code": "allowance_exceeded", "message": "text", "details": details}
        self.add_submission(
            node, create_submission("roll", max_cpu_us=9_983), "refused", error=error
        )
        return error

    def check_record(self) -> Report:
        return check_record(self.record, self.blocks, (), self.abandoned_blocks)
