import type { ChainInfo, NodeStatus } from "@meterchain/client";

import { client } from "./client.js";
import { formatDuration, formatInteger, formatTime } from "./format.js";
import { type Query, useQuery } from "./query.js";

const STATUS_REFRESH_INTERVAL_MS = 1_000;

const loadStatus = () => client.getStatus();

export function useNodeStatus(): Query<NodeStatus> {
  return useQuery(loadStatus, STATUS_REFRESH_INTERVAL_MS);
}

/** Returns whether the node answers and follows the chain. */
export function isLive({ data, error }: Query<NodeStatus>): boolean {
  return !error && data?.ready === true;
}

export function StaleNotice({
  status: { data, error },
  chain,
}: {
  status: Query<NodeStatus>;
  chain: ChainInfo;
}) {
  if (!data || isLive({ data, error })) return null;
  const since = `${formatTime(data.final_slot * chain.parameters.slot_duration_us)}, at height ${formatInteger(data.final_height)}`;
  return (
    <p role="alert" class="warning stale">
      <strong>Stale since {since}.</strong>{" "}
      {error
        ? "The node has stopped answering."
        : `The node's latest block is ${formatDuration(data.age_ms)} old: it is cut off or catching up, or the chain has halted.`}{" "}
      This page resumes by itself.
    </p>
  );
}
