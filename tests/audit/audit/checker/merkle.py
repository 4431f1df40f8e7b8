"""The state root and the proofs of docs/state.md."""

from bisect import bisect_left
from collections.abc import Mapping

from audit.checker.formats import hash_bytes
from audit.record import Json


def compute_root(entries: Mapping[bytes, bytes]) -> str:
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


def compute_proof_root(key: bytes, value: bytes, steps: list[Json]) -> str:
    """Returns the root under which `steps` prove that `key` has `value`."""
    key_hash = hash_bytes(key)
    node_hash = hash_bytes(b"\0", key_hash, hash_bytes(value))
    for step in reversed(steps):
        children = [node_hash, bytes.fromhex(step["sibling"])]
        if int.from_bytes(key_hash) >> (255 - step["bit_index"]) & 1:
            children.reverse()
        node_hash = hash_bytes(bytes([1, step["bit_index"]]), *children)
    return node_hash.hex()
