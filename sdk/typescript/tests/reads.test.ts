/** Late, cached, very large and incomplete answers to reads. */

import { type Abi, decodeTransaction, type Receipt } from "@meterchain/client";
import { expect, test } from "vitest";

import { collectItems } from "./devnet.js";
import { createClient, createError, EXECUTED, PLAYER, ScriptedNode } from "./scripted-node.js";

const ABI: Abi = {
  version: 1,
  actions: [],
  tables: [{ name: "supply", key: [], value: "u32" }],
  events: [{ name: "paid", fields: [{ name: "to", type: "name" }] }],
  errors: [],
};
const EVENT = { contract: "game", name: "paid", data: { to: "bob" }, topics: [] };

async function connectContract(overrideBody?: ScriptedNode["overrideBody"]) {
  const client = createClient([
    new ScriptedNode({ versions: [{ activation_slot: 0, abi: ABI }], overrideBody }),
  ]);
  return { client, game: await client.loadContract("game") };
}

/** Returns how far a read is behind, if a newer one ends during each of its first `overtakenCount` attempts. */
async function measureReadLag(overtakenCount: number): Promise<number> {
  const node = new ScriptedNode();
  const client = createClient([node], {
    async fetch(url, init) {
      const response = node.createResponse(url, init);
      if (url.pathname.endsWith("alice") && overtakenCount-- > 0) {
        node.height++;
        await client.getStatus();
      }
      return response;
    },
    responseTimeoutMs: 60_000,
  });
  const { height } = await client.getAccount("alice");
  return node.height - height;
}

test("a response that arrives after a newer one is not returned", async () => {
  expect(await measureReadLag(2)).toBe(0);
});

test("no request may be answered from a browser's cache", async () => {
  const cacheModes: unknown[] = [];
  const node = new ScriptedNode();
  const fetch = (url: URL, init: RequestInit) => {
    cacheModes.push(init.cache);
    return Promise.resolve(node.createResponse(url, init));
  };
  await createClient([node], { fetch, responseTimeoutMs: 60_000 }).getStatus();
  expect(cacheModes).toEqual(["no-store"]);
});

test("the row of a table without key parts is read", async () => {
  const { game } = await connectContract(({ pathname }) => {
    if (!pathname.includes("/rows/")) return undefined;
    return pathname.endsWith("/rows/%5B%5D") ? { value: 77 } : createError("not_found");
  });
  expect(await game.getRow("supply", [])).toBe(77);
});

test("an event matches only the topics that the node lists", async () => {
  const { game } = await connectContract();
  const createReceipt = (topics: string[]) => ({ events: [{ ...EVENT, topics }] }) as Receipt;
  expect(game.getEvents(createReceipt([]), "paid", "bob")).toEqual([]);
  expect(game.getEvents(createReceipt(["bob"]), "paid", "bob")).toEqual([EVENT.data]);
});

test("events that a very large response has in hex are decoded", async () => {
  const receipt = { id: "ab".repeat(32), height: 1, events: [EVENT] };
  const usage = { scaled_usage_after: 0, used_us_after: 0 };
  const transactions = [
    { ...receipt, ...usage, args: "a".repeat(32 * 2 ** 20) },
    { ...receipt, ...usage, events: [{ ...EVENT, data: null, data_hex: "03626f62" }] },
  ];
  const { client, game } = await connectContract(({ pathname }) => {
    if (pathname.startsWith("/v1/transactions/")) return { status: "final", receipt };
    return pathname.endsWith("/abi")
      ? undefined
      : { height: 100, first_height: 0, next_cursor: null, transactions };
  });
  for (const page of [await client.getTopicHistory("bob"), await client.getBlock(1)])
    expect(page.transactions.flatMap((entry) => game.getEvents(entry, "paid"))).toEqual([
      EVENT.data,
      EVENT.data,
    ]);
});

test("owed calls come from the node that describes all, and an incomplete list is an error", async () => {
  const [pruned, complete] = [
    new ScriptedNode({ fields: { calls: [], undescribed_ids: ["ab"] } }),
    new ScriptedNode({ fields: { calls: [{ id: "ab" }] } }),
  ];
  expect(await collectItems(createClient([pruned, complete]).listOwedCalls())).toEqual([{ id: "ab" }]);
  await expect(collectItems(createClient([pruned]).listOwedCalls())).rejects.toMatchObject({
    code: "history_unavailable",
    details: { ids: ["ab"] },
  });
});

test("the retry of an owed call carries its proof", async () => {
  const node = new ScriptedNode({ result: EXECUTED, fields: { proof: "0708" } });
  await createClient([node]).retryCall(PLAYER, "01".repeat(33));
  const { args } = decodeTransaction({ transaction: node.submissions[0] ?? "" });
  expect([...args]).toEqual([...Array<number>(33).fill(1), 7, 8]);
});
