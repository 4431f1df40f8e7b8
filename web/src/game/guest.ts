/** The account that this browser has created through `meterchain account serve-sign-up`, with its full key. */

import { type ChainInfo, SecretKey, type Signer } from "@meterchain/client";

import { client } from "../common/client.js";

const SIGN_UP_PATH = "sign-up";
const SIGN_UP_TIMEOUT_MS = 30_000;

export interface Guest {
  account: string;
  keys: [SecretKey];
}

function getStorageKey(chain: ChainInfo, field: "key" | "account"): string {
  return `meterchain/${chain.chain_id}/guest/${field}`;
}

export function readGuest(chain: ChainInfo): Guest | undefined {
  const account = localStorage.getItem(getStorageKey(chain, "account"));
  const secret = localStorage.getItem(getStorageKey(chain, "key"));
  return account && secret ? { account, keys: [SecretKey.fromHex(secret)] } : undefined;
}

export function removeGuest(chain: ChainInfo): void {
  localStorage.removeItem(getStorageKey(chain, "account"));
  localStorage.removeItem(getStorageKey(chain, "key"));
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
  return (await fetch(SIGN_UP_PATH)).ok;
}

/** Creates the account. The key is stored first, so a retry after a lost response finds the same account. */
export async function createGuest(chain: ChainInfo): Promise<Guest> {
  const secret = localStorage.getItem(getStorageKey(chain, "key"));
  const key = secret ? SecretKey.fromHex(secret) : SecretKey.generate();
  localStorage.setItem(getStorageKey(chain, "key"), key.toHex());
  const response = await fetch(SIGN_UP_PATH, {
    method: "POST",
    headers: { "content-type": "application/json" },
    body: JSON.stringify({ public_key: key.publicKey }),
    signal: AbortSignal.timeout(SIGN_UP_TIMEOUT_MS),
  }).catch((cause: unknown) => {
    throw new Error("The sign-up service is not answering. Try again in a moment.", { cause });
  });
  if (!response.ok) throw new Error(await response.text());
  const { account, height } = (await response.json()) as { account: string; height: number };
  localStorage.setItem(getStorageKey(chain, "account"), account);
  // The service may use a node that is ahead of the page's.
  await client.getBlockSummary(height);
  return { account, keys: [key] };
}
