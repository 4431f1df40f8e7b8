/** Lets a client that has an earlier ABI read the rows of a table to which fields were appended. */

import type { Abi, AbiField, AbiTable } from "./schema.js";

function getFields({ value }: AbiTable): readonly AbiField[] {
  return typeof value === "object" && "struct" in value ? value.struct.fields : [];
}

/** Returns `deployed` without the fields that follow those of `expected`, if all of them have defaults. */
export function removeAppendedFields(abi: Abi, deployed: AbiTable, expected: AbiTable): AbiTable {
  if (typeof deployed.value !== "object" || !("struct" in deployed.value)) return deployed;
  const { name, fields } = deployed.value.struct;
  const fieldCount = getFields(expected).length;
  const hasDefault = (field: AbiField) =>
    abi.defaults?.some((entry) => entry.table === deployed.name && entry.field === field.name);
  if (!fields.slice(fieldCount).every(hasDefault)) return deployed;
  return { ...deployed, value: { struct: { name, fields: fields.slice(0, fieldCount) } } };
}

/** Returns `row` with only the fields of `expected`, if it has all of those. The order of its properties means nothing. */
export function removeAppendedValues(row: unknown, expected: AbiTable): unknown {
  const fields = getFields(expected);
  if (fields.length === 0 || typeof row !== "object" || row === null) return row;
  const entries = Object.entries(row).filter(([key]) => fields.some(({ name }) => name === key));
  return entries.length === fields.length ? Object.fromEntries(entries) : row;
}

/** A node's ABI is not proven, so `deployed` gives only the defaults of the fields that `table` lacks. */
export function mergeDefaults(trusted: Abi, deployed: Abi, table: AbiTable): NonNullable<Abi["defaults"]> {
  const isAppended = (field: string) => getFields(table).every(({ name }) => name !== field);
  return [...(trusted.defaults ?? []), ...(deployed.defaults ?? []).filter(({ field }) => isAppended(field))];
}

/** Returns `deployed` with the rows and the defaults that `expected` has for its tables. */
export function adoptRowTypes<A extends Abi>(deployed: A, expected: A): A {
  const findTable = (name: string) => expected.tables.find((table) => table.name === name);
  const otherDefaults = (deployed.defaults ?? []).filter(({ table }) => !findTable(table));
  const defaults = [...(expected.defaults ?? []), ...otherDefaults];
  const tables = deployed.tables.map((table) => findTable(table.name) ?? table);
  return { ...deployed, tables, ...(deployed.defaults && { defaults }) };
}
