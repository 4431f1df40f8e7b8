"""One WebSocket to one node; see `docs/reference/websocket.md`."""

import asyncio
import base64
import itertools
import json
import time
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import sha256
from typing import Any

from websockets.asyncio.client import ClientConnection, connect
from websockets.exceptions import WebSocketException

from .abi import NAME
from .errors import ApiError, MeterchainError
from .keys import Signer, create_authorization
from .transaction import SignedTransaction

Message = dict[str, Any]

# With only subscriptions, a node is probed after this many response timeouts of silence.
_IDLE_TIMEOUT_FACTOR = 15
# A working node can lose a transaction, which is resent after this many response timeouts.
_RESULT_TIMEOUT_FACTOR = 5
_MAX_TIMEOUT_FACTOR = 32
# The node's limits for one connection. It closes that after a larger message.
_MAX_SUBSCRIPTION_COUNT = 64
_MAX_MESSAGE_BYTES = 576 << 10
# A node without a source of blocks is left once its last block is two slots old.
_MAX_DISCONNECTED_AGE_MS = 1_000


@dataclass(eq=False)
class Node:
    socket_url: str
    name: str
    """The URL without its password."""
    headers: dict[str, str]
    connection: "Connection | None" = None
    """The one that new operations use. Any other closes once it is idle."""
    timeout_factor: int = 1
    """Doubles with each timeout until the next answer, so that a slow link makes progress."""


class _Socket(ClientConnection):
    """Reports each part of a message, because a large one can outlast any timeout."""

    on_data: Callable[[], None] | None = None

    def data_received(self, data: bytes) -> None:
        if self.on_data:
            self.on_data()
        super().data_received(data)


class Subscription:
    """The messages that the consumer has not taken yet, each with its size."""

    def __init__(self, number: int) -> None:
        self.number = number
        self.queue = asyncio.Queue[tuple[Message | MeterchainError, int]]()
        self.buffered_bytes = 0

    async def receive_message(self) -> Message:
        message, size = await self.queue.get()
        self.buffered_bytes -= size
        if isinstance(message, MeterchainError):
            raise message
        return message


class Connection:
    """Once it has failed, every operation raises `error`."""

    def __init__(
        self,
        node: Node,
        response_timeout: float,
        feed_buffer_bytes: int,
        check_status: Callable[["Connection", Message], None],
    ) -> None:
        self.node = node
        self.error: MeterchainError | None = None
        self.incarnation: int | None = None
        self._response_timeout = response_timeout
        self._feed_buffer_bytes = feed_buffer_bytes
        self._check_status = check_status
        self._is_settled = asyncio.Event()
        self._output = asyncio.Queue[str | bytes]()
        self._numbers = itertools.count()
        self._waiters: dict[int | str, list[asyncio.Future[Message]]] = {}
        self._subscriptions: dict[int, Subscription] = {}
        self._challenge_prefix: bytes | None = None
        self._min_height = 0
        self._message_time = time.monotonic()
        self._probe_time: float | None = self._message_time + response_timeout
        self.task = asyncio.create_task(self._run())

    async def wait_until_open(self) -> None:
        await self._is_settled.wait()
        self._check_open()

    def close(self, error: MeterchainError) -> None:
        if self.error:
            return
        self.error = error
        self._is_settled.set()
        for waiter in itertools.chain(*self._waiters.values()):
            if not waiter.done():
                waiter.set_exception(error)
        for subscription in self._subscriptions.values():
            subscription.queue.put_nowait((error, 0))
        self.task.cancel()

    def require_height(self, height: int) -> None:
        if height > self._min_height:
            self._min_height = height
            self._send_json({"type": "set_min_height", "height": height})

    def authenticate(self, signer: Signer) -> None:
        """Gives the connection the limits of an account, unless it has tried that before."""
        if self._challenge_prefix and signer.keys:
            digest = sha256(self._challenge_prefix + NAME.encode(signer.account, "account")[0])
            authorization = create_authorization(signer.keys[0], digest.digest())
            self._challenge_prefix = None
            fields = {
                "account": signer.account,
                "authorization": base64.b64encode(authorization).decode(),
            }
            self._send_json({"type": "authenticate"} | fields)

    async def request(self, path: str, body: str | None) -> Message:
        number = next(self._numbers)
        message = {"type": "request", "request": number, "path": path, "body": body}
        if len(text := json.dumps(message)) > _MAX_MESSAGE_BYTES:
            raise MeterchainError(
                "request_too_large",
                f"the request to {path} has {len(text)} bytes, expected at most "
                f"{_MAX_MESSAGE_BYTES}; a call with max_cpu_us needs no simulation",
            )
        return await self._exchange(number, text)

    async def submit(self, transaction: SignedTransaction) -> Message:
        try:
            async with asyncio.timeout(_RESULT_TIMEOUT_FACTOR * self._response_timeout):
                return await self._exchange(transaction.id, transaction.data)
        except TimeoutError:
            message = f"{self.node.name} has not decided transaction {transaction.id} in time"
            raise MeterchainError("unreachable", message) from None

    def can_subscribe(self) -> bool:
        return len(self._subscriptions) < _MAX_SUBSCRIPTION_COUNT

    def subscribe(self, request: Message) -> Subscription:
        self._check_open()
        subscription = Subscription(next(self._numbers))
        self._send_json(request | {"subscription": subscription.number})
        self._subscriptions[subscription.number] = subscription
        return subscription

    def unsubscribe(self, subscription: Subscription) -> None:
        if self._subscriptions.pop(subscription.number, None):
            self._send_json({"type": "unsubscribe", "subscription": subscription.number})

    def _check_open(self) -> None:
        if self.error:
            raise self.error

    def _send_json(self, message: Message) -> None:
        self._output.put_nowait(json.dumps(message))

    async def _exchange(self, key: int | str, data: str | bytes) -> Message:
        self._check_open()
        waiter = asyncio.Future[Message]()
        waiters = self._waiters.setdefault(key, [])
        waiters.append(waiter)
        self._output.put_nowait(data)
        try:
            return await waiter
        finally:
            waiters.remove(waiter)
            if not waiters:
                del self._waiters[key]

    async def _run(self) -> None:
        tasks = [asyncio.create_task(self._watch_silence())]
        socket = None
        try:
            socket = await connect(
                self.node.socket_url,
                additional_headers=self.node.headers,
                create_connection=_Socket,
                open_timeout=None,
                ping_interval=None,
                max_size=None,
            )
            assert isinstance(socket, _Socket)
            socket.on_data = self._record_activity
            tasks.append(asyncio.create_task(self._write_messages(socket)))
            while not self.error:
                self._handle_message(await socket.recv())
        except MeterchainError as error:
            self.close(error)
        except (OSError, EOFError, WebSocketException, KeyError, TypeError, ValueError) as cause:
            self._close_as_unreachable(repr(cause))
        finally:
            self._close_as_unreachable("the connection was closed")
            for task in tasks:
                task.cancel()
            if socket:
                # A closing handshake would wait for a node that may be frozen.
                socket.transport.abort()

    def _close_as_unreachable(self, reason: str) -> None:
        self.close(MeterchainError("unreachable", f"{self.node.name} has failed: {reason}"))

    async def _write_messages(self, socket: ClientConnection) -> None:
        try:
            while True:
                await socket.send(await self._output.get())
        except WebSocketException as cause:
            self._close_as_unreachable(repr(cause))

    async def _watch_silence(self) -> None:
        """Asks a silent node for its status, and closes the connection if that gets no answer."""
        while True:
            await asyncio.sleep(self._response_timeout / 4)
            now, timeout = time.monotonic(), self._response_timeout * self.node.timeout_factor
            if self._probe_time is not None:
                if now - self._probe_time > timeout:
                    self.node.timeout_factor = min(
                        2 * self.node.timeout_factor, _MAX_TIMEOUT_FACTOR
                    )
                    self._close_as_unreachable(f"no answer within {timeout} s")
            elif self._waiters or self._subscriptions:
                factor = 1 if self._waiters else _IDLE_TIMEOUT_FACTOR
                if now - self._message_time > factor * self._response_timeout:
                    self._probe_time = now
                    self._send_json({"type": "get_status"})
            elif self.node.connection is not self:
                self._close_as_unreachable("the connection was replaced")

    def _record_activity(self) -> None:
        self._message_time, self._probe_time = time.monotonic(), None

    def _handle_message(self, text: str | bytes) -> None:
        message: Message = json.loads(text)
        self._record_activity()
        if message["type"] in ("response", "result", "block", "rows"):
            self.node.timeout_factor = 1
        match message["type"]:
            case "status":
                self._handle_status(message)
            case "closing":
                reason = ApiError(message["error"])
                self._close_as_unreachable(f"{reason.code}: {reason}")
            case "response":
                self._resolve_waiters(message["request"], message)
            case "result":
                self._resolve_waiters(message["id"], message)
            case "subscribed" | "block" | "rows" | "rows_paused" | "unsubscribed":
                self._queue_message(message, len(text) if message["type"] != "subscribed" else 0)

    def _handle_status(self, status: Message) -> None:
        self._check_status(self, status)
        if "challenge" in status:
            challenge = bytes.fromhex(status["chain_id"] + status["challenge"])
            self._challenge_prefix = b"meterchain/socket/v1" + challenge
            self.incarnation = status["incarnation"]
            self._is_settled.set()
        elif not status["is_connected"] and status["age_ms"] > _MAX_DISCONNECTED_AGE_MS:
            self._close_as_unreachable("it is cut off from its peers")
        for position in status["subscriptions"]:
            self._queue_message(position | {"type": "subscribed"}, 0)

    def _resolve_waiters(self, key: int | str, message: Message) -> None:
        waiters = [waiter for waiter in self._waiters.get(key, []) if not waiter.done()]
        # A refusal concerns one copy, and does not end the wait for an earlier one.
        for waiter in waiters[-1:] if message["status"] == "refused" else waiters:
            waiter.set_result(message)

    def _queue_message(self, message: Message, size: int) -> None:
        subscription = self._subscriptions.get(message["subscription"])
        if subscription is None:
            return
        if subscription.buffered_bytes > self._feed_buffer_bytes:
            # The consumer resumes from its position once it has taken the buffered messages.
            self.unsubscribe(subscription)
            message, size = {"type": "overflowed"}, 0
        subscription.buffered_bytes += size
        subscription.queue.put_nowait((message, size))
