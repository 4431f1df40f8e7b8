/** The keys that the game keeps in this browser, as one record for each chain. Every component in every tab follows it. */

import type { ChainInfo, PasskeyRecord } from "@meterchain/client";
import { useEffect, useState } from "preact/hooks";

import { type Entries, parseEntry } from "../../../sdk/typescript/src/storage/entry-store.js";
import { IndexedStore } from "../../../sdk/typescript/src/storage/indexed-store.js";

export const STORAGE_TIMEOUT_MS = 15_000;
const CHANGE_EVENT = "storedkeyschange";

export interface GuestRecord {
  /** The secret key, in hex. */
  key: string;
  /** Absent until the sign-up service has answered. */
  account?: string | undefined;
  /** Whether the player has shown a copy of the key. A page cannot observe a download. */
  isSaved?: boolean;
  /** Whether the key was made for the staff to put on the account, and the page has not seen it there. */
  isRecovering?: boolean;
}

export interface SessionRecord {
  account: string;
  /** The secret key, in hex. */
  key: string;
  /** The last slot of the key's approval, once the page has seen one. */
  expirySlot?: number | undefined;
}

export interface StoredKeys {
  /** The page uses the first. Only an import adds others. */
  guests: GuestRecord[];
  session?: SessionRecord | undefined;
  /** The passkey with which this browser signed in last, unless a guest's key has signed in to that account since. */
  passkey?: (PasskeyRecord & { account: string }) | undefined;
  /** The public keys of the passkeys that were created on this device. */
  localPasskeys?: string[];
  /** The public keys that have been imported, because a crash can undo the removal of their source. */
  importedKeys: string[];
}

export class KeyStorageError extends Error {
  constructor(cause: unknown) {
    const message =
      "The game keeps your keys in this browser, which cannot read or save them. Allow site data, or free some disk space.";
    super(message, { cause });
  }
}

const store = new IndexedStore("meterchain-game", STORAGE_TIMEOUT_MS);
let latestEntries: Entries = {};

function parseKeys(entries: Entries, chain: ChainInfo): StoredKeys {
  return (parseEntry(entries, chain.chain_id) as StoredKeys | undefined) ?? { guests: [], importedKeys: [] };
}

function publishEntries(entries: Entries): void {
  latestEntries = entries;
  dispatchEvent(new Event(CHANGE_EVENT));
}

export function throwStorageError(cause: unknown): never {
  throw new KeyStorageError(cause);
}

/** Precedes each use of a key, so that one which any tab has removed is gone at once. */
export async function loadKeys(chain: ChainInfo): Promise<StoredKeys> {
  const entries = await store.readEntries().catch(throwStorageError);
  publishEntries(entries);
  return parseKeys(entries, chain);
}

/** Applies `update` atomically for all tabs, and resolves to its value once the change is on disk. */
export async function updateKeys<T>(chain: ChainInfo, update: (keys: StoredKeys) => T): Promise<T> {
  const { value, entries } = await store
    .updateEntries((entries) => {
      const keys = parseKeys(entries, chain);
      const value = update(keys);
      entries[chain.chain_id] = JSON.stringify(keys);
      return { value, entries };
    })
    .catch(throwStorageError);
  publishEntries(entries);
  return value;
}

/** Reads the keys again after each change in another tab. */
export function useOtherTabs(chain: ChainInfo): void {
  useEffect(() => {
    const controller = new AbortController();
    // The next use of a key reports a failure.
    const reloadKeys = () => void loadKeys(chain).catch(() => undefined);
    store.watchEntries(reloadKeys, controller.signal);
    reloadKeys();
    return () => controller.abort();
  }, [chain]);
}

/** Returns the keys as they were last read or written, for display. */
export function useStoredKeys(chain: ChainInfo): StoredKeys {
  const [entries, setEntries] = useState(latestEntries);
  useEffect(() => {
    const readEntries = () => setEntries(latestEntries);
    readEntries();
    addEventListener(CHANGE_EVENT, readEntries);
    return () => removeEventListener(CHANGE_EVENT, readEntries);
  }, []);
  return parseKeys(entries, chain);
}
