/** Public keys, and Ed25519 secret keys. Of WebCrypto those need only `getRandomValues`, which plain-HTTP pages have too. */

import { ed25519 } from "@noble/curves/ed25519.js";
import { p256 } from "@noble/curves/nist.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { bech32m, hex } from "@scure/base";

import { MeterchainError } from "./errors.js";
import type { ChainInfo } from "./models.js";

const PUBLIC_KEY_PREFIX = "mcpk";
const KEY_BYTES = 32;

/** A WebAuthn assertion whose challenge is the signed message. */
export interface Assertion {
  /** `r` and the lower `s`, as 32 big-endian bytes each. */
  signature: Uint8Array;
  authenticatorData: Uint8Array;
  clientData: Uint8Array;
}

/** An Ed25519 signature, or a passkey's assertion. */
export type KeySignature = Uint8Array | Assertion;

/** Anything that signs, such as a {@link SecretKey}, a `Passkey` or a wallet. */
export interface SigningKey {
  /** Hex. */
  readonly publicKey: string;
  /** If false, the client also uses the key to authenticate its WebSockets. */
  readonly needsPrompt?: boolean;
  signMessage(message: Uint8Array): KeySignature | Promise<KeySignature>;
}

/** An account with one session key, or with as many full keys as its threshold. */
export interface Signer {
  account: string;
  keys: readonly SigningKey[];
}

export class SecretKey implements SigningKey {
  readonly #seed: Uint8Array;
  readonly publicKey: string;

  private constructor(seed: Uint8Array) {
    this.#seed = seed;
    this.publicKey = hex.encode(ed25519.getPublicKey(seed));
  }

  /** A getter, so that the key's JSON has only `publicKey`. */
  get needsPrompt(): boolean {
    return false;
  }

  static generate(): SecretKey {
    return new SecretKey(ed25519.utils.randomSecretKey());
  }

  /** Reads the result of {@link toHex}, or the content of a file from `meterchain key generate`. */
  static fromHex(text: string): SecretKey {
    const digits = text.trim();
    if (!/^[0-9a-f]{64}$/i.test(digits))
      throw new MeterchainError("invalid_key", "expected a secret key of 64 hex digits");
    return new SecretKey(hex.decode(digits));
  }

  toHex(): string {
    return hex.encode(this.#seed);
  }

  signMessage(message: Uint8Array): Uint8Array {
    return ed25519.sign(message, this.#seed);
  }
}

/** Returns whether the hex `publicKey` has the form of a passkey, a compressed P-256 point. */
export function isPasskey(publicKey: string): boolean {
  return /^0[23][0-9a-f]{64}$/i.test(publicKey);
}

/** Returns the hex `publicKey` as `mcpk1…`, the form for people, whose checksum reveals a mistyped character. */
export function formatPublicKey(publicKey: string): string {
  return bech32m.encodeFromBytes(PUBLIC_KEY_PREFIX, hex.decode(publicKey));
}

/**
 * Returns the hex of a public key that a person has copied or typed as `mcpk1…`.
 * Throws `invalid_key` unless its checksum holds.
 */
export function parsePublicKey(text: string): string {
  const trimmedText = text.trim();
  const bytes = decodeCheckedKey(trimmedText);
  if (!bytes) {
    const message = `the value that starts with ${trimmedText.slice(0, 4)} has no valid checksum: expected a public key as ${PUBLIC_KEY_PREFIX}1…`;
    throw new MeterchainError("invalid_key", message);
  }
  checkPublicKey(hex.encode(bytes));
  return hex.encode(bytes);
}

function decodeCheckedKey(text: string): Uint8Array | undefined {
  try {
    const { prefix, bytes } = bech32m.decodeToBytes(text);
    return prefix === PUBLIC_KEY_PREFIX && (bytes.length === KEY_BYTES || isPasskey(hex.encode(bytes)))
      ? bytes
      : undefined;
  } catch {
    return undefined;
  }
}

/** Returns a key that a program has passed, in hex. Text with the prefix `mcpk` is parsed. */
export function convertPublicKey(publicKey: string): string {
  return publicKey.trim().toLowerCase().startsWith(PUBLIC_KEY_PREFIX) ? parsePublicKey(publicKey) : publicKey;
}

/** Throws `invalid_key` unless `publicKey` is a point of prime order, as that of every secret key is. */
export function checkPublicKey(publicKey: string): void {
  try {
    const point = (isPasskey(publicKey) ? p256 : ed25519).Point.fromHex(publicKey);
    if (point.isTorsionFree() && !point.isSmallOrder()) return;
  } catch {
    // The value is no point.
  }
  // The message omits the value, which can be a secret.
  const message = `the value that starts with ${publicKey.slice(0, 4)} is not a public key: it is mistyped, or it is a secret key`;
  throw new MeterchainError("invalid_key", message);
}

/** Returns the publicly known key of `account`. Throws `not_a_devnet` on any other chain. */
export function deriveDevnetKey(
  chain: Pick<ChainInfo, "chain_id" | "is_devnet">,
  account: string,
): SecretKey {
  if (!chain.is_devnet) {
    throw new MeterchainError(
      "not_a_devnet",
      `chain ${chain.chain_id} is not a devnet, so its keys cannot be derived`,
    );
  }
  return SecretKey.fromHex(hex.encode(sha256(utf8ToBytes(`meterchain/devnet/${account}`))));
}
