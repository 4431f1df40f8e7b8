/** Conversion of Borsh bytes to values. */

import { hex } from "@scure/base";

import { AbiError } from "../errors.js";
import { parseValue } from "./parse.js";
import {
  type Abi,
  type AbiTable,
  type AbiType,
  type AbiValue,
  getElementType,
  INTEGER_LAYOUTS,
  type IntegerType,
} from "./schema.js";

const UTF8_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Decodes all of `bytes`, or throws an {@link AbiError}. */
export function decodeValue<const T extends AbiType>(type: T, bytes: Uint8Array): AbiValue<T> {
  const decoder = new Decoder(bytes);
  const value = decoder.readValue(type);
  decoder.checkConsumed();
  return value as AbiValue<T>;
}

/** Like {@link decodeValue} for a row of `table`, which can end before any field that has one of `defaults`. */
export function decodeRow(
  { name, value: type }: AbiTable,
  bytes: Uint8Array,
  defaults: Abi["defaults"],
): unknown {
  if (typeof type !== "object" || !("struct" in type)) return decodeValue(type, bytes);
  const decoder = new Decoder(bytes);
  const entries = type.struct.fields.map((field) => {
    const fallback =
      decoder.isAtEnd() && defaults?.find((entry) => entry.table === name && entry.field === field.name);
    return [
      field.name,
      fallback ? decodeValue(field.type, hex.decode(fallback.value_hex)) : decoder.readValue(field.type),
    ];
  });
  decoder.checkConsumed();
  return Object.fromEntries(entries);
}

/** Reads consecutive values, for the formats that no {@link AbiType} describes. */
export class Decoder {
  readonly #bytes: Uint8Array;
  readonly #view: DataView;
  #offset = 0;

  constructor(bytes: Uint8Array) {
    this.#bytes = bytes;
    this.#view = new DataView(bytes.buffer, bytes.byteOffset, bytes.length);
  }

  isAtEnd(): boolean {
    return this.#offset === this.#bytes.length;
  }

  checkConsumed(): void {
    if (!this.isAtEnd()) throw new AbiError(`expected ${this.#offset} bytes, got ${this.#bytes.length}`);
  }

  peekByte(): number | undefined {
    return this.#bytes[this.#offset];
  }

  read<const T extends AbiType>(type: T): AbiValue<T> {
    return this.readValue(type) as AbiValue<T>;
  }

  /** Reads a count, and then each item with `readItem`. */
  readList<T>(readItem: (decoder: Decoder) => T): T[] {
    const length = this.read("u32");
    this.#checkAvailable(length);
    return Array.from({ length }, () => readItem(this));
  }

  readValue(type: AbiType): unknown {
    if (type === "unit") return null;
    if (type === "bool") return this.#readVariant([false, true]);
    if (type === "string") return this.#readText("u32");
    if (type === "name") return parseValue("name", this.#readText("u8"));
    if (typeof type === "string") return this.#readInteger(type);
    if ("option" in type) return this.readValue("bool") ? this.readValue(type.option) : null;
    if ("enum" in type) {
      const variant = this.#readVariant(type.enum.variants);
      return typeof variant === "string" ? variant : { [variant.name]: this.readValue(variant.type) };
    }
    if ("tuple" in type) return type.tuple.map((element) => this.readValue(element));
    if ("struct" in type) {
      return Object.fromEntries(type.struct.fields.map((field) => [field.name, this.readValue(field.type)]));
    }
    const length = "list" in type ? Number(this.#readInteger("u32")) : type.array.length;
    const element = getElementType(type);
    if (element === "u8") return new Uint8Array(this.readBytes(length));
    // Every element occupies at least one byte, which bounds the allocation.
    this.#checkAvailable(length);
    return Array.from({ length }, () => this.readValue(element));
  }

  #readInteger(type: IntegerType): number | bigint {
    const { byteCount, isSigned } = INTEGER_LAYOUTS[type];
    this.#checkAvailable(byteCount);
    const [view, offset] = [this.#view, this.#offset];
    this.#offset += byteCount;
    if (byteCount === 1) return isSigned ? view.getInt8(offset) : view.getUint8(offset);
    if (byteCount === 2) return isSigned ? view.getInt16(offset, true) : view.getUint16(offset, true);
    if (byteCount === 4) return isSigned ? view.getInt32(offset, true) : view.getUint32(offset, true);
    const highOffset = offset + byteCount - 8;
    const highWord = isSigned ? view.getBigInt64(highOffset, true) : view.getBigUint64(highOffset, true);
    return byteCount === 8 ? highWord : (highWord << 64n) | view.getBigUint64(offset, true);
  }

  #readVariant<Variant>(variants: readonly Variant[]): Variant {
    const tag = Number(this.#readInteger("u8"));
    const variant = variants[tag];
    if (variant === undefined) throw new AbiError(`expected a tag below ${variants.length}, got ${tag}`);
    return variant;
  }

  #readText(lengthType: IntegerType): string {
    const bytes = this.readBytes(Number(this.#readInteger(lengthType)));
    try {
      return UTF8_DECODER.decode(bytes);
    } catch (cause) {
      throw new AbiError("expected UTF-8 text", { cause });
    }
  }

  readBytes(byteCount: number): Uint8Array {
    this.#checkAvailable(byteCount);
    this.#offset += byteCount;
    return this.#bytes.subarray(this.#offset - byteCount, this.#offset);
  }

  #checkAvailable(byteCount: number): void {
    if (this.#offset + byteCount > this.#bytes.length) {
      throw new AbiError(`expected at least ${this.#offset + byteCount} bytes, got ${this.#bytes.length}`);
    }
  }
}
