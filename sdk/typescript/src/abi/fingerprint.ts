/** The canonical signatures and fingerprints of `docs/reference/abi.md`. */

import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";

import type { AbiField, AbiType, AbiVariant } from "./schema.js";

const FINGERPRINT_DOMAIN = "meterchain/arguments/v1";
const FINGERPRINT_BYTE_COUNT = 8;

/** Returns the fingerprint of an action whose arguments are `args`. */
export function computeFingerprint(args: readonly AbiField[]): Uint8Array {
  return sha256(utf8ToBytes(`${FINGERPRINT_DOMAIN}{${formatMembers(args)}}`)).slice(
    0,
    FINGERPRINT_BYTE_COUNT,
  );
}

function formatMembers(members: readonly AbiVariant[]): string {
  return members
    .map((member) => (typeof member === "string" ? member : `${member.name}:${formatSignature(member.type)}`))
    .join(",");
}

function formatSignature(type: AbiType): string {
  if (typeof type === "string") return type;
  if ("option" in type) return `option(${formatSignature(type.option)})`;
  if ("list" in type) return `list(${formatSignature(type.list)})`;
  if ("array" in type) return `array(${formatSignature(type.array.element)},${type.array.length})`;
  if ("struct" in type) return `{${formatMembers(type.struct.fields)}}`;
  if ("enum" in type) return `enum(${formatMembers(type.enum.variants)})`;
  return `tuple(${type.tuple.map(formatSignature).join(",")})`;
}
