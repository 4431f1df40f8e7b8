/** A contract with one action per test vector, which returns its argument. */

import { writeFile } from "node:fs/promises";
import { join } from "node:path";

import type { Abi, AbiType } from "@meterchain/client";
import loadWabt from "wabt";

import type { Devnet } from "./devnet.js";

export const MOVE_TYPE = {
  enum: { name: "Move", variants: ["flee", { name: "walk", type: { tuple: ["u8", "string"] } }] },
} as const;

/** A type, a value and its bytes. The tests check both the client and the node against them. */
export const VALUE_VECTORS: [AbiType, unknown, string][] = [
  ["bool", true, "01"],
  ["u8", 255, "ff"],
  ["u16", 0x1234, "3412"],
  ["u32", 2 ** 32 - 1, "ffffffff"],
  ["u64", 2n ** 53n + 1n, "0100000000002000"],
  ["u64", 2n ** 64n - 1n, "ff".repeat(8)],
  ["u128", 2n ** 128n - 2n, `fe${"ff".repeat(15)}`],
  ["i8", -128, "80"],
  ["i16", -2, "feff"],
  ["i32", 2 ** 31 - 1, "ffffff7f"],
  ["i64", -(2n ** 63n), `${"00".repeat(7)}80`],
  ["i128", -(2n ** 127n) + 1n, `01${"00".repeat(14)}80`],
  ["string", "", "00000000"],
  ["string", '\ufeffé"\n🎲', "0b000000efbbbfc3a9220af09f8eb2"],
  ["name", "a.b-c_9", "07612e622d635f39"],
  [{ option: "u64" }, null, "00"],
  [{ option: "bool" }, false, "0100"],
  [{ list: "u8" }, Uint8Array.of(0, 171), "0200000000ab"],
  [{ list: { option: "i16" } }, [null, -1], "020000000001ffff"],
  [{ array: { element: "u8", length: 2 } }, Uint8Array.of(1, 2), "0102"],
  [{ array: { element: { list: "u16" }, length: 2 } }, [[], [1]], "00000000010000000100"],
  [{ enum: { name: "Side", variants: ["heads", "tails"] } }, "tails", "01"],
  [{ tuple: ["u8", "i64"] }, [1, -1n], `01${"ff".repeat(8)}`],
  [{ list: { tuple: ["name", MOVE_TYPE] } }, [["a", "flee"]], "01000000016100"],
  [MOVE_TYPE, "flee", "00"],
  [MOVE_TYPE, { walk: [2, "a"] }, "01020100000061"],
  [
    {
      struct: {
        name: "Pair",
        fields: [
          { name: "z", type: "u8" },
          { name: "__proto__", type: "i64" },
        ],
      },
    },
    { ["__proto__"]: -1n, z: 7 },
    `07${"ff".repeat(8)}`,
  ],
];

const ABI: Abi = {
  version: 1,
  actions: [
    { name: "post_note", args: [{ name: "text", type: "string" }], returns: "string" },
    { name: "view_value", args: [{ name: "value", type: "u64" }], returns: "u64", is_view: true },
    { name: "return_wrong_type", args: [{ name: "value", type: "u8" }], returns: { option: "u64" } },
    ...VALUE_VECTORS.map(([type], index) => ({
      name: `echo_${index}`,
      args: [{ name: "value", type }],
      returns: type,
    })),
  ],
  tables: [
    { name: "notes", key: ["u8"], value: "string" },
    { name: "string_keys", key: ["string", "u8"], value: "string" },
    {
      name: "mixed_keys",
      key: ["name", "i16", "i64", "u128", "bool", { array: { element: "u8", length: 2 } }],
      value: "unit",
    },
  ],
  events: [{ name: "noted", fields: [{ name: "text", type: "string" }] }],
  errors: [],
};

const SOURCE = `(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
  (memory 1)
  (data (i32.const 0) "noted")
  (data (i32.const 8) "notes\\00\\00")
  (data (i32.const 65000) "string_keys\\00a, b/%\\01\\01\\01\\02\\00\\07")
  (func $load_args (result i32) (call $read_args (i32.const 16) (i32.const 60000)))
  (func $echo (export "return_wrong_type") (export "view_value") ${VALUE_VECTORS.map((_, index) => `(export "echo_${index}")`).join(" ")}
    (call $set_return_value (i32.const 16) (call $load_args)))
  (func (export "post_note")
    (call $echo)
    (call $emit_event (i32.const 0) (i32.const 5) (i32.const 16) (call $load_args))
    (call $set_row (i32.const 8) (i32.const 7) (i32.const 16) (call $load_args))
    (call $set_row (i32.const 65000) (i32.const 24) (i32.const 16) (call $load_args)))
  (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(ABI))}))`;

/** Deploys or upgrades `account` with the WebAssembly text `source`, and waits until the code is active. */
export async function deploySource(
  devnet: Devnet,
  account: string,
  source: string,
  allowedChanges: string[] = [],
): Promise<void> {
  const module = (await loadWabt()).parseWat(`${account}.wat`, source, { annotations: true });
  await writeFile(join(devnet.directory, `${account}.wasm`), module.toBinary({}).buffer);
  const overrides = allowedChanges.map((change) => ` --allow ${change}`).join("");
  await devnet.runCommand(
    `contract deploy --module ${account}.wasm --account ${account} --url ${devnet.getUrl()}${overrides}`,
  );
}

export function deployEchoContract(devnet: Devnet): Promise<void> {
  return deploySource(devnet, "echo", SOURCE);
}
