/** One client that stays open while a devnet upgrades its protocol and a contract. */

import { type Abi, Client, decodeTransaction } from "@meterchain/client";
import { beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";

import { Devnet } from "./devnet.js";
import { deploySource } from "./echo-contract.js";

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 1 --accounts 2 --protocol-version 1");
  return () => devnet.stop();
});

/** Deploys a contract whose action `play` returns the move that it was given. */
function deployGame(variants: string[]): Promise<void> {
  const type = { enum: { name: "Move", variants } };
  const actions = [{ name: "play", args: [{ name: "move", type }], returns: type }];
  const abi: Abi = { version: 1, actions, tables: [], events: [], errors: [] };
  const source = `(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
    (memory 1)
    (func (export "play") (call $set_return_value (i32.const 0) (call $read_args (i32.const 0) (i32.const 1))))
    (@custom "meterchain.abi" ${JSON.stringify(JSON.stringify(abi))}))`;
  return deploySource(devnet, "game", source, ["action:play", "return-value:play"]);
}

test("a call that was signed before an upgrade keeps its meaning or is refused", async () => {
  await deployGame(["attack", "heal"]);
  const client = new Client(devnet.urls, { responseTimeoutMs: 60_000, WebSocket });
  const game = await client.loadContract("game");
  const player = await client.getDevnetSigner("player0");
  const signHeal = () =>
    client.signAction(player, game.createAction("play", { move: "heal" }), { lifetimeSeconds: 290 });

  const firstVersionCall = await signHeal();
  expect(decodeTransaction(firstVersionCall).abi_fingerprint).toBeUndefined();
  expect((await client.submitTransaction(firstVersionCall)).return_value).toBe("heal");

  await devnet.runCommand("epoch schedule --protocol-version 2");
  // Another client observes the change, so that `client` has to detect it when it signs.
  await expect.poll(async () => (await new Client(devnet.urls).getChain()).protocol_version).toBe(2);
  const [compatibleCall, misreadCall] = [await signHeal(), await signHeal()];

  await deployGame(["attack", "heal", "flee"]);
  expect((await client.submitTransaction(compatibleCall)).return_value).toBe("heal");

  await deployGame(["attack", "surrender", "heal", "flee"]);
  await expect(client.submitTransaction(misreadCall)).rejects.toMatchObject({
    name: "ApiError",
    code: "abi_mismatch",
  });
  await expect(signHeal()).rejects.toMatchObject({ name: "AbiError", code: "abi_mismatch" });
  expect((await game.callAction(player, "play", { move: "attack" })).value).toBe("attack");
});
