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
from .proxy import Answer, Proxy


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


async def test_feed_that_begins_in_an_outage_has_the_blocks_since_then(case: Case) -> None:
    proxy = await case.start_proxy()
    client = await case.start_client(proxy)
    await client.run("send", **case.create_request(case.create_score(1, 1)))
    await client.run("subscribe_events", board=case.board)
    proxy.go_down()
    request_count = proxy.request_count
    first_block = asyncio.create_task(client.run("read_feed"))
    await wait_until(lambda: proxy.request_count > request_count)
    receipts = await set_scores(case, (2, 2), (3, 3))
    subscription_count, proxy.is_down = proxy.subscription_count, False
    await wait_until(lambda: proxy.subscription_count > subscription_count)
    await set_scores(case, (4, 4))
    assert list_events([await first_block]) == list_expected_events(receipts[:1])


async def test_feed_and_receipt_come_from_the_node_behind_a_proxy_that_has_them(case: Case) -> None:
    [receipt] = await set_scores(case, (1, 1))
    other_client = await case.start_client()
    signed = await other_client.run("sign", **case.create_request())
    await other_client.run("submit", transaction=signed)
    for operation in ["read_feed", "submit"]:
        proxy = await case.start_proxy()
        proxy.pruned_connection_count = 3
        client = await case.start_client(proxy)
        if operation == "submit":
            assert await client.run("submit", transaction=signed) == signed["id"]
        else:
            await client.run("subscribe_events", board=case.board, from_height=receipt["height"])
            assert list_events([await client.run("read_feed")]) == list_expected_events([receipt])


async def test_feed_ends_if_every_node_behind_a_proxy_has_pruned_its_block(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.pruned_connection_count = 1_000
    client = await case.start_client(proxy)
    await client.run("subscribe_events", board=case.board, from_height=1)
    assert (await client.expect_error("read_feed")).code == "history_unavailable"


async def test_client_has_more_feeds_than_one_socket(case: Case) -> None:
    proxy = await case.start_proxy()
    client = await case.start_client(proxy)
    from_height, readers = await case.chain.get_height(), []
    for index in range(66):
        await client.run("subscribe_events", board=case.board, from_height=from_height)
        readers.append(asyncio.create_task(client.run("read_feed")))
        await wait_until(lambda: proxy.accepted_subscription_count > index)  # noqa: B023
    receipts = await set_scores(case, (1, 1))
    assert list_events(await asyncio.gather(*readers)) == 66 * list_expected_events(receipts)


async def test_idle_feed_does_not_make_repeated_failovers_slower(case: Case) -> None:
    """If each failover raised a probe's timeout, a frozen socket would outlast the call."""
    proxies = [await case.start_proxy("f0"), await case.start_proxy("g0")]
    client = await case.start_client(*proxies, response_timeout=1)
    await client.run("subscribe_events", board=case.board)
    block = asyncio.create_task(client.run("read_feed"))
    for _ in range(6):
        for _ in range(3):
            await case.chain.send_call(case.player, case.create_transfer())
        socket_count = sum(proxy.socket_count for proxy in proxies)
        for proxy in proxies:
            proxy.fault = "freeze"
        call = asyncio.create_task(client.run("send", **case.create_request()))
        await wait_until(lambda: any(proxy.is_frozen for proxy in proxies))
        for proxy in proxies:
            proxy.fault = None
        await call
        assert sum(proxy.socket_count for proxy in proxies) > socket_count
        for proxy in proxies:
            proxy.is_frozen = False
    receipts = await set_scores(case, (1, 1))
    assert list_events([await block]) == list_expected_events(receipts)


@NATIVE_CLIENTS
async def test_feed_outlasts_a_slow_link(case: Case) -> None:
    """A read waits behind the block, so the client would probe a node that seemed silent."""
    [receipt], proxy = await set_scores(case, (1, 1)), await case.start_proxy()
    proxy.block_transfer_time = 8
    client = await case.start_client(proxy, response_timeout=2)
    await client.run("subscribe_events", board=case.board, from_height=receipt["height"])
    block = asyncio.create_task(client.run("read_feed"))
    while not block.done() and proxy.subscription_count < 2:
        await client.run("get_balance", account=case.player)
    assert proxy.subscription_count == 1
    assert list_events([await block]) == list_expected_events([receipt])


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


async def recover_chain(case: Case, proxy: Proxy, backup_height: int, kind: str = "blocks") -> None:
    """Resumes the devnet of `own_devnet` from its file `backup`, which has blocks or a snapshot."""
    directory = case.chain.directory
    proxy.go_down()
    await run_meterchain("devnet", "down", "--dir", directory)
    shutil.rmtree(directory / "nodes/p0/data")
    config = f"--config={directory}/nodes/p0/config.toml"
    await run_meterchain(kind, "import", config, directory / "backup")
    await run_meterchain("chain", "resume", config, "--height", backup_height)
    await run_meterchain("devnet", "up", "--dir", directory, "--detach")
    case.chain = Chain(directory, case.session)
    proxy.node_url, proxy.is_down = case.chain.urls["p0"], False


async def save_backup(chain: Chain) -> int:
    arguments = ("--output", chain.directory / "backup", "--json")
    return int(json.loads(await chain.run_command("blocks", "export", *arguments))["to_height"])


async def test_feed_that_begins_in_a_halt_needs_no_earlier_block(
    case: Case, own_devnet: Path
) -> None:
    proxy = await case.start_proxy("p0")
    client = await case.start_client(proxy)
    await case.chain.send_call(case.other_player, case.create_transfer())
    arguments = ("--output", own_devnet / "backup", "--json")
    snapshot = json.loads(await case.chain.run_command("snapshot", "export", *arguments))
    await run_meterchain("devnet", "down", "--dir", own_devnet)
    # A feed can have the blocks of the 2 s before its start.
    await asyncio.sleep(3)
    await client.run("subscribe_blocks", sender=case.player)
    block = asyncio.create_task(client.run("read_feed"))
    await wait_until(lambda: proxy.request_count > 3)
    await recover_chain(case, proxy, snapshot["height"], "snapshot")
    await wait_until(lambda: proxy.subscription_count > 0)
    receipt = await case.chain.send_call(case.player, case.create_transfer())
    assert (await block)["items"] == [receipt["id"]]


async def test_node_that_has_not_searched_proves_nothing_after_a_recovery(
    case: Case, own_devnet: Path
) -> None:
    proxy = await case.start_proxy("p0")
    client = await case.start_client(proxy)
    kept = await client.run("sign", **case.create_request())
    await client.run("submit", transaction=kept)
    assert await case.get_spent_coins() == 5
    await recover_chain(case, proxy, await save_backup(case.chain))

    client = await case.start_client(proxy)
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE - 5)
    for answer in [Answer("unknown", None), Answer("unknown", "overloaded", is_retryable=True)]:
        proxy.fault, copy_count = answer, len(proxy.copies)
        call = asyncio.create_task(client.run("submit", transaction=kept))
        await wait_until(lambda: call.done() or len(proxy.copies) >= copy_count + 2)  # noqa: B023
        proxy.fault = None
        assert await call == kept["id"]


async def test_recovery_abandons_cursors_and_transactions_but_not_the_client(
    case: Case, own_devnet: Path
) -> None:
    proxy, backup_height = await case.start_proxy("p0"), await save_backup(case.chain)
    client, watcher = [await case.start_client(proxy, response_timeout=1) for _ in range(2)]
    lost = await client.run("sign", **case.create_request())
    await client.run("submit", transaction=lost)
    await client.run("subscribe_blocks", sender=case.player, from_height=1)
    cursor = (await client.run("read_feed"))["cursor"]
    await watcher.run("watch_balance", account=case.player)
    while (await watcher.run("read_feed"))["rows"] != [str(INITIAL_BALANCE - 5)]:
        pass

    await recover_chain(case, proxy, backup_height)

    assert (await client.expect_error("read_feed")).code == "branch_abandoned"
    assert (await watcher.run("read_feed"))["rows"] == [str(INITIAL_BALANCE)]
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE)
    assert (await client.expect_error("submit", transaction=lost)).code == "wrong_incarnation"
    await client.run("send", **case.create_request(case.create_transfer(7)))
    assert (await watcher.run("read_feed"))["rows"] == [str(INITIAL_BALANCE - 7)]
    restarted = await case.start_client(proxy)
    await restarted.run("subscribe_blocks", sender=case.player, after=cursor)
    assert (await restarted.expect_error("read_feed")).code == "branch_abandoned"
