import { readFileSync } from "node:fs";
import { join } from "node:path";

import {
  type AbiType,
  createAddKeyAction,
  createRemoveKeyAction,
  createSetKeysAction,
  decodeTransaction,
  decodeValue,
  encodeValue,
  formatPublicKey,
  parsePublicKey,
  SecretKey,
  signTransaction,
} from "@meterchain/client";
import { base64, hex } from "@scure/base";
import { describe, expect, expectTypeOf, test } from "vitest";

import { decodeAccount } from "../src/account.js";
import { deriveDevnetKey } from "../src/keys.js";
import { REPOSITORY } from "./devnet.js";
import { MOVE_TYPE, VALUE_VECTORS } from "./echo-contract.js";

function readGolden(name: string): Uint8Array {
  return hex.decode(
    readFileSync(join(REPOSITORY, `crates/chain/tests/golden/${name}.hex`), "utf8").replaceAll("\n", ""),
  );
}

function readGoldenPairs<const Key extends AbiType>(name: string, keyType: Key) {
  const fields = [
    { name: "key", type: keyType },
    { name: "value", type: { list: "u8" } },
  ] as const;
  return decodeValue({ list: { struct: { name: "Pair", fields } } }, readGolden(name));
}

const chain = { chain_id: hex.encode(readGolden("chain_id")), is_devnet: true };
const deriveFullKey = (name: string) => ({
  public_key: deriveDevnetKey(chain, name).publicKey,
  scope: "full" as const,
});
const goldenTransaction = {
  id: hex.encode(readGolden("transaction_id")),
  transaction: base64.encode(readGolden("signed_transaction")),
};

describe("the golden files of the Rust tests", () => {
  const sessionKey = {
    ...deriveFullKey("session"),
    scope: { session: { contract: "arcade", expiry_slot: 4_000_000_000 } },
  };

  test("several calls have their encoding and their id", async () => {
    const transaction = base64.encode(Uint8Array.of(...readGolden("v5_several_calls"), 0, 0, 0, 0));
    const body = decodeTransaction({ transaction });
    expect(body.leading_calls?.map((call) => call.abi_fingerprint?.[0])).toEqual([undefined, 1]);
    const id = hex.encode(readGolden("v5_several_calls_id"));
    expect(await signTransaction(chain.chain_id, body, [])).toEqual({ id, transaction });
  });

  test("a session key lists its calls", () => {
    const session = { calls: ["probe", "callee:run", "arcade:roll"], expiry_slot: (2n ** 64n - 1n) as never };
    const { encodedArgs } = createAddKeyAction({ ...sessionKey, scope: { session } });
    expect(hex.encode(readGolden("v5_call_scopes")).slice(0, 2 * encodedArgs.length)).toBe(
      hex.encode(encodedArgs),
    );
  });

  test("a passkey's authorization has its assertion", async () => {
    const bytes = readGolden("v5_passkey_transaction");
    const body = decodeTransaction({ transaction: base64.encode(bytes) });
    const public_key = hex.encode(body.args.subarray(0, 33));
    expect(
      createAddKeyAction({ public_key: formatPublicKey(public_key), scope: "full" }).encodedArgs,
    ).toEqual(body.args);
    const start = base64.decode((await signTransaction(chain.chain_id, body, [])).transaction).length;
    const [key, signature, data] = [start + 33, start + 97, start + 138];
    const passkey = {
      publicKey: hex.encode(bytes.subarray(start, key)),
      signMessage: () => ({
        signature: bytes.subarray(key, signature),
        authenticatorData: bytes.subarray(signature + 4, data),
        clientData: bytes.subarray(data + 4),
      }),
    };
    expect((await signTransaction(chain.chain_id, body, [passkey])).transaction).toBe(base64.encode(bytes));
  });

  test("signing reproduces the transaction and its id", async () => {
    const body = decodeTransaction(goldenTransaction);
    expect(body).toMatchObject({
      sender: "player0",
      contract: "arcade",
      action: "raid",
      args: Uint8Array.of(1, 0, 0, 0),
    });
    expect(await signTransaction(chain.chain_id, body, [deriveDevnetKey(chain, "player0")])).toEqual(
      goldenTransaction,
    );
  });

  test("format 3 has the same bytes, and an id that depends only on its identity", async () => {
    const golden = {
      id: hex.encode(readGolden("v5_transaction_id")),
      transaction: base64.encode(readGolden("v5_signed_transaction")),
    };
    const [body, keys] = [decodeTransaction(golden), [deriveDevnetKey(chain, "player0")]];
    expect(body).toMatchObject({ incarnation: 2, max_cpu_us: 1_000n, sponsor: "arcade" });
    expect(await signTransaction(chain.chain_id, body, keys)).toEqual(golden);
    const copy = { ...body, max_cpu_us: 5, incarnation: 0, sponsor: undefined };
    expect((await signTransaction(chain.chain_id, copy, keys)).id).toBe(golden.id);
  });

  test("the extensions of format 2 have the same bytes", async () => {
    const transaction = base64.encode(readGolden("v2_signed_transaction"));
    const body = decodeTransaction({ transaction });
    expect(body).toMatchObject({ sponsor: "arcade", abi_fingerprint: Uint8Array.of(1, 2, 3, 4, 5, 6, 7, 8) });
    const signed = await signTransaction(chain.chain_id, body, [deriveDevnetKey(chain, "player0")]);
    expect(signed.transaction).toBe(transaction);
    expect(decodeAccount(readGolden("v2_account")).is_banned).toBe(true);
    expect(decodeAccount(readGolden("v2_account")).keys).toEqual([deriveFullKey("player0"), sessionKey]);
  });

  test("the key actions have the same bytes", () => {
    const key = deriveFullKey("alice");
    for (const { action, encodedArgs } of [
      createAddKeyAction(sessionKey),
      createRemoveKeyAction(key.public_key),
      createSetKeysAction("alice", [key], 1),
    ]) {
      expect(readGoldenPairs("system_actions", "name")).toContainEqual({ key: action, value: encodedArgs });
    }
  });

  test("the account records decode", () => {
    const accounts = readGoldenPairs("state_records", { list: "u8" })
      .filter(({ key }) => key[0] === 1)
      .map(({ value }) => decodeAccount(value));
    const account = accounts.find(({ keys }) => keys.length === 2);
    expect(account?.keys[1]).toEqual(sessionKey);
    expect(account).toMatchObject({ threshold: 1, cpu: { scaled_usage: 7_000n } });
  });
});

test.each(VALUE_VECTORS)("%j encodes and decodes", (type, value, bytes) => {
  expect(hex.encode(encodeValue(type, value))).toBe(bytes);
  expect(decodeValue(type, hex.decode(bytes))).toEqual(value);
  expect(() => decodeValue(type, hex.decode(bytes.slice(0, -2)))).toThrow("expected at least");
  expect(() => decodeValue(type, hex.decode(`${bytes}00`))).toThrow(`expected ${bytes.length / 2} bytes`);
});

test("an enum with data has a union type", () => {
  expectTypeOf(decodeValue(MOVE_TYPE, Uint8Array.of(0))).toEqualTypeOf<"flee" | { walk: [number, string] }>();
});

const LIMIT_TYPE: AbiType = {
  struct: { name: "Limit", fields: [{ name: "count", type: { option: "u8" } }] },
};

test.each<[AbiType, unknown, string]>([
  ["u64", 2 ** 53, "expected a bigint"],
  ["u64", 2n ** 64n, "expected an integer from 0 to 18446744073709551615, got 18446744073709551616"],
  ["i8", -129, "from -128 to 127"],
  ["u8", 1.5, "got 1.5"],
  ["u8", "", 'got ""'],
  ["u8", undefined, "got undefined"],
  ["bool", 1, "true or false"],
  ["name", "../status", "expected a name"],
  ["string", "\ud800", "well-formed"],
  [{ list: "u8" }, [1, 256], "value[1]"],
  [{ list: "u8" }, "abc", "hex string"],
  [{ array: { element: "u8", length: 2 } }, "00", "a length of 2, got 1"],
  [MOVE_TYPE, "walk", "one of flee, {walk: ...}"],
  [MOVE_TYPE, { walk: [1] }, "value.walk: expected an array of 2"],
  [LIMIT_TYPE, { cuont: 1 }, 'fields {count}, got "cuont"'],
  [{ list: LIMIT_TYPE }, [{}, { count: -1 }], "value[1].count"],
])("%j refuses %s", (type, value, message) => {
  expect(() => encodeValue(type, value)).toThrow(message);
});

test.each<[AbiType, string, string]>([
  ["bool", "02", "tag below 2"],
  ["string", "01000000ff", "UTF-8"],
  [{ list: "u64" }, "ffffffff", "at least 4294967299 bytes"],
])("%j refuses the bytes %s", (type, bytes, message) => {
  expect(() => decodeValue(type, hex.decode(bytes))).toThrow(message);
});

test("an oversized transaction is refused", async () => {
  const body = { ...decodeTransaction(goldenTransaction), args: new Uint8Array(576 * 1024) };
  await expect(signTransaction(chain.chain_id, body, [SecretKey.generate()])).rejects.toThrow(
    "exceeds 589824 bytes",
  );
});

test("a misspelled scope does not become a full key", () => {
  expect(() =>
    // @ts-expect-error The wrapper `session` is missing.
    createAddKeyAction({ ...deriveFullKey("alice"), scope: { contract: "arcade", expiry_slot: 1 } }),
  ).toThrow("key.session.contract");
});

test("a key file is read as saved, and the secret is in neither JSON nor errors", () => {
  const key = SecretKey.generate();
  expect(SecretKey.fromHex(`\ufeff${key.toHex().toUpperCase()}\r\n`).publicKey).toBe(key.publicKey);
  expect(JSON.stringify(key)).toBe(`{"publicKey":"${key.publicKey}"}`);
  expect(() => SecretKey.fromHex(`${key.toHex()}0`)).toThrow(/^expected a secret key of 64 hex digits$/);
});

test("a public key's text is read in any case, and never with a mistyped or missing character", () => {
  const { public_key } = deriveFullKey("ann");
  const text = formatPublicKey(public_key);
  expect(parsePublicKey(` ${text.toUpperCase()}\n`)).toBe(public_key);
  expect(createAddKeyAction({ public_key: text, scope: "full" })).toEqual(
    createAddKeyAction(deriveFullKey("ann")),
  );
  expect(createRemoveKeyAction(text)).toEqual(createRemoveKeyAction(public_key));
  expect(() => parsePublicKey(public_key)).toThrow("no valid checksum");
  for (let index = 0; index < text.length; index++)
    for (const character of ["", ..."0123456789abcdefghijklmnopqrstuvwxyz".split("")]) {
      const mistyped = `${text.slice(0, index)}${character}${text.slice(index + 1)}`;
      if (mistyped !== text) expect(() => parsePublicKey(mistyped)).toThrow("no valid checksum");
    }
  expect(() => createSetKeysAction("ann", [{ public_key: `${text}q`, scope: "full" }], 1)).toThrow(
    "checksum",
  );
});
