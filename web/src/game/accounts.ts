/** Finds accounts by what a player has typed. */

import { type Account, ApiError, type ChainInfo, isName } from "@meterchain/client";

import { client } from "../common/client.js";

const PARTIAL_KEY_MESSAGE =
  "That is neither an account's name nor a whole key. A key has 64 digits and letters.";

/** Returns the account `name`, or undefined if a current node does not have it. */
export async function loadOptionalAccount(name: string): Promise<Account | undefined> {
  try {
    return isName(name) ? await client.getAccount(name) : undefined;
  } catch (error) {
    if (!(error instanceof ApiError && error.code === "unknown_account")) throw error;
    if (!client.getFreshness()?.isStale) return undefined;
    throw new Error(
      "The node is not receiving new blocks, so it may not know this account yet. Try again in a moment.",
      { cause: error },
    );
  }
}

export async function findAccount(chain: ChainInfo, text: string): Promise<Account> {
  const typedName = text.trim().toLowerCase();
  const name = typedName.replace(/^@/, "");
  // Part of a secret key must not reach the node.
  if (/^(0x)?(?=.*[a-f])[0-9a-f]{16,}$/.test(typedName))
    throw new Error(`${PARTIAL_KEY_MESSAGE} If it is your account's name, put @ before it.`);
  const account = await loadOptionalAccount(name);
  if (account) return account;
  // The text may be part of a secret key, which must not be displayed.
  if (/[0-9a-f]{16}/.test(name)) throw new Error(PARTIAL_KEY_MESSAGE);
  const nextStep = chain.is_devnet ? "try player0" : "ask the arcade's staff to create your account";
  throw new Error(`No account is named “${name}”. Check the spelling, or ${nextStep}.`);
}
