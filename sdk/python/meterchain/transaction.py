"""Transactions of format 3; see `docs/reference/protocol.md`."""

import secrets
from collections.abc import Sequence
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Any

from .abi import NAME, U32, U64, Bytes, Option
from .contract import Call
from .errors import MeterchainError
from .keys import SigningKey, create_authorization

_FORMAT_VERSION = 3
_MAX_CALL_COUNT = 8
_MAX_BYTE_COUNT = 576 * 1024
_SPONSOR = Option(NAME)
_FINGERPRINT = Option(Bytes(8))


@dataclass
class CopyCount:
    """Counts the submissions of one id that are running, or of which a node may hold a copy."""

    value: int


class SignedTransaction:
    """The signed bytes `data`. They run at most once, however often they are submitted."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        try:
            offset = 2 + data[1]
            call_count, offset = data[offset], offset + 1
            for _ in range(call_count):
                offset += 1 + data[offset]
                offset += 1 + data[offset]
                offset += 4 + int.from_bytes(data[offset : offset + 4], "little")
            is_valid = data[0] == _FORMAT_VERSION and offset + 16 < len(data)
        except IndexError:
            is_valid = False
        if not is_valid:
            raise MeterchainError("malformed", "data is not a signed transaction of format 3")
        if len(data) > _MAX_BYTE_COUNT:
            message = f"the transaction has {len(data)} bytes, expected at most {_MAX_BYTE_COUNT}"
            raise MeterchainError("malformed", message)
        self.expiry_slot = int.from_bytes(data[offset : offset + 8], "little")
        self.salt = int.from_bytes(data[offset + 8 : offset + 16], "little")
        identity_hash = sha256(b"meterchain/transaction-id/v1" + data[: offset + 16]).digest()
        self.id = (self.expiry_slot.to_bytes(8, "big") + identity_hash[:24]).hex()
        self.intent = data[:offset]
        """The sender and the calls, which identical transactions share."""
        # Bytes from elsewhere may have been sent before.
        self.copy_count = CopyCount(1)


@dataclass(frozen=True, kw_only=True)
class Transaction:
    """Transactions with the same `sender`, `calls`, `expiry_slot` and `salt` have one id."""

    sender: str
    calls: Sequence[Call[Any]]
    max_cpu_us: int
    expiry_slot: int
    incarnation: int
    sponsor: str | None = None
    salt: int = field(default_factory=lambda: secrets.randbits(64))

    def sign(self, chain_id: str, keys: Sequence[SigningKey]) -> SignedTransaction:
        """Signs without contacting a node."""
        body = self._encode()
        digest = sha256(b"meterchain/transaction/v1" + body).digest()
        message = sha256(b"meterchain/authorization/v1" + bytes.fromhex(chain_id) + digest).digest()
        authorizations = b"".join(create_authorization(key, message) for key in keys)
        return SignedTransaction(body + U32.encode(len(keys))[0] + authorizations)

    def _encode(self) -> bytes:
        check_call_count(self.calls)
        parts = [bytes([_FORMAT_VERSION]), NAME.encode(self.sender, "sender")[0]]
        parts.append(bytes([len(self.calls)]))
        for call in self.calls:
            parts.append(NAME.encode(call.contract, "contract")[0])
            parts.append(NAME.encode(call.action, "action")[0])
            parts += [U32.encode(len(call.args))[0], call.args]
        parts.append(U64.encode(self.expiry_slot, "expiry_slot")[0])
        parts.append(U64.encode(self.salt, "salt")[0])
        parts.append(U64.encode(self.max_cpu_us, "max_cpu_us")[0])
        parts.append(U32.encode(self.incarnation, "incarnation")[0])
        parts.append(_SPONSOR.encode(self.sponsor, "sponsor")[0])
        parts += [_FINGERPRINT.encode(call.fingerprint)[0] for call in self.calls]
        return b"".join(parts)


def check_call_count(calls: Sequence[Call[Any]]) -> None:
    if not 1 <= len(calls) <= _MAX_CALL_COUNT:
        raise ValueError(f"expected 1 to {_MAX_CALL_COUNT} calls, got {len(calls)}")


def compute_intent(sender: str, calls: Sequence[Call[Any]]) -> bytes:
    """Returns the `intent` of every transaction of `sender` with these `calls`."""
    draft = Transaction(sender=sender, calls=calls, max_cpu_us=0, expiry_slot=0, incarnation=0)
    return SignedTransaction(draft._encode()).intent
