/** One WebSocket connection to one node; see `docs/reference/websocket.md`. */

import { answerChallenge, type Credential } from "./authentication.js";
import { ApiError, MeterchainError } from "./errors.js";
import type { BlockSummary, ErrorBody, NodeResult } from "./models.js";
import type { NodeUrl, QueryParameters } from "./node-url.js";
import type { RowUpdate } from "./row-watch.js";
import { startTimer } from "./timers.js";

/** These four are fractions of the response timeout. A result or a block normally arrives within the first. */
const PROBE_DELAY_RATIO = 0.6;
/** Covers a stall of the node's host. */
const PROBE_TIMEOUT_RATIO = 0.35;
const MAX_BLOCK_AGE_RATIO = 0.9;
/** Covers the chain's own gaps, at a node that has a path to a quorum. */
const MAX_CONNECTED_BLOCK_AGE_RATIO = 3;
/** For a connection that expects no message. Tens of thousands of them probe one node. */
const IDLE_PROBE_DELAY_MS = 15_000;
/** A `WebSocket` shows no part of a message. So a probe waits this many times longer after each {@link Backlog} timeout. */
const BACKLOG_TIMEOUT_FACTOR = 4;
const MAX_BACKLOG_TIMEOUT_COUNT = 6;
/** A `WebSocket` cannot stop reading, so a subscription with this many unread blocks is ended and resumed later. */
const MAX_QUEUED_BLOCK_COUNT = 256;

/** The part of the standard `WebSocket` that the client uses. The package `ws` has it too. */
export interface WebSocketLike {
  addEventListener(type: "message" | "close" | "error", listener: (event: object) => void): void;
  send(data: string | Uint8Array<ArrayBuffer>): void;
  close(): void;
  /** Of the package `ws`, whose `close` waits 30 s for a node that does not answer. */
  terminate?(): void;
}

export type WebSocketConstructor = new (url: string) => WebSocketLike;

/** The height below which a subscription has no further block. */
interface Progress {
  next_height: number;
  /** `HEIGHT-SLOT-ID` of the block before that height. */
  after?: string;
}

type Position = Progress & { subscription: number };

type ServerMessage =
  | {
      type: "status";
      chain_id: string;
      /** Release 0.4.0 omits it. */
      incarnation?: number;
      /** Only in the first message, and not from release 0.4.0. */
      challenge?: string;
      height: number;
      age_ms: number;
      is_connected: boolean;
      subscriptions: Position[];
    }
  | ({ type: "result"; id: string | null } & NodeResult)
  | ({ type: "subscribed" } & Position)
  | { type: "block"; subscription: number; block: BlockSummary }
  | ({ type: "rows"; subscription: number } & RowUpdate)
  | { type: "rows_paused"; subscription: number; error: ErrorBody }
  | { type: "unsubscribed"; subscription: number; error?: ErrorBody }
  | { type: "authenticated"; error?: ErrorBody }
  | { type: "response"; request: number; status: number; headers: Record<string, string>; body: string }
  | { type: "closing"; error: ErrorBody };

export type SubscriptionItem = BlockSummary | Progress;
/** An error is the reason of a pause. */
type RowItem = RowUpdate | Progress | ApiError;

/** What one feed keeps across its connections. */
export interface Backlog {
  /** The consecutive connections whose probe has timed out before the feed advanced, perhaps behind its own large message. */
  timeoutCount: number;
}

interface Subscription {
  backlog: Backlog;
  /** The first position that the node has reported. */
  startHeight?: number;
  hasAdvanced: boolean;
  positionTimer?: ReturnType<typeof setInterval>;
  items: (SubscriptionItem | RowItem)[];
  expectsEveryBlock: boolean;
  hasEnded: boolean;
  error?: MeterchainError | undefined;
  wakeReader?: () => void;
}

export interface SocketOptions {
  getResponseTimeoutMs: () => number;
  /** How long the connection stays open without a transaction or a subscription. */
  idleTimeoutMs: number;
  /** A node whose latest block is older than this is late, however far the timeouts have grown. */
  maxCurrentAgeMs: number;
  /** Called for each result, block and update of rows, unless the node is late. */
  onProgress: () => void;
  /** Called once. `error` is undefined if the client has no use for the connection. */
  onClose: (error: MeterchainError | undefined) => void;
}

export class NodeSocket {
  readonly node: NodeUrl;
  /** Resolves to the node's chain id, or to undefined if the handshake fails. */
  readonly opening: Promise<string | undefined>;
  /** From the handshake. A node restarts when its incarnation changes. */
  incarnation = 0;
  /** False for a node of release 0.4.0, which would close the connection. */
  hasRowSubscriptions = false;
  /** Set if the node has ended the connection. It stays up after a `dismissal`, for staleness or a limit. */
  remoteCloseReason: "drain" | "dismissal" | "failure" | undefined;
  readonly #socket: WebSocketLike;
  readonly #options: SocketOptions;
  readonly #resultListeners = new Set<{ id: string; notify: (result?: NodeResult) => void }>();
  readonly #subscriptions = new Map<number, Subscription>();
  readonly #responseListeners = new Map<number, (response?: Response) => void>();
  readonly #startTime = performance.now();
  #resolveOpening: (chainId: string | undefined) => void = () => undefined;
  /** An upper bound of the link's round trip. */
  #handshakeMs: number | undefined;
  #minimumHeight = 0;
  #subscriptionCount = 0;
  #requestCount = 0;
  #challenge: { chainId: string; challenge: string } | undefined;
  /** What the socket has authenticated with, unless the node has rejected it. */
  #credential: Credential | undefined;
  #closeError: MeterchainError | undefined;
  #cancelTimer: (() => void) | undefined;
  #probeTime = Infinity;
  #isProbing = false;
  #isLate = false;

  constructor(node: NodeUrl, socket: WebSocketLike, options: SocketOptions) {
    this.node = node;
    this.#socket = socket;
    this.#options = options;
    this.opening = new Promise((resolve) => (this.#resolveOpening = resolve));
    socket.addEventListener("message", (event) => {
      this.#receiveMessage(String((event as { data: unknown }).data));
    });
    // An error event can name the URL with its credentials, so it is not passed on.
    for (const type of ["close", "error"] as const)
      socket.addEventListener(type, () => {
        if (!this.isClosed) this.remoteCloseReason = "failure";
        this.#fail("the connection has closed");
      });
  }

  get isClosed(): boolean {
    return this.#closeError !== undefined;
  }

  /** Keeps the node from judging later submissions by, or starting later rows from, a state below `height`. */
  requireHeight(height: number): void {
    if (height > this.#minimumHeight && !this.isClosed) this.#sendJson({ type: "set_min_height", height });
    this.#minimumHeight = Math.max(this.#minimumHeight, height);
  }

  get hasCredential(): boolean {
    return this.#credential !== undefined;
  }

  /** Resolves once the proof is sent. The node checks it before any later message depends on it. */
  async authenticateAccount(credential: Credential | undefined): Promise<void> {
    if (!credential || !this.#challenge || this.#credential) return;
    this.#credential = credential;
    try {
      const message = await answerChallenge(credential, this.#challenge.chainId, this.#challenge.challenge);
      if (!this.isClosed) this.#sendJson(message);
    } catch {
      // The call that passed the signer reports its failure.
      this.#credential = undefined;
    }
  }

  /** Sends an HTTP request within the account's limits. Returns undefined if `signal` aborts or the connection fails. */
  sendRequest(path: string, body: string | undefined, signal: AbortSignal): Promise<Response | undefined> {
    if (this.isClosed || signal.aborted) return Promise.resolve(undefined);
    const request = ++this.#requestCount;
    return new Promise((resolve) => {
      const notify = (response?: Response) => {
        this.#responseListeners.delete(request);
        resolve(response);
      };
      this.#responseListeners.set(request, notify);
      signal.addEventListener("abort", () => notify());
      this.#sendJson({ type: "request", request, path, body });
    });
  }

  /** Sends a transaction. Returns its result, or undefined after `timeoutMs`. Throws if the connection fails. */
  async submitTransaction(
    id: string,
    bytes: Uint8Array,
    minimumHeight: number,
    timeoutMs: number,
  ): Promise<NodeResult | undefined> {
    this.#checkOpen();
    this.requireHeight(minimumHeight);
    const result = await new Promise<NodeResult | undefined>((resolve) => {
      const notify = (result?: NodeResult) => {
        clearTimeout(timer);
        this.#resultListeners.delete(listener);
        resolve(result);
      };
      const listener = { id, notify };
      const timer = setTimeout(notify, timeoutMs);
      this.#resultListeners.add(listener);
      this.#socket.send(new Uint8Array(bytes));
      this.#advanceProbe();
    });
    if (result?.status === "final" || this.#resultListeners.size === 0) this.#restartTimer();
    if (!result) this.#checkOpen();
    return result;
  }

  /** Yields the items of one subscription. It ends after `to_height`, and if the consumer falls far behind. */
  subscribe(
    request: QueryParameters,
    backlog: Backlog,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<SubscriptionItem> {
    return this.#readSubscription({ ...request, type: "subscribe" }, !request.skip_empty, backlog, signal);
  }

  /** Like {@link subscribe}, for rows. */
  subscribeRows(request: object, backlog: Backlog, signal: AbortSignal | undefined): AsyncGenerator<RowItem> {
    return this.#readSubscription({ ...request, type: "subscribe_rows" }, false, backlog, signal);
  }

  async *#readSubscription<Item>(
    request: object,
    expectsEveryBlock: boolean,
    backlog: Backlog,
    signal: AbortSignal | undefined,
  ): AsyncGenerator<Item> {
    this.#checkOpen();
    const number = ++this.#subscriptionCount;
    const subscription: Subscription = {
      items: [],
      expectsEveryBlock,
      backlog,
      hasAdvanced: false,
      hasEnded: false,
    };
    const handleAbort = () => this.#endSubscription(number, { notifiesNode: true });
    this.#subscriptions.set(number, subscription);
    signal?.addEventListener("abort", handleAbort);
    try {
      this.#sendJson({ ...request, subscription: number });
      this.#advanceProbe();
      // An idle feed advances only through a status. Without one, a frozen node would count as a large message for good.
      if (backlog.timeoutCount > 0)
        subscription.positionTimer = setInterval(() => {
          if (!this.#isProbing) this.#sendJson({ type: "get_status" });
        }, this.#getTimeoutMs(PROBE_DELAY_RATIO));
      for (;;) {
        signal?.throwIfAborted();
        const item = subscription.items.shift();
        if (item) yield item as Item;
        else if (subscription.error) throw subscription.error;
        else if (subscription.hasEnded) return;
        else await new Promise<void>((resolve) => (subscription.wakeReader = resolve));
      }
    } finally {
      signal?.removeEventListener("abort", handleAbort);
      handleAbort();
    }
  }

  /** Closes the connection unless the node answers promptly and follows the chain. */
  probeNode(): void {
    if (this.#isProbing || this.isClosed) return;
    this.#isProbing = true;
    this.#sendJson({ type: "get_status" });
    const subscriptions = [...this.#subscriptions.values()];
    const timeoutCount = Math.max(0, ...subscriptions.map(({ backlog }) => backlog.timeoutCount));
    const factor = BACKLOG_TIMEOUT_FACTOR ** Math.min(timeoutCount, MAX_BACKLOG_TIMEOUT_COUNT);
    const timeoutMs = this.#getTimeoutMs(PROBE_TIMEOUT_RATIO) * factor + (this.#handshakeMs ?? 0);
    this.#setTimer(timeoutMs, () => {
      for (const { backlog, hasAdvanced } of subscriptions) if (!hasAdvanced) backlog.timeoutCount++;
      this.#fail(`no answer for ${Math.round(timeoutMs)} ms`);
    });
  }

  /** `error` is that of the node, if it has failed. */
  close(error?: MeterchainError): void {
    if (this.#closeError) return;
    this.#closeError =
      error ?? new MeterchainError("unreachable", `the connection to ${this.node.href} was closed`);
    this.#cancelTimer?.();
    this.#socket.close();
    this.#socket.terminate?.();
    this.#resolveOpening(undefined);
    this.#options.onClose(error);
    for (const { notify } of this.#resultListeners) notify();
    for (const notify of this.#responseListeners.values()) notify();
    for (const number of this.#subscriptions.keys())
      this.#endSubscription(number, { error: this.#closeError });
  }

  #receiveMessage(text: string): void {
    if (this.isClosed) return;
    let message: ServerMessage;
    try {
      message = JSON.parse(text) as ServerMessage;
    } catch {
      this.#fail("a message is not JSON");
      return;
    }
    // Any message proves that the node answers, but a refusal does not prove that it follows the chain.
    const wasProbing = this.#isProbing;
    this.#isProbing = false;
    if (
      wasProbing ||
      ["status", "block"].includes(message.type) ||
      (message.type === "rows" && !this.#expectsMessage())
    )
      this.#restartTimer();
    if (message.type === "subscribed") this.#queueItem(message.subscription, message);
    if (message.type === "status") this.#receiveStatus(message);
    else if (message.type === "result") {
      if (message.status === "final" && "receipt" in message) this.#recordProgress(message.receipt.height);
      for (const { id, notify } of this.#resultListeners) if (id === message.id) notify(message);
    } else if (message.type === "block") {
      this.#recordProgress(message.block.height);
      this.#queueItem(message.subscription, message.block);
    } else if (message.type === "rows") {
      this.#recordProgress(message.height);
      this.#queueItem(message.subscription, message);
    } else if (message.type === "rows_paused") {
      this.#queueItem(message.subscription, new ApiError(message.error));
    } else if (message.type === "unsubscribed") {
      // Without an error, the node has sent the last block of the range.
      if (!message.error) this.#queueItem(message.subscription, { next_height: Number.MAX_SAFE_INTEGER });
      this.#endSubscription(message.subscription, { error: message.error && new ApiError(message.error) });
    } else if (message.type === "authenticated") {
      if (message.error) this.#credential = undefined;
    } else if (message.type === "response") {
      this.#responseListeners.get(message.request)?.(new Response(message.body, message));
    } else if (message.type === "closing") {
      this.remoteCloseReason = message.error.code === "draining" ? "drain" : "dismissal";
      // The node may have admitted a transaction before, so its reason is only the cause.
      this.#fail(message.error.message, new ApiError(message.error));
    }
  }

  #receiveStatus({
    chain_id,
    challenge,
    incarnation,
    height,
    age_ms,
    is_connected,
    subscriptions,
  }: ServerMessage & { type: "status" }): void {
    this.#minimumHeight = Math.max(this.#minimumHeight, height);
    this.#isLate = age_ms > this.#options.maxCurrentAgeMs;
    this.incarnation = incarnation ?? 0;
    this.hasRowSubscriptions = incarnation !== undefined;
    for (const position of subscriptions) this.#queueItem(position.subscription, position, height);
    if (this.#handshakeMs === undefined) {
      // The timeouts have grown when a player comes from another node of the same lost region.
      if (!is_connected && age_ms >= this.#options.maxCurrentAgeMs * MAX_BLOCK_AGE_RATIO) {
        this.#fail(`it is cut off, and its latest block is ${age_ms} ms old`);
        return;
      }
      this.#handshakeMs = performance.now() - this.#startTime;
      if (challenge) this.#challenge = { chainId: chain_id, challenge };
      this.#resolveOpening(chain_id);
    } else if (this.#expectsMessage()) {
      // A node that is cut off still answers, but its latest block gets older.
      const hasMissedSlot = is_connected && age_ms >= this.#getTimeoutMs(MAX_BLOCK_AGE_RATIO);
      const remainingMs =
        this.#getTimeoutMs(hasMissedSlot ? MAX_CONNECTED_BLOCK_AGE_RATIO : MAX_BLOCK_AGE_RATIO) - age_ms;
      if (remainingMs <= 0) this.#fail(`its latest block is ${age_ms} ms old`);
      else this.#advanceProbe(remainingMs);
    }
  }

  #recordProgress(height: number): void {
    this.#minimumHeight = Math.max(this.#minimumHeight, height);
    // While all nodes are late, the timeouts must stay long. Otherwise each move would reconnect.
    if (this.#isLate) this.#sendJson({ type: "get_status" });
    else this.#options.onProgress();
  }

  /** `finalHeight` is the node's, if `item` comes with it. */
  #queueItem(number: number, item: SubscriptionItem | RowItem, finalHeight = Infinity): void {
    const subscription = this.#subscriptions.get(number);
    if (!subscription) return;
    if (
      !("next_height" in item) ||
      item.next_height > (subscription.startHeight ??= item.next_height) ||
      // A feed that starts in the future cannot advance, and has no message on its way.
      item.next_height > finalHeight + 1
    ) {
      [subscription.hasAdvanced, subscription.backlog.timeoutCount] = [true, 0];
      clearInterval(subscription.positionTimer);
    }
    if (subscription.items.push(item) >= MAX_QUEUED_BLOCK_COUNT)
      this.#endSubscription(number, { notifiesNode: true });
    subscription.wakeReader?.();
  }

  #endSubscription(
    number: number,
    { error, notifiesNode = false }: { error?: MeterchainError | undefined; notifiesNode?: boolean },
  ): void {
    const subscription = this.#subscriptions.get(number);
    if (!subscription) return;
    this.#subscriptions.delete(number);
    clearInterval(subscription.positionTimer);
    if (notifiesNode) this.#sendJson({ type: "unsubscribe", subscription: number });
    Object.assign(subscription, { hasEnded: true, error }).wakeReader?.();
    this.#restartTimer();
  }

  #expectsMessage(): boolean {
    return (
      this.#resultListeners.size > 0 ||
      [...this.#subscriptions.values()].some((subscription) => subscription.expectsEveryBlock)
    );
  }

  /** Schedules the next probe, or the end of a connection that is not in use. */
  #restartTimer(): void {
    if (this.#isProbing || this.isClosed) return;
    if (this.#expectsMessage()) this.#scheduleProbe(this.#getTimeoutMs(PROBE_DELAY_RATIO));
    else if (this.#subscriptions.size > 0) this.#scheduleProbe(IDLE_PROBE_DELAY_MS);
    else this.#setTimer(this.#options.idleTimeoutMs, () => this.close());
  }

  /** Schedules a probe after `delayMs`, unless an earlier one is scheduled. */
  #advanceProbe(delayMs = this.#getTimeoutMs(PROBE_DELAY_RATIO)): void {
    if (!this.#isProbing && performance.now() + delayMs < this.#probeTime) this.#scheduleProbe(delayMs);
  }

  #scheduleProbe(delayMs: number): void {
    this.#setTimer(delayMs, () => this.probeNode());
    this.#probeTime = performance.now() + delayMs;
  }

  #setTimer(delayMs: number, callback: () => void): void {
    this.#cancelTimer?.();
    this.#probeTime = Infinity;
    this.#cancelTimer = startTimer(callback, delayMs);
  }

  #getTimeoutMs(ratio: number): number {
    return this.#options.getResponseTimeoutMs() * ratio;
  }

  #sendJson(message: object): void {
    this.#socket.send(JSON.stringify(message));
  }

  #checkOpen(): void {
    if (this.#closeError) throw this.#closeError;
  }

  #fail(reason: string, cause?: ApiError): void {
    this.close(
      new MeterchainError("unreachable", `connection to ${this.node.href} failed: ${reason}`, { cause }),
    );
  }
}
