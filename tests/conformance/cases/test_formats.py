"""Signatures, transactions and values have the bytes that the specifications give them."""

import base64
import json
import random
from pathlib import Path
from typing import Any

import pytest
from meterchain import SignedTransaction
from nacl.signing import SigningKey

from .conftest import Case

GOLDEN_DIRECTORY = Path(__file__).parents[3] / "crates/chain/tests/golden"
GOLDEN_EXPIRY_SLOT = 3_600_000_000
# SHA-256 of "meterchain/devnet/player0".
PLAYER0_SEED = "b677225ad8db2e673120118e7a34df2e04cf6673e75122262d1bbefd3fc9ada9"
# The secret key, the message and the signature of the first three tests of RFC 8032, section 7.1.
RFC_VECTORS = [
    (
        "9d61b19deffd5a60ba844af492ec2cc44449c5697b326919703bac031cae7f60",
        "",
        "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e06522490155"
        "5fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    ),
    (
        "4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb",
        "72",
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
        "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    ),
    (
        "c5aa8df43f9f837bedb7442f31dcb7b166d38535076f094b85ce3a2e0b4458f7",
        "af82",
        "6291d657deec24024827e69c3abe01a30ce548a284743a445e3680d7db5ac3ac"
        "18ff9b538d16f290ae67f760984dc6594a7c15e9716ed28dc027beceea1ec40a",
    ),
]


def read_golden(name: str) -> bytes:
    return bytes.fromhex((GOLDEN_DIRECTORY / f"{name}.hex").read_text())


def create_everything(*, is_maximum: bool) -> dict[str, Any]:
    """Returns a value of the probe's type, in the API's JSON, with each integer at one limit."""
    integers: dict[str, Any] = {}
    for bits in (8, 16, 32, 64, 128):
        convert = str if bits > 32 else int
        integers[f"u{bits}"] = convert(2**bits - 1 if is_maximum else 0)
        integers[f"i{bits}"] = convert(2 ** (bits - 1) - 1 if is_maximum else -(2 ** (bits - 1)))
    item = {"call": 7, "list": [1, 513], "class": True, "Class": False}
    moves = [["a", "flee"], ["b", {"walk": [2, "x"]}], ["c", {"call": item}]]
    return integers | {
        "text": '\ufeffé"\\/\n\0\x1f\u2028🎲' if is_maximum else "",
        "account": "a.b-c_9" + "z" * 25 if is_maximum else "0",
        "bytes": bytes(range(256)).hex() * 40 if is_maximum else "",
        "digest": "01ab",
        "count": "0" if is_maximum else None,
        "flags": [None, False, True] if is_maximum else [],
        "lists": [None, [-1, 1]],
        "side": "tails" if is_maximum else None,
        "moves": moves if is_maximum else [],
        "other": {"_1": "x", "to_string": [3], "mro": 4, "last": 5},
    }


async def test_signatures_equal_the_vectors_of_rfc_8032(case: Case) -> None:
    client = await case.start_client()
    for seed, message, signature in RFC_VECTORS:
        assert await client.run("sign_message", key=seed, message=message) == signature


async def test_signatures_equal_those_of_libsodium(case: Case) -> None:
    client, generator = await case.start_client(), random.Random(1)
    for length, seed in enumerate([bytes(32), b"\xff" * 32, *map(generator.randbytes, [32] * 150)]):
        message = generator.randbytes(length)
        actual = await client.run("sign_message", key=seed.hex(), message=message.hex())
        assert actual == SigningKey(seed).sign(message).signature.hex()


async def test_transactions_equal_the_golden_files(case: Case) -> None:
    client = await case.start_client()
    common = {
        "chain_id": read_golden("chain_id").hex(),
        "account": "player0",
        "expiry_slot": GOLDEN_EXPIRY_SLOT,
    }
    signed = await client.run(
        "sign_offline",
        **common,
        keys=[PLAYER0_SEED],
        calls=[["arcade", "raid", "01000000", "0102030405060708"]],
        salt=str(0x1122334455667788),
        max_cpu_us=1_000,
        incarnation=2,
        sponsor="arcade",
    )
    assert base64.b64decode(signed["transaction"]) == read_golden("v5_signed_transaction")
    assert signed["id"] == read_golden("v5_transaction_id").hex()
    calls = [
        ["callee", "run", "050100000000000000", None],
        ["callee", "run", "", "01" * 8],
        ["probe", "run", "090000000000000000", "02" * 8],
    ]
    signed = await client.run(
        "sign_offline", **common, keys=[], calls=calls, salt="5", max_cpu_us=5_000, incarnation=0
    )
    assert base64.b64decode(signed["transaction"]) == read_golden("v5_several_calls") + bytes(4)
    assert signed["id"] == read_golden("v5_several_calls_id").hex()


async def test_transactions_equal_those_of_the_rust_signer(case: Case, tmp_path: Path) -> None:
    client, generator = await case.start_client(), random.Random(2)
    keys = [generator.randbytes(32).hex() for _ in range(16)]
    for key in keys:
        (tmp_path / key).touch(0o600)
        (tmp_path / key).write_text(key)
    line = json.dumps({"sender": case.player, "max_cpu_us": 900} | case.create_score(1, 2))
    key_options = [f"--key-file={tmp_path / key}" for key in keys]
    output = await case.chain.run_command("tx", "sign", *key_options, input_text=f"{line}\n" * 8)
    assert len(output.splitlines()) == 8
    for expected in map(json.loads, output.splitlines()):
        transaction = SignedTransaction(base64.b64decode(expected["transaction"]))
        fingerprint = transaction.data[: -4 - 16 * 97][-8:].hex()
        actual = await client.run(
            "sign_offline",
            chain_id=case.chain.chain_id,
            account=case.player,
            keys=keys,
            calls=[["probe", "set_score", bytes([case.board, 1, 2, 0, 0, 0]).hex(), fingerprint]],
            expiry_slot=transaction.expiry_slot,
            salt=str(transaction.salt),
            max_cpu_us=900,
            incarnation=0,
        )
        assert actual == expected


@pytest.mark.parametrize("is_maximum", [False, True])
async def test_node_decodes_every_type_to_the_given_value(case: Case, is_maximum: bool) -> None:
    client, value = await case.start_client(), create_everything(is_maximum=is_maximum)
    call = {"contract": "probe", "action": "echo", "args": {"value": value}}
    result = await client.run("send", **case.create_request(call))
    assert (await case.chain.wait_for_outcome(result["id"]))["receipt"]["args"] == {"value": value}
    assert result["values"] == [value]
    assert await client.run("call_view", value=value) == value


async def test_invalid_arguments_are_not_sent(case: Case) -> None:
    proxy = await case.start_proxy()
    client, value = await case.start_client(proxy), create_everything(is_maximum=False)
    invalid_fields: list[dict[str, object]] = [
        {"account": "Ann"},
        {"account": "a\n"},
        {"account": "a" * 33},
        {"digest": "01"},
        {"lists": [None]},
        {"u8": 256},
        {"u64": "-1"},
        {"i128": str(2**127)},
        {"text": "\ud800"},
        {"side": "edge"},
    ]
    for fields in invalid_fields:
        call = {"contract": "probe", "action": "echo", "args": {"value": value | fields}}
        error = await client.expect_error("send", **case.create_request(call), max_cpu_us=10_000)
        assert error.kind == "abi", fields
    assert proxy.copies == []
