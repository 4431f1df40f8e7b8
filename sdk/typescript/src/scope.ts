/** The calls that a session key may sign, or that a sponsor pays for. */

import type { Decoder } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { createStructType } from "./abi/schema.js";
import { AbiError } from "./errors.js";

const MAX_ENTRY_COUNT = 32;
/** Starts a list in place of a name, whose length is never 0. */
const LIST_TAG = 0;

const LIST_TYPE = createStructType("CallScope", [
  { name: "tag", type: "u8" },
  {
    name: "calls",
    type: {
      list: createStructType("ScopeEntry", [
        { name: "contract", type: "name" },
        { name: "action", type: { option: "name" } },
      ]),
    },
  },
]);

/** One whole contract, or a list whose entries are `contract` or `contract:action`. */
export interface CallScope {
  contract?: string;
  calls?: string[];
}

/** Returns `entries` in the form in which a node reports them. */
export function createScope(entries: readonly string[]): CallScope {
  if (entries.length === 0 || entries.length > MAX_ENTRY_COUNT)
    throw new RangeError(
      `the scope lists ${entries.length} contracts and actions, expected 1 to ${MAX_ENTRY_COUNT}`,
    );
  const [first = ""] = entries;
  return entries.length === 1 && !first.includes(":") ? { contract: first } : { calls: [...entries] };
}

export function encodeScope(scope: CallScope, path: string): Uint8Array {
  if ((scope.contract === undefined) === (scope.calls === undefined))
    throw new AbiError(`expected either ${path}.contract or ${path}.calls`);
  const { contract, calls } = scope.calls ? createScope(scope.calls) : scope;
  if (!calls) return encodeValue("name", contract, `${path}.contract`);
  return encodeValue(LIST_TYPE, { tag: LIST_TAG, calls: calls.map(splitEntry) }, path);
}

export function readScope(decoder: Decoder): CallScope {
  if (decoder.peekByte() !== LIST_TAG) return { contract: decoder.read("name") };
  const { calls } = decoder.read(LIST_TYPE);
  return {
    calls: calls.map(({ contract, action }) => (action === null ? contract : `${contract}:${action}`)),
  };
}

export function listScopeEntries({ contract, calls = [] }: CallScope): string[] {
  return contract === undefined ? calls : [contract];
}

/** Returns the distinct contracts of which `scope` has at least one action. */
export function listScopeContracts(scope: CallScope): string[] {
  return [...new Set(listScopeEntries(scope).map((entry) => splitEntry(entry).contract))];
}

/** Returns whether `scope` has every call that `entry` stands for. */
export function includesEntry(scope: CallScope, entry: string): boolean {
  const entries = listScopeEntries(scope);
  return entries.includes(entry) || entries.includes(splitEntry(entry).contract);
}

function splitEntry(entry: string): { contract: string; action: string | null } {
  const index = entry.indexOf(":");
  return index < 0
    ? { contract: entry, action: null }
    : { contract: entry.slice(0, index), action: entry.slice(index + 1) };
}
