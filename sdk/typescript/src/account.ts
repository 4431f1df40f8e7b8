/** The stored and the reported form of an account, the actions that change its keys, and the decay of its usage. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { decodeValue } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import { type AbiType, createStructType } from "./abi/schema.js";
import { checkPublicKey, convertPublicKey } from "./keys.js";
import type {
  Account,
  AccountKey,
  AccountRecord,
  Action,
  ChainParameters,
  Json,
  Usage,
  UsageWindow,
} from "./models.js";
import { checkRange } from "./ranges.js";
import { BYTES_32, checkVersion, ED25519_SCHEME, EXTENDED_VERSION, type Transaction } from "./transaction.js";
import type { ApiRequest, ReadHeight } from "./transport.js";

const SESSION_TYPE = createStructType("Session", [
  { name: "contract", type: "name" },
  { name: "expiry_slot", type: "u64" },
]);

const KEY_TYPE = createStructType("AccountKey", [
  { name: "scheme", type: "u8" },
  { name: "public_key", type: BYTES_32 },
  // The scope is an enum whose bytes equal those of an option.
  { name: "session", type: { option: SESSION_TYPE } },
]);

const ACCOUNT_TYPE = createStructType("Account", [
  { name: "version", type: "u8" },
  { name: "allowance_us", type: "u64" },
  { name: "scaled_usage", type: "u128" },
  { name: "last_charged_slot", type: "u64" },
  { name: "storage_quota_bytes", type: "u64" },
  { name: "can_deploy", type: "bool" },
  { name: "threshold", type: "u8" },
  { name: "keys", type: { list: KEY_TYPE } },
]);

/** A `Role` and its `Window`, which are not decoded. */
const ROLE_GRANT_TYPE = { array: { element: "u8", length: 47 } } as const;

const SPONSORSHIP_TYPE = createStructType("Sponsorship", [
  { name: "contract", type: "name" },
  { name: "player_allowance_us", type: "u64" },
]);

const EXTENDED_ACCOUNT_TYPE = createStructType("ExtendedAccount", [
  { name: "base", type: ACCOUNT_TYPE },
  { name: "is_banned", type: "bool" },
  { name: "unpaid_us", type: "u64" },
  { name: "role", type: { option: ROLE_GRANT_TYPE } },
  { name: "sponsorship", type: { option: SPONSORSHIP_TYPE } },
]);

const SET_KEYS_TYPE = createStructType("SetKeys", [
  { name: "account", type: "name" },
  { name: "keys", type: { list: KEY_TYPE } },
  { name: "threshold", type: "u8" },
]);

const BASE_DOMAIN = utf8ToBytes("meterchain/account-base/v1");

const AUTHORITY_TYPE = createStructType("Authority", [
  { name: "threshold", type: "u8" },
  { name: "keys", type: { list: KEY_TYPE } },
  { name: "count", type: "u64" },
]);

const BASE_TYPE = createStructType("AccountBase", [
  { name: "authority", type: { option: AUTHORITY_TYPE } },
  { name: "replaced", type: { list: KEY_TYPE } },
]);

/** The sizes of an observed slot and of an account base. */
const GUARD_LENGTHS = [8, sha256.outputLen];

/** The arguments of the actions to which one of those is appended. */
const KEY_CHANGE_TYPES = new Map<string, AbiType>([
  ["add_key", KEY_TYPE],
  ["remove_key", BYTES_32],
  ["set_keys", SET_KEYS_TYPE],
]);

export interface AccountOptions extends ReadHeight {
  requiredUs?: number | bigint;
  sponsor?: string;
}

export function getAccountPath(name: string): string {
  return `v1/accounts/${parseValue("name", name, "account")}`;
}

export function createAccountRequest(
  name: string,
  { requiredUs, sponsor, height }: AccountOptions = {},
): ApiRequest {
  if (requiredUs !== undefined) parseValue("u64", requiredUs, "requiredUs");
  checkRange("count", { height });
  return { path: getAccountPath(name), query: { required_us: requiredUs, sponsor, height } };
}

export function parseAccount({ cpu, role, sponsorship, sponsored_cpu, ...account }: Json<Account>): Account {
  const parseUsage = (usage: typeof cpu): Account["cpu"] => ({
    ...usage,
    allowance_us: BigInt(usage.allowance_us),
    used_us: BigInt(usage.used_us),
    available_us: BigInt(usage.available_us),
    scaled_usage: BigInt(usage.scaled_usage),
  });
  return {
    ...account,
    storage_quota_bytes: BigInt(account.storage_quota_bytes),
    cpu: parseUsage(cpu),
    ...(sponsored_cpu && { sponsored_cpu: parseUsage(sponsored_cpu) }),
    ...(role && {
      role: { ...role, rights: { ...role.rights, max_allowance_us: BigInt(role.rights.max_allowance_us) } },
    }),
    ...(sponsorship && {
      sponsorship: { ...sponsorship, player_allowance_us: BigInt(sponsorship.player_allowance_us) },
    }),
  };
}

export function decodeAccount(bytes: Uint8Array): AccountRecord {
  const { base, is_banned } =
    bytes[0] === EXTENDED_VERSION
      ? decodeValue(EXTENDED_ACCOUNT_TYPE, bytes)
      : { base: decodeValue(ACCOUNT_TYPE, bytes), is_banned: false };
  const { version, allowance_us, scaled_usage, last_charged_slot, keys, ...fields } = base;
  checkVersion("account", version);
  return {
    ...fields,
    ...(is_banned && { is_banned }),
    cpu: { allowance_us, scaled_usage, last_charged_slot: Number(last_charged_slot) },
    keys: keys.map(({ public_key, session }) => ({
      public_key: hex.encode(public_key),
      scope: session ? { session: { ...session, expiry_slot: Number(session.expiry_slot) } } : "full",
    })),
  };
}

/** The sender adds `key` to its own account. Adding a session key again changes its scope. */
export function createAddKeyAction(givenKey: AccountKey): Action {
  const key = convertAccountKey(givenKey);
  const encodedArgs = encodeValue(KEY_TYPE, convertKey(key), "key");
  checkPublicKey(key.public_key);
  return { contract: "system", action: "add_key", args: { key }, encodedArgs, keyChange: { keys: [key] } };
}

/** The sender removes a key from its own account. */
export function createRemoveKeyAction(givenKey: string): Action {
  const publicKey = convertPublicKey(givenKey);
  const encodedArgs = encodeValue(BYTES_32, publicKey, "publicKey");
  const args = { public_key: publicKey };
  return {
    contract: "system",
    action: "remove_key",
    args,
    encodedArgs,
    keyChange: { keys: [] },
  };
}

/** `account` or the operator replaces all of the account's keys. */
export function createSetKeysAction(account: string, givenKeys: AccountKey[], threshold: number): Action {
  const keys = givenKeys.map(convertAccountKey);
  const args = { account, keys, threshold };
  const encodedArgs = encodeValue(SET_KEYS_TYPE, { ...args, keys: keys.map(convertKey) }, "args");
  for (const { public_key } of keys) checkPublicKey(public_key);
  return { contract: "system", action: "set_keys", args, encodedArgs, keyChange: { account, keys } };
}

type KeyState = Pick<
  Account,
  "name" | "keys" | "threshold" | "revocation_count" | "recovery_count" | "revoked_key_count" | "revoked_keys"
>;

/** Makes `action` fail as `stale_account_change` if it would undo a change after `slot`. It needs protocol version 5. */
export function attachObservedSlot({ contract, action, args, encodedArgs }: Action, slot: number): Action {
  return {
    contract,
    action,
    args: { ...(args as object), observed_slot: slot },
    encodedArgs: concatBytes(encodedArgs, encodeValue("u64", slot)),
  };
}

/** Like {@link attachObservedSlot} for protocol version 4, where the change names a hash of `current`. */
export function attachAccountBase(
  { keyChange, ...action }: Action,
  sender: string,
  current: KeyState,
): Action {
  const content =
    action.action === "remove_key"
      ? concatBytes(encodeValue({ option: AUTHORITY_TYPE }, null, "account"), encodeRevokedKeyCount(current))
      : encodeAdditionBase(keyChange?.keys ?? [], sender, current);
  const base = sha256(concatBytes(BASE_DOMAIN, content));
  return {
    ...action,
    args: { ...(action.args as object), account_base: hex.encode(base) },
    encodedArgs: concatBytes(action.encodedArgs, base),
  };
}

function encodeAdditionBase(keys: AccountKey[], sender: string, current: KeyState): Uint8Array {
  const newKeys = keys.map(({ public_key }) => public_key.toLowerCase());
  const replaced = current.keys.filter(({ public_key }) => newKeys.includes(public_key)).map(convertKey);
  if (sender !== current.name) {
    // A recovery does not depend on the keys that a thief can change.
    const revokedKeys = current.revoked_keys.filter((key) => newKeys.includes(key));
    const authority = { threshold: revokedKeys.length, keys: [], count: BigInt(current.recovery_count) };
    return encodeValue(BASE_TYPE, { authority, replaced }, "account");
  }
  const authority = {
    threshold: current.threshold,
    keys: current.keys.filter(({ scope }) => scope === "full").map(convertKey),
    count: BigInt(current.revocation_count),
  };
  const content = encodeValue(BASE_TYPE, { authority, replaced }, "account");
  if (keys.every(({ scope }) => scope === "full")) return content;
  return concatBytes(content, encodeRevokedKeyCount(current));
}

function encodeRevokedKeyCount(current: KeyState): Uint8Array {
  return encodeValue("u64", BigInt(current.revoked_key_count), "account");
}

/** Returns whether a change between two states of an account can have revoked the session key `publicKey`. */
export function mayHaveRevokedKey(
  previous: Json<Account>,
  current: Json<Account>,
  publicKey: string,
): boolean {
  const removalCount = current.revoked_key_count - previous.revoked_key_count;
  const removedKeys = current.revoked_keys.slice(0, removalCount);
  return (
    current.revocation_count !== previous.revocation_count ||
    removedKeys.length !== removalCount ||
    removedKeys.includes(publicKey)
  );
}

/** Returns the arguments without an observed slot or an account base, which differ between identical calls. */
export function removeChangeGuard({
  contract,
  action,
  args,
}: Pick<Transaction, "contract" | "action" | "args">): Uint8Array {
  const type = KEY_CHANGE_TYPES.get(action);
  if (contract !== "system" || !type) return args;
  for (const length of GUARD_LENGTHS) {
    try {
      decodeValue(type, args.subarray(0, -length));
      return args.subarray(0, -length);
    } catch {
      // No proper prefix of an encoding is itself one.
    }
  }
  return args;
}

function convertAccountKey(key: AccountKey): AccountKey {
  return { ...key, public_key: convertPublicKey(key.public_key) };
}

function convertKey({ public_key, scope }: AccountKey) {
  // The copy makes a misspelled scope an error instead of a full key.
  return { scheme: ED25519_SCHEME, public_key, session: scope === "full" ? null : { ...scope.session } };
}

/** Returns exactly what a node reports at `slot`, from `last_charged_slot` on, if nothing else is charged. */
export function computeUsage(
  window: UsageWindow,
  slot: number,
  parameters: Pick<ChainParameters, "window_slots" | "precision">,
): Usage {
  checkRange("count", { slot });
  if (slot < window.last_charged_slot)
    throw new RangeError(`slot ${slot} precedes last_charged_slot ${window.last_charged_slot}`);
  const precision = BigInt(parameters.precision);
  const remainingSlots = Math.max(0, parameters.window_slots - (slot - window.last_charged_slot));
  const decayed = (window.scaled_usage * BigInt(remainingSlots)) / BigInt(parameters.window_slots);
  const used_us = (decayed + precision - 1n) / precision;
  return { used_us, available_us: used_us < window.allowance_us ? window.allowance_us - used_us : 0n };
}
