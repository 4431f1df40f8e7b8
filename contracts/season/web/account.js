// The player's passkeys and session. The browser stores no secret but the session's key.

import {
  ApiError,
  Client,
  createAddKeyAction,
  createRemoveKeyAction,
  createSetKeysAction,
  isName,
  isPasskey,
  Passkey,
  PendingTransactionError,
  SecretKey,
  UnknownOutcomeError,
} from "./client.js";

/** @import { PasskeyRecord } from "./client.js" */
/** @typedef {{ account: string, passkey: PasskeyRecord, sessionKey?: string }} StoredPlayer */
/** @typedef {{ account: string, passkey: Passkey, sessionKey: SecretKey }} Player */

const STORAGE_KEY = "season-player";
/** A session can play and approve the game's prices, but cannot change the account's keys. */
const SESSION_CALLS = ["token:approve", "season"];

export const client = new Client(location.origin);
/** The contract's account pays for the players if it has made that offer. */
export const sponsor = (await client.getAccount("season")).sponsorship ? "season" : undefined;

function loadStoredPlayer() {
  /** @type {unknown} */
  const stored = JSON.parse(localStorage.getItem(STORAGE_KEY) ?? "null");
  return /** @type {StoredPlayer | null} */ (stored);
}

/** @param {StoredPlayer} player */
function storePlayer(player) {
  localStorage.setItem(STORAGE_KEY, JSON.stringify(player));
}

/** @returns {Promise<Player | undefined>} The stored player, unless its session has expired or was removed. */
export async function loadPlayer() {
  const stored = loadStoredPlayer();
  if (!stored?.sessionKey) return undefined;
  const sessionKey = SecretKey.fromHex(stored.sessionKey);
  const account = await findAccount(stored.account);
  const scope = account?.keys.find(({ public_key }) => public_key === sessionKey.publicKey)?.scope;
  if (!account || typeof scope !== "object" || scope.session.expiry_slot <= account.slot) return undefined;
  return { account: stored.account, passkey: new Passkey(stored.passkey), sessionKey };
}

/** @param {string} name */
async function findAccount(name) {
  try {
    return await client.getAccount(name);
  } catch (error) {
    if (error instanceof ApiError && error.code === "unknown_account") return undefined;
    throw error;
  }
}

/** @param {{ account: string, keys: [Passkey] }} owner */
export async function startSession(owner) {
  const { keys } = await client.createSession(owner, SESSION_CALLS, { sponsor });
  storePlayer({ account: owner.account, passkey: owner.keys[0], sessionKey: keys[0].toHex() });
}

/**
 * Returns false once any tab has signed out or started another session.
 * @param {Player} player
 */
export function isSignedIn({ sessionKey }) {
  return loadStoredPlayer()?.sessionKey === sessionKey.toHex();
}

/**
 * Forgets the session's key, and removes it from the account. If that fails, it expires within an hour.
 * @param {Player} player
 */
export async function signOut({ account, passkey, sessionKey }) {
  localStorage.removeItem(STORAGE_KEY);
  const action = createRemoveKeyAction(sessionKey.publicKey);
  await client.submitTransaction(await client.signAction({ account, keys: [passkey] }, action, { sponsor }));
}

/**
 * The passkey is stored before the request, so that a retry after a lost response finds the same account.
 * @param {string} typedName
 */
export async function signUp(typedName) {
  const account = typedName.trim().toLowerCase();
  if (!isName(account)) throw new Error("A name has 1 to 32 letters, digits, dots, hyphens or underscores.");
  const stored = loadStoredPlayer();
  if (stored?.account !== account && (await findAccount(account)))
    throw new Error(`The name ${account} is taken. Choose another, or sign in if it is yours.`);
  const passkey = stored?.account === account ? new Passkey(stored.passkey) : await Passkey.create(account);
  storePlayer({ account, passkey });
  const response = await fetch("sign-up", {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ public_key: passkey.publicKey, name: account }),
  });
  if (!response.ok) throw new Error(`The sign-up failed. ${await response.text()}`);
  /** @type {unknown} */
  const body = await response.json();
  await client.getBlockSummary(/** @type {{ height: number }} */ (body).height);
  await startSession({ account, keys: [passkey] });
}

/**
 * Returns the outcome of the identical call that `error` reports, which blocks others until then.
 * @param {unknown} error
 */
export function collectPendingCall(error) {
  if (!(error instanceof PendingTransactionError)) throw error;
  return client.submitTransaction(error.transaction);
}

/** @param {Player} player */
export async function countPasskeys({ account }) {
  return (await client.getAccount(account)).keys.filter(({ public_key }) => isPasskey(public_key)).length;
}

/** @param {Player} player */
export async function addDevice({ account, passkey }) {
  const { publicKey } = await Passkey.create(account, { excluded: [passkey] });
  const action = createAddKeyAction({ public_key: publicKey, scope: "full" });
  await client.sendAction({ account, keys: [passkey] }, action);
}

/**
 * Keeps only this device's passkey and session.
 * @param {Player} player
 * @returns {Promise<void>}
 */
export async function removeOtherDevices(player) {
  const { account, passkey, sessionKey } = player;
  const keys = (await client.getAccount(account)).keys.filter(({ public_key }) =>
    [passkey.publicKey, sessionKey.publicKey].includes(public_key),
  );
  try {
    await client.sendAction({ account, keys: [passkey] }, createSetKeysAction(account, keys, 1));
  } catch (error) {
    if (!(error instanceof PendingTransactionError)) throw error;
    // Whatever the outcome of that earlier removal, a device can have signed in since.
    const [outcome] = await client.submitBatch([error.transaction]);
    if (outcome instanceof UnknownOutcomeError) throw outcome;
    await removeOtherDevices(player);
  }
}
