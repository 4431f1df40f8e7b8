"""Each test corrupts one valid subscription to rows."""

from audit.checker.report import Promise
from audit.checker.row_feeds import encode_id
from audit.record import Json, Kind
from unit_tests.fixture import create_submission, encode_integer, encode_name
from unit_tests.test_promises import CheckerTest


def create_update(height: int, balance: int, is_snapshot: bool = False) -> Json:
    rows = [{"id": encode_id("alice"), "key": "alice", "value": str(balance)}]
    update = {"height": height, "is_snapshot": is_snapshot, "rows": rows, "removed": []}
    return {"type": "rows"} | update


class RowFeedsTest(CheckerTest):
    """Blocks 3 and 4 each take a coin from `alice`."""

    promise = Promise.FEEDS

    def setUp(self) -> None:
        super().setUp()
        record = self.fixture.record
        record.exchanges = [exchange for exchange in record.exchanges if exchange.kind != Kind.FEED]
        for height in (3, 4):
            transfer = create_submission("transfer", encode_name(f"b{height}") + encode_integer(1))
            self.fixture.add_entry(height, transfer)
        self.request: Json = {"limit": 1}
        self.messages = [create_update(1, 5, True), create_update(3, 4), create_update(4, 3)]
        self.fixture.add_exchange("p0", Kind.ROWS, self.request, self.messages).is_socket = True

    def test_change_is_missing(self) -> None:
        self.assert_promise_is_kept()
        del self.messages[1]
        self.assert_violation("is [3, 4], expected [4]")

    def test_snapshot_replaces_changes(self) -> None:
        self.messages[1:] = [create_update(4, 3, True)]
        self.assert_promise_is_kept()

    def test_change_is_repeated_after_a_reconnect(self) -> None:
        self.request["after_height"] = 3
        del self.messages[0]
        self.assert_violation("is [], expected [3]")

    def test_snapshot_is_older_than_the_client(self) -> None:
        self.request["after_height"] = 2
        self.assert_violation("the client had 2")

    def test_value_is_wrong(self) -> None:
        self.messages[1] = create_update(3, 3)
        self.assert_violation("at height 3: the update")

    def test_position_passes_a_change(self) -> None:
        self.messages[1:] = [{"type": "status", "subscriptions": [{"next_height": 4}]}]
        self.assert_violation("is [3], expected []")
