"""The nodes of one chain, what the client has seen of it, and operations that fail over."""

import asyncio
import base64
import json
import random
from collections import Counter
from collections.abc import AsyncGenerator, Callable, Sequence
from dataclasses import dataclass
from typing import Any
from urllib.parse import unquote_to_bytes, urlsplit

from .connection import Connection, Message, Node
from .errors import ApiError, MeterchainError
from .keys import Signer

_MIN_BACKOFF = 0.1
_MAX_BACKOFF = 3.0
# Clients that have failed together must not return together.
_MAX_JITTER_FACTOR = 1.5
# A URL can be a proxy, whose nodes differ in their history. If it picks one of three at random,
# this many connections miss a given node twice in a million times.
_ATTEMPTS_PER_URL = 32
# The same node would repeat these.
_PERMANENT_CODES = ("history_unavailable", "state_unavailable", "wrong_chain")
_NODE_SPECIFIC_CODES = (
    *_PERMANENT_CODES,
    "unreachable",
    "node_behind",
    "node_stale",
    "internal_error",
)


def is_node_specific(error: MeterchainError) -> bool:
    """Returns whether another node, or the same one soon, can answer differently."""
    if isinstance(error, ApiError) and error.retryable:
        return error.code != "allowance_exceeded"
    return error.code in _NODE_SPECIFIC_CODES


@dataclass(frozen=True)
class Response:
    body: Any
    height: int
    slot: int
    incarnation: int
    protocol_version: int


def _create_node(url: str) -> Node:
    parts = urlsplit(url.strip())
    if parts.scheme not in ("http", "https") or not parts.hostname:
        raise ValueError("urls: expected a URL that starts with http:// or https://")
    scheme, path = parts.scheme.replace("http", "ws"), f"{parts.path.rstrip('/')}/v1/socket"
    headers = {}
    if parts.username is not None:
        credentials = unquote_to_bytes(f"{parts.username}:{parts.password or ''}")
        headers["Authorization"] = f"Basic {base64.b64encode(credentials).decode()}"
    parts = parts._replace(netloc=parts.netloc.rpartition("@")[2])
    return Node(parts._replace(scheme=scheme, path=path).geturl(), parts.geturl(), headers)


class Transport:
    def __init__(
        self,
        urls: Sequence[str],
        chain_id: str | None,
        response_timeout: float,
        retry_timeout: float,
        feed_buffer_bytes: int,
    ) -> None:
        if not urls:
            raise ValueError("urls: expected at least one URL")
        if not (response_timeout > 0 and retry_timeout > 0):
            raise ValueError("expected a positive response_timeout and retry_timeout")
        self.nodes = [_create_node(url) for url in urls]
        self.current_node = self.nodes[0]
        self.chain_id = chain_id and chain_id.strip().lower()
        self.incarnation = 0
        self.min_height = 0
        self.signer: Signer | None = None
        self.retry_timeout = retry_timeout
        self._response_timeout = response_timeout
        self._feed_buffer_bytes = feed_buffer_bytes
        self._connections: set[Connection] = set()
        self._closing_error: MeterchainError | None = None

    async def close(self) -> None:
        self._closing_error = MeterchainError("client_closed", "the client is closed")
        for connection in self._connections:
            connection.close(self._closing_error)
        tasks = [connection.task for connection in self._connections]
        await asyncio.gather(*tasks, return_exceptions=True)

    async def connect(self, node: Node) -> Connection:
        if self._closing_error:
            raise self._closing_error
        connection = node.connection
        if connection is None or connection.error:
            connection = node.connection = Connection(
                node, self._response_timeout, self._feed_buffer_bytes, self._check_status
            )
            self._connections = {other for other in self._connections if not other.task.done()}
            self._connections.add(connection)
        await connection.wait_until_open()
        if self.signer:
            connection.authenticate(self.signer)
        connection.require_height(self.min_height)
        return connection

    def accept_height(self, connection: Connection, height: int) -> None:
        """Keeps later reads from being older than `height`. Raises if a recovery has intervened."""
        if connection.incarnation != self.incarnation:
            raise self._create_recovery_error(connection.node)
        self.min_height = max(self.min_height, height)

    async def request(
        self, path: str, body: object = None, *, has_timeout: bool = True
    ) -> Response:
        """Repeats a GET, or with `body` a POST, until the answer does not depend on the node."""
        text = None if body is None else json.dumps(body)
        failover = Failover(self)
        try:
            async with asyncio.timeout(self.retry_timeout if has_timeout else None):
                while True:
                    try:
                        return await self._request_node(await failover.connect_node(), path, text)
                    except MeterchainError as error:
                        if not is_node_specific(error):
                            raise
                        await failover.select_next_node(error)
        except TimeoutError:
            raise failover.error from None

    async def follow(self, create_request: Callable[[], Message]) -> AsyncGenerator[Message, None]:
        """Yields a subscription's messages. `create_request` resumes it after each failure."""
        failover = Failover(self)
        while True:
            subscription = None
            try:
                connection = await failover.connect_node()
                if not connection.can_subscribe():
                    failover.replace_connection()
                    continue
                subscription = connection.subscribe(create_request())
                while (message := await subscription.receive_message())["type"] != "overflowed":
                    if message["type"] == "unsubscribed" and "error" in message:
                        raise ApiError(message["error"])
                    self._accept_incarnation(connection, message.get("incarnation"))
                    self.accept_height(connection, message.get("block", message).get("height", 0))
                    if message["type"] != "subscribed":
                        failover.reset_backoff()
                    yield message | {"incarnation": connection.incarnation}
            except MeterchainError as error:
                if not is_node_specific(error):
                    raise
                if subscription and error.code == "unreachable":
                    # The idle feeds of a failed node would delay those who wait for a receipt.
                    await asyncio.sleep(random.uniform(0, self._response_timeout))
                await failover.select_next_node(error)
            finally:
                if subscription:
                    connection.unsubscribe(subscription)

    async def _request_node(self, connection: Connection, path: str, text: str | None) -> Response:
        node, min_height = connection.node, self.min_height
        response = await connection.request(path, text)
        headers, body = response["headers"], json.loads(response["body"])
        error = ApiError(body["error"]) if response["status"] >= 400 else None
        if error and (is_node_specific(error) or "meterchain-height" not in headers):
            raise error
        height = int(headers["meterchain-height"])
        self._accept_incarnation(connection, int(headers["meterchain-incarnation"]))
        if headers["meterchain-stale"] == "true":
            raise MeterchainError("node_stale", f"{node.name} is stale at height {height}")
        if height < min_height:
            message = f"{node.name} is at height {height}, expected at least {min_height}"
            raise MeterchainError("node_behind", message)
        self.accept_height(connection, height)
        if error:
            raise error
        version = int(headers["meterchain-protocol-version"])
        return Response(body, height, int(headers["meterchain-slot"]), self.incarnation, version)

    def _check_status(self, connection: Connection, status: Message) -> None:
        self.chain_id = self.chain_id or status["chain_id"]
        if status["chain_id"] != self.chain_id:
            message = (
                f"{connection.node.name} is on chain {status['chain_id']}, expected {self.chain_id}"
            )
            raise MeterchainError("wrong_chain", message)
        self._accept_incarnation(connection, status["incarnation"])

    def _accept_incarnation(self, source: Connection, incarnation: int | None) -> None:
        """A higher `incarnation` discards the heights and the connections of the previous one."""
        if incarnation is None:
            return
        if incarnation > self.incarnation:
            self.incarnation, self.min_height = incarnation, 0
            for connection in self._connections:
                if connection.incarnation is not None:
                    connection.close(self._create_recovery_error(connection.node))
        if incarnation < self.incarnation:
            raise self._create_recovery_error(source.node)

    def _create_recovery_error(self, node: Node) -> MeterchainError:
        message = (
            f"the answer of {node.name} precedes the recovery of incarnation {self.incarnation}"
        )
        return MeterchainError("node_stale", message)


class Failover:
    """One operation's way through the nodes. It pauses after each round of failures."""

    def __init__(self, transport: Transport) -> None:
        self.node = transport.current_node
        self.error = MeterchainError("unreachable", f"{self.node.name} has not answered in time")
        """The failure that explains a timeout best."""
        self._transport = transport
        self._connection: Connection | None = None
        self.has_answer = False
        self.reset_backoff()

    async def connect_node(self) -> Connection:
        self._connection = await self._transport.connect(self.node)
        return self._connection

    def replace_connection(self) -> None:
        """Makes new operations open another connection. This one stays open while it is in use."""
        if self.node.connection is self._connection:
            self.node.connection = None

    def reset_backoff(self) -> None:
        self._permanent_error_counts = Counter[Node]()
        self._requested_delays: list[float | None] = []
        self._backoff = _MIN_BACKOFF

    async def select_next_node(self, error: MeterchainError) -> None:
        """Raises `error` if every node would repeat its own."""
        nodes = self._transport.nodes
        is_answer = error.code not in ("unreachable", "wrong_chain")
        if is_answer or not self.has_answer:
            self.error, self.has_answer = error, is_answer
        counts = self._permanent_error_counts
        if error.code in _PERMANENT_CODES:
            counts[self.node] += 1 if is_answer else _ATTEMPTS_PER_URL
        if all(counts[node] >= _ATTEMPTS_PER_URL for node in nodes):
            raise self.error
        may_have_other_node = (
            error.code in _PERMANENT_CODES and counts[self.node] < _ATTEMPTS_PER_URL
        )
        if may_have_other_node:
            self.replace_connection()
        next_node = nodes[(nodes.index(self.node) + 1) % len(nodes)]
        if self._transport.current_node is self.node:
            self._transport.current_node = next_node
        self.node = next_node
        if may_have_other_node:
            return
        self._requested_delays.append(
            error.details.get("retry_after_ms") if isinstance(error, ApiError) else None
        )
        if len(self._requested_delays) == len(nodes):
            requested_ms = min(filter(None, self._requested_delays), default=0)
            delay = max(self._backoff, requested_ms / 1_000)
            self._requested_delays, self._backoff = [], min(2 * delay, _MAX_BACKOFF)
            await asyncio.sleep(delay * random.uniform(1, _MAX_JITTER_FACTOR))
