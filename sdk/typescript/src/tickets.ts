/** Waits for the settlements of deferred draws. */

import { MeterchainError } from "./errors.js";
import type { Receipt, TransactionResult } from "./models.js";
import type { Transport } from "./transport.js";

/** A settlement that is later than its id's expiry has the id with an expiry this many slots later. */
const LIFETIME_SLOTS = 600n;
const EXPIRY_HEX_LENGTH = 16;

/** A call that the chain runs once, with random bytes that nobody knew when it was committed. */
export interface Ticket {
  /** Also the id of the settlement, unless that is over 5 minutes late. */
  id: string;
  contract: string;
  action: string;
  args: unknown;
  max_fuel: string;
}

export interface SettlementOptions {
  /** Ends the wait, which is otherwise unlimited. It does not affect the ticket. */
  signal?: AbortSignal | undefined;
}

/** Returns the tickets that the transaction of `receipt` has committed, in order. */
export function listTickets({ events }: Pick<Receipt, "events">): Ticket[] {
  return events
    .filter(({ contract, name }) => contract === "system" && name === "ticket")
    .map(({ data }) => data as Ticket);
}

/** Returns the id that the settlement of a ticket has once `id` has expired. */
export function getNextSettlementId(id: string): string {
  const expirySlot = BigInt(`0x${id.slice(0, EXPIRY_HEX_LENGTH)}`) + LIFETIME_SLOTS;
  return expirySlot.toString(16).padStart(EXPIRY_HEX_LENGTH, "0") + id.slice(EXPIRY_HEX_LENGTH);
}

/** Repeats a request through an outage. */
export type RequestRunner = <T>(request: () => Promise<T>) => Promise<T>;

/** Returns the final receipt that settles `ticket` of the transaction `commitId`, whatever its outcome. */
export async function waitForTicket(
  transport: Transport,
  retryRequest: RequestRunner,
  commitId: string,
  ticket: Ticket,
  { signal }: SettlementOptions,
): Promise<Receipt> {
  const readResult = (id: string, waitMs: number) =>
    retryRequest(() =>
      transport.requestAnyNode<TransactionResult>(
        { path: `v1/transactions/${id}`, query: { wait: "final", timeout_ms: waitMs }, signal },
        { isImmutable: ({ status }) => status === "final" || status === "expired" },
      ),
    );
  for (let id = ticket.id; ;) {
    const result = await readResult(id, Math.floor(transport.responseTimeoutMs / 2));
    if (result.status === "final") {
      await transport.acceptBlock(result.receipt);
      return result.receipt;
    }
    if (result.status !== "expired") continue;
    if ((await readResult(commitId, 0)).status === "expired")
      throw new MeterchainError("branch_abandoned", `a recovery has abandoned transaction ${commitId}`);
    id = getNextSettlementId(id);
  }
}
