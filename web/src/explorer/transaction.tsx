import {
  type ChainInfo,
  type EpochInfo,
  type LeadingCall,
  listCalls,
  type Receipt,
  type RecordedInput,
} from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatMicroseconds, formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import { computeFuelBand, describeBill, hasResourceCharge } from "./bill.js";
import { ReceiptCalls } from "./calls.js";
import {
  type Column,
  Details,
  JsonValue,
  Link,
  OutcomeBadge,
  REFRESH_INTERVAL_MS,
  Table,
} from "./components.js";
import { resolveShortId } from "./short-id.js";
import { ReceiptTickets } from "./tickets.js";

const STATUS_DESCRIPTIONS = {
  pending: "This node has accepted the transaction, but it is not in a final block yet.",
  // A node cannot tell a transaction that has expired from an id that never existed.
  expired:
    "No block has a transaction with this id, and none ever will. Check the id. If it is right, nothing was charged.",
  unknown:
    "This node has no pending or final transaction with this id. Check the id, or wait if it was just sent.",
  refused: "This node has refused the transaction.",
};

const INPUT_COLUMNS: Column<[number, RecordedInput]>[] = [
  { title: "Index", renderCell: ([index]) => index },
  { title: "Kind", renderCell: ([, input]) => input.kind },
  { title: "Value", renderCell: ([, input]) => <pre>{formatInput(input)}</pre> },
];

const EVENT_COLUMNS: Column<Receipt["events"][number]>[] = [
  { title: "Event", renderCell: (event) => `${event.contract}.${event.name}` },
  { title: "Data", renderCell: (event) => <JsonValue value={event.data} undecodedHex={event.data_hex} /> },
];

type CallRow = [index: number, call: Omit<LeadingCall, "event_count">];

const CALL_COLUMNS: Column<CallRow>[] = [
  { title: "Index", renderCell: ([index]) => index },
  { title: "Contract", renderCell: ([, { contract }]) => <Link to="contracts" id={contract} /> },
  { title: "Action", renderCell: ([, { action }]) => action },
  {
    title: "Arguments",
    renderCell: ([, call]) => <JsonValue value={call.args} undecodedHex={call.args_hex} />,
  },
  {
    title: "Return value",
    renderCell: ([, call]) => <JsonValue value={call.return_value} undecodedHex={call.return_value_hex} />,
  },
];

function formatInput(input: RecordedInput): string {
  if (input.kind === "random") return input.value;
  return input.kind === "cpu"
    ? formatMicroseconds(input.value)
    : `${input.value} µs\n${formatTime(input.value)}`;
}

async function loadTransaction(text: string) {
  const id = /^[0-9a-f]{64}$/i.test(text) ? text : await resolveShortId(text);
  if (id === undefined)
    throw new Error(
      `Not found. A transaction id has 64 hex digits, or is shortened with its height as in 1234…9f3c1b7a20de, unlike ${text}.`,
    );
  return client.getTransaction(id);
}

async function loadEpoch(height: number): Promise<EpochInfo> {
  return client.getEpoch((await client.getBlockSummary(height)).epoch);
}

export function TransactionPage({ id, chain }: { id: string; chain: ChainInfo }) {
  return (
    <QueryResult
      query={useQuery(
        useCallback(() => loadTransaction(id), [id]),
        REFRESH_INTERVAL_MS,
      )}
    >
      {(result) => (
        <>
          <h1>Transaction</h1>
          {result.status === "final" ? (
            <ReceiptDetails receipt={result.receipt} slotDurationUs={chain.parameters.slot_duration_us} />
          ) : (
            <Panel title={result.status === "pending" ? "Pending" : "Not found"}>
              {STATUS_DESCRIPTIONS[result.status]}
            </Panel>
          )}
        </>
      )}
    </QueryResult>
  );
}

/** Shows the bill under the parameters and the protocol version of the receipt's own epoch. */
function BillingPanel({ receipt }: { receipt: Receipt }) {
  const { height, sponsor, resource_us, cold_key_count } = receipt;
  const query = useQuery(useCallback(() => loadEpoch(height), [height]));
  return (
    <Panel title="Billing">
      <QueryResult query={query}>
        {({ parameters, protocol_version }) => {
          const { floorUs, ceilingUs } = computeFuelBand(receipt.fuel, parameters);
          return (
            <>
              <Details
                values={{
                  Bill: formatMicroseconds(receipt.cpu_us),
                  Charged: formatMicroseconds(receipt.charged_us),
                  ...(sponsor && { Sponsor: <Link to="accounts" id={sponsor} /> }),
                  "Sender's limit": formatMicroseconds(receipt.max_cpu_us),
                  Fuel: formatInteger(receipt.fuel),
                  "Fuel band": `${formatInteger(floorUs)} to ${formatMicroseconds(ceilingUs)}`,
                  ...(hasResourceCharge(protocol_version) && {
                    "Resource charge": formatMicroseconds(resource_us),
                    "Cold keys": formatInteger(cold_key_count),
                  }),
                }}
              />
              <p class="note">
                {describeBill(receipt, ceilingUs, protocol_version)}
                {sponsor &&
                  receipt.charged_us > 0 &&
                  receipt.scheduled_key === undefined &&
                  " The sponsor paid it, and the sender's own allowance is unchanged."}
              </p>
            </>
          );
        }}
      </QueryResult>
    </Panel>
  );
}

function ReceiptDetails({ receipt, slotDurationUs }: { receipt: Receipt; slotDurationUs: number }) {
  const { leading_calls, failed_call_index, error_details } = receipt;
  const calls = listCalls(receipt);
  const failedCall = calls[failed_call_index ?? -1];
  return (
    <>
      <Panel title="Receipt">
        <Details
          values={{
            Id: <code>{receipt.id}</code>,
            Outcome: <OutcomeBadge receipt={receipt} />,
            "Final in block": <Link to="blocks" id={receipt.height} />,
            "Block time": formatTime(receipt.slot * slotDurationUs),
            Sender:
              receipt.scheduled_key === undefined ? (
                <Link to="accounts" id={receipt.sender} />
              ) : (
                `Scheduled by the contract under key ${receipt.scheduled_key}`
              ),
            ...(!leading_calls && {
              Contract:
                receipt.contract === "system" ? "system" : <Link to="contracts" id={receipt.contract} />,
              Action: receipt.action,
              Arguments: <JsonValue value={receipt.args} undecodedHex={receipt.args_hex} />,
            }),
            ...(failedCall && {
              "Failed call": `${String(failed_call_index)}: ${failedCall.contract}.${failedCall.action}`,
            }),
            ...(error_details && { "Error details": <JsonValue value={error_details} /> }),
            ...(!error_details &&
              !leading_calls && {
                "Return value": (
                  <JsonValue value={receipt.return_value} undecodedHex={receipt.return_value_hex} />
                ),
              }),
          }}
        />
      </Panel>
      {leading_calls && (
        <Panel title="Calls">
          <Table columns={CALL_COLUMNS} rows={[...calls.entries()]} />
          <p class="note">They ran in this order, and the transaction keeps the writes of all or of none.</p>
        </Panel>
      )}
      <ReceiptTickets receipt={receipt} />
      <ReceiptCalls receipt={receipt} />
      <div class="columns">
        {!receipt.draw && <BillingPanel receipt={receipt} />}
        <Panel title="Recorded inputs">
          <Table columns={INPUT_COLUMNS} rows={[...receipt.inputs.entries()]} />
          <p class="note">
            What the contract read on the producer, in order. Every other node replays these values.
          </p>
        </Panel>
      </div>
      <Panel title="Events">
        <Table columns={EVENT_COLUMNS} rows={receipt.events} />
      </Panel>
    </>
  );
}
