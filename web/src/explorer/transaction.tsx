import type { ChainInfo, ChainParameters, Receipt, RecordedInput } from "@meterchain/client";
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
  expired: "No block has a transaction with this id, and none ever will. Nothing was charged.",
  unknown: "This node has no pending or final transaction with this id.",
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

export function TransactionPage({ id, chain }: { id: string; chain: ChainInfo }) {
  const loadTransaction = useCallback(() => client.getTransaction(id), [id]);
  return (
    <QueryResult query={useQuery(loadTransaction, REFRESH_INTERVAL_MS)}>
      {(result) => (
        <>
          <h1>Transaction</h1>
          {result.status === "final" ? (
            <ReceiptDetails receipt={result.receipt} parameters={chain.parameters} />
          ) : (
            <Panel title={`Status: ${result.status}`}>{STATUS_DESCRIPTIONS[result.status]}</Panel>
          )}
        </>
      )}
    </QueryResult>
  );
}

function ReceiptDetails({ receipt, parameters }: { receipt: Receipt; parameters: ChainParameters }) {
  const floorUs = Math.max(1, Math.floor(receipt.fuel / parameters.max_fuel_per_us));
  const ceilingUs = Math.max(1, Math.ceil(receipt.fuel / parameters.min_fuel_per_us));
  return (
    <>
      <Panel title="Receipt">
        <Details
          values={{
            Id: <code>{receipt.id}</code>,
            Outcome: <OutcomeBadge receipt={receipt} />,
            "Final in block": <Link to="blocks" id={receipt.height} />,
            "Block time": formatTime(receipt.slot * parameters.slot_duration_us),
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
              "Fuel band": `${formatInteger(floorUs)} to ${formatMicroseconds(ceilingUs)}`,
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
