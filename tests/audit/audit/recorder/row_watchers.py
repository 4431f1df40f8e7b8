"""Recorded subscribers to rows of the `arcade` balances, which change nodes."""

import json
import threading
import time
from random import Random

from audit.record import Json, Kind
from audit.recorder.probes import SCENARIO_INTERVAL_SECONDS, Probes
from audit.recorder.sockets import (
    MAX_CONNECTION_SECONDS,
    open_socket,
    receive_message,
    record_socket_exchange,
)

# `bench` moves coins between the players.
ROW_QUERIES: list[Json] = [
    {"key": "player7"},
    {"limit": 50},
    {"limit": 50, "reverse": True},
    {"limit": 1000},
]


class RowWatcher:
    """Follows one query, and resumes it on a random node after a failure or a random time."""

    def __init__(self, probes: Probes, query: Json) -> None:
        self.probes = probes
        self.query = query
        self.position: Json = {}

    def follow_rows(self, random: Random, stop_event: threading.Event) -> None:
        client = self.probes.client
        while not stop_event.wait(random.uniform(SCENARIO_INTERVAL_SECONDS, 2)):
            if (node := self.probes.choose_upgraded_node(random)) is None:
                continue
            request = self.query | self.position
            deadline = time.monotonic() + random.uniform(0, MAX_CONNECTION_SECONDS)
            with (
                record_socket_exchange(client, node, Kind.ROWS, request, None) as exchange,
                open_socket(client, exchange, allow_stale=random.random() < 0.3) as socket,
            ):
                exchange.http_status, exchange.response = 200, []
                table = {"subscription": 1, "contract": "arcade", "table": "balances"}
                socket.send(json.dumps({"type": "subscribe_rows"} | table | request))
                while time.monotonic() < deadline and not stop_event.is_set():
                    exchange.response.append(message := receive_message(socket))
                    if message["type"] in ("unsubscribed", "closing"):
                        break
                    self.update_position(message)

    def update_position(self, message: Json) -> None:
        heights = [position["next_height"] - 1 for position in message.get("subscriptions", [])]
        for height in [message["height"]] if message["type"] == "rows" else heights:
            self.position = {"after_height": height, "incarnation": message["incarnation"]}
