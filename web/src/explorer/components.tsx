import { formatJson, type Receipt } from "@meterchain/client";
import { type ComponentChildren, Fragment } from "preact";
import { useCallback, useState } from "preact/hooks";

import { QueryResult } from "../common/components.js";
import { formatMicroseconds } from "../common/format.js";
import { useQuery } from "../common/query.js";

export const PAGE_SIZE = 25;
export const REFRESH_INTERVAL_MS = 2_000;

export function Link({
  to,
  id,
  label,
}: {
  to: "accounts" | "blocks" | "contracts" | "transactions";
  id: string | number;
  label?: ComponentChildren;
}) {
  return <a href={`#/${to}/${encodeURIComponent(id)}`}>{label ?? id}</a>;
}

export interface Column<Row> {
  title: string;
  isNumeric?: boolean;
  renderCell: (row: Row) => ComponentChildren;
}

export function Table<Row>({ columns, rows }: { columns: Column<Row>[]; rows: readonly Row[] }) {
  if (rows.length === 0) return <p class="note">None.</p>;
  const getClass = (column: Column<Row>) => (column.isNumeric ? "numeric" : undefined);
  return (
    <div class="table">
      <table>
        <thead>
          <tr>
            {columns.map((column) => (
              <th class={getClass(column)}>{column.title}</th>
            ))}
          </tr>
        </thead>
        <tbody>
          {rows.map((row) => (
            <tr>
              {columns.map((column) => (
                <td class={getClass(column)}>{column.renderCell(row)}</td>
              ))}
            </tr>
          ))}
        </tbody>
      </table>
    </div>
  );
}

interface PagedTableProps<Row, Cursor> {
  columns: Column<Row>[];
  loadPage: (cursor?: Cursor) => Promise<{ rows: Row[]; nextCursor: Cursor | undefined }>;
  refreshMs?: number;
}

export function PagedTable<Row, Cursor>({ columns, loadPage, refreshMs }: PagedTableProps<Row, Cursor>) {
  const [requestedCursors, setCursors] = useState<Cursor[]>([]);
  const load = useCallback(
    async () => ({ ...(await loadPage(requestedCursors.at(-1))), cursors: requestedCursors }),
    [loadPage, requestedCursors],
  );
  return (
    <QueryResult query={useQuery(load, refreshMs)}>
      {({ rows, cursors, nextCursor }) => (
        <>
          <Table columns={columns} rows={rows} />
          {(cursors.length > 0 || nextCursor !== undefined) && (
            <div class="controls">
              <button disabled={cursors.length === 0} onClick={() => setCursors(cursors.slice(0, -1))}>
                Previous
              </button>
              <span>Page {cursors.length + 1}</span>
              <button
                disabled={nextCursor === undefined}
                onClick={() => setCursors([...cursors, nextCursor as Cursor])}
              >
                Next
              </button>
            </div>
          )}
        </>
      )}
    </QueryResult>
  );
}

export function Details({ values }: { values: Record<string, ComponentChildren> }) {
  return (
    <dl class="details">
      {Object.entries(values).map(([label, value]) => (
        <Fragment key={label}>
          <dt>{label}</dt>
          <dd>{value}</dd>
        </Fragment>
      ))}
    </dl>
  );
}

export function JsonValue({ value, undecodedHex }: { value: unknown; undecodedHex?: string }) {
  // JSON escapes the line breaks in strings, so this joins only those of the indentation.
  return (
    <pre>
      {undecodedHex === undefined
        ? formatJson(value, 1).replace(/\n */g, " ")
        : `bytes that do not match the ABI: ${undecodedHex}`}
    </pre>
  );
}

export function OutcomeBadge({ receipt }: { receipt: Receipt }) {
  const cause = receipt.error_details?.name ?? receipt.error_code;
  return (
    <span class={`badge ${receipt.outcome}`}>{cause ? `${receipt.outcome}: ${cause}` : receipt.outcome}</span>
  );
}

export const RECEIPT_COLUMNS = {
  // An id starts with its expiry slot, so only its end distinguishes it.
  id: {
    title: "Transaction",
    renderCell: ({ id }) => <Link to="transactions" id={id} label={<code>…{id.slice(-12)}</code>} />,
  },
  sender: { title: "Sender", renderCell: ({ sender }) => <Link to="accounts" id={sender} /> },
  action: { title: "Action", renderCell: ({ contract, action }) => `${contract}.${action}` },
  outcome: { title: "Outcome", renderCell: (receipt) => <OutcomeBadge receipt={receipt} /> },
  charge: {
    title: "Charged",
    isNumeric: true,
    renderCell: (receipt) => formatMicroseconds(receipt.charged_us),
  },
} satisfies Record<string, Column<Receipt>>;
