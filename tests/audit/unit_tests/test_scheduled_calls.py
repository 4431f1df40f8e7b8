"""Each test runs valid blocks of timers through the model, and then one that breaks a rule."""

from dataclasses import replace
from unittest import TestCase

from audit.checker.formats import Epoch, Receipt, Transaction
from audit.checker.report import Report
from audit.checker.scheduled_calls import ScheduledCallModel
from audit.record import FIRE_TIMER_ACTION, SET_TIMER_ACTION, TimerMode
from audit.recorder.encoding import encode_name
from unit_tests.fixture import GENESIS_SLOT, create_block, create_submission, encode_integer

# Slot 1,002 is a multiple of 3, in which the failing modes fail.
DUE_SLOT = GENESIS_SLOT + 2
ERROR_CODES: dict[int, str] = {
    TimerMode.ABORT: "aborted",
    TimerMode.OVERFLOW: "arithmetic_overflow",
}


def create_timer(key: int, mode: TimerMode = TimerMode.SUCCEED) -> Transaction:
    args = encode_integer(key) + bytes([mode]) + encode_integer(DUE_SLOT)
    return create_submission(SET_TIMER_ACTION, args, contract="timer").transaction


def create_call(key: int, mode: TimerMode = TimerMode.SUCCEED, slot: int = DUE_SLOT) -> Transaction:
    return replace(
        create_timer(key, mode),
        sender="system",
        sponsor="timer",
        action=FIRE_TIMER_ACTION,
        args=encode_integer(key) + bytes([mode]),
        max_cpu_us=20_000,
        expiry_slot=slot,
        public_keys=[],
        incarnation=0,
        salt=key,
    )


class ScheduledCallsTest(TestCase):
    wait_reason: str | None = None

    def count_violations(self, *blocks: list[Transaction], fuel: int = 50_000) -> int:
        """The calls of ABORT and OVERFLOW in `DUE_SLOT` do not execute."""
        report = Report()
        model = ScheduledCallModel(report, lambda _contract, _slot: self.wait_reason)
        epoch = Epoch([], {"max_transaction_cpu_us": 200_000}, 5)
        for height, transactions in enumerate(blocks, 1):
            header = create_block(height, []).header
            for transaction in transactions:
                is_attempt = header.slot == DUE_SLOT and transaction.action == FIRE_TIMER_ACTION
                error_code = ERROR_CODES.get(transaction.args[8]) if is_attempt else None
                receipt = Receipt(error_code, fuel, 1, 0, [], [], [])
                model.apply_entry(header, epoch, transaction, receipt)
            model.finish_block(header)
        return report.violation_counts.total()

    def test_call_is_skipped_reordered_repeated_changed_or_late(self) -> None:
        timers, (first, second) = [create_timer(2), create_timer(1)], map(create_call, (1, 2))
        self.assertEqual(self.count_violations(timers, [first, second], []), 0)
        for calls in (
            [],
            [first],
            [second, first],
            [first, first, second],
            [first, create_timer(3), second],
            [first, replace(second, sponsor="alice")],
            [first, create_call(2, TimerMode.REPEAT)],
        ):
            self.assertTrue(self.count_violations(timers, calls), calls)
        self.assertTrue(self.count_violations([*timers, first]))

    def test_only_the_share_is_mandatory(self) -> None:
        blocks = [create_timer(1), create_timer(2)], [create_call(1)]
        self.assertEqual(self.count_violations(*blocks, fuel=3_500_000), 0)
        self.assertTrue(self.count_violations(*blocks, fuel=3_499_999))

    def test_cancelled_or_waiting_call_runs(self) -> None:
        timers = [create_timer(1), create_timer(1, TimerMode.CANCEL)]
        self.assertEqual(self.count_violations(timers, []), 0)
        self.assertTrue(self.count_violations(timers, [create_call(1)]))
        self.wait_reason = "contract_paused"
        self.assertEqual(self.count_violations(timers[:1], []), 0)
        self.assertTrue(self.count_violations(timers[:1], [create_call(1)]))

    def test_failed_call_is_dropped(self) -> None:
        blocks = [create_timer(1, TimerMode.ABORT)], [create_call(1, TimerMode.ABORT)]
        retry = create_call(1, TimerMode.ABORT, DUE_SLOT + 2)
        self.assertEqual(self.count_violations(*blocks, [], [retry]), 0)
        self.assertTrue(self.count_violations(*blocks, [], []))

    def test_rejected_call_is_not_postponed_or_another_is(self) -> None:
        timers, attempt = [create_timer(1, TimerMode.OVERFLOW)], create_call(1, TimerMode.OVERFLOW)
        args = encode_name("timer") + encode_name(FIRE_TIMER_ACTION) + encode_integer(1)
        args += bytes.fromhex(attempt.id)
        postponement = replace(attempt, contract="system", action="postpone_call", args=args)
        retry = create_call(1, TimerMode.OVERFLOW, DUE_SLOT + 2)
        self.assertEqual(self.count_violations(timers, [attempt, postponement], [], [retry]), 0)
        for calls in (
            [attempt],
            [attempt, postponement, postponement],
            [attempt, replace(postponement, sponsor="alice")],
        ):
            self.assertTrue(self.count_violations(timers, calls), calls)
