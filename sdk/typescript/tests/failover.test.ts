import { Client, type ClientOptions, signTransaction, type UnknownOutcomeError } from "@meterchain/client";
import { beforeAll, beforeEach, expect, onTestFinished, test } from "vitest";
import { WebSocket } from "ws";

import { abi } from "../../../web/src/game/abi.js";
import { Devnet } from "./devnet.js";

const INITIAL_BALANCE = 10n ** 12n;

let devnet: Devnet;

beforeAll(async () => {
  devnet = await Devnet.start("--producers 4 --accounts 20");
  return () => devnet.stop();
});

// This restarts the killed nodes. One that was cut off briefly counts as ready before it has caught up.
beforeEach(async () => {
  await devnet.controlNodes("up --detach");
  const clients = devnet.urls.map((url) => new Client(url, { retryTimeoutMs: 60_000 }));
  const statuses = await Promise.all(clients.map((client) => client.getStatus()));
  const nextHeight = Math.max(...statuses.map((status) => status.final_height)) + 1;
  await Promise.all(clients.map((client) => client.getBlockSummary(nextHeight)));
});

async function getProcessId(nodeIndex: number) {
  const { nodes } = JSON.parse(await devnet.controlNodes("status --json")) as {
    nodes: { pid: number | null }[];
  };
  return nodes[nodeIndex]?.pid;
}

async function injectFault(fault: "drain" | "kill" | "pause" | "partition", nodeIndex = 0) {
  if (fault === "drain") {
    process.kill((await getProcessId(nodeIndex)) ?? NaN, "SIGTERM");
    await expect.poll(() => getProcessId(nodeIndex)).toBeNull();
    return;
  }
  await devnet.controlNodes(`${fault} p${nodeIndex}`);
  if (fault === "kill") return;
  onTestFinished(async () => {
    await devnet.controlNodes(fault === "pause" ? `resume p${nodeIndex}` : "heal");
  });
}

/** Returns a client that starts at p0, and a transfer of one coin. */
async function connectPlayer(name: string, options: ClientOptions = {}, urls = devnet.urls) {
  const client = new Client(urls, { retryTimeoutMs: 60_000, WebSocket: null, ...options });
  const arcade = await client.loadContract("arcade", abi);
  return {
    client,
    player: await client.getDevnetSigner(name),
    transfer: arcade.createAction("transfer", { to: "arcade", amount: 1 }),
    countTransfers: async () => Number(INITIAL_BALANCE - ((await arcade.getRow("balances", [name])) ?? 0n)),
  };
}

const isSubmission = (url: URL) => url.pathname === "/v1/transactions";

function createRefusal(code: string, retryable: boolean): Response {
  return Response.json({
    results: [{ status: "refused", error: { code, message: code, retryable, details: {} } }],
  });
}

test.each([
  ["kill", "player0"],
  ["pause", "player1"],
  ["partition", "player2"],
] as const)("a transaction and a subscription survive `devnet %s` of their node", async (fault, name) => {
  const { client, player, transfer, countTransfers } = await connectPlayer(name);
  const transaction = await client.signAction(player, transfer);
  const blocks = new Client(devnet.urls, { WebSocket: null }).subscribeBlocks({
    fromHeight: 0,
    sender: name,
  });
  await blocks.next();

  await injectFault(fault);
  const receipt = await client.submitTransaction(transaction);
  expect(await client.submitTransaction(transaction)).toEqual(receipt);
  expect(await countTransfers()).toBe(1);

  let expectedHeight = 1;
  for await (const { height, transactions } of blocks) {
    expect(height).toBe(expectedHeight++);
    expect(transactions).toEqual(height === receipt.height ? [receipt] : []);
    if (height > receipt.height) break;
  }
  expect(expectedHeight).toBe(receipt.height + 2);
});

test.each([
  ["drain", "player10"],
  ["kill", "player11"],
  ["pause", "player12"],
  ["partition", "player13"],
] as const)(
  "on a WebSocket, moves and a subscription have no gap or repeat across a %s of their node",
  async (fault, name) => {
    /** The node of each connection that has opened. */
    const nodeIndexes: number[] = [];
    class RecordedSocket extends WebSocket {
      constructor(url: string) {
        super(url);
        this.once("message", () => nodeIndexes.push(devnet.urls.indexOf(`http://${new URL(url).host}`)));
      }
    }
    const { client, player, transfer, countTransfers } = await connectPlayer(name, {
      WebSocket: RecordedSocket,
    });
    const fromHeight = (await client.getStatus()).final_height;
    const blocks = client.subscribeBlocks({ fromHeight, sender: name });
    await blocks.next();
    const receipts = [await client.sendAction(player, transfer)];
    // A slow answer may already have moved the client away from p0.
    while (nodeIndexes.length === 0) receipts.push(await client.sendAction(player, transfer));
    const faultyIndex = nodeIndexes.at(-1);
    let isInjecting = true as boolean;
    const injection = injectFault(fault, faultyIndex).then(() => (isInjecting = false));
    const hasFailedOver = () => !isInjecting && nodeIndexes.at(-1) !== faultyIndex;
    for (let laterMoveCount = 0; laterMoveCount < 2; laterMoveCount += Number(hasFailedOver())) {
      receipts.push(await client.sendAction(player, transfer));
      expect(await countTransfers()).toBe(receipts.length);
    }
    await injection;

    let expectedHeight = fromHeight + 1;
    for await (const { height, transactions } of blocks) {
      expect(height).toBe(expectedHeight++);
      expect(transactions).toEqual(receipts.filter((receipt) => receipt.height === height));
      if (height > (receipts.at(-1)?.height ?? 0)) break;
    }
    expect(new Set(nodeIndexes).size).toBeGreaterThan(1);
  },
);

test("after a lost response, another node's refusal is not reported as the outcome", async () => {
  let submissionCount = 0;
  const { client, player, transfer, countTransfers } = await connectPlayer("player3", {
    async fetch(url, init) {
      if (!isSubmission(url) || ++submissionCount > 2) return fetch(url, init);
      if (submissionCount === 2) return createRefusal("allowance_exceeded", false);
      await (await fetch(url, init)).text();
      return new Response("<h1>Bad Gateway</h1>", { status: 502 });
    },
  });
  expect((await client.sendAction(player, transfer)).outcome).toBe("executed");
  expect(await countTransfers()).toBe(1);
});

test("a full mempool moves the transaction to the next node", async () => {
  const { client, player, transfer } = await connectPlayer("player4", {
    fetch: async (url, init) =>
      isSubmission(url) && url.origin === devnet.getUrl(0)
        ? createRefusal("mempool_full", true)
        : fetch(url, init),
  });
  expect((await client.sendAction(player, transfer)).outcome).toBe("executed");
});

test("a read skips a node that is behind a receipt", async () => {
  let unreachableUrl = devnet.getUrl(0);
  let staleRequestCount = 0;
  const options: ClientOptions = {
    async fetch(url, init) {
      // p1 returns only after p0 has had the chance to give a stale answer.
      if (url.origin === unreachableUrl && staleRequestCount === 0) throw new TypeError("connection refused");
      if (url.origin === devnet.getUrl(0)) staleRequestCount++;
      return fetch(url, init);
    },
  };
  const { client, player, transfer, countTransfers } = await connectPlayer(
    "player5",
    options,
    devnet.urls.slice(0, 2),
  );
  await injectFault("partition");
  await devnet.runCommand(
    `account create new_player --allowance-us 1 --public-key hex:${player.keys[0]?.publicKey ?? ""}`,
  );
  await client.sendAction(player, transfer);
  unreachableUrl = devnet.getUrl(1);
  expect(await countTransfers()).toBe(1);
  staleRequestCount = 0;
  expect((await client.getAccount("new_player")).cpu.allowance_us).toBe(1n);
});

test("an outcome is unknown during a partition, and expired after it", async () => {
  const { client, player, transfer, countTransfers } = await connectPlayer("player6", {}, [devnet.getUrl(0)]);
  await injectFault("partition");
  await expect.poll(async () => (await client.getStatus()).stale).toBe(true);

  const { chain_id, final_slot } = await client.getStatus();
  const { contract, action, encodedArgs: args } = transfer;
  const body = {
    sender: player.account,
    contract,
    action,
    args,
    max_cpu_us: 5_000,
    expiry_slot: final_slot + 2,
  };
  const signed = await signTransaction(chain_id, body, player.keys);
  const [error] = (await client.submitBatch([signed], { timeoutMs: 500 })) as [UnknownOutcomeError];
  expect(error).toMatchObject({ code: "unknown_outcome", transaction: signed });
  await devnet.controlNodes("heal");
  await expect(client.submitTransaction(error.transaction)).rejects.toMatchObject({
    name: "MeterchainError",
    code: "expired",
  });
  expect(await countTransfers()).toBe(0);
});

test("a new client leaves a partitioned node, and alone with it reads only if it allows stale answers", async () => {
  const isolatedUrl = devnet.getUrl(0);
  const staleClient = new Client(isolatedUrl, { allowStaleReads: true });
  await injectFault("partition");
  await expect.poll(async () => (await staleClient.getStatus()).stale).toBe(true);
  const { client, player, transfer } = await connectPlayer("player7", {}, [devnet.getUrl(1)]);
  await client.sendAction(player, transfer);

  expect(await (await connectPlayer("player7")).countTransfers()).toBe(1);
  await expect(
    new Client(isolatedUrl, { retryTimeoutMs: 0, responseTimeoutMs: 60_000 }).getAccount("player7"),
  ).rejects.toMatchObject({ code: "node_stale" });
  expect((await staleClient.getAccount("player7")).cpu.used_us).toBe(0n);
  expect(staleClient.getFreshness()).toMatchObject({ isStale: true });
});

test("a node of another chain is never read", async () => {
  const otherDevnet = await Devnet.start("--producers 1 --accounts 1");
  onTestFinished(() => otherDevnet.stop());
  const client = new Client([devnet.getUrl(0), otherDevnet.getUrl()], { retryTimeoutMs: 2_000 });
  const { chain_id: chainId } = await client.getChain();
  await injectFault("kill");
  await expect(client.getAccount("player0")).rejects.toMatchObject({ code: "unreachable" });
  await expect(new Client(otherDevnet.urls, { chainId }).getChain()).rejects.toMatchObject({
    code: "wrong_chain",
  });
});

test("a subscription fails once every node has pruned its next block", async () => {
  const error = { code: "history_unavailable", message: "pruned", retryable: false, details: {} };
  const origins: string[] = [];
  const client = new Client(devnet.urls, {
    fetch(url) {
      origins.push(url.origin);
      return Promise.resolve(new Response(`event: error\ndata: ${JSON.stringify({ error })}\n\n`));
    },
  });
  await expect(client.subscribeBlocks({ fromHeight: 0 }).next()).rejects.toMatchObject(error);
  expect(origins).toEqual(Array.from({ length: 32 }, () => devnet.urls).flat());
});

test("errors name an unreachable node and an invalid URL", async () => {
  await injectFault("kill");
  await expect(new Client(devnet.getUrl(0), { retryTimeoutMs: 0 }).getStatus()).rejects.toThrow(
    `request to ${devnet.getUrl(0)}/ failed`,
  );
  expect((await new Client(` ${new URL(devnet.getUrl(1)).host}/ `).getStatus()).ready).toBe(true);
  for (const url of ["", "/v1", "file:///game.html"])
    expect(() => new Client(url)).toThrow("expected a node URL");
});

test("a receipt that one node's history lacks comes from another node", async () => {
  const error = {
    code: "history_unavailable",
    message: "before the snapshot",
    retryable: false,
    details: {},
  };
  const responses = [Response.json({ results: [{ status: "final", error }] })];
  const { client, player, transfer, countTransfers } = await connectPlayer("player9");
  const transaction = await client.signAction(player, transfer);
  const receipt = await client.submitTransaction(transaction);
  const transferCount = await countTransfers();

  const retryingClient = new Client(devnet.urls, {
    fetch: async (url, init) => (isSubmission(url) ? responses.pop() : undefined) ?? (await fetch(url, init)),
  });
  expect(await retryingClient.submitTransaction(transaction)).toEqual(receipt);
  expect(responses).toEqual([]);
  expect(await countTransfers()).toBe(transferCount);
});
