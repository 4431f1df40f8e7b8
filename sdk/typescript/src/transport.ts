/** HTTP requests that fail over between the nodes of one chain. */

import { formatJson } from "./abi/parse.js";
import { ApiError, MeterchainError } from "./errors.js";
import type { ErrorBody } from "./models.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2_000;

export interface ClientOptions {
  /** How long a node may take to start its response before the next node is tried. The default is 1,000. */
  responseTimeoutMs?: number;
  /** How long a request is retried, and how long past its lifetime a transaction is awaited. The default is 15,000. */
  retryTimeoutMs?: number;
  /** Replaces the global `fetch`, for example to add a header. */
  fetch?: (url: URL, init: RequestInit) => Promise<Response>;
}

export interface ApiRequest {
  path: string;
  query?: Record<string, string | number | bigint | boolean | null | undefined>;
  /** Makes the request a POST. */
  body?: unknown;
  /** How long the node may stay silent on purpose. */
  waitMs?: number;
  signal?: AbortSignal | undefined;
}

export class Transport {
  readonly retryTimeoutMs: number;
  readonly #responseTimeoutMs: number;
  readonly #fetch: NonNullable<ClientOptions["fetch"]>;
  /** The first is the current node. */
  readonly #nodes: URL[];
  #minimumHeight = 0;

  constructor(urls: readonly (string | URL)[], options: ClientOptions) {
    this.#nodes = urls.map(parseNodeUrl);
    this.#responseTimeoutMs = options.responseTimeoutMs ?? 1_000;
    this.retryTimeoutMs = options.retryTimeoutMs ?? 15_000;
    this.#fetch = (url, init) => (options.fetch ?? fetch)(url, init);
    this.getCurrentNode();
  }

  getCurrentNode(): URL {
    if (!this.#nodes[0]) throw new MeterchainError("invalid_url", "expected at least one node URL");
    return this.#nodes[0];
  }

  /** Selects the node after `node`, unless a concurrent request has done so. */
  skipNode(node: URL): void {
    if (this.#nodes[0] === node) this.#nodes.push(...this.#nodes.splice(0, 1));
  }

  /** Makes later reads of the state reflect at least the block at `height`. */
  requireHeight(height: number): void {
    this.#minimumHeight = Math.max(this.#minimumHeight, height);
  }

  /** Waits, longer each time, whenever `failureCount` completes a round of all nodes. */
  async waitBeforeRetry(failureCount: number): Promise<void> {
    const roundCount = failureCount / this.#nodes.length;
    if (!Number.isInteger(roundCount)) return;
    const delayMs = Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** (roundCount - 1));
    await new Promise((resolve) => setTimeout(resolve, delayMs * (0.5 + Math.random() / 2)));
  }

  /**
   * Repeats `request` at one node after another until the answer does not depend on the node.
   * `getHeight` returns the final height that a response reflects.
   */
  async requestAnyNode<T>(request: ApiRequest, getHeight?: (response: T) => number): Promise<T> {
    const deadline = performance.now() + this.retryTimeoutMs;
    const minimumHeight = this.#minimumHeight;
    const prunedNodes = new Set<URL>();
    let reportedError: unknown;
    for (let failureCount = 0; ;) {
      const node = this.getCurrentNode();
      // Later rounds allow for a slow node or link.
      const waitMs = Math.floor(failureCount / this.#nodes.length) * this.#responseTimeoutMs;
      try {
        if (!getHeight) return await this.requestJson<T>(node, { ...request, waitMs });
        return await this.#readState(node, { ...request, waitMs }, minimumHeight, getHeight);
      } catch (error) {
        if (!isNodeSpecific(error)) throw error;
        if (error.code === "history_unavailable") prunedNodes.add(node);
        // A node's answer explains more than a connection failure.
        if (error instanceof ApiError || !(reportedError instanceof ApiError)) reportedError = error;
      }
      this.skipNode(node);
      if (this.includesAllNodes(prunedNodes) || performance.now() >= deadline) throw reportedError;
      await this.waitBeforeRetry(++failureCount);
    }
  }

  includesAllNodes(nodes: ReadonlySet<URL>): boolean {
    return nodes.size === this.#nodes.length;
  }

  async #readState<T>(
    node: URL,
    request: ApiRequest,
    minimumHeight: number,
    getHeight: (response: T) => number,
  ): Promise<T> {
    const checkHeight = (height: number) => {
      if (height < minimumHeight) {
        throw new MeterchainError(
          "node_behind",
          `${node.href} is at height ${height}, expected at least ${minimumHeight}`,
        );
      }
    };
    let response: T;
    try {
      response = await this.requestJson<T>(node, request);
    } catch (error) {
      if (minimumHeight === 0 || !(error instanceof ApiError) || !error.code.startsWith("unknown_"))
        throw error;
      if (typeof error.details.height === "number") {
        checkHeight(error.details.height);
        throw error;
      }
      // This error names no height, so it counts only if the node had caught up before the request.
      checkHeight(
        (await this.requestJson<{ final_height: number }>(node, { path: "v1/status" })).final_height,
      );
      response = await this.requestJson<T>(node, request);
    }
    checkHeight(getHeight(response));
    return response;
  }

  async requestJson<T>(node: URL, request: ApiRequest): Promise<T> {
    let text = "";
    for await (const chunk of this.streamText(node, request)) text += chunk;
    try {
      return JSON.parse(text) as T;
    } catch (cause) {
      throw new MeterchainError("unreachable", `${node.href} did not answer with JSON`, { cause });
    }
  }

  /** Yields the response body. The timeout applies to each wait for data, not to the consumer's time. */
  async *streamText(
    node: URL,
    { path, query = {}, body, waitMs = 0, signal }: ApiRequest,
  ): AsyncGenerator<string> {
    signal?.throwIfAborted();
    const url = new URL(path, node);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined && value !== null) url.searchParams.set(name, String(value));
    }
    // Without a Content-Type of JSON, a browser sends no preflight request to another origin.
    const init = body === undefined ? {} : { method: "POST", body: formatJson(body) };
    const controller = new AbortController();
    const abortRequest = () => {
      controller.abort();
    };
    const timeoutMs = waitMs + this.#responseTimeoutMs;
    const applyTimeout = <T>(operation: Promise<T>) => {
      const timer = setTimeout(abortRequest, timeoutMs);
      return operation.finally(() => {
        clearTimeout(timer);
      });
    };

    signal?.addEventListener("abort", abortRequest);
    try {
      const response = await applyTimeout(this.#fetch(url, { ...init, signal: controller.signal }));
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
      if (cause instanceof ApiError) throw cause;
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
  return (
    error instanceof MeterchainError &&
    ["unreachable", "node_behind", "history_unavailable", "internal_error"].includes(error.code)
  );
}

async function readError(response: Response): Promise<Error> {
  // A reverse proxy's error page is not JSON.
  const body = (await response.json().catch(() => null)) as { error?: Partial<ErrorBody> } | null;
  return body?.error?.code
    ? new ApiError(body.error as ErrorBody)
    : new Error(`HTTP status ${response.status}`);
}

function parseNodeUrl(url: string | URL): URL {
  const text = String(url).trim().replace(/\/*$/, "/");
  const absolute = text.includes("://") ? text : `http://${text}`;
  if (!/^https?:/i.test(absolute) || text.startsWith("/") || !URL.canParse(absolute)) {
    throw new MeterchainError(
      "invalid_url",
      `expected a node URL such as http://host:8480, got ${JSON.stringify(url)}`,
    );
  }
  return new URL(absolute);
}
