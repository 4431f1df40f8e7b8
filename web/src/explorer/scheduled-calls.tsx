/** The calls that a contract has scheduled and that have not taken effect. */

import type { ScheduledCall } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Panel } from "../common/components.js";
import { formatTime } from "../common/format.js";
import { useQuery } from "../common/query.js";
import {
  type Column,
  describeCause,
  JsonValue,
  Link,
  PAGE_SIZE,
  REFRESH_INTERVAL_MS,
  Table,
} from "./components.js";

/** A later time is no valid `Date`. */
const MAX_TIME_US = 8.64e18;

const WAIT_DESCRIPTIONS: Record<string, string> = {
  contract_paused: "These calls wait until the contract is resumed.",
  account_banned: "These calls wait until the ban of the contract's account is lifted.",
  allowance_exceeded: "These calls wait until the contract's account has enough allowance for one.",
};

function listColumns(slotDurationUs: number): Column<ScheduledCall>[] {
  const formatDueSlot = (slot: bigint) =>
    Number(slot) * slotDurationUs > MAX_TIME_US ? `slot ${slot}` : formatTime(Number(slot) * slotDurationUs);
  return [
    { title: "Due", renderCell: ({ due_slot }) => formatDueSlot(due_slot) },
    { title: "Action", renderCell: ({ action }) => action },
    { title: "Key", renderCell: ({ key }) => String(key) },
    {
      title: "Arguments",
      renderCell: ({ args, args_hex }) => <JsonValue value={args} undecodedHex={args_hex} />,
    },
    {
      title: "Latest attempt",
      renderCell: ({ failure }) =>
        failure && (
          <Link
            to="transactions"
            id={failure.transaction_id}
            label={`${failure.attempt_count}: ${describeCause(failure)}`}
          />
        ),
    },
  ];
}

/** Renders nothing unless a call is pending. */
export function ScheduledCalls({ contract, slotDurationUs }: { contract: string; slotDurationUs: number }) {
  const loadPage = useCallback(() => client.listScheduledCalls(contract, { limit: PAGE_SIZE }), [contract]);
  const { data: page, error } = useQuery(loadPage, REFRESH_INTERVAL_MS);
  if (!page?.calls.length && !error) return null;
  return (
    <Panel title="Scheduled calls">
      <ErrorAlert error={error} />
      {page?.wait_reason && <p role="alert">{WAIT_DESCRIPTIONS[page.wait_reason] ?? page.wait_reason}</p>}
      {page && <Table columns={listColumns(slotDurationUs)} rows={page.calls} />}
      <p class="note">
        The chain runs these calls in this order, and repeats one that fails.
        {page?.next_cursor && (
          <>
            {" "}
            There are more; <code>meterchain contract list-scheduled {contract}</code> prints them.
          </>
        )}
      </p>
    </Panel>
  );
}
