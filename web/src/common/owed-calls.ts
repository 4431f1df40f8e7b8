import type { OwedCall } from "@meterchain/client";

import { client } from "./client.js";

/** Returns the first `limit` owed calls that match `filter`. */
export async function loadOwedCalls(
  filter: { debtor?: string; sender?: string },
  limit: number,
): Promise<OwedCall[]> {
  const calls = [];
  for await (const call of client.listOwedCalls(filter)) if (calls.push(call) >= limit) break;
  return calls;
}
