"""The checker's model of several calls, lists of scopes and passkeys, on the published vectors."""

import unittest
from dataclasses import replace

from audit.checker.formats import AccountKey, Reader, read_receipt, read_signed_transaction
from audit.checker.inputs import check_leading_calls
from audit.checker.keys import Authority
from audit.checker.report import Promise, Report
from audit.checker.sponsors import is_covered
from unit_tests.test_formats import read_vector


class SeveralCallsTest(unittest.TestCase):
    def setUp(self) -> None:
        authorizations = b"\1\0\0\0" + b"\1" + bytes(32 + 64)
        data = read_vector("v5_several_calls") + authorizations
        self.transaction = read_signed_transaction(Reader(data))

    def test_id_matches_the_vector(self) -> None:
        self.assertEqual(self.transaction.id, read_vector("v5_several_calls_id").hex())

    def test_session_key_and_offer_need_every_call(self) -> None:
        entries = [f"{call.contract}:{call.action}" for call in self.transaction.calls]
        for omitted in [None, *entries]:
            scope = tuple(entry for entry in entries if entry != omitted)
            key = AccountKey(self.transaction.public_keys[0], (scope, 1))
            is_authorized = Authority(frozenset([key]), 1).is_authorized(0, self.transaction)
            self.assertEqual(is_authorized, omitted is None, omitted)
            self.assertEqual(is_covered(5, scope, self.transaction), omitted is None, omitted)

    def test_receipt_lacks_a_result_or_draws_in_a_leading_call(self) -> None:
        reader = Reader(read_vector("v5_several_calls_receipts"))
        executed, failed = read_receipt(reader), read_receipt(reader)
        transaction = replace(self.transaction, leading_calls=self.transaction.leading_calls[:1])
        for receipt, expected in [
            (executed, []),
            (failed, []),
            (replace(executed, leading_results=[]), [Promise.VALID_BLOCKS]),
            (replace(failed, failed_call_index=0, draws=[b"1"]), [Promise.DRAWS]),
        ]:
            report = Report()
            check_leading_calls(report, transaction, receipt)
            self.assertEqual(list(report.violation_counts), expected)

    def test_passkey_with_a_high_s_authorizes_nothing(self) -> None:
        data = read_vector("v5_passkey_transaction")
        public_key = read_signed_transaction(Reader(data)).public_keys[0]
        authority = Authority(frozenset([AccountKey(public_key)]), 1)
        s_offset = data.index(bytes.fromhex(public_key)) + 33 + 32
        high_s_data = data[:s_offset] + b"\x80" + data[s_offset + 1 :]
        for encoded, expected in [(data, True), (high_s_data, False)]:
            transaction = read_signed_transaction(Reader(encoded))
            self.assertEqual(authority.is_authorized(0, transaction), expected)
