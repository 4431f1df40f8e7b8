"""Subscriptions to blocks and rows, which keep their position across nodes."""

import re
import time
from collections.abc import AsyncGenerator
from contextlib import aclosing
from dataclasses import dataclass
from typing import Generic, TypeVar

from .connection import Message
from .contract import Row, Table
from .receipt import Receipt
from .transport import Transport

T = TypeVar("T")
K = TypeVar("K")
V = TypeVar("V")
_CURSOR_PATTERN = re.compile(r"((\d+)-\d+-[0-9a-f]{64})@(\d+)")
_SLOT_DURATION = 0.5
_MAX_HEADER_COUNT = 1_000
# For the blocks that become final between two requests.
_HEADER_MARGIN = 20


@dataclass(frozen=True)
class Block:
    height: int
    cursor: str
    """Pass it as `after` to continue with the next block."""
    receipts: list[Receipt]


@dataclass(frozen=True)
class EventBlock(Generic[T]):
    height: int
    cursor: str
    """Pass it as `after` to continue with the next block."""
    events: list[T]


@dataclass(frozen=True)
class RowView(Generic[K, V]):
    """The rows of a query after the block at `height`, and their difference from the last view."""

    height: int
    incarnation: int
    rows: list[Row[K, V]]
    changed: list[Row[K, V]]
    removed: list[Row[K, V]]
    is_snapshot: bool
    """Whether it is the first view, or blocks were skipped."""
    is_paused: bool = False
    """Whether an upgrade is rebuilding the index. `rows` are then the last known ones."""


async def _find_start(transport: Transport) -> tuple[int, int]:
    """Returns the first height and slot of a feed that begins now.

    That is the next block if a node answers within half a slot. Otherwise it counts back, so that a
    node's failure hides no transaction that runs from now on.
    """
    start_time, incarnation = time.monotonic(), transport.incarnation
    seen_height = transport.min_height
    head = await transport.request("/v1/chain", has_timeout=False)
    elapsed_slots = (time.monotonic() - start_time) / _SLOT_DURATION
    # A transaction runs at most one slot after its block's time, and a slot has at most one block.
    slot_count = 0 if elapsed_slots < 0.5 else int(elapsed_slots) + 2
    min_height = seen_height if head.incarnation == incarnation else 0
    from_height = max(head.height - slot_count, min_height) + 1
    from_slot = head.slot - slot_count + 1
    if from_height <= head.height:
        # Slots without a block make that height too low, and nodes may lack it.
        path = f"/v1/blocks?limit={min(slot_count + _HEADER_MARGIN, _MAX_HEADER_COUNT)}"
        page = (await transport.request(path, has_timeout=False)).body
        for block in page["blocks"]:
            if block["slot"] < from_slot:
                from_height = max(from_height, block["height"] + 1)
            elif block["height"] == page["first_height"] and block["slot"] <= from_slot + 1:
                # The blocks that this node lacks were final at the start.
                from_height = max(from_height, block["height"])
    return from_height, from_slot


async def follow_blocks(
    transport: Transport,
    query: Message,
    after: str | None,
    from_height: int | None,
    to_height: int | None,
) -> AsyncGenerator[tuple[Message, str], None]:
    """Yields each matching block with its cursor, once and in order."""
    from_slot = 0
    if after is None and from_height is None:
        from_height, from_slot = await _find_start(transport)
    position: Message = {"from_height": from_height}
    next_height = from_height or 0
    if after is not None:
        if from_height is not None or not (match := _CURSOR_PATTERN.fullmatch(after)):
            raise ValueError(f"after: expected a block's cursor and no from_height, got {after!r}")
        position = {"after": match[1], "incarnation": int(match[3])}
        next_height = int(match[2]) + 1
    if to_height is not None and next_height > to_height:
        return
    request = query | {"type": "subscribe", "to_height": to_height}
    async with aclosing(transport.follow(lambda: request | position)) as messages:
        async for message in messages:
            incarnation = message["incarnation"]
            if message["type"] == "block":
                block = message["block"]
                reference = f"{block['height']}-{block['slot']}-{block['id']}"
                position = {"after": reference, "incarnation": incarnation}
                next_height = block["height"] + 1
                if block["slot"] >= from_slot:
                    yield block, f"{reference}@{incarnation}"
            elif message["type"] == "unsubscribed":
                return
            elif message["next_height"] >= next_height:
                next_height = message["next_height"]
                if "after" in message:
                    position = {"after": message["after"], "incarnation": incarnation}
                elif "after" not in position:
                    position = {"from_height": next_height}
            if to_height is not None and next_height > to_height:
                return


async def follow_rows(
    transport: Transport, table: Table[K, V], query: Message
) -> AsyncGenerator[RowView[K, V], None]:
    """Yields the rows at one height, and again after each block that changes them."""
    request = query | {"type": "subscribe_rows", "contract": table.contract, "table": table.name}
    position: Message = {}
    rows: dict[str, Row[K, V]] = {}
    view: RowView[K, V] | None = None

    def sort_rows(selected: dict[str, Row[K, V]]) -> list[Row[K, V]]:
        return [selected[row_id] for row_id in sorted(selected, reverse=query["reverse"])]

    async with aclosing(transport.follow(lambda: request | position)) as messages:
        async for message in messages:
            incarnation = message["incarnation"]
            if message["type"] == "subscribed" and position.get("incarnation") == incarnation:
                position["after_height"] = max(position["after_height"], message["next_height"] - 1)
            elif message["type"] == "rows_paused" and not (view and view.is_paused):
                position, height = {}, view.height if view else 0
                view = RowView(height, incarnation, sort_rows(rows), [], [], False, is_paused=True)
                yield view
            elif message["type"] == "rows":
                height, is_snapshot = message["height"], message["is_snapshot"]
                position = {"after_height": height, "incarnation": incarnation}
                sent = {row["id"]: table.parse_row(row) for row in message["rows"]}
                removed_ids = rows.keys() - sent.keys() if is_snapshot else message["removed"]
                removed = {row_id: rows.pop(row_id) for row_id in removed_ids if row_id in rows}
                changed = {row_id: row for row_id, row in sent.items() if rows.get(row_id) != row}
                rows |= changed
                is_continuation = view and view.incarnation == incarnation and not view.is_paused
                if changed or removed or not is_continuation:
                    lists = sort_rows(rows), sort_rows(changed), sort_rows(removed)
                    view = RowView(height, incarnation, *lists, is_snapshot)
                    yield view
