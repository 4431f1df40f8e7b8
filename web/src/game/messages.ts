/** Tells a player what went wrong and what to do next. */

import { ApiError, type ChainInfo, MeterchainError } from "@meterchain/client";

import { describeConnectionError, formatDuration, formatError, formatLocalTime } from "../common/format.js";

export const BANNED_MESSAGE =
  "This account is banned, so it cannot play. Its coins and items are kept. Ask the arcade's staff why.";
export const PAUSED_MESSAGE =
  "The arcade's staff have paused the game. Your coins and items are kept, and you can play again here once it resumes.";

const MESSAGES = new Map([
  ["account_banned", BANNED_MESSAGE],
  ["contract_paused", PAUSED_MESSAGE],
  ["sender_throttled", "Too many of your actions were rejected, so you have to wait. Try again in a minute."],
  [
    "quota_exceeded",
    "The game has no room for more items, so you got none and paid no coins. Tell the arcade's staff.",
  ],
  ["too_many_keys", "This account has too many sessions. End one, or wait up to an hour for one to expire."],
  ["passkey_cancelled", "No passkey was used. Try again when you are ready."],
  ["passkey_exists", "That device has your passkey already. Choose another phone or a security key."],
  [
    "passkey_failed",
    "This browser cannot use a passkey here. Open the game over HTTPS in a current browser.",
  ],
  [
    "unknown_passkey",
    "That passkey no longer belongs to an account. Choose another, or ask the arcade's staff for a recovery link.",
  ],
  [
    "invalid_recovery_link",
    "This link has been used or replaced, or has expired. Sign in with your passkey, or ask the staff for a new link.",
  ],
  ["unknown_contract", "The game is not installed on this chain. Tell the arcade's staff."],
  ["wrong_chain", "This address now serves another chain. Reload the page."],
  [
    "undecodable_result",
    "It went through, but the game has been updated. Reload the page to see the result.",
  ],
  ["insufficient_balance", "You do not have enough coins. Packs are free."],
  ["chest_already_bought", "You already have a chest. Open it before you buy another."],
  ["coins_already_claimed", "You have had your first coins already."],
  ["no_chest", "You have no chest to open."],
  ["reveal_too_early", "The chest is not ready yet. Try again in a moment."],
  ["reveal_expired", "The chest has expired and can no longer be opened."],
  ["invalid_signature", "Your session is no longer valid. End it and start a new one."],
  [
    "wrong_incarnation",
    "The chain was restored from a backup, so this did not go through. You can try again.",
  ],
  ["abi_mismatch", "The game has been updated. Reload the page."],
  ["expired", "It did not reach the chain in time, and nothing was charged. You can try again."],
  [
    "transaction_pending",
    "This was not sent, because your previous request may have gone through. Check your coins and items.",
  ],
  [
    "unknown_outcome",
    "The node cannot tell whether it went through. Check your coins and items before you try again.",
  ],
  [
    "storage_failed",
    "This was not sent, because the browser cannot save it. Allow site data or free some disk space, and try again.",
  ],
  ["pending_limit", "Your earlier actions are still waiting. Try again in a moment."],
  ["mempool_full", "The arcade is busy, and nothing was charged. Try again in a moment."],
]);

/** Returns whether `error` is a ban or a pause, which the page shows for as long as it lasts. */
export function isRestrictionError(error: unknown): boolean {
  return (
    error instanceof MeterchainError && ["account_banned", "contract_paused"].includes(findCause(error).code)
  );
}

/** A refusal that is repeated until the expiry is the cause of that expiry. */
function findCause(error: MeterchainError): MeterchainError {
  return error.code === "expired" && error.cause instanceof ApiError ? error.cause : error;
}

/** Describes the failure to start or renew a session, which costs no coins and is safe to repeat. */
export function describeSignInError(error: unknown, chain: ChainInfo): string | undefined {
  return error instanceof MeterchainError && error.code === "unknown_outcome"
    ? "The node has not confirmed your session. Try again in a moment."
    : describeError(error, chain);
}

/** Describes the failure to add or remove a device, which is safe to repeat. */
export function describeDeviceError(error: unknown, chain: ChainInfo): string | undefined {
  return error instanceof MeterchainError && error.code === "unknown_outcome"
    ? "The chain has not confirmed this change. Until it does, every device keeps the access that it had. Try again in a moment."
    : describeError(error, chain);
}

/** `slot` is the chain's current one, so that a wait does not depend on the device's clock. */
export function describeError(error: unknown, chain: ChainInfo, slot?: number): string | undefined {
  if (!error) return undefined;
  if (!(error instanceof MeterchainError)) return formatError(error);
  const cause = findCause(error);
  if (cause instanceof ApiError && cause.code === "allowance_exceeded")
    return describeAllowance(cause.details.retry_slot, chain, slot);
  if (cause.code === "allowance_exceeded")
    return "Your CPU allowance is used up. Try again later, or ask the arcade's staff to raise it.";
  const connectionMessage = describeConnectionError(error);
  if (connectionMessage) return `${connectionMessage} Nothing was charged. Try again in a moment.`;
  const message = MESSAGES.get(cause.code) ?? MESSAGES.get(error.code);
  return (
    message ??
    `That did not go through, and you paid no coins. Try again, or show the staff the code ${error.code}.`
  );
}

function describeAllowance(retrySlot: unknown, { parameters }: ChainInfo, slot: number | undefined): string {
  if (typeof retrySlot !== "number")
    return "Your CPU allowance is too small for this. Ask the arcade's staff to raise it.";
  const time = formatLocalTime(retrySlot * parameters.slot_duration_us);
  if (slot !== undefined && retrySlot <= slot)
    return "Your CPU allowance was used up. You can play again now.";
  const wait =
    slot === undefined
      ? ""
      : `in ${formatDuration(((retrySlot - slot) * parameters.slot_duration_us) / 1_000)}, `;
  return `Your CPU allowance is used up. You can play again ${wait}on ${time}, or ask the arcade's staff to raise it.`;
}
