import type { ChainInfo, EpochInfo, Receipt, RecordedInput } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { Panel, QueryResult } from "../common/components.js";
import { formatInteger, formatMicroseconds, formatTime } from "../common/format.js";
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

function formatInput(input: RecordedInput): string {
  if (input.kind === "random") return input.value;
  return input.kind === "cpu"
    ? formatMicroseconds(input.value)
    : `${input.value} µs\n${formatTime(input.value)}`;
}

async function loadTransaction(id: string) {
  if (!/^[0-9a-f]{64}$/i.test(id))
    throw new Error(`Not found. A transaction id has 64 hex digits, unlike ${id}.`);
  return client.getTransaction(id);
}

async function loadParameters(height: number): Promise<EpochInfo["parameters"]> {
  return (await client.getEpoch((await client.getBlockSummary(height)).epoch)).parameters;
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

/** Shows the band under the parameters of the receipt's own epoch. */
function FuelBand({ height, fuel }: Receipt) {
  return (
    <QueryResult query={useQuery(useCallback(() => loadParameters(height), [height]))}>
      {({ min_fuel_per_us, max_fuel_per_us }) =>
        `${formatInteger(Math.max(1, Math.floor(fuel / max_fuel_per_us)))} to ${formatMicroseconds(Math.max(1, Math.ceil(fuel / min_fuel_per_us)))}`
      }
    </QueryResult>
  );
}

function ReceiptDetails({ receipt, slotDurationUs }: { receipt: Receipt; slotDurationUs: number }) {
  return (
    <>
      <Panel title="Receipt">
        <Details
          values={{
            Id: <code>{receipt.id}</code>,
            Outcome: <OutcomeBadge receipt={receipt} />,
            "Final in block": <Link to="blocks" id={receipt.height} />,
            "Block time": formatTime(receipt.slot * slotDurationUs),
            Sender: <Link to="accounts" id={receipt.sender} />,
            Contract:
              receipt.contract === "system" ? "system" : <Link to="contracts" id={receipt.contract} />,
            Action: receipt.action,
            Arguments: <JsonValue value={receipt.args} undecodedHex={receipt.args_hex} />,
            ...(receipt.error_details
              ? { "Error details": <JsonValue value={receipt.error_details} /> }
              : {
                  "Return value": (
                    <JsonValue value={receipt.return_value} undecodedHex={receipt.return_value_hex} />
                  ),
                }),
          }}
        />
      </Panel>
      <div class="columns">
        <Panel title="Billing">
          <Details
            values={{
              Bill: formatMicroseconds(receipt.cpu_us),
              Charged: formatMicroseconds(receipt.charged_us),
              "Sender's limit": formatMicroseconds(receipt.max_cpu_us),
              Fuel: formatInteger(receipt.fuel),
              "Fuel band": <FuelBand {...receipt} />,
            }}
          />
          <p class="note">
            The bill is the CPU time that the producer measured, clamped to the fuel band and the sender's
            limit. A rejection is not charged.
          </p>
        </Panel>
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
