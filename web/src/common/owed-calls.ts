import { ApiError, type OwedCall } from "@meterchain/client";

import { client } from "./client.js";

/** Returns the first `limit` owed calls that match `filter`. */
export async function loadOwedCalls(
  filter: { debtor?: string; sender?: string },
  limit: number,
): Promise<OwedCall[]> {
  const calls = [];
  try {
    for await (const call of client.listOwedCalls(filter)) if (calls.push(call) >= limit) break;
  } catch (error) {
    // The calls that no node can describe are reported once the others are paid.
    if (!(error instanceof ApiError && error.code === "history_unavailable" && calls.length > 0)) throw error;
  }
  return calls;
}
