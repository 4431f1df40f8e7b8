/** The nodes of one chain, what the client has seen of it, and HTTP requests that fail over between them. */

import { formatJson } from "./abi/parse.js";
import { ApiError, MeterchainError } from "./errors.js";
import { ExhaustedNodes } from "./exhausted-nodes.js";
import type { ErrorBody, NodeStatus } from "./models.js";
import { NodeUrl, type QueryParameters } from "./node-url.js";
import { ResultOrder } from "./result-order.js";
import type { Head, WebSocketConstructor } from "./socket.js";
import { SocketConnector } from "./socket-connector.js";
import { sleep } from "./timers.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2_000;
/** A recovery that loses blocks waits this long, so a current node below a height of this age is on a new branch. */
const RECOVERY_DELAY_MS = 300_000;
const NODE_SPECIFIC_CODES = [
  "unreachable",
  "wrong_chain",
  "node_behind",
  "node_stale",
  "history_unavailable",
  "internal_error",
];

export const IMMUTABLE = { isImmutable: () => true };
/** What a transaction is built from must be current, even if the client allows stale reads. */
export const CURRENT = { allowStale: false, isOrdered: false };
export const UNORDERED = { isOrdered: false };

export interface ClientOptions {
  /** Nodes of any other chain are skipped. The default is the chain of the first node that answers. */
  chainId?: string;
  /** Lets a read return a stale answer if no node is current. Show {@link Client.getFreshness} beside it. */
  allowStaleReads?: boolean;
  /** Holds each signed transaction until its outcome is known. The default is IndexedDB in a page, and memory elsewhere. */
  storage?: Record<string, unknown>;
  /** How long a node may take to start its response before the next node is tried. The default is 1,000. */
  responseTimeoutMs?: number;
  /** How long a request is retried, and how long past its lifetime a transaction is awaited. The default is 15,000. */
  retryTimeoutMs?: number;
  /** Replaces the global `fetch`, for example to add a header. */
  fetch?: (url: URL, init: RequestInit) => Promise<Response>;
  /** The default is the global `WebSocket`, unless `fetch` is set. Without one, or with `null`, the client uses only HTTP. */
  WebSocket?: WebSocketConstructor | null;
  /** How long an unused WebSocket stays open. The default is `Infinity` in a page, and elsewhere 2,000, so that a process can exit. */
  idleTimeoutMs?: number;
}

export interface ApiRequest {
  path: string;
  query?: QueryParameters;
  /** Makes the request a POST. */
  body?: unknown;
  /** How long the node may stay silent on purpose. */
  waitMs?: number;
  signal?: AbortSignal | undefined;
}

/** The final block that an answer was read at. */
export interface Freshness {
  height: number;
  /** Whether the node has seen no recent final block, or is behind its peers. */
  isStale: boolean;
  /** The block's age, measured by the node. */
  ageMs: number;
}

export interface ApiResponse<T> {
  body: T | ApiError;
  /** Undefined if the node did not report it. */
  freshness: Freshness | undefined;
  /** The slot of that block, which release 0.3.0 does not report. */
  slot?: number | undefined;
  /** Why the answer may be outdated, if it was read from the state. */
  freshnessError: MeterchainError | undefined;
}

type Answer<T> = Pick<ApiResponse<T>, "body"> & Partial<ApiResponse<T>>;

export interface ReadOptions<T> {
  /** Returns whether later blocks cannot change this answer. A stale node's may still be of an abandoned branch. */
  isImmutable?: (body: T) => boolean;
  /** Returns the first height that the answer covers, if a node with a longer history would add to it. */
  getFirstHeight?: (body: T) => number;
  /** Throws if `node` is unfit to give this answer. A node-specific error selects another node. */
  checkAnswer?: (response: ApiResponse<T>, node: NodeUrl) => Promise<void>;
  /** Set for a route or a parameter that some nodes may lack during an upgrade. */
  needsNewNode?: boolean;
  /** Overrides the client's `allowStaleReads`. */
  allowStale?: boolean;
  /** False if the answer is not returned to the application, or if the caller orders it. The default is true. */
  isOrdered?: boolean;
}

export class Transport {
  readonly retryTimeoutMs: number;
  readonly responseTimeoutMs: number;
  readonly allowStaleReads: boolean;
  readonly sockets: SocketConnector;
  readonly order = new ResultOrder(this);
  readonly #fetch: NonNullable<ClientOptions["fetch"]>;
  /** The first is the current node. */
  readonly #nodes: NodeUrl[];
  #chainId: string | undefined;
  #minimumHeight = 0;
  #minimumHeightTime = 0;
  /** The highest block whose slot is known. */
  #knownBlock = { height: -1, slot: Infinity };
  #latestFreshness: Freshness | undefined;
  #latestEpoch = 0;

  constructor(urls: readonly (string | URL)[], options: ClientOptions) {
    this.#nodes = urls.map((url) => new NodeUrl(url));
    this.responseTimeoutMs = options.responseTimeoutMs ?? 1_000;
    this.retryTimeoutMs = options.retryTimeoutMs ?? 15_000;
    this.#fetch = (url, init) => (options.fetch ?? fetch)(url, init);
    this.allowStaleReads = options.allowStaleReads ?? false;
    this.#chainId = options.chainId?.trim().toLowerCase();
    this.sockets = new SocketConnector(this, options);
    this.getCurrentNode();
  }

  getFreshness(): Freshness | undefined {
    return this.#latestFreshness;
  }

  /** Returns the epoch that the latest answer named, or 0. */
  getLatestEpoch(): number {
    return this.#latestEpoch;
  }

  getCurrentNode(): NodeUrl {
    if (!this.#nodes[0]) throw new MeterchainError("invalid_url", "expected at least one node URL");
    return this.#nodes[0];
  }

  /** Returns the current node, and then the others in the order in which they are tried. */
  listNodes(): NodeUrl[] {
    return [...this.#nodes];
  }

  selectNode(node: NodeUrl): void {
    this.#nodes.push(...this.#nodes.splice(0, this.#nodes.indexOf(node)));
  }

  getChainId(): string | undefined {
    return this.#chainId;
  }

  /** Returns whether `chainId` is the client's. The first one becomes the client's. */
  acceptChainId(chainId: string): boolean {
    return chainId === (this.#chainId ??= chainId);
  }

  getMinimumHeight(): number {
    return this.#minimumHeight;
  }

  /** Selects the node after `node`, unless a concurrent request has done so. */
  skipNode(node: NodeUrl): void {
    if (this.#nodes[0] === node) this.#nodes.push(...this.#nodes.splice(0, 1));
  }

  /** Makes later reads of the state reflect at least the block at `height`. */
  requireHeight(height: number, slot?: number): void {
    if (height > this.#minimumHeight)
      [this.#minimumHeight, this.#minimumHeightTime] = [height, performance.now()];
    if (slot !== undefined && height > this.#knownBlock.height) this.#knownBlock = { height, slot };
  }

  /** Resolves once the block, or a receipt of it, may be returned. No read that is returned later is older. */
  acceptBlock({ height, slot }: Head): Promise<void> {
    this.requireHeight(height, slot);
    return this.order.waitForOlderReads(height);
  }

  /** Forgets the heights of a branch that a recovery has abandoned. */
  resetHeight(): void {
    this.#minimumHeight = 0;
    this.#knownBlock = { height: -1, slot: Infinity };
  }

  /** Returns whether `node` has a later slot at a lower height than the client has seen, which only a recovery causes. */
  async #isOnNewBranch(node: NodeUrl): Promise<boolean> {
    type Status = Pick<NodeStatus, "ready" | "final_height" | "final_slot">;
    // After a failure, the caller's next attempt asks again.
    const body = (await this.requestJson<Status>(node, { path: "v1/status" }).catch(() => undefined))?.body;
    if (!body || body instanceof ApiError || !body.ready) return false;
    return body.final_height <= this.#knownBlock.height && body.final_slot > this.#knownBlock.slot;
  }

  /** Waits, longer each time, whenever `failureCount` completes a round of all nodes. */
  async waitBeforeRetry(failureCount: number): Promise<void> {
    const roundCount = failureCount / this.#nodes.length;
    if (!Number.isInteger(roundCount)) return;
    const delayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** (roundCount - 1));
    await sleep(delayMs * (0.5 + Math.random() / 2));
  }

  /** Repeats `request` at one node after another until the answer does not depend on the node. */
  async requestAnyNode<T>(request: ApiRequest, options: ReadOptions<T> = {}): Promise<T> {
    if (options.isOrdered === false) return getBody(await this.#findAnswer(request, options));
    const answer = await this.order.runRead(async (reportHeight) => {
      const answer = await this.#findAnswer(request, options);
      if (answer.freshness) reportHeight(answer.freshness.height);
      return answer;
    });
    return getBody(answer);
  }

  /** An immutable answer has no `freshness`. */
  async #findAnswer<T>(request: ApiRequest, options: ReadOptions<T>): Promise<Answer<T>> {
    const { isImmutable, getFirstHeight, needsNewNode = false, allowStale = this.allowStaleReads } = options;
    const deadline = performance.now() + this.retryTimeoutMs;
    const exhaustedNodes = new ExhaustedNodes();
    /** Stale or incomplete answers, of which the best counts once every node has had its turn. */
    const candidates: (ApiResponse<T> & { firstHeight: number; isFinal: boolean })[] = [];
    let reportedError: MeterchainError | undefined;
    /** Set once a current node lacks the block, so that a stale node's is of an abandoned branch. */
    let isBeyondHead = false;
    /** A node that is current, and yet below the client's height. */
    let lowerNode: NodeUrl | undefined;
    let node = this.getCurrentNode();
    for (let failureCount = 0; ;) {
      // Later rounds allow for a slow node or link.
      const waitMs = Math.floor(failureCount / this.#nodes.length) * this.responseTimeoutMs;
      let shouldRetryAtOnce = false;
      try {
        const response = await this.requestJson<T>(node, { ...request, waitMs });
        const { body, freshness, freshnessError } = response;
        const isStale = freshness?.isStale ?? false;
        isBeyondHead ||= !isStale && body instanceof ApiError && body.code === "not_found" && body.retryable;
        if (isNodeSpecific(body) || (needsNewNode && isUnsupported(body))) throw body;
        if (options.checkAnswer) await options.checkAnswer(response, node);
        const isFinal = !(body instanceof ApiError) && isImmutable?.(body) === true;
        if (isFinal && !isStale) return { body };
        if (freshnessError && !isStale) lowerNode = node;
        if (freshnessError && !(allowStale && (isFinal || freshnessError.code === "node_stale")))
          throw freshnessError;
        const firstHeight = body instanceof ApiError ? 0 : (getFirstHeight?.(body) ?? 0);
        if (!freshnessError && firstHeight === 0) return this.#acceptResponse(response);
        candidates.push({ ...response, firstHeight, isFinal });
      } catch (error) {
        if (!isNodeSpecific(error) && !(needsNewNode && isUnsupported(error))) throw error;
        if (isPermanent(error) || isUnsupported(error)) shouldRetryAtOnce = exhaustedNodes.recordError(node);
        if (!reportedError || rankError(error) >= rankError(reportedError)) reportedError = error;
      }
      this.skipNode(node);
      node = this.#getNodeAfter(node);
      if (isBeyondHead) candidates.length = 0;
      if (++failureCount % this.#nodes.length === 0) {
        const [best] = candidates.sort(
          (left, right) =>
            Number(left.freshnessError !== undefined) - Number(right.freshnessError !== undefined) ||
            left.firstHeight - right.firstHeight ||
            (right.freshness?.height ?? 0) - (left.freshness?.height ?? 0),
        );
        if (best) return best.isFinal ? { body: best.body } : this.#acceptResponse(best);
        if (lowerNode && (await this.#isOnNewBranch(lowerNode))) this.resetHeight();
      }
      const hasEnded = exhaustedNodes.includesAll(this.#nodes) || performance.now() >= deadline;
      const isHeightOld = performance.now() - this.#minimumHeightTime > RECOVERY_DELAY_MS;
      if (hasEnded && lowerNode && isHeightOld) this.resetHeight();
      if (reportedError && hasEnded && candidates.length === 0) throw reportedError;
      if (!shouldRetryAtOnce) await this.waitBeforeRetry(failureCount);
    }
  }

  #acceptResponse<T>(response: ApiResponse<T>): Answer<T> {
    const { freshness, body } = response;
    if (freshness && freshness.height >= Math.min(this.#latestFreshness?.height ?? 0, this.#minimumHeight))
      this.#latestFreshness = freshness;
    const fields = (body ?? {}) as Partial<Record<"height" | "slot" | "final_height" | "final_slot", number>>;
    const namesHead = (fields.final_height ?? fields.height) === freshness?.height;
    const slot = response.slot ?? (namesHead ? (fields.final_slot ?? fields.slot) : undefined);
    this.requireHeight(freshness?.height ?? 0, slot);
    return response;
  }

  /** The list only rotates, so this visits every node, whatever concurrent requests skip. */
  #getNodeAfter(node: NodeUrl): NodeUrl {
    return this.#nodes[this.#nodes.indexOf(node) + 1] ?? this.getCurrentNode();
  }

  #checkChain(node: NodeUrl, chainId: string | null): void {
    if (chainId !== null && !this.acceptChainId(chainId))
      throw new MeterchainError(
        "wrong_chain",
        `${node.href} is on chain ${chainId}, expected ${String(this.#chainId)}`,
      );
  }

  /** Returns the node's answer, which may be an error. Throws if there is none, or if it is of another chain. */
  async requestJson<T>(node: NodeUrl, request: ApiRequest): Promise<ApiResponse<T>> {
    const minimumHeight = this.#minimumHeight;
    let freshness: Freshness | undefined;
    let slot: number | undefined;
    let body: T | ApiError;
    const readHeaders = (headers: Headers) => {
      freshness = readFreshness(headers);
      this.#latestEpoch = Number(headers.get("meterchain-epoch"));
      if (headers.has("meterchain-slot")) slot = Number(headers.get("meterchain-slot"));
    };
    try {
      let text = "";
      for await (const chunk of this.streamText(node, request, readHeaders)) text += chunk;
      body = JSON.parse(text) as T;
    } catch (cause) {
      if (cause instanceof SyntaxError)
        throw new MeterchainError("unreachable", `${node.href} did not answer with JSON`, { cause });
      if (!(cause instanceof ApiError)) throw cause;
      body = cause;
    }
    if (request.body === undefined)
      freshness ??= inferFreshness(body instanceof ApiError ? body.details : body);
    return {
      body,
      freshness,
      slot,
      freshnessError: freshness && findFreshnessError(node, freshness, minimumHeight),
    };
  }

  /** Yields the response body. The timeout applies to each wait for data, not to the consumer's time. */
  async *streamText(
    node: NodeUrl,
    { path, query = {}, body, waitMs = 0, signal }: ApiRequest,
    onHeaders?: (headers: Headers) => void,
  ): AsyncGenerator<string> {
    signal?.throwIfAborted();
    const url = node.createRequestUrl(path, query);
    // Without a Content-Type of JSON, a browser sends no preflight request to another origin.
    const init = body === undefined ? {} : { method: "POST", body: formatJson(body) };
    const controller = new AbortController();
    const abortRequest = () => {
      controller.abort();
    };
    const timeoutMs = waitMs + this.responseTimeoutMs;
    const applyTimeout = <T>(operation: Promise<T>) => {
      const timer = setTimeout(abortRequest, timeoutMs);
      return operation.finally(() => {
        clearTimeout(timer);
      });
    };

    signal?.addEventListener("abort", abortRequest);
    try {
      const response = await applyTimeout(
        // After the Back button, a browser would answer from its cache, whatever the age.
        this.#fetch(url, {
          ...init,
          cache: "no-store",
          headers: node.getHeaders(),
          signal: controller.signal,
        }),
      );
      this.#checkChain(node, response.headers.get("meterchain-chain-id"));
      onHeaders?.(response.headers);
      if (!response.ok || !response.body) throw await applyTimeout(readError(response));
      const reader = response.body.getReader();
      const decoder = new TextDecoder();
      for (;;) {
        const chunk = await applyTimeout(reader.read());
        if (chunk.done) return;
        yield decoder.decode(chunk.value, { stream: true });
      }
    } catch (cause) {
      signal?.throwIfAborted();
      if (cause instanceof MeterchainError) throw cause;
      this.sockets.probeNode(node);
      const reason = controller.signal.aborted ? `no data for ${timeoutMs} ms` : String(cause);
      throw new MeterchainError("unreachable", `request to ${node.href} failed: ${reason}`, { cause });
    } finally {
      signal?.removeEventListener("abort", abortRequest);
      abortRequest();
    }
  }
}

/** Returns whether another node, or the same one later, can answer differently. */
export function isNodeSpecific(error: unknown): error is MeterchainError {
  if (error instanceof ApiError && error.retryable) return error.code !== "allowance_exceeded";
  return error instanceof MeterchainError && NODE_SPECIFIC_CODES.includes(error.code);
}

/** Returns whether `error` is what a node answers to a route or a parameter that it lacks. */
export function isUnsupported(error: unknown): error is ApiError {
  return error instanceof ApiError && !error.retryable && ["not_found", "malformed"].includes(error.code);
}

/** Returns whether the same node will give this error again. */
export function isPermanent({ code }: MeterchainError): boolean {
  return code === "history_unavailable" || code === "wrong_chain";
}

/** An answer from a current node of the right chain explains a failure best. */
function rankError({ code }: MeterchainError): number {
  return code === "wrong_chain" ? 0 : code === "unreachable" ? 1 : code === "not_found" ? 3 : 2;
}

function getBody<T>({ body }: Answer<T>): T {
  if (body instanceof ApiError) throw body;
  return body;
}

function findFreshnessError(
  node: NodeUrl,
  { height, isStale, ageMs }: Freshness,
  minimumHeight: number,
): MeterchainError | undefined {
  if (height < minimumHeight)
    return new MeterchainError(
      "node_behind",
      `${node.href} is at height ${height}, expected at least ${minimumHeight}`,
    );
  if (!isStale) return undefined;
  return new MeterchainError(
    "node_stale",
    `${node.href} is stale: its final block at height ${height} is ${ageMs} ms old`,
  );
}

export function readFreshness(headers: Headers): Freshness | undefined {
  const height = headers.get("meterchain-height");
  if (height === null) return undefined;
  return {
    height: Number(height),
    isStale: headers.get("meterchain-stale") === "true",
    ageMs: Number(headers.get("meterchain-age-ms")),
  };
}

/** During a rolling upgrade, some nodes send no headers, but most of their reads name a height. */
function inferFreshness(body: unknown): Freshness | undefined {
  const fields = (body ?? {}) as { final_height?: number; height?: number; ready?: boolean };
  const height = fields.final_height ?? fields.height;
  return height === undefined ? undefined : { height, isStale: fields.ready === false, ageMs: 0 };
}

async function readError(response: Response): Promise<Error> {
  // A reverse proxy's error page is not JSON.
  const body = (await response.json().catch(() => null)) as { error?: Partial<ErrorBody> } | null;
  return body?.error?.code
    ? new ApiError(body.error as ErrorBody)
    : new Error(`HTTP status ${response.status}`);
}
