import { type ActionTotal, type HistoryEntry, type HistoryFilter, listCalls } from "@meterchain/client";
import { useCallback, useMemo } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatMicroseconds, formatTime } from "../common/format.js";
import { omitOutdated, useQuery } from "../common/query.js";
import {
  type Column,
  FilterInput,
  PAGE_SIZE,
  PagedTable,
  RECEIPT_COLUMNS,
  REFRESH_INTERVAL_MS,
  Table,
} from "./components.js";
import { findContract } from "./find-contract.js";
import { updateParameters, useRoute } from "./route.js";

const HISTORY_COLUMNS: Column<HistoryEntry>[] = [
  RECEIPT_COLUMNS.id,
  { title: "Time", renderCell: (entry) => formatTime(entry.time_us) },
  RECEIPT_COLUMNS.sender,
  RECEIPT_COLUMNS.action,
  RECEIPT_COLUMNS.outcome,
  RECEIPT_COLUMNS.charge,
  {
    title: "Usage after",
    isNumeric: true,
    renderCell: ({ used_us_after }) => (used_us_after === null ? "–" : formatMicroseconds(used_us_after)),
  },
];

const TOTAL_COLUMNS: Column<ActionTotal>[] = [
  {
    title: "Action",
    renderCell: (total) =>
      listCalls(total)
        .map(({ contract, action }) => `${contract}.${action}`)
        .join(" + "),
  },
  { title: "Executed", isNumeric: true, renderCell: (total) => formatInteger(total.executed_count) },
  { title: "Failed", isNumeric: true, renderCell: (total) => formatInteger(total.failed_count) },
  { title: "Rejected", isNumeric: true, renderCell: (total) => formatInteger(total.rejected_count) },
  { title: "Failed calls", isNumeric: true, renderCell: (total) => formatInteger(total.failed_call_count) },
  { title: "Paid", isNumeric: true, renderCell: (total) => formatMicroseconds(total.charged_us) },
  {
    title: "Paid by sponsors",
    isNumeric: true,
    renderCell: (total) => formatMicroseconds(total.sponsored_us),
  },
];

const FILTER_NAMES = ["contract", "action", "from", "to"] as const;

/** Reads a date or a time as the page shows it. Without an offset it is in UTC. */
function parseTime(label: string, text: string): Date | undefined {
  if (text === "") return undefined;
  const match =
    /^(\d{4}-\d\d-\d\d)(?:[ t](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))? *(?:z|utc|([+-]\d\d:\d\d))?$/.exec(text);
  const time = new Date(match ? `${match[1] ?? ""}T${match[2] ?? "00:00"}${match[3] ?? "Z"}` : NaN);
  // `Date` turns February 30 into a day of March.
  if (!(time.getTime() >= 0) || !text.startsWith(new Date(text.slice(0, 10)).toISOString().slice(0, 10)))
    throw new Error(`${label}: expected a UTC time such as 2027-03-01 09:00, got "${text}"`);
  return time;
}

/** Either field also takes `contract.action`, as the column shows it. Only a contract's name can have a dot. */
async function parseFilter(texts: string[]): Promise<HistoryFilter> {
  const [contract = "", action = "", from = "", to = ""] = texts.map((text) => text.trim().toLowerCase());
  const isQualified = action.includes(".") || (contract.includes(".") && !(await findContract(contract)));
  const qualifiedName = isQualified ? /^(.*)\.(.*)$/.exec(action.includes(".") ? action : contract) : null;
  const [contractName, actionName] = qualifiedName?.slice(1) ?? [contract, action];
  const isConsistent = (text: string, name = "") => ["", name, qualifiedName?.[0]].includes(text);
  if (!isConsistent(contract, contractName) || !isConsistent(action, actionName))
    throw new Error(`Contract "${contract}" and Action "${action}" contradict each other`);
  const [fromTime, toTime] = [parseTime("From", from), parseTime("Before", to)];
  if (fromTime && toTime && fromTime >= toTime)
    throw new Error(`From: expected a time before ${to}, got "${from}"`);
  return {
    contract: contractName === "" ? undefined : contractName,
    action: actionName === "" ? undefined : actionName,
    from: fromTime,
    to: toTime,
  };
}

/** Follows the cursors until it has `limit` transactions, because a node's page can be short or empty. */
async function searchHistory(
  name: string,
  filter: HistoryFilter,
  limit: number,
  firstCursor: string | undefined,
  signal: AbortSignal,
) {
  const rows: HistoryEntry[] = [];
  let height: number | undefined;
  for (let cursor = firstCursor; ;) {
    signal.throwIfAborted();
    const page = await client.getAccountHistory(name, { ...filter, limit: limit - rows.length, cursor });
    height ??= page.height;
    rows.push(...page.transactions);
    cursor = page.next_cursor ?? undefined;
    if (cursor === undefined || rows.length >= limit)
      return { rows, cursor, height, firstHeight: page.first_height };
  }
}

function renderHistoryStart(firstHeight: number) {
  return (
    firstHeight > 0 && (
      <p role="alert" class="warning">
        This node's history starts at height {formatInteger(firstHeight)}. For earlier transactions, open this
        page on a node with a longer history.
      </p>
    )
  );
}

export function AccountHistory({ name }: { name: string }) {
  const { parameters } = useRoute();
  const filterKey = JSON.stringify(FILTER_NAMES.map((filterName) => parameters.get(filterName) ?? ""));
  const texts = useMemo(() => JSON.parse(filterKey) as string[], [filterKey]);
  const loadPage = useCallback(
    async (cursor: string | undefined, signal: AbortSignal) => {
      const filter = await parseFilter(texts);
      const page = await searchHistory(name, filter, PAGE_SIZE, cursor, signal);
      // Next is offered only if it leads to a transaction.
      const rest =
        page.cursor === undefined ? undefined : await searchHistory(name, filter, 1, page.cursor, signal);
      const heightNote = texts.some((text) => text !== "") && (
        <p class="note">
          Searched up to height {formatInteger(page.height)}. Reload the page for later transactions.
        </p>
      );
      if (rest?.rows.length) return { rows: page.rows, nextCursor: page.cursor, note: heightNote };
      return {
        rows: page.rows,
        nextCursor: undefined,
        note: [heightNote, renderHistoryStart((rest ?? page).firstHeight)],
      };
    },
    [name, texts],
  );
  // Repeating a filtered search would make the node read thousands of transactions each time.
  const refreshMs = texts.every((text) => text === "") ? REFRESH_INTERVAL_MS : undefined;
  return (
    <>
      <Panel title="History">
        <div class="controls">
          <FilterInput name="contract" label="Contract" placeholder="Contract" />
          <FilterInput name="action" label="Action" placeholder="Action" />
          <FilterInput name="from" label="From" placeholder="From (UTC): 2027-03-01 09:00" />
          <FilterInput name="to" label="Before" placeholder="Before (UTC)" />
        </div>
        <PagedTable columns={HISTORY_COLUMNS} loadPage={loadPage} refreshMs={refreshMs} />
      </Panel>
      <Panel title="Totals">
        {parameters.get("totals") === filterKey ? (
          <Totals name={name} texts={texts} />
        ) : (
          <button onClick={() => updateParameters({ totals: filterKey })}>
            Add up the matching transactions
          </button>
        )}
      </Panel>
    </>
  );
}

function Totals({ name, texts }: { name: string; texts: string[] }) {
  const loadTotals = useCallback(async () => {
    const { to, ...filter } = await parseFilter(texts);
    const { time_us } = await client.getBlockSummary((await client.getStatus()).final_height);
    // A node refuses a range that has not ended. The note below says how far the totals reach.
    return client.getAccountTotals(name, to && to.getTime() * 1_000 <= time_us ? { ...filter, to } : filter);
  }, [name, texts]);
  return (
    <QueryResult query={omitOutdated(useQuery(loadTotals))}>
      {({ totals, height, first_height }) => (
        <>
          <Table columns={TOTAL_COLUMNS} rows={totals} />
          <p class="note">Up to height {formatInteger(height)}.</p>
          {renderHistoryStart(first_height)}
        </>
      )}
    </QueryResult>
  );
}
