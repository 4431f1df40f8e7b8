/** Repeated requests, other tabs and proxies, none of which may make a player pay twice. */

import {
  type ClientOptions,
  createAddKeyAction,
  createSetKeysAction,
  decodeTransaction,
  type PendingTransactionError,
  SecretKey,
} from "@meterchain/client";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";

import { sleep } from "../src/timers.js";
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

async function connectTab(node: ScriptedNode, options: ClientOptions = {}) {
  const { client, heal } = await connectPlayer([node], options);
  return {
    client,
    play: (signer: Parameters<typeof client.sendAction>[0] = PLAYER) => client.sendAction(signer, heal),
  };
}

describe("a refusal over HTTP", () => {
  test.each([
    ["pending_limit", true],
    ["allowance_exceeded", true],
    ["invalid_max_cpu", false],
    ["abi_mismatch", false],
    ["contract_paused", false],
  ])(
    "as %s may be that of a second copy, so the first one's receipt is awaited",
    async (code, isRetryable) => {
      const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED });
      const { play } = await connectTab(node);
      await play();
      node.submissions.length = 0;
      const refusal = { status: "refused", ...createError(code, isRetryable) };
      node.onSubmission = () => (node.result = node.submissions.length === 1 ? refusal : EXECUTED);
      expect(await getOutcome(play())).toEqual(EXECUTED.receipt);
      expect(new Set(node.submissions).size).toBe(1);
    },
  );

  test("of an estimated limit leads to a replacement only after the expiry", async () => {
    const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED, unreservedUs: 1_000 });
    const { play } = await connectTab(node);
    await play();
    node.submissions.length = 0;
    const call = play();
    await vi.advanceTimersByTimeAsync(59_000);
    expect(new Set(node.submissions).size).toBe(1);
    node.height += 121;
    expect(await getOutcome(call)).toEqual(EXECUTED.receipt);
    expect(new Set(node.submissions).size).toBe(2);
  });

  test("is not reported before the expiry at protocol version 4, which has no idempotency key", async () => {
    const { client, heal } = await connectPlayer([new ScriptedNode({ protocolVersion: 4, result: REFUSED })]);
    const submission = client.submitTransaction(await client.signAction(PLAYER, heal), { timeoutMs: 30_000 });
    expect(await getOutcome(submission)).toMatchObject({ code: "unknown_outcome" });
  });

  test("for an empty allowance is found before anything is sent", async () => {
    const node = new ScriptedNode({ result: REFUSED, allowancesUs: { alice: 99 } });
    const { play } = await connectTab(node);
    const details = { required_us: 100, available_us: 99 };
    await expect(play()).rejects.toMatchObject({ name: "ApiError", code: "allowance_exceeded", details });
    expect(node.submissions).toEqual([]);
  });
});

describe("a second tab", () => {
  test.each([0, 3_500])(
    "resends a transaction only if the refusal of its sole copy, after %i ms, is not reported",
    async (delayMs) => {
      const [node, secondNode, storage] = [new ScriptedNode(), new ScriptedNode(), {}];
      const { play } = await connectTab(node, {
        storage,
        responseTimeoutMs: 10_000,
        async fetch(url, init) {
          if (url.pathname !== "/v1/transactions" || node.submissions.length > 0)
            return node.createResponse(url, init);
          watchTransactions(createClient([secondNode], { storage }));
          await sleep(delayMs + 1);
          node.createResponse(url, init);
          node.result = EXECUTED;
          return Response.json({ results: [{ status: "refused", ...createError("malformed") }] });
        },
      });
      const outcome = await getOutcome(play());
      await vi.advanceTimersByTimeAsync(10_000);
      expect([outcome, secondNode.submissions.length > 0]).toMatchObject(
        delayMs === 0 ? [{ code: "malformed" }, false] : [EXECUTED.receipt, true],
      );
    },
  );

  test("imports what release 0.4.0 has left in the option storage", async () => {
    const node = new ScriptedNode();
    const { client, heal } = await connectPlayer([node]);
    const { id, transaction } = await client.signAction(PLAYER, heal);
    const storage = { [`meterchain/pending/${id}`]: `${node.chainId} ${transaction} hash/client/0` };
    const { play } = await connectTab(node, { storage });
    expect(await getOutcome(play())).toMatchObject({ code: "transaction_pending", transaction: { id } });
  });

  test("leaves nothing of a closed tab's call once that has executed", async () => {
    const storage = {};
    void (await connectTab(new ScriptedNode(), { storage })).play();
    await vi.advanceTimersByTimeAsync(100);
    const tab = watchTransactions(createClient([new ScriptedNode({ result: EXECUTED })], { storage }));
    await vi.advanceTimersByTimeAsync(5_000);
    expect([tab.outcomes, storage]).toEqual([[EXECUTED.receipt], {}]);
  });

  test.each([false, true])(
    "reports the call that has made its simulation fail (collected: %s)",
    async (isCollected) => {
      const [node, slowNode, storage] = [new ScriptedNode(), new ScriptedNode(), {}];
      if (isCollected) node.result = EXECUTED;
      slowNode.fields = { outcome: "failed", error_code: "insufficient_balance" };
      const firstTab = await connectTab(node, { storage });
      const secondTab = await connectTab(slowNode, {
        storage,
        async fetch(url, init) {
          if (url.pathname === "/v1/simulate") await sleep(500);
          return slowNode.createResponse(url, init);
        },
      });
      const call = secondTab.play();
      await vi.advanceTimersByTimeAsync(100);
      void firstTab.play();
      expect(await getOutcome(call)).toMatchObject({
        code: "transaction_pending",
        transaction: { transaction: node.submissions[0] },
      });
    },
  );

  test("does not repeat a call that executed while its own was being signed", async () => {
    const [node, storage] = [new ScriptedNode({ result: EXECUTED }), {}];
    const [firstTab, secondTab] = [await connectTab(node, { storage }), await connectTab(node, { storage })];
    const keys = PLAYER.keys.map((key) => ({
      publicKey: key.publicKey,
      signMessage: (message: Uint8Array) => firstTab.play().then(() => key.signMessage(message)),
    }));
    const error = (await getOutcome(secondTab.play({ ...PLAYER, keys }))) as PendingTransactionError;
    expect(error).toMatchObject({ code: "transaction_pending" });
    expect(await getOutcome(secondTab.client.submitTransaction(error.transaction))).toEqual(EXECUTED.receipt);
    expect([node.submissions, storage]).toEqual([[error.transaction.transaction], {}]);
    expect(await secondTab.play()).toEqual(EXECUTED.receipt);
  });

  test.each([true, false])(
    "sends a pending transaction only if it stays stored (%s)",
    async (staysStored) => {
      const [node, secondNode, storage] = [new ScriptedNode(), new ScriptedNode({ result: REFUSED }), {}];
      void (await connectTab(node, { storage })).play().catch(() => undefined);
      await vi.advanceTimersByTimeAsync(100);
      const { client, play } = await connectTab(secondNode, { storage });
      const { transaction } = (await getOutcome(play())) as PendingTransactionError;
      void client.submitBatch([transaction]);
      await vi.advanceTimersByTimeAsync(2_500);
      // The first tab does this after the refusal of its only copy.
      if (!staysStored) for (const key of Object.keys(storage)) Reflect.deleteProperty(storage, key);
      await vi.advanceTimersByTimeAsync(30_000);
      expect(secondNode.submissions.length > 0).toBe(staysStored);
    },
  );
});

describe.each([
  ["expires", { status: "expired" }, "expired"],
  [
    "exceeds its limit",
    { status: "final", receipt: { ...EXECUTED.receipt, outcome: "failed", error_code: "cpu_exceeded" } },
    "cpu_exceeded",
  ],
])("if the first tab's estimated transaction %s", (_, failure, code) => {
  /** Starts a repeated call, whose replacement takes `signingMs` to sign, and the same call in a second tab. */
  async function startCalls(signingMs: number) {
    const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED, allowancesUs: { alice: 5_000 } });
    const storage = {};
    const [firstTab, secondTab] = [await connectTab(node, { storage }), await connectTab(node, { storage })];
    await firstTab.play();
    node.result = { status: "pending" };
    node.submissions.length = 0;
    const keys = PLAYER.keys.map((key) => ({
      publicKey: key.publicKey,
      async signMessage(message: Uint8Array) {
        if (node.submissions.length > 0) await new Promise((resolve) => setTimeout(resolve, signingMs));
        return key.signMessage(message);
      },
    }));
    const firstCall = firstTab.play({ ...PLAYER, keys }).catch((error: unknown) => error);
    await vi.advanceTimersByTimeAsync(100);
    const { transaction } = (await getOutcome(secondTab.play())) as PendingTransactionError;
    const failTransaction = () => {
      node.result = EXECUTED;
      node.results.set(transaction.id, failure).set(transaction.transaction, failure);
    };
    return { node, storage, firstCall, transaction, failTransaction, client: secondTab.client };
  }

  test.each([0, 600_000])(
    "a second tab that asks after %i ms gets the replacement's receipt",
    async (delayMs) => {
      const { node, firstCall, transaction, failTransaction, client } = await startCalls(2_000);
      failTransaction();
      await vi.advanceTimersByTimeAsync(delayMs);
      if (delayMs > 0) node.results.set(transaction.id, { status: "unknown" });
      const startTime = performance.now();
      expect(await getOutcome(client.submitTransaction(transaction))).toEqual(EXECUTED.receipt);
      expect(performance.now() - startTime).toBeLessThan(30_000);
      expect(await getOutcome(firstCall)).toEqual(EXECUTED.receipt);
      expect(new Set(node.submissions).size).toBe(2);
    },
  );

  test("a second tab's watcher gets only the replacement's receipt", async () => {
    const { node, failTransaction, client } = await startCalls(2_000);
    const tab = watchTransactions(client);
    failTransaction();
    node.result = { status: "pending" };
    await vi.advanceTimersByTimeAsync(10_000);
    node.result = EXECUTED;
    await vi.advanceTimersByTimeAsync(10_000);
    expect(tab).toEqual({ pending: [], outcomes: [EXECUTED.receipt] });
  });

  test("a frozen first tab sends no replacement after a second tab has reported the failure", async () => {
    const { node, storage, firstCall, transaction, failTransaction, client } = await startCalls(30_000);
    failTransaction();
    expect(await getOutcome(client.submitTransaction(transaction))).toMatchObject({ code });
    expect(await getOutcome(firstCall)).toMatchObject({ code });
    expect([new Set(node.submissions).size, storage]).toEqual([1, {}]);
  });
});

describe("behind a proxy with two pruned followers and a complete one", () => {
  function createProxy() {
    const complete = new ScriptedNode({ result: EXECUTED });
    const pruned = new ScriptedNode({ overrideBody: () => createError("history_unavailable") });
    let requestCount = 0;
    const fetch = (url: URL, init: RequestInit) =>
      Promise.resolve((++requestCount % 3 === 0 ? complete : pruned).createResponse(url, init));
    return (options: ClientOptions = {}) =>
      createClient([complete], { fetch, chainId: complete.chainId, ...options });
  }

  test("a stored transaction gets its receipt", async () => {
    const storage = {};
    await getOutcome((await connectTab(new ScriptedNode(), { storage })).play());
    const tab = watchTransactions(createProxy()({ storage }));
    await vi.advanceTimersByTimeAsync(5_000);
    expect(tab).toEqual({ pending: [], outcomes: [EXECUTED.receipt] });
  });

  test("a subscription and a read get their block", async () => {
    const client = createProxy()();
    const blocks = client.subscribeBlocks({ fromHeight: 100 });
    expect(await getOutcome(blocks.next())).toMatchObject({ value: { height: 100 } });
    expect(await getOutcome(client.getBlock(101))).toMatchObject({ height: 101 });
  });
});

test("a transaction whose outcome every node has pruned still stops the next identical call", async () => {
  const [node, storage] = [new ScriptedNode(), {}];
  await getOutcome((await connectTab(node, { storage })).play());
  node.result = createError("history_unavailable");
  const tab = watchTransactions(createClient([node], { storage }));
  await vi.advanceTimersByTimeAsync(30_000);
  const { play } = await connectTab(node, { storage });
  expect(await getOutcome(play())).toMatchObject({ code: "transaction_pending" });
  expect([tab.outcomes.length, new Set(node.submissions).size, storage]).toEqual([1, 1, {}]);
});

test.each(["set_keys", "add_key"])(
  "%s is not repeated after a reload, although it has changed the account",
  async (name) => {
    const [node, storage] = [new ScriptedNode({ protocolVersion: 4, fields: { name: "alice" } }), {}];
    const key = { public_key: SecretKey.generate().publicKey, scope: "full" } as const;
    const action = name === "add_key" ? createAddKeyAction(key) : createSetKeysAction("alice", [key], 1);
    const changeKeys = () => getOutcome(createClient([node], { storage }).sendAction(PLAYER, action));
    expect(await changeKeys()).toMatchObject({ code: "unknown_outcome" });
    Object.assign(node, { result: EXECUTED, fields: { name: "alice", revocation_count: 1 } });
    const error = (await changeKeys()) as PendingTransactionError;
    expect(error).toMatchObject({ code: "transaction_pending" });
    await getOutcome(createClient([node], { storage }).submitTransaction(error.transaction));
    expect([new Set(node.submissions).size, storage]).toEqual([1, {}]);
  },
);

test("a change of keys is not repeated if another tab's ends while the call reads the account", async () => {
  const [node, storage] = [new ScriptedNode({ protocolVersion: 4, fields: { name: "alice" } }), {}];
  const action = createSetKeysAction(
    "alice",
    [{ public_key: SecretKey.generate().publicKey, scope: "full" }],
    1,
  );
  const firstCall = createClient([node], { storage }).sendAction(PLAYER, action);
  while (node.submissions.length === 0) await vi.advanceTimersByTimeAsync(100);
  const secondCall = createClient([node], {
    storage,
    fetch: (url, init) => firstCall.then(() => node.createResponse(url, init)),
  }).sendAction(PLAYER, action);
  node.result = EXECUTED;
  expect(await getOutcome(secondCall)).toMatchObject({ code: "transaction_pending" });
  expect(new Set(node.submissions).size).toBe(1);
});

test.each([
  [10, 200],
  [800, 64],
])(
  "with reads of %i ms, 200 concurrent calls make %i checks, 64 at a time",
  async (delayMs, expectedCount) => {
    const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED });
    let [readCount, runningCount, maxRunningCount] = [0, 0, 0];
    const { play } = await connectTab(node, {
      async fetch(url, init) {
        if (node.submissions.length > 0 && url.pathname.startsWith("/v1/accounts/")) {
          readCount++;
          maxRunningCount = Math.max(maxRunningCount, ++runningCount);
          await sleep(delayMs);
          runningCount--;
        }
        return node.createResponse(url, init);
      },
    });
    await play();
    expect(await getOutcome(Promise.all(Array.from({ length: 200 }, () => play())))).toHaveLength(200);
    await vi.advanceTimersByTimeAsync(5_000);
    expect([readCount, maxRunningCount]).toEqual([expectedCount, 64]);
  },
);

test("a repeated call keeps its lifetime while block time runs slow", async () => {
  const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED });
  const { play } = await connectTab(node);
  await play();
  await vi.advanceTimersByTimeAsync(1_000_000);
  node.height += 1_960;
  await getOutcome(play());
  const { expiry_slot } = decodeTransaction({ transaction: node.submissions[1] ?? "" });
  expect(Number(expiry_slot) - node.height).toBe(120);
});

test.each(["fails", "reaches a stale node"])(
  "a repeated call keeps its lifetime while block time runs slow, if its check %s",
  async (fault) => {
    const node = new ScriptedNode({ protocolVersion: 2, result: EXECUTED });
    const { play } = await connectTab(node);
    await play();
    await vi.advanceTimersByTimeAsync(1_000_000);
    let requestCount = 0;
    node.overrideBody = () => {
      // The check reads the account and the contract.
      const isCheck = requestCount++ < 2;
      Object.assign(node, { isStale: isCheck, height: isCheck ? 1_000 : 2_060 });
      return isCheck && fault === "fails" ? createError("overloaded", true) : undefined;
    };
    await getOutcome(play());
    const signed = node.submissions.slice(1).map((transaction) => decodeTransaction({ transaction }));
    expect(signed).toMatchObject([{ expiry_slot: 2_059n + 120n }]);
  },
);

test("two tabs that renew one session key together share one transaction", async () => {
  const [node, storage, key] = [new ScriptedNode(), {}, SecretKey.generate()];
  const tabs = [await connectTab(node, { storage }), await connectTab(node, { storage })];
  const renewals = Promise.allSettled(
    tabs.map(({ client }) => client.createSession(PLAYER, "game", { key })),
  );
  await vi.advanceTimersByTimeAsync(2_000);
  node.result = EXECUTED;
  expect(await getOutcome(renewals)).toMatchObject(tabs.map(() => ({ value: { keys: [key] } })));
  expect(new Set(node.submissions).size).toBe(1);
});

test("a watcher that is aborted during its request leaves the executed transaction stored", async () => {
  const [node, storage, controller] = [new ScriptedNode(), {}, new AbortController()];
  const { play } = await connectTab(node, { storage });
  expect(await getOutcome(play())).toMatchObject({ code: "unknown_outcome" });
  node.result = EXECUTED;
  node.overrideBody = ({ pathname }) => {
    if (pathname.startsWith("/v1/transactions")) controller.abort();
    return undefined;
  };
  const onSettled = vi.fn();
  await getOutcome(
    createClient([node], { storage }).watchTransactions({ signal: controller.signal, onSettled }),
  );
  expect(onSettled).not.toHaveBeenCalled();
  expect(await getOutcome(play())).toMatchObject({ code: "transaction_pending" });
});
