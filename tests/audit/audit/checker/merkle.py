"""The state root and the proofs of docs/reference/state.md."""

import struct
from bisect import bisect_left
from collections.abc import Iterable, Mapping

from audit.checker.formats import hash_bytes
from audit.record import Json

MAX_BUCKET_BYTES = 1024


def compute_root(entries: Mapping[bytes, bytes], protocol_version: int) -> str:
    if protocol_version >= 2:
        return hash_entries(sorted(entries.items())).hex()
    leaves = []
    for key, value in entries.items():
        key_hash = hash_bytes(key)
        leaves.append((int.from_bytes(key_hash), hash_bytes(b"\0", key_hash, hash_bytes(value))))
    return hash_leaves(sorted(leaves)).hex()


def hash_leaves(leaves: list[tuple[int, bytes]]) -> bytes:
    if len(leaves) <= 1:
        return leaves[0][1] if leaves else bytes(32)
    shift = (leaves[0][0] ^ leaves[-1][0]).bit_length() - 1
    split_index = bisect_left(leaves, 1, key=lambda leaf: leaf[0] >> shift & 1)
    left, right = hash_leaves(leaves[:split_index]), hash_leaves(leaves[split_index:])
    return hash_bytes(bytes([1, 255 - shift]), left, right)


def get_key_bit(key: bytes, index: int) -> int:
    return (256 + key[index // 9]) >> (8 - index % 9) & 1 if index // 9 < len(key) else 0


def hash_bucket(entries: Iterable[tuple[bytes, bytes]]) -> bytes:
    records = (struct.pack("<HI", len(key), len(value)) + key + value for key, value in entries)
    return hash_bytes(b"\2", *records)


def hash_entries(entries: list[tuple[bytes, bytes]]) -> bytes:
    byte_count = sum(6 + len(key) + len(value) for key, value in entries)
    if len(entries) <= 1 or byte_count <= MAX_BUCKET_BYTES:
        return hash_bucket(entries) if entries else bytes(32)
    index = 0
    while get_key_bit(entries[0][0], index) == get_key_bit(entries[-1][0], index):
        index += 1
    split_index = bisect_left(entries, 1, key=lambda entry: get_key_bit(entry[0], index))
    left, right = hash_entries(entries[:split_index]), hash_entries(entries[split_index:])
    return hash_bytes(struct.pack("<BH", 3, index), left, right)


def compute_proof_root(key: bytes, value: bytes, proof: Json, protocol_version: int) -> str | None:
    """Returns the root under which `proof` shows that `key` has `value`, if there is one."""
    if protocol_version == 1:
        return compute_hashed_proof_root(key, value, proof["steps"])
    rows = proof.get("entries", [])
    entries = [(bytes.fromhex(row["key"]), bytes.fromhex(row["value"])) for row in rows]
    node_hash = hash_bucket(entries)
    for step in reversed(proof["steps"]):
        children = [node_hash, bytes.fromhex(step["sibling"])]
        if get_key_bit(key, step["bit_index"]):
            children.reverse()
        node_hash = hash_bytes(struct.pack("<BH", 3, step["bit_index"]), *children)
    return node_hash.hex() if (key, value) in entries else None


def compute_hashed_proof_root(key: bytes, value: bytes, steps: list[Json]) -> str:
    key_hash = hash_bytes(key)
    node_hash = hash_bytes(b"\0", key_hash, hash_bytes(value))
    for step in reversed(steps):
        children = [node_hash, bytes.fromhex(step["sibling"])]
        if int.from_bytes(key_hash) >> (255 - step["bit_index"]) & 1:
            children.reverse()
        node_hash = hash_bytes(bytes([1, step["bit_index"]]), *children)
    return node_hash.hex()
