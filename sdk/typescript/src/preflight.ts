/** Finds the common refusals before a transaction is sent. Afterwards, only its expiry may be able to confirm them. */

import { createBlankKey } from "./authorization.js";
import { listCalls } from "./calls.js";
import type { Client } from "./client.js";
import { ApiError } from "./errors.js";
import type { SigningKey } from "./keys.js";
import type { Account, ChainInfo, Simulation } from "./models.js";
import { type CallScope, includesEntry } from "./scope.js";
import { signTransaction, type Transaction } from "./transaction.js";
import { CURRENT, type Transport } from "./transport.js";

/** The sender, with its window at the sponsor if there is one, and the sponsor. */
export interface CallAccounts {
  sender: Account;
  sponsor: Account | undefined;
}

export async function loadAccounts(
  client: Pick<Client, "getAccount">,
  names: Pick<Transaction, "sender" | "sponsor">,
  requiredUs?: number | bigint,
): Promise<CallAccounts> {
  const [sender, sponsor] = await Promise.all([
    client.getAccount(names.sender, { sponsor: names.sponsor, requiredUs }),
    names.sponsor === undefined ? undefined : client.getAccount(names.sponsor, { requiredUs }),
  ]);
  return { sender, sponsor };
}

/** Throws `allowance_exceeded`, as a node would, unless the windows that pay for `transaction` cover its limit. */
export async function checkAllowance(
  client: Client,
  transaction: Transaction,
  knownAccounts: CallAccounts,
): Promise<void> {
  const required_us = Number(transaction.max_cpu_us);
  if (coversLimit(knownAccounts, required_us)) return;
  const accounts = await loadAccounts(client, transaction, required_us);
  const windows = listWindows(accounts);
  const available_us = Math.min(...windows.map((window) => Number(window.available_us)));
  if (available_us >= required_us) return;
  const retrySlot = Math.max(...windows.map((window) => window.retry_slot ?? Infinity));
  const retry_slot = retrySlot === Infinity ? null : retrySlot;
  throw new ApiError({
    code: "allowance_exceeded",
    message: `max_cpu_us ${required_us} exceeds the available allowance of ${available_us} µs`,
    retryable: retry_slot !== null,
    details: { height: accounts.sender.height, required_us, available_us, retry_slot },
  });
}

export function coversLimit(accounts: CallAccounts, limitUs: number): boolean {
  return listWindows(accounts).every(({ available_us }) => available_us >= limitUs);
}

/** Returns whether `accounts` rule out a refusal for a ban, the keys, the sponsor or the range of the limit. */
export function isAdmissible(
  { parameters }: ChainInfo,
  transaction: Transaction,
  { sender, sponsor }: CallAccounts,
  keys: readonly SigningKey[],
): boolean {
  const { max_cpu_us } = transaction;
  if (max_cpu_us < parameters.min_transaction_cpu_us || max_cpu_us > parameters.max_transaction_cpu_us)
    return false;
  // Whether an offer covers a change of keys is left to the node.
  if (
    sponsor &&
    (sponsor.is_banned || !includesCalls(sponsor.sponsorship ?? {}, transaction) || sender.unpaid_us)
  )
    return false;
  return !sender.is_banned && canSign(sender, transaction, keys);
}

/** Returns whether a node exempts `transaction` from the allowance that `accounts` lack, because it removes a key. */
export async function isExemptRevocation(
  transport: Transport,
  chain: ChainInfo,
  transaction: Transaction,
  accounts: CallAccounts,
  keys: readonly SigningKey[],
): Promise<boolean> {
  const canRemoveKeys =
    transaction.contract === "system" && ["remove_key", "set_keys"].includes(transaction.action);
  if (!canRemoveKeys || coversLimit(accounts, Number(transaction.max_cpu_us))) return false;
  return (await checkAdmission(transport, chain, transaction, keys)) !== "allowance_exceeded";
}

/**
 * Throws the refusal that a node's state has for `transaction`, except for its allowance and its fingerprint.
 * Otherwise returns the error code of its simulation.
 */
export async function checkAdmission(
  transport: Transport,
  chain: ChainInfo,
  transaction: Transaction,
  keys: readonly SigningKey[],
): Promise<Simulation["error_code"]> {
  // A simulation checks the keys but not their signatures, so this copy cannot execute.
  const draft = await signTransaction(chain.chain_id, transaction, keys.map(createBlankKey));
  const request = { path: "v1/simulate", body: { transaction: draft.transaction } };
  const { error_code: code, failed_call_index = -1 } = await transport.requestAnyNode<Simulation>(
    request,
    CURRENT,
  );
  const { contract } = listCalls(transaction)[failed_call_index] ?? transaction;
  if (code === "contract_paused")
    throw new ApiError({
      code,
      message: `contract ${contract} is paused`,
      retryable: false,
      details: { contract },
    });
  return code;
}

function includesCalls(scope: CallScope, transaction: Transaction): boolean {
  return listCalls(transaction).every(({ contract, action }) =>
    includesEntry(scope, `${contract}:${action}`),
  );
}

function canSign(account: Account, transaction: Transaction, keys: readonly SigningKey[]): boolean {
  const scopes = keys.map(({ publicKey }) => account.keys.find((key) => key.public_key === publicKey)?.scope);
  const [first] = scopes;
  if (scopes.length === 1 && typeof first === "object")
    return includesCalls(first.session, transaction) && first.session.expiry_slot > account.slot;
  return scopes.length >= account.threshold && scopes.every((scope) => scope === "full");
}

function listWindows({ sender, sponsor }: CallAccounts): Account["cpu"][] {
  return sponsor && sender.sponsored_cpu ? [sender.sponsored_cpu, sponsor.cpu] : [sender.cpu];
}
