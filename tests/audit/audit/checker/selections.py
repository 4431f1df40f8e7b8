"""Checks that feeds and histories hold exactly the final transactions that they select."""

import json
from collections import defaultdict
from itertools import zip_longest

from audit.checker.chain import ChainModel
from audit.checker.formats import Block, Event, Receipt, Transaction
from audit.checker.report import Promise
from audit.record import PAID_EVENT, WON_EVENT, Exchange, Json, Kind


def get_topic(event: Event) -> str | None:
    """Knows only the topics of the recorder's contracts: the winner, after an amount."""
    return event.data[9:].decode() if event.name in (WON_EVENT, PAID_EVENT) else None


def matches_filter(feed_filter: Json, transaction: Transaction, receipt: Receipt) -> bool:
    if feed_filter.get("sender", transaction.sender) != transaction.sender:
        return False
    calls = [call for call in transaction.calls if feed_filter.get("action") in (None, call.action)]
    if not calls:
        return False
    contract, name, topic = map(feed_filter.get, ("contract", "event", "topic"))
    if name is None and topic is None and any(contract in (None, call.contract) for call in calls):
        return True
    return any(
        contract in (None, event.contract)
        and name in (None, event.name)
        and topic in (None, get_topic(event))
        for event in receipt.events
    )


def list_feed_blocks(exchange: Exchange) -> list[Json]:
    if exchange.kind != Kind.FEED or exchange.http_status != 200:
        return []
    return [message["block"] for message in exchange.response if message["type"] == "block"]


class Feed:
    """One subscriber's connections in order, and the ids that it must get, by height."""

    def __init__(self, connections: list[Exchange]) -> None:
        self.connections = sorted(connections, key=lambda exchange: exchange.sent_at)
        self.filter = self.connections[0].request["filter"]
        self.first_height: int = self.connections[0].request["from_height"]
        self.expected_ids: dict[int, list[str]] = {}

    def apply_block(self, block: Block) -> None:
        if block.header.height < self.first_height:
            return
        if ids := [entry[0].id for entry in block.entries if matches_filter(self.filter, *entry)]:
            self.expected_ids[block.header.height] = ids

    def check_deliveries(self, model: ChainModel) -> None:
        report, actual = model.report, []
        for exchange in self.connections:
            subject = f"feed {self.filter} from {exchange.node} at time {exchange.sent_at:.3f}"
            if exchange.response:
                report.coverage["feed connections"] += 1
                height = exchange.response[0]["height"]
                is_reached = height >= (exchange.min_height or 0)
                report.require(Promise.STALENESS, is_reached, "{} is below min_height", subject)
            for block in list_feed_blocks(exchange):
                height, ids = block["height"], [item["id"] for item in block["transactions"]]
                report.coverage["transactions in feeds"] += len(ids)
                is_final = height < len(model.headers) and model.headers[height].id == block["id"]
                template = "{}: block {} is not in the final chain"
                report.require(Promise.FEEDS, is_final, template, subject, height)
                actual.append(((height, ids), subject))

        heights = sorted(self.expected_ids)
        if not self.filter["skip_empty"]:
            last_height = max([*heights, *(height for (height, _), _ in actual)], default=0)
            heights = list(range(self.first_height, last_height + 1))
        expected = [(height, self.expected_ids.get(height, [])) for height in heights]
        for delivery, expected_block in zip_longest(actual, expected):
            block, subject = delivery or (None, f"feed {self.filter} at its end")
            template = "{}: the next block"
            report.require_equal(Promise.FEEDS, block, expected_block, template, subject)
            if block != expected_block:
                break


class SelectionChecker:
    """`histories` holds heights and ids, oldest first, for each history that a client read."""

    def __init__(self, model: ChainModel, exchanges: list[Exchange], has_archive: bool) -> None:
        self.model = model
        self.has_archive = has_archive
        connections = defaultdict(list)
        self.histories: dict[tuple[Kind, str | None], list[tuple[int, str]]] = {}
        for exchange in exchanges:
            if exchange.kind == Kind.FEED:
                connections[json.dumps(exchange.request["filter"])].append(exchange)
            elif exchange.kind in (Kind.HISTORY, Kind.TOPIC_HISTORY):
                self.histories[exchange.kind, exchange.request] = []
        self.feeds = [Feed(selected) for selected in connections.values()]

    def apply_block(self, block: Block) -> None:
        for feed in self.feeds:
            feed.apply_block(block)
        for transaction, receipt in block.entries:
            sponsor = None if receipt.outcome == "rejected" else transaction.sponsor
            keys = {(Kind.HISTORY, transaction.sender), (Kind.HISTORY, sponsor)}
            keys.update((Kind.TOPIC_HISTORY, get_topic(event)) for event in receipt.events)
            for key in keys & self.histories.keys():
                self.histories[key].append((block.header.height, transaction.id))

    def check_histories(self, exchanges: list[Exchange]) -> None:
        """Checks the first pages among `exchanges`, which are all from the latest block."""
        for exchange in exchanges:
            if exchange.kind not in (Kind.HISTORY, Kind.TOPIC_HISTORY):
                continue
            report, page = self.model.report, exchange.response
            subject = f"{exchange.kind} of {exchange.request} from {exchange.node}"
            subject += f" at height {page['height']}"
            if self.has_archive:
                report.require_fields(Promise.HISTORY, page, {"first_height": 0}, subject)
            actual = [(receipt["height"], receipt["id"]) for receipt in page["transactions"]]
            # Without a cursor, the page claims that no further transaction exists.
            count = len(actual) + (page["next_cursor"] is None)
            latest = self.histories[exchange.kind, exchange.request][: -count - 1 : -1]
            expected = [entry for entry in latest if entry[0] >= page["first_height"]]
            report.require_equal(Promise.HISTORY, actual, expected, "{}", subject)

    def check_feeds(self) -> None:
        """Checks every delivery, once the model has the whole chain."""
        for feed in self.feeds:
            feed.check_deliveries(self.model)
