/** The page's session key, shared by its tabs. It can call only the game's contract. */

import { type Account, type ChainInfo, type Contract, SecretKey } from "@meterchain/client";
import { useMemo } from "preact/hooks";

import { IndexedStore } from "../../../sdk/typescript/src/indexed-store.js";
import type { abi } from "./abi.js";
import { storeText, useStoredText } from "./storage.js";

export const CONTRACT_NAME = "arcade";

/** Exceeds the number of sessions that players can end before `localStorage` reaches the disk. */
const MAX_ENDED_SESSION_COUNT = 32;

/** For each chain, the keys of the latest ended sessions. A crash of the browser can undo a removal from `localStorage`. */
const endedSessions = new IndexedStore<{ id: string; publicKeys: string[] }>("ended-sessions");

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

function parseSession(text: string | null): Session | undefined {
  const [, account, secret] = /^(\S+) ([0-9a-f]{64})$/.exec(text ?? "") ?? [];
  return account && secret ? { account, keys: [SecretKey.fromHex(secret)] } : undefined;
}

function readPublicKey(chain: ChainInfo): string | undefined {
  return parseSession(localStorage.getItem(getStorageKey(chain)))?.keys[0].publicKey;
}

/** Ends the stored session again if a crash has brought it back. */
export async function removeEndedSession(chain: ChainInfo): Promise<void> {
  await endedSessions.updateRecords((records) => {
    const publicKey = readPublicKey(chain);
    if (publicKey && records.some(({ publicKeys }) => publicKeys.includes(publicKey)))
      replaceSession(chain, undefined);
  });
}

export function replaceSession(chain: ChainInfo, session: Session | undefined): void {
  const [id, previousKey] = [chain.chain_id, readPublicKey(chain)];
  if (previousKey && previousKey !== session?.keys[0].publicKey)
    void endedSessions.updateRecords((records, store) => {
      const publicKeys = new Set(records.find((record) => record.id === id)?.publicKeys).add(previousKey);
      store.put({ id, publicKeys: [...publicKeys].slice(-MAX_ENDED_SESSION_COUNT) });
    }, "strict");
  localStorage.removeItem(getApprovalKey(chain));
  storeText(getStorageKey(chain), session && formatSession(session));
}

/** Returns the stored session, which follows the changes of other tabs, and a function that replaces it. */
export function useSession(chain: ChainInfo) {
  const storageKey = getStorageKey(chain);
  const text = useStoredText(storageKey);
  const session = useMemo(() => parseSession(text), [text]);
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
