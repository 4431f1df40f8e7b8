"""Writes the contract that the cases call, and an incompatible version of it.

Usage: probe_contract.py OUTPUT_DIRECTORY
"""

import json
import sys
from pathlib import Path

from wasmtime import wat2wasm


def create_fields(**types: object) -> list[object]:
    return [{"name": name, "type": value_type} for name, value_type in types.items()]


def create_struct(struct_name: str, /, **types: object) -> object:
    return {"struct": {"name": struct_name, "fields": create_fields(**types)}}


INTEGERS = [f"{sign}{bits}" for sign in "ui" for bits in (8, 16, 32, 64, 128)]
# The names collide with keywords, with the libraries' types, and with each other.
ITEM = create_struct("Call", call="u8", list={"list": "u16"}, **{"class": "bool", "Class": "bool"})
OTHER_ITEM = create_struct("Call", _1="string", to_string={"tuple": ["u8"]}, mro="u8", last="u8")
SIDE = {"enum": {"name": "Side", "variants": ["heads", "tails"]}}
MOVE = {
    "enum": {
        "name": "Move",
        "variants": ["flee", *create_fields(walk={"tuple": ["u8", "string"]}, call=ITEM)],
    }
}
EVERYTHING = create_struct(
    "Everything",
    **{name: name for name in INTEGERS},
    text="string",
    account="name",
    bytes={"list": "u8"},
    digest={"array": {"element": "u8", "length": 2}},
    count={"option": "u64"},
    flags={"list": {"option": "bool"}},
    lists={"array": {"element": {"option": {"list": "i8"}}, "length": 2}},
    side={"option": SIDE},
    moves={"list": {"tuple": ["name", MOVE]}},
    other=OTHER_ITEM,
)
SOURCE = r"""(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
  (import "meterchain" "remove_row" (func $remove_row (param i32 i32)))
  (memory 1)
  (data (i32.const 0) "scored")
  (data (i32.const 8) "notes\00a, b/%+\c3\a9\00")
  (data (i32.const 57) "scores\00")
  (func $load_args (result i32) (call $read_args (i32.const 64) (i32.const 60000)))
  (func (export "echo") (export "view_echo") (export "import")
    (call $set_return_value (i32.const 64) (call $load_args)))
  (func (export "set_note")
    (call $set_row (i32.const 8) (i32.const 16) (i32.const 64) (call $load_args)))
  ;; The arguments follow the table's name, so they complete the key. A score of 0 removes the row.
  (func (export "set_score")
    (call $emit_event (i32.const 0) (i32.const 6) (i32.const 64) (call $load_args))
    (if (i32.load (i32.const 66))
      (then (call $set_row (i32.const 57) (i32.const 9) (i32.const 66) (i32.const 4)))
      (else (call $remove_row (i32.const 57) (i32.const 9)))))
  (@custom "meterchain.topics" "{\"scored\": [\"board\"]}")
  (@custom "meterchain.abi" ABI))"""


def compile_contract(score_type: str) -> bytearray:
    score_fields = create_fields(board="u8", player="u8", score=score_type)
    echo = {"args": create_fields(value=EVERYTHING), "returns": EVERYTHING}
    abi = {
        "version": 1,
        "actions": [
            {"name": "echo", **echo},
            {"name": "view_echo", "is_view": True, **echo},
            {"name": "import", "args": create_fields(self="u8", abi="u8", int="u8")},
            {"name": "set_note", "args": create_fields(text="string")},
            {"name": "set_score", "args": score_fields},
        ],
        "tables": [
            {"name": "scores", "key": ["u8", "u8"], "value": score_type},
            {"name": "notes", "key": ["string"], "value": "string"},
            {"name": "everything", "key": [], "value": EVERYTHING},
        ],
        "events": [{"name": "scored", "fields": score_fields}, {"name": "event"}],
    }
    return wat2wasm(SOURCE.replace("ABI", json.dumps(json.dumps(abi))))


if __name__ == "__main__":
    Path(sys.argv[1], "probe.wasm").write_bytes(compile_contract("u32"))
    Path(sys.argv[1], "changed.wasm").write_bytes(compile_contract("i32"))
