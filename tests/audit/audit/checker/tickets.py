"""A model of deferred draws, which follows each ticket from its commit to its settlement."""

from collections import defaultdict, deque
from dataclasses import dataclass, field, replace
from heapq import heappop, heappush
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
SPONSORED_VERSION = 6
LIFETIME_SLOTS = 600
MAX_RETRY_DELAY_SLOTS = 7_200
# The price of 1,024 bytes and 8 cold keys, which a prepayment includes.
ORDINARY_RESOURCE_US = 37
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
    caller: str | None

    @property
    def commit_slot(self) -> int:
        return int(self.id[:16], 16) - LIFETIME_SLOTS


@dataclass(frozen=True, slots=True, order=True)
class Attempt:
    """`due_slot` is that of the commit for the first attempt."""

    due_slot: int
    ticket_id: str
    index: int
    ticket: Ticket = field(compare=False)
    seed: bytes


def list_tickets(receipt: Receipt) -> list[Ticket]:
    tickets = []
    for event in receipt.events:
        if (event.contract, event.name) == ("system", "ticket"):
            reader = Reader(event.data)
            fields = (reader.read_fixed(32).hex(), reader.read_name(), read_call(reader))
            max_fuel = reader.read_integer()
            caller = reader.read_name() if reader.offset < len(event.data) else None
            tickets.append(Ticket(*fields, max_fuel, len(event.data), caller))
    return tickets


def compute_fuel_us(epoch: Epoch, fuel: int) -> int:
    parameters = epoch.parameters
    rate = isqrt(parameters["min_fuel_per_us"] * parameters["max_fuel_per_us"])
    return divide_rounding_up(fuel, rate)


def compute_settlement_charge_us(
    epoch: Epoch, transaction: Transaction, terms: DrawTerms, receipt: Receipt, resource_us: int
) -> int:
    """Returns what a contract with allowance pays for an attempt with that `resource_us`."""
    entry_fuel = ENTRY_FUEL + ENTRY_BYTE_FUEL * transaction.size_bytes
    prepaid_us = compute_fuel_us(epoch, terms.max_fuel + entry_fuel) + ORDINARY_RESOURCE_US
    cost_us = max(compute_fuel_us(epoch, receipt.fuel), resource_us)
    return max(0, cost_us - (0 if terms.attempt_index else prepaid_us))


def compute_prepayment(epoch: Epoch, receipt: Receipt) -> tuple[int, int]:
    """Returns the bytes and the microseconds that a commit pays for its settlements."""
    tickets = list_tickets(receipt)
    fuels = (
        ticket.max_fuel + ENTRY_FUEL + ENTRY_BYTE_FUEL * ticket.size_bytes for ticket in tickets
    )
    charge_us = sum(compute_fuel_us(epoch, fuel) for fuel in fuels)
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
        self.retries: defaultdict[str, list[Attempt]] = defaultdict(list)
        self.rejection: tuple[Transaction, Receipt, Attempt] | None = None
        self.requests: dict[int, bool] = {}
        self.messages: dict[int, bytes] = {}
        self.seeds: dict[int, bytes] = {}
        self.chain_id = ""
        self.public_key: bytes | None = None
        self.has_new_tickets = False
        self.final_slot = 0

    def may_write_records(self, block: Block) -> bool:
        """Returns whether `block` can lose a ticket, release a request or end a postponement."""
        return (
            any(transaction.draw and not transaction.sponsor for transaction, _ in block.entries)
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

    def check_postponement(self, transaction: Transaction | None, receipt: Receipt | None) -> bool:
        """Precedes each entry and each end of a block. Returns whether a postponement was due."""
        if self.rejection is None:
            return False
        (rejected, rejected_receipt, attempt), self.rejection = self.rejection, None
        charge_us = rejected_receipt.resource_us
        args = bytes.fromhex(rejected.id) + charge_us.to_bytes(4, "little")
        expected = ([Call("system", "postpone_ticket", args)], rejected.contract, None, charge_us)
        actual = None
        if transaction and receipt:
            actual = (
                transaction.calls,
                transaction.sponsor,
                receipt.error_code,
                receipt.charged_us,
            )
        template = "the entry after the rejected settlement {}"
        self.report.require_equal(Promise.OVERFLOW, actual, expected, template, rejected.id)
        self.keep_ticket(attempt)
        return True

    def keep_ticket(self, attempt: Attempt) -> None:
        due_slot = attempt.due_slot + min(2 ** (attempt.index + 1), MAX_RETRY_DELAY_SLOTS)
        retry = replace(attempt, due_slot=due_slot, index=attempt.index + 1)
        heappush(self.retries[attempt.ticket.call.contract], retry)

    def take_attempt(self, header: Header, contract: str, *, has_allowance: bool) -> Attempt | None:
        """Removes the only attempt of `contract` that can be next."""
        queue, retries = self.queues[contract], self.retries[contract]
        next_slot = queue[0][1].commit_slot if queue else header.slot
        if retries and has_allowance and retries[0].due_slot <= next_slot:
            self.report.coverage["retries of tickets"] += 1
            return heappop(retries)
        if not queue:
            return None
        height, ticket = queue.popleft()
        self.report.coverage[f"settlements after {min(header.height - height, 3)} blocks"] += 1
        return Attempt(ticket.commit_slot, ticket.id, 0, ticket, self.seeds.get(height, b""))

    def apply_draw_entry(
        self,
        header: Header,
        transaction: Transaction,
        terms: DrawTerms,
        receipt: Receipt,
        *,
        has_allowance: bool = True,
    ) -> None:
        """`has_allowance` tells whether the account of the entry's contract can pay for a retry."""
        report, contract = self.report, transaction.contract
        is_sponsored = header.protocol_version >= SPONSORED_VERSION and contract != "system"
        bill = (receipt.cpu_us, 0 if is_sponsored else receipt.charged_us, transaction.sponsor)
        expected = (0, 0, contract if is_sponsored else None)
        report.require_equal(Promise.DEFERRED_DRAWS, bill, expected, "{}: the bill", transaction.id)
        if contract == "system":
            self.apply_seed(transaction, terms)
        elif attempt := self.take_attempt(header, contract, has_allowance=has_allowance):
            self.check_settlement(transaction, receipt, attempt)
            if is_sponsored and receipt.outcome == "rejected":
                self.rejection = (transaction, receipt, attempt)
            elif is_sponsored and receipt.error_code:
                self.keep_ticket(attempt)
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
        self, transaction: Transaction, receipt: Receipt, attempt: Attempt
    ) -> None:
        ticket = attempt.ticket
        terms = DrawTerms(ticket.id, attempt.seed, ticket.max_fuel, ticket.caller, attempt.index)
        call = Call(transaction.contract, transaction.action, transaction.args)
        actual: tuple[object, ...] = (transaction.sender, call, transaction.draw)
        expected = (ticket.sender, ticket.call, terms)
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
        self.check_postponement(None, None)
        self.public_key, self.final_slot = public_key, header.slot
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
        for contract, retries in self.retries.items():
            if retries and contract not in self.paused:
                is_recent = self.final_slot - retries[0].due_slot < MAX_FINAL_AGE_BLOCKS
                template = "the failed ticket {} was not retried"
                self.report.require(
                    Promise.DEFERRED_DRAWS, is_recent, template, retries[0].ticket_id
                )
        for contract, queue in self.queues.items():
            if queue and contract not in self.paused:
                height, ticket = queue[0]
                is_recent = final_height - height < MAX_FINAL_AGE_BLOCKS
                template = "the ticket {} of block {} was never settled"
                self.report.require(Promise.DEFERRED_DRAWS, is_recent, template, ticket.id, height)
