"""A proxy in front of one node, which injects faults at chosen messages instead of at times."""

import asyncio
import base64
import json
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any, Literal

import aiohttp
from aiohttp import web
from meterchain import SignedTransaction

from .driver import wait_until


@dataclass(frozen=True)
class Answer:
    """The proxy answers in place of the node, which does not get the transaction."""

    status: Literal["refused", "unknown"]
    code: str | None
    is_retryable: bool = False
    retry_after_ms: int | None = None

    def create_error(self) -> dict[str, Any]:
        details = {"retry_after_ms": self.retry_after_ms} if self.retry_after_ms else {}
        error = {"code": self.code, "message": "injected", "retryable": self.is_retryable}
        return error | {"details": details}

    def create_result(self, transaction: bytes) -> dict[str, Any]:
        result: dict[str, Any] = {"id": SignedTransaction(transaction).id, "status": self.status}
        return result | {"error": self.create_error()} if self.code else result


PRUNED = Answer("unknown", "history_unavailable")


# What happens to a copy of a transaction. With any of these names, the client gets no answer:
#   lose_answer: the node gets the copy, and the proxy goes down.
#   hold: the copy stays in `copies`, as if in transit, and the connection ends.
#   drop: the copy is lost, and everything else still passes.
#   freeze: the connection stays open, and nothing passes any more.
Fault = Answer | Literal["lose_answer", "hold", "drop", "freeze"] | None


class Proxy:
    def __init__(self, node_url: str, session: aiohttp.ClientSession) -> None:
        self.url = ""
        self.node_url = node_url
        self.fault: Fault = None
        self.is_down = False
        self.copies: list[bytes] = []
        self.copy_times: list[float] = []
        self.subscription_count = 0
        self.accepted_subscription_count = 0
        self.unsubscription_count = 0
        # How many feed messages pass on a connection. It then ends, and the next one is lost.
        self.feed_message_limit: int | None = None
        # Changes the headers and the body of a read's answer.
        self.edit_answer: (
            Callable[[str, dict[str, str], str], tuple[dict[str, str], str]] | None
        ) = None
        # This many further sockets, streams or submissions reach a node without old blocks.
        self.pruned_connection_count = 0
        self.request_count = 0
        self.socket_count = 0
        # The first block on each socket is padded, and arrives in parts over this many seconds.
        self.block_transfer_time = 0.0
        self.authorizations: set[str | None] = set()
        self._session = session
        self.is_frozen = False
        self._transports: set[asyncio.BaseTransport] = set()
        self._runner = web.ServerRunner(
            web.Server(self._handle_request, handler_cancellation=True), shutdown_timeout=0.01
        )

    async def start(self) -> None:
        await self._runner.setup()
        await web.TCPSite(self._runner, "127.0.0.1", 0).start()
        self.url = f"http://127.0.0.1:{self._runner.addresses[0][1]}"

    async def stop(self) -> None:
        self.go_down()
        await self._runner.cleanup()

    def go_down(self) -> None:
        self.is_down = True
        for transport in self._transports:
            transport.close()

    async def wait_for_copies(self, count: int) -> None:
        await wait_until(lambda: len(self.copies) >= count)

    async def _handle_request(self, request: web.BaseRequest) -> web.StreamResponse:
        assert request.transport
        self._transports.add(transport := request.transport)
        self.request_count += 1
        self.socket_count += request.path == "/v1/socket"
        self.authorizations.add(request.headers.get("Authorization"))
        with suppress(ConnectionError, aiohttp.ClientError):
            await self._check_state()
            if request.path == "/v1/socket":
                return await self._relay_socket(request)
            return await self._relay_request(request)
        transport.close()
        return web.Response(status=502)

    async def _check_state(self) -> None:
        if self.is_frozen:
            await asyncio.Future()
        if self.is_down:
            raise ConnectionError

    def _select_pruned_node(self) -> bool:
        is_pruned = self.pruned_connection_count > 0
        self.pruned_connection_count -= is_pruned
        return is_pruned

    async def _apply_fault(self, copy: bytes) -> dict[str, Any] | None:
        """Returns the proxy's own result, which is empty for none, or None to pass the copy on."""
        fault = self.fault
        if fault == "lose_answer":
            body = {"transactions": [base64.b64encode(copy).decode()]}
            async with self._session.post(f"{self.node_url}/v1/transactions", json=body):
                pass
        self.is_frozen |= fault == "freeze"
        self.copies.append(copy)
        self.copy_times.append(time.monotonic())
        if fault == "lose_answer":
            self.go_down()
        await self._check_state()
        if fault == "hold":
            raise ConnectionError
        if fault == "drop":
            return {}
        return fault.create_result(copy) if isinstance(fault, Answer) else None

    async def _relay_request(self, request: web.BaseRequest) -> web.StreamResponse:
        body = await request.read()
        if request.path == "/v1/stream" and self._select_pruned_node():
            return web.json_response({"error": PRUNED.create_error()}, status=410)
        if request.path == "/v1/transactions":
            [copy] = json.loads(body)["transactions"]
            if self._select_pruned_node():
                return web.json_response(
                    {"results": [PRUNED.create_result(base64.b64decode(copy))]}
                )
            if result := await self._apply_fault(base64.b64decode(copy)):
                return web.json_response({"results": [result]})
            if result is not None:
                await asyncio.Future()
        url = self.node_url + request.raw_path
        async with self._session.request(request.method, url, data=body or None) as answer:
            headers = {name.lower(): value for name, value in answer.headers.items()}
            headers = {name: value for name, value in headers.items() if "meterchain" in name}
            if request.path == "/v1/stream" and answer.ok:
                return await self._relay_stream(request, answer, headers)
            text = await answer.text()
        await self._check_state()
        if self.edit_answer:
            headers, text = self.edit_answer(request.path, headers, text)
        return web.Response(status=answer.status, headers=headers, text=text)

    async def _relay_stream(
        self, request: web.BaseRequest, answer: aiohttp.ClientResponse, headers: dict[str, str]
    ) -> web.StreamResponse:
        self.subscription_count += 1
        self.accepted_subscription_count += 1
        stream, block_count = web.StreamResponse(headers=headers), 0
        await stream.prepare(request)
        while event := await answer.content.readuntil(b"\n\n"):
            if b'"transactions":[{' in event:
                if block_count == self.feed_message_limit:
                    raise ConnectionError
                block_count += 1
            await stream.write(event)
        return stream

    async def _relay_socket(self, request: web.BaseRequest) -> web.StreamResponse:
        paths: dict[int, str] = {}
        client, is_pruned = web.WebSocketResponse(compress=False), self._select_pruned_node()

        async def relay_input(node: aiohttp.ClientWebSocketResponse) -> None:
            async for frame in client:
                await self._check_state()
                if frame.type == aiohttp.WSMsgType.TEXT:
                    message = json.loads(frame.data)
                    self.subscription_count += message["type"].startswith("subscribe")
                    self.unsubscription_count += message["type"] == "unsubscribe"
                    if message["type"] == "request":
                        paths[message["request"]] = message["path"].partition("?")[0]
                    if is_pruned and message["type"] == "subscribe":
                        end = {"type": "unsubscribed", "subscription": message["subscription"]}
                        await client.send_json(end | {"error": PRUNED.create_error()})
                    else:
                        await node.send_str(frame.data)
                elif frame.type == aiohttp.WSMsgType.BINARY and is_pruned:
                    await client.send_json({"type": "result"} | PRUNED.create_result(frame.data))
                elif frame.type == aiohttp.WSMsgType.BINARY:
                    if result := await self._apply_fault(frame.data):
                        await client.send_json({"type": "result"} | result)
                    elif result is None:
                        await node.send_bytes(frame.data)

        async def relay_output(node: aiohttp.ClientWebSocketResponse) -> None:
            feed_message_count = 0
            async for frame in node:
                await self._check_state()
                message = frame.json()
                self.accepted_subscription_count += message["type"] == "subscribed"
                if message["type"] in ("block", "rows"):
                    if feed_message_count == self.feed_message_limit:
                        return
                    feed_message_count += 1
                if message["type"] == "response" and self.edit_answer:
                    path, headers = paths[message["request"]], message["headers"]
                    message["headers"], message["body"] = self.edit_answer(
                        path, headers, message["body"]
                    )
                if (
                    message["type"] == "block"
                    and feed_message_count == 1
                    and self.block_transfer_time
                ):
                    await send_slowly(frame.data.encode())
                else:
                    await client.send_json(message)

        async def send_slowly(text: bytes) -> None:
            assert request.transport
            part_count, part_bytes = 40, 16 << 10
            length = part_count * part_bytes
            request.transport.write(b"\x81\x7f" + length.to_bytes(8))
            for start in range(0, length, part_bytes):
                request.transport.write(text.ljust(length)[start : start + part_bytes])
                await asyncio.sleep(self.block_transfer_time / part_count)

        async with self._session.ws_connect(self.node_url + request.raw_path) as node:
            await client.prepare(request)
            tasks = [asyncio.create_task(relay(node)) for relay in (relay_input, relay_output)]
            try:
                done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            finally:
                for task in tasks:
                    task.cancel()
            done.pop().result()
        raise ConnectionError
