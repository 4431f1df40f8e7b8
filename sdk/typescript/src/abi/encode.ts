/** Conversion of values and row keys to bytes. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

import { AbiError } from "../errors.js";
import { parseValue } from "./parse.js";
import {
  type Abi,
  type AbiTable,
  type AbiType,
  findVariantIndex,
  getElementType,
  INTEGER_LAYOUTS,
  type IntegerType,
} from "./schema.js";

const KEY_DIGEST_BYTES = 8;

/** Returns the Borsh encoding of `value`, or throws an {@link AbiError} that starts with `path`. */
export function encodeValue(type: AbiType, value: unknown, path?: string): Uint8Array {
  const encoder = new Encoder();
  encoder.writeValue(type, parseValue(type, value, path));
  return encoder.getBytes();
}

/** Checks `parts` as the leading parts of a key of `table`, or with `isComplete` as a whole key. */
export function parseKeyParts(table: AbiTable, parts: unknown, isComplete: boolean): unknown[] {
  const partCount = table.key.length;
  if (!Array.isArray(parts) || parts.length > partCount || (isComplete && parts.length < partCount)) {
    throw new AbiError(
      `key of table ${table.name}: expected an array of ${isComplete ? "" : "at most "}${partCount} parts`,
    );
  }
  return table.key
    .slice(0, parts.length)
    .map((type, index) => parseValue(type, parts[index], `key[${index}]`));
}

/**
 * Returns the bytes under which a contract stores the row `key` of `table`, or their prefix unless `isComplete`.
 * Their order is the keys' order, unless `abi` has the table among its `hashed_tables`.
 */
export function encodeRowKey(
  table: AbiTable,
  key: unknown,
  isComplete = true,
  abi?: Pick<Abi, "hashed_tables">,
): Uint8Array {
  const parts = parseKeyParts(table, key, isComplete);
  const encoder = new Encoder();
  encoder.writeBytes(utf8ToBytes(`${table.name}\0`));
  for (const [index, type] of table.key.slice(0, parts.length).entries()) {
    const bytes = encodeKeyPart(type, parts[index]);
    if (type === "string" && abi?.hashed_tables?.includes(table.name))
      encoder.writeBytes(sha256(concatBytes(encoder.getBytes(), bytes)).subarray(0, KEY_DIGEST_BYTES));
    encoder.writeBytes(bytes);
  }
  return encoder.getBytes();
}

function encodeKeyPart(type: AbiType, part: unknown): Uint8Array {
  if (type === "name" || type === "string") {
    // Escaping the bytes 0 and 1 keeps the order and lets a zero byte end the part.
    return utf8ToBytes(`${(part as string).replaceAll("\x01", "\x01\x02").replaceAll("\0", "\x01\x01")}\0`);
  }
  const bytes = encodeValue(type, part);
  if (typeof type !== "string" || type === "bool") return bytes;
  const signMask = INTEGER_LAYOUTS[type as IntegerType].isSigned ? 0x80 : 0;
  return bytes.reverse().map((byte, index) => (index === 0 ? byte ^ signMask : byte));
}

class Encoder {
  #buffer = new Uint8Array(64);
  #view = new DataView(this.#buffer.buffer);
  #length = 0;

  getBytes(): Uint8Array {
    return this.#buffer.slice(0, this.#length);
  }

  /** `value` must be a result of `parseValue` for `type`. */
  writeValue(type: AbiType, value: unknown): void {
    if (type === "unit") return;
    if (type === "bool") {
      this.#writeInteger("u8", Number(value));
    } else if (type === "string" || type === "name") {
      const bytes = utf8ToBytes(value as string);
      this.#writeInteger(type === "name" ? "u8" : "u32", bytes.length);
      this.writeBytes(bytes);
    } else if (typeof type === "string") {
      this.#writeInteger(type, value as number | bigint);
    } else if ("option" in type) {
      this.writeValue("bool", value !== null);
      if (value !== null) this.writeValue(type.option, value);
    } else if ("struct" in type) {
      for (const field of type.struct.fields)
        this.writeValue(field.type, (value as Record<string, unknown>)[field.name]);
    } else if ("enum" in type) {
      const tag = findVariantIndex(type.enum.variants, value);
      const variant = type.enum.variants[tag];
      this.#writeInteger("u8", tag);
      if (typeof variant === "object")
        this.writeValue(variant.type, (value as Record<string, unknown>)[variant.name]);
    } else if ("tuple" in type) {
      for (const [index, element] of type.tuple.entries())
        this.writeValue(element, (value as unknown[])[index]);
    } else {
      const elements = value as unknown[] | Uint8Array;
      if ("list" in type) this.#writeInteger("u32", elements.length);
      if (elements instanceof Uint8Array) this.writeBytes(elements);
      else for (const element of elements) this.writeValue(getElementType(type), element);
    }
  }

  writeBytes(bytes: Uint8Array): void {
    this.#reserveBytes(bytes.length);
    this.#buffer.set(bytes, this.#length);
    this.#length += bytes.length;
  }

  #writeInteger(type: IntegerType, value: number | bigint): void {
    const { byteCount } = INTEGER_LAYOUTS[type];
    // A narrower integer is written as 8 bytes, and the next value overwrites the excess.
    this.#reserveBytes(Math.max(8, byteCount));
    const integer = BigInt(value);
    this.#view.setBigUint64(this.#length, integer, true);
    if (byteCount > 8) this.#view.setBigUint64(this.#length + 8, integer >> 64n, true);
    this.#length += byteCount;
  }

  #reserveBytes(byteCount: number): void {
    if (this.#length + byteCount <= this.#buffer.length) return;
    const buffer = new Uint8Array(2 * (this.#length + byteCount));
    buffer.set(this.#buffer);
    this.#buffer = buffer;
    this.#view = new DataView(buffer.buffer);
  }
}
