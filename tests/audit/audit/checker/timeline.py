"""Checks the order of each node's answers in real time: durability and freshness."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Collection
from math import inf

from audit.checker.epochs import EpochModel
from audit.checker.report import Promise, Report
from audit.checker.responses import get_confirmed_height, get_head_height
from audit.record import Exchange, Kind, Record, TransportError


class NodeTimeline:
    """When one node confirmed which heights, and when its process was seen to have ended."""

    def __init__(self, exchanges: list[Exchange]) -> None:
        self.exchanges = sorted(exchanges, key=lambda exchange: exchange.received_at)
        self.confirmation_times = [-inf]
        self.confirmed_heights = [0]
        for exchange in self.exchanges:
            height = get_confirmed_height(exchange)
            if height is not None and height > self.confirmed_heights[-1]:
                self.confirmation_times.append(exchange.received_at)
                self.confirmed_heights.append(height)
        self.refusal_times = sorted(
            exchange.sent_at
            for exchange in exchanges
            if exchange.transport_error == TransportError.REFUSED
        )
        # Status polls are sequential and share a connection, so each exit fails at least one.
        self.exit_intervals: list[tuple[float, float]] = []
        last_success_time = None
        for exchange in self.exchanges:
            if exchange.kind != Kind.STATUS:
                continue
            if exchange.transport_error is None:
                last_success_time = exchange.sent_at
            elif (
                exchange.transport_error != TransportError.TIMEOUT and last_success_time is not None
            ):
                self.exit_intervals.append((last_success_time, exchange.received_at))
                last_success_time = None

    def get_height_before(self, time: float) -> int:
        """Returns the highest height that the node had confirmed to a client before `time`."""
        return self.confirmed_heights[bisect_left(self.confirmation_times, time) - 1]

    def find_confirmation_time(self, height: int) -> float:
        """Returns when a client first got a confirmation of `height` or of a later one."""
        index = bisect_left(self.confirmed_heights, max(1, height))
        return self.confirmation_times[index] if index < len(self.confirmation_times) else inf

    def find_last_downtime(self, time: float) -> float | None:
        """Returns the last moment before `time` at which the node's port was closed."""
        index = bisect_left(self.refusal_times, time)
        return self.refusal_times[index - 1] if index else None

    def may_have_exited(self, start_time: float, end_time: float = inf) -> bool:
        return any(first <= end_time and start_time <= last for first, last in self.exit_intervals)


def build_timelines(exchanges: list[Exchange]) -> dict[str, NodeTimeline]:
    exchanges_by_node = defaultdict(list)
    for exchange in exchanges:
        exchanges_by_node[exchange.node].append(exchange)
    return {node: NodeTimeline(selected) for node, selected in exchanges_by_node.items()}


def is_gateway(node: str) -> bool:
    """A devnet names its gateways g0, g1 and so on. They store no blocks."""
    return node.startswith("g")


def is_ready_answer(exchange: Exchange) -> bool:
    return exchange.kind != Kind.STATUS or bool(exchange.response["ready"])


class HeightBounds:
    """The lowest height from which a ready node may answer at a given time."""

    def __init__(self, timelines: dict[str, NodeTimeline], epochs: EpochModel) -> None:
        self.timelines = timelines
        self.epochs = epochs

    def get_minimum_height(self, node: str, time: float) -> int:
        timeline = self.timelines[node]
        own_height = timeline.get_height_before(time)
        if (downtime := timeline.find_last_downtime(time)) is None:
            return own_height
        peer_heights = [
            peer.get_height_before(downtime)
            for peer in self.timelines.values()
            if peer is not timeline
        ]
        # A starting producer polls a quorum. A follower relies on any one ready peer.
        is_producer = node in self.epochs.find_epoch(max(peer_heights, default=0) + 1).producers
        select_height = max if is_producer else min
        return max(own_height, select_height(peer_heights, default=0))


def check_freshness(report: Report, bounds: HeightBounds) -> None:
    for node, timeline in bounds.timelines.items():
        report.coverage["node exits"] += len(timeline.exit_intervals)
        for exchange in timeline.exchanges:
            height = get_head_height(exchange)
            if height is not None and is_ready_answer(exchange):
                minimum = bounds.get_minimum_height(node, exchange.sent_at)
                template = "{} answered {} from height {} at time {:.3f}, expected at least {}"
                values = (node, exchange.kind, height, exchange.sent_at, minimum)
                report.require(Promise.FRESHNESS, height >= minimum, template, *values)


def check_local_durability(
    report: Report,
    record: Record,
    timelines: dict[str, NodeTimeline],
    damaged_nodes: Collection[str],
) -> None:
    """Requires that a node with an intact disk has what it confirmed, even before it is ready."""
    for node, timeline in timelines.items():
        if node in damaged_nodes or is_gateway(node):
            continue
        damage_times = [
            fault.time for fault in record.faults if fault.damages_disk and node in fault.nodes
        ]
        last_ready_time = -inf
        for exchange in timeline.exchanges:
            if (height := get_head_height(exchange)) is None:
                continue
            if is_ready_answer(exchange):
                last_ready_time = max(last_ready_time, exchange.sent_at)
            elif not any(last_ready_time < time < exchange.received_at for time in damage_times):
                report.coverage["statuses of unready nodes with intact disks"] += 1
                confirmed = timeline.get_height_before(exchange.sent_at)
                template = "{} is back at height {} at time {:.3f}, but had confirmed {}"
                values = (node, height, exchange.sent_at, confirmed)
                report.require(Promise.DURABILITY, height >= confirmed, template, *values)
