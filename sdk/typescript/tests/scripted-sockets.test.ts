/** The WebSocket's failover on a fake clock, where its delays are exact. */

import { Client, type ClientOptions, SecretKey, signTransaction } from "@meterchain/client";
import { afterEach, beforeEach, describe, expect, test, vi } from "vitest";

const CHAIN_ID = "aa".repeat(32);
const SLOT_MS = 500;
const PARENT_SILENCE_MS = 130;
/** A producer notices the silence of a quorum, and tells its follower in the next pong. */
const QUORUM_SILENCE_MS = 310;
const KEY = SecretKey.generate();

type Fault = "killed" | "draining" | "frozen" | "partitioned";
type Handshake = "accepted" | "refused" | "unanswered";

interface Subscription {
  subscription: number;
  from_height: number;
  skip_empty: boolean;
  incarnation?: number;
}

function createError(code: string, retryable = true) {
  return { code, message: code, retryable, details: {} };
}

/** Makes a block in each slot. Every third block has a receipt for subscribers. */
class ScriptedNetwork {
  height = 10;
  /** How many of the next slots get no block. */
  missedSlotCount = 0;
  /** If false, no block has a receipt for subscribers. */
  hasReceipts = true;
  readonly nodes: ScriptedNode[];
  readonly ids = new Map<string, string>();
  readonly receiptHeights = new Map<string, number>();

  constructor(nodeCount: number) {
    this.nodes = Array.from({ length: nodeCount }, () => new ScriptedNode(this));
    setInterval(() => {
      if (this.missedSlotCount-- > 0) return;
      this.height++;
      for (const node of this.nodes) node.applyBlock();
    }, SLOT_MS);
  }

  getNode(index: number): ScriptedNode {
    const node = this.nodes[index];
    if (!node) throw new RangeError(`no node has index ${index}`);
    return node;
  }

  createClient(options: ClientOptions = {}): Client {
    const findNode = (url: string | URL) => this.getNode(Number(/node(\d)/.exec(String(url))?.[1]));
    class NetworkSocket extends ScriptedSocket {
      constructor(url: string) {
        super(findNode(url), url);
      }
    }
    return new Client(
      this.nodes.map((_, index) => `http://node${index}.test`),
      {
        WebSocket: NetworkSocket,
        fetch: (url, init) => findNode(url).answerRequest(init),
        idleTimeoutMs: Infinity,
        ...options,
      },
    );
  }

  async createTransaction() {
    const body = {
      sender: "ann",
      contract: "game",
      action: "play",
      args: new Uint8Array(),
      max_cpu_us: 1,
      expiry_slot: 99,
    };
    const signed = await signTransaction(CHAIN_ID, body, [KEY]);
    this.ids.set(signed.transaction, signed.id);
    return signed;
  }

  /** Returns the result that `transaction` has from the next block on. */
  includeTransaction(transaction: string) {
    const id = this.ids.get(transaction) ?? "";
    const height = this.receiptHeights.get(id) ?? this.height + 1;
    this.receiptHeights.set(id, height);
    return { id, status: "final", receipt: { id, height, outcome: "executed" } };
  }
}

class ScriptedNode {
  fault: Fault | undefined;
  handshake: Handshake = "accepted";
  refusalCode: string | undefined;
  blockTime = performance.now();
  /** When the node notices that its parent is silent. */
  disconnectionTime = Infinity;
  httpRequestCount = 0;
  incarnation = 0;
  /** By how many blocks its receipts and its status are late. */
  lagBlockCount = 0;
  /** How long the link takes for the block at each height, which delays all later messages. */
  readonly transferTimesMs = new Map<number, number>();
  readonly urls: string[] = [];
  readonly sockets = new Set<ScriptedSocket>();

  constructor(readonly network: ScriptedNetwork) {}

  injectFault(fault: Fault): void {
    this.fault = fault;
    this.disconnectionTime = performance.now() + PARENT_SILENCE_MS;
    this.handshake = fault === "frozen" ? "unanswered" : fault === "partitioned" ? "accepted" : "refused";
    for (const socket of this.sockets) {
      if (fault === "draining") socket.sendToClient({ type: "closing", error: createError("draining") });
      if (fault === "killed") socket.dispatchEvent(new Event("close"));
    }
  }

  applyBlock(): void {
    if (this.fault) return;
    this.blockTime = performance.now() - this.lagBlockCount * SLOT_MS;
    for (const socket of this.sockets) socket.sendFinalMessages();
  }

  answerRequest({ body }: RequestInit): Promise<Response> {
    this.httpRequestCount++;
    if (this.fault || typeof body !== "string") return Promise.reject(new TypeError("connection refused"));
    const { transactions } = JSON.parse(body) as { transactions: string[] };
    const results = transactions.map((transaction) => this.network.includeTransaction(transaction));
    return Promise.resolve(Response.json({ results }));
  }
}

class ScriptedSocket extends EventTarget {
  isTerminated = false;
  minimumHeight = 0;
  readonly receivedTypes: string[] = [];
  #results: ReturnType<ScriptedNetwork["includeTransaction"]>[] = [];
  readonly #subscriptions = new Map<number, Subscription>();
  #idleTime = 0;

  constructor(
    readonly node: ScriptedNode,
    readonly url: string,
  ) {
    super();
    node.urls.push(url);
    if (node.handshake === "refused") setTimeout(() => this.dispatchEvent(new Event("error")));
    if (node.handshake !== "accepted") return;
    node.sockets.add(this);
    this.#sendStatus();
  }

  send(data: string | Uint8Array): void {
    const { node } = this;
    if (node.fault === "frozen") return;
    if (typeof data !== "string") {
      const transaction = Buffer.from(data).toString("base64");
      const id = node.network.ids.get(transaction);
      this.receivedTypes.push("transaction");
      if (node.refusalCode)
        this.sendToClient({ type: "result", id, status: "refused", error: createError(node.refusalCode) });
      else if (!node.fault) this.#results.push(node.network.includeTransaction(transaction));
    } else {
      const message = JSON.parse(data) as Subscription & { type: string; after?: string; height: number };
      if (message.after) message.from_height = parseInt(message.after) + 1;
      this.receivedTypes.push(message.type);
      if (message.type === "set_min_height") this.minimumHeight = message.height;
      if (message.type === "get_status") this.#sendStatus();
      if (message.type === "subscribe" && (message.incarnation ?? Infinity) < node.incarnation) {
        const error = createError("branch_abandoned", false);
        this.sendToClient({ type: "unsubscribed", subscription: message.subscription, error });
      } else if (message.type === "subscribe") this.#subscriptions.set(message.subscription, message);
      if (message.type === "unsubscribe") this.#subscriptions.delete(message.subscription);
    }
    if (!node.fault) this.sendFinalMessages();
  }

  close(): void {
    this.node.sockets.delete(this);
  }

  terminate(): void {
    this.isTerminated = true;
  }

  sendToClient(message: object, transferMs = 0): void {
    this.#idleTime = Math.max(this.#idleTime, performance.now()) + transferMs;
    setTimeout(
      () => this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify(message) })),
      this.#idleTime - performance.now(),
    );
  }

  sendFinalMessages(): void {
    const height = this.node.network.height - this.node.lagBlockCount;
    for (const result of this.#results)
      if (result.receipt.height <= height) this.sendToClient({ type: "result", ...result });
    this.#results = this.#results.filter(({ receipt }) => receipt.height > height);
    for (const [subscription, position] of this.#subscriptions) {
      for (; position.from_height <= height; position.from_height++) {
        const block = {
          height: position.from_height,
          transactions: this.node.network.hasReceipts && position.from_height % 3 === 0 ? [{}] : [],
        };
        if (!position.skip_empty || block.transactions.length > 0)
          this.sendToClient(
            { type: "block", subscription, block },
            this.node.transferTimesMs.get(block.height),
          );
      }
    }
  }

  #sendStatus(): void {
    const subscriptions = [...this.#subscriptions].map(([subscription, { from_height }]) => ({
      subscription,
      next_height: from_height,
    }));
    const is_connected = performance.now() < this.node.disconnectionTime;
    const age_ms = performance.now() - this.node.blockTime;
    const { incarnation } = this.node;
    this.sendToClient({
      type: "status",
      chain_id: CHAIN_ID,
      incarnation,
      height: 0,
      age_ms,
      is_connected,
      subscriptions,
    });
  }
}

/** Advances the fake clock until `operation` ends, and returns its value or its error, and its duration. */
async function measureOperation(operation: Promise<unknown>) {
  const startTime = performance.now();
  const outcomes: unknown[] = [];
  void operation.catch((error: unknown) => error).then((outcome) => outcomes.push(outcome));
  while (outcomes.length === 0) await vi.advanceTimersByTimeAsync(10);
  return { outcome: outcomes[0], durationMs: performance.now() - startTime };
}

async function playMove(network: ScriptedNetwork, client: Client) {
  return measureOperation(client.submitTransaction(await network.createTransaction()));
}

function collectHeights(blocks: AsyncIterable<{ height: number }>): number[] {
  const heights: number[] = [];
  void (async () => {
    for await (const { height } of blocks) heights.push(height);
  })();
  return heights;
}

function listHeights(first: number, last: number): number[] {
  return Array.from({ length: last + 1 - first }, (_, index) => first + index);
}

beforeEach(() => void vi.useFakeTimers());
afterEach(() => void vi.useRealTimers());

test("moves and subscriptions share one connection, with one message for each move", async () => {
  const network = new ScriptedNetwork(3);
  const client = network.createClient();
  collectHeights(client.subscribeBlocks({ fromHeight: 1 }));
  collectHeights(client.subscribeBlocks({ fromHeight: 1, topic: "ann" }));
  for (let index = 0; index < 3; index++)
    expect((await playMove(network, client)).outcome).toMatchObject({ outcome: "executed" });
  expect(network.nodes.map((node) => [node.urls.length, node.httpRequestCount])).toEqual([
    [1, 0],
    [0, 0],
    [0, 0],
  ]);
  const [socket] = network.getNode(0).sockets;
  expect(socket?.receivedTypes.sort()).toEqual([
    "subscribe",
    "subscribe",
    "transaction",
    "transaction",
    "transaction",
  ]);
});

describe.each(["killed", "draining", "frozen", "partitioned"] as const)("a node that is %s", (fault) => {
  test.each([0, 100, 250, 490])("%i ms into a slot delays a move by less than a second", async (offsetMs) => {
    const network = new ScriptedNetwork(3);
    const client = network.createClient();
    const { outcome: earlierReceipt } = await playMove(network, client);
    await vi.advanceTimersByTimeAsync(offsetMs);
    const move = client.submitTransaction(await network.createTransaction());
    network.getNode(0).injectFault(fault);
    const { outcome, durationMs } = await measureOperation(move);
    expect(outcome).toMatchObject({ outcome: "executed" });
    // The block after the failover ends the wait, so the delay is in whole slots.
    expect(durationMs - (SLOT_MS - offsetMs)).toBeLessThanOrEqual(2 * SLOT_MS + 10);
    const [socket] = network.nodes.slice(1).flatMap((node) => [...node.sockets]);
    expect(socket?.url).toContain(`chain_id=${CHAIN_ID}`);
    expect(socket?.minimumHeight).toBe((earlierReceipt as { height: number }).height);
  });

  test("is left within a second by a subscriber, without a gap or a repeat", async () => {
    const network = new ScriptedNetwork(3);
    const client = network.createClient();
    const heights = collectHeights(client.subscribeBlocks({ fromHeight: 1 }));
    const feedHeights = collectHeights(client.subscribeBlocks({ fromHeight: 1, topic: "ann" }));
    await vi.advanceTimersByTimeAsync(2 * SLOT_MS + 5);
    network.getNode(0).injectFault(fault);
    await vi.advanceTimersByTimeAsync(1_020);
    expect(heights).toEqual(listHeights(1, network.height));
    await vi.advanceTimersByTimeAsync(3 * SLOT_MS);
    expect(feedHeights).toEqual(listHeights(1, network.height).filter((height) => height % 3 === 0));
  });
});

test("an idle feed leaves a frozen node", async () => {
  const network = new ScriptedNetwork(2);
  const heights = collectHeights(network.createClient().subscribeBlocks({ fromHeight: 1, topic: "ann" }));
  await vi.advanceTimersByTimeAsync(10);
  network.getNode(0).injectFault("frozen");
  await vi.advanceTimersByTimeAsync(16_000);
  expect(heights).toEqual(listHeights(1, network.height).filter((height) => height % 3 === 0));
});

test("the players of a dead node spread over the others", async () => {
  const network = new ScriptedNetwork(4);
  for (let index = 0; index < 120; index++)
    collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10 }));
  await vi.advanceTimersByTimeAsync(10);
  network.getNode(0).injectFault("killed");
  await vi.advanceTimersByTimeAsync(200);
  for (const node of network.nodes.slice(1)) expect(node.sockets.size).toBeGreaterThan(10);
});

test.each(["refused", "unanswered"] as const)(
  "after a handshake that is %s, HTTP is used until one succeeds",
  async (handshake) => {
    const network = new ScriptedNetwork(1);
    const node = network.getNode(0);
    Object.assign(node, { handshake });
    const client = network.createClient();
    expect((await playMove(network, client)).durationMs).toBeLessThan(1_000);
    for (let index = 0; index < 60; index++) {
      await vi.advanceTimersByTimeAsync(1_000);
      expect((await playMove(network, client)).durationMs).toBeLessThanOrEqual(10);
    }
    expect(node.httpRequestCount).toBe(61);
    expect(node.urls.length).toBeLessThan(12);

    node.handshake = "accepted";
    await vi.advanceTimersByTimeAsync(30_000);
    await playMove(network, client);
    await playMove(network, client);
    expect(node.httpRequestCount).toBeLessThanOrEqual(62);
  },
);

test("a refusal is the outcome only if no connection was lost before it", async () => {
  const network = new ScriptedNetwork(2);
  const client = network.createClient();
  network.getNode(0).refusalCode = network.getNode(1).refusalCode = "allowance_exceeded";
  expect((await playMove(network, client)).outcome).toMatchObject({ code: "allowance_exceeded" });

  network.getNode(0).refusalCode = undefined;
  const move = client.submitTransaction(await network.createTransaction());
  await vi.advanceTimersByTimeAsync(10);
  network.getNode(0).injectFault("draining");
  expect((await measureOperation(move)).outcome).toMatchObject({ outcome: "executed" });
});

test("a full mempool sends a copy to the next node, and keeps the connection", async () => {
  const network = new ScriptedNetwork(2);
  network.getNode(0).refusalCode = "mempool_full";
  expect((await playMove(network, network.createClient())).outcome).toMatchObject({ outcome: "executed" });
  expect(network.nodes.map((node) => [node.sockets.size, node.httpRequestCount])).toEqual([
    [1, 0],
    [0, 1],
  ]);
});

test("a slow consumer's subscription is suspended and resumed, without a gap or a repeat", async () => {
  const network = new ScriptedNetwork(1);
  network.height = 1_000;
  const blocks = network.createClient().subscribeBlocks({ fromHeight: 1, toHeight: 1_000 });
  await measureOperation(blocks.next());
  const [socket] = network.getNode(0).sockets;
  expect(socket?.receivedTypes).toEqual(["subscribe", "unsubscribe"]);
  const heights = collectHeights(blocks);
  await vi.advanceTimersByTimeAsync(100);
  expect(heights).toEqual(listHeights(2, 1_000));
});

test("the connection to a frozen node ends without a wait for its close frame", async () => {
  const network = new ScriptedNetwork(2);
  const client = network.createClient();
  await playMove(network, client);
  const [socket] = network.getNode(0).sockets;
  network.getNode(0).injectFault("frozen");
  await playMove(network, client);
  expect(socket?.isTerminated).toBe(true);
});

test("the idle feeds of a dead node reconnect over a second", async () => {
  const network = new ScriptedNetwork(2);
  for (let index = 0; index < 100; index++)
    collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10, topic: "ann" }));
  await vi.advanceTimersByTimeAsync(10);
  network.getNode(0).injectFault("killed");
  await vi.advanceTimersByTimeAsync(100);
  expect(network.getNode(1).sockets.size).toBeLessThan(50);
  await vi.advanceTimersByTimeAsync(910);
  expect(network.getNode(1).sockets.size).toBe(100);
});

test("players whom a node keeps dismissing return over a longer time after each dismissal", async () => {
  const network = new ScriptedNetwork(1);
  const { sockets } = network.getNode(0);
  for (let index = 0; index < 100; index++)
    collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10 }));
  for (const jitterMs of [500, 1_000, 2_000, 4_000]) {
    await vi.advanceTimersByTimeAsync(5_000);
    expect(sockets.size).toBe(100);
    for (const socket of sockets) socket.sendToClient({ type: "closing", error: createError("not_ready") });
    await vi.advanceTimersByTimeAsync(jitterMs / 4);
    expect(sockets.size).toBeLessThan(70);
  }
});

test("an idle feed follows a rolling restart without a backoff", async () => {
  const network = new ScriptedNetwork(6);
  collectHeights(network.createClient().subscribeBlocks({ fromHeight: 1_000, topic: "ann" }));
  const findHost = () => network.nodes.find((node) => !node.fault && node.sockets.size > 0);
  for (let index = 0; index < 6; index++) {
    await vi.advanceTimersByTimeAsync(50);
    expect(findHost()).toBeDefined();
    findHost()?.injectFault("draining");
  }
});

test.each([1, 2, 4])("%i missed slots make no waiting client reconnect", async (missedSlotCount) => {
  const network = new ScriptedNetwork(2);
  collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10 }));
  await vi.advanceTimersByTimeAsync(SLOT_MS + 10);
  network.missedSlotCount = missedSlotCount;
  await vi.advanceTimersByTimeAsync(8 * SLOT_MS);
  expect(network.nodes.flatMap((node) => node.urls)).toHaveLength(1);
});

test("a node whose host stalls for 300 ms during a late block keeps its waiting client", async () => {
  const network = new ScriptedNetwork(2);
  collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10 }));
  await vi.advanceTimersByTimeAsync(SLOT_MS + 10);
  network.missedSlotCount = 1;
  await vi.advanceTimersByTimeAsync(580);
  for (const socket of network.getNode(0).sockets) socket.sendToClient({ type: "ignored" }, 300);
  await vi.advanceTimersByTimeAsync(4 * SLOT_MS);
  expect(network.nodes.flatMap((node) => node.urls)).toHaveLength(1);
});

test("while all nodes lag equally a player stops reconnecting, and afterwards leaves a frozen one in time", async () => {
  const network = new ScriptedNetwork(2);
  const client = network.createClient();
  const countHandshakes = () => network.nodes.flatMap((node) => node.urls).length;
  for (const node of network.nodes) node.lagBlockCount = 7;
  for (let index = 0; index < 10; index++)
    expect((await playMove(network, client)).outcome).toMatchObject({ outcome: "executed" });
  expect(countHandshakes()).toBe(2);

  for (const node of network.nodes) node.lagBlockCount = 0;
  collectHeights(client.subscribeBlocks({ fromHeight: 10, topic: "ann" }));
  await vi.advanceTimersByTimeAsync(20_000);
  network.nodes.find((node) => node.sockets.size > 0)?.injectFault("frozen");
  expect((await playMove(network, client)).durationMs).toBeLessThanOrEqual(3 * SLOT_MS);
});

test("nodes that are cut off together with their producers are left within a second", async () => {
  const network = new ScriptedNetwork(4);
  const clients = Array.from({ length: 20 }, () => network.createClient());
  const feeds = clients.map((client) => collectHeights(client.subscribeBlocks({ fromHeight: 10 })));
  await vi.advanceTimersByTimeAsync(SLOT_MS + 10);
  const disconnectionTime = performance.now() + QUORUM_SILENCE_MS;
  for (const node of network.nodes.slice(0, 3))
    Object.assign(node, { fault: "partitioned", disconnectionTime });
  await vi.advanceTimersByTimeAsync(2 * SLOT_MS);
  for (const heights of feeds) expect(heights).toEqual(listHeights(10, network.height));
});

test("a node that is connected but gets no blocks is left after 3 s", async () => {
  const network = new ScriptedNetwork(2);
  const heights = collectHeights(network.createClient().subscribeBlocks({ fromHeight: 10 }));
  await vi.advanceTimersByTimeAsync(SLOT_MS + 10);
  network.getNode(0).fault = "partitioned";
  await vi.advanceTimersByTimeAsync(3_020);
  expect(heights).toEqual(listHeights(10, network.height));
});

test("outside a page, an unused connection closes", async () => {
  const network = new ScriptedNetwork(1);
  await playMove(network, network.createClient({ idleTimeoutMs: undefined }));
  expect(network.getNode(0).sockets.size).toBe(1);
  await vi.advanceTimersByTimeAsync(2_000);
  expect(network.getNode(0).sockets.size).toBe(0);
});

test("after a recovery, a feed fails, and a move is sent without the abandoned height", async () => {
  const network = new ScriptedNetwork(2);
  const client = network.createClient();
  const blocks = client.subscribeBlocks({ fromHeight: 10 });
  await measureOperation(blocks.next());
  network.getNode(1).incarnation = 1;
  network.getNode(0).injectFault("killed");
  expect((await measureOperation(blocks.next())).outcome).toMatchObject({ code: "branch_abandoned" });
  await playMove(network, client);
  expect([...network.getNode(1).sockets]).toMatchObject([{ minimumHeight: 0 }]);
});

test("a message that takes longer than a probe's timeout arrives, although moves keep succeeding", async () => {
  const network = new ScriptedNetwork(1);
  const client = network.createClient();
  network.getNode(0).transferTimesMs.set(12, 5_000);
  const heights = collectHeights(client.subscribeBlocks({ topic: "ann", fromHeight: 11 }));
  for (let count = 0; count < 20 && heights.length === 0; count++) {
    await playMove(network, client);
    await vi.advanceTimersByTimeAsync(1_000);
  }
  expect(heights[0]).toBe(12);
});

test.for([11, 1_000])(
  "an idle feed from height %i does not make repeated failovers slower",
  async (fromHeight) => {
    const network = new ScriptedNetwork(2);
    const client = network.createClient();
    collectHeights(client.subscribeBlocks({ topic: "ann", fromHeight }));
    network.hasReceipts = false;
    await playMove(network, client);
    for (let index = 0; index < 6; index++) {
      const node = network.getNode(index % 2);
      node.injectFault("frozen");
      expect((await playMove(network, client)).durationMs).toBeLessThanOrEqual(3 * SLOT_MS + 10);
      Object.assign(node, { fault: undefined, handshake: "accepted", disconnectionTime: Infinity });
      await vi.advanceTimersByTimeAsync(6 * SLOT_MS);
    }
  },
);
