/** Reads the calls that a contract has scheduled. */

import { getContractPath } from "./deployments.js";
import type { Json, ScheduledCallPage } from "./models.js";
import type { Transport } from "./transport.js";

export async function requestScheduledCalls(
  transport: Transport,
  contract: string,
  query: { action?: string; key?: string; cursor?: string; limit?: number },
): Promise<ScheduledCallPage> {
  const path = `${getContractPath(contract)}/scheduled-calls`;
  const page = await transport.requestAnyNode<Json<ScheduledCallPage>>({ path, query });
  const calls = page.calls.map((call) => ({
    ...call,
    key: BigInt(call.key),
    due_slot: BigInt(call.due_slot),
  }));
  return { ...page, calls };
}
