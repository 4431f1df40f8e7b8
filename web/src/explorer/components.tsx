import { type ChainInfo, formatJson, listCalls, type NodeStatus, type Receipt } from "@meterchain/client";
import { type ComponentChildren, Fragment } from "preact";
import { useCallback, useState } from "preact/hooks";

import { QueryResult } from "../common/components.js";
import { formatMicroseconds } from "../common/format.js";
import { omitOutdated, type Query, useQuery } from "../common/query.js";
import { updateParameters, useRoute } from "./route.js";
import { formatShortId } from "./short-id.js";

export const PAGE_SIZE = 25;
export const REFRESH_INTERVAL_MS = 2_000;

export interface PageProps {
  id: string;
  chain: ChainInfo;
  status: Query<NodeStatus>;
}

export function Link({
  to,
  id,
  label,
}: {
  to: "accounts" | "blocks" | "calls" | "contracts" | "transactions";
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

/** While a link in it has the focus, the table keeps its rows, so that Enter opens the row that was selected. */
export function Table<Row>({ columns, rows: latestRows }: { columns: Column<Row>[]; rows: readonly Row[] }) {
  const [focusedRows, setFocusedRows] = useState<readonly Row[]>();
  const rows = focusedRows ?? latestRows;
  function handleFocusOut({ currentTarget, relatedTarget }: FocusEvent) {
    // When the whole window loses the focus, the link stays the active element.
    const nextElement = (relatedTarget as Node | null) ?? document.activeElement;
    if (!(currentTarget as Element).contains(nextElement)) setFocusedRows(undefined);
  }
  if (rows.length === 0) return <p class="note">None.</p>;
  const getClass = (column: Column<Row>) => (column.isNumeric ? "numeric" : undefined);
  return (
    <div class="table">
      <table onFocusIn={() => setFocusedRows(rows)} onFocusOut={handleFocusOut}>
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
      {rows !== latestRows && <p class="note">Paused while a row has the focus.</p>}
    </div>
  );
}

interface PagedTableProps<Row> {
  columns: Column<Row>[];
  loadPage: (
    cursor: string | undefined,
    signal: AbortSignal,
  ) => Promise<{ rows: Row[]; nextCursor: string | undefined; note?: ComponentChildren }>;
  refreshMs?: number;
}

/** The URL has the cursors of the latest pages, up to this many, so that Previous works after a reload. */
const MAX_STORED_CURSOR_COUNT = 20;

/** The changes to the URL's parameters that return a `PagedTable` to its first page. */
export const FIRST_PAGE = { page: "", after: "" };

export function PagedTable<Row>({ columns, loadPage, refreshMs }: PagedTableProps<Row>) {
  const { parameters } = useRoute();
  const position = JSON.stringify([Number(parameters.get("page")) || 1, ...parameters.getAll("after")]);
  const load = useCallback(
    async (signal: AbortSignal) => {
      const [pageNumber, ...cursors] = JSON.parse(position) as [number, ...string[]];
      return { ...(await loadPage(cursors.at(-1), signal)), pageNumber, cursors, loadPage };
    },
    [loadPage, position],
  );
  const query = useQuery(load, refreshMs);
  function showPage(pageNumber: number, cursors: string[]) {
    updateParameters(
      cursors.length > 0
        ? { page: String(pageNumber), after: cursors.slice(-MAX_STORED_CURSOR_COUNT) }
        : FIRST_PAGE,
    );
  }
  return (
    // Another page of the same search stays, so that its buttons keep the focus.
    <QueryResult query={query.data?.loadPage === loadPage ? query : omitOutdated(query)}>
      {({ rows, pageNumber, cursors, nextCursor, note }) => (
        <>
          <Table key={cursors.at(-1)} columns={columns} rows={rows} />
          {note}
          {(cursors.length > 0 || nextCursor !== undefined) && (
            <div class="controls">
              <button
                disabled={cursors.length === 0}
                onClick={() => showPage(pageNumber - 1, cursors.slice(0, -1))}
              >
                {cursors.length === 1 && pageNumber > 2 ? "First" : "Previous"}
              </button>
              <span>Page {pageNumber}</span>
              <button
                disabled={nextCursor === undefined}
                onClick={() => showPage(pageNumber + 1, [...cursors, nextCursor ?? ""])}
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

/** A text field whose value is the URL parameter `name`. */
export function FilterInput({
  name,
  label,
  placeholder,
}: {
  name: string;
  label: string;
  placeholder: string;
}) {
  return (
    <div class="controls">
      <input
        aria-label={label}
        placeholder={placeholder}
        size={26}
        autocapitalize="none"
        value={useRoute().parameters.get(name) ?? ""}
        onInput={(event) =>
          updateParameters({ [name]: event.currentTarget.value, ...FIRST_PAGE }, { isTyping: true })
        }
      />
    </div>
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

/** Returns the name of the contract's error, or else the error code. */
export function describeCause({
  error_code,
  error_details,
}: {
  error_code: string | null;
  error_details?: object;
}) {
  return (error_details as Receipt["error_details"])?.name ?? error_code;
}

export function OutcomeBadge({ receipt }: { receipt: Receipt }) {
  const cause = describeCause(receipt);
  const failedCallCount = receipt.failed_calls?.length ?? 0;
  return (
    <>
      <span class={`badge ${failedCallCount > 0 ? "" : receipt.outcome}`}>
        {cause ? `${receipt.outcome}: ${cause}` : receipt.outcome}
      </span>
      {failedCallCount > 0 && (
        <>
          {" "}
          <span class="badge failed">failed calls: {failedCallCount}</span>
        </>
      )}
    </>
  );
}

export function formatCalls(receipt: Receipt): string {
  return listCalls(receipt)
    .map(({ contract, action }) => `${contract}.${action}`)
    .join(" + ");
}

export const RECEIPT_COLUMNS = {
  id: {
    title: "Transaction",
    renderCell: (receipt) => (
      <Link to="transactions" id={receipt.id} label={<code>{formatShortId(receipt)}</code>} />
    ),
  },
  sender: { title: "Sender", renderCell: ({ sender }) => <Link to="accounts" id={sender} /> },
  action: { title: "Action", renderCell: formatCalls },
  outcome: { title: "Outcome", renderCell: (receipt) => <OutcomeBadge receipt={receipt} /> },
  charge: {
    title: "Charged",
    isNumeric: true,
    renderCell: ({ charged_us, sponsor }) => (
      <>
        {formatMicroseconds(charged_us)}
        {sponsor && (
          <>
            {" "}
            to <Link to="accounts" id={sponsor} />
          </>
        )}
      </>
    ),
  },
} satisfies Record<string, Column<Receipt>>;
