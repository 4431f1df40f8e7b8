"""A passkey in software, and the transactions of format 3 that it signs. It protects no secret."""

import json
from base64 import b64encode, urlsafe_b64encode
from hashlib import sha256
from typing import TypeAlias

from audit.record import P256_ORDER, Json
from audit.recorder.encoding import encode_bytes, encode_integer, encode_name

PRIME = 2**256 - 2**224 + 2**192 + 2**96 - 1
GENERATOR = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)
PRESENT_AND_VERIFIED = 0b101

Point: TypeAlias = tuple[int, int]


def add_points(left: Point, right: Point) -> Point:
    """Neither the operands nor the sum may be the point at infinity."""
    if left == right:
        slope = (3 * left[0] ** 2 - 3) * pow(2 * left[1], -1, PRIME)
    else:
        slope = (right[1] - left[1]) * pow(right[0] - left[0], -1, PRIME)
    x = (slope**2 - left[0] - right[0]) % PRIME
    return x, (slope * (left[0] - x) - left[1]) % PRIME


def multiply_generator(scalar: int) -> Point:
    point = GENERATOR
    for bit in f"{scalar:b}"[1:]:
        point = add_points(point, point)
        point = add_points(point, GENERATOR) if bit == "1" else point
    return point


def hash_to_scalar(data: bytes) -> int:
    return int.from_bytes(sha256(data).digest()) % P256_ORDER


class Passkey:
    def __init__(self, name: str) -> None:
        self.secret = hash_to_scalar(name.encode())
        x, y = multiply_generator(self.secret)
        self.public_key = bytes([2 + y % 2]) + x.to_bytes(32)

    def authorize(self, challenge: bytes, flags: int, *, has_high_s: bool) -> bytes:
        text = urlsafe_b64encode(challenge).decode().rstrip("=")
        fields = {"type": "webauthn.get", "challenge": text, "origin": "https://game.example"}
        client_data = json.dumps(fields, separators=(",", ":")).encode()
        data = sha256(b"game.example").digest() + bytes([flags, 0, 0, 0, 0])
        message = data + sha256(client_data).digest()
        nonce = hash_to_scalar(self.secret.to_bytes(32) + message)
        r = multiply_generator(nonce)[0] % P256_ORDER
        s = pow(nonce, -1, P256_ORDER) * (hash_to_scalar(message) + r * self.secret) % P256_ORDER
        s = sorted([s, P256_ORDER - s])[has_high_s]
        signature = r.to_bytes(32) + s.to_bytes(32)
        return self.public_key + signature + encode_bytes(data) + encode_bytes(client_data)

    def sign_transaction(
        self,
        status: Json,
        fields: Json,
        flags: int = PRESENT_AND_VERIFIED,
        *,
        has_high_s: bool = False,
    ) -> Json:
        """Returns `{id, transaction}` for the chain and the incarnation of a node's `status`."""
        calls, sponsor = fields["calls"], fields["sponsor"]
        identity = b"\3" + encode_name(fields["sender"]) + bytes([len(calls)])
        for contract, action, args in calls:
            identity += encode_name(contract) + encode_name(action) + encode_bytes(args)
        identity += encode_integer(fields["expiry_slot"]) + encode_integer(fields["salt"])
        body = identity + encode_integer(fields["max_cpu_us"])
        body += encode_integer(status["incarnation"], 4)
        body += (b"\1" + encode_name(sponsor) if sponsor else b"\0") + bytes(len(calls))
        digest = sha256(b"meterchain/transaction/v1" + body).digest()
        message = b"meterchain/authorization/v1" + bytes.fromhex(status["chain_id"]) + digest
        authorization = self.authorize(sha256(message).digest(), flags, has_high_s=has_high_s)
        identity_hash = sha256(b"meterchain/transaction-id/v1" + identity).digest()
        return {
            "id": (fields["expiry_slot"].to_bytes(8) + identity_hash[:24]).hex(),
            "transaction": b64encode(body + encode_integer(1, 4) + authorization).decode(),
        }
