/** Merkle proofs. The state key and the root always come from the caller, never from the proof. */

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { decodeRow } from "./abi/decode.js";
import { encodeRowKey, encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import type { Abi, AbiTable } from "./abi/schema.js";
import { decodeAccount } from "./account.js";
import { MeterchainError } from "./errors.js";
import type { AccountRecord, Proof } from "./models.js";
import { BYTES_32 } from "./transaction.js";

const ACCOUNT_PREFIX = Uint8Array.of(1);
const ROW_PREFIX = Uint8Array.of(4);
const HASHED_LEAF_TAG = 0;
const HASHED_INNER_TAG = 1;
const ORDERED_LEAF_TAG = 2;
const ORDERED_INNER_TAG = 3;
const EMPTY_ROOT = new Uint8Array(32);

/** Returns the state root after the block at `height`, from a source that the caller trusts. */
export type StateRootSource = (height: number) => string | Promise<string>;

/** Returns the account `name` under `stateRoot`, or null if it is proven absent. Throws `invalid_proof`. */
export function verifyAccountProof(stateRoot: string, name: string, proof: Proof): AccountRecord | null {
  const bytes = verifyProof(stateRoot, concatBytes(ACCOUNT_PREFIX, encodeValue("name", name, "name")), proof);
  return bytes && decodeAccount(bytes);
}

/**
 * Returns the row's value under `stateRoot`, or undefined if it is proven absent. Throws `invalid_proof`.
 * A hashed table, and a row that is older than one of its fields, need the contract's `abi`.
 */
export function verifyRowProof(
  stateRoot: string,
  contract: string,
  table: AbiTable,
  key: unknown,
  proof: Proof,
  abi?: Pick<Abi, "defaults" | "hashed_tables">,
): unknown {
  const stateKey = concatBytes(
    ROW_PREFIX,
    encodeValue("name", contract, "contract"),
    encodeRowKey(table, key, true, abi),
  );
  const bytes = verifyProof(stateRoot, stateKey, proof);
  return bytes ? decodeRow(table, bytes, abi?.defaults) : undefined;
}

function verifyProof(stateRoot: string, stateKey: Uint8Array, proof: Proof): Uint8Array | null {
  const root = parseValue(BYTES_32, stateRoot, "stateRoot");
  let cause: unknown;
  try {
    const value = proof.value === null ? null : hex.decode(proof.value);
    const isProven = proof.entries
      ? verifyOrderedPath(root, stateKey, value, proof.entries, proof.steps)
      : verifyHashedPath(root, sha256(stateKey), value, proof);
    if (isProven) return value;
  } catch (error) {
    cause = error;
  }
  const message = `the proof does not connect state key ${hex.encode(stateKey)} to state root ${stateRoot}`;
  throw new MeterchainError("invalid_proof", message, { cause });
}

/** Hashes from a leaf up to the root. `readStep` gives an inner node's prefix and the key's bit there. */
function computeRoot(
  leafHash: Uint8Array,
  steps: Proof["steps"],
  readStep: (bitIndex: number) => { prefix: Uint8Array; isRightChild: boolean },
): Uint8Array {
  return steps.reduceRight((hash, step) => {
    const { prefix, isRightChild } = readStep(parseValue("u16", step.bit_index, "bit_index"));
    const sibling = parseValue(BYTES_32, step.sibling, "sibling");
    return sha256(concatBytes(prefix, ...(isRightChild ? [sibling, hash] : [hash, sibling])));
  }, leafHash);
}

/** Checks a proof of protocol version 2, whose tree is ordered by the key itself. */
function verifyOrderedPath(
  root: Uint8Array,
  stateKey: Uint8Array,
  value: Uint8Array | null,
  hexEntries: NonNullable<Proof["entries"]>,
  steps: Proof["steps"],
): boolean {
  if (hexEntries.length === 0) return value === null && steps.length === 0 && equalBytes(root, EMPTY_ROOT);
  const entries = hexEntries.map((entry) => ({ key: hex.decode(entry.key), value: hex.decode(entry.value) }));
  const records = entries.flatMap((entry) => [
    encodeValue("u16", entry.key.length, "key length"),
    encodeValue("u32", entry.value.length, "value length"),
    entry.key,
    entry.value,
  ]);
  const leafHash = sha256(concatBytes(Uint8Array.of(ORDERED_LEAF_TAG), ...records));
  const computedRoot = computeRoot(leafHash, steps, (bitIndex) => {
    // Each byte of the key has nine bits, of which the first is 1.
    const byte = stateKey[Math.floor(bitIndex / 9)];
    return {
      prefix: concatBytes(Uint8Array.of(ORDERED_INNER_TAG), encodeValue("u16", bitIndex, "bit_index")),
      isRightChild: byte !== undefined && ((0x100 | byte) & (0x100 >> (bitIndex % 9))) !== 0,
    };
  });
  const stored = entries.find((entry) => equalBytes(entry.key, stateKey))?.value;
  const matchesLeaf = stored ? value !== null && equalBytes(stored, value) : value === null;
  return matchesLeaf && equalBytes(computedRoot, root);
}

/** Checks a proof of protocol version 1, whose tree is ordered by the key's hash. */
function verifyHashedPath(
  root: Uint8Array,
  keyHash: Uint8Array,
  value: Uint8Array | null,
  { leaf, steps }: Proof,
): boolean {
  if (!leaf) return value === null && steps.length === 0 && equalBytes(root, EMPTY_ROOT);
  const leafKeyHash = parseValue(BYTES_32, leaf.key_hash, "key_hash");
  const leafValueHash = parseValue(BYTES_32, leaf.value_hash, "value_hash");
  const keyHashView = new DataView(keyHash.buffer, keyHash.byteOffset, keyHash.length);
  const leafHash = sha256(concatBytes(Uint8Array.of(HASHED_LEAF_TAG), leafKeyHash, leafValueHash));
  const computedRoot = computeRoot(leafHash, steps, (bitIndex) => ({
    prefix: Uint8Array.of(HASHED_INNER_TAG, bitIndex),
    isRightChild: (keyHashView.getUint8(bitIndex >> 3) & (0x80 >> (bitIndex & 7))) !== 0,
  }));

  // A path that ends at another key's leaf proves absence.
  const matchesLeaf = equalBytes(leafKeyHash, keyHash)
    ? value !== null && equalBytes(leafValueHash, sha256(value))
    : value === null;
  return matchesLeaf && equalBytes(computedRoot, root);
}
