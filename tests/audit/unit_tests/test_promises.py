"""Each test breaks one promise in a valid record, and requires the checker to report that."""

import unittest
from dataclasses import replace

from audit.checker.formats import Reader, hash_bytes, read_epoch_settings
from audit.checker.report import Promise
from audit.checker.state_records import encode_account_key, encode_balance_key
from audit.checker.window import Window
from audit.record import PROBE_ACTION, FaultEvent, Kind, TransportError
from unit_tests.fixture import (
    GENESIS_SLOT,
    SCALED_USAGE,
    STATE,
    USED_US,
    Fixture,
    create_submission,
    encode_account,
    encode_entries,
    encode_full_key,
    encode_integer,
    encode_name,
)


class CheckerTest(unittest.TestCase):
    promise: Promise

    def setUp(self) -> None:
        self.fixture = Fixture()

    def assert_violation(self, expected_text: str) -> None:
        report = self.fixture.check_record()
        self.assertFalse(report.has_passed())
        self.assertIn(expected_text, "\n".join(report.messages[self.promise]), report.format_text())

    def assert_promise_is_kept(self) -> None:
        report = self.fixture.check_record()
        self.assertFalse(report.violation_counts[self.promise], report.format_text())

    def assert_passes(self) -> None:
        report = self.fixture.check_record()
        self.assertTrue(report.has_passed(), report.format_text())

    def set_dumped_value(self, key: bytes, value: bytes) -> None:
        self.fixture.record.state_dump["entries"] = encode_entries(STATE | {key: value})


class ValidRecordTest(CheckerTest):
    def test_valid_record_passes(self) -> None:
        self.assert_passes()

    def test_record_without_exchanges_does_not_pass(self) -> None:
        self.fixture.record.exchanges.clear()
        report = self.fixture.check_record()
        self.assertFalse(report.violation_counts)
        self.assertFalse(report.has_passed())


class DurabilityTest(CheckerTest):
    promise = Promise.DURABILITY

    def test_confirmed_transaction_is_lost(self) -> None:
        self.fixture.blocks[2].entries.clear()
        self.assert_violation("gave a receipt")

    def test_final_status_without_a_block(self) -> None:
        self.fixture.add_lookup("p1", create_submission("raid"), "final")
        self.assert_violation("answered final")

    def test_confirmed_height_is_lost_everywhere(self) -> None:
        self.fixture.add_status("p1", 5)
        self.assert_violation("height 5, which the final chain lacks")

    def test_blocks_are_reordered(self) -> None:
        self.fixture.blocks[3:] = reversed(self.fixture.blocks[3:])
        self.assert_violation("parent_id")

    def test_producer_lacks_its_first_blocks(self) -> None:
        del self.fixture.end_state.headers["p1"][0]
        self.assert_violation("lacks or reorders")

    def test_certificate_is_below_the_quorum(self) -> None:
        certificate = self.fixture.blocks[4].certificate
        assert certificate is not None
        certificate.signer_indexes = [1, 1]
        self.assert_violation("no quorum")

    def test_last_block_has_no_certificate(self) -> None:
        self.fixture.blocks[4].certificate = None
        self.assert_violation("last certified height")

    def test_stream_skips_a_block(self) -> None:
        headers = self.fixture.end_state.headers["p0"]
        self.fixture.add_exchange("p0", Kind.STREAM, [1, 3], [headers[1], headers[3]])
        self.assert_violation("lacks or reorders")

    def test_only_a_damaged_disk_may_lose_a_confirmed_block(self) -> None:
        damage = FaultEvent(self.fixture.get_time(), "wipe", ["p0"], damages_disk=True)
        self.fixture.add_downtime("p0")
        self.fixture.add_status("p0", 2, is_ready=False)
        self.assert_violation("p0 is back at height 2")
        self.fixture.record.faults.append(damage)
        self.assert_passes()

    def test_follower_may_lose_only_a_block_that_it_confirmed_on_a_socket(self) -> None:
        exchange = self.fixture.add_submission(
            "f0", self.fixture.transfer, "final", receipt=self.fixture.client_receipt
        )
        self.fixture.add_status("f0", 1, is_ready=False)
        self.assert_violation("f0 is back at height 1")
        exchange.is_socket = True
        self.assert_passes()

    def test_repaired_disk_may_not_lose_a_confirmed_block(self) -> None:
        self.fixture.record.faults.append(FaultEvent(1, "wipe", ["p0"], damages_disk=True))
        self.fixture.add_status("p0", 2, is_ready=False)
        self.assert_violation("p0 is back at height 2")


class AgreementTest(CheckerTest):
    promise = Promise.AGREEMENT

    def test_stored_root_differs(self) -> None:
        self.fixture.end_state.headers["f0"][2]["state_root"] = "other"
        self.assert_violation("block 2 on f0: state_root")

    def test_reported_block_is_later_replaced(self) -> None:
        self.fixture.add_status("p1", 3)["final_block_id"] = "abandoned"
        self.assert_violation("final_block_id")

    def test_dump_has_another_root(self) -> None:
        self.set_dumped_value(b"\x05extra", b"")
        self.assert_violation("root of the dump")

    def test_proof_has_another_root(self) -> None:
        self.fixture.account["proof"]["steps"][0]["sibling"] = "00" * 32
        self.assert_violation("proof root")

    def test_row_differs(self) -> None:
        self.fixture.balance["value"] = "4"
        self.assert_violation("value is 4")

    def test_existing_account_is_not_found(self) -> None:
        self.fixture.add_exchange("p1", Kind.ACCOUNT, "alice", {}).http_status = 404
        self.assert_violation("unexpected HTTP status")


class RecordedInputsTest(CheckerTest):
    promise = Promise.RECORDED_INPUTS

    def test_time_is_before_the_slot(self) -> None:
        self.fixture.roll_receipt.times_us[0] -= 1
        self.assert_violation("recorded times")

    def test_time_is_after_the_block_time(self) -> None:
        self.fixture.roll_receipt.times_us[1] += 1
        self.assert_violation("recorded times")

    def test_time_decreases(self) -> None:
        self.fixture.roll_receipt.times_us.reverse()
        self.assert_violation("recorded times")

    def test_cpu_reading_decreases(self) -> None:
        self.fixture.roll_receipt.cpu_readings_us.reverse()
        self.assert_violation("CPU readings")

    def test_cpu_reading_exceeds_the_bill(self) -> None:
        self.fixture.roll_receipt.cpu_readings_us[1] += 1
        self.assert_violation("CPU readings")


class OverflowTest(CheckerTest):
    promise = Promise.OVERFLOW

    def test_balance_wraps(self) -> None:
        self.fixture.overflow_receipt.error_code = None
        self.assert_violation("expected arithmetic_overflow")

    def test_rejection_changes_the_root(self) -> None:
        self.fixture.blocks[2].header.state_root = "other"
        self.assert_violation("only rejections")

    def test_rejection_keeps_its_withdrawal(self) -> None:
        self.set_dumped_value(encode_balance_key("alice"), encode_integer(4))
        self.assert_violation("dumped balance of alice")


class RefusalsTest(CheckerTest):
    promise = Promise.REFUSALS

    def test_messages_differ_between_nodes(self) -> None:
        self.fixture.refusals[1]["message"] = "other text"
        self.assert_violation("other text")

    def test_all_nodes_give_a_late_retry_slot(self) -> None:
        for refusal in self.fixture.refusals:
            refusal["details"]["retry_slot"] += 1
        self.assert_violation("retry_slot")

    def test_exact_fit_is_refused(self) -> None:
        exact_fit = create_submission("roll", max_cpu_us=9_982)
        self.fixture.add_submission("f0", exact_fit, "refused", error=self.fixture.refusals[0])
        self.assert_violation("the allowance suffices")

    def test_block_ignores_the_allowance(self) -> None:
        self.fixture.roll.transaction.max_cpu_us = 20_000
        self.assert_violation("error_code is None")


class ExactWindowsTest(CheckerTest):
    promise = Promise.EXACT_WINDOWS

    def test_window_product_wraps(self) -> None:
        wrapped_product = USED_US * 1_000 * 172_799 % 2**63
        self.fixture.roll_receipt.scaled_usage = wrapped_product // 172_800 + 20_000
        self.assert_violation("scaled_usage")

    def test_usage_decays_by_the_local_clock(self) -> None:
        self.fixture.account["cpu"]["used_us"] = "0"
        self.assert_violation("used_us is 0")

    def test_rejection_stores_decay(self) -> None:
        window = Window(0, SCALED_USAGE, GENESIS_SLOT + 1)
        self.fixture.overflow_receipt.scaled_usage = window.get_decayed_usage(GENESIS_SLOT + 2)
        self.assert_violation("scaled_usage")

    def test_state_holds_a_second_charge(self) -> None:
        self.set_dumped_value(encode_account_key("alice"), encode_account(SCALED_USAGE + 20_000))
        self.assert_violation("dumped window of alice")


class SingleChargeTest(CheckerTest):
    promise = Promise.SINGLE_CHARGE

    def test_id_has_two_receipts(self) -> None:
        self.fixture.blocks[3].entries = self.fixture.blocks[2].entries
        self.assert_violation("receipts at heights 2 and 3")

    def test_client_receipt_is_from_an_abandoned_block(self) -> None:
        self.fixture.client_receipt["cpu_us"] = 8
        self.assert_violation("cpu_us is 8")


class PendingBillsTest(CheckerTest):
    promise = Promise.PENDING_BILLS

    def test_pending_bill_remains(self) -> None:
        self.fixture.end_state.statuses["p1"]["pending_bill_us"] = "1"
        self.assert_violation("pending_bill_us")

    def test_bench_loses_a_transaction(self) -> None:
        self.fixture.end_state.bench_report["lost_count"] = 1
        self.assert_violation("lost_count")

    def test_running_node_drops_a_pending_transaction(self) -> None:
        submission = create_submission("raid", expiry_slot=GENESIS_SLOT + 3)
        self.fixture.add_submission("p0", submission, "pending")
        self.assert_passes()
        self.fixture.add_lookup("p0", submission, "unknown")
        self.assert_violation("later unknown")

    def test_only_an_exit_may_lose_an_accepted_transaction(self) -> None:
        self.fixture.add_submission("p0", create_submission("raid"), "pending")
        self.assert_violation("kept running")
        self.fixture.add_downtime("p0")
        self.assert_passes()


class TransactionStatusTest(CheckerTest):
    promise = Promise.TRANSACTION_STATUS

    def test_final_transaction_is_reported_expired(self) -> None:
        self.fixture.add_lookup("f0", self.fixture.roll, "expired")
        self.assert_violation("height 1")

    def test_unexpired_transaction_is_reported_expired(self) -> None:
        self.fixture.add_lookup("f0", create_submission("raid"), "expired")
        self.assert_violation("height None")

    def test_refused_transaction_is_in_the_chain(self) -> None:
        self.fixture.record.exchanges[0].response["results"][0]["status"] = "refused"
        self.assert_violation("every submission was refused")

    def test_http_error_admits_nothing(self) -> None:
        submission = self.fixture.record.exchanges[0]
        submission.http_status = 503
        self.assert_violation("every submission was refused")
        submission.http_status, submission.transport_error = None, TransportError.TIMEOUT
        self.assert_promise_is_kept()

    def test_transaction_is_pending_after_an_http_error(self) -> None:
        submission = create_submission("raid")
        self.fixture.add_submission("p0", submission, "refused").http_status = 503
        self.assert_passes()
        self.fixture.add_lookup("p0", submission, "pending")
        self.assert_violation("every submission was refused")


class FreshnessTest(CheckerTest):
    promise = Promise.FRESHNESS

    def test_height_decreases(self) -> None:
        self.fixture.add_status("p0", 2)
        self.assert_violation("expected at least 3")

    def test_restarted_producer_answers_before_it_has_caught_up(self) -> None:
        self.fixture.add_exchange("p1", Kind.ACCOUNT, "alice", self.fixture.account)
        self.assert_passes()
        self.fixture.add_downtime("p1")
        self.fixture.add_exchange("p1", Kind.ACCOUNT, "alice", self.fixture.account)
        self.assert_violation("expected at least 3")

    def test_restarted_follower_is_behind_every_peer(self) -> None:
        self.fixture.add_downtime("f0")
        self.fixture.add_status("f0", 1)
        self.assert_violation("expected at least 2")

    def test_node_does_not_know_a_transaction_of_its_own_chain(self) -> None:
        self.fixture.add_lookup("p0", self.fixture.roll, "unknown")
        self.assert_violation("it is in block 1")

    def test_history_is_unavailable_only_after_the_expiry_and_without_the_block(self) -> None:
        details = {"first_height": 2}
        error = {"code": "history_unavailable", "details": details}
        self.fixture.add_submission("f0", self.fixture.roll, "refused", error=error)
        self.assert_violation("it is unexpired")
        self.fixture.blocks[4].header.slot = GENESIS_SLOT + 501
        self.assert_promise_is_kept()
        details["first_height"] = 1
        self.assert_violation("has its block 1")


class BoundedBillsTest(CheckerTest):
    promise = Promise.BOUNDED_BILLS

    def test_bill_is_outside_the_band(self) -> None:
        for cpu_us in (1, 41):
            self.fixture.roll_receipt.cpu_us = cpu_us
            self.assert_violation("band of 2 to 40 us")

    def test_cpu_exceeded_although_the_limit_covers_the_ceiling(self) -> None:
        receipt = replace(self.fixture.roll_receipt, error_code="cpu_exceeded", cpu_us=5_000)
        self.fixture.blocks[1].entries = [(self.fixture.roll.transaction, receipt)]
        self.assert_violation("cpu_exceeded")

    def test_resource_charge_under_version_1(self) -> None:
        self.fixture.roll_receipt.resource_us = 1
        self.assert_violation("resource_us is 1, expected 0")

    def test_resource_charge_follows_the_prices(self) -> None:
        self.fixture.blocks[1].header.protocol_version = 2
        receipt = self.fixture.roll_receipt
        self.fixture.roll.transaction.size_bytes, receipt.size_bytes = 1_000, 124
        receipt.cold_key_count = 9
        # 1,024 x 32 + 100 x 250 + 8 x 500 + 20,000 ns
        self.assert_violation("resource_us is 0, expected 82")
        receipt.resource_us = receipt.cpu_us = 82
        self.assert_promise_is_kept()
        for cpu_us in (40, 83):
            receipt.cpu_us = cpu_us
            self.assert_violation("a charge of 82 us")

    def test_protected_run_is_ended(self) -> None:
        receipt = self.fixture.roll_receipt
        receipt.error_code, receipt.resource_us, receipt.cpu_us = "time_exceeded", 5, 40
        self.assert_violation("invalid bill")

    def test_resources_exceeded_although_the_limit_covers_them(self) -> None:
        receipt = self.fixture.roll_receipt
        receipt.error_code, receipt.resource_us, receipt.cpu_us = "resources_exceeded", 5, 5_000
        self.assert_violation("invalid bill")


class DrawsTest(CheckerTest):
    promise = Promise.DRAWS

    def test_producer_chooses_the_bytes(self) -> None:
        self.fixture.roll_receipt.draws = [bytes(8)]
        self.assert_violation("draw 0")

    def test_seed_repeats(self) -> None:
        self.fixture.blocks[4].header.seed = self.fixture.blocks[3].header.seed
        self.assert_violation("the seed of block 4 is 3")


class ValidBlocksTest(CheckerTest):
    promise = Promise.VALID_BLOCKS

    def test_producer_is_not_the_leader(self) -> None:
        self.fixture.blocks[3].header.producer = "p0"
        self.assert_violation("producer is p0")

    def test_slot_repeats(self) -> None:
        self.fixture.blocks[4].header.slot -= 1
        self.assert_violation("not after its parent's")

    def test_transaction_has_expired(self) -> None:
        self.fixture.roll.transaction.expiry_slot = GENESIS_SLOT
        self.assert_violation("outside its lifetime")

    def test_body_differs_from_its_commitments(self) -> None:
        self.fixture.blocks[1].body_hashes = b"other"
        self.assert_violation("commitments")

    def test_fuel_is_not_deducted(self) -> None:
        self.fixture.blocks[1].header.fuel_bucket += 1
        self.assert_violation("fuel_bucket")

    def test_replay_fails(self) -> None:
        self.fixture.end_state.verify_report = {}
        self.assert_violation("state_roots_match")


class RecoveryTest(CheckerTest):
    promise = Promise.RECOVERY

    def test_node_stays_down(self) -> None:
        self.fixture.end_state.statuses["p1"] = None
        self.assert_violation("p1 is not ready")

    def test_fault_injector_saw_no_recovery(self) -> None:
        self.fixture.end_state.recovery_failures.append("p1 exited unexpectedly")
        self.assert_violation("p1 exited unexpectedly")


class StalenessTest(CheckerTest):
    promise = Promise.STALENESS

    def test_old_answer_is_not_marked(self) -> None:
        read = self.fixture.add_exchange("p1", Kind.ACCOUNT, "alice", self.fixture.account)
        read.sent_at = read.received_at = 60
        self.assert_violation("not marked stale")
        read.is_stale = True
        self.assert_passes()

    def test_stale_node_refuses_from_its_state(self) -> None:
        refusal = self.fixture.record.exchanges[3]
        refusal.sent_at, refusal.received_at, refusal.is_stale = 60, 60, True
        self.assert_violation("refusal from stale state")

    def test_stale_node_is_ready(self) -> None:
        self.fixture.record.exchanges[-1].is_stale = True
        self.assert_violation("headers and body differ")

    def test_fresh_follower_is_not_ready_for_its_pruned_history(self) -> None:
        self.fixture.add_status("f0", 3).update(ready=False, first_height=2)
        self.assert_violation("headers and body differ")

    def test_header_is_missing(self) -> None:
        self.fixture.record.exchanges[-1].age_ms = None
        self.assert_violation("a header is missing")

    def test_answer_is_below_the_requested_height(self) -> None:
        self.fixture.record.exchanges[-1].min_height = 4
        self.assert_violation("below min_height")


class ReconfigurationTest(CheckerTest):
    promise = Promise.RECONFIGURATION
    other_key = "b2" * 32

    def add_system_action(self, height: int, action: str, args: bytes) -> None:
        self.fixture.add_entry(height, create_submission(action, args, contract="system"))

    def add_session_key(self, height: int, expiry_slot: int) -> None:
        session = b"\x01" + encode_name("arcade") + encode_integer(expiry_slot)
        self.add_system_action(height, "add_key", encode_full_key(self.other_key)[:-1] + session)

    def test_revoked_key_signs(self) -> None:
        keys = encode_integer(1, 4) + encode_full_key(self.other_key)
        self.add_system_action(4, "set_keys", encode_name("alice") + keys + b"\x01")
        self.fixture.add_entry(4, create_submission("raid", public_key=self.other_key))
        self.assert_promise_is_kept()
        self.fixture.add_entry(4, create_submission("battle"))
        self.assert_violation("unauthorized")

    def test_session_key_is_limited_to_its_contract_and_expiry(self) -> None:
        self.add_session_key(4, expiry_slot=GENESIS_SLOT + 4)
        play = create_submission("raid", public_key=self.other_key)
        self.fixture.add_entry(4, play)
        self.assert_promise_is_kept()
        play.transaction.contract = "other"
        self.assert_violation("unauthorized")
        play.transaction.contract = "arcade"
        self.fixture.blocks[4].header.slot += 1
        self.fixture.add_entry(4, play)
        self.assert_violation("unauthorized")

    def test_only_an_invalid_key_is_refused(self) -> None:
        error = {"code": "invalid_signature"}
        submission = create_submission("raid", public_key=self.other_key)
        self.fixture.add_submission("p0", submission, "refused", error=error)
        self.assert_passes()
        self.fixture.add_submission("p0", create_submission("raid"), "refused", error=error)
        self.assert_violation("its key is valid")

    def test_expired_session_key_is_pending_only_after_a_valid_submission(self) -> None:
        self.add_session_key(3, expiry_slot=self.fixture.blocks[4].header.slot)
        self.fixture.add_status("p0", 4)
        play = create_submission("raid", public_key=self.other_key)
        self.fixture.add_submission("p0", play, "pending")
        self.assert_violation("its key was invalid")
        self.fixture.add_status("f0", 3)
        self.fixture.add_submission("f0", play, "pending")
        # The fixture's state dump lacks the session key, which is the only remaining violation.
        [message] = self.fixture.check_record().messages[self.promise]
        self.assertIn("dumped keys", message)

    def test_session_key_is_refused_only_if_no_later_slot_accepts_it(self) -> None:
        self.fixture.add_status("p0", 4)
        play = create_submission("raid", public_key=self.other_key)
        self.fixture.add_submission("p0", play, "refused", error={"code": "invalid_signature"})
        self.add_session_key(4, expiry_slot=GENESIS_SLOT + 4)
        self.assert_promise_is_kept()
        self.add_session_key(4, expiry_slot=GENESIS_SLOT + 5)
        self.assert_violation("its key is valid")

    def test_state_holds_other_keys(self) -> None:
        account = encode_account(SCALED_USAGE, self.other_key)
        self.set_dumped_value(encode_account_key("alice"), account)
        self.assert_violation("dumped keys of alice")

    def test_old_code_runs_after_the_activation(self) -> None:
        self.add_system_action(3, "deploy", encode_integer(8, 4) + b"version2")
        receipt = self.fixture.add_entry(4, create_submission(PROBE_ACTION, contract="alice"))
        receipt.return_value = b"version2"
        self.assert_promise_is_kept()
        receipt.return_value = b"version1"
        self.assert_violation("the result of the active code")

    def test_contract_read_names_other_code(self) -> None:
        code_hash = hash_bytes(b"\0").hex()
        versions = [{"activation_slot": GENESIS_SLOT, "code_hash": code_hash}]
        contract = {"height": 4, "code_hash": code_hash, "versions": versions}
        self.fixture.add_exchange("p0", Kind.CONTRACT, "arcade", contract)
        self.assert_passes()
        contract["code_hash"] = "other"
        self.assert_violation("code_hash is other")

    def test_epoch_ends_exactly_as_scheduled(self) -> None:
        producers = encode_integer(1, 4) + encode_name("p0") + bytes(64)
        args = encode_integer(5) + encode_integer(2, 4) + producers + bytes(7 * 8)
        header = self.fixture.blocks[4].header
        header.next_epoch = read_epoch_settings(Reader(args), number=1)
        self.assert_violation("block 4: next_epoch")
        self.add_system_action(3, "schedule_epoch", args)
        self.assert_promise_is_kept()
        header.next_epoch = None
        self.assert_violation("block 4: next_epoch is None")

    def test_protocol_version_changes_unscheduled(self) -> None:
        self.fixture.blocks[4].header.protocol_version = 2
        self.assert_violation("protocol_version is 2")
