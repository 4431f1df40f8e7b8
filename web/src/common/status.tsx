import type { ChainInfo, NodeStatus } from "@meterchain/client";
import { useCallback, useEffect } from "preact/hooks";

import { client } from "./client.js";
import { formatDuration, formatInteger, formatTime } from "./format.js";
import { type Query, reloadQueries, useQuery } from "./query.js";

const STATUS_REFRESH_INTERVAL_MS = 1_000;
/** A node stops being stale a few seconds before it has caught up, which this age proves. */
const CAUGHT_UP_AGE_MS = 2_000;

const loadStatus = () => client.getStatus();

/** Follows the node's status, every `intervalMs` while it is current. Once it has caught up after an outage, every query reloads. */
export function useNodeStatus(intervalMs = STATUS_REFRESH_INTERVAL_MS): Query<NodeStatus> {
  const getIntervalMs = useCallback(
    (data: NodeStatus) => (isCaughtUp({ data }) ? intervalMs : STATUS_REFRESH_INTERVAL_MS),
    [intervalMs],
  );
  const status = useQuery(loadStatus, getIntervalMs);
  const isBehind = (status.data ?? status.error) !== undefined && !isCaughtUp(status);
  useEffect(() => (isBehind ? reloadQueries : undefined), [isBehind]);
  return status;
}

function isCaughtUp(status: Query<NodeStatus>): boolean {
  return isLive(status) && (status.data?.age_ms ?? Infinity) < CAUGHT_UP_AGE_MS;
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
