"""Each test builds a valid record of the prize game, and then breaks one promise in it."""

from audit.checker.formats import Event, Receipt
from audit.checker.report import Promise
from audit.checker.state_records import encode_account_key
from audit.checker.window import Window
from audit.record import PAID_EVENT, Exchange, Json, Kind
from unit_tests.fixture import GENESIS_SLOT, create_block, encode_integer, encode_name
from unit_tests.game_fixture import ALLOWANCE_US, GameFixture, encode_keys, encode_window
from unit_tests.test_promises import CheckerTest


class GameTest(CheckerTest):
    fixture: GameFixture

    def setUp(self) -> None:
        self.fixture = GameFixture()

    def assert_passes(self) -> None:
        report = self.fixture.check_record()
        self.assertFalse(report.violation_counts, report.format_text())
        self.assertTrue(report.check_counts[self.promise])


class SponsorsTest(GameTest):
    promise = Promise.SPONSORS
    offer = b"\1" + encode_name("game") + encode_integer(5_030)

    def setUp(self) -> None:
        super().setUp()
        self.fixture.add_action("sponsor", "set_sponsorship", self.offer)
        self.receipt = self.fixture.add_play(sponsor="sponsor")

    def dump_player_window(self, window: Window) -> None:
        sponsor = self.fixture.encode_account("sponsor", bytes(1 + 8 + 1) + self.offer)
        key = b"\7" + encode_name("sponsor") + encode_name("alice")
        self.fixture.dump_state(
            {encode_account_key("sponsor"): sponsor, key: encode_window(window)}
        )

    def test_sponsor_is_charged_twice(self) -> None:
        self.assert_passes()
        self.receipt.scaled_usage += 20_000
        self.assert_violation("scaled_usage")

    def test_player_window_lacks_a_bill(self) -> None:
        self.dump_player_window(Window(0, 20_000, GENESIS_SLOT + 2))
        self.assert_passes()
        self.dump_player_window(Window(0, 0, GENESIS_SLOT + 2))
        self.assert_violation("dumped window of ('sponsor', 'alice')")

    def test_player_window_is_reported_wrongly(self) -> None:
        cpu = {
            "allowance_us": 5_030,
            "scaled_usage": 20_000,
            "last_charged_slot": GENESIS_SLOT + 2,
            "used_us": 20,
            "available_us": 5_010,
        }
        self.fixture.add_read(Kind.SPONSORED_ACCOUNT, ["alice", "sponsor"], {"sponsored_cpu": cpu})
        self.assert_passes()
        cpu["used_us"] = 0
        self.assert_violation("used_us is 0")

    def test_sponsor_pays_the_debt_of_another_contract(self) -> None:
        padding = self.fixture.create_submission("alice", "other", "pad", b"")
        receipt = self.fixture.add_receipt(padding, cpu_us=5_000, size_bytes=22_000)
        sponsored = self.fixture.add_play(sponsor="sponsor")
        self.assert_passes()
        sponsored.cpu_us = sponsored.resource_us + receipt.resource_us - 5_000
        self.assert_violation("invalid bill")

    def test_player_exceeds_the_limit_with_the_sponsor(self) -> None:
        self.promise = Promise.REFUSALS
        self.fixture.add_play(sponsor="sponsor")
        self.fixture.add_play("allowance_exceeded", "sponsor")
        self.assert_passes()
        self.fixture.add_play(sponsor="sponsor")
        self.assert_violation("error_code is None with 4990 us available")

    def test_sponsor_pays_without_an_offer(self) -> None:
        self.promise = Promise.REFUSALS
        self.fixture.add_action("sponsor", "set_sponsorship", b"\0")
        self.fixture.add_play(sponsor="sponsor")
        self.assert_violation("error_code is None with 0 us available")

    def test_only_a_transaction_without_an_offer_is_not_sponsored(self) -> None:
        submission = self.fixture.create_submission("alice", "other", "play", b"", "sponsor")
        self.fixture.add_refusal_code(submission, "not_sponsored")
        self.assert_passes()
        submission = self.fixture.create_submission("alice", "game", "play", b"", "sponsor")
        self.fixture.add_refusal_code(submission, "not_sponsored")
        self.assert_violation("nothing justifies not_sponsored")


class RolesTest(GameTest):
    promise = Promise.ROLES

    def set_role(self, flags: int = 3, can_ban: bool = True, actions_per_day: int = 2) -> None:
        role = bytes([1, flags]) + encode_integer(ALLOWANCE_US) + bytes([can_ban, True])
        args = encode_name("staff") + role + encode_integer(actions_per_day, 4)
        self.fixture.add_action("operator", "set_role", args)

    def ban_account(self, name: str, error_code: str | None = None, sender: str = "staff") -> None:
        self.fixture.add_action(sender, "set_banned", encode_name(name) + b"\1", error_code)

    def recover_account(self, name: str, error_code: str | None = None) -> Receipt:
        args = encode_name(name) + encode_keys()
        return self.fixture.add_action("staff", "set_keys", args, error_code)

    def test_role_exceeds_its_rate_limit_after_a_change(self) -> None:
        self.set_role()
        self.ban_account("bob")
        self.recover_account("alice")
        self.set_role(flags=0)
        self.ban_account("bob", "role_limit_exceeded")
        self.assert_passes()
        self.ban_account("bob")
        self.assert_violation("expected one of ['role_limit_exceeded']")

    def test_role_is_refused_below_its_limit(self) -> None:
        self.set_role()
        self.ban_account("bob", "role_limit_exceeded")
        self.assert_violation("expected one of [None]")

    def test_revoked_role_is_used(self) -> None:
        self.set_role()
        self.fixture.add_action("operator", "set_role", encode_name("staff") + b"\0")
        self.ban_account("bob", "unauthorized")
        self.assert_passes()
        self.ban_account("bob")
        self.assert_violation("expected one of ['unauthorized']")

    def test_role_lacks_the_right(self) -> None:
        self.set_role(flags=1, can_ban=False)
        self.ban_account("bob")
        self.recover_account("bob")
        self.assert_violation("set_banned by staff")
        self.assert_violation("set_keys by staff")

    def test_role_creates_an_account_above_its_allowance(self) -> None:
        self.set_role()
        for name, allowance_us in (("carol", ALLOWANCE_US), ("dave", ALLOWANCE_US + 1)):
            self.assert_passes()
            args = encode_name(name) + encode_keys() + encode_integer(allowance_us) + bytes(8)
            self.fixture.add_action("staff", "create_account", args)
        self.assert_violation("create_account by staff")

    def test_role_recovers_an_account_that_is_no_plain_player(self) -> None:
        self.set_role()
        self.fixture.add_action("sponsor", "set_sponsorship", SponsorsTest.offer)
        args = encode_name("bob") + encode_integer(ALLOWANCE_US + 1)
        self.fixture.add_action("operator", "set_allowance", args)
        for name in ("operator", "arcade", "sponsor", "bob"):
            receipt = self.recover_account(name)
            self.assert_violation("expected one of ['unauthorized']")
            receipt.error_code = "unauthorized"
            self.assert_passes()

    def test_operator_is_banned(self) -> None:
        self.ban_account("operator", "invalid_arguments", sender="operator")
        self.assert_passes()
        self.ban_account("operator", sender="operator")
        self.assert_violation("set_banned by operator")

    def test_banned_account_sends(self) -> None:
        self.ban_account("alice", sender="operator")
        self.assert_passes()
        self.fixture.add_play()
        self.assert_violation("its sender is banned")

    def test_state_lacks_a_ban(self) -> None:
        self.ban_account("alice", sender="operator")
        self.fixture.dump_state({})
        self.assert_violation("dumped is_banned of alice")

    def test_account_is_refused_after_its_ban_has_ended(self) -> None:
        submission = self.fixture.create_submission("alice", "game", "play", b"")
        self.ban_account("alice", sender="operator")
        self.fixture.add_refusal_code(submission, "account_banned")
        self.assert_passes()
        self.fixture.add_action("operator", "set_banned", encode_name("alice") + b"\0")
        self.fixture.add_refusal_code(submission, "account_banned")
        self.assert_violation("nothing justifies account_banned")

    def test_paused_contract_runs(self) -> None:
        self.fixture.set_paused("game", True)
        self.fixture.add_play("contract_paused")
        self.assert_passes()
        self.fixture.add_play()
        self.assert_violation("failed as contract_paused is False")


class OwedCallsTest(GameTest):
    promise = Promise.OWED_CALLS

    def setUp(self) -> None:
        super().setUp()
        self.fixture.set_paused("bank", True)
        self.call_id, self.draw = self.fixture.add_draw("contract_paused")
        self.fixture.set_paused("bank", False)

    def test_prize_is_paid_twice(self) -> None:
        self.fixture.add_retry(self.call_id, self.draw)
        self.fixture.add_retry(self.call_id, self.draw, "call_not_owed")
        self.assert_passes()
        self.fixture.add_retry(self.call_id, self.draw)
        self.assert_violation("error_code is None, expected call_not_owed")

    def test_failed_retry_removes_the_debt(self) -> None:
        self.fixture.set_paused("game", True)
        self.fixture.add_retry(self.call_id, self.draw, "contract_paused")
        self.fixture.set_paused("game", False)
        self.assert_passes()
        self.fixture.add_retry(self.call_id, self.draw, "call_not_owed")
        self.assert_violation("error_code is call_not_owed, expected None")

    def test_retry_pays_nothing(self) -> None:
        self.fixture.add_retry(self.call_id, self.draw).events.clear()
        self.assert_violation("events is []")

    def test_announced_prize_has_no_call(self) -> None:
        self.fixture.add_draw()[1].calls.clear()
        self.assert_violation("calls is []")

    def test_state_lacks_an_owed_call(self) -> None:
        prize = self.draw.calls[0].call.args
        record = b"\1" + encode_name("game") + encode_name("alice") + encode_integer(2)
        record += encode_name("bank") + encode_name("pay_prize") + encode_integer(len(prize), 4)
        self.fixture.dump_state({b"\x08" + bytes.fromhex(self.call_id): record + prize + b"\x20"})
        self.assert_passes()
        self.fixture.dump_state({})
        self.assert_violation("dumped record")

    def test_reads_hide_an_owed_call(self) -> None:
        listed = {"id": self.call_id, "height": 2, "error_code": "contract_paused"}
        page: Json = {"calls": [listed], "next_cursor": None}
        self.fixture.add_read(Kind.OWED_CALLS, "alice", page)
        info = {"debtor": "game", "sender": "alice", "height": 2, "is_owed": True, "receipt": None}
        read = self.fixture.add_read(Kind.CALL, self.call_id, info)
        self.assert_passes()
        page["calls"].clear()
        read.response["is_owed"] = False
        self.assert_violation("owed_calls from p0 at height 3 is []")
        self.assert_violation("is_owed is False")

    def test_receipt_hides_a_failed_call(self) -> None:
        receipt = self.fixture.describe_receipt(2)
        result = {"id": receipt["id"], "status": "final", "receipt": receipt}
        self.fixture.add_exchange("p0", Kind.LOOKUP, receipt["id"], result)
        self.assert_passes()
        receipt["failed_calls"].clear()
        self.assert_violation("from p0: calls")

    def test_player_cancels_a_draw(self) -> None:
        self.promise = Promise.DRAWS
        self.draw.error_code = "event_limit_exceeded"
        self.assert_violation("is cancelled as event_limit_exceeded")


class CallOverflowTest(GameTest):
    promise = Promise.OVERFLOW

    def setUp(self) -> None:
        """Draws prizes until one would overflow the balance."""
        super().setUp()
        self.balance = 0
        while True:
            self.call_id, self.draw = self.fixture.add_draw()
            amount = int.from_bytes(self.draw.calls[0].call.args[:8], "little")
            if self.balance + amount >= 2**64:
                break
            self.balance += amount
        self.wrapped_balance = (self.balance + amount) % 2**64

    def reject_call(self) -> None:
        self.draw.calls[0].error_code, self.draw.calls[0].event_count = "arithmetic_overflow", 0
        self.draw.events.pop()

    def test_call_wraps(self) -> None:
        self.assert_violation("error_code is None, expected arithmetic_overflow")
        self.reject_call()
        self.assert_passes()

    def test_rejected_call_keeps_its_write(self) -> None:
        self.reject_call()
        key = b"\4" + encode_name("bank") + encode_name("bob")
        self.fixture.dump_state({key: encode_integer(self.balance)})
        self.assert_promise_is_kept()
        self.fixture.dump_state({key: encode_integer(self.wrapped_balance)})
        self.assert_violation("dumped balance of ('bank', 'bob')")

    def test_rejected_retry_keeps_its_event(self) -> None:
        self.reject_call()
        retry = self.fixture.add_retry(self.call_id, self.draw, "arithmetic_overflow")
        self.assert_passes()
        retry.events.append(Event("bank", PAID_EVENT, b""))
        self.assert_violation("despite its error_code")


class FeedsTest(GameTest):
    """Blocks 1, 3 and 4 have a prize for `bob`. A subscriber moves to another node at block 3."""

    promise = Promise.FEEDS

    def setUp(self) -> None:
        super().setUp()
        self.fixture.add_draw()
        self.fixture.add_play()
        self.fixture.add_draw()
        self.fixture.add_draw()
        self.feed_filter = {"topic": "bob", "skip_empty": True}
        self.first = self.add_connection("p0", 1, [1]).response
        self.second = self.add_connection("f0", 3, [3, 4]).response

    def create_message(self, height: int) -> Json:
        transactions = [self.fixture.describe_receipt(height)]
        block = {"height": height, "id": f"id{height}", "transactions": transactions}
        return {"type": "block", "block": block}

    def add_connection(self, node: str, from_height: int, heights: list[int]) -> Exchange:
        messages = [{"type": "status", "height": from_height}, *map(self.create_message, heights)]
        request = {"filter": self.feed_filter, "from_height": from_height}
        exchange = self.fixture.add_exchange(node, Kind.FEED, request, messages)
        exchange.is_socket, exchange.height = True, None
        return exchange

    def test_reconnect_leaves_a_gap(self) -> None:
        self.assert_passes()
        del self.second[1]
        self.assert_violation("the next block is (4,")

    def test_reconnect_repeats_a_block(self) -> None:
        self.first.append(self.create_message(3))
        self.assert_violation("the next block is (3,")

    def test_blocks_are_reordered(self) -> None:
        self.second[1:] = reversed(self.second[1:])
        self.assert_violation("the next block is (4,")

    def test_last_event_never_arrives(self) -> None:
        self.second.pop()
        self.assert_violation("at its end")

    def test_feed_has_a_transaction_without_the_topic(self) -> None:
        self.first.append(self.create_message(2))
        self.assert_violation("the next block is (2,")

    def test_feed_has_a_block_that_is_not_final(self) -> None:
        self.first[1]["block"]["id"] = "abandoned"
        self.assert_violation("block 1 is not in the final chain")

    def test_empty_block_is_missing(self) -> None:
        self.feed_filter["skip_empty"] = False
        self.assert_violation("expected (2, [])")

    def test_connection_starts_below_its_minimum_height(self) -> None:
        self.promise = Promise.STALENESS
        self.fixture.record.exchanges[-1].min_height = 4
        self.assert_violation("below min_height")

    def test_lookup_takes_back_the_result_of_a_socket(self) -> None:
        self.promise = Promise.FRESHNESS
        submission = self.fixture.create_submission("alice", "game", "play", b"")
        self.fixture.add_receipt(submission)
        self.fixture.add_submission("f0", submission, "final").is_socket = True
        self.fixture.add_lookup("p0", submission, "unknown")
        self.assert_passes()
        self.fixture.add_lookup("f0", submission, "unknown")
        self.assert_violation("and later undecided")

    def test_socket_reports_a_final_transaction_as_expired(self) -> None:
        self.promise = Promise.TRANSACTION_STATUS
        submission = self.fixture.create_submission("alice", "game", "play", b"")
        self.fixture.add_receipt(submission)
        exchange = self.fixture.add_submission("f0", submission, "final")
        exchange.is_socket, exchange.height = True, None
        self.assert_passes()
        exchange.response["results"][0]["status"] = "expired"
        self.assert_violation("unexpired or in a block")


class HistoryTest(GameTest):
    promise = Promise.HISTORY

    def add_history(self, kind: Kind, name: str, heights: list[int]) -> Json:
        transactions = list(map(self.fixture.describe_receipt, heights))
        page = {"first_height": 0, "next_cursor": None, "transactions": transactions}
        return self.fixture.add_read(kind, name, page).response

    def test_sponsor_history_lacks_what_it_paid(self) -> None:
        self.fixture.add_action("sponsor", "set_sponsorship", SponsorsTest.offer)
        self.fixture.add_play(sponsor="sponsor")
        self.fixture.add_play("arithmetic_overflow", "sponsor")
        page = self.add_history(Kind.HISTORY, "sponsor", [2, 1])
        self.assert_passes()
        del page["transactions"][0]
        self.assert_violation("history of sponsor")

    def test_topic_history_ends_early(self) -> None:
        self.fixture.add_draw()
        self.fixture.add_draw()
        page = self.add_history(Kind.TOPIC_HISTORY, "bob", [2])
        self.assert_violation("topic_history of bob")
        page["next_cursor"] = "cursor"
        self.assert_passes()

    def test_only_a_node_without_an_archive_has_a_shorter_history(self) -> None:
        self.fixture.add_play()
        self.fixture.add_play()
        self.add_history(Kind.HISTORY, "alice", [2])["first_height"] = 2
        self.assert_passes()
        self.fixture.abandoned_blocks = []
        self.assert_violation("first_height is 2")

    def test_abandoned_transaction_is_final(self) -> None:
        submission = self.fixture.create_submission("alice", "game", "play", b"")
        receipt = self.fixture.add_play()
        abandoned = create_block(1, [(submission.transaction, receipt)])
        abandoned.header.id, abandoned.header.seed = "abandoned", b"other"
        self.fixture.abandoned_blocks = [abandoned]
        self.fixture.add_lookup("f0", submission, "unknown")
        self.assert_passes()
        self.fixture.add_lookup("f0", submission, "final")
        self.assert_violation("final for the abandoned transaction")

    def test_abandoned_block_returns(self) -> None:
        self.fixture.add_block()
        self.fixture.abandoned_blocks = self.fixture.blocks[1:]
        self.assert_violation("the final chain has the abandoned block 1")

    def test_resumed_chain_repeats_a_seed(self) -> None:
        self.promise = Promise.DRAWS
        self.fixture.add_block()
        self.assert_passes()
        self.fixture.abandoned_blocks = [create_block(1, [])]
        self.fixture.abandoned_blocks[0].header.id = "abandoned"
        self.assert_violation("repeats the seed of the abandoned block 1")

    def test_lost_transaction_runs_again(self) -> None:
        self.fixture.add_play()
        block = self.fixture.blocks[1]
        self.fixture.abandoned_blocks = [create_block(1, block.entries)]
        abandoned = self.fixture.abandoned_blocks[0].header
        abandoned.id, abandoned.seed = "abandoned", b"other"
        self.assert_passes()
        block.header.protocol_version = 5
        self.assert_violation("ran again")

    def test_refusal_for_an_incarnation_needs_a_recovery(self) -> None:
        submission = self.fixture.create_submission("alice", "game", "play", b"")
        self.fixture.add_block()
        error = {"code": "wrong_incarnation"}
        self.fixture.add_submission("p0", submission, "refused", error=error)
        self.assert_violation("names the chain's incarnation 0")
        self.fixture.blocks[1].header.incarnation = 1
        self.assert_promise_is_kept()

    def test_block_mixes_incarnations(self) -> None:
        self.promise = Promise.VALID_BLOCKS
        self.fixture.add_play()
        self.fixture.add_block()
        self.assert_passes()
        self.fixture.blocks[1].header.incarnation = 1
        self.assert_violation("the incarnation of")
        self.assert_violation("block 2: its incarnation is below")
