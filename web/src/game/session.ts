/** The page's session key. It can call only the game's contract, and the page stores no other key. */

import { type Account, type ChainInfo, SecretKey } from "@meterchain/client";

export const CONTRACT_NAME = "arcade";

export interface Session {
  account: string;
  keys: [SecretKey];
}

function getStorageKey(chain: ChainInfo): string {
  return `meterchain/${chain.chain_id}/${CONTRACT_NAME}/session`;
}

export function loadSession(chain: ChainInfo): Session | undefined {
  const [, account, secret] =
    /^(\S+) ([0-9a-f]{64})$/.exec(localStorage.getItem(getStorageKey(chain)) ?? "") ?? [];
  return account && secret ? { account, keys: [SecretKey.fromHex(secret)] } : undefined;
}

export function storeSession(chain: ChainInfo, session: Session | undefined): void {
  if (session) localStorage.setItem(getStorageKey(chain), `${session.account} ${session.keys[0].toHex()}`);
  else localStorage.removeItem(getStorageKey(chain));
}

/** Returns whether `account` has the key of `session`, and it is still valid in the next slot. */
export function isAuthorized(session: Session, account: Account): boolean {
  const scope = account.keys.find((key) => key.public_key === session.keys[0].publicKey)?.scope;
  return (
    typeof scope === "object" &&
    scope.session.contract === CONTRACT_NAME &&
    scope.session.expiry_slot > account.slot
  );
}
