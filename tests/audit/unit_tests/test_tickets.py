"""The model of deferred draws accepts a correct history, and reports each deviation from it."""

import unittest
from dataclasses import replace

from py_arkworks_bls12381 import G2Point, Scalar

from audit.checker.formats import DrawTerms, Event, Receipt, Transaction, hash_bytes
from audit.checker.report import Promise, Report
from audit.checker.threshold import hash_message
from audit.checker.tickets import (
    LIFETIME_SLOTS,
    MAX_FINAL_AGE_BLOCKS,
    TicketModel,
    get_expected_error_code,
)
from audit.record import SETTLE_ACTION
from audit.recorder.encoding import encode_integer, encode_name
from unit_tests.fixture import create_block

CHAIN_ID = bytes(range(32))
SECRET_KEY = Scalar(7)
PUBLIC_KEY = (G2Point() * SECRET_KEY).to_compressed_bytes()
COMMIT = Transaction("11" * 32, "ann", "lottery", "place_bet", b"", 1, 1, [], False, 0, None)
HEADER, NEXT_HEADER = (
    replace(create_block(height, []).header, protocol_version=5) for height in (1, 2)
)
WINNING_RECEIPT = Receipt(None, 1, 0, 0, [], [], [b"\xff" * 8])


def sign_request(height: int = HEADER.height, secret_key: Scalar = SECRET_KEY) -> bytes:
    domain = b"meterchain/seed-request/v1"
    message = hash_bytes(domain, CHAIN_ID, encode_integer(height), HEADER.seed)
    return (hash_message(message) * secret_key).to_compressed_bytes()


def compute_seed(signature: bytes) -> bytes:
    return hash_bytes(b"meterchain/ticket-seed/v1", signature)


SIGNATURE = sign_request()
SEED = compute_seed(SIGNATURE)


def compute_ticket_id(index: int) -> str:
    digest = hash_bytes(b"meterchain/ticket/v1", bytes.fromhex(COMMIT.id), encode_integer(index, 4))
    return ((HEADER.slot + LIFETIME_SLOTS).to_bytes(8, "big") + digest[:24]).hex()


class TicketModelTest(unittest.TestCase):
    def setUp(self) -> None:
        self.report = Report()
        self.model = TicketModel(self.report, set())
        genesis = replace(HEADER, height=0, parent_id=CHAIN_ID.hex())
        self.model.finish_block(genesis, changes_keys=False, public_key=PUBLIC_KEY)
        call = b"".join(map(encode_name, ("ann", "lottery", SETTLE_ACTION))) + bytes(4)
        events = [
            Event("system", "ticket", bytes.fromhex(compute_ticket_id(index)) + call + bytes(8))
            for index in range(2)
        ]
        self.model.apply_commits(HEADER, COMMIT, Receipt(None, 1, 1, 0, [], [], [], events=events))

    def finish_block(self, *, changes_keys: bool = False) -> bool:
        return self.model.finish_block(HEADER, changes_keys=changes_keys, public_key=PUBLIC_KEY)

    def record_seed(self, signature: bytes = SIGNATURE) -> None:
        terms = DrawTerms("", compute_seed(signature), 0)
        record = replace(COMMIT, contract="system", args=encode_integer(1) + signature, draw=terms)
        self.model.apply_draw_entry(NEXT_HEADER, record, terms, replace(WINNING_RECEIPT, draws=[]))

    def settle_ticket(
        self, index: int, seed: bytes = SEED, receipt: Receipt = WINNING_RECEIPT
    ) -> None:
        terms = DrawTerms(compute_ticket_id(index), seed, 0)
        settlement = replace(COMMIT, action=SETTLE_ACTION, draw=terms)
        self.model.apply_draw_entry(NEXT_HEADER, settlement, terms, receipt)

    def assert_violation_count(self, expected: int) -> None:
        self.assertEqual(self.report.violation_counts[Promise.DEFERRED_DRAWS], expected)

    def test_each_ticket_is_settled_once(self) -> None:
        self.finish_block()
        self.record_seed()
        self.settle_ticket(0)
        self.settle_ticket(1)
        self.model.check_end(1 + MAX_FINAL_AGE_BLOCKS)
        self.assert_violation_count(0)
        self.settle_ticket(1)
        self.assert_violation_count(1)
        self.record_seed()
        self.assert_violation_count(2)

    def test_waiting_tickets_explain_no_write_unless_their_request_is_held(self) -> None:
        block = create_block(2, [])
        for changes_keys in (False, True):
            self.setUp()
            self.finish_block(changes_keys=changes_keys)
            self.assertEqual(self.model.may_write_records(block), changes_keys)

    def test_seed_needs_the_signature_of_its_request(self) -> None:
        for signature in (sign_request(height=2), sign_request(secret_key=Scalar(8)), bytes(48)):
            self.setUp()
            self.finish_block()
            self.record_seed(signature)
            self.assert_violation_count(1)

    def test_settlement_needs_its_turn_and_its_seed(self) -> None:
        self.finish_block()
        self.record_seed()
        self.settle_ticket(1)
        self.assert_violation_count(1)
        self.settle_ticket(1, seed=bytes(32))
        self.assert_violation_count(2)

    def test_settlement_has_no_bill_and_no_stop(self) -> None:
        self.finish_block()
        self.record_seed()
        self.settle_ticket(0, receipt=replace(WINNING_RECEIPT, cpu_us=1))
        self.assert_violation_count(1)
        self.settle_ticket(1, receipt=replace(WINNING_RECEIPT, error_code="time_exceeded"))
        self.assert_violation_count(2)

    def attempt_ticket(self, index: int, attempt_index: int, draw: bytes, slot: int) -> None:
        """Applies a settlement of protocol version 6, whose outcome follows from `draw`."""
        terms = DrawTerms(compute_ticket_id(index), SEED, 0, None, attempt_index)
        settlement = replace(COMMIT, action=SETTLE_ACTION, draw=terms, sponsor="lottery")
        receipt = replace(WINNING_RECEIPT, error_code=get_expected_error_code(draw), draws=[draw])
        header = replace(NEXT_HEADER, protocol_version=6, slot=HEADER.slot + slot)
        self.model.apply_draw_entry(header, settlement, terms, receipt)

    def test_failed_ticket_is_retried_at_its_due_slot_until_it_executes(self) -> None:
        self.finish_block()
        self.record_seed()
        self.attempt_ticket(0, 0, b"\x00", slot=1)
        self.attempt_ticket(1, 0, b"\xff", slot=1)
        self.attempt_ticket(0, 1, b"\x00", slot=2)
        self.assert_violation_count(0)
        self.attempt_ticket(0, 2, b"\xff", slot=5)
        self.assert_violation_count(1)
        self.attempt_ticket(0, 2, b"\xff", slot=6)
        self.assert_violation_count(1)
        self.attempt_ticket(0, 3, b"\xff", slot=100)
        self.assert_violation_count(2)

    def test_rejected_settlement_needs_its_postponement(self) -> None:
        self.finish_block()
        self.record_seed()
        self.attempt_ticket(0, 0, b"\x20", slot=1)
        self.finish_block()
        self.assertEqual(self.report.violation_counts[Promise.OVERFLOW], 1)

    def test_ticket_needs_protocol_version_5(self) -> None:
        header = replace(HEADER, protocol_version=4)
        self.model.finish_block(header, changes_keys=False, public_key=None)
        self.assert_violation_count(1)

    def test_ticket_must_not_stay_pending(self) -> None:
        self.model.check_end(1 + MAX_FINAL_AGE_BLOCKS)
        self.assert_violation_count(1)

    def test_held_request_takes_no_seed(self) -> None:
        self.assertFalse(self.finish_block(changes_keys=True))
        self.record_seed()
        self.assert_violation_count(1)

    def test_open_request_postpones_other_keys(self) -> None:
        self.finish_block()
        self.assertTrue(self.finish_block(changes_keys=True))
        self.record_seed()
        self.assertFalse(self.finish_block(changes_keys=True))
