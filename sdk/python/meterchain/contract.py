"""The calls, tables and events of a contract, which generated modules create."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any, Generic, Self, TypeVar

from .abi import NAME, Codec, Tuple
from .errors import AbiError
from .receipt import Receipt

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)
K = TypeVar("K")
V = TypeVar("V")


@dataclass(frozen=True)
class Call(Generic[T_co]):
    """An action with its arguments. Creating one sends nothing."""

    contract: str
    action: str
    args: bytes = field(repr=False)
    args_json: dict[str, Any]
    fingerprint: bytes | None = field(repr=False)
    returns: Codec[T_co] = field(repr=False)

    @classmethod
    def create(
        cls,
        contract: str,
        action: str,
        fingerprint: str,
        arguments: Sequence[tuple[str, Codec[Any], object]],
        returns: Codec[T_co],
    ) -> Self:
        """Encodes `arguments`, each of which is a name, a codec and a value."""
        encoded = {name: codec.encode(value, name) for name, codec, value in arguments}
        args = b"".join(data for data, _ in encoded.values())
        args_json = {name: json for name, (_, json) in encoded.items()}
        return cls(contract, action, args, args_json, bytes.fromhex(fingerprint), returns)

    def to_json(self) -> dict[str, Any]:
        """Returns the call as a simulation takes it."""
        json = {"contract": self.contract, "action": self.action, "args": self.args_json}
        return json | ({"abi_fingerprint": self.fingerprint.hex()} if self.fingerprint else {})

    def get_return_value(self, receipt: Receipt, index: int = -1) -> T_co:
        """Returns the value of the call at `index` of an executed transaction."""
        call = receipt.list_calls()[index]
        name, actual_name = f"{self.contract}.{self.action}", f"{call['contract']}.{call['action']}"
        if (actual_name, receipt.outcome) != (name, "executed"):
            raise AbiError(f"expected an executed {name}, got {actual_name}, {receipt.outcome}")
        return self.returns.parse_field(call, "return_value", f"the return value of {name}")


@dataclass(frozen=True)
class Row(Generic[K, V]):
    key: K
    value: V


class Table(Generic[K, V]):
    """A table or an index. A key is its only part, or the tuple of its parts."""

    def __init__(
        self, contract: str, name: str, key_parts: Sequence[Codec[Any]], value: Codec[V]
    ) -> None:
        NAME.encode(contract, "contract")
        self.contract = contract
        self.name = name
        self.value = value
        self.rows_path = f"/v1/contracts/{contract}/tables/{name}/rows"
        self._key_parts = key_parts
        self._key: Codec[K] = key_parts[0] if len(key_parts) == 1 else Tuple(*key_parts)

    def format_key(self, key: K) -> list[Any]:
        """Returns the JSON of each part of `key`."""
        json = self._key.encode(key, "key")[1]
        return [json] if len(self._key_parts) == 1 else list(json)

    def format_prefix(self, prefix: Sequence[object]) -> list[Any]:
        """Returns the JSON of each of a key's leading parts."""
        return list(Tuple(*self._key_parts[: len(prefix)]).encode(prefix, "prefix")[1])

    def parse_row(self, json: dict[str, Any]) -> Row[K, V]:
        path = f"a row of {self.name}"
        key = self._key.parse_field(json, "key", path)
        return Row(key, self.value.parse_field(json, "value", path))


@dataclass(frozen=True)
class Event(Generic[T]):
    contract: str
    name: str
    data: Codec[T]

    def get_events(self, receipt: Receipt) -> list[T]:
        """Returns the data of each such event of `receipt`, in order."""
        return self.parse_events(receipt.json["events"])

    def parse_events(self, events: list[dict[str, Any]]) -> list[T]:
        return [
            self.data.parse_field(event, "data", f"the event {self.name}")
            for event in events
            if (event["contract"], event["name"]) == (self.contract, self.name)
        ]
