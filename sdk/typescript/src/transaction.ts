/** The encoding, id and signatures of a transaction. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { base64, hex } from "@scure/base";

import { Decoder, decodeValue } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import { createStructType } from "./abi/schema.js";
import { BYTES_32, encodeAuthorization, skipAuthorization } from "./authorization.js";
import { listCalls } from "./calls.js";
import { MeterchainError } from "./errors.js";
import type { SigningKey } from "./keys.js";
import type { SignedTransaction } from "./models.js";

export const MAX_TRANSACTION_BYTES = 576 * 1024;
export { BYTES_32 };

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

const SPONSOR_TYPE = { option: "name" } as const;
const FINGERPRINT_TYPE = { option: { array: { element: "u8", length: 8 } } } as const;

const IDENTITY_START_TYPE = createStructType("Transaction", [
  { name: "version", type: "u8" },
  { name: "sender", type: "name" },
  { name: "call_count", type: "u8" },
]);

const CALL_TYPE = createStructType("Transaction", [
  { name: "contract", type: "name" },
  { name: "action", type: "name" },
  { name: "args", type: { list: "u8" } },
]);

const IDENTITY_END_TYPE = createStructType("Transaction", [
  { name: "expiry_slot", type: "u64" },
  { name: "salt", type: "u64" },
]);

const TERMS_TYPE = createStructType("Transaction", [
  { name: "max_cpu_us", type: "u64" },
  { name: "incarnation", type: "u32" },
]);

const unsentTransactions = new WeakSet<SignedTransaction>();

export interface TransactionCall {
  contract: string;
  action: string;
  /** Borsh. */
  args: Uint8Array;
  /** The 8-byte fingerprint of the action that `args` were encoded for. It needs protocol version 2. */
  abi_fingerprint?: Uint8Array | undefined;
}

export interface Transaction extends TransactionCall {
  sender: string;
  /** The calls that run before the transaction's own. They need `incarnation`. */
  leading_calls?: TransactionCall[] | undefined;
  max_cpu_us: number | bigint;
  expiry_slot: number | bigint;
  /** Random by default. */
  salt?: bigint;
  /** The account that pays in place of the sender. It needs protocol version 2. */
  sponsor?: string | undefined;
  /**
   * The chain's incarnation, which needs protocol version 5. With it, `salt` is an idempotency key: transactions with
   * the same sender, calls, expiry and salt have one id, so at most one of them runs.
   */
  incarnation?: number | undefined;
}

/** Returns the encoding of `transaction`, and the hash from which its id is taken if that is not its digest. */
function encodeBody(transaction: Transaction, salt: bigint): { body: Uint8Array; identityHash?: Uint8Array } {
  const {
    sponsor = null,
    abi_fingerprint = null,
    incarnation,
    max_cpu_us,
    leading_calls = [],
    ...fields
  } = transaction;
  const calls = listCalls(transaction);
  const options = concatBytes(
    encodeValue(SPONSOR_TYPE, sponsor, "transaction.sponsor"),
    ...calls.map((call) =>
      encodeValue(FINGERPRINT_TYPE, call.abi_fingerprint ?? null, "transaction.abi_fingerprint"),
    ),
  );
  if (incarnation !== undefined) {
    const { sender, contract, action, args, ...end } = fields;
    const start = { version: IDENTITY_VERSION, sender, call_count: calls.length };
    const identity = concatBytes(
      encodeValue(IDENTITY_START_TYPE, start, "transaction"),
      ...[...leading_calls, { contract, action, args }].map((call) =>
        encodeValue(
          CALL_TYPE,
          { contract: call.contract, action: call.action, args: call.args },
          "transaction",
        ),
      ),
      encodeValue(IDENTITY_END_TYPE, { ...end, salt }, "transaction"),
    );
    return {
      body: concatBytes(
        identity,
        encodeValue(TERMS_TYPE, { max_cpu_us, incarnation }, "transaction"),
        options,
      ),
      identityHash: sha256(concatBytes(ID_DOMAIN, identity)),
    };
  }
  if (leading_calls.length > 0)
    throw new MeterchainError("malformed", "several calls in one transaction need protocol version 5");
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
  const authorizations = [];
  // A browser allows one WebAuthn request at a time.
  for (const key of keys)
    authorizations.push(encodeAuthorization(key.publicKey, await key.signMessage(message)));
  const bytes = concatBytes(body, encodeValue("u32", keys.length), ...authorizations);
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
  const decoder = new Decoder(base64.decode(transaction));
  const version = decoder.peekByte();
  const body = version === IDENTITY_VERSION ? readIdentityFormat(decoder) : readBaseFormat(decoder);
  if (version !== BASE_VERSION) {
    const sponsor = decoder.read(SPONSOR_TYPE);
    if (sponsor) body.sponsor = sponsor;
    for (const call of listCalls(body)) {
      const fingerprint = decoder.read(FINGERPRINT_TYPE);
      if (fingerprint) call.abi_fingerprint = fingerprint;
    }
  }
  decoder.readList(skipAuthorization);
  decoder.checkConsumed();
  return body;
}

function readBaseFormat(decoder: Decoder): Transaction & { salt: bigint } {
  const { version, ...fields } = decoder.read(TRANSACTION_TYPE);
  checkVersion("transaction", version);
  return fields;
}

function readIdentityFormat(decoder: Decoder): Transaction & { salt: bigint } {
  const { sender, call_count } = decoder.read(IDENTITY_START_TYPE);
  const leading_calls = Array.from({ length: call_count - 1 }, () => decoder.read(CALL_TYPE));
  return {
    sender,
    ...(leading_calls.length > 0 && { leading_calls }),
    ...decoder.read(CALL_TYPE),
    ...decoder.read(IDENTITY_END_TYPE),
    ...decoder.read(TERMS_TYPE),
  };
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
