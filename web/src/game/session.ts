/** The page's session key, shared by its tabs. It can call only the game's contract. */

import { type Account, type ChainInfo, type Contract, SecretKey } from "@meterchain/client";
import { useMemo } from "preact/hooks";

import type { abi } from "./abi.js";
import { storeText, useStoredText } from "./storage.js";

export const CONTRACT_NAME = "arcade";

export interface GameContext {
  chain: ChainInfo;
  arcade: Contract<typeof abi>;
  session: Session;
}

export interface Session {
  account: string;
  keys: [SecretKey];
}

function getStorageKey(chain: ChainInfo): string {
  return `meterchain/${chain.chain_id}/${CONTRACT_NAME}/session`;
}

/** Holds the last slot of the session's approval, once the page has seen one. */
function getApprovalKey(chain: ChainInfo): string {
  return `${getStorageKey(chain)}/approval`;
}

function formatSession({ account, keys: [key] }: Session): string {
  return `${account} ${key.toHex()}`;
}

export function replaceSession(chain: ChainInfo, session: Session | undefined): void {
  localStorage.removeItem(getApprovalKey(chain));
  storeText(getStorageKey(chain), session && formatSession(session));
}

/** Returns the stored session, which follows the changes of other tabs, and a function that replaces it. */
export function useSession(chain: ChainInfo) {
  const storageKey = getStorageKey(chain);
  const text = useStoredText(storageKey);
  const session = useMemo((): Session | undefined => {
    const [, account, secret] = /^(\S+) ([0-9a-f]{64})$/.exec(text ?? "") ?? [];
    return account && secret ? { account, keys: [SecretKey.fromHex(secret)] } : undefined;
  }, [text]);
  function storeSession(newSession: Session | undefined) {
    replaceSession(chain, newSession);
  }
  return [session, storeSession] as const;
}

/** Returns false once any tab has ended `session`. */
export function isStored(chain: ChainInfo, session: Session): boolean {
  return localStorage.getItem(getStorageKey(chain)) === formatSession(session);
}

export type KeyStatus = "approved" | "new" | "expired" | "removed";

/** Returns the status of the session's key in the slot after that of `account`, and remembers an approval. */
export function checkKeyStatus(chain: ChainInfo, session: Session, account: Account): KeyStatus {
  const scope = account.keys.find((key) => key.public_key === session.keys[0].publicKey)?.scope;
  if (typeof scope === "object" && scope.session.contract === CONTRACT_NAME) {
    if (isStored(chain, session))
      localStorage.setItem(getApprovalKey(chain), String(scope.session.expiry_slot));
    return scope.session.expiry_slot > account.slot ? "approved" : "expired";
  }
  const expirySlot = localStorage.getItem(getApprovalKey(chain));
  if (expirySlot === null) return "new";
  return Number(expirySlot) > account.slot ? "removed" : "expired";
}
