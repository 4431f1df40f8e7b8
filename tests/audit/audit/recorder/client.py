"""An HTTP client that appends each exchange to the record."""

import json
import threading
import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import asdict
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from typing import TextIO
from urllib.parse import urlsplit

from audit.record import Exchange, Json, Kind, TransportError, read_json
from audit.recorder.binary import AuditError

REQUEST_TIMEOUT_SECONDS = 5
DOWNLOAD_TIMEOUT_SECONDS = 60
PATH_TEMPLATES = {
    Kind.STATUS: "/v1/status",
    Kind.SUBMIT: "/v1/transactions",
    Kind.LOOKUP: "/v1/transactions/{0}",
    Kind.ACCOUNT: "/v1/accounts/{0}?proof=true",
    Kind.BALANCE: "/v1/contracts/arcade/tables/balances/rows/{0}?proof=true",
    Kind.CONTRACT: "/v1/contracts/{0}",
    Kind.HISTORY: "/v1/accounts/{0}/history?limit=3",
    Kind.STREAM: "/v1/stream?from_height={0[0]}&to_height={0[1]}&receipts=none",
    Kind.SPONSORED_ACCOUNT: "/v1/accounts/{0[0]}?sponsor={0[1]}",
    Kind.TOPIC_HISTORY: "/v1/history?topic={0}&limit=3",
    Kind.CALL: "/v1/calls/{0}",
    Kind.OWED_CALLS: "/v1/owed-calls?sender={0}&limit=20",
    Kind.SCHEDULED_CALLS: "/v1/contracts/{0}/scheduled-calls?limit=1000",
}


class Nodes:
    """The API addresses of a devnet. Its own requests are not recorded."""

    def __init__(self, devnet_directory: Path) -> None:
        nodes = read_json(devnet_directory / "devnet.json")["nodes"]
        self.urls: dict[str, str] = {node["name"]: node["api_url"] for node in nodes}
        self.names = list(self.urls)
        self.storing_names = [node["name"] for node in nodes if node["role"] != "gateway"]

    def create_connection(
        self, node: str, timeout: float = REQUEST_TIMEOUT_SECONDS
    ) -> HTTPConnection:
        return HTTPConnection(urlsplit(self.urls[node]).netloc, timeout=timeout)

    def fetch_bytes(
        self, node: str, path: str, timeout: float = DOWNLOAD_TIMEOUT_SECONDS, content: Json = None
    ) -> bytes:
        """Posts `content` unless it is None."""
        method, data = ("GET", None) if content is None else ("POST", json.dumps(content))
        try:
            with closing(self.create_connection(node, timeout)) as connection:
                connection.request(method, path, data)
                response = connection.getresponse()
                body = response.read()
        except (OSError, HTTPException) as error:
            raise AuditError(f"{method} {path} on {node} failed: {error!r}") from error
        if response.status != 200:
            raise AuditError(f"{method} {path} on {node} returned {response.status}: {body!r}")
        return body

    def fetch_json(self, node: str, path: str) -> Json:
        return json.loads(self.fetch_bytes(node, path))

    def fetch_status(self, node: str) -> Json:
        """Returns None if `node` does not answer."""
        try:
            return json.loads(self.fetch_bytes(node, "/v1/status", REQUEST_TIMEOUT_SECONDS))
        except AuditError:
            return None

    def fetch_statuses(self) -> dict[str, Json]:
        return {node: self.fetch_status(node) for node in self.names}

    def fetch_highest_height(self) -> int:
        statuses = self.fetch_statuses().values()
        return max((int(status["final_height"]) for status in statuses if status), default=0)


class RecordingClient:
    def __init__(self, nodes: Nodes, output: TextIO) -> None:
        self.nodes = nodes
        self.output = output
        self.lock = threading.Lock()

    def send_request(
        self, node: str, kind: Kind, request: Json, query: str = "", min_height: int | None = None
    ) -> Exchange:
        with closing(self.nodes.create_connection(node)) as connection:
            return self.send_on_connection(connection, node, kind, request, query, min_height)

    def send_on_connection(
        self,
        connection: HTTPConnection,
        node: str,
        kind: Kind,
        request: Json = None,
        query: str = "",
        min_height: int | None = None,
    ) -> Exchange:
        path = PATH_TEMPLATES[kind].format(request) + query
        exchange = Exchange(node, kind, request, sent_at=time.monotonic(), received_at=0)
        exchange.min_height = min_height
        headers = {} if min_height is None else {"Meterchain-Min-Height": str(min_height)}
        try:
            if kind == Kind.SUBMIT:
                body = json.dumps({"transactions": [request]}).encode()
                connection.request("POST", path, body, headers)
            else:
                connection.request("GET", path, headers=headers)
            response = connection.getresponse()
            body = response.read()
            is_stream = kind == Kind.STREAM and response.status == 200
            exchange.response = parse_events(body) if is_stream else json.loads(body)
            exchange.http_status = response.status
            store_response_headers(exchange, response.getheader)
        except (OSError, HTTPException) as error:
            connection.close()
            exchange.transport_error = classify_error(error)
        self.append_exchange(exchange)
        return exchange

    def append_exchange(self, exchange: Exchange) -> None:
        exchange.received_at = time.monotonic()
        line = json.dumps(asdict(exchange), separators=(",", ":"))
        with self.lock:
            print(line, file=self.output)


def store_response_headers(exchange: Exchange, get_header: Callable[[str], str | None]) -> None:
    exchange.height, exchange.age_ms, exchange.is_stale = (
        json.loads(get_header(f"Meterchain-{name}") or "null")
        for name in ("Height", "Age-Ms", "Stale")
    )


def parse_events(body: bytes) -> list[Json]:
    """Returns the data of the `block` events."""
    events = [event.splitlines() for event in body.split(b"\n\n")]
    lines = [line for event in events if b"event: block" in event for line in event]
    return [json.loads(line.removeprefix(b"data:")) for line in lines if line.startswith(b"data:")]


def classify_error(error: Exception) -> TransportError:
    if isinstance(error, ConnectionRefusedError):
        return TransportError.REFUSED
    if isinstance(error, TimeoutError):
        return TransportError.TIMEOUT
    return TransportError.DISCONNECTED
