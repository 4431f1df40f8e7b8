import { MeterchainError, type OwedCall } from "@meterchain/client";
import { useCallback } from "preact/hooks";

import { client } from "../common/client.js";
import { ErrorAlert, Panel } from "../common/components.js";
import { describeConnectionError } from "../common/format.js";
import { loadOwedCalls } from "../common/owed-calls.js";
import { reloadQueries, useQuery } from "../common/query.js";
import { findFullSigner, useGuest } from "./guest.js";
import { CONTRACT_NAME, type GameContext } from "./session.js";
import { useTask } from "./task.js";

const MAX_LISTED_COUNT = 10;
const OWED_REFRESH_INTERVAL_MS = 4_000;

/** A player without owed payouts gets a new one only from a purchase. */
const getRefreshIntervalMs = (calls: OwedCall[]) => (calls.length > 0 ? OWED_REFRESH_INTERVAL_MS : 0);

function describeFailure(error: unknown): string {
  return error instanceof MeterchainError && ["unknown_outcome", "transaction_pending"].includes(error.code)
    ? "The node has not confirmed the payout yet. It leaves this list once it is paid."
    : "It cannot be paid yet, and stays owed. Try again later, or tell the arcade's staff.";
}

/** Lists what the game owes the player. Its parent renders a new one after a purchase with a failed call. */
export function OwedPayouts({ chain, session: { account } }: Omit<GameContext, "arcade">) {
  const loadCalls = useCallback(
    () => loadOwedCalls({ debtor: CONTRACT_NAME, sender: account }, MAX_LISTED_COUNT),
    [account],
  );
  const { data: calls = [], error: loadError } = useQuery(loadCalls, getRefreshIntervalMs);
  const { isRunning, error, runTask } = useTask();
  const hasFullKey = useGuest(chain).account === account || chain.is_devnet;
  async function collectPayout(id: string) {
    try {
      const signer = await findFullSigner(chain, account);
      if (signer) await client.retryCall(signer, id);
    } catch (cause) {
      if (!(cause instanceof MeterchainError && cause.code === "call_not_owed")) throw cause;
    }
    reloadQueries();
  }
  // The page reports an unavailable node by itself.
  if (calls.length === 0) return describeConnectionError(loadError) ? null : <ErrorAlert error={loadError} />;
  return (
    <Panel title="Owed to you">
      <p class="note">These payouts failed. They stay owed until you or the arcade's staff collect them.</p>
      {calls.map(({ id, height }) => (
        <div key={id} class="controls">
          <a href={`explorer#/calls/${id}`}>Payout from height {height}</a>
          {hasFullKey && (
            <button disabled={isRunning} onClick={() => runTask(() => collectPayout(id))}>
              Collect
            </button>
          )}
        </div>
      ))}
      <ErrorAlert error={error && describeFailure(error)} />
    </Panel>
  );
}
