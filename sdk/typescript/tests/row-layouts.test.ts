/** Rows that are older than a field, clients that are, and hashed tables. */

import { type Abi, Client } from "@meterchain/client";
import { beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";

import { Devnet } from "./devnet.js";
import { deploySource } from "./echo-contract.js";

/** A node sends the fields in alphabetical order, so the appended one comes first. */
const FIELDS = [
  { name: "gold", type: "u8" },
  { name: "armor", type: "u16" },
] as const;

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --accounts 1");
  await devnet.runCommand("epoch schedule --set deployment_delay_slots=1");
  return () => devnet.stop();
});

/** Deploys a contract whose action `store` writes the row `fieldCount`, with that many fields. */
async function deployGame(fieldCount: 1 | 2): Promise<Abi> {
  const value = { struct: { name: "Hero", fields: FIELDS.slice(0, fieldCount) } };
  const abi: Abi = {
    version: 1,
    actions: [{ name: "store", args: [], returns: "unit" }],
    tables: [{ name: "heroes", key: ["u8"], value }],
    events: [],
    errors: [],
  };
  const defaults = fieldCount === 1 ? [] : [{ table: "heroes", field: "armor", value_hex: "0300" }];
  const source = `(module
    (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
    (memory 1)
    (data (i32.const 0) "heroes\\00\\0${fieldCount}\\07\\09\\00")
    (func (export "store") (call $set_row (i32.const 0) (i32.const 8) (i32.const 8) (i32.const ${2 * fieldCount - 1})))
    (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(abi))})
    (@custom "meterchain.tables" ${JSON.stringify(JSON.stringify({ defaults }))}))`;
  await deploySource(devnet, "game", source);
  await devnet.runCommand("contract call --sender player0 game store");
  return abi;
}

test("each client reads the rows of both versions with the fields that it knows", async () => {
  const client = new Client(devnet.urls, { responseTimeoutMs: 60_000, WebSocket });
  const firstAbi = await deployGame(1);
  const openGame = await client.loadContract("game");
  await deployGame(2);
  const getStateRoot = async (height: number) => (await client.getBlockSummary(height)).state_root;
  const firstRows = [{ gold: 7 }, { gold: 7 }];
  const secondRows = [3, 9].map((armor) => ({ gold: 7, armor }));
  for (const [game, expected] of [
    [openGame, firstRows],
    [await client.loadContract("game", firstAbi), firstRows],
    [await client.loadContract("game"), secondRows],
  ] as const) {
    const scanned = [];
    for await (const { value } of game.scanRows("heroes")) scanned.push(value);
    expect(scanned).toEqual(expected);
    expect(await Promise.all([1, 2].map((id) => game.getRow("heroes", [id])))).toEqual(expected);
    expect(await Promise.all([1, 2].map((id) => game.getProvenRow("heroes", [id], getStateRoot)))).toEqual(
      expected,
    );
  }

  // A proven value has no default that only the node declares.
  const { abi } = await client.loadContract("game");
  const game = await client.loadContract("game", { ...abi, defaults: [] });
  await expect(game.getProvenRow("heroes", [1], getStateRoot)).rejects.toMatchObject({ name: "AbiError" });
});

test("a hashed table is read, scanned and proven by the text of its keys", async () => {
  const key = [{ array: { element: "u8", length: 8 } }, "string"];
  const abi = { version: 1, actions: [{ name: "store" }], tables: [{ name: "names", key, value: "u8" }] };
  const source = `(module
    (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
    (memory 1)
    (data (i32.const 0) "names\\00\\df\\9f\\20\\23\\0a\\21\\2b\\10ann\\00\\07")
    (func (export "store") (call $set_row (i32.const 0) (i32.const 18) (i32.const 18) (i32.const 1)))
    (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(abi))})
    (@custom "meterchain.tables" ${JSON.stringify('{"hashed_tables":["names"]}')}))`;
  await deploySource(devnet, "registry", source);
  await devnet.runCommand("contract call --sender player0 registry store");
  const client = new Client(devnet.urls, { responseTimeoutMs: 60_000, WebSocket });
  const registry = await client.loadContract("registry");
  const getStateRoot = async (height: number) => (await client.getBlockSummary(height)).state_root;
  expect(await registry.getRow("names", ["ann"])).toBe(7);
  expect(await registry.getProvenRow("names", ["ann"], getStateRoot)).toBe(7);
  expect((await registry.scanRows("names").next()).value).toEqual({ key: ["ann"], value: 7 });
  expect((await registry.scanRows("names", { after: ["ann"] }).next()).done).toBe(true);
  await expect(client.loadContract("registry", { ...registry.abi, hashed_tables: [] })).rejects.toThrow(
    "tables.names",
  );
});
