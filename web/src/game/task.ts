import { ApiError, type ChainInfo, MeterchainError } from "@meterchain/client";
import { useState } from "preact/hooks";

import { formatError, formatTime } from "../common/format.js";

/** Tracks the progress and the error of an operation that the player starts. */
export function useTask(chain: ChainInfo) {
  const [state, setState] = useState<{ isRunning: boolean; error?: string }>({ isRunning: false });
  function runTask(task: () => Promise<void>) {
    setState({ isRunning: true });
    task().then(
      () => setState({ isRunning: false }),
      (error: unknown) => setState({ isRunning: false, error: describeError(error, chain) }),
    );
  }
  return { ...state, runTask };
}

function describeError(error: unknown, chain: ChainInfo): string {
  if (error instanceof MeterchainError && error.code === "insufficient_balance")
    return "You do not have enough coins.";
  if (error instanceof MeterchainError && error.code === "unknown_player") return "No player has that name.";
  if (!(error instanceof ApiError) || error.code !== "allowance_exceeded") return formatError(error);
  const { retry_slot } = error.details;
  return typeof retry_slot === "number"
    ? `Your CPU allowance is used up. You can play again at ${formatTime(retry_slot * chain.parameters.slot_duration_us)}.`
    : "This action needs more than your whole CPU allowance.";
}
