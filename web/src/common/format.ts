const INTEGER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 });

export function formatInteger(value: number | bigint): string {
  return INTEGER_FORMAT.format(value);
}

export function formatMicroseconds(value: number | bigint): string {
  return `${formatInteger(value)}\u00a0µs`;
}

export function formatTime(timeUs: number): string {
  const date = new Date(timeUs / 1_000);
  // A session key's `expiry_slot` can exceed the range of `Date`.
  if (Number.isNaN(date.getTime())) return "the far future";
  return date.toISOString().replace("T", " ").replace("Z", " UTC");
}

export function formatError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}
