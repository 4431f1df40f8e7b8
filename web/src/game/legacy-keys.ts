/** Moves the keys that the pages of releases up to 0.4.0 have stored into the game's storage. */

import { type ChainInfo, SecretKey } from "@meterchain/client";

import {
  findLocalStorage,
  readLegacyRecords,
  removeLegacyRecords,
} from "../../../sdk/typescript/src/storage/legacy-storage.js";
import { CONTRACT_NAME } from "./session.js";
import {
  type GuestRecord,
  type SessionRecord,
  STORAGE_TIMEOUT_MS,
  type StoredKeys,
  throwStorageError,
  updateKeys,
} from "./storage.js";

const GUEST_BACKUP_NAME = "guest-keys";
const ENDED_SESSIONS_NAME = "ended-sessions";
const GUEST_FIELDS = ["guest/key", "guest/account", "guest/state", "guest/public-key"];
const SESSION_FIELDS = [`${CONTRACT_NAME}/session`, `${CONTRACT_NAME}/session/approval`];

type GuestFields = Partial<Record<"key" | "account" | "state", string | undefined>>;

/** Release 0.4.0 wrote it beside `localStorage`. After a crash, either can be the older one. */
interface GuestBackup extends GuestFields {
  id: string;
  removedPublicKeys?: string[];
}

function getStorageKey(chain: ChainInfo, field: string): string {
  return `meterchain/${chain.chain_id}/${field}`;
}

function readFields(chain: ChainInfo, fields: string[]): (string | undefined)[] {
  return fields.map((field) => findLocalStorage()[getStorageKey(chain, field)] as string | undefined);
}

function getPublicKey(key: string): string {
  return SecretKey.fromHex(key).publicKey;
}

/** The state `saved` is dropped, because it shows only that a download was started. */
function parseGuest({ key, account, state }: GuestFields): GuestRecord | undefined {
  if (!key || !/^[0-9a-f]{64}$/.test(key)) return undefined;
  return { key, account, isRecovering: state?.startsWith("recovering") ?? false };
}

/** Returns the guest in `localStorage`, which is all that a browser without IndexedDB has. */
export function findLegacyGuest(chain: ChainInfo): GuestRecord | undefined {
  const [key, account, state] = readFields(chain, GUEST_FIELDS);
  return parseGuest({ key, account, state });
}

/** Returns each key, unless the other copy proves that the player has removed or replaced it. */
function listGuests(chain: ChainInfo, backup: GuestBackup | undefined): GuestRecord[] {
  const [localGuest, backupGuest] = [findLegacyGuest(chain), parseGuest(backup ?? {})];
  // This entry was written after the key, and stayed until the backup had changed.
  const [, , , latestPublicKey] = readFields(chain, GUEST_FIELDS);
  const isBackupOutdated =
    backupGuest && backupGuest.key !== localGuest?.key && getPublicKey(backupGuest.key) === latestPublicKey;
  const isRemoved = localGuest && backup?.removedPublicKeys?.includes(getPublicKey(localGuest.key));
  const guests = isBackupOutdated ? [localGuest] : isRemoved ? [backupGuest] : [localGuest, backupGuest];
  return guests.filter((guest) => guest !== undefined);
}

function findSession(chain: ChainInfo, endedKeys: string[]): SessionRecord | undefined {
  const [text = "", expirySlot] = readFields(chain, SESSION_FIELDS);
  const [, account, key] = /^(\S+) ([0-9a-f]{64})$/.exec(text) ?? [];
  if (!account || !key || endedKeys.includes(getPublicKey(key))) return undefined;
  return { account, key, expirySlot: expirySlot === undefined ? undefined : Number(expirySlot) };
}

function addKeys(keys: StoredKeys, guests: GuestRecord[], session: SessionRecord | undefined): void {
  const isNew = (key: string) => !keys.importedKeys.includes(getPublicKey(key));
  for (const guest of guests) {
    const storedGuest = keys.guests.find(({ key }) => key === guest.key);
    if (storedGuest) storedGuest.account ??= guest.account;
    else if (isNew(guest.key)) keys.guests.push(guest);
  }
  keys.guests.sort((left, right) => Number(!left.account) - Number(!right.account));
  if (session && isNew(session.key)) keys.session ??= session;
}

export async function importLegacyKeys(chain: ChainInfo): Promise<void> {
  const readRecord = async <T extends { id: string }>(name: string) =>
    (await readLegacyRecords<T>(name, STORAGE_TIMEOUT_MS)).find(({ id }) => id === chain.chain_id);
  const [backup, endedSessions] = await Promise.all([
    readRecord<GuestBackup>(GUEST_BACKUP_NAME),
    readRecord<{ id: string; publicKeys: string[] }>(ENDED_SESSIONS_NAME),
  ]).catch(throwStorageError);
  const fields = [...GUEST_FIELDS, ...SESSION_FIELDS];
  const values = readFields(chain, fields);
  if (!backup && !endedSessions && values.every((value) => value === undefined)) return;

  const [guests, session] = [listGuests(chain, backup), findSession(chain, endedSessions?.publicKeys ?? [])];
  const sourceKeys = [findLegacyGuest(chain), parseGuest(backup ?? {}), session].flatMap((source) =>
    source ? [getPublicKey(source.key)] : [],
  );
  const removedKeys = [...(backup?.removedPublicKeys ?? []), ...(endedSessions?.publicKeys ?? [])];
  await updateKeys(chain, (keys) => {
    addKeys(keys, guests, session);
    keys.importedKeys = [...new Set([...keys.importedKeys, ...sourceKeys, ...removedKeys])];
  });
  // An open page of an earlier release may have stored another key meanwhile, which the next import moves.
  if (readFields(chain, fields).some((value, index) => value !== values[index])) return;
  for (const field of fields) Reflect.deleteProperty(findLocalStorage(), getStorageKey(chain, field));
  for (const name of [GUEST_BACKUP_NAME, ENDED_SESSIONS_NAME])
    await removeLegacyRecords(name, [chain.chain_id], STORAGE_TIMEOUT_MS).catch(throwStorageError);
}
