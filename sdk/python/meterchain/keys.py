"""Ed25519 keys, and the accounts that they sign for."""

import re
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol, Self

import nacl.signing

from .errors import MeterchainError

ED25519_SCHEME = b"\x01"


class SigningKey(Protocol):
    """An Ed25519 key, such as a `SecretKey`."""

    @property
    def public_key(self) -> bytes: ...

    def sign_message(self, message: bytes) -> bytes: ...


class SecretKey:
    def __init__(self, seed: bytes) -> None:
        self._key = nacl.signing.SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    @classmethod
    def from_hex(cls, text: str) -> Self:
        """Reads the result of `to_hex`, or the content of a file from `meterchain key generate`."""
        if not re.fullmatch(r"[0-9a-fA-F]{64}", text.strip()):
            raise MeterchainError("invalid_key", "expected a secret key of 64 hex digits")
        return cls(bytes.fromhex(text.strip()))

    def to_hex(self) -> str:
        return bytes(self._key).hex()

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message).signature


@dataclass(frozen=True)
class Signer:
    """An account with one session key, or with as many full keys as its threshold."""

    account: str
    keys: Sequence[SigningKey]


def create_authorization(key: SigningKey, message: bytes) -> bytes:
    return ED25519_SCHEME + key.public_key + key.sign_message(message)
