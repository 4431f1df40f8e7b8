/** The page's session key, shared by its tabs. It can call only the game's contract. */

import { type Account, type ChainInfo, type Contract, includesEntry, SecretKey } from "@meterchain/client";
import { useMemo } from "preact/hooks";

import type { abi } from "./abi.js";
import { loadKeys, type SessionRecord, type StoredKeys, updateKeys, useStoredKeys } from "./storage.js";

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

export function createSessionRecord({ account, keys: [key] }: Session): SessionRecord {
  return { account, key: key.toHex() };
}

export async function replaceSession(chain: ChainInfo, session: Session | undefined): Promise<void> {
  await updateKeys(chain, (keys) => (keys.session = session && createSessionRecord(session)));
}

/** Returns the stored session, which follows the changes of other tabs. */
export function useSession(chain: ChainInfo): Session | undefined {
  const { account, key } = useStoredKeys(chain).session ?? {};
  return useMemo(
    () => (account && key ? { account, keys: [SecretKey.fromHex(key)] } : undefined),
    [account, key],
  );
}

function findRecord({ session: record }: StoredKeys, session: Session): SessionRecord | undefined {
  return record?.key === session.keys[0].toHex() ? record : undefined;
}

/** Returns false once any tab has ended `session`. */
export async function isStored(chain: ChainInfo, session: Session): Promise<boolean> {
  return findRecord(await loadKeys(chain), session) !== undefined;
}

export type KeyStatus = "approved" | "new" | "expired" | "removed";

/** Returns the status of the session's key in the slot after that of `account`, and remembers an approval. */
export async function checkKeyStatus(
  chain: ChainInfo,
  session: Session,
  account: Account,
): Promise<KeyStatus> {
  const scope = account.keys.find((key) => key.public_key === session.keys[0].publicKey)?.scope;
  const knownExpirySlot = findRecord(await loadKeys(chain), session)?.expirySlot;
  if (typeof scope === "object" && includesEntry(scope.session, CONTRACT_NAME)) {
    const expirySlot = scope.session.expiry_slot;
    if (expirySlot !== knownExpirySlot)
      await updateKeys(chain, (keys) => Object.assign(findRecord(keys, session) ?? {}, { expirySlot }));
    return expirySlot > account.slot ? "approved" : "expired";
  }
  if (knownExpirySlot === undefined) return "new";
  return knownExpirySlot > account.slot ? "removed" : "expired";
}
