/** The nodes of one chain, what the client has seen of it, and HTTP requests that fail over between them. */

import { formatJson } from "./abi/parse.js";
import { ApiError, MeterchainError } from "./errors.js";
import { ExhaustedNodes } from "./exhausted-nodes.js";
import type { ErrorBody } from "./models.js";
import { NodeUrl, type QueryParameters } from "./node-url.js";
import { checkRange } from "./ranges.js";
import { ResultOrder } from "./result-order.js";
import type { WebSocketConstructor } from "./socket.js";
import { SocketConnector } from "./socket-connector.js";
import { sleep, startTimer } from "./timers.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2_000;
const TOO_MANY_REQUESTS = 429;
const NODE_SPECIFIC_CODES = [
  "unreachable",
  "wrong_chain",
  "node_behind",
  "node_stale",
  "history_unavailable",
  "state_unavailable",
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

export interface ReadHeight {
  /** Reads the state after this block, so that several reads agree. Nodes keep the last ten minutes. */
  height?: number | undefined;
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
  /** The number of the latest recovery, or 0. When it rises, earlier answers may be of abandoned blocks. */
  incarnation: number;
}

export interface ApiResponse<T> {
  body: T | ApiError;
  /** Undefined if the node did not report it. */
  freshness: Freshness | undefined;
  /** Why the answer may be outdated, if it was read from the state. */
  freshnessError: MeterchainError | undefined;
}

type Answer<T> = Pick<ApiResponse<T>, "body"> & Partial<ApiResponse<T>>;

export interface ReadOptions<T> {
  /** Returns whether later blocks cannot change this answer. A stale node's may still be of an abandoned branch. */
  isImmutable?: (body: T) => boolean;
  /** Returns the first height that the answer covers, if a node with a longer history would add to it. */
  getFirstHeight?: (body: T) => number;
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
  #incarnation = 0;
  #latestFreshness: Freshness | undefined;
  #latestEpoch = 0;

  constructor(urls: readonly (string | URL)[], options: ClientOptions) {
    const { responseTimeoutMs, retryTimeoutMs, idleTimeoutMs } = options;
    checkRange("duration", { responseTimeoutMs });
    checkRange("timeout", { retryTimeoutMs, idleTimeoutMs });
    this.#nodes = urls.map((url) => new NodeUrl(url));
    this.responseTimeoutMs = responseTimeoutMs ?? 1_000;
    this.retryTimeoutMs = retryTimeoutMs ?? 15_000;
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
  requireHeight(height: number): void {
    this.#minimumHeight = Math.max(this.#minimumHeight, height);
  }

  /** Resolves once the block, or a receipt of it, may be returned. No read that is returned later is older. */
  acceptBlock({ height }: { height: number }): Promise<void> {
    this.requireHeight(height);
    return this.order.waitForOlderReads(height);
  }

  /** Returns the highest incarnation that a node has reported. What was read in an earlier one may be abandoned. */
  getIncarnation(): number {
    return this.#incarnation;
  }

  /** Returns whether `incarnation` is the latest. A higher one discards what the client has seen of the chain. */
  acceptIncarnation(incarnation: number): boolean {
    if (incarnation > this.#incarnation) {
      this.#incarnation = incarnation;
      this.#minimumHeight = this.#latestEpoch = 0;
      this.#latestFreshness = undefined;
      this.sockets.closeSocket();
    }
    return incarnation === this.#incarnation;
  }

  /** Throws if a recovery has abandoned the branch of `node`, which has reported `incarnation`. */
  checkIncarnation(node: NodeUrl, incarnation: number): void {
    if (this.acceptIncarnation(incarnation)) return;
    const message = `${node.href} is in incarnation ${incarnation}, expected ${this.#incarnation}: it has missed a recovery`;
    throw new MeterchainError("node_stale", message);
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
    const { isImmutable, getFirstHeight, allowStale = this.allowStaleReads } = options;
    const deadline = performance.now() + this.retryTimeoutMs;
    const exhaustedNodes = new ExhaustedNodes();
    /** Stale or incomplete answers, of which the best counts once every node has had its turn. */
    let candidates: (ApiResponse<T> & { firstHeight: number; isFinal: boolean })[] = [];
    let reportedError: MeterchainError | undefined;
    /** Set once a current node lacks the block, so that a stale node's is of an abandoned branch. */
    let isBeyondHead = false;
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
        if (isNodeSpecific(body)) throw body;
        const isFinal = !(body instanceof ApiError) && isImmutable?.(body) === true;
        if (isFinal && !isStale) return { body };
        if (freshnessError && !(allowStale && (isFinal || freshnessError.code === "node_stale")))
          throw freshnessError;
        const firstHeight = body instanceof ApiError ? 0 : (getFirstHeight?.(body) ?? 0);
        if (!freshnessError && firstHeight === 0) return this.#acceptResponse(response);
        candidates.push({ ...response, firstHeight, isFinal });
      } catch (error) {
        if (!isNodeSpecific(error)) throw error;
        if (isPermanent(error)) shouldRetryAtOnce = exhaustedNodes.recordError(node);
        if (!reportedError || rankError(error) >= rankError(reportedError)) reportedError = error;
      }
      this.skipNode(node);
      node = this.#getNodeAfter(node);
      candidates = candidates.filter(
        ({ freshness }) => !isBeyondHead && (freshness?.incarnation ?? 0) === this.#incarnation,
      );
      if (++failureCount % this.#nodes.length === 0) {
        const [best] = candidates.sort(
          (left, right) =>
            Number(left.freshnessError !== undefined) - Number(right.freshnessError !== undefined) ||
            left.firstHeight - right.firstHeight ||
            (right.freshness?.height ?? 0) - (left.freshness?.height ?? 0),
        );
        if (best) return best.isFinal ? { body: best.body } : this.#acceptResponse(best);
      }
      const hasEnded = exhaustedNodes.includesAll(this.#nodes) || performance.now() >= deadline;
      if (reportedError && hasEnded && candidates.length === 0) throw reportedError;
      if (!shouldRetryAtOnce) await this.waitBeforeRetry(failureCount);
    }
  }

  #acceptResponse<T>(response: ApiResponse<T>): Answer<T> {
    const { freshness } = response;
    if (freshness && freshness.height >= Math.min(this.#latestFreshness?.height ?? 0, this.#minimumHeight))
      this.#latestFreshness = freshness;
    this.requireHeight(freshness?.height ?? 0);
    return response;
  }

  /** The list only rotates, so this visits every node, whatever concurrent requests skip. */
  #getNodeAfter(node: NodeUrl): NodeUrl {
    return this.#nodes[this.#nodes.indexOf(node) + 1] ?? this.getCurrentNode();
  }

  /** A proxy's own response names no chain. */
  #checkBranch(node: NodeUrl, headers: Headers): void {
    const chainId = headers.get("meterchain-chain-id");
    if (chainId === null) return;
    if (!this.acceptChainId(chainId))
      throw new MeterchainError(
        "wrong_chain",
        `${node.href} is on chain ${chainId}, expected ${String(this.#chainId)}`,
      );
    this.checkIncarnation(node, readIncarnation(headers));
  }

  /** Returns the node's answer, which may be an error. Throws if there is none, or if it is of another chain or branch. */
  async requestJson<T>(node: NodeUrl, request: ApiRequest): Promise<ApiResponse<T>> {
    const [minimumHeight, incarnation] = [this.#minimumHeight, this.#incarnation];
    let freshness: Freshness | undefined;
    let body: T | ApiError;
    const readHeaders = (headers: Headers) => {
      freshness = readFreshness(headers);
      this.#latestEpoch = Number(headers.get("meterchain-epoch"));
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
    if (!freshness) return { body, freshness, freshnessError: undefined };
    // Another response may have revealed a recovery since the headers.
    this.checkIncarnation(node, freshness.incarnation);
    const requiredHeight = freshness.incarnation === incarnation ? minimumHeight : 0;
    return { body, freshness, freshnessError: findFreshnessError(node, freshness, requiredHeight) };
  }

  /** Repeats on the WebSocket what the node refuses because of the others at the client's address. */
  async #fetchResponse(
    node: NodeUrl,
    url: URL,
    body: string | undefined,
    signal: AbortSignal,
  ): Promise<Response> {
    const response = await this.#fetch(url, {
      // Without a Content-Type of JSON, a browser sends no preflight request to another origin.
      ...(body === undefined ? {} : { method: "POST", body }),
      // After the Back button, a browser would answer from its cache, whatever the age.
      cache: "no-store",
      headers: node.getHeaders(),
      signal,
    });
    const path = url.href.slice(node.href.length - 1);
    if (response.status !== TOO_MANY_REQUESTS || path.startsWith("/v1/stream")) return response;
    const socket = await this.sockets.getAuthenticatedSocket(node);
    return (await socket?.sendRequest(path, body, signal)) ?? response;
  }

  /** Yields the response body. The timeout applies to each wait for data, not to the consumer's time. */
  async *streamText(
    node: NodeUrl,
    { path, query = {}, body, waitMs = 0, signal }: ApiRequest,
    onHeaders?: (headers: Headers) => void,
  ): AsyncGenerator<string> {
    signal?.throwIfAborted();
    const url = node.createRequestUrl(path, query);
    const text = body === undefined ? undefined : formatJson(body);
    const controller = new AbortController();
    const abortRequest = () => {
      controller.abort();
    };
    const timeoutMs = waitMs + this.responseTimeoutMs;
    const applyTimeout = <T>(operation: Promise<T>) => operation.finally(startTimer(abortRequest, timeoutMs));

    signal?.addEventListener("abort", abortRequest);
    try {
      const response = await applyTimeout(this.#fetchResponse(node, url, text, controller.signal));
      this.#checkBranch(node, response.headers);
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

/** Returns whether the same node will give this error again. */
export function isPermanent({ code }: MeterchainError): boolean {
  return ["history_unavailable", "state_unavailable", "wrong_chain"].includes(code);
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
    incarnation: readIncarnation(headers),
  };
}

/** A node of release 0.4.0 reports none, and counts as 0. */
function readIncarnation(headers: Headers): number {
  return Number(headers.get("meterchain-incarnation"));
}

async function readError(response: Response): Promise<Error> {
  // A reverse proxy's error page is not JSON.
  const body = (await response.json().catch(() => null)) as { error?: Partial<ErrorBody> } | null;
  return body?.error?.code
    ? new ApiError(body.error as ErrorBody)
    : new Error(`HTTP status ${response.status}`);
}
