"""A player pays once, whatever happens to a transaction's copies and their answers."""

import asyncio
import itertools
from pathlib import Path

import pytest
from meterchain import SignedTransaction

from .chain import INITIAL_BALANCE
from .conftest import NATIVE_CLIENTS, Case
from .driver import ClientError, wait_until
from .proxy import Answer, Fault

BAN = Answer("refused", "account_banned")
NO_ALLOWANCE = Answer("refused", "allowance_exceeded", is_retryable=True)


async def test_lost_answer_is_fetched_with_the_same_bytes(case: Case) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    first.fault = "lose_answer"
    result = await (await case.start_client(first, second)).run("send", **case.create_request())
    [copy] = {*first.copies, *second.copies}
    assert (result["id"], await case.get_spent_coins()) == (SignedTransaction(copy).id, 5)


@pytest.mark.parametrize("refusal", [BAN, NO_ALLOWANCE], ids=lambda refusal: refusal.code)
async def test_refusal_does_not_decide_while_a_copy_is_in_transit(
    case: Case, refusal: Answer
) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    first.fault, second.fault = "hold", refusal
    client = await case.start_client(first, second)
    call = asyncio.create_task(client.run("send", **case.create_request()))
    await wait_until(lambda: call.done() or len(second.copies) >= 2)
    assert not call.done(), call.exception()
    delayed = await case.chain.submit_copy(first.copies[0])
    second.fault = None
    assert (await call)["id"] == delayed["id"]
    assert (len({*first.copies, *second.copies}), await case.get_spent_coins()) == (1, 5)


async def test_refusal_of_the_only_copy_is_reported_and_allows_another_call(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = BAN
    client = await case.start_client(proxy)
    error = await client.expect_error("send", **case.create_request())
    assert (error.kind, error.code, len(proxy.copies)) == ("api", "account_banned", 1)
    proxy.fault = None
    await client.run("send", **case.create_request())
    assert await case.get_spent_coins() == 5


async def test_refused_bytes_from_elsewhere_and_a_further_call_run_once(case: Case) -> None:
    """The TypeScript client reports the refusal and reuses the key. The others stay undecided."""
    proxy = await case.start_proxy()
    proxy.fault = BAN
    client, other_client = await case.start_client(proxy), await case.start_client()
    signed = await other_client.run("sign", **case.create_request())
    submission = asyncio.create_task(client.run("submit", transaction=signed))
    await wait_until(lambda: submission.done() or len(proxy.copies) >= 2)
    await other_client.run("submit", transaction=signed)
    proxy.fault = None
    try:
        await submission
    except ClientError:
        error = await client.expect_error("send", **case.create_request())
        assert (error.kind, error.fields["transaction"]["id"]) == ("pending", signed["id"])
    assert await case.get_spent_coins() == 5


async def test_timeout_leaves_the_outcome_unknown(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = "hold"
    client = await case.start_client(proxy, response_timeout=1)
    signed = await client.run("sign", **case.create_request())
    error = await client.expect_error("submit", transaction=signed, timeout=1)
    assert (error.kind, error.fields["transaction"]) == ("unknown_outcome", signed)


async def test_status_unknown_is_not_a_refusal(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = Answer("unknown", "history_unavailable")
    error = await (await case.start_client(proxy)).expect_error("send", **case.create_request())
    assert error.kind == "unknown_outcome"
    assert error.fields["transaction"]["id"] == SignedTransaction(proxy.copies[0]).id


@NATIVE_CLIENTS
async def test_unknown_outcome_blocks_an_identical_call_until_it_is_submitted(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = Answer("unknown", "history_unavailable")
    client = await case.start_client(proxy)
    signed = (await client.expect_error("send", **case.create_request())).fields["transaction"]
    proxy.fault = None
    error = await client.expect_error("send", **case.create_request())
    assert (error.kind, error.fields["transaction"]) == ("pending", signed)
    for _ in range(2):
        assert await client.run("submit", transaction=signed) == signed["id"]
    assert await case.get_spent_coins() == 5
    await client.run("send", **case.create_request())
    assert await case.get_spent_coins() == 10


async def test_killed_client_does_not_repeat_its_call(case: Case, tmp_path: Path) -> None:
    proxy, outbox = await case.start_proxy(), str(tmp_path / "outbox")
    proxy.fault = "lose_answer"
    client = await case.start_client(proxy, outbox=outbox)
    call = asyncio.create_task(client.run("send", **case.create_request()))
    await proxy.wait_for_copies(1)
    await client.kill()
    with pytest.raises(EOFError):
        await call
    client = await case.start_client(outbox=outbox)
    error = await client.expect_error("send", **case.create_request())
    assert error.kind == "pending"
    transaction_id = await client.run("submit", transaction=error.fields["transaction"])
    assert transaction_id == SignedTransaction(proxy.copies[0]).id
    await client.kill()
    await (await case.start_client(outbox=outbox)).run("send", **case.create_request())
    assert await case.get_spent_coins() == 10


@NATIVE_CLIENTS
async def test_canceled_call_stays_pending(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = "hold"
    client = await case.start_client(proxy)
    call = asyncio.create_task(client.expect_error("send", **case.create_request()))
    await proxy.wait_for_copies(1)
    assert await client.run("list_pending") == []
    await client.run("cancel_calls")
    assert (await call).kind == "canceled"
    [pending] = await client.run("list_pending")
    assert pending["id"] == SignedTransaction(proxy.copies[0]).id
    assert (await client.expect_error("send", **case.create_request())).kind == "pending"
    await client.run("discard", transaction=pending)
    assert await client.run("list_pending") == []


@NATIVE_CLIENTS
async def test_replacement_and_its_original_run_once(case: Case) -> None:
    client = await case.start_client()
    original = await client.run("sign", **case.create_request(), max_cpu_us=5_000)
    replacement = await client.run(
        "sign", **case.create_request(), max_cpu_us=6_000, replaces=original
    )
    assert replacement["id"] == original["id"] and replacement != original
    await asyncio.gather(
        *(client.run("submit", transaction=copy) for copy in (original, replacement))
    )
    assert await case.get_spent_coins() == 5


async def test_expiry_is_reported_only_once_no_copy_can_run(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = "hold"
    client = await case.start_client(proxy, lifetime=1, response_timeout=1)
    call = asyncio.create_task(client.expect_error("send", **case.create_request()))
    await proxy.wait_for_copies(1)
    assert (await case.chain.wait_for_outcome(SignedTransaction(proxy.copies[0]).id))[
        "status"
    ] == "expired"
    proxy.fault = None
    assert (await call).code == "expired"
    assert [(await case.chain.submit_copy(copy))["status"] for copy in set(proxy.copies)] == [
        "expired"
    ]


async def test_overloaded_node_gets_the_same_bytes_after_its_delay(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.fault = Answer("refused", "mempool_full", is_retryable=True, retry_after_ms=400)
    call = asyncio.create_task(
        (await case.start_client(proxy)).run("send", **case.create_request())
    )
    await proxy.wait_for_copies(2)
    proxy.fault = None
    await call
    delays = [later - earlier for earlier, later in itertools.pairwise(proxy.copy_times)]
    # A timer can fire a few milliseconds early.
    assert delays[0] > 0.38 and delays[1] > 0.76
    assert (len(set(proxy.copies)), await case.get_spent_coins()) == (1, 5)


@pytest.mark.parametrize("fault", ["freeze", "drop"])
async def test_node_without_a_result_is_left(case: Case, fault: Fault) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    first.fault = fault
    client = await case.start_client(first, second, response_timeout=1)
    await client.run("send", **case.create_request())
    assert (len({*first.copies, *second.copies}), await case.get_spent_coins()) == (1, 5)


async def test_read_leaves_a_frozen_node(case: Case) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    client = await case.start_client(first, second, response_timeout=1)
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE)
    first.is_frozen = True
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE)


async def test_unreachable_chain_is_reported_without_a_transaction(case: Case) -> None:
    proxy = await case.start_proxy()
    proxy.go_down()
    client = await case.start_client(proxy, retry_timeout=0.5)
    with pytest.raises(ClientError, match="unreachable"):
        await client.run("send", **case.create_request())


@pytest.mark.parametrize("header", ["meterchain-height", "meterchain-stale"])
async def test_outdated_answer_is_not_returned(case: Case, header: str) -> None:
    first, second = await case.start_proxy("f0"), await case.start_proxy("g0")
    client = await case.start_client(first, second)
    height = (await client.run("send", **case.create_request()))["height"]
    outdated = {header: "true" if header == "meterchain-stale" else str(height - 1)}
    edited_paths: list[str] = []

    def restore_balance(
        path: str, headers: dict[str, str], body: str
    ) -> tuple[dict[str, str], str]:
        """Whichever node first has the row gives the outdated answer."""
        if edited_paths or str(INITIAL_BALANCE - 5) not in body:
            return headers, body
        edited_paths.append(path)
        return headers | outdated, body.replace(str(INITIAL_BALANCE - 5), str(INITIAL_BALANCE))

    first.edit_answer = second.edit_answer = restore_balance
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE - 5)
    assert len(edited_paths) == 1
