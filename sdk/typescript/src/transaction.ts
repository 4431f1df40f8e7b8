/** The encoding, id and signatures of a transaction. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";

import { decodeValue } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import { createStructType } from "./abi/schema.js";
import { MeterchainError } from "./errors.js";
import type { SigningKey } from "./keys.js";
import type { SignedTransaction } from "./models.js";

export const MAX_TRANSACTION_BYTES = 576 * 1024;
export const ED25519_SCHEME = 1;
export const BYTES_32 = { array: { element: "u8", length: 32 } } as const;

/** The format of a value whose extension is empty, and that of any other; see `docs/reference/protocol.md`. */
const BASE_VERSION = 1;
export const EXTENDED_VERSION = 2;
/** The format of a transaction that names an incarnation. Its id depends only on its identity. */
const IDENTITY_VERSION = 3;
const ID_DOMAIN = utf8ToBytes("meterchain/transaction-id/v1");
const DIGEST_DOMAIN = utf8ToBytes("meterchain/transaction/v1");
const AUTHORIZATION_DOMAIN = utf8ToBytes("meterchain/authorization/v1");

const TRANSACTION_TYPE = createStructType("Transaction", [
  { name: "version", type: "u8" },
  { name: "sender", type: "name" },
  { name: "contract", type: "name" },
  { name: "action", type: "name" },
  { name: "args", type: { list: "u8" } },
  { name: "max_cpu_us", type: "u64" },
  { name: "expiry_slot", type: "u64" },
  { name: "salt", type: "u64" },
]);

const OPTIONS_TYPE = createStructType("TransactionOptions", [
  { name: "sponsor", type: { option: "name" } },
  { name: "abi_fingerprint", type: { option: { array: { element: "u8", length: 8 } } } },
]);

const IDENTITY_TYPE = createStructType("Transaction", [
  { name: "version", type: "u8" },
  { name: "sender", type: "name" },
  { name: "call_count", type: "u8" },
  { name: "contract", type: "name" },
  { name: "action", type: "name" },
  { name: "args", type: { list: "u8" } },
  { name: "expiry_slot", type: "u64" },
  { name: "salt", type: "u64" },
]);

const TERMS_TYPE = createStructType("Transaction", [
  { name: "max_cpu_us", type: "u64" },
  { name: "incarnation", type: "u32" },
]);

const AUTHORIZATIONS_TYPE = {
  list: createStructType("Authorization", [
    { name: "scheme", type: "u8" },
    { name: "public_key", type: BYTES_32 },
    { name: "signature", type: { array: { element: "u8", length: 64 } } },
  ]),
};

const SIGNED_TRANSACTION_TYPE = createStructType("SignedTransaction", [
  { name: "body", type: TRANSACTION_TYPE },
  { name: "authorizations", type: AUTHORIZATIONS_TYPE },
]);

const EXTENDED_TRANSACTION_TYPE = createStructType("SignedTransaction", [
  { name: "body", type: TRANSACTION_TYPE },
  { name: "options", type: OPTIONS_TYPE },
  { name: "authorizations", type: AUTHORIZATIONS_TYPE },
]);

const IDENTITY_TRANSACTION_TYPE = createStructType("SignedTransaction", [
  { name: "identity", type: IDENTITY_TYPE },
  { name: "terms", type: TERMS_TYPE },
  { name: "options", type: OPTIONS_TYPE },
  { name: "authorizations", type: AUTHORIZATIONS_TYPE },
]);

const unsentTransactions = new WeakSet<SignedTransaction>();

export interface Transaction {
  sender: string;
  contract: string;
  action: string;
  /** Borsh. */
  args: Uint8Array;
  max_cpu_us: number | bigint;
  expiry_slot: number | bigint;
  /** Random by default. */
  salt?: bigint;
  /** The account that pays in place of the sender. It needs protocol version 2, like the next field. */
  sponsor?: string | undefined;
  /** The 8-byte fingerprint of the action that `args` were encoded for. */
  abi_fingerprint?: Uint8Array | undefined;
  /**
   * The chain's incarnation, which needs protocol version 5. With it, `salt` is an idempotency key: transactions with
   * the same sender, contract, action, arguments, expiry and salt have one id, so at most one of them runs.
   */
  incarnation?: number | undefined;
}

/** Returns the encoding of `transaction`, and the hash from which its id is taken if that is not its digest. */
function encodeBody(transaction: Transaction, salt: bigint): { body: Uint8Array; identityHash?: Uint8Array } {
  const { sponsor = null, abi_fingerprint = null, incarnation, max_cpu_us, ...fields } = transaction;
  const options = encodeValue(OPTIONS_TYPE, { sponsor, abi_fingerprint }, "transaction");
  if (incarnation !== undefined) {
    const version = IDENTITY_VERSION;
    const identity = encodeValue(IDENTITY_TYPE, { ...fields, version, call_count: 1, salt }, "transaction");
    return {
      body: concatBytes(
        identity,
        encodeValue(TERMS_TYPE, { max_cpu_us, incarnation }, "transaction"),
        options,
      ),
      identityHash: sha256(concatBytes(ID_DOMAIN, identity)),
    };
  }
  const isExtended = sponsor !== null || abi_fingerprint !== null;
  const version = isExtended ? EXTENDED_VERSION : BASE_VERSION;
  const base = encodeValue(TRANSACTION_TYPE, { ...fields, max_cpu_us, version, salt }, "transaction");
  return { body: isExtended ? concatBytes(base, options) : base };
}

/** Signs `transaction` for the chain `chainId`, without contacting a node. */
export async function signTransaction(
  chainId: string,
  transaction: Transaction,
  keys: readonly SigningKey[],
): Promise<SignedTransaction> {
  const { body, identityHash } = encodeBody(
    transaction,
    transaction.salt ?? decodeValue("u64", randomBytes(8)),
  );
  const digest = sha256(concatBytes(DIGEST_DOMAIN, body));
  const message = sha256(concatBytes(AUTHORIZATION_DOMAIN, parseValue(BYTES_32, chainId, "chainId"), digest));
  const authorizations = await Promise.all(
    keys.map(async (key) => ({
      scheme: ED25519_SCHEME,
      public_key: key.publicKey,
      signature: await key.signMessage(message),
    })),
  );
  const bytes = concatBytes(body, encodeValue(AUTHORIZATIONS_TYPE, authorizations, "keys"));
  if (bytes.length > MAX_TRANSACTION_BYTES) {
    throw new MeterchainError(
      "malformed",
      `transaction size ${bytes.length} exceeds ${MAX_TRANSACTION_BYTES} bytes`,
    );
  }
  const id = concatBytes(
    encodeValue("u64", transaction.expiry_slot).reverse(),
    (identityHash ?? digest).subarray(0, 24),
  );
  const signed = { id: hex.encode(id), transaction: base64.encode(bytes) };
  // A chosen salt can reproduce a transaction that was sent before.
  if (transaction.salt === undefined) unsentTransactions.add(signed);
  return signed;
}

/** Returns whether this process has signed `transaction` and never sent it. */
export function isUnsent(transaction: SignedTransaction): boolean {
  return unsentTransactions.has(transaction);
}

/** Like {@link isUnsent}, and counts `transaction` as sent from now on. */
export function markAsSent(transaction: SignedTransaction): boolean {
  return unsentTransactions.delete(transaction);
}

/** Returns the content of a signed transaction, without checking its signatures. */
export function decodeTransaction({
  transaction,
}: Pick<SignedTransaction, "transaction">): Transaction & { salt: bigint } {
  const bytes = base64.decode(transaction);
  const { fields, options } = decodeFields(bytes);
  return {
    ...fields,
    ...(options?.sponsor && { sponsor: options.sponsor }),
    ...(options?.abi_fingerprint && { abi_fingerprint: options.abi_fingerprint }),
  };
}

function decodeFields(bytes: Uint8Array) {
  if (bytes[0] === IDENTITY_VERSION) {
    const { identity, terms, options } = decodeValue(IDENTITY_TRANSACTION_TYPE, bytes);
    const { sender, contract, action, args, expiry_slot, salt } = identity;
    return { fields: { sender, contract, action, args, expiry_slot, salt, ...terms }, options };
  }
  const { body, options } =
    bytes[0] === EXTENDED_VERSION
      ? decodeValue(EXTENDED_TRANSACTION_TYPE, bytes)
      : { ...decodeValue(SIGNED_TRANSACTION_TYPE, bytes), options: undefined };
  const { version, ...fields } = body;
  checkVersion("transaction", version);
  return { fields, options };
}

/** Returns `transaction` with the id of `original`, if any, so that at most one of them runs. */
export function copyIdentity(transaction: Transaction, original: SignedTransaction | undefined): Transaction {
  if (!original) return transaction;
  const { args, expiry_slot, salt, incarnation } = decodeTransaction(original);
  return { ...transaction, args, expiry_slot, salt, incarnation };
}

/** Returns the incarnation of a transaction that has an idempotency key. A node describes bytes that do not decode. */
export function findIncarnation(transaction: SignedTransaction): number | undefined {
  try {
    return decodeTransaction(transaction).incarnation;
  } catch {
    return undefined;
  }
}

export function checkVersion(format: string, actual: number): void {
  if (actual !== BASE_VERSION && actual !== EXTENDED_VERSION) {
    throw new MeterchainError(
      "unsupported_version",
      `expected ${format} version ${BASE_VERSION} or ${EXTENDED_VERSION}, got ${actual}`,
    );
  }
}
