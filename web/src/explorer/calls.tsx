/** Calls after a draw: the page of one, those of a receipt, and those that are owed. */

import type { CallInfo, CallReceipt, OwedCall, Receipt } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Panel, QueryResult } from "../common/components.js";
import { loadOwedCalls } from "../common/owed-calls.js";
import { useQuery } from "../common/query.js";
import {
  type Column,
  Details,
  describeCause,
  JsonValue,
  Link,
  PAGE_SIZE,
  REFRESH_INTERVAL_MS,
  Table,
} from "./components.js";

/** Finding one account's owed calls makes the node read all of them. */
const OWED_REFRESH_INTERVAL_MS = 10_000;

type Call = CallReceipt | OwedCall;

const CALL_COLUMNS: Column<Call>[] = [
  {
    title: "Call",
    renderCell: ({ id, contract, action }) => <Link to="calls" id={id} label={`${contract}.${action}`} />,
  },
  {
    title: "Arguments",
    renderCell: ({ args, args_hex }) => <JsonValue value={args} undecodedHex={args_hex} />,
  },
];

const RECEIPT_CALL_COLUMNS: Column<CallReceipt & { status?: CallInfo }>[] = [
  { title: "State", renderCell: (call) => <CallBadge receipt={call} status={call.status} /> },
  ...CALL_COLUMNS,
];

const OWED_CALL_COLUMNS: Column<OwedCall>[] = [
  ...CALL_COLUMNS,
  { title: "Debtor", renderCell: ({ debtor }) => <Link to="contracts" id={debtor} /> },
  { title: "Player", renderCell: ({ sender }) => <Link to="accounts" id={sender} /> },
  { title: "Since block", renderCell: ({ height }) => <Link to="blocks" id={height} /> },
  { title: "Error", renderCell: describeCause },
];

const FAILED_CALL_COLUMNS: Column<NonNullable<Receipt["failed_calls"]>[number]>[] = [
  { title: "Index", renderCell: (call) => call.index },
  { title: "Error", renderCell: (call) => call.error_code },
  { title: "Details", renderCell: (call) => call.error_details && <JsonValue value={call.error_details} /> },
];

function CallBadge({
  receipt,
  status,
}: {
  receipt: CallInfo["receipt"];
  status?: Pick<CallInfo, "is_owed" | "is_cancelled">;
}) {
  if (receipt?.outcome === "executed") return <span class="badge executed">executed</span>;
  const cause = receipt ? `, after ${describeCause(receipt) ?? receipt.outcome}` : "";
  if (status?.is_cancelled) return <span class="badge failed">{`cancelled by the operator${cause}`}</span>;
  if (status?.is_owed) return <span class="badge failed">{`owed${cause}`}</span>;
  return <span class="badge executed">{`executed by a retry${cause}`}</span>;
}

export function ReceiptCalls({ receipt: { id, calls, failed_calls } }: { receipt: Receipt }) {
  if (calls) return <CurrentCalls key={id} calls={calls} />;
  // Before protocol version 3, a receipt lists only the failures.
  return (
    failed_calls && (
      <Panel title="Failed calls">
        <Table columns={FAILED_CALL_COLUMNS} rows={failed_calls} />
        <p class="note">
          These calls followed a random draw, had no effect and cannot be retried. The draw and the rest of
          the transaction stand.
        </p>
      </Panel>
    )
  );
}

function CurrentCalls({ calls }: { calls: CallReceipt[] }) {
  const failedIds = calls.flatMap(({ id, outcome }) => (outcome === "executed" ? [] : id)).join(" ");
  const loadCalls = useCallback(
    () => Promise.all((failedIds.match(/\S+/g) ?? []).map((id) => client.getCall(id))),
    [failedIds],
  );
  return (
    <Panel title="Calls after the draw">
      <QueryResult query={useQuery(loadCalls, REFRESH_INTERVAL_MS)}>
        {(failedCalls) => (
          <Table
            columns={RECEIPT_CALL_COLUMNS}
            rows={calls.map((call) => ({
              ...call,
              status: failedCalls.find(({ id }) => id === call.id),
            }))}
          />
        )}
      </QueryResult>
    </Panel>
  );
}

/** Renders nothing unless a call is owed. */
export function OwedCalls({ debtor, sender }: { debtor?: string; sender?: string }) {
  const loadCalls = useCallback(() => loadOwedCalls({ debtor, sender }, PAGE_SIZE + 1), [debtor, sender]);
  const { data: calls = [], error } = useQuery(loadCalls, OWED_REFRESH_INTERVAL_MS);
  if (calls.length === 0 && !error) return null;
  return (
    <Panel title="Owed calls">
      <ErrorAlert error={error} />
      {calls.length > 0 && <Table columns={OWED_CALL_COLUMNS} rows={calls.slice(0, PAGE_SIZE)} />}
      <p class="note">
        These calls followed a random draw and failed. Any account can retry them.
        {calls.length > PAGE_SIZE && (
          <>
            {" "}
            There are more; <code>meterchain tx list-owed</code> prints all.
          </>
        )}
      </p>
    </Panel>
  );
}

export function CallPage({ id }: { id: string }) {
  return (
    <QueryResult
      query={useQuery(
        useCallback(() => client.getCall(id), [id]),
        REFRESH_INTERVAL_MS,
      )}
    >
      {({ receipt, is_owed, is_cancelled, transaction_id, height, sender, debtor }) => (
        <>
          <h1>Call after a draw</h1>
          <Panel title="Call">
            <Details
              values={{
                Id: <code>{id}</code>,
                State: <CallBadge receipt={receipt} status={{ is_owed, is_cancelled }} />,
                Transaction: (
                  <Link to="transactions" id={transaction_id} label={<code>{transaction_id}</code>} />
                ),
                "Final in block": <Link to="blocks" id={height} />,
                Player: <Link to="accounts" id={sender} />,
                Caller: <Link to="contracts" id={debtor} />,
                ...(receipt && {
                  Action: `${receipt.contract}.${receipt.action}`,
                  Arguments: <JsonValue value={receipt.args} undecodedHex={receipt.args_hex} />,
                }),
                ...(is_owed && { "To retry": <pre>{`meterchain tx retry ${id} --sender ACCOUNT`}</pre> }),
              }}
            />
          </Panel>
        </>
      )}
    </QueryResult>
  );
}
