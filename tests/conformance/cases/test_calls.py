"""Calls, sessions, sponsors and reads on a healthy chain.

Cases that expect a refusal use the follower. A busy gateway may close a socket, and the client then
rightly waits for the expiry.
"""

import asyncio
import base64
from pathlib import Path

from .chain import INITIAL_BALANCE
from .conftest import NATIVE_CLIENTS, Case


async def test_read_reflects_the_previous_call(case: Case) -> None:
    client = await case.start_client()
    await client.run("send", **case.create_request())
    assert await client.run("get_balance", account=case.player) == str(INITIAL_BALANCE - 5)
    assert await client.run("get_balance", account="absent") is None


async def test_simulation_changes_nothing_and_stops_a_failing_call(case: Case) -> None:
    proxy = await case.start_proxy()
    client = await case.start_client(proxy)
    request = case.create_request(case.create_transfer(2 * INITIAL_BALANCE))
    assert await client.run("simulate", **case.create_request()) == "executed"
    assert await client.run("simulate", **request) == "failed"
    error = await client.expect_error("send", **request)
    assert (error.code, error.fields["is_final"]) == ("insufficient_balance", False)
    assert (proxy.copies, await case.get_spent_coins()) == ([], 0)


async def test_several_calls_run_together_or_not_at_all(case: Case) -> None:
    client = await case.start_client()
    request = case.create_request(case.create_score(1, 9), case.create_transfer())
    result = await client.run("send", **request)
    assert (result["values"], result["events"]) == ([None, None], [case.create_score(1, 9)["args"]])
    request = case.create_request(case.create_transfer(), case.create_transfer(INITIAL_BALANCE))
    error = await client.expect_error("send", **request, max_cpu_us=10_000)
    assert (error.code, error.fields["is_final"]) == ("insufficient_balance", True)
    assert await case.get_spent_coins() == 5


async def test_concurrent_identical_calls_each_run(case: Case) -> None:
    client = await case.start_client()
    await asyncio.gather(*(client.run("send", **case.create_request()) for _ in range(20)))
    assert await case.get_spent_coins() == 100


async def test_session_signs_only_its_calls_until_it_is_removed(case: Case) -> None:
    client = await case.start_client(await case.start_proxy())
    key = await client.run("create_session", account=case.player, calls=["probe:set_score"])
    score = case.create_request(case.create_score(1, 1))
    await client.run("send", **score, keys=[key])
    error = await client.expect_error("send", **case.create_request(), keys=[key])
    assert (error.kind, error.code) == ("api", "invalid_signature")
    await client.run("remove_key", account=case.player, key=key)
    assert (await client.expect_error("send", **score, keys=[key])).code == "invalid_signature"


async def test_sponsor_pays_for_a_session_and_its_calls(case: Case) -> None:
    client, sponsor = await case.start_client(), case.other_player
    offer = ("account", "sponsor", sponsor, "--contract=arcade", "--player-allowance-us=1000000")
    await case.chain.run_command(*offer)
    await client.run("send", account=sponsor, calls=[case.create_score(1, 1)])
    key = await client.run("create_session", account=case.player, calls=["arcade"], sponsor=sponsor)
    await client.run("send", **case.create_request(), keys=[key], sponsor=sponsor)
    assert await case.get_spent_coins() == 5
    account = await case.chain.request_json(f"/v1/accounts/{case.player}?sponsor={sponsor}")
    assert account["cpu"]["used_us"] == "0" != account["sponsored_cpu"]["used_us"]


async def test_call_of_a_changed_action_does_not_run(case: Case) -> None:
    client = await case.start_client(await case.start_proxy())
    request = case.create_request(case.create_score(1, 1) | {"contract": "changed"})
    assert (await client.expect_error("send", **request)).code == "abi_mismatch"
    assert (await client.expect_error("send", **request, max_cpu_us=10_000)).code == "abi_mismatch"


async def test_scan_selects_by_prefix_in_either_order(case: Case) -> None:
    client = await case.start_client()
    calls = [case.create_score(player, 10 * player) for player in (3, 1, 2)]
    await client.run("send", **case.create_request(*calls))
    assert await client.run("scan_scores", board=case.board) == [[1, 10], [2, 20], [3, 30]]
    rows = await client.run("scan_scores", board=case.board, limit=2, reverse=True)
    assert rows == [[3, 30], [2, 20]]


async def test_scan_continues_over_pages(case: Case) -> None:
    client = await case.start_client(await case.start_proxy())
    accounts = await client.run("scan_accounts", limit=1_050)
    assert (len(accounts), accounts) == (1_050, sorted(set(accounts)))


async def test_key_with_url_syntax_finds_its_row(case: Case) -> None:
    client = await case.start_client()
    call = {"contract": "probe", "action": "set_note", "args": {"text": "found"}}
    await client.run("send", **case.create_request(call))
    assert await client.run("get_note", key="a, b/%+é") == "found"
    assert await client.run("get_note", key="a") is None


async def test_node_of_another_chain_is_refused(case: Case) -> None:
    client = await case.start_client(chain_id="00" * 32)
    assert (await client.expect_error("send", **case.create_request())).code == "wrong_chain"


@NATIVE_CLIENTS
async def test_outbox_has_one_client_at_a_time(case: Case, tmp_path: Path) -> None:
    first = await case.start_client(outbox=str(tmp_path / "outbox"))
    assert await first.run("list_pending") == []
    second = await case.start_client(outbox=str(tmp_path / "outbox"))
    assert (await second.expect_error("list_pending")).code == "storage_failed"


async def test_password_of_a_url_is_sent_decoded(case: Case) -> None:
    proxy = await case.start_proxy()
    client = await case.start_client(urls=[proxy.url.replace("//", "//ann:p%40ss%3A%C3%A9@")])
    await client.run("send", **case.create_request())
    assert proxy.authorizations == {"Basic " + base64.b64encode("ann:p@ss:é".encode()).decode()}


@NATIVE_CLIENTS
async def test_simulation_above_the_limit_of_a_message_is_refused_at_once(case: Case) -> None:
    client = await case.start_client(retry_timeout=5)
    call = {"contract": "probe", "action": "set_note", "args": {"text": "\x01" * 100_000}}
    error = await client.expect_error("send", **case.create_request(call))
    assert error.code == "request_too_large"
