"""Feeds and rows have no gap and no repeat, across failures and recoveries."""

import asyncio
import json
import shutil
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from .chain import INITIAL_BALANCE, Chain, run_meterchain
from .conftest import NATIVE_CLIENTS, Case
from .driver import Driver, wait_until


async def set_scores(case: Case, *scores: tuple[int, int]) -> list[dict[str, Any]]:
    """Sets each score in a block of its own, and returns the receipts."""
    return [await case.chain.send_call(case.player, case.create_score(*score)) for score in scores]


async def read_feed(client: Driver) -> list[dict[str, Any]]:
    items = []
    while item := await client.run("read_feed"):
        items.append(item)
    return items


def list_events(blocks: list[dict[str, Any]]) -> list[object]:
    return [(block["height"], event) for block in blocks for event in block["items"]]


def list_expected_events(receipts: list[dict[str, Any]]) -> list[object]:
    return [(receipt["height"], receipt["args"]) for receipt in receipts]


async def test_live_events_arrive_once_although_every_connection_loses_one(case: Case) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    first.feed_message_limit = second.feed_message_limit = 1
    client = await case.start_client(first, second, response_timeout=0.5)
    await client.run(
        "subscribe_events", board=case.board, from_height=await case.chain.get_height()
    )
    sending = asyncio.create_task(set_scores(case, *[(1, score) for score in range(1, 6)]))
    blocks = [await client.run("read_feed") for _ in range(5)]
    assert list_events(blocks) == list_expected_events(await sending)
    assert first.subscription_count + second.subscription_count > 1


async def test_new_client_resumes_after_a_saved_cursor(case: Case) -> None:
    receipts = await set_scores(case, (1, 1), (2, 2), (3, 3))
    client = await case.start_client()
    await client.run("subscribe_events", board=case.board, from_height=receipts[0]["height"])
    block = await client.run("read_feed")
    client = await case.start_client(await case.start_proxy())
    last_height = receipts[-1]["height"]
    await client.run(
        "subscribe_events", board=case.board, after=block["cursor"], to_height=last_height
    )
    assert list_events([block, *await read_feed(client)]) == list_expected_events(receipts)


async def test_block_feed_has_the_receipts_of_its_sender(case: Case) -> None:
    receipts = await set_scores(case, (1, 1), (2, 2))
    await case.chain.send_call(case.other_player, case.create_score(3, 3))
    client = await case.start_client()
    heights = {"from_height": receipts[0]["height"], "to_height": await case.chain.get_height()}
    await client.run("subscribe_blocks", sender=case.player, **heights)
    assert [block["items"] for block in await read_feed(client)] == [
        [item["id"]] for item in receipts
    ]


@NATIVE_CLIENTS
async def test_slow_consumer_resumes_after_its_buffer_is_full(case: Case) -> None:
    proxy = await case.start_proxy()
    client = await case.start_client(proxy, feed_buffer_bytes=0)
    receipts = await set_scores(case, (1, 1))
    await client.run("subscribe_events", board=case.board, from_height=receipts[0]["height"])
    blocks = [await client.run("read_feed")]
    receipts += await set_scores(case, (2, 2), (3, 3))
    await wait_until(lambda: proxy.unsubscription_count > 0)
    blocks += [await client.run("read_feed") for _ in range(2)]
    assert list_events(blocks) == list_expected_events(receipts)
    assert proxy.subscription_count > 1


@pytest.mark.parametrize("message_limit", [None, 1])
async def test_rows_follow_each_change(case: Case, message_limit: int | None) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    first.feed_message_limit = second.feed_message_limit = message_limit
    client = await case.start_client(first, second, response_timeout=0.5)
    await client.run(
        "send", **case.create_request(case.create_score(1, 10), case.create_score(2, 20))
    )
    await client.run("watch_scores", board=case.board, limit=2, reverse=True)
    view = await client.run("read_feed")
    assert view["rows"] == view["changed"] == [[2, 20], [1, 10]]
    for score, rows, changed, removed in [
        ((3, 30), [[3, 30], [2, 20]], [[3, 30]], [[1, 10]]),
        ((2, 21), [[3, 30], [2, 21]], [[2, 21]], []),
        ((3, 0), [[2, 21], [1, 10]], [[1, 10]], [[3, 30]]),
    ]:
        [receipt] = await set_scores(case, score)
        view = await client.run("read_feed")
        assert (view["rows"], view["changed"], view["removed"]) == (rows, changed, removed)
        assert view["height"] >= receipt["height"]


@pytest.fixture
async def own_devnet(case: Case, tmp_path: Path) -> AsyncIterator[Path]:
    directory = tmp_path / "devnet"
    try:
        await run_meterchain(
            "devnet", "up", "--dir", directory, "--producers=1", "--accounts=512", "--detach"
        )
        case.chain = Chain(directory, case.session)
        yield directory
    finally:
        await run_meterchain("devnet", "down", "--dir", directory)


async def test_recovery_abandons_cursors_and_transactions_but_not_the_client(
    case: Case, own_devnet: Path
) -> None:
    proxy, backup = await case.start_proxy("p0"), own_devnet / "backup"
    export = json.loads(
        await case.chain.run_command("blocks", "export", "--output", backup, "--json")
    )
    client, watcher = [await case.start_client(proxy, response_timeout=1) for _ in range(2)]
    lost = await client.run("sign", **case.create_request())
    await client.run("submit", transaction=lost)
    await client.run("subscribe_blocks", sender=case.player, from_height=1)
    cursor = (await client.run("read_feed"))["cursor"]
    await watcher.run("watch_balance", account=case.player)
    while (await watcher.run("read_feed"))["rows"] != [str(INITIAL_BALANCE - 5)]:
        pass

    proxy.go_down()
    await run_meterchain("devnet", "down", "--dir", own_devnet)
    shutil.rmtree(own_devnet / "nodes/p0/data")
    config = f"--config={own_devnet}/nodes/p0/config.toml"
    await run_meterchain("blocks", "import", config, backup)
    await run_meterchain("chain", "resume", config, "--height", export["to_height"])
    await run_meterchain("devnet", "up", "--dir", own_devnet, "--detach")
    proxy.node_url, proxy.is_down = Chain(own_devnet, case.session).urls["p0"], False

    assert (await client.expect_error("read_feed")).code == "branch_abandoned"
    assert (await watcher.run("read_feed"))["rows"] == [str(INITIAL_BALANCE)]
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE)
    assert (await client.expect_error("submit", transaction=lost)).code == "wrong_incarnation"
    await client.run("send", **case.create_request(case.create_transfer(7)))
    assert (await watcher.run("read_feed"))["rows"] == [str(INITIAL_BALANCE - 7)]
    restarted = await case.start_client(proxy)
    await restarted.run("subscribe_blocks", sender=case.player, after=cursor)
    assert (await restarted.expect_error("read_feed")).code == "branch_abandoned"
