"""The client of one chain."""

import json
import math
import os
from collections.abc import AsyncGenerator, Sequence
from contextlib import aclosing
from dataclasses import dataclass, replace
from hashlib import sha256
from typing import Any, Generic, Self, TypeVar
from urllib.parse import quote, urlencode

from .contract import Call, Event, Row, Table
from .errors import (
    AbiError,
    ApiError,
    ExecutionError,
    MeterchainError,
    UndecodableResultError,
    UnknownOutcomeError,
)
from .feeds import Block, EventBlock, RowView, follow_blocks, follow_rows
from .keys import SecretKey, Signer
from .outbox import Outbox
from .receipt import Receipt
from .system import create_add_session_call, create_remove_key_call
from .transaction import CopyCount, SignedTransaction, Transaction, check_call_count, compute_intent
from .transport import Response, Transport

T = TypeVar("T")
K = TypeVar("K")
V = TypeVar("V")
Topic = str | int | bool | bytes

_SLOTS_PER_SECOND = 2
_MAX_LIFETIME = 300
_MIN_PROTOCOL_VERSION = 5
_MAX_PAGE_SIZE = 1_000


@dataclass(frozen=True)
class CallResult(Generic[T]):
    value: T
    receipt: Receipt


class Client:
    """Use it in `async with`, on one event loop. All durations are seconds.

    Args:
        urls: Nodes, gateways or proxies of one chain. The first is used until it fails.
        chain_id: Nodes of other chains are skipped. By default the first node decides.
        outbox_file: Keeps undecided transactions across restarts. By default they are in memory.
        lifetime: How long a signed transaction is valid, at most 300.
        response_timeout: How long a node may be silent before it is probed, and then left.
        retry_timeout: How long a read is retried, and a transaction beyond its lifetime.
        feed_buffer_bytes: A subscription with more unread data pauses until that is read.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        chain_id: str | None = None,
        outbox_file: str | os.PathLike[str] | None = None,
        lifetime: float = 60,
        response_timeout: float = 1,
        retry_timeout: float = 15,
        feed_buffer_bytes: int = 16 << 20,
    ) -> None:
        if not 0 < lifetime <= _MAX_LIFETIME:
            raise ValueError(f"lifetime: expected more than 0 and at most 300, got {lifetime}")
        urls = [urls] if isinstance(urls, str) else urls
        self._lifetime = lifetime
        self._transport = Transport(
            urls, chain_id, response_timeout, retry_timeout, feed_buffer_bytes
        )
        self._outbox = Outbox(self._transport, outbox_file)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._transport.close()
        self._outbox.close()

    async def request_json(self, path: str, body: object = None) -> Any:
        """Returns the HTTP API's answer to a GET of `path`, or with `body` to a POST."""
        return (await self._transport.request(path, body)).body

    async def get_chain_id(self) -> str:
        return self._transport.chain_id or str((await self.request_json("/v1/chain"))["chain_id"])

    async def get_devnet_signer(self, account: str) -> Signer:
        """Returns `account` with its publicly known key. Raises `not_a_devnet` on other chains."""
        if not (await self.request_json("/v1/chain"))["is_devnet"]:
            raise MeterchainError("not_a_devnet", "only the keys of a devnet can be derived")
        return Signer(
            account, [SecretKey(sha256(f"meterchain/devnet/{account}".encode()).digest())]
        )

    async def create_session(
        self,
        owner: Signer,
        calls: Sequence[str],
        *,
        key: SecretKey | None = None,
        duration: float = 3_600,
        sponsor: str | None = None,
    ) -> Signer:
        """Lets `key`, by default a new one, sign `calls`: each `contract` or `contract:action`."""
        if not duration > 0:
            raise ValueError(f"duration: expected a positive number, got {duration}")
        key, calls = key or SecretKey.generate(), [calls] if isinstance(calls, str) else calls
        slot = (await self._transport.request("/v1/chain")).slot
        call = create_add_session_call(key.public_key, calls, slot + _count_slots(duration), slot)
        await self.send_calls(owner, [call], sponsor=sponsor)
        return Signer(owner.account, [key])

    async def remove_key(
        self, owner: Signer, public_key: bytes, *, sponsor: str | None = None
    ) -> None:
        """Removes a session key or a full key from the account of `owner`."""
        slot = (await self._transport.request("/v1/chain")).slot
        await self.send_calls(owner, [create_remove_key_call(public_key, slot)], sponsor=sponsor)

    async def send_call(
        self,
        signer: Signer,
        call: Call[T],
        *,
        sponsor: str | None = None,
        max_cpu_us: int | None = None,
    ) -> CallResult[T]:
        """Like `send_calls` for one call, whose return value it decodes."""
        receipt = await self.send_calls(signer, [call], sponsor=sponsor, max_cpu_us=max_cpu_us)
        try:
            return CallResult(call.get_return_value(receipt), receipt)
        except AbiError as cause:
            raise UndecodableResultError(receipt) from cause

    async def send_calls(
        self,
        signer: Signer,
        calls: Sequence[Call[Any]],
        *,
        sponsor: str | None = None,
        max_cpu_us: int | None = None,
    ) -> Receipt:
        """Signs and submits one transaction, unless an identical one is pending."""
        self._outbox.check_intent(await self.get_chain_id(), compute_intent(signer.account, calls))
        transaction = await self.sign_calls(signer, calls, sponsor=sponsor, max_cpu_us=max_cpu_us)
        return await self.submit_transaction(transaction)

    async def sign_calls(
        self,
        signer: Signer,
        calls: Sequence[Call[Any]],
        *,
        sponsor: str | None = None,
        max_cpu_us: int | None = None,
        replaces: SignedTransaction | None = None,
    ) -> SignedTransaction:
        """Signs without sending. Without `max_cpu_us`, a simulation chooses the limit.

        The result has the id of `replaces`, if that is given, so at most one of the two runs.
        """
        self._transport.signer = signer
        if max_cpu_us is None:
            response = await self._simulate(signer.account, calls, sponsor)
            # The real draw differs from the simulated one, so a failure after it predicts nothing.
            warning_codes = [warning["code"] for warning in response.body["warnings"]]
            if response.body["outcome"] != "executed" and "failure_after_draw" not in warning_codes:
                raise ExecutionError(Receipt.from_json(response.body), is_final=False)
            max_cpu_us = int(response.body["suggested_max_cpu_us"])
        else:
            response = await self._transport.request("/v1/chain")
        if response.protocol_version < _MIN_PROTOCOL_VERSION:
            message = (
                f"the chain has protocol version {response.protocol_version}, expected 5 or later"
            )
            raise MeterchainError("unsupported_version", message)
        transaction = Transaction(
            sender=signer.account,
            calls=calls,
            max_cpu_us=max_cpu_us,
            expiry_slot=response.slot + _count_slots(self._lifetime),
            incarnation=response.incarnation,
            sponsor=sponsor,
        )
        if replaces:
            transaction = replace(transaction, expiry_slot=replaces.expiry_slot, salt=replaces.salt)
        signed = transaction.sign(await self.get_chain_id(), signer.keys)
        if replaces and signed.id != replaces.id:
            raise ValueError(
                f"replaces: transaction {replaces.id} has another sender or other calls"
            )
        signed.copy_count = replaces.copy_count if replaces else CopyCount(0)
        return signed

    async def submit_transaction(
        self, transaction: SignedTransaction, *, timeout: float | None = None
    ) -> Receipt:
        """Returns the final receipt if `transaction` was executed. Calling it again is safe."""
        if timeout is None:
            timeout = self._lifetime + self._transport.retry_timeout
        try:
            chain_id = await self.get_chain_id()
        except MeterchainError as cause:
            raise UnknownOutcomeError(transaction) from cause
        receipt = await self._outbox.submit(chain_id, transaction, timeout)
        if receipt.outcome != "executed":
            raise ExecutionError(receipt, is_final=True)
        return receipt

    async def list_pending_transactions(self) -> list[SignedTransaction]:
        """Returns the transactions whose call ended without their outcome. Submit each again."""
        return self._outbox.list_pending(await self.get_chain_id())

    async def discard_transaction(self, transaction: SignedTransaction) -> None:
        """Allows identical calls again, although the pending `transaction` may have run."""
        self._outbox.remove(await self.get_chain_id(), transaction)

    async def simulate_calls(
        self, sender: str, calls: Sequence[Call[Any]], *, sponsor: str | None = None
    ) -> Receipt:
        """Returns the receipt that `calls` would have, whatever its outcome, and stores nothing."""
        return Receipt.from_json((await self._simulate(sender, calls, sponsor)).body)

    async def call_view(self, call: Call[T]) -> T:
        """Returns the value of a view, which needs no sender and costs nothing."""
        receipt = Receipt.from_json((await self._simulate(None, [call], None)).body)
        if receipt.outcome != "executed":
            raise ExecutionError(receipt, is_final=False)
        return call.get_return_value(receipt)

    async def get_row(
        self, table: Table[K, V], key: K, *, height: int | None = None
    ) -> Row[K, V] | None:
        """Returns the row, or None if it does not exist."""
        path = f"{table.rows_path}/{quote(json.dumps(table.format_key(key)), safe='')}"
        try:
            return table.parse_row(await self.request_json(_add_query(path, height=height)))
        except ApiError as error:
            if error.code == "unknown_row":
                return None
            raise

    async def scan_rows(
        self,
        table: Table[K, V],
        *,
        prefix: Sequence[object] = (),
        limit: int | None = None,
        reverse: bool = False,
        height: int | None = None,
    ) -> AsyncGenerator[Row[K, V], None]:
        """Yields the rows whose keys start with `prefix`, all as of one block."""
        query = {"prefix": json.dumps(table.format_prefix(prefix)), "reverse": json.dumps(reverse)}
        remaining_count = math.inf if limit is None else limit
        cursor, incarnation = None, None
        while remaining_count > 0:
            page_size = min(remaining_count, _MAX_PAGE_SIZE)
            path = _add_query(
                table.rows_path, limit=page_size, cursor=cursor, height=height, **query
            )
            response = await self._transport.request(path)
            if incarnation not in (None, response.incarnation):
                message = f"a recovery may have abandoned the block at height {height}"
                raise MeterchainError("branch_abandoned", message)
            page, incarnation = response.body, response.incarnation
            for row in page["rows"]:
                yield table.parse_row(row)
            cursor, height = page["next_cursor"], page["height"]
            remaining_count = 0 if cursor is None else remaining_count - len(page["rows"])

    def watch_rows(
        self,
        table: Table[K, V],
        *,
        prefix: Sequence[object] = (),
        limit: int | None = None,
        reverse: bool = False,
    ) -> AsyncGenerator[RowView[K, V], None]:
        """Yields the rows whose keys start with `prefix`, and again after each change."""
        query = {"prefix": table.format_prefix(prefix), "limit": limit, "reverse": reverse}
        return follow_rows(self._transport, table, query)

    async def subscribe_events(
        self,
        event: Event[T],
        *,
        topic: Topic | None = None,
        after: str | None = None,
        from_height: int | None = None,
        to_height: int | None = None,
    ) -> AsyncGenerator[EventBlock[T], None]:
        """Yields each block that has such events, once and in order, by default from the next."""
        query = {"contract": event.contract, "event": event.name, "topic": _format_topic(topic)}
        options = {"events": "matching", "skip_empty": True}
        feed = follow_blocks(self._transport, query | options, after, from_height, to_height)
        async with aclosing(feed) as blocks:
            async for block, cursor in blocks:
                items = [item for receipt in block["transactions"] for item in receipt["events"]]
                if events := event.parse_events(items):
                    yield EventBlock(block["height"], cursor, events)

    async def subscribe_blocks(
        self,
        *,
        sender: str | None = None,
        contract: str | None = None,
        action: str | None = None,
        topic: Topic | None = None,
        after: str | None = None,
        from_height: int | None = None,
        to_height: int | None = None,
    ) -> AsyncGenerator[Block, None]:
        """Yields each block with matching receipts once and in order, by default from the next."""
        query = {
            "sender": sender,
            "contract": contract,
            "action": action,
            "topic": _format_topic(topic),
        }
        feed = follow_blocks(
            self._transport, query | {"skip_empty": True}, after, from_height, to_height
        )
        async with aclosing(feed) as blocks:
            async for block, cursor in blocks:
                if receipts := [Receipt.from_json(receipt) for receipt in block["transactions"]]:
                    yield Block(block["height"], cursor, receipts)

    async def _simulate(
        self, sender: str | None, calls: Sequence[Call[Any]], sponsor: str | None
    ) -> Response:
        check_call_count(calls)
        *leading_calls, last_call = (call.to_json() for call in calls)
        body = last_call | {"sender": sender, "sponsor": sponsor, "leading_calls": leading_calls}
        return await self._transport.request("/v1/simulate", body)


def _count_slots(seconds: float) -> int:
    return math.ceil(seconds * _SLOTS_PER_SECOND)


def _add_query(path: str, **parameters: object) -> str:
    query = urlencode({name: value for name, value in parameters.items() if value is not None})
    return f"{path}?{query}" if query else path


def _format_topic(topic: Topic | None) -> str | None:
    if isinstance(topic, bytes):
        return topic.hex()
    return topic if topic is None or isinstance(topic, str) else json.dumps(topic)
