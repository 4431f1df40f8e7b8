"""Checks the checker's own decoders and formulas against the published test vectors."""

import unittest
from pathlib import Path

from audit.checker.formats import (
    Call,
    CallReceipt,
    FormatError,
    Reader,
    decode_final_block,
    read_receipt,
    read_signed_transaction,
)
from audit.checker.merkle import compute_proof_root, compute_root
from audit.checker.state_records import decode_account
from audit.checker.window import WINDOW_SLOTS, Window

VECTOR_DIRECTORY = Path(__file__).parents[3] / "crates/chain/tests/golden"


def read_vector(name: str) -> bytes:
    return bytes.fromhex((VECTOR_DIRECTORY / f"{name}.hex").read_text())


class FormatsTest(unittest.TestCase):
    def test_transaction_id_matches_the_vector(self) -> None:
        transaction = read_signed_transaction(Reader(read_vector("signed_transaction")))
        self.assertEqual(transaction.id, read_vector("transaction_id").hex())

    def test_block_id_matches_its_certificate(self) -> None:
        block = decode_final_block(read_vector("final_block"))
        assert block.certificate is not None
        self.assertEqual(block.header.id, block.certificate.block_id)

    def test_block_with_every_field_decodes(self) -> None:
        block = decode_final_block(read_vector("block_with_every_field") + b"\0")
        self.assertIsNotNone(block.header.next_epoch)
        self.assertEqual(block.body_hashes, block.header.commitments)

    def test_version_2_extensions_decode(self) -> None:
        reader = Reader(read_vector("v2_receipts"))
        receipts = [read_receipt(reader), read_receipt(reader)]
        self.assertEqual(reader.offset, len(reader.data))
        self.assertEqual(
            [
                (receipt.error_code, receipt.resource_us, receipt.cold_key_count)
                for receipt in receipts
            ],
            [(None, 4, 5), ("resources_exceeded", 4, 5)],
        )
        account = decode_account(read_vector("v2_account"))
        self.assertEqual((len(account.keys.keys), account.unpaid_us), (2, 11))

    def test_version_3_calls_decode(self) -> None:
        reader = Reader(read_vector("v3_receipts"))
        receipts = [read_receipt(reader), read_receipt(reader)]
        self.assertEqual(reader.offset, len(reader.data))
        call = Call("token", "pay", b"\1\2")
        expected = [CallReceipt(call, None, 3, 1), CallReceipt(call, "arithmetic_overflow", 3, 0)]
        self.assertEqual([receipt.calls for receipt in receipts], [expected, []])

    def test_version_5_transaction_and_overdraft_decode(self) -> None:
        transaction = read_signed_transaction(Reader(read_vector("v5_signed_transaction")))
        self.assertEqual(transaction.id, read_vector("v5_transaction_id").hex())
        fields = (transaction.max_cpu_us, transaction.incarnation, transaction.sponsor)
        self.assertEqual(fields, (1000, 2, "arcade"))
        receipt = read_receipt(Reader(read_vector("v5_overdraft_receipt")))
        self.assertEqual((receipt.error_code, receipt.charged_us), ("too_many_keys", 4))

    def test_ordered_proof_must_hold_the_entry(self) -> None:
        entries = {b"a": b"1", b"b": b"x" * 1024}
        step = {"bit_index": 7, "sibling": compute_root({b"b": entries[b"b"]}, 2)}
        proof = {"steps": [step], "entries": [{"key": b"a".hex(), "value": b"1".hex()}]}
        self.assertEqual(compute_proof_root(b"a", b"1", proof, 2), compute_root(entries, 2))
        self.assertIsNone(compute_proof_root(b"a", b"2", proof, 2))

    def test_missing_and_trailing_bytes_are_errors(self) -> None:
        data = read_vector("final_block")
        self.assertRaises(FormatError, decode_final_block, data[:-1])
        self.assertRaises(FormatError, decode_final_block, data + b"\0")

    def test_root_matches_the_documented_example(self) -> None:
        expected = "f38284db44433640bf4f174fcf5227f684fb0a8cf0c4c552653ec6d6f4a6ff1f"
        self.assertEqual(compute_root({b"a": b"1", b"b": b"2", b"c": b""}, 1), expected)
        expected = "fcb72026da99aeaacbf73b4ce864ecdb200ed2a419bd98deb4e26e69de63d571"
        entries = {b"a": b"1", b"ab": b"x" * 1024, b"b": b"2", b"c": b""}
        self.assertEqual(compute_root(entries, protocol_version=2), expected)

    def test_charge_counts_a_quarter_after_two_half_days(self) -> None:
        window = Window(allowance_us=1_000, scaled_usage=0, last_charged_slot=0)
        window.charge_bill(0, 1_000)
        window.charge_bill(WINDOW_SLOTS // 2, 0)
        self.assertEqual(window.get_used_us(WINDOW_SLOTS), 250)

    def test_overdrawn_account_recovers_after_one_window(self) -> None:
        window = Window(allowance_us=100, scaled_usage=(2**64 - 1) * 1_000, last_charged_slot=7)
        self.assertEqual(window.find_retry_slot(7, 100), 7 + WINDOW_SLOTS)
        self.assertIsNone(window.find_retry_slot(7, 101))
