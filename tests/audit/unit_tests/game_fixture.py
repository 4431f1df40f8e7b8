"""A record of the prize game under protocol version 3, to which tests add blocks and answers."""

from base64 import b64encode
from collections import defaultdict

from audit.checker.formats import (
    Call,
    CallReceipt,
    Event,
    Reader,
    Receipt,
    read_signed_transaction,
)
from audit.checker.inputs import compute_resource_us, derive_draw
from audit.checker.merkle import compute_root
from audit.checker.state_records import encode_account_key
from audit.checker.window import Window
from audit.record import (
    DRAW_ACTION,
    PAID_EVENT,
    PAY_ACTION,
    WON_EVENT,
    EndState,
    Exchange,
    Json,
    Kind,
    Record,
)
from unit_tests.fixture import (
    GENESIS_SLOT,
    KEYS,
    PUBLIC_KEY,
    Fixture,
    Submission,
    create_block,
    create_genesis,
    derive_seed,
    encode_entries,
    encode_full_key,
    encode_integer,
    encode_name,
)

ALLOWANCE_US = 1_000_000
NAMES = ("operator", "alice", "bob", "staff", "sponsor", "arcade")
FUEL = 80_000


def encode_keys() -> bytes:
    return encode_integer(1, 4) + encode_full_key(PUBLIC_KEY) + b"\1"


def encode_window(window: Window) -> bytes:
    usage = encode_integer(window.scaled_usage, 16)
    return encode_integer(window.allowance_us) + usage + encode_integer(window.last_charged_slot)


class GameFixture(Fixture):
    """Each added transaction gets a block of its own, and a receipt that is charged correctly.

    The dump is of the genesis, until `dump_state` replaces it.
    """

    def __init__(self) -> None:
        genesis = create_genesis() | {"protocol_version": 3}
        genesis["producers"].reverse()
        genesis["accounts"] = [
            {"name": name, "allowance_us": ALLOWANCE_US, **KEYS} for name in NAMES
        ]
        genesis["contracts"][0]["rows"] = []
        self.windows = {name: Window(ALLOWANCE_US, 0, GENESIS_SLOT) for name in NAMES}
        self.player_windows: defaultdict[str, Window] = defaultdict(lambda: Window(0, 0, 0))
        self.salt = 0
        self.blocks = []
        self.abandoned_blocks = None
        self.end_state = EndState({}, {}, None, {"state_roots_match": True}, [])
        self.record = Record(genesis, [], [], None, self.end_state)
        self.add_block()
        self.dump_state({})

    @property
    def height(self) -> int:
        return len(self.blocks) - 1

    def add_block(self) -> None:
        block = create_block(len(self.blocks), [])
        block.header.protocol_version = 3
        if self.blocks:
            block.header.state_root = self.blocks[-1].header.state_root
        self.blocks.append(block)

    def encode_account(self, name: str, extension: bytes = b"") -> bytes:
        fields = encode_window(self.windows[name]) + bytes(8 + 1) + b"\1" + encode_keys()[:-1]
        return bytes([2 if extension else 1]) + fields + extension

    def dump_state(self, records: dict[bytes, bytes]) -> None:
        """Dumps the accounts and `records` as the state of the latest block."""
        state = {encode_account_key(name): self.encode_account(name) for name in NAMES} | records
        self.record.state_dump = {"height": self.height, "entries": encode_entries(state)}
        self.blocks[-1].header.state_root = compute_root(state, 3)

    def create_submission(
        self, sender: str, contract: str, action: str, args: bytes, sponsor: str | None = None
    ) -> Submission:
        self.salt += 1
        data = bytes([2 if sponsor else 1]) + b"".join(map(encode_name, (sender, contract, action)))
        data += encode_integer(len(args), 4) + args
        data += b"".join(map(encode_integer, (5_000, GENESIS_SLOT + 500, self.salt)))
        data += b"\1" + encode_name(sponsor) + b"\0" if sponsor else b""
        data += encode_integer(1, 4) + b"\1" + bytes.fromhex(PUBLIC_KEY) + bytes(64)
        return Submission(b64encode(data).decode(), read_signed_transaction(Reader(data)))

    def add_receipt(
        self,
        submission: Submission,
        error_code: str | None = None,
        *,
        cpu_us: int = 20,
        size_bytes: int = 0,
    ) -> Receipt:
        transaction = submission.transaction
        receipt = Receipt(error_code, FUEL, cpu_us, 0, [], [], [], size_bytes=size_bytes)
        receipt.resource_us = compute_resource_us(transaction, receipt)
        if error_code == "allowance_exceeded":
            receipt.cpu_us = receipt.resource_us = 0
        self.add_block()
        block, window = self.blocks[-1], self.windows[transaction.payer]
        if receipt.outcome != "rejected":
            window.charge_bill(block.header.slot, cpu_us)
            if transaction.sponsor:
                self.player_windows[transaction.sender].charge_bill(block.header.slot, cpu_us)
        receipt.scaled_usage = window.scaled_usage
        block.entries.append((transaction, receipt))
        block.header.fuel_bucket -= FUEL
        return receipt

    def add_action(
        self, sender: str, action: str, args: bytes, error_code: str | None = None
    ) -> Receipt:
        return self.add_receipt(self.create_submission(sender, "system", action, args), error_code)

    def add_play(self, error_code: str | None = None, sponsor: str | None = None) -> Receipt:
        submission = self.create_submission("alice", "game", "play", b"", sponsor)
        return self.add_receipt(submission, error_code)

    def set_paused(self, contract: str, is_paused: bool) -> None:
        self.add_action("operator", "set_paused", encode_name(contract) + bytes([is_paused]))

    def add_draw(self, error_code: str | None = None) -> tuple[str, Receipt]:
        """Adds one prize for `bob`, whose payment ends with `error_code`. Returns the call's id."""
        args = encode_name("bob") + encode_name("bank")
        submission = self.create_submission("alice", "game", DRAW_ACTION, args)
        receipt, transaction_id = self.add_receipt(submission), submission.transaction.id
        receipt.draws = [derive_draw(derive_seed(self.height), transaction_id, 0, 8)]
        prize = encode_integer(int.from_bytes(receipt.draws[0], "little") >> 2) + encode_name("bob")
        receipt.events = [Event("game", WON_EVENT, prize)]
        if error_code is None:
            receipt.events.append(Event("bank", PAID_EVENT, prize))
        call = Call("bank", PAY_ACTION, prize)
        receipt.calls = [CallReceipt(call, error_code, 1, len(receipt.events) - 1)]
        return f"{transaction_id}00", receipt

    def add_retry(self, call_id: str, draw: Receipt, error_code: str | None = None) -> Receipt:
        receipt = self.add_action("bob", "retry_call", bytes.fromhex(call_id), error_code)
        if error_code is None:
            receipt.events = [Event("bank", PAID_EVENT, draw.calls[0].call.args)]
        return receipt

    def describe_receipt(self, height: int) -> Json:
        """Returns the receipt of the block at `height`, as the API shows it."""
        transaction, receipt = self.blocks[height].entries[0]
        names = ("outcome", "error_code", "cpu_us", "charged_us", "fuel", "resource_us")
        return {name: getattr(receipt, name) for name in names} | {
            "id": transaction.id,
            "height": height,
            "sender": transaction.sender,
            **({"sponsor": transaction.sponsor} if transaction.sponsor else {}),
            "action": transaction.action,
            "inputs": [{"kind": "random", "value": draw.hex()} for draw in receipt.draws],
            "events": [{"contract": item.contract, "name": item.name} for item in receipt.events],
            "calls": [
                {
                    "id": f"{transaction.id}00",
                    "outcome": "failed" if call.error_code else "executed",
                }
                for call in receipt.calls
            ],
            "failed_calls": [
                {"index": 0, "error_code": call.error_code}
                for call in receipt.calls
                if call.error_code
            ],
        }

    def add_read(self, kind: Kind, request: Json, response: Json) -> Exchange:
        """Adds an answer from the latest block."""
        exchange = self.add_exchange("p0", kind, request, {"height": self.height} | response)
        exchange.height = self.height
        return exchange

    def add_refusal_code(self, submission: Submission, code: str) -> None:
        """Adds a refusal by a node that is known to be at the latest block."""
        self.add_read(Kind.CONTRACT, "absent", {"code_hash": None, "versions": []})
        self.add_submission("p0", submission, "refused", error={"code": code}).height = self.height
