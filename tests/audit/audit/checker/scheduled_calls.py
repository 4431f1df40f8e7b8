"""A model of the queues of the timers, and of the order in which blocks must run them."""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, replace

from audit.checker.formats import (
    RESOURCE_ERROR_CODES,
    Epoch,
    Header,
    Reader,
    Receipt,
    Transaction,
    hash_bytes,
)
from audit.checker.report import Promise, Report
from audit.record import FIRE_TIMER_ACTION, SET_TIMER_ACTION, Exchange, TimerMode

MAX_CPU_US = 20_000
MANDATORY_WEIGHT = 4_000_000
COLD_KEY_WEIGHT = 64_000
CONTRACT_WEIGHT = 500_000
MAX_RETRY_DELAY_SLOTS = 7_200


@dataclass(frozen=True, slots=True)
class ScheduledCall:
    """`failure` is the attempt count, the transaction id and the error code."""

    due_slot: int
    args: bytes
    failure: tuple[int, str, str] | None = None


def delay_call(call: ScheduledCall, slot: int, attempt_id: str, error_code: str) -> ScheduledCall:
    attempt_count = (call.failure[0] if call.failure else 0) + 1
    due_slot = slot + min(2**attempt_count, MAX_RETRY_DELAY_SLOTS)
    return replace(call, due_slot=due_slot, failure=(attempt_count, attempt_id, error_code))


def get_max_cpu_us(epoch: Epoch) -> int:
    return min(MAX_CPU_US, epoch.parameters["max_transaction_cpu_us"])


def compute_order(parent_seed: bytes, contract: str) -> bytes:
    return hash_bytes(
        b"meterchain/schedule/v1", parent_seed, bytes([len(contract)]), contract.encode()
    )


class ScheduledCallModel:
    """`queues` is by contract and key. The audit's calls stay within a quarter of a block's budget.

    `find_wait_reason` takes a contract and a slot.
    """

    def __init__(self, report: Report, find_wait_reason: Callable[[str, int], str | None]) -> None:
        self.report = report
        self.find_wait_reason = find_wait_reason
        self.queues: defaultdict[str, dict[int, ScheduledCall]] = defaultdict(dict)
        self.parent_seed = b""
        # By contract, or None once the block can hold no further call.
        self.weights: dict[str, int] | None = {}
        # The previous entry, if it is a rejected attempt.
        self.rejection: tuple[Transaction, Receipt] | None = None

    def list_calls(self, contract: str) -> list[tuple[int, ScheduledCall]]:
        return sorted(self.queues[contract].items(), key=lambda item: (item[1].due_slot, item[0]))

    def find_next_call(self, slot: int) -> tuple[str, int] | None:
        """Returns the contract and the key of the only call that the block can hold next."""
        if (weights := self.weights) is None:
            return None
        candidates = []
        for contract in self.queues:
            calls = self.list_calls(contract)
            if calls and calls[0][1].due_slot <= slot:
                if reason := self.find_wait_reason(contract, slot):
                    self.report.coverage[f"due calls that wait: {reason}"] += 1
                else:
                    order = compute_order(self.parent_seed, contract)
                    candidates.append((weights.get(contract, 0), order, contract, calls[0][0]))
        return min(candidates)[2:] if candidates else None

    def close_calls(self, header: Header) -> None:
        """Precedes the first signed entry of a block, or its end."""
        self.require_no_rejection(header)
        if self.weights is not None:
            is_mandatory = sum(self.weights.values()) < MANDATORY_WEIGHT
            missing = self.find_next_call(header.slot) if is_mandatory else None
            template = "block {} lacks the due call {}"
            self.report.require(
                Promise.SCHEDULED_CALLS, not missing, template, header.height, missing
            )
        self.weights = None

    def require_no_rejection(self, header: Header) -> None:
        template = "block {} does not postpone the rejected attempt {}"
        self.report.require(
            Promise.SCHEDULED_CALLS, not self.rejection, template, header.height, self.rejection
        )
        self.rejection = None

    def finish_block(self, header: Header) -> None:
        self.close_calls(header)
        self.parent_seed, self.weights = header.seed, {}

    def apply_entry(
        self, header: Header, epoch: Epoch, transaction: Transaction, receipt: Receipt
    ) -> None:
        """Precedes the entry's charge."""
        if transaction.is_postponement:
            self.apply_postponement(header, transaction, receipt)
            return
        if transaction.is_scheduled:
            self.require_no_rejection(header)
            self.apply_attempt(header, epoch, transaction, receipt)
            return
        self.close_calls(header)
        if transaction.action == "cancel_scheduled_call":
            self.apply_cancellation(transaction, receipt)
        if transaction.action == SET_TIMER_ACTION and receipt.error_code is None:
            reader, queue = Reader(transaction.args), self.queues[transaction.contract]
            key, mode = reader.read_integer(), reader.read_integer(1)
            self.report.coverage["replaced or cancelled calls"] += queue.pop(key, None) is not None
            if mode != TimerMode.CANCEL:
                due_slot = max(reader.read_integer(), header.slot + 1)
                queue[key] = ScheduledCall(due_slot, transaction.args[:9])

    def apply_cancellation(self, transaction: Transaction, receipt: Receipt) -> None:
        if receipt.error_code in RESOURCE_ERROR_CODES:
            return
        reader = Reader(transaction.args)
        contract, _, key = reader.read_name(), reader.read_name(), reader.read_integer()
        expected: str | None = "unauthorized"
        if transaction.sender in ("operator", contract):
            expected = None if self.queues[contract].pop(key, None) else "call_not_owed"
        self.report.require_equal(
            Promise.SCHEDULED_CALLS, receipt.error_code, expected, "{}: error_code", transaction.id
        )

    def apply_postponement(
        self, header: Header, transaction: Transaction, receipt: Receipt
    ) -> None:
        rejection, self.rejection = self.rejection, None
        template = "{} follows no rejected attempt"
        self.report.require(Promise.SCHEDULED_CALLS, bool(rejection), template, transaction.id)
        if rejection is None:
            return
        (attempt, attempt_receipt), reader = rejection, Reader(transaction.args)
        contract, key = attempt.contract, attempt.salt
        call_id = reader.read_name(), reader.read_name(), reader.read_integer()
        actual = (transaction.action, transaction.sponsor, call_id, reader.read_fixed(32).hex())
        expected = ("postpone_call", contract, (contract, attempt.action, key), attempt.id)
        self.report.require_equal(
            Promise.SCHEDULED_CALLS,
            (actual, receipt.error_code, receipt.cpu_us),
            (expected, None, attempt_receipt.cpu_us),
            "the postponement {}",
            transaction.id,
        )
        queue = self.queues[contract]
        queue[key] = delay_call(queue[key], header.slot, attempt.id, "arithmetic_overflow")

    def apply_attempt(
        self, header: Header, epoch: Epoch, transaction: Transaction, receipt: Receipt
    ) -> None:
        report, contract, key = self.report, transaction.contract, transaction.salt
        report.coverage[f"scheduled calls: {receipt.error_code or 'executed'}"] += 1
        next_call, template = self.find_next_call(header.slot), "the next call in block {}"
        report.require_equal(
            Promise.SCHEDULED_CALLS, (contract, key), next_call, template, header.height
        )
        queue = self.queues[contract]
        if self.weights is None or (call := queue.pop(key, None)) is None:
            return
        weight = receipt.fuel + COLD_KEY_WEIGHT * receipt.cold_key_count
        self.weights[contract] = self.weights.get(contract, CONTRACT_WEIGHT) + weight
        mode, failures = (
            call.args[8],
            {TimerMode.ABORT: "aborted", TimerMode.OVERFLOW: "arithmetic_overflow"},
        )
        expected = {
            "action": FIRE_TIMER_ACTION,
            "args": call.args,
            "sponsor": contract,
            "public_keys": [],
            "expiry_slot": header.slot,
            "max_cpu_us": get_max_cpu_us(epoch),
            "error_code": failures.get(TimerMode(mode)) if header.slot % 3 == 0 else None,
        }
        actual = {name: getattr(transaction, name, receipt.error_code) for name in expected}
        report.require_fields(Promise.SCHEDULED_CALLS, actual, expected, transaction.id)
        if receipt.outcome == "rejected":
            queue[key], self.rejection = call, (transaction, receipt)
            return
        if receipt.error_code:
            queue[key] = delay_call(call, header.slot, transaction.id, receipt.error_code)
            return
        if mode != TimerMode.SUCCEED:
            queue.pop(key + 1, None)
        if mode == TimerMode.REPEAT:
            queue[key] = ScheduledCall(header.slot + 1, call.args[:8] + bytes([TimerMode.SUCCEED]))

    def check_page(self, header: Header, exchange: Exchange, subject: str) -> None:
        """Checks a page that holds all calls of one contract."""
        contract, page, actual = exchange.request, exchange.response, []
        for call in page["calls"]:
            fields = ("attempt_count", "transaction_id", "error_code")
            failure = call["failure"] and tuple(call["failure"][name] for name in fields)
            args = bytes.fromhex(call["args_hex"])
            actual.append((int(call["key"]), ScheduledCall(int(call["due_slot"]), args, failure)))
        expected = (self.list_calls(contract), self.find_wait_reason(contract, header.slot))
        self.report.require_equal(
            Promise.SCHEDULED_CALLS, (actual, page["wait_reason"]), expected, "{}", subject
        )
