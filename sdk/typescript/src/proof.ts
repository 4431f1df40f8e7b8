/** Merkle proofs. The state key and the root always come from the caller, never from the proof. */

import { equalBytes } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { decodeValue } from "./abi/decode.js";
import { encodeRowKey, encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import type { AbiTable } from "./abi/schema.js";
import { decodeAccount } from "./account.js";
import { MeterchainError } from "./errors.js";
import type { AccountRecord, Proof } from "./models.js";
import { BYTES_32 } from "./transaction.js";

const ACCOUNT_PREFIX = Uint8Array.of(1);
const ROW_PREFIX = Uint8Array.of(4);
const LEAF_TAG = 0;
const INNER_TAG = 1;
const EMPTY_ROOT = new Uint8Array(32);

/** Returns the state root after the block at `height`, from a source that the caller trusts. */
export type StateRootSource = (height: number) => string | Promise<string>;

/** Returns the account `name` under `stateRoot`, or null if it is proven absent. Throws `invalid_proof`. */
export function verifyAccountProof(stateRoot: string, name: string, proof: Proof): AccountRecord | null {
  const bytes = verifyProof(stateRoot, concatBytes(ACCOUNT_PREFIX, encodeValue("name", name, "name")), proof);
  return bytes && decodeAccount(bytes);
}

/** Returns the row's value under `stateRoot`, or undefined if it is proven absent. Throws `invalid_proof`. */
export function verifyRowProof(
  stateRoot: string,
  contract: string,
  table: AbiTable,
  key: unknown,
  proof: Proof,
): unknown {
  const stateKey = concatBytes(
    ROW_PREFIX,
    encodeValue("name", contract, "contract"),
    encodeRowKey(table, key),
  );
  const bytes = verifyProof(stateRoot, stateKey, proof);
  return bytes ? decodeValue(table.value, bytes) : undefined;
}

function verifyProof(stateRoot: string, stateKey: Uint8Array, proof: Proof): Uint8Array | null {
  const root = parseValue(BYTES_32, stateRoot, "stateRoot");
  let cause: unknown;
  try {
    const value = proof.value === null ? null : hex.decode(proof.value);
    if (isProven(root, sha256(stateKey), value, proof)) return value;
  } catch (error) {
    cause = error;
  }
  const message = `the proof does not connect state key ${hex.encode(stateKey)} to state root ${stateRoot}`;
  throw new MeterchainError("invalid_proof", message, { cause });
}

function isProven(
  root: Uint8Array,
  keyHash: Uint8Array,
  value: Uint8Array | null,
  { leaf, steps }: Proof,
): boolean {
  if (!leaf) return value === null && steps.length === 0 && equalBytes(root, EMPTY_ROOT);
  const leafKeyHash = parseValue(BYTES_32, leaf.key_hash, "key_hash");
  const leafValueHash = parseValue(BYTES_32, leaf.value_hash, "value_hash");
  const keyHashView = new DataView(keyHash.buffer, keyHash.byteOffset, keyHash.length);

  const computedRoot = steps.reduceRight(
    (hash, step) => {
      const bitIndex = parseValue("u8", step.bit_index, "bit_index");
      const sibling = parseValue(BYTES_32, step.sibling, "sibling");
      const isRightChild = keyHashView.getUint8(bitIndex >> 3) & (0x80 >> (bitIndex & 7));
      return sha256(
        concatBytes(
          Uint8Array.of(INNER_TAG, bitIndex),
          ...(isRightChild ? [sibling, hash] : [hash, sibling]),
        ),
      );
    },
    sha256(concatBytes(Uint8Array.of(LEAF_TAG), leafKeyHash, leafValueHash)),
  );

  // A path that ends at another key's leaf proves absence.
  const matchesLeaf = equalBytes(leafKeyHash, keyHash)
    ? value !== null && equalBytes(leafValueHash, sha256(value))
    : value === null;
  return matchesLeaf && equalBytes(computedRoot, root);
}
