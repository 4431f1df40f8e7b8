/** Receipts in which a node has sent bytes in hex. */

import { listCalls } from "./calls.js";
import type { Client } from "./client.js";
import { MeterchainError } from "./errors.js";
import type { Receipt } from "./models.js";

export function hasHexField(receipt: Receipt): boolean {
  return (
    listCalls(receipt).some(
      ({ args_hex, return_value_hex }) => (args_hex ?? return_value_hex) !== undefined,
    ) || receipt.events.some(({ data_hex }) => data_hex !== undefined)
  );
}

/** Reads `receipt` by itself, so that only bytes which do not match the ABI stay in hex. */
export async function reloadReceipt<T extends Receipt>(client: Client, receipt: T): Promise<T> {
  const result = await client.getTransaction(receipt.id);
  if (result.status !== "final")
    throw new MeterchainError(
      "branch_abandoned",
      `transaction ${receipt.id} was final, and is ${result.status}`,
    );
  const fields = { ...receipt };
  delete fields.args_hex;
  delete fields.return_value_hex;
  return { ...fields, ...result.receipt };
}
