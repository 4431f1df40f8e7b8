"""The encodings of arguments that the recorded clients do not leave to `tx sign`."""

from audit.record import Json


def encode_name(name: str) -> bytes:
    return bytes([len(name)]) + name.encode()


def encode_integer(value: int, length: int = 8) -> bytes:
    return value.to_bytes(length, "little")


def encode_bytes(value: bytes) -> bytes:
    return encode_integer(len(value), 4) + value


def encode_scope(entries: list[str]) -> bytes:
    if len(entries) == 1 and ":" not in entries[0]:
        return encode_name(entries[0])
    encoded = b"\0" + encode_integer(len(entries), 4)
    for contract, _, action in (entry.partition(":") for entry in entries):
        encoded += encode_name(contract) + (b"\1" + encode_name(action) if action else b"\0")
    return encoded


def encode_key(key: Json) -> bytes:
    prefix = b"\1" + bytes.fromhex(key["public_key"])
    if key["scope"] == "full":
        return prefix + b"\0"
    session = key["scope"]["session"]
    return (
        prefix + b"\1" + encode_name(session["contract"]) + encode_integer(session["expiry_slot"])
    )


def encode_set_keys(account: str, keys: list[Json]) -> bytes:
    """The threshold is 1. For JSON arguments, `tx sign` needs a node, which a fault can stop."""
    encoded_keys = b"".join(map(encode_key, keys))
    return encode_name(account) + encode_integer(len(keys), 4) + encoded_keys + b"\1"
