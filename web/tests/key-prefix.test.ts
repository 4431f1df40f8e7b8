import type { AbiType } from "@meterchain/client";
import { expect, test } from "vitest";

import { parseKeyPrefix } from "../src/explorer/key-prefix.js";

test.each<[AbiType[], string, unknown[]]>([
  [["string", "u64", "u64"], "sword, 11", ["sword", "11"]],
  [["string", "u64"], " Long Sword ,11, ", ["Long Sword", "11"]],
  [["string", "u64"], '[ "a, \\"b", "11" ]', ['a, "b', "11"]],
  [["string", "u64"], '"sword", 11', ["sword", "11"]],
  [["string"], "[clan] bob", ["[clan] bob"]],
  [["string"], "a, b", ["a, b"]],
  [["name", "string"], "Ann, Long Sword", ["ann", "Long Sword"]],
  [["name", "bool"], "ann TRUE", ["ann", true]],
  [["name", "u64"], "", []],
])("a key of %j has the prefix %j", (types, text, expectedParts) => {
  expect(parseKeyPrefix(types, text)).toEqual(expectedParts);
});
