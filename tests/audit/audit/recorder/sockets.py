"""Recorded clients of docs/reference/websocket.md: submissions, and feeds that change nodes."""

import json
import threading
import time
from base64 import b64decode
from collections.abc import Iterator
from contextlib import contextmanager
from random import Random
from urllib.parse import urlencode

from websockets.exceptions import InvalidStatus, WebSocketException
from websockets.sync.client import ClientConnection, connect

from audit.record import PAID_EVENT, Exchange, Json, Kind
from audit.recorder.client import (
    REQUEST_TIMEOUT_SECONDS,
    RecordingClient,
    classify_error,
    store_response_headers,
)
from audit.recorder.prize_game import PrizeGame
from audit.recorder.probes import SCENARIO_INTERVAL_SECONDS, Probes, Scenarios

RESULT_TIMEOUT_SECONDS = 3
SILENCE_TIMEOUT_SECONDS = 1
MAX_CONNECTION_SECONDS = 20


def open_socket(client: RecordingClient, exchange: Exchange, allow_stale: bool) -> ClientConnection:
    query: Json = {"allow_stale": json.dumps(allow_stale)}
    if exchange.min_height is not None:
        query["min_height"] = exchange.min_height
    url = client.nodes.urls[exchange.node].replace("http", "ws", 1)
    return connect(
        f"{url}/v1/socket?{urlencode(query)}",
        proxy=None,
        open_timeout=REQUEST_TIMEOUT_SECONDS,
        close_timeout=SILENCE_TIMEOUT_SECONDS,
        max_size=None,
    )


@contextmanager
def record_socket_exchange(
    client: RecordingClient, node: str, kind: Kind, request: Json, min_height: int | None
) -> Iterator[Exchange]:
    """Records the exchange on exit. A failure of the connection does not propagate."""
    exchange = Exchange(
        node, kind, request, time.monotonic(), 0, min_height=min_height, is_socket=True
    )
    try:
        yield exchange
    except InvalidStatus as error:
        exchange.http_status = error.response.status_code
        store_response_headers(exchange, error.response.headers.get)
    except (OSError, WebSocketException) as error:
        if exchange.http_status is None:
            exchange.transport_error = classify_error(error)
    client.append_exchange(exchange)


class SocketProbes:
    def __init__(self, probes: Probes) -> None:
        self.probes = probes

    def list_scenarios(self) -> Scenarios:
        return {self.play_until_final: 3, self.submit_near_expiry: 1, self.submit_over_allowance: 1}

    def request_result(self, random: Random, kind: Kind, signed: Json) -> str | None:
        """Submits or watches `signed` on a new connection, and returns its status."""
        if (node := self.probes.choose_upgraded_node(random)) is None:
            return None
        client, min_height = self.probes.client, self.probes.choose_min_height(random)
        request = signed["transaction" if kind == Kind.SUBMIT else "id"]
        with (
            record_socket_exchange(client, node, kind, request, min_height) as exchange,
            open_socket(client, exchange, allow_stale=random.random() < 0.3) as socket,
        ):
            is_submission = kind == Kind.SUBMIT
            watch = {"type": "watch", "ids": [request]}
            socket.send(b64decode(request) if is_submission else json.dumps(watch))
            while (result := json.loads(socket.recv(RESULT_TIMEOUT_SECONDS)))["type"] != "result":
                pass
            exchange.http_status = 200
            exchange.response = {"results": [result]} if is_submission else result
        if exchange.http_status != 200:
            return None
        # The node may have sent a receipt before it applied the block.
        client.send_request(node, Kind.LOOKUP, signed["id"])
        return str(result["status"])

    def play_until_final(self, random: Random) -> None:
        """Resends the same bytes until they are decided, and then asks again in both ways."""
        signed = self.probes.sign_random_play(random)
        while self.request_result(random, Kind.SUBMIT, signed) not in ("final", "expired"):
            if self.probes.stop_event.wait(SCENARIO_INTERVAL_SECONDS):
                return
        self.request_result(random, random.choice([Kind.SUBMIT, Kind.LOOKUP]), signed)

    def submit_near_expiry(self, random: Random) -> None:
        signed = self.probes.sign_near_expiry(random)
        for kind in (Kind.SUBMIT, Kind.SUBMIT, Kind.LOOKUP):
            self.request_result(random, kind, signed)

    def submit_over_allowance(self, random: Random) -> None:
        signed = self.probes.sign_over_allowance(random)
        self.request_result(random, Kind.SUBMIT, signed)
        self.probes.submit_transaction(random.choice(self.probes.node_names), signed)


def list_feed_filters(game: PrizeGame) -> list[Json]:
    """`player7` also sends for `bench`. Only the prize game's events name a guest."""
    return [
        {"topic": game.guests[0], "skip_empty": True},
        {"topic": game.guests[1], "contract": game.bank, "skip_empty": True},
        {"topic": game.guests[2], "event": PAID_EVENT, "skip_empty": False},
        {"contract": game.bank, "action": "retry_call", "skip_empty": True},
        {"sender": "player7", "skip_empty": True},
    ]


class Subscriber:
    """Follows one feed, and resumes it on a random node after a failure or a random time."""

    def __init__(self, probes: Probes, feed_filter: Json, first_height: int) -> None:
        self.probes = probes
        self.feed_filter = feed_filter
        self.next_height = first_height

    def follow_feed(self, random: Random, stop_event: threading.Event) -> None:
        client = self.probes.client
        while not stop_event.wait(SCENARIO_INTERVAL_SECONDS):
            if (node := self.probes.choose_upgraded_node(random)) is None:
                continue
            request = {"filter": self.feed_filter, "from_height": self.next_height}
            min_height = random.choice([None, self.next_height - 1])
            deadline = time.monotonic() + random.uniform(0, MAX_CONNECTION_SECONDS)
            with (
                record_socket_exchange(client, node, Kind.FEED, request, min_height) as exchange,
                open_socket(client, exchange, allow_stale=random.random() < 0.3) as socket,
            ):
                exchange.http_status, exchange.response = 200, []
                subscription = {"type": "subscribe", "subscription": 1, **self.feed_filter}
                socket.send(json.dumps(subscription | {"from_height": self.next_height}))
                while time.monotonic() < deadline and not stop_event.is_set():
                    exchange.response.append(message := receive_message(socket))
                    if message["type"] in ("unsubscribed", "closing"):
                        break
                    self.update_position(message)

    def update_position(self, message: Json) -> None:
        heights = [position["next_height"] for position in message.get("subscriptions", [])]
        if message["type"] == "block":
            heights.append(message["block"]["height"] + 1)
        self.next_height = max([self.next_height, *heights])


def receive_message(socket: ClientConnection) -> Json:
    """Asks a silent node for its status, and raises TimeoutError if it stays silent."""
    try:
        return json.loads(socket.recv(SILENCE_TIMEOUT_SECONDS))
    except TimeoutError:
        socket.send(json.dumps({"type": "get_status"}))
        return json.loads(socket.recv(SILENCE_TIMEOUT_SECONDS))
