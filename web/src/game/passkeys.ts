/** Accounts whose full keys are passkeys. The player never sees a key, and this browser stores no secret but the session's. */

import {
  type AccountKey,
  type ChainInfo,
  createAddKeyAction,
  createSetKeysAction,
  isName,
  Passkey,
  PendingTransactionError,
  type RecoveryLink,
  redeemRecoveryLink,
  type Signer,
} from "@meterchain/client";

import { client } from "../common/client.js";
import { loadOptionalAccount } from "./accounts.js";
import { findFullSigner, isAccountKey, isGuestName, requestAccount } from "./guest.js";
import { CONTRACT_NAME, replaceSession, type Session } from "./session.js";
import { loadKeys, updateKeys } from "./storage.js";

const FIRST_PASSKEY_PROTOCOL_VERSION = 5;
const NAME_MESSAGE =
  "A name has 1 to 32 letters, digits, dots, hyphens or underscores. It starts with a letter or a digit, and not with guest-.";

const redemptions = new Map<string, Awaited<ReturnType<typeof redeemRecoveryLink>>>();

export function acceptsPasskeys(chain: ChainInfo): boolean {
  return chain.protocol_version >= FIRST_PASSKEY_PROTOCOL_VERSION && Passkey.isSupported();
}

function createFullKey({ publicKey }: Passkey): AccountKey {
  return { public_key: publicKey, scope: "full" };
}

async function storePasskey(chain: ChainInfo, account: string, { publicKey, credentialId }: Passkey) {
  await updateKeys(chain, (keys) => (keys.passkey = { account, publicKey, credentialId }));
}

async function recordLocalPasskey(chain: ChainInfo, { publicKey, isLocal }: Passkey): Promise<void> {
  if (isLocal) await updateKeys(chain, (keys) => (keys.localPasskeys ??= []).push(publicKey));
}

async function startSession(chain: ChainInfo, account: string, passkey: Passkey): Promise<void> {
  await storePasskey(chain, account, passkey);
  await replaceSession(chain, await client.createSession({ account, keys: [passkey] }, CONTRACT_NAME));
}

/** The passkey is stored before the request, so that a retry after a lost response finds the same account. */
export async function signUp(chain: ChainInfo, typedName: string): Promise<void> {
  const name = typedName.trim().toLowerCase();
  if (!isName(name) || isGuestName(name)) throw new Error(NAME_MESSAGE);
  const [account, { passkey: record }] = await Promise.all([loadOptionalAccount(name), loadKeys(chain)]);
  const storedPasskey = record?.account === name ? new Passkey(record) : undefined;
  if (account && !(storedPasskey && isAccountKey(account, storedPasskey)))
    throw new Error(`The name ${name} is taken. Choose another, or sign in if it is yours.`);
  const passkey = storedPasskey ?? (await Passkey.create(name));
  await storePasskey(chain, name, passkey);
  await client.getBlockSummary((await requestAccount(passkey.publicKey, name)).height);
  await startSession(chain, name, passkey);
}

/** Lets the player pick any passkey, on this device or on another. */
export async function signIn(chain: ChainInfo): Promise<void> {
  const { account, keys } = await Passkey.discover(client);
  await startSession(chain, account, keys[0]);
}

async function loadOwner(chain: ChainInfo, account: string): Promise<Signer> {
  const owner = await findFullSigner(chain, account);
  if (!owner) throw new Error("End this session and sign in with a passkey first.");
  return owner;
}

/** The browser offers a phone, a security key or this device, except one that has the current passkey. */
export async function addPasskey(chain: ChainInfo, account: string): Promise<void> {
  const owner = await loadOwner(chain, account);
  const passkey = await Passkey.create(account, {
    excluded: owner.keys.filter((key) => key instanceof Passkey),
  });
  await recordLocalPasskey(chain, passkey);
  await client.sendAction(owner, createAddKeyAction(createFullKey(passkey)));
}

/** Keeps only the key with which this device has signed in, its session, and the passkeys that it has added for itself. */
export async function removeOtherDevices(chain: ChainInfo, session: Session): Promise<void> {
  const [owner, account, { localPasskeys = [] }] = await Promise.all([
    loadOwner(chain, session.account),
    client.getAccount(session.account),
    loadKeys(chain),
  ]);
  const publicKeys = [
    ...[...owner.keys, ...session.keys].map(({ publicKey }) => publicKey),
    ...localPasskeys,
  ];
  const keys = account.keys.filter(({ public_key }) => publicKeys.includes(public_key));
  try {
    await client.sendAction(owner, createSetKeysAction(account.name, keys, 1));
  } catch (error) {
    if (!(error instanceof PendingTransactionError)) throw error;
    // A device can have been added since that removal.
    await client.submitTransaction(error.transaction);
    if ((await client.getAccount(account.name)).keys.length > keys.length)
      await removeOtherDevices(chain, session);
  }
}

/** A link works once, so a second attempt continues with the passkey of the first. */
export async function recoverAccount(chain: ChainInfo, link: RecoveryLink): Promise<void> {
  const redemption = redemptions.get(link.key.publicKey) ?? (await redeemRecoveryLink(client, link));
  redemptions.set(link.key.publicKey, redemption);
  const { account, keys } = redemption;
  await startSession(chain, account, keys[0]);
}
