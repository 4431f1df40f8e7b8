/** The links that `meterchain account recover --link` prints for a player who has lost every passkey. */

import { isName } from "./abi/parse.js";
import { createSetKeysAction } from "./account.js";
import type { Client } from "./client.js";
import { MeterchainError } from "./errors.js";
import { SecretKey } from "./keys.js";
import { Passkey, type PasskeyOptions } from "./passkey.js";

export interface RecoveryLink {
  account: string;
  /** It can only replace the account's keys, and only until it expires. */
  key: SecretKey;
}

/** Returns undefined unless `fragment`, such as `location.hash`, is that of a complete link. */
export function parseRecoveryLink(fragment: string): RecoveryLink | undefined {
  const [account = "", secret = ""] = new URLSearchParams(fragment.slice(1)).get("recover")?.split(":") ?? [];
  return isName(account) && /^[0-9a-f]{64}$/i.test(secret)
    ? { account, key: SecretKey.fromHex(secret) }
    : undefined;
}

/**
 * Asks the player for a new passkey, and makes it the account's only key. Throws `invalid_recovery_link`
 * if the link has expired, or has been used or replaced.
 */
export async function redeemRecoveryLink(
  client: Client,
  { account, key }: RecoveryLink,
  options?: PasskeyOptions,
): Promise<{ account: string; keys: [Passkey] }> {
  const { keys, slot } = await client.getAccount(account);
  const scope = keys.find(({ public_key }) => public_key === key.publicKey)?.scope;
  if (typeof scope !== "object" || scope.session.expiry_slot <= slot) {
    const cause = scope ? "has expired" : "has been used or replaced";
    throw new MeterchainError("invalid_recovery_link", `the recovery link of ${account} ${cause}`);
  }
  const passkey = await Passkey.create(account, options);
  const action = createSetKeysAction(account, [{ public_key: passkey.publicKey, scope: "full" }], 1);
  await client.sendAction({ account, keys: [key] }, action);
  return { account, keys: [passkey] };
}
