/** The guest account whose full key this browser keeps. `meterchain account serve-sign-up` creates it. */

import {
  type Account,
  type ChainInfo,
  Passkey,
  SecretKey,
  type Signer,
  type SigningKey,
} from "@meterchain/client";

import { BASE_URL, client } from "../common/client.js";
import { loadOptionalAccount } from "./accounts.js";
import { importLegacyKeys } from "./legacy-keys.js";
import { CONTRACT_NAME, createSessionRecord } from "./session.js";
import { type GuestRecord, loadKeys, updateKeys, useStoredKeys } from "./storage.js";

const SIGN_UP_URL = new URL("sign-up", BASE_URL);
const SIGN_UP_TIMEOUT_MS = 30_000;
const UNAVAILABLE_MESSAGE = "The sign-up service is not answering. Try again in a moment.";
const REPLACED_KEY_MESSAGE = "The key on this device was changed in the meantime.";
const MAX_KEY_FILE_BYTES = 1_024;
/** The service names an account with this prefix and this many digits of its first key. */
const NAME_PREFIX = "guest-";
const NAME_DIGIT_COUNT = 12;

/** The guest's key is not on the account until the staff have recovered it. */
export class PendingRecoveryError extends Error {}

export async function loadGuest(chain: ChainInfo): Promise<GuestRecord | undefined> {
  return (await loadKeys(chain)).guests[0];
}

export function useGuest(chain: ChainInfo): Partial<GuestRecord> {
  return useStoredKeys(chain).guests[0] ?? {};
}

/** Sets `fields` of the guest with the secret `key`, and returns whether that is still stored. */
export function updateGuest(chain: ChainInfo, key: string, fields: Partial<GuestRecord>): Promise<boolean> {
  return updateKeys(chain, ({ guests }) => {
    const guest = guests.find((candidate) => candidate.key === key);
    Object.assign(guest ?? {}, fields);
    return guest !== undefined;
  });
}

/** Makes the guest with the secret `key` the one that the page uses. */
export async function selectGuest(chain: ChainInfo, key: string): Promise<void> {
  await updateKeys(chain, ({ guests }) =>
    guests.sort((left, right) => Number(right.key === key) - Number(left.key === key)),
  );
}

export async function removeGuest(chain: ChainInfo, key: string): Promise<void> {
  await updateKeys(chain, (keys) => (keys.guests = keys.guests.filter((guest) => guest.key !== key)));
}

/** Stores `guest` in place of the current one. Returns false if that would remove another key, and the player declines. */
export async function replaceGuest(chain: ChainInfo, guest: GuestRecord): Promise<boolean> {
  const { guests: previousGuests } = await loadKeys(chain);
  const replaced = previousGuests.find(({ key }) => key === guest.key) ?? previousGuests[0];
  const question = `This replaces the key of ${replaced?.account ?? ""} on this device. Without a saved copy, it is lost. Continue?`;
  if (replaced?.account && replaced.key !== guest.key && !confirm(question)) return false;
  // What another tab has stored since the question stays.
  const isReplaced = ({ key, account }: GuestRecord) =>
    key === guest.key || (key === replaced?.key && account === replaced.account);
  await updateKeys(
    chain,
    (keys) => (keys.guests = [guest, ...keys.guests.filter((other) => !isReplaced(other))]),
  );
  return true;
}

export function isGuestName(name: string): boolean {
  return name.startsWith(NAME_PREFIX);
}

export function isAccountKey({ keys }: Account, { publicKey }: SigningKey): boolean {
  return keys.some(({ public_key, scope }) => public_key === publicKey && scope === "full");
}

/** Returns the key in `text`, as it is saved, pasted or typed. */
export function findSecretKey(text: string): SecretKey | undefined {
  const digits = /^(?:0x)?([0-9a-f]{64})$/i.exec(text.replace(/[\s"']/g, ""))?.[1];
  return digits === undefined ? undefined : SecretKey.fromHex(digits);
}

export function readKeyFile(file: File): Promise<string> {
  return file.slice(0, MAX_KEY_FILE_BYTES).text();
}

/** Starts a download, which the browser or the player may still refuse or cancel. */
export function downloadKey({ key, account = "guest" }: GuestRecord): void {
  const link = document.createElement("a");
  link.download = `${account}.key`;
  link.href = `data:application/octet-stream,${key}`;
  link.click();
}

export async function downloadGuestKey(chain: ChainInfo): Promise<void> {
  const guest = await loadGuest(chain);
  if (guest) downloadKey(guest);
}

/** Counts the guest's key as saved if `file` holds it. */
export async function verifyKeyFile(chain: ChainInfo, file: File): Promise<void> {
  const [key, guest] = [findSecretKey(await readKeyFile(file))?.toHex(), await loadGuest(chain)];
  if (!guest) return;
  if (key !== guest.key)
    throw new Error(`That file does not hold the key of ${guest.account ?? ""}. Save the key again.`);
  await updateGuest(chain, key, { isSaved: true });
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
      return replaceGuest(chain, { account: name, key: key.toHex(), isSaved: true });
  }
  throw new Error(
    "No guest account has this key. If the staff have recovered your account, enter its guest name and load the key from after the recovery.",
  );
}

/** Approves a new session key with the guest's key, and stores it. */
export async function startGuestSession(chain: ChainInfo): Promise<void> {
  const guest = await loadGuest(chain);
  if (!guest?.account) throw new Error("The account's key was removed from this device.");
  const { account } = guest;
  const key = SecretKey.fromHex(guest.key);
  if (!isAccountKey(await client.getAccount(account), key))
    throw guest.isRecovering
      ? new PendingRecoveryError(`The staff have not recovered ${account} yet. Show them the command above.`)
      : new Error(
          `This key no longer belongs to ${account}. Load the current key, or choose “I lost my key”.`,
        );
  const session = createSessionRecord(await client.createSession({ account, keys: [key] }, CONTRACT_NAME));
  const isStarted = await updateKeys(chain, (keys) => {
    const [current] = keys.guests;
    // Any tab may have removed or replaced the key during the approval.
    if (current?.key !== guest.key) return false;
    [current.isRecovering, keys.session] = [false, session];
    // That passkey may be lost, so it must not be needed to remove it.
    if (keys.passkey?.account === account) keys.passkey = undefined;
    return true;
  });
  if (!isStarted) throw new Error(REPLACED_KEY_MESSAGE);
}

/** Returns `account` with a full key, if the page has one. */
export async function findFullSigner(chain: ChainInfo, account: string): Promise<Signer | undefined> {
  const {
    guests: [guest],
    passkey,
  } = await loadKeys(chain);
  if (passkey?.account === account) return { account, keys: [new Passkey(passkey)] };
  if (guest?.account === account) return { account, keys: [SecretKey.fromHex(guest.key)] };
  return chain.is_devnet ? client.getDevnetSigner(account) : undefined;
}

/** Returns whether the page's origin has a sign-up service. A node by itself answers 404. */
export async function detectSignUpService(): Promise<boolean> {
  const { ok, status } = await fetch(SIGN_UP_URL, { signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS) });
  if (status >= 500 || status === 429) throw new Error(UNAVAILABLE_MESSAGE);
  return ok;
}

/** Asks the sign-up service for an account. Without `name`, the service derives one from the key. */
export async function requestAccount(
  publicKey: string,
  name?: string,
): Promise<{ account: string; height: number }> {
  const response = await fetch(SIGN_UP_URL, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ public_key: publicKey, name }),
    signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS),
  }).catch((cause: unknown) => {
    throw new Error(UNAVAILABLE_MESSAGE, { cause });
  });
  // A reverse proxy's error page is not meant for a player.
  const isPlainText =
    response.headers.get("content-type")?.startsWith("text/plain") && response.status !== 502;
  if (!response.ok) throw new Error(isPlainText ? await response.text() : UNAVAILABLE_MESSAGE);
  return (await response.json()) as { account: string; height: number };
}

/**
 * Creates the account, unless this browser has a guest. The key is stored first, so another tab, or a retry after a
 * lost response or a crash, finds the same account.
 */
export async function createGuest(chain: ChainInfo): Promise<void> {
  // A page of an earlier release may have created one since this page was loaded.
  await importLegacyKeys(chain);
  const guest = await updateKeys(chain, (keys) => {
    const [first = { key: SecretKey.generate().toHex() }, ...others] = keys.guests;
    keys.guests = [first, ...others];
    return first;
  });
  if (guest.account) return;
  const { account, height } = await requestAccount(SecretKey.fromHex(guest.key).publicKey);
  // A key that was loaded during the request has replaced this one. The new account is still empty.
  if (!(await updateGuest(chain, guest.key, { account }))) throw new Error(REPLACED_KEY_MESSAGE);
  // The service may use a node that is ahead of the page's.
  await client.getBlockSummary(height);
}
