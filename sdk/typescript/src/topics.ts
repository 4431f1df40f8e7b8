import { hex } from "@scure/base";

import { checkRange } from "./ranges.js";

/** The value of an event's topic field, or of one element of it. */
export type TopicValue = string | number | bigint | boolean | Uint8Array;

/** Returns the text by which nodes index `value`; see `docs/reference/abi.md`. */
export function formatTopic(value: TopicValue | undefined): string | undefined {
  if (typeof value === "number") checkRange("integer", { topic: value });
  return value instanceof Uint8Array ? hex.encode(value) : value?.toString();
}
