import type { Receipt } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatMicroseconds, formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import {
  describeCause,
  formatCalls,
  Details,
  FilterInput,
  Link,
  PAGE_SIZE,
  PagedTable,
  RECEIPT_COLUMNS,
} from "./components.js";
import { useRoute } from "./route.js";
import { matchesShortId } from "./short-id.js";

async function loadBlock(id: string) {
  // `getBlock` would wait for a future block.
  const { final_height } = await client.getStatus();
  if (!/^\d+$/.test(id) || Number(id) > final_height)
    throw new Error(`expected a height from 0 to ${final_height}, got ${id}`);
  return client.getBlock(Number(id));
}

export function BlockPage({ id }: { id: string }) {
  return (
    <QueryResult query={useQuery(useCallback(() => loadBlock(id), [id]))}>
      {(block) => (
        <>
          <h1>Block {formatInteger(block.height)}</h1>
          <Panel title="Header">
            <Details
              values={{
                Time: formatTime(block.time_us),
                Producer: `${block.producer}, in epoch ${block.epoch}, view ${block.view}, slot ${block.slot}`,
                Transactions: `${formatInteger(block.transaction_count)}, charged ${formatMicroseconds(block.charged_us)}`,
                Id: <code>{block.id}</code>,
                Parent:
                  block.height > 0 ? (
                    <Link to="blocks" id={block.height - 1} label={<code>{block.parent_id}</code>} />
                  ) : (
                    "None"
                  ),
                "State root": <code>{block.state_root}</code>,
                Seed: <code>{block.seed}</code>,
              }}
            />
          </Panel>
          <ReceiptList receipts={block.transactions} />
        </>
      )}
    </QueryResult>
  );
}

/** Returns whether each word of `filter` is in a column of the receipt's row. */
function matchesFilter(receipt: Receipt, filter: string): boolean {
  const { sender, outcome, sponsor = "" } = receipt;
  const text = `${sender} ${formatCalls(receipt)} ${outcome}: ${describeCause(receipt) ?? ""} ${sponsor} ${receipt.failed_calls ? "failed calls:" : ""}`;
  return filter
    .split(/\s+/)
    .every((word) => text.includes(word) || matchesShortId(receipt, word.replace(/^0x/, "")));
}

function ReceiptList({ receipts }: { receipts: Receipt[] }) {
  const filter = (useRoute().parameters.get("filter") ?? "").trim().toLowerCase();
  const loadPage = useCallback(
    (cursor?: string) => {
      const offset = Number(cursor ?? 0);
      const matches = receipts.filter((receipt) => matchesFilter(receipt, filter));
      const end = offset + PAGE_SIZE;
      return Promise.resolve({
        rows: matches.slice(offset, end),
        nextCursor: end < matches.length ? String(end) : undefined,
      });
    },
    [receipts, filter],
  );
  return (
    <Panel title="Transactions">
      <FilterInput name="filter" label="Filter" placeholder="Id, sender, action or outcome" />
      <PagedTable columns={Object.values(RECEIPT_COLUMNS)} loadPage={loadPage} />
    </Panel>
  );
}
