"""Codecs for the types of `docs/reference/abi.md`. Generated modules combine them."""

import re
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import fields
from typing import Any, Generic, TypeVar

from .errors import AbiError

T = TypeVar("T")
_NAME_PATTERN = re.compile(r"[a-z0-9][a-z0-9_.-]{0,31}")


class Codec(ABC, Generic[T]):
    """Converts values of one ABI type. Nodes take Borsh in transactions, and JSON elsewhere."""

    def encode(self, value: T, path: str = "value") -> tuple[bytes, Any]:
        """Returns the Borsh and the JSON of `value`. An `AbiError` calls it `path`."""
        output = bytearray()
        json = self._write(value, output, path)
        return bytes(output), json

    def parse(self, json: Any, path: str = "value") -> T:
        """Returns the value of a node's `json`. It ignores fields that an upgrade has appended."""
        try:
            return self._parse(json)
        except (KeyError, TypeError, ValueError) as cause:
            raise AbiError(f"{path} does not match the generated types: {cause!r}") from cause

    def parse_field(self, json: dict[str, Any], name: str, path: str) -> T:
        """Like `parse` for `json[name]`, which is hex if the node could not decode it."""
        if f"{name}_hex" in json:
            raise AbiError(f"{path} does not match the deployed ABI")
        return self.parse(json[name], path)

    @abstractmethod
    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        """Appends the Borsh of `value` to `output`, and returns its JSON."""

    @abstractmethod
    def _parse(self, json: Any) -> T: ...


def _check_value(is_valid: object, path: str, expected: str, value: object) -> None:
    if not is_valid:
        raise AbiError(f"{path}: expected {expected}, got {value!r:.80}")


def _check_type(json: Any, expected: type[T]) -> T:
    if not isinstance(json, expected):
        raise TypeError(f"expected {expected.__name__}, got {json!r:.80}")
    return json


def _write_length(count: int, fixed_length: int | None, output: bytearray, path: str) -> None:
    if fixed_length is None:
        output += count.to_bytes(4, "little")
    else:
        _check_value(count == fixed_length, path, f"the length {fixed_length}", count)


class _Unit(Codec[None]):
    def _write(self, value: Any, output: bytearray, path: str) -> None:
        _check_value(value is None, path, "None", value)

    def _parse(self, json: Any) -> None:
        """An upgrade may give an action a return value."""


class _Bool(Codec[bool]):
    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, bool), path, "a bool", value)
        output.append(value)
        return value

    def _parse(self, json: Any) -> bool:
        return _check_type(json, bool)


class _Integer(Codec[int]):
    def __init__(self, bit_count: int, *, is_signed: bool) -> None:
        self._byte_count = bit_count // 8
        self._minimum = -(1 << bit_count - 1) if is_signed else 0
        self._maximum = self._minimum + (1 << bit_count) - 1
        self._description = f"an integer from {self._minimum} to {self._maximum}"
        self._json_type: type[int | str] = str if bit_count > 32 else int

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        is_integer = isinstance(value, int) and not isinstance(value, bool)
        is_valid = is_integer and self._minimum <= value <= self._maximum
        _check_value(is_valid, path, self._description, value)
        output += value.to_bytes(self._byte_count, "little", signed=self._minimum < 0)
        return self._json_type(int(value))

    def _parse(self, json: Any) -> int:
        return int(_check_type(json, self._json_type))


class _String(Codec[str]):
    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, str), path, "a str", value)
        try:
            BYTES._write(value.encode(), output, path)
        except UnicodeEncodeError as cause:
            raise AbiError(f"{path}: {cause}") from cause
        return value

    def _parse(self, json: Any) -> str:
        return _check_type(json, str)


class _Name(_String):
    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        is_valid = isinstance(value, str) and _NAME_PATTERN.fullmatch(value)
        _check_value(is_valid, path, "a name of 1 to 32 characters from a-z 0-9 _ - .", value)
        output.append(len(value))
        output += value.encode()
        return value


class Bytes(Codec[bytes]):
    """A list of `u8`, or with `length` an array."""

    def __init__(self, length: int | None = None) -> None:
        self._length = length

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, bytes | bytearray), path, "bytes", value)
        _write_length(len(value), self._length, output, path)
        output += value
        return value.hex()

    def _parse(self, json: Any) -> bytes:
        return bytes.fromhex(json)


class Option(Codec[T | None]):
    def __init__(self, element: Codec[T]) -> None:
        self._element = element

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        output.append(value is not None)
        return None if value is None else self._element._write(value, output, path)

    def _parse(self, json: Any) -> T | None:
        return None if json is None else self._element._parse(json)


class List(Codec[list[T]]):
    """A list, or with `length` an array."""

    def __init__(self, element: Codec[T], length: int | None = None) -> None:
        self._element = element
        self._length = length

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, list | tuple), path, "a list", value)
        _write_length(len(value), self._length, output, path)
        write = self._element._write
        return [write(item, output, f"{path}[{index}]") for index, item in enumerate(value)]

    def _parse(self, json: Any) -> list[T]:
        return [self._element._parse(item) for item in _check_type(json, list)]


class Tuple(Codec[Any]):
    def __init__(self, *elements: Codec[Any]) -> None:
        self._elements = elements

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, list | tuple), path, "a tuple", value)
        _write_length(len(value), len(self._elements), output, path)
        return [
            element._write(value[index], output, f"{path}[{index}]")
            for index, element in enumerate(self._elements)
        ]

    def _parse(self, json: Any) -> Any:
        pairs = zip(self._elements, _check_type(json, list), strict=True)
        return tuple(element._parse(item) for element, item in pairs)


class Struct(Codec[T]):
    """`members` has the ABI's name and the codec of each field of `data_class`."""

    def __init__(self, data_class: Any, members: Sequence[tuple[str, Codec[Any]]]) -> None:
        self._class = data_class
        self._members = members
        self._attributes = [field.name for field in fields(data_class)]

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        _check_value(isinstance(value, self._class), path, self._class.__name__, value)
        return {
            name: codec._write(getattr(value, attribute), output, f"{path}.{name}")
            for attribute, (name, codec) in zip(self._attributes, self._members, strict=True)
        }

    def _parse(self, json: Any) -> T:
        value: T = self._class(*[codec._parse(json[name]) for name, codec in self._members])
        return value


class Enum(Codec[Any]):
    """A variant with data is its name, a class with the field `value`, and that field's codec."""

    def __init__(self, *variants: str | tuple[str, Callable[[Any], Any], Codec[Any]]) -> None:
        self._variants = variants
        self._data_variants = {item[0]: item for item in variants if not isinstance(item, str)}

    def _write(self, value: Any, output: bytearray, path: str) -> Any:
        for index, variant in enumerate(self._variants):
            if isinstance(variant, str):
                if variant == value:
                    output.append(index)
                    return variant
            elif type(value) is variant[1]:
                name, _, codec = variant
                output.append(index)
                return {name: codec._write(value.value, output, f"{path}.{name}")}
        raise AbiError(f"{path}: expected a variant of the enum, got {value!r:.80}")

    def _parse(self, json: Any) -> Any:
        if isinstance(json, str) and json in self._variants:
            return json
        if not isinstance(json, dict):
            raise ValueError(f"unknown variant {json!r:.80}")
        [(name, data)] = json.items()
        _, variant_class, codec = self._data_variants[name]
        return variant_class(codec._parse(data))


UNIT: Codec[None] = _Unit()
BOOL: Codec[bool] = _Bool()
STRING: Codec[str] = _String()
NAME: Codec[str] = _Name()
BYTES: Codec[bytes] = Bytes()
U8, U16, U32, U64, U128 = (_Integer(8 << shift, is_signed=False) for shift in range(5))
I8, I16, I32, I64, I128 = (_Integer(8 << shift, is_signed=True) for shift in range(5))
