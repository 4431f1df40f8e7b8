"""Compares the subscriptions to rows of the `arcade` balances with the model."""

from bisect import bisect_right

from audit.checker.chain import ChainModel
from audit.checker.report import Promise
from audit.record import Exchange, Json, Kind

QUERY_FIELDS = ("key", "limit", "reverse")

Rows = dict[str, str]


class QueryHistory:
    """The rows that one query selects, after each block that changes them."""

    def __init__(self, query: Json) -> None:
        self.query = query
        self.heights: list[int] = []
        self.versions: list[Rows] = []

    def apply_block(self, height: int, balances: dict[str, int], sorted_names: list[str]) -> None:
        names = sorted_names[::-1] if self.query.get("reverse") else sorted_names
        if "key" in self.query:
            names = [self.query["key"]] if self.query["key"] in balances else []
        rows = {name: str(balances[name]) for name in names[: self.query.get("limit")]}
        if not self.versions or rows != self.versions[-1]:
            self.heights.append(height)
            self.versions.append(rows)

    def get_rows(self, height: int) -> Rows:
        return self.versions[bisect_right(self.heights, height) - 1]

    def list_change_heights(self, after_height: int, last_height: int) -> list[int]:
        start, end = (bisect_right(self.heights, bound) for bound in (after_height, last_height))
        return self.heights[start:end]


def get_query_key(request: Json) -> tuple[Json, ...]:
    return tuple(request.get(field) for field in QUERY_FIELDS)


def encode_id(name: str) -> str:
    return (name.encode() + b"\0").hex()


class RowFeedChecker:
    def __init__(self, model: ChainModel, exchanges: list[Exchange]) -> None:
        self.model = model
        self.connections = [
            exchange
            for exchange in exchanges
            if exchange.kind == Kind.ROWS and exchange.http_status == 200
        ]
        self.histories = {
            get_query_key(exchange.request): QueryHistory(exchange.request)
            for exchange in self.connections
        }
        self.sorted_names: list[str] = []

    def apply_block(self, height: int) -> None:
        """Follows `ChainModel.apply_block`. No action removes a balance."""
        if len(self.sorted_names) != len(self.model.balances):
            self.sorted_names = sorted(self.model.balances)
        for history in self.histories.values():
            history.apply_block(height, self.model.balances, self.sorted_names)

    def check_connections(self) -> None:
        for exchange in self.connections:
            self.check_connection(exchange)

    def check_connection(self, exchange: Exchange) -> None:
        report, history = self.model.report, self.histories[get_query_key(exchange.request)]
        subject = f"rows of {exchange.request} from {exchange.node}"
        position: int | None = exchange.request.get("after_height")
        for message in exchange.response:
            if message["type"] == "unsubscribed":
                is_retryable = message["error"]["retryable"]
                report.require(Promise.FEEDS, is_retryable, "{}: {}", subject, message)
            for entry in message.get("subscriptions", []):
                height = entry["next_height"] - 1
                self.check_changes(history, position, height, [], subject)
                position = height
            if message["type"] == "rows":
                self.check_update(history, position, message, subject)
                position = message["height"]

    def check_changes(
        self,
        history: QueryHistory,
        position: int | None,
        height: int,
        expected: list[int],
        subject: str,
    ) -> None:
        """Requires that only the blocks `expected` change the rows after `position`."""
        report = self.model.report
        is_forward = position is not None and position <= height
        template = "{}: height {} follows {}"
        report.require(Promise.FEEDS, is_forward, template, subject, height, position)
        actual = history.list_change_heights(position or 0, height)
        template = "{}: the list of changes up to height {}"
        report.require_equal(Promise.FEEDS, actual, expected, template, subject, height)

    def check_update(
        self, history: QueryHistory, position: int | None, message: Json, subject: str
    ) -> None:
        report, height = self.model.report, message["height"]
        subject = f"{subject} at height {height}"
        previous: Rows = {}
        if message["is_snapshot"]:
            is_later = position is None or position < height
            report.require(Promise.FEEDS, is_later, "{}: the client had {}", subject, position)
            report.coverage[f"row snapshots: {'first' if position is None else 'later'}"] += 1
        else:
            self.check_changes(history, position, height, [height], subject)
            previous = history.get_rows(height - 1)
            report.coverage["row changes"] += 1
        rows = history.get_rows(height)
        expected = {
            "rows": [
                {"id": encode_id(name), "key": name, "value": value}
                for name, value in sorted(rows.items())
                if previous.get(name) != value
            ],
            "removed": [encode_id(name) for name in sorted(previous.keys() - rows.keys())],
        }
        actual = {field: message[field] for field in expected}
        report.require_equal(Promise.FEEDS, actual, expected, "{}: the update", subject)
