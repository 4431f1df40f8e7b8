/** The stored and the reported form of an account, the actions that change its keys, and the decay of its usage. */

import { sha256 } from "@noble/hashes/sha2.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { hex } from "@scure/base";

import { Decoder } from "./abi/decode.js";
import { encodeValue } from "./abi/encode.js";
import { parseValue } from "./abi/parse.js";
import { createStructType } from "./abi/schema.js";
import { BYTES_32, encodePublicKey, readPublicKey } from "./authorization.js";
import { checkPublicKey, convertPublicKey, isPasskey } from "./keys.js";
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
import { encodeScope, readScope } from "./scope.js";
import { checkVersion, EXTENDED_VERSION, type Transaction } from "./transaction.js";
import type { ApiRequest, ReadHeight } from "./transport.js";

const ACCOUNT_TYPE = createStructType("Account", [
  { name: "version", type: "u8" },
  { name: "allowance_us", type: "u64" },
  { name: "scaled_usage", type: "u128" },
  { name: "last_charged_slot", type: "u64" },
  { name: "storage_quota_bytes", type: "u64" },
  { name: "can_deploy", type: "bool" },
  { name: "threshold", type: "u8" },
]);

/** A `Role` and its `Window`, which are not decoded. */
const ROLE_GRANT_TYPE = { array: { element: "u8", length: 47 } } as const;

const EXTENSION_TYPE = createStructType("ExtendedAccount", [
  { name: "is_banned", type: "bool" },
  { name: "unpaid_us", type: "u64" },
  { name: "role", type: { option: ROLE_GRANT_TYPE } },
  { name: "has_sponsorship", type: "bool" },
]);

const BASE_DOMAIN = utf8ToBytes("meterchain/account-base/v1");
const [ABSENT, PRESENT] = [Uint8Array.of(0), Uint8Array.of(1)];

/** The sizes of an observed slot and of an account base. */
const GUARD_LENGTHS = [8, sha256.outputLen];

/** Read the arguments of the actions to which one of those is appended. */
const KEY_CHANGE_READERS = new Map<string, (decoder: Decoder) => unknown>([
  ["add_key", readKey],
  ["remove_key", (decoder) => decoder.read(BYTES_32)],
  ["set_keys", (decoder) => [decoder.read("name"), decoder.readList(readKey), decoder.read("u8")]],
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
  const decoder = new Decoder(bytes);
  const { version, allowance_us, scaled_usage, last_charged_slot, ...fields } = decoder.read(ACCOUNT_TYPE);
  checkVersion("account", version);
  const keys = decoder.readList(readKey);
  const { is_banned, has_sponsorship } = version === EXTENDED_VERSION ? decoder.read(EXTENSION_TYPE) : {};
  if (has_sponsorship) {
    readScope(decoder);
    decoder.read("u64");
  }
  decoder.checkConsumed();
  return {
    ...fields,
    ...(is_banned && { is_banned }),
    cpu: { allowance_us, scaled_usage, last_charged_slot: Number(last_charged_slot) },
    keys,
  };
}

/** The sender adds `key` to its own account. Adding a session key again changes its scope. */
export function createAddKeyAction(givenKey: AccountKey): Action {
  const key = convertAccountKey(givenKey);
  const encodedArgs = encodeKey(key, "key");
  checkPublicKey(key.public_key);
  return { contract: "system", action: "add_key", args: { key }, encodedArgs, keyChange: { keys: [key] } };
}

/** The sender removes a key from its own account. */
export function createRemoveKeyAction(givenKey: string): Action {
  const publicKey = convertPublicKey(givenKey);
  const encodedArgs = encodeValue(
    BYTES_32,
    isPasskey(publicKey) ? publicKey.slice(2) : publicKey,
    "publicKey",
  );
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
  const encodedArgs = concatBytes(
    encodeValue("name", account, "args.account"),
    encodeKeys(keys),
    encodeValue("u8", threshold, "args.threshold"),
  );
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
      ? concatBytes(ABSENT, encodeRevokedKeyCount(current))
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
  const replaced = encodeKeys(current.keys.filter(({ public_key }) => newKeys.includes(public_key)));
  const encodeBase = (threshold: number, fullKeys: AccountKey[], count: number) =>
    concatBytes(
      PRESENT,
      encodeValue("u8", threshold),
      encodeKeys(fullKeys),
      encodeValue("u64", count),
      replaced,
    );
  if (sender !== current.name) {
    // A recovery does not depend on the keys that a thief can change.
    const revokedKeys = current.revoked_keys.filter((key) => newKeys.includes(key));
    return encodeBase(revokedKeys.length, [], current.recovery_count);
  }
  const fullKeys = current.keys.filter(({ scope }) => scope === "full");
  const content = encodeBase(current.threshold, fullKeys, current.revocation_count);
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
  const readArgs = KEY_CHANGE_READERS.get(action);
  if (contract !== "system" || !readArgs) return args;
  for (const length of GUARD_LENGTHS) {
    try {
      const decoder = new Decoder(args.subarray(0, -length));
      readArgs(decoder);
      decoder.checkConsumed();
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

function encodeKey({ public_key, scope }: AccountKey, path: string): Uint8Array {
  const publicKey = encodePublicKey(public_key, `${path}.public_key`);
  if (scope === "full") return concatBytes(publicKey, ABSENT);
  // The copy makes a misspelled scope an error instead of a full key.
  const session = { ...scope.session };
  return concatBytes(
    publicKey,
    PRESENT,
    encodeScope(session, `${path}.session`),
    encodeValue("u64", session.expiry_slot, `${path}.session.expiry_slot`),
  );
}

function encodeKeys(keys: AccountKey[]): Uint8Array {
  return concatBytes(
    encodeValue("u32", keys.length),
    ...keys.map((key, index) => encodeKey(key, `args.keys[${index}]`)),
  );
}

function readKey(decoder: Decoder): AccountKey {
  const public_key = readPublicKey(decoder);
  if (!decoder.read("bool")) return { public_key, scope: "full" };
  return {
    public_key,
    scope: { session: { ...readScope(decoder), expiry_slot: Number(decoder.read("u64")) } },
  };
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
