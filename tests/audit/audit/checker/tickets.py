"""A model of deferred draws, which follows each ticket from its commit to its settlement."""

from collections import defaultdict, deque
from dataclasses import dataclass
from math import isqrt

from audit.checker.formats import (
    Block,
    Call,
    DrawTerms,
    Epoch,
    Header,
    Reader,
    Receipt,
    Transaction,
    hash_bytes,
    read_call,
)
from audit.checker.report import Promise, Report
from audit.checker.threshold import verify_signature
from audit.checker.window import divide_rounding_up
from audit.record import SETTLE_ACTION

FIRST_PROTOCOL_VERSION = 5
LIFETIME_SLOTS = 600
ENTRY_FUEL = 8_000
ENTRY_BYTE_FUEL = 20
# The chain is idle at the end of a record, so a ticket has had this many blocks to settle.
MAX_FINAL_AGE_BLOCKS = 64


@dataclass(frozen=True, slots=True)
class Ticket:
    id: str
    sender: str
    call: Call
    max_fuel: int
    size_bytes: int


def list_tickets(receipt: Receipt) -> list[Ticket]:
    tickets = []
    for event in receipt.events:
        if (event.contract, event.name) == ("system", "ticket"):
            reader = Reader(event.data)
            fields = (reader.read_fixed(32).hex(), reader.read_name(), read_call(reader))
            tickets.append(Ticket(*fields, reader.read_integer(), len(event.data)))
    return tickets


def compute_prepayment(epoch: Epoch, receipt: Receipt) -> tuple[int, int]:
    """Returns the bytes and the microseconds that a commit pays for its settlements."""
    tickets, parameters = list_tickets(receipt), epoch.parameters
    rate = isqrt(parameters["min_fuel_per_us"] * parameters["max_fuel_per_us"])
    fuels = (
        ticket.max_fuel + ENTRY_FUEL + ENTRY_BYTE_FUEL * ticket.size_bytes for ticket in tickets
    )
    charge_us = sum(divide_rounding_up(fuel, rate) for fuel in fuels)
    return sum(ticket.size_bytes for ticket in tickets), charge_us


def get_expected_error_code(draw: bytes) -> str | None:
    """Mirrors `settle_bet` in recorder/contracts/lottery.wat."""
    if draw[0] < 32:
        return "aborted"
    return "arithmetic_overflow" if draw[0] < 64 else None


class TicketModel:
    """`requests` has the heights without a seed, and whether each is held for new keys."""

    def __init__(self, report: Report, paused: set[str]) -> None:
        self.report = report
        self.paused = paused
        self.queues: defaultdict[str, deque[tuple[int, Ticket]]] = defaultdict(deque)
        self.requests: dict[int, bool] = {}
        self.messages: dict[int, bytes] = {}
        self.seeds: dict[int, bytes] = {}
        self.chain_id = ""
        self.public_key: bytes | None = None
        self.has_new_tickets = False

    def may_write_records(self, block: Block) -> bool:
        """Returns whether `block` can settle a ticket, release a request or end a postponement."""
        return (
            any(transaction.draw for transaction, _ in block.entries)
            or any(self.requests.values())
            or bool(self.requests and block.header.next_epoch)
        )

    def apply_commits(self, header: Header, transaction: Transaction, receipt: Receipt) -> None:
        for index, ticket in enumerate(list_tickets(receipt)):
            digest = hash_bytes(
                b"meterchain/ticket/v1", bytes.fromhex(transaction.id), index.to_bytes(4, "little")
            )
            ticket_id = ((header.slot + LIFETIME_SLOTS).to_bytes(8, "big") + digest[:24]).hex()
            expected = {"id": ticket_id, "sender": transaction.sender}
            actual = {"id": ticket.id, "sender": ticket.sender}
            self.report.require_fields(Promise.DEFERRED_DRAWS, actual, expected, transaction.id)
            self.queues[ticket.call.contract].append((header.height, ticket))
            self.has_new_tickets = True

    def apply_draw_entry(
        self, header: Header, transaction: Transaction, terms: DrawTerms, receipt: Receipt
    ) -> None:
        report = self.report
        bill = (receipt.cpu_us, receipt.resource_us, receipt.has_overdraft)
        report.require_equal(
            Promise.DEFERRED_DRAWS, bill, (0, 0, False), "{}: the bill", transaction.id
        )
        if transaction.contract == "system":
            self.apply_seed(transaction, terms)
        elif queue := self.queues[transaction.contract]:
            height, ticket = queue.popleft()
            report.coverage[f"settlements after {min(header.height - height, 3)} blocks"] += 1
            self.check_settlement(transaction, receipt, ticket, self.seeds.get(height, b""))
        else:
            report.require(Promise.DEFERRED_DRAWS, False, "{} has no ticket", transaction.id)

    def apply_seed(self, transaction: Transaction, terms: DrawTerms) -> None:
        reader = Reader(transaction.args)
        height, signature = reader.read_integer(), reader.read_fixed(48)
        seed = hash_bytes(b"meterchain/ticket-seed/v1", signature)
        is_requested = self.requests.pop(height, True) is False and terms.seed == seed
        template = "{} records a seed that block {} does not request"
        self.report.require(Promise.DEFERRED_DRAWS, is_requested, template, transaction.id, height)
        if is_requested:
            self.report.coverage["threshold signatures"] += 1
            is_valid = verify_signature(self.public_key or b"", self.messages[height], signature)
            template = "the signature for block {} is invalid under the producers' draw keys"
            self.report.require(Promise.DEFERRED_DRAWS, is_valid, template, height)
        self.seeds[height] = seed

    def check_settlement(
        self, transaction: Transaction, receipt: Receipt, ticket: Ticket, seed: bytes
    ) -> None:
        call = Call(transaction.contract, transaction.action, transaction.args)
        actual: tuple[object, ...] = (transaction.sender, call, transaction.draw)
        expected = (ticket.sender, ticket.call, DrawTerms(ticket.id, seed, ticket.max_fuel))
        template = "the settlement {}"
        self.report.require_equal(Promise.DEFERRED_DRAWS, actual, expected, template, ticket.id)
        is_running = transaction.contract not in self.paused
        template = "{} is settled while its contract is paused"
        self.report.require(Promise.DEFERRED_DRAWS, is_running, template, ticket.id)
        if transaction.action == SETTLE_ACTION:
            error_codes = [get_expected_error_code(draw) for draw in receipt.draws]
            template = "the error_code of the settlement {}"
            self.report.require_equal(
                Promise.DEFERRED_DRAWS, [receipt.error_code], error_codes, template, ticket.id
            )

    def finish_block(self, header: Header, *, changes_keys: bool, public_key: bytes | None) -> bool:
        """Returns whether a seed of the present keys is missing, which postpones their change.

        `public_key` is that of the block's producers, or None if they have no draw keys.
        """
        self.public_key = public_key
        if header.height == 0:
            self.chain_id = header.parent_id
        if header.protocol_version < FIRST_PROTOCOL_VERSION:
            template = "block {} commits a ticket under protocol version {}"
            details = (header.height, header.protocol_version)
            self.report.require(
                Promise.DEFERRED_DRAWS, not self.has_new_tickets, template, *details
            )
        is_postponed = changes_keys and not all(self.requests.values())
        if public_key and not changes_keys:
            self.requests = dict.fromkeys(self.requests, False)
        if self.has_new_tickets:
            self.messages[header.height] = hash_bytes(
                b"meterchain/seed-request/v1",
                bytes.fromhex(self.chain_id),
                header.height.to_bytes(8, "little"),
                header.seed,
            )
            self.requests[header.height], self.has_new_tickets = changes_keys, False
        self.report.coverage["blocks that postpone an epoch for a seed"] += is_postponed
        return is_postponed

    def check_end(self, final_height: int) -> None:
        for contract, queue in self.queues.items():
            if queue and contract not in self.paused:
                height, ticket = queue[0]
                is_recent = final_height - height < MAX_FINAL_AGE_BLOCKS
                template = "the ticket {} of block {} was never settled"
                self.report.require(Promise.DEFERRED_DRAWS, is_recent, template, ticket.id, height)
