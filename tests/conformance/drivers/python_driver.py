"""The conformance driver of the Python client; see `cases/driver.py`."""

import asyncio
import base64
import functools
import json
import sys
from collections.abc import AsyncIterator
from typing import Any

import meterchain
from arcade import ArcadeContract
from meterchain import Call, Client, Row, SecretKey, SignedTransaction, Signer, Transaction, abi
from probe import ProbeContract

Request = dict[str, Any]
ARCADE, PROBE = ArcadeContract(), ProbeContract()
EVERYTHING = PROBE.everything_table.value
ERROR_KINDS = {
    meterchain.AbiError: "abi",
    meterchain.ApiError: "api",
    meterchain.ExecutionError: "execution",
    meterchain.PendingTransactionError: "pending",
    meterchain.UnknownOutcomeError: "unknown_outcome",
    asyncio.CancelledError: "canceled",
}


def create_call(call: Request) -> Call[Any]:
    args = call["args"]
    match call["action"]:
        case "transfer":
            return ARCADE.transfer(to=args["to"], amount=int(args["amount"]))
        case "set_score":
            return ProbeContract(call["contract"]).set_score(**args)
        case "set_note":
            return PROBE.set_note(text=args["text"])
    return PROBE.echo(value=EVERYTHING.parse(args["value"]))


def format_transaction(transaction: SignedTransaction) -> Request:
    return {"id": transaction.id, "transaction": base64.b64encode(transaction.data).decode()}


def parse_transaction(transaction: Request) -> SignedTransaction:
    return SignedTransaction(base64.b64decode(transaction["transaction"]))


def format_scores(rows: list[Row[tuple[int, int], int]]) -> list[list[int]]:
    return [[row.key[1], row.value] for row in rows]


def select_fields(request: Request, *names: str) -> Request:
    return {name: request[name] for name in names if name in request}


def sign_offline(request: Request) -> SignedTransaction:
    calls = [
        Call(
            contract,
            action,
            bytes.fromhex(args),
            {},
            fingerprint and bytes.fromhex(fingerprint),
            abi.UNIT,
        )
        for contract, action, args, fingerprint in request["calls"]
    ]
    terms = select_fields(request, "max_cpu_us", "expiry_slot", "incarnation", "sponsor")
    transaction = Transaction(
        sender=request["account"], calls=calls, salt=int(request["salt"]), **terms
    )
    return transaction.sign(
        request["chain_id"], [SecretKey.from_hex(key) for key in request["keys"]]
    )


class Driver:
    def __init__(self, options: Request) -> None:
        self._options = options
        self._feed: AsyncIterator[Request] | None = None
        self.tasks: set[asyncio.Task[None]] = set()

    @functools.cached_property
    def _client(self) -> Client:
        options = dict(self._options)
        return Client(outbox_file=options.pop("outbox", None), **options)

    async def answer_request(self, request: Request) -> None:
        try:
            answer = {"result": await self._run_operation(request)}
        except (Exception, asyncio.CancelledError) as error:
            fields = {
                "kind": ERROR_KINDS.get(type(error), "other"),
                "code": "",
                "message": repr(error),
            }
            fields |= select_fields(vars(error), "code", "is_final")
            transaction = vars(error).get("transaction")
            answer = {
                "error": fields | {"transaction": transaction and format_transaction(transaction)}
            }
        print(json.dumps({"id": request["id"]} | answer), flush=True)

    async def _get_signer(self, request: Request) -> Signer:
        if "keys" in request:
            return Signer(request["account"], [SecretKey.from_hex(key) for key in request["keys"]])
        return await self._client.get_devnet_signer(request["account"])

    async def _run_operation(self, request: Request) -> object:
        client = self._client
        terms = select_fields(request, "sponsor", "max_cpu_us")
        positions = select_fields(request, "after", "from_height", "to_height")
        query = select_fields(request, "limit", "reverse")
        match request["operation"]:
            case "sign_message":
                return (
                    SecretKey.from_hex(request["key"])
                    .sign_message(bytes.fromhex(request["message"]))
                    .hex()
                )
            case "sign_offline":
                return format_transaction(sign_offline(request))
            case "send":
                calls = [create_call(call) for call in request["calls"]]
                receipt = await client.send_calls(await self._get_signer(request), calls, **terms)
                values = [
                    call.returns.encode(call.get_return_value(receipt, index))[1]
                    for index, call in enumerate(calls)
                ]
                events = [vars(event) for event in PROBE.scored_event.get_events(receipt)]
                return {
                    "id": receipt.id,
                    "height": receipt.height,
                    "values": values,
                    "events": events,
                }
            case "sign":
                calls = [create_call(call) for call in request["calls"]]
                replaces = parse_transaction(request["replaces"]) if "replaces" in request else None
                signer = await self._get_signer(request)
                return format_transaction(
                    await client.sign_calls(signer, calls, replaces=replaces, **terms)
                )
            case "submit":
                transaction = parse_transaction(request["transaction"])
                return (
                    await client.submit_transaction(transaction, timeout=request.get("timeout"))
                ).id
            case "list_pending":
                return [
                    format_transaction(item) for item in await client.list_pending_transactions()
                ]
            case "discard":
                await client.discard_transaction(parse_transaction(request["transaction"]))
            case "cancel_calls":
                for task in self.tasks - {asyncio.current_task()}:
                    task.cancel()
            case "simulate":
                calls = [create_call(call) for call in request["calls"]]
                return (await client.simulate_calls(request["account"], calls)).outcome
            case "call_view":
                value = await client.call_view(
                    PROBE.view_echo(value=EVERYTHING.parse(request["value"]))
                )
                return EVERYTHING.encode(value)[1]
            case "create_session":
                key = SecretKey.generate()
                await client.create_session(
                    await self._get_signer(request), request["calls"], key=key, **terms
                )
                return key.to_hex()
            case "remove_key":
                await client.remove_key(
                    await self._get_signer(request), SecretKey.from_hex(request["key"]).public_key
                )
            case "get_balance":
                balance = await client.get_row(ARCADE.balances_table, request["account"])
                return balance and str(balance.value)
            case "get_note":
                note = await client.get_row(PROBE.notes_table, request["key"])
                return note and note.value
            case "scan_scores":
                rows = client.scan_rows(PROBE.scores_table, prefix=[request["board"]], **query)
                return format_scores([row async for row in rows])
            case "scan_accounts":
                return [row.key async for row in client.scan_rows(ARCADE.balances_table, **query)]
            case "subscribe_events":
                self._feed = (
                    {
                        "height": block.height,
                        "cursor": block.cursor,
                        "items": [vars(event) for event in block.events],
                    }
                    async for block in client.subscribe_events(
                        PROBE.scored_event, topic=request["board"], **positions
                    )
                )
            case "subscribe_blocks":
                self._feed = (
                    {"cursor": block.cursor, "items": [receipt.id for receipt in block.receipts]}
                    async for block in client.subscribe_blocks(
                        sender=request["sender"], **positions
                    )
                )
            case "watch_scores":
                self._feed = (
                    {"height": view.height}
                    | {
                        name: format_scores(getattr(view, name))
                        for name in ("rows", "changed", "removed")
                    }
                    async for view in client.watch_rows(
                        PROBE.scores_table, prefix=[request["board"]], **query
                    )
                )
            case "watch_balance":
                self._feed = (
                    {"rows": [str(row.value) for row in view.rows]}
                    async for view in client.watch_rows(
                        ARCADE.balances_table, prefix=[request["account"]]
                    )
                )
            case "read_feed" if self._feed:
                return await anext(self._feed, None)
            case operation:
                raise ValueError(f"unknown operation {operation}")
        return None


async def main() -> None:
    driver = Driver(json.loads(sys.argv[1]))
    while line := await asyncio.to_thread(sys.stdin.readline):
        task = asyncio.create_task(driver.answer_request(json.loads(line)))
        driver.tasks.add(task)
        task.add_done_callback(driver.tasks.discard)


if __name__ == "__main__":
    asyncio.run(main())
