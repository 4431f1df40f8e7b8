/** The encoding of an account's keys and of their signatures. */

import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import type { Decoder } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { createStructType } from "./abi/schema.js";
import { isPasskey, type KeySignature, type SigningKey } from "./keys.js";

export const BYTES_32 = { array: { element: "u8", length: 32 } } as const;
const ED25519_SCHEME = 1;
const SIGNATURE_TYPE = { array: { element: "u8", length: 64 } } as const;

const ASSERTION_TYPE = createStructType("Assertion", [
  { name: "signature", type: SIGNATURE_TYPE },
  { name: "authenticatorData", type: { list: "u8" } },
  { name: "clientData", type: { list: "u8" } },
]);

/** Returns the scheme and the 32 bytes of a key. A passkey's first byte is its scheme. */
export function encodePublicKey(publicKey: string, path: string): Uint8Array {
  if (isPasskey(publicKey)) return hex.decode(publicKey);
  return concatBytes(Uint8Array.of(ED25519_SCHEME), encodeValue(BYTES_32, publicKey, path));
}

export function readPublicKey(decoder: Decoder): string {
  const bytes = decoder.readBytes(1 + BYTES_32.array.length);
  return hex.encode(bytes[0] === ED25519_SCHEME ? bytes.subarray(1) : bytes);
}

export function encodeAuthorization(publicKey: string, signature: KeySignature): Uint8Array {
  return concatBytes(
    encodePublicKey(publicKey, "key.publicKey"),
    encodeValue(isPasskey(publicKey) ? ASSERTION_TYPE : SIGNATURE_TYPE, signature, "signature"),
  );
}

export function skipAuthorization(decoder: Decoder): void {
  decoder.read(isPasskey(readPublicKey(decoder)) ? ASSERTION_TYPE : SIGNATURE_TYPE);
}

/** Returns `key` with a signature of zeros, which only a simulation accepts. */
export function createBlankKey({ publicKey }: SigningKey): SigningKey {
  const [signature, empty] = [new Uint8Array(SIGNATURE_TYPE.array.length), new Uint8Array()];
  return {
    publicKey,
    signMessage: () =>
      isPasskey(publicKey) ? { signature, authenticatorData: empty, clientData: empty } : signature,
  };
}
