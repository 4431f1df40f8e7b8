/** The entries in which the clients of one storage record their calls. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { removeChangeGuard } from "../account.js";
import type { ErrorBody, SignedTransaction } from "../models.js";
import { type Entries, listSuffixes, parseEntry } from "../storage/entry-store.js";
import type { Transaction } from "../transaction.js";

/** A call id, `INTENT_HASH/CLIENT_ID/NUMBER`, holds a {@link CallRecord}. */
export const CALL_PREFIX = "meterchain/calls/";
/** The id of a replaced transaction holds a {@link ReplacementRecord}. */
const REPLACEMENT_PREFIX = "meterchain/replacements/";
/** After this time, a call without a transaction belongs to a closed tab, and no call is a retry of a refused one. */
const MAX_RECORD_AGE_MS = 86_400_000;
/** A tenth of the characters that browsers allow in a `Storage`. */
const MAX_REPLACEMENTS_LENGTH = 500_000;

export type Intent = Pick<Transaction, "sender" | "contract" | "action" | "args" | "leading_calls">;

export interface StoredTransaction extends SignedTransaction {
  chainId: string;
}

export interface CallRecord {
  /** A `Date.now()` of the call. */
  timeMs: number;
  /** Absent until the call has signed one. */
  transaction?: StoredTransaction;
  /** Another client's identical transaction that was stored while this call had none. */
  duplicate?: StoredTransaction;
  /** Whether a failure of the transaction may not be the call's outcome. */
  mayBeReplaced?: boolean;
  /** Whether anyone but the call may have sent the transaction. */
  isShared?: boolean;
  /** Whether no node knows the transaction's outcome any more. */
  isPruned?: boolean;
  /** The reported refusal of a transaction of which another copy may run. */
  refusal?: ErrorBody;
}

export interface StoredCall extends CallRecord {
  callId: string;
  transaction: StoredTransaction;
}

interface ReplacementRecord {
  timeMs: number;
  transaction: SignedTransaction;
}

export function hashIntent(intent: Intent): string {
  const { sender, contract, action, leading_calls = [] } = intent;
  // No name has a colon, so a leading call cannot pass for the last one.
  const leadingText = leading_calls
    .map((call) => `${call.contract}:${call.action}:${hex.encode(call.args)} `)
    .join("");
  return hex.encode(
    sha256(
      concatBytes(utf8ToBytes(`${sender} ${leadingText}${contract} ${action} `), removeChangeGuard(intent)),
    ),
  );
}

export function parseCallId(callId: string): { intentHash: string; clientId: string } {
  const [intentHash = "", clientId = ""] = callId.split("/");
  return { intentHash, clientId };
}

export function listCallIds(entries: Entries, intentHash = ""): string[] {
  return listSuffixes(entries, CALL_PREFIX + intentHash).map((suffix) => intentHash + suffix);
}

export function readCall(entries: Entries, callId: string): CallRecord | undefined {
  return parseEntry(entries, CALL_PREFIX + callId) as CallRecord | undefined;
}

export function writeCall(entries: Entries, callId: string, record: CallRecord | undefined): void {
  if (record) entries[CALL_PREFIX + callId] = JSON.stringify(record);
  else Reflect.deleteProperty(entries, CALL_PREFIX + callId);
}

export function readReplacement(entries: Entries, replacedId: string): SignedTransaction | undefined {
  return (parseEntry(entries, REPLACEMENT_PREFIX + replacedId) as ReplacementRecord | undefined)?.transaction;
}

export function writeReplacement(entries: Entries, replacedId: string, transaction: SignedTransaction): void {
  removeOldReplacements(entries);
  entries[REPLACEMENT_PREFIX + replacedId] = JSON.stringify({ timeMs: Date.now(), transaction });
}

function removeOldReplacements(entries: Entries): void {
  const replacements = listSuffixes(entries, REPLACEMENT_PREFIX).map((id) => {
    const key = REPLACEMENT_PREFIX + id;
    return { key, ageMs: Date.now() - (parseEntry(entries, key) as ReplacementRecord).timeMs };
  });
  let totalLength = 0;
  for (const { key, ageMs } of replacements.sort((left, right) => left.ageMs - right.ageMs)) {
    totalLength += key.length + String(entries[key]).length;
    if (ageMs > MAX_RECORD_AGE_MS || totalLength > MAX_REPLACEMENTS_LENGTH)
      Reflect.deleteProperty(entries, key);
  }
}

/** A transaction whose outcome has not been reported stays, whatever its age. */
export function removeOldRecords(entries: Entries): void {
  removeOldReplacements(entries);
  for (const callId of listCallIds(entries)) {
    const record = readCall(entries, callId);
    if (record && (!record.transaction || record.refusal) && Date.now() - record.timeMs > MAX_RECORD_AGE_MS)
      writeCall(entries, callId, undefined);
  }
}
