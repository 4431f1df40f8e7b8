import { getNextSettlementId, listTickets, type Receipt, type Ticket } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger } from "../common/format.js";
import { useQuery } from "../common/query.js";
import {
  type Column,
  Details,
  JsonValue,
  Link,
  OutcomeBadge,
  REFRESH_INTERVAL_MS,
  Table,
} from "./components.js";

const TICKET_COLUMNS: Column<Ticket>[] = [
  { title: "Action", renderCell: ({ contract, action }) => `${contract}.${action}` },
  { title: "Arguments", renderCell: ({ args }) => <JsonValue value={args} /> },
  { title: "Prepaid fuel", renderCell: ({ max_fuel }) => formatInteger(BigInt(max_fuel)) },
  { title: "Settlement", renderCell: ({ id }) => <Settlement ticketId={id} /> },
];

async function findSettlement(id: string): Promise<Receipt | null> {
  const result = await client.getTransaction(id);
  if (result.status === "expired") return findSettlement(getNextSettlementId(id));
  return result.status === "final" ? result.receipt : null;
}

function Settlement({ ticketId }: { ticketId: string }) {
  const query = useQuery(
    useCallback(() => findSettlement(ticketId), [ticketId]),
    REFRESH_INTERVAL_MS,
  );
  return (
    <QueryResult query={query}>
      {(receipt) =>
        receipt ? (
          <>
            <OutcomeBadge receipt={receipt} /> <Link to="transactions" id={receipt.id} />
          </>
        ) : (
          "Pending"
        )
      }
    </QueryResult>
  );
}

function describeDrawEntry({ contract, sponsor, error_code }: Receipt): string {
  if (contract === "system")
    return sponsor
      ? "The previous settlement overflowed and wrote nothing. This entry keeps its ticket for a retry."
      : "The leader recorded the producers' threshold signature, which seeds the tickets of that block.";
  return sponsor && error_code
    ? "This attempt to settle a ticket failed. The chain retries it with the same random bytes until it executes."
    : "The chain ran this action to settle a ticket. The transaction that committed the ticket paid for it.";
}

/** Shows the tickets that a transaction has committed, or the seed of an entry that the chain has made. */
export function ReceiptTickets({ receipt }: { receipt: Receipt }) {
  const tickets = listTickets(receipt);
  if (receipt.draw)
    return (
      <Panel title="Deferred draw">
        <Details values={{ Seed: <code>{receipt.draw.seed}</code> }} />
        <p class="note">{describeDrawEntry(receipt)}</p>
      </Panel>
    );
  return (
    tickets.length > 0 && (
      <Panel title="Tickets">
        <Table columns={TICKET_COLUMNS} rows={tickets} />
      </Panel>
    )
  );
}
