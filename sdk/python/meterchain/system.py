"""The system actions that add and remove a session key."""

from collections.abc import Sequence

from .abi import NAME, U64, UNIT, Bytes, List, Option, Tuple
from .contract import Call
from .keys import ED25519_SCHEME

_SESSION_TAG = b"\x01"
_SCOPE_LIST_TAG = b"\x00"
_SCOPE_LIST = List(Tuple(NAME, Option(NAME)))
_PUBLIC_KEY = Bytes(32)


def create_add_session_call(
    public_key: bytes, calls: Sequence[str], expiry_slot: int, observed_slot: int
) -> Call[None]:
    """Each of `calls` is `contract` or `contract:action`."""
    entries = [call.split(":", 1) if ":" in call else [call, None] for call in calls]
    scope_json: dict[str, object]
    if len(calls) == 1 and ":" not in calls[0]:
        scope, scope_json = NAME.encode(calls[0], "calls[0]")[0], {"contract": calls[0]}
    else:
        scope = _SCOPE_LIST_TAG + _SCOPE_LIST.encode(entries, "calls")[0]
        scope_json = {"calls": list(calls)}
    key, key_json = _PUBLIC_KEY.encode(public_key, "public_key")
    slots = Tuple(U64, U64).encode((expiry_slot, observed_slot), "slots")[0]
    session = scope_json | {"expiry_slot": expiry_slot}
    args_json = {
        "key": {"public_key": key_json, "scope": {"session": session}},
        "observed_slot": observed_slot,
    }
    args = ED25519_SCHEME + key + _SESSION_TAG + scope + slots
    return Call("system", "add_key", args, args_json, None, UNIT)


def create_remove_key_call(public_key: bytes, observed_slot: int) -> Call[None]:
    args, (key_json, _) = Tuple(_PUBLIC_KEY, U64).encode((public_key, observed_slot), "args")
    args_json = {"public_key": key_json, "observed_slot": observed_slot}
    return Call("system", "remove_key", args, args_json, None, UNIT)
