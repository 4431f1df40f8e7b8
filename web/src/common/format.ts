import { ApiError, MeterchainError } from "@meterchain/client";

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

/** Formats a time of the chain in the device's time zone. */
export function formatLocalTime(timeUs: number): string {
  return new Date(timeUs / 1_000).toLocaleString("en-US", {
    weekday: "long",
    hour: "numeric",
    minute: "2-digit",
    timeZoneName: "short",
  });
}

export function formatDuration(durationMs: number): string {
  const seconds = durationMs / 1_000;
  const [count, unit] =
    seconds < 90
      ? [seconds, "second"]
      : seconds < 90 * 60
        ? [seconds / 60, "minute"]
        : [seconds / 3_600, "hour"];
  return new Intl.NumberFormat("en-US", { style: "unit", unit, unitDisplay: "long" }).format(
    Math.max(1, Math.round(count)),
  );
}

const CONNECTION_MESSAGES = new Map([
  ["unreachable", "The node is not answering. Check your connection."],
  ["not_ready", "The node is catching up with the chain."],
  ["node_behind", "The node is catching up with the chain."],
  ["node_stale", "The node is not receiving new blocks."],
  ["overloaded", "The node is busy."],
  ["rate_limited", "The node is busy."],
]);

/** Describes `error` if it is about the node and passes by itself. */
export function describeConnectionError(error: unknown): string | undefined {
  // The sign-up service answers `not_ready` for nodes that are down.
  if (error instanceof ApiError && error.details.is_unreachable)
    return CONNECTION_MESSAGES.get("unreachable");
  return error instanceof MeterchainError ? CONNECTION_MESSAGES.get(error.code) : undefined;
}

/** Describes the failure of a query, which the page repeats by itself. */
export function formatError(error: unknown): string {
  const connectionMessage = describeConnectionError(error);
  if (connectionMessage) return `${connectionMessage} This page keeps trying.`;
  if (error instanceof MeterchainError && error.code === "wrong_chain")
    return "This address now serves another chain. Reload the page.";
  return error instanceof Error ? error.message : String(error);
}
