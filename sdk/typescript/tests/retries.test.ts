/** Refusals from protocol version 5 on, which are reported at once because a retry reuses the idempotency key. */

import {
  type ClientOptions,
  type Contract,
  type PendingTransactionError,
  createAddKeyAction,
  decodeTransaction,
  SecretKey,
} from "@meterchain/client";
import { afterEach, beforeEach, expect, onTestFinished, test, vi } from "vitest";

import {
  connectPlayer,
  createClient,
  createError,
  EXECUTED,
  getOutcome,
  PLAYER,
  REFUSED,
  ScriptedNode,
  watchTransactions,
} from "./scripted-node.js";

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

const REFUSAL = { name: "ApiError", code: "allowance_exceeded" };

/** Returns how many of the node's submissions could run. */
function countIdentities(node: ScriptedNode): number {
  const transactions = node.submissions.map((transaction) => decodeTransaction({ transaction }));
  return new Set(transactions.map(({ salt, expiry_slot, args }) => `${salt} ${expiry_slot} ${args.join()}`))
    .size;
}

/** Returns a node that refuses each submission, and that knows no transaction until it has accepted one. */
function createNode() {
  const node = new ScriptedNode({ protocolVersion: 5, result: REFUSED });
  const acceptSubmissions = () => {
    node.result = { status: "unknown" };
    node.onSubmission = () => (node.result = EXECUTED);
  };
  return { node, acceptSubmissions };
}

/** Returns a wallet whose prompt signs, or fails with `error`, after a second. */
function createSlowSigner(error?: Error) {
  const keys = PLAYER.keys.map((key) => ({
    publicKey: key.publicKey,
    signMessage: async (message: Uint8Array) => {
      await new Promise((resolve) => setTimeout(resolve, 1_000));
      if (error) throw error;
      return key.signMessage(message);
    },
  }));
  return { ...PLAYER, keys };
}

async function connectTab(node: ScriptedNode, options: ClientOptions = {}) {
  const { client, heal } = await connectPlayer([node], options);
  return {
    client,
    sendAction: () => client.sendAction(PLAYER, heal),
    submitTransaction: async () => client.submitTransaction(await client.signAction(PLAYER, heal)),
    submitBatch: async () => (await client.submitBatch([await client.signAction(PLAYER, heal)]))[0],
  };
}

test.each([
  ["sendAction", "sendAction"],
  ["submitTransaction", "submitTransaction"],
  ["submitBatch", "sendAction"],
  ["sendAction", "submitTransaction"],
] as const)(
  "%s reports a refusal at once, and a retry by %s after a reload has the same id",
  async (first, retry) => {
    const [{ node, acceptSubmissions }, storage] = [createNode(), {}];
    const startTime = performance.now();
    expect(await getOutcome((await connectTab(node, { storage }))[first]())).toMatchObject(REFUSAL);
    expect(performance.now() - startTime).toBeLessThanOrEqual(100);
    node.height += 10;
    const tab = await connectTab(node, { storage });
    expect(await getOutcome(tab[retry]())).toMatchObject(REFUSAL);
    acceptSubmissions();
    expect(await getOutcome(tab[retry]())).toEqual(EXECUTED.receipt);
    expect([countIdentities(node), storage]).toEqual([1, {}]);
    await getOutcome(tab[retry]());
    expect(countIdentities(node)).toBe(2);
  },
);

test.each(["sendAction", "submitTransaction"] as const)(
  "a retry by %s sends nothing if another copy has run, however late",
  async (method) => {
    const { node } = createNode();
    const tab = await connectTab(node);
    await getOutcome(tab[method]());
    Object.assign(node, { result: EXECUTED, height: 10_000 });
    expect(await getOutcome(tab[method]())).toMatchObject({ code: "transaction_pending" });
    expect(node.submissions).toHaveLength(1);
  },
);

test("a retry takes a new key once the refused transaction has expired", async () => {
  const { node, acceptSubmissions } = createNode();
  const { sendAction } = await connectTab(node);
  await getOutcome(sendAction());
  acceptSubmissions();
  node.height += 200;
  expect(await getOutcome(sendAction())).toEqual(EXECUTED.receipt);
  expect(countIdentities(node)).toBe(2);
});

test("a retry that the wallet declines to sign leaves the key to the next one", async () => {
  const { node, acceptSubmissions } = createNode();
  const { client, heal } = await connectPlayer([node]);
  await getOutcome(client.sendAction(PLAYER, heal));
  const error = new Error("declined");
  const keys = PLAYER.keys.map(({ publicKey }) => ({ publicKey, signMessage: () => Promise.reject(error) }));
  expect(await getOutcome(client.signAction({ ...PLAYER, keys }, heal))).toBe(error);
  acceptSubmissions();
  expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
  expect(countIdentities(node)).toBe(1);
});

test.each(["sendAction", "signAction"] as const)(
  "a signed retry that has not been submitted stops an identical %s",
  async (method) => {
    const { node, acceptSubmissions } = createNode();
    const { client, heal } = await connectPlayer([node]);
    await getOutcome(client.sendAction(PLAYER, heal));
    acceptSubmissions();
    const transaction = await client.signAction(PLAYER, heal);
    const outcome = await getOutcome(client[method](PLAYER, heal));
    expect(outcome).toMatchObject({ code: "transaction_pending", transaction });
    expect(await getOutcome(client.submitTransaction(transaction))).toEqual(EXECUTED.receipt);
    expect(countIdentities(node)).toBe(1);
  },
);

test.each(["sendAction", "signAction"] as const)(
  "after a discarded signed retry, %s learns that another copy has run",
  async (method) => {
    const { node } = createNode();
    const { client, heal } = await connectPlayer([node]);
    await getOutcome(client.sendAction(PLAYER, heal));
    node.result = { status: "unknown" };
    await client.signAction(PLAYER, heal);
    node.result = EXECUTED;
    expect(await getOutcome(client[method](PLAYER, heal))).toMatchObject({ code: "transaction_pending" });
  },
);

test.each(["sendAction", "signAction"] as const)(
  "a retry that is being signed stops a concurrent %s",
  async (method) => {
    const { node, acceptSubmissions } = createNode();
    const { client, heal } = await connectPlayer([node]);
    await getOutcome(client.sendAction(PLAYER, heal));
    acceptSubmissions();
    const retry = client.signAction(createSlowSigner(), heal);
    await vi.advanceTimersByTimeAsync(100);
    const outcome = await getOutcome(client[method](PLAYER, heal));
    expect(outcome).toMatchObject({ code: "transaction_pending", transaction: await getOutcome(retry) });
  },
);

test("of two simultaneous signed retries, the second reports the first as pending", async () => {
  const { client, heal } = await connectPlayer([createNode().node]);
  await getOutcome(client.sendAction(PLAYER, heal));
  const retries = [client.signAction(PLAYER, heal), client.signAction(PLAYER, heal)];
  const [first, second] = await Promise.allSettled(retries);
  const transaction: unknown = first?.status === "fulfilled" && first.value;
  expect(second).toMatchObject({ reason: { code: "transaction_pending", transaction } });
});

test.each(["sendAction", "signAction"] as const)(
  "a concurrent call takes the key after the wallet declines a retry by %s",
  async (method) => {
    const { node, acceptSubmissions } = createNode();
    const { client, heal } = await connectPlayer([node]);
    await getOutcome(client.sendAction(PLAYER, heal));
    acceptSubmissions();
    const error = new Error("declined");
    const retry = client[method](createSlowSigner(error), heal).catch((error: unknown) => error);
    await vi.advanceTimersByTimeAsync(100);
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
    expect([await getOutcome(retry), countIdentities(node)]).toEqual([error, 1]);
  },
);

test.each([
  ["fails while IndexedDB does not answer", () => ({}), { code: "storage_failed" }],
  ["works in a page without IndexedDB", undefined, { id: expect.any(String) as string }],
])("signAction, which must not miss a stored refusal, %s", async (_, open, expectedOutcome) => {
  vi.stubGlobal("document", {});
  vi.stubGlobal("indexedDB", { open });
  onTestFinished(() => void vi.unstubAllGlobals());
  const { client, heal } = await connectPlayer([createNode().node]);
  expect(await getOutcome(client.signAction(PLAYER, heal))).toMatchObject(expectedOutcome);
});

test("of two concurrent calls, only one is the retry", async () => {
  const { node, acceptSubmissions } = createNode();
  const { sendAction } = await connectTab(node);
  await getOutcome(sendAction());
  acceptSubmissions();
  await getOutcome(Promise.all([sendAction(), sendAction()]));
  expect([node.submissions.length, countIdentities(node)]).toEqual([3, 2]);
});

test("a new call does not take the key of a refused transaction that is being submitted again", async () => {
  const { node } = createNode();
  const { client, heal } = await connectPlayer([node]);
  const transaction = await client.signAction(PLAYER, heal);
  expect(await getOutcome(client.submitTransaction(transaction))).toMatchObject(REFUSAL);
  node.result = { status: "pending" };
  const calls = Promise.all([client.submitTransaction(transaction), client.sendAction(PLAYER, heal)]);
  await vi.advanceTimersByTimeAsync(500);
  node.result = EXECUTED;
  expect([await getOutcome(calls), countIdentities(node)]).toEqual([[EXECUTED.receipt, EXECUTED.receipt], 2]);
});

test("a call that waits behind others does not take the receipt of their retry", async () => {
  const { node } = createNode();
  const fetch = async (url: URL, init: RequestInit) => {
    await new Promise((resolve) => setTimeout(resolve, 40));
    return node.createResponse(url, init);
  };
  const client = createClient([node], { fetch });
  const game = (await getOutcome(client.loadContract("game"))) as Contract;
  const sendAction = () => client.sendAction(PLAYER, game.createAction("play", { move: "heal" }));
  await getOutcome(Promise.allSettled([sendAction(), sendAction()]));
  let readCount = 0;
  node.overrideBody = ({ pathname }) => {
    if (!pathname.startsWith("/v1/transactions/")) return undefined;
    if (readCount++ === 0) node.results.set(pathname.split("/")[3], { status: "expired" });
    return (
      node.results.get(pathname.split("/")[3]) ??
      (node.submissions.length > 2 ? EXECUTED : { status: "unknown" })
    );
  };
  node.result = EXECUTED;
  const receipts = await getOutcome(Promise.all(Array.from({ length: 20 }, sendAction)));
  expect([receipts, countIdentities(node)]).toEqual([Array(20).fill(EXECUTED.receipt), 21]);
});

test.each([REFUSED, { status: "pending" }])(
  "a call that has run after the answer %j stops identical ones until its outcome is collected",
  async (result) => {
    const [node, storage] = [new ScriptedNode({ protocolVersion: 5, result }), {}];
    await getOutcome((await connectTab(node, { storage })).sendAction());
    node.result = EXECUTED;
    const tab = await connectTab(node, { storage });
    let error;
    for (const caller of [await connectTab(node, { storage }), tab, tab]) {
      error = (await getOutcome(caller.sendAction())) as PendingTransactionError;
      expect(error).toMatchObject({ code: "transaction_pending" });
    }
    if (error)
      expect(await getOutcome(tab.client.submitTransaction(error.transaction))).toEqual(EXECUTED.receipt);
    expect([countIdentities(node), storage]).toEqual([1, {}]);
  },
);

test.each([{ status: "pending" }, createError("overloaded", true)])(
  "a refusal is not reported after the answer %j",
  async (answer) => {
    const node = new ScriptedNode({ protocolVersion: 5 });
    const results = [answer, REFUSED, EXECUTED];
    node.onSubmission = () => (node.result = results.shift() ?? EXECUTED);
    expect(await getOutcome((await connectTab(node)).sendAction())).toEqual(EXECUTED.receipt);
  },
);

test("a refusal that cannot be stored is not reported before the expiry", async () => {
  const { submitTransaction } = await connectTab(createNode().node, { storage: Object.freeze({}) });
  expect(await getOutcome(submitTransaction())).toMatchObject({ code: "unknown_outcome" });
});

test("a refused estimate is replaced at once, with the same id", async () => {
  const node = new ScriptedNode({ protocolVersion: 5, result: EXECUTED, unreservedUs: 1_000 });
  const { sendAction } = await connectTab(node);
  await sendAction();
  node.submissions.length = 0;
  expect(await sendAction()).toEqual(EXECUTED.receipt);
  expect([new Set(node.submissions).size, countIdentities(node)]).toEqual([2, 1]);
});

test("the retry of a change of keys keeps its observed slot", async () => {
  const { node, acceptSubmissions } = createNode();
  const client = createClient([node]);
  const action = createAddKeyAction({ public_key: SecretKey.generate().publicKey, scope: "full" });
  expect(await getOutcome(client.sendAction(PLAYER, action))).toMatchObject(REFUSAL);
  acceptSubmissions();
  node.height += 10;
  expect(await getOutcome(client.sendAction(PLAYER, action))).toEqual(EXECUTED.receipt);
  expect(countIdentities(node)).toBe(1);
});

test.each([
  [EXECUTED, [REFUSAL, EXECUTED.receipt]],
  [{ status: "expired" }, [REFUSAL]],
])(
  "watchers do not resend a refused transaction, and report a copy that runs (%#)",
  async (result, expectedOutcomes) => {
    const [{ node }, storage] = [createNode(), {}];
    const { client, sendAction } = await connectTab(node, { storage });
    const tab = watchTransactions(client);
    await getOutcome(sendAction());
    await vi.advanceTimersByTimeAsync(10_000);
    expect([tab.pending, node.submissions.length]).toEqual([[], 1]);
    node.result = result;
    await vi.advanceTimersByTimeAsync(10_000);
    expect(tab.outcomes).toMatchObject(expectedOutcomes);
    expect(storage).toEqual({});
  },
);

test("a refusal of the expiry is not reported before that, because a retry would repeat it", async () => {
  const node = new ScriptedNode({
    protocolVersion: 5,
    result: { status: "refused", ...createError("expiry_too_far") },
  });
  expect(await getOutcome((await connectTab(node)).sendAction())).toMatchObject({ code: "unknown_outcome" });
});

test.each([
  { random: 0, downCount: 0, expectedDelaysMs: [1_500, 3_000, 3_333, 3_333] },
  { random: 1, downCount: 0, expectedDelaysMs: [2_250, 4_500, 5_000, 5_000] },
  { random: 0, downCount: 1, expectedDelaysMs: [1_500, 3_000, 3_333, 3_333] },
])(
  "the pause that an overloaded node asks for doubles up to 5 s (jitter $random, $downCount unreachable)",
  async ({ random, downCount, expectedDelaysMs }) => {
    const node = new ScriptedNode({ protocolVersion: 5 });
    const error = { code: "mempool_full", message: "", retryable: true, details: { retry_after_ms: 1_500 } };
    const times: number[] = [];
    node.onSubmission = () => {
      node.result = times.push(performance.now()) < 5 ? { status: "refused", error } : EXECUTED;
    };
    const downNodes = Array.from({ length: downCount }, () => new ScriptedNode({ isDown: true }));
    const { client, heal } = await connectPlayer([node, ...downNodes]);
    const mock = vi.spyOn(Math, "random").mockReturnValue(random);
    onTestFinished(() => mock.mockRestore());
    expect(await getOutcome(client.sendAction(PLAYER, heal))).toEqual(EXECUTED.receipt);
    expect(times.slice(1).map((time, index) => Math.floor(time - Number(times[index])))).toEqual(
      expectedDelaysMs,
    );
  },
);
