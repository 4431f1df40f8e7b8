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
    // A node without this route runs no protocol version that has owed calls.
    if (!(error instanceof ApiError && error.code === "not_found")) throw error;
  }
  return calls;
}
