"""Follows the producer set, the parameters and the protocol version from epoch to epoch."""

from bisect import bisect_right

from audit.checker.formats import Epoch, Header, Reader, hash_bytes, read_epoch_settings
from audit.checker.report import Promise, Report
from audit.checker.tickets import TicketModel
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
        self.current.producer_keys = [key["public_key"] + key["seed_key"] for key in producers]
        # The public key of the latest dealing for each set of producers' keys.
        self.draw_keys: dict[frozenset[str], bytes] = {}
        if "draw_keys" in genesis:
            public_key = bytes.fromhex(genesis["draw_keys"]["polynomial"][0])
            self.draw_keys[frozenset(self.current.producer_keys)] = public_key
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
        if reader.offset < len(reader.data):
            self.record_dealing(reader)

    def record_dealing(self, reader: Reader) -> None:
        """Reads the start of `DrawKeys`, which are for the current or the scheduled producers."""
        producers_hash = reader.read_fixed(32)
        polynomial = [reader.read_fixed(96) for _ in reader.read_count()]
        for epoch in filter(None, (self.current, self.scheduled)):
            keys = sorted(map(bytes.fromhex, epoch.producer_keys))
            count = len(keys).to_bytes(4, "little")
            if hash_bytes(b"meterchain/producers/v1", count, *keys) == producers_hash:
                self.draw_keys[frozenset(epoch.producer_keys)] = polynomial[0]

    def finish_block(self, header: Header, tickets: TicketModel) -> None:
        """Requires that an epoch ends exactly where and as the operator scheduled it."""
        keys, due = frozenset(self.current.producer_keys), self.scheduled
        if due and due.activation_height > header.height + 1:
            due = None
        is_postponed = tickets.finish_block(
            header,
            changes_keys=due is not None and frozenset(due.producer_keys) != keys,
            public_key=self.draw_keys.get(keys),
        )
        is_last = due is not None and not is_postponed
        if due and is_last:
            due.activation_height = header.height + 1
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
