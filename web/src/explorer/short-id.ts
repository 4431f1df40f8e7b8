/** The short form of a transaction's id: its height, an ellipsis and the end of the id. */

import type { Receipt } from "@meterchain/client";

import { client } from "../common/client.js";

/** An id starts with its expiry slot, so only its end distinguishes it. */
const SUFFIX_LENGTH = 12;
const MAX_DISPLAYED_ID_COUNT = 10_000;

/** A node finds only whole ids, so a fragment without a height is matched against those that this page has displayed. */
const displayedIds = new Set<string>();

export function formatShortId({ id, height }: Pick<Receipt, "id" | "height">): string {
  if (displayedIds.size >= MAX_DISPLAYED_ID_COUNT) displayedIds.clear();
  displayedIds.add(id);
  return `${height}…${id.slice(-SUFFIX_LENGTH)}`;
}

/** Splits lowercase `text` at its ellipsis, which may be typed as dots. */
function splitShortId(text: string): [string, string] | undefined {
  const match = /^([0-9a-f]*) *(?:…|\.{2,}) *([0-9a-f]*)$/.exec(text);
  return match ? [match[1] ?? "", match[2] ?? ""] : undefined;
}

export function isShortId(text: string): boolean {
  return (
    splitShortId(text) !== undefined || (text.length >= SUFFIX_LENGTH && findDisplayedId(text) !== undefined)
  );
}

export function matchesShortId({ id, height }: Pick<Receipt, "id" | "height">, text: string): boolean {
  const [start, end] = splitShortId(text) ?? [];
  if (end === undefined) return /^[0-9a-f]{8,}$/.test(text) && id.includes(text);
  return id.endsWith(end) && (start === String(height) || id.startsWith(start ?? ""));
}

function findDisplayedId(text: string): string | undefined {
  const ids = [...displayedIds].filter((id) => matchesShortId({ id, height: NaN }, text));
  return ids.length === 1 ? ids[0] : undefined;
}

/** Returns the whole id that `text` stands for, if exactly one is found. */
export async function resolveShortId(text: string): Promise<string | undefined> {
  const displayedId = findDisplayedId(text);
  const [start = ""] = splitShortId(text) ?? [];
  if (displayedId !== undefined || !/^[1-9]\d*$/.test(start)) return displayedId;
  // `getBlock` would wait for a future block.
  if (Number(start) > (await client.getStatus()).final_height) return undefined;
  const matches = (await client.getBlock(Number(start))).transactions.filter((receipt) =>
    matchesShortId(receipt, text),
  );
  return matches.length === 1 ? matches[0]?.id : undefined;
}
