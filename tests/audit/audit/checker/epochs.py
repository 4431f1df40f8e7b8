"""Follows the producer set, the parameters and the protocol version from epoch to epoch."""

from bisect import bisect_right

from audit.checker.formats import Epoch, Header, Reader, read_epoch_settings
from audit.checker.report import Promise, Report
from audit.record import Json

# The first protocol version in which producers lead in the operator's order.
LEADER_ORDER_VERSION = 3


class EpochModel:
    def __init__(self, report: Report, genesis: Json) -> None:
        self.report = report
        producers = genesis["producers"]
        if genesis["protocol_version"] < LEADER_ORDER_VERSION:
            producers = sorted(producers, key=lambda producer: producer["public_key"])
        names = [producer["name"] for producer in producers]
        self.current = Epoch(names, genesis["parameters"], genesis["protocol_version"])
        self.scheduled: Epoch | None = None
        self.history = [self.current]
        self.all_producers = set(names)

    def find_epoch(self, height: int) -> Epoch:
        """Returns the epoch of the block at `height`, which is at least 1."""
        index = bisect_right(self.history, height, key=lambda epoch: epoch.activation_height)
        return self.history[index - 1]

    def schedule_epoch(self, header: Header, reader: Reader) -> None:
        is_sorted_by_key = self.current.protocol_version < LEADER_ORDER_VERSION
        self.scheduled = read_epoch_settings(
            reader, self.current.number + 1, is_sorted_by_key=is_sorted_by_key
        )
        self.scheduled.activation_height = max(self.scheduled.activation_height, header.height + 1)

    def finish_block(self, header: Header) -> None:
        """Requires that an epoch ends exactly where and as the operator scheduled it."""
        is_last = self.scheduled and self.scheduled.activation_height == header.height + 1
        expected = {
            "epoch": self.current.number,
            "protocol_version": self.current.protocol_version,
            "next_epoch": self.scheduled if is_last else None,
        }
        subject = f"block {header.height}"
        self.report.require_fields(Promise.RECONFIGURATION, vars(header), expected, subject)
        if header.next_epoch:
            self.report.coverage["epoch changes"] += 1
            self.current, self.scheduled = header.next_epoch, None
            self.history.append(self.current)
            self.all_producers.update(self.current.producers)
