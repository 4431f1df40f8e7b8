/** The guest account whose full key this browser keeps. `meterchain account serve-sign-up` creates it. */

import { type Account, type ChainInfo, SecretKey, type Signer } from "@meterchain/client";

import { IndexedStore, WRITE_RETRY_INTERVAL_MS } from "../../../sdk/typescript/src/indexed-store.js";
import { BASE_URL, client } from "../common/client.js";
import { loadOptionalAccount } from "./accounts.js";
import { CONTRACT_NAME, replaceSession, type Session } from "./session.js";
import { storeText, useStoredText } from "./storage.js";

const SIGN_UP_URL = new URL("sign-up", BASE_URL);
const SIGN_UP_TIMEOUT_MS = 30_000;
const UNAVAILABLE_MESSAGE = "The sign-up service is not answering. Try again in a moment.";
const REPLACED_KEY_MESSAGE = "The key on this device was changed in the meantime.";
const STORAGE_FAILURE_MESSAGE =
  "This browser cannot save the account's key. Free some disk space and try again.";
/** The service names an account with this prefix and this many digits of its first key. */
const NAME_PREFIX = "guest-";
const NAME_DIGIT_COUNT = 12;

/** Exceeds the number of keys that players can remove before `localStorage` reaches the disk. */
const MAX_REMOVED_KEY_COUNT = 32;
const GUEST_FIELDS = ["key", "state", "account"] as const;

type GuestFields = Partial<Record<(typeof GUEST_FIELDS)[number], string | undefined>>;

/** For each chain, a copy of the guest's fields. A crash of the browser loses the latest writes to `localStorage`. */
const keyBackups = new IndexedStore<GuestFields & { id: string; removedPublicKeys?: string[] }>("guest-keys");

/** The guest's key is not on the account until the staff have recovered it. */
export class PendingRecoveryError extends Error {}

export interface Guest {
  account: string;
  keys: [SecretKey];
}

/** Whether the player has a copy of the key, and whether the key was made for the staff to put on the account. */
type GuestState = "saved" | "recovering" | "recovering-saved";

export function isRecovering(state: string | null): boolean {
  return state === "recovering" || state === "recovering-saved";
}

function getStorageKey(chain: ChainInfo, field: keyof GuestFields | "public-key"): string {
  return `meterchain/${chain.chain_id}/guest/${field}`;
}

/** No component keeps the result, so a key that any tab has removed is gone at once. */
export function readGuest(chain: ChainInfo): Guest | undefined {
  const account = localStorage.getItem(getStorageKey(chain, "account"));
  const secret = localStorage.getItem(getStorageKey(chain, "key"));
  return account && secret ? { account, keys: [SecretKey.fromHex(secret)] } : undefined;
}

/** Follows the guest's name and state, without the key. */
export function useGuest(chain: ChainInfo) {
  const account = useStoredText(getStorageKey(chain, "account"));
  return { account, state: useStoredText(getStorageKey(chain, "state")) as GuestState | null };
}

function readGuestFields(chain: ChainInfo): GuestFields {
  return Object.fromEntries(
    GUEST_FIELDS.map((field) => [field, localStorage.getItem(getStorageKey(chain, field)) ?? undefined]),
  );
}

function writeGuestFields(chain: ChainInfo, fields: GuestFields): void {
  // Another tab must not read the previous account with the new key.
  if (fields.key !== readGuestFields(chain).key) storeText(getStorageKey(chain, "account"), undefined);
  for (const field of GUEST_FIELDS) storeText(getStorageKey(chain, field), fields[field]);
  // This reaches the disk no earlier than the key, and stays as long as its backup. So no crash leaves it without the key.
  if (fields.key) storeText(getStorageKey(chain, "public-key"), SecretKey.fromHex(fields.key).publicKey);
}

/**
 * Replaces the fields in `localStorage` at once, and resolves once their backup is on disk, or to false if that write fails.
 * With `keepsOtherKey`, the backup of a key that a crash has lost from `localStorage` is restored instead of replaced.
 * A repeated write passes the `previousKey` that its first attempt has removed from `localStorage`.
 */
async function commitGuestFields(
  chain: ChainInfo,
  fields: GuestFields,
  { keepsOtherKey = false, previousKey = readGuestFields(chain).key } = {},
): Promise<boolean | undefined> {
  const id = chain.chain_id;
  const previousPublicKey = localStorage.getItem(getStorageKey(chain, "public-key"));
  writeGuestFields(chain, fields);
  // A key of release 0.3.0 has no public key, whose absence shows that `localStorage` has lost the backup's key.
  const defersPublicKey = keepsOtherKey && fields.key !== undefined && !previousPublicKey;
  if (defersPublicKey) storeText(getStorageKey(chain, "public-key"), undefined);
  const isCommitted = await keyBackups.updateRecords((records, store) => {
    const backup = records.find((record) => record.id === id);
    const removedKeys = new Set(backup?.removedPublicKeys);
    const replacedKey = previousKey ? SecretKey.fromHex(previousKey).publicKey : previousPublicKey;
    // A backup that has never seen the key in `localStorage` is the older one: that key's write has failed.
    const isOtherKey =
      backup?.key &&
      (replacedKey && previousPublicKey ? removedKeys.has(replacedKey) : backup.key !== previousKey);
    const keptBackup = keepsOtherKey && isOtherKey ? backup : undefined;
    if (keptBackup) void restoreGuest(chain);
    if (keptBackup && fields.key) return;
    if (defersPublicKey && previousKey === readGuestFields(chain).key)
      storeText(getStorageKey(chain, "public-key"), replacedKey ?? undefined);
    if (previousPublicKey) removedKeys.add(previousPublicKey);
    if (previousKey) removedKeys.add(SecretKey.fromHex(previousKey).publicKey);
    if (backup?.key && !keptBackup) removedKeys.add(SecretKey.fromHex(backup.key).publicKey);
    if (fields.key) removedKeys.delete(SecretKey.fromHex(fields.key).publicKey);
    const removedPublicKeys = [...removedKeys].slice(-MAX_REMOVED_KEY_COUNT);
    store.put({ ...(keptBackup ?? fields), id, removedPublicKeys });
  }, "strict");
  if (isCommitted && !fields.key && !readGuestFields(chain).key)
    storeText(getStorageKey(chain, "public-key"), undefined);
  return isCommitted;
}

function setGuestState(chain: ChainInfo, state: GuestState | undefined): void {
  void commitGuestFields(chain, { ...readGuestFields(chain), state }, { keepsOtherKey: true });
}

/** Resolves once the removal is on disk, or another key is stored. Calls `onFailure` after each failed write. */
export async function removeGuest(chain: ChainInfo, onFailure: () => void): Promise<void> {
  const previousKey = readGuestFields(chain).key;
  while ((await commitGuestFields(chain, {}, { keepsOtherKey: true, previousKey })) === false) {
    onFailure();
    await new Promise((resolve) => setTimeout(resolve, WRITE_RETRY_INTERVAL_MS));
    if (readGuestFields(chain).key) return;
  }
}

/**
 * Repeats the changes that a crash has undone, and a removal that the backup has missed. A key that the backup does
 * not know stays, because it may have no copy. Resolves to false if the backup is unreadable.
 */
export function restoreGuest(chain: ChainInfo): Promise<boolean | undefined> {
  return keyBackups.updateRecords((records) => {
    const backup = records.find(({ id }) => id === chain.chain_id);
    if (!backup) return;
    const { key, account } = readGuestFields(chain);
    const publicKey = localStorage.getItem(getStorageKey(chain, "public-key"));
    if (backup.key && backup.key !== key && SecretKey.fromHex(backup.key).publicKey === publicKey) {
      void commitGuestFields(chain, readGuestFields(chain));
      return;
    }
    const isRemoved = key && backup.removedPublicKeys?.includes(SecretKey.fromHex(key).publicKey);
    // A key is removed only after its session has ended.
    if (isRemoved) replaceSession(chain, undefined);
    if (!key || isRemoved || (key === backup.key && !account)) writeGuestFields(chain, backup);
    if (!readGuestFields(chain).key) storeText(getStorageKey(chain, "public-key"), undefined);
  });
}

/** Precedes each change of the key, which overwrites the backup. That may hold the only copy of a key. */
async function requireRestoredGuest(chain: ChainInfo): Promise<void> {
  if ((await restoreGuest(chain)) === false) throw new Error(STORAGE_FAILURE_MESSAGE);
}

/** Records that the account has the guest's key. */
export function finishRecovery(chain: ChainInfo): void {
  const state = localStorage.getItem(getStorageKey(chain, "state"));
  if (isRecovering(state)) setGuestState(chain, state === "recovering" ? undefined : "saved");
}

/**
 * Stores `guest`. Returns false if that would remove another key, and the player declines. Throws and keeps the
 * previous key if the write of the backup fails.
 */
export async function replaceGuest(
  chain: ChainInfo,
  { account, keys: [key] }: Guest,
  state: GuestState,
): Promise<boolean> {
  await requireRestoredGuest(chain);
  // Beside a key of release 0.3.0, the backup can hold the only copy of another.
  const backup = (await keyBackups.readRecords())?.find(({ id }) => id === chain.chain_id);
  const previous = readGuestFields(chain);
  const previousPublicKey = localStorage.getItem(getStorageKey(chain, "public-key")) ?? undefined;
  const names = [previous, previousPublicKey ? undefined : backup].flatMap((fields) =>
    fields?.key && fields.account && fields.key !== key.toHex() ? [fields.account] : [],
  );
  const question = `This replaces the key of ${[...new Set(names)].join(" and of ")} on this device. Without a saved copy, it is lost. Continue?`;
  if (names.length > 0 && !confirm(question)) return false;
  if ((await commitGuestFields(chain, { key: key.toHex(), state, account })) !== false) return true;
  if (readGuestFields(chain).key === key.toHex()) {
    writeGuestFields(chain, previous);
    storeText(getStorageKey(chain, "public-key"), previousPublicKey);
  }
  throw new Error(STORAGE_FAILURE_MESSAGE);
}

export function isGuestName(name: string): boolean {
  return name.startsWith(NAME_PREFIX);
}

export function isAccountKey({ keys }: Account, { publicKey }: SecretKey): boolean {
  return keys.some(({ public_key, scope }) => public_key === publicKey && scope === "full");
}

/** Returns the key in `text`, as it is saved, pasted or typed. */
export function findSecretKey(text: string): SecretKey | undefined {
  const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(text.replace(/[\s"']/g, ""))?.[1];
  return digits === undefined ? undefined : SecretKey.fromHex(digits);
}

export function downloadGuestKey(chain: ChainInfo): void {
  const guest = readGuest(chain);
  if (!guest) return;
  const link = document.createElement("a");
  link.download = `${guest.account}.key`;
  link.href = `data:application/octet-stream,${guest.keys[0].toHex()}`;
  link.click();
  const state = localStorage.getItem(getStorageKey(chain, "state"));
  setGuestState(chain, isRecovering(state) ? "recovering-saved" : "saved");
}

/** Stores the key in `text` as in {@link replaceGuest}. A recovered account is not named after its key, so `names` are tried too. */
export async function importGuestKey(chain: ChainInfo, text: string, names: string[] = []): Promise<boolean> {
  const key = findSecretKey(text);
  if (!key) throw new Error("That is not a saved key. A key has 64 digits and letters.");
  for (const name of [
    `${NAME_PREFIX}${key.publicKey.slice(0, NAME_DIGIT_COUNT)}`,
    ...names.filter(isGuestName),
  ]) {
    const account = await loadOptionalAccount(name);
    if (account && isAccountKey(account, key))
      return replaceGuest(chain, { account: name, keys: [key] }, "saved");
  }
  throw new Error(
    "No guest account has this key. If the staff have recovered your account, enter its guest name and load the key from after the recovery.",
  );
}

/** Approves a new session key with the guest's key. */
export async function createGuestSession(chain: ChainInfo): Promise<Session> {
  const getGuest = () =>
    readGuest(chain) ?? Promise.reject(new Error("The account's key was removed from this device."));
  const guest = await getGuest();
  if (!isAccountKey(await client.getAccount(guest.account), guest.keys[0]))
    throw isRecovering(localStorage.getItem(getStorageKey(chain, "state")))
      ? new PendingRecoveryError(
          `The staff have not recovered ${guest.account} yet. Show them the command above.`,
        )
      : new Error(
          `This key no longer belongs to ${guest.account}. Load the current key, or choose “I lost my key”.`,
        );
  const session = await client.createSession(guest, CONTRACT_NAME);
  // Any tab may have removed or replaced the key during the approval.
  if ((await getGuest()).keys[0].publicKey !== guest.keys[0].publicKey) throw new Error(REPLACED_KEY_MESSAGE);
  finishRecovery(chain);
  return session;
}

/** Returns whether the page has a full key of `account`. */
export function hasFullKey(chain: ChainInfo, account: string): boolean {
  return chain.is_devnet || readGuest(chain)?.account === account;
}

export async function getFullSigner(chain: ChainInfo, account: string): Promise<Signer> {
  const guest = readGuest(chain);
  return guest?.account === account ? guest : client.getDevnetSigner(account);
}

/** Returns whether the page's origin has a sign-up service. A node by itself answers 404. */
export async function detectSignUpService(): Promise<boolean> {
  const { ok, status } = await fetch(SIGN_UP_URL, { signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS) });
  if (status >= 500 || status === 429) throw new Error(UNAVAILABLE_MESSAGE);
  return ok;
}

/** Creates the account. The key is stored first, so a retry after a lost response or a crash finds the same account. */
export async function createGuest(chain: ChainInfo): Promise<void> {
  await requireRestoredGuest(chain);
  const restored = readGuest(chain);
  if (restored)
    throw new Error(`No account was created, because this device has the key of ${restored.account}.`);
  const secret = readGuestFields(chain).key;
  const key = secret ? SecretKey.fromHex(secret) : SecretKey.generate();
  if ((await commitGuestFields(chain, { key: key.toHex() })) === false)
    throw new Error(STORAGE_FAILURE_MESSAGE);
  const response = await fetch(SIGN_UP_URL, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ public_key: key.publicKey }),
    signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS),
  }).catch((cause: unknown) => {
    throw new Error(UNAVAILABLE_MESSAGE, { cause });
  });
  // A reverse proxy's error page is not meant for a player.
  const isPlainText =
    response.headers.get("content-type")?.startsWith("text/plain") && response.status !== 502;
  if (!response.ok) throw new Error(isPlainText ? await response.text() : UNAVAILABLE_MESSAGE);
  const { account, height } = (await response.json()) as { account: string; height: number };
  // A key that was loaded during the request keeps its own name. The new account is still empty.
  if (localStorage.getItem(getStorageKey(chain, "key")) !== key.toHex())
    throw new Error(REPLACED_KEY_MESSAGE);
  await commitGuestFields(chain, { ...readGuestFields(chain), account });
  // The service may use a node that is ahead of the page's.
  await client.getBlockSummary(height);
}
