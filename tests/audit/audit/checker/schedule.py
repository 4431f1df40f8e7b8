"""A model of the leader schedule, with the substitutes of protocol version 5."""

from audit.checker.formats import Header

MAX_PENALTY = 3


class ScheduleModel:
    """Both dictionaries are by position in the epoch's producers, and have no key in common."""

    def __init__(self) -> None:
        self.penalties: dict[int, int] = {}
        self.substitutes: dict[int, int] = {}
        # Whether the last header changed the record that the state has of its epoch's schedule.
        self.is_changed = False

    def apply_header(self, header: Header, parent: Header, producer_count: int) -> int:
        """Returns the position of the producer that had to sign `header`."""
        position = (header.epoch + header.view) % producer_count
        if header.epoch != parent.epoch:
            self.penalties, self.substitutes = {}, {}
        previous = dict(self.penalties), dict(self.substitutes)
        leader = self.substitutes.get(position, position)
        self.penalties.pop(position, None)
        skipped_views = range(parent.view + 1, header.view)
        if (
            header.protocol_version >= 5
            and header.epoch == parent.epoch
            and parent.height > 0
            and len(skipped_views) <= producer_count // 2
        ):
            positions = [(header.epoch + view) % producer_count for view in skipped_views]
            self.record_skips(positions, producer_count)
        self.is_changed = previous != (self.penalties, self.substitutes)
        return leader

    def record_skips(self, positions: list[int], producer_count: int) -> None:
        for position in positions:
            if self.substitutes.pop(position, None) is None:
                penalty = self.penalties.get(position, 0) + len(positions)
                self.penalties[position] = min(penalty, MAX_PENALTY)
            else:
                self.penalties[position] = MAX_PENALTY - 1
        for position in positions:
            excluded = {*self.penalties, *self.substitutes, *self.substitutes.values()}
            start = position + producer_count // 2
            candidates = [(start + offset) % producer_count for offset in range(producer_count)]
            candidates = [candidate for candidate in candidates if candidate not in excluded]
            is_full = len(self.substitutes) >= (producer_count - 1) // 3
            if self.penalties[position] >= MAX_PENALTY and candidates and not is_full:
                del self.penalties[position]
                self.substitutes[position] = candidates[0]

    def encode_record(self) -> bytes | None:
        """Returns the value that the state holds for the last header's epoch, if any."""
        entries = [(position, 0, penalty) for position, penalty in self.penalties.items()]
        entries += [(position, 1, other) for position, other in self.substitutes.items()]
        body = b"".join(bytes(entry) for entry in sorted(entries))
        return len(entries).to_bytes(4, "little") + body if entries else None
