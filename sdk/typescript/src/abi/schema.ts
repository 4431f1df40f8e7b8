/** The ABI document, and the TypeScript types that a constant ABI implies. */

import { AbiError } from "../errors.js";

type NumberType = `${"u" | "i"}${8 | 16 | 32}`;
type BigIntType = `${"u" | "i"}${64 | 128}`;
export type IntegerType = NumberType | BigIntType;

export type AbiType =
  | IntegerType
  | "unit"
  | "bool"
  | "string"
  | "name"
  | { readonly option: AbiType }
  | SequenceType
  | { readonly struct: { readonly name: string; readonly fields: readonly AbiField[] } }
  | { readonly enum: { readonly name: string; readonly variants: readonly AbiVariant[] } }
  | { readonly tuple: readonly AbiType[] };

/** The name of a variant without data, or the name and the type of the data. */
export type AbiVariant = string | AbiField;

export type SequenceType =
  { readonly list: AbiType } | { readonly array: { readonly element: AbiType; readonly length: number } };

export interface AbiField {
  readonly name: string;
  readonly type: AbiType;
}

export interface AbiTable {
  readonly name: string;
  readonly key: readonly AbiType[];
  readonly value: AbiType;
}

export interface Abi {
  readonly version: number;
  readonly actions: readonly {
    readonly name: string;
    readonly args: readonly AbiField[];
    readonly returns: AbiType;
    readonly is_view?: boolean;
  }[];
  readonly tables: readonly AbiTable[];
  readonly events: readonly { readonly name: string; readonly fields: readonly AbiField[] }[];
  readonly errors: readonly { readonly code: number; readonly name: string }[];
  /** The encoded values of the fields that a stored row can end before. */
  readonly defaults?: readonly {
    readonly table: string;
    readonly field: string;
    readonly value_hex: string;
  }[];
  /** The tables in whose keys a digest precedes each string. */
  readonly hashed_tables?: readonly string[];
  readonly indexes?: readonly {
    readonly name: string;
    readonly table: string;
    readonly identity: string;
    readonly action: string;
    readonly is_listed: boolean;
  }[];
}

/** The decoded form of the ABI type `T`; `unknown` if `T` is not known at compile time. */
export type AbiValue<T, WideInteger = bigint> = AbiType extends T
  ? unknown
  : T extends keyof PrimitiveValues<WideInteger>
    ? PrimitiveValues<WideInteger>[T]
    : T extends { option: infer Inner }
      ? AbiValue<Inner, WideInteger> | null
      : T extends { list: infer Element } | { array: { element: infer Element } }
        ? SequenceValue<Element, WideInteger>
        : T extends { struct: { fields: infer Fields extends readonly AbiField[] } }
          ? AbiRecord<Fields, WideInteger>
          : T extends { enum: { variants: readonly (infer Variant)[] } }
            ? VariantValue<Variant, WideInteger>
            : T extends { tuple: infer Elements extends readonly AbiType[] }
              ? AbiTuple<Elements, WideInteger>
              : never;

type VariantValue<Variant, WideInteger> = Variant extends AbiField
  ? AbiRecord<[Variant], WideInteger>
  : Variant;

type PrimitiveValues<WideInteger> = Record<NumberType, number> &
  Record<BigIntType, WideInteger> & { unit: null; bool: boolean; string: string; name: string };

type SequenceValue<Element, WideInteger> = Element extends "u8"
  ? Uint8Array
  : AbiValue<Element, WideInteger>[];

export type AbiRecord<Fields extends readonly AbiField[], WideInteger = bigint> = {
  [Field in Fields[number] as Field["name"]]: AbiValue<Field["type"], WideInteger>;
};

export type AbiTuple<Types extends readonly AbiType[], WideInteger = bigint> = {
  -readonly [Index in keyof Types]: AbiValue<Types[Index], WideInteger>;
};

export const SECTIONS = ["actions", "tables", "events"] as const;
export type Section = (typeof SECTIONS)[number];
export type DeclaredName<A extends Abi, S extends Section> = A[S][number]["name"];
export type Declaration<A extends Abi, S extends Section, Name> = A[S][number] & { name: Name };

export function getDeclaration<S extends Section>(abi: Abi, section: S, name: string): Abi[S][number] {
  const declarations: readonly Abi[S][number][] = abi[section];
  const declaration = declarations.find((candidate) => candidate.name === name);
  if (!declaration) {
    const names = declarations.map((candidate) => candidate.name).join(", ");
    throw new AbiError(`expected one of the ${section} [${names}], got ${JSON.stringify(name)}`);
  }
  return declaration;
}

export function createStructType<const Fields extends readonly AbiField[]>(name: string, fields: Fields) {
  return { struct: { name, fields } };
}

/** Returns the tag of the variant that `value` has the form of, or -1. */
export function findVariantIndex(variants: readonly AbiVariant[], value: unknown): number {
  const keys = typeof value === "object" && value !== null ? Object.keys(value) : [];
  return variants.findIndex((variant) =>
    typeof variant === "string" ? variant === value : keys.length === 1 && keys[0] === variant.name,
  );
}

export function getElementType(type: SequenceType): AbiType {
  return "list" in type ? type.list : type.array.element;
}

function createIntegerLayout(bitCount: number, isSigned: boolean) {
  const minimum = isSigned ? -(1n << BigInt(bitCount - 1)) : 0n;
  return { byteCount: bitCount / 8, isSigned, minimum, maximum: minimum + (1n << BigInt(bitCount)) - 1n };
}

export const INTEGER_LAYOUTS = {
  u8: createIntegerLayout(8, false),
  u16: createIntegerLayout(16, false),
  u32: createIntegerLayout(32, false),
  u64: createIntegerLayout(64, false),
  u128: createIntegerLayout(128, false),
  i8: createIntegerLayout(8, true),
  i16: createIntegerLayout(16, true),
  i32: createIntegerLayout(32, true),
  i64: createIntegerLayout(64, true),
  i128: createIntegerLayout(128, true),
};
