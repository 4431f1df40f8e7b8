"""The scenarios that ask about the past, which a node may have only in its archive."""

from random import Random

from audit.record import Kind
from audit.recorder.probes import Probes, Scenarios


class HistoryProbes:
    """`earlier_ids` are of transactions from before the recording, abandoned ones included."""

    def __init__(self, probes: Probes, earlier_ids: list[str]) -> None:
        self.probes = probes
        self.earlier_ids = earlier_ids

    def list_scenarios(self) -> Scenarios:
        return {self.look_up_old_transactions: 3, self.stream_old_blocks: 1}

    def look_up_old_transactions(self, random: Random) -> None:
        for ids in (self.probes.signed_ids, self.earlier_ids):
            for node in self.probes.choose_nodes(random, 3) if ids else []:
                self.probes.client.send_request(node, Kind.LOOKUP, random.choice(ids))

    def stream_old_blocks(self, random: Random) -> None:
        last_height = random.randint(0, self.probes.latest_height)
        heights = [max(0, last_height - 5), last_height]
        self.probes.client.send_request(random.choice(self.probes.node_names), Kind.STREAM, heights)
