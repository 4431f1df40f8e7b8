/** Checks a caller's value or a node's JSON against an ABI type, and converts it to the decoded form. */

import { hex } from "@scure/base";

import { AbiError } from "../errors.js";
import {
  type AbiField,
  type AbiType,
  type AbiValue,
  type AbiVariant,
  findVariantIndex,
  getElementType,
  INTEGER_LAYOUTS,
  type IntegerType,
  type SequenceType,
} from "./schema.js";

const MAX_QUOTED_LENGTH = 80;

export function isName(value: unknown): value is string {
  return typeof value === "string" && /^[a-z0-9][a-z0-9_.-]{0,31}$/.test(value);
}

/** Like `JSON.stringify`, but writes a `bigint` as a decimal string and bytes as hex, as the HTTP API does. */
export function formatJson(value: unknown, indentation?: number): string {
  const replaceValue = (_: string, part: unknown) =>
    typeof part === "bigint" ? part.toString() : part instanceof Uint8Array ? hex.encode(part) : part;
  return JSON.stringify(value, replaceValue, indentation);
}

/** Returns `value` in its decoded form. `path` names it in the message of an {@link AbiError}. */
export function parseValue<const T extends AbiType>(type: T, value: unknown, path = "value"): AbiValue<T> {
  return parseUntyped(type, value, path) as AbiValue<T>;
}

function parseUntyped(type: AbiType, value: unknown, path: string): unknown {
  switch (type) {
    case "unit":
      return value === null ? null : throwMismatch(path, "null", value);
    case "bool":
      return typeof value === "boolean" ? value : throwMismatch(path, "true or false", value);
    case "string":
      // UTF-8 cannot represent an unpaired surrogate.
      return typeof value === "string" && !/\p{Surrogate}/u.test(value)
        ? value
        : throwMismatch(path, "a well-formed string", value);
    case "name":
      return isName(value)
        ? value
        : throwMismatch(path, "a name of 1 to 32 characters from a-z, 0-9, '_', '-' and '.'", value);
  }
  if (typeof type === "string") return parseInteger(type, value, path);
  if ("option" in type)
    return value === null || value === undefined ? null : parseUntyped(type.option, value, path);
  if ("struct" in type) return parseFields(type.struct.fields, value, path);
  if ("enum" in type) return parseVariant(type.enum.variants, value, path);
  if ("tuple" in type) {
    if (!Array.isArray(value) || value.length !== type.tuple.length)
      throwMismatch(path, `an array of ${type.tuple.length} elements`, value);
    return type.tuple.map((element, index) => parseUntyped(element, value[index], `${path}[${index}]`));
  }
  return parseSequence(type, value, path);
}

function parseVariant(variants: readonly AbiVariant[], value: unknown, path: string): unknown {
  const variant = variants[findVariantIndex(variants, value)];
  if (variant === undefined) {
    const forms = variants.map((other) => (typeof other === "string" ? other : `{${other.name}: ...}`));
    throwMismatch(path, `one of ${forms.join(", ")}`, value);
  }
  return typeof variant === "string" ? variant : parseFields([variant], value, path);
}

function parseInteger(type: IntegerType, value: unknown, path: string): number | bigint {
  const { byteCount, minimum, maximum } = INTEGER_LAYOUTS[type];
  if (Number.isInteger(value) && !Number.isSafeInteger(value)) {
    throwMismatch(path, "a bigint, because a number of this size is not exact", value);
  }
  const isInteger =
    typeof value === "bigint" ||
    Number.isInteger(value) ||
    (typeof value === "string" && /^-?\d{1,39}$/.test(value));
  const integer = isInteger ? BigInt(value as bigint | number | string) : null;
  if (integer === null || integer < minimum || integer > maximum) {
    throwMismatch(path, `an integer from ${minimum} to ${maximum}`, value);
  }
  return byteCount < 8 ? Number(integer) : integer;
}

function parseFields(fields: readonly AbiField[], value: unknown, path: string): Record<string, unknown> {
  const describeObject = () => `an object with the fields {${fields.map(({ name }) => name).join(", ")}}`;
  if (typeof value !== "object" || value === null || Array.isArray(value))
    throwMismatch(path, describeObject(), value);
  const properties = new Map<string, unknown>(Object.entries(value));
  for (const key of properties.keys()) {
    if (!fields.some(({ name }) => name === key)) throwMismatch(path, describeObject(), key);
  }
  return Object.fromEntries(
    fields.map(({ name, type }) => [name, parseUntyped(type, properties.get(name), `${path}.${name}`)]),
  );
}

function parseSequence(type: SequenceType, value: unknown, path: string): unknown[] | Uint8Array {
  const element = getElementType(type);
  const sequence = element === "u8" ? parseBytes(value, path) : parseElements(element, value, path);
  if ("array" in type && sequence.length !== type.array.length) {
    throwMismatch(path, `a length of ${type.array.length}`, sequence.length);
  }
  return sequence;
}

function parseElements(element: AbiType, value: unknown, path: string): unknown[] {
  if (!Array.isArray(value)) throwMismatch(path, "an array", value);
  return Array.from(value, (item, index) => parseUntyped(element, item, `${path}[${index}]`));
}

function parseBytes(value: unknown, path: string): Uint8Array {
  // The copy drops a Node.js `Buffer`'s own JSON form.
  if (value instanceof Uint8Array) return new Uint8Array(value);
  if (Array.isArray(value)) return Uint8Array.from(parseElements("u8", value, path), Number);
  if (typeof value === "string" && value.length % 2 === 0 && !/[^0-9a-f]/i.test(value))
    return hex.decode(value);
  throwMismatch(path, "a Uint8Array or a hex string", value);
}

function throwMismatch(path: string, expected: string, value: unknown): never {
  const actual = ["object", "string"].includes(typeof value) ? formatJson(value) : String(value);
  throw new AbiError(`${path}: expected ${expected}, got ${actual.slice(0, MAX_QUOTED_LENGTH)}`);
}
