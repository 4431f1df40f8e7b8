import type { AbiType } from "@meterchain/client";

/** One quoted or unquoted part, and the comma after it. */
const STRING_PATTERN = /^(?:("(?:[^"\\]|\\.)*")|([^,]*))\s*,?\s*/s;
/** Other types have no spaces, so a space separates them too. */
const WORD_PATTERN = /^"?([^\s,"]*)"?\s*,?\s*/;

/** Reads whole leading parts of a key with `types`, as typed or as copied from the Key column. */
export function parseKeyPrefix(types: readonly AbiType[], text: string): unknown[] {
  const parts: unknown[] = [];
  let remainder = text.trim();
  // The Key column quotes a string, so a bracket before an unquoted one belongs to it.
  if (types[0] !== "string" || /^\[\s*"/.test(remainder))
    remainder = remainder.replace(/^\[\s*(.*?)\s*\]?$/s, "$1");
  while (remainder !== "") {
    const type = types[parts.length];
    const [match = "", first, second] =
      (type === "string" ? STRING_PATTERN : WORD_PATTERN).exec(remainder) ?? [];
    if (type !== "string") {
      const word = first?.toLowerCase();
      parts.push(type === "bool" && (word === "true" || word === "false") ? word === "true" : word);
    } else if (first !== undefined) parts.push(JSON.parse(first));
    // The last part of a key takes the rest, with its commas.
    else if (parts.length === types.length - 1) return [...parts, remainder];
    else parts.push(second?.trim());
    remainder = remainder.slice(match.length);
  }
  return parts;
}
