/** Keeps one WebSocket to any node, and tells the client when to use HTTP instead. */

import { type Credential, findCredential } from "./authentication.js";
import type { Signer } from "./keys.js";
import type { NodeUrl } from "./node-url.js";
import { NodeSocket, type WebSocketConstructor } from "./socket.js";
import { raceTimeout, sleep } from "./timers.js";
import type { ClientOptions, Transport } from "./transport.js";

/** As a fraction of the response timeout: how long a handshake runs before the next node gets one too. */
const HANDSHAKE_DELAY_RATIO = 0.75;
/** As a multiple of the response timeout. It allows for a node that thousands of players reconnect to. */
const HANDSHAKE_TIMEOUT_RATIO = 5;
/** After this many failures in a row, the client waits before it connects again. */
const MAX_IMMEDIATE_FAILURE_COUNT = 2;
const MAX_TIMEOUT_FACTOR = 4;
const MIN_RETRY_DELAY_MS = 250;
const MAX_RETRY_DELAY_MS = 30_000;
/** A node dismisses all of its players at once. They return over this time, which doubles with each dismissal. */
const MIN_DISMISSAL_JITTER_MS = 500;
const MAX_DISMISSAL_JITTER_MS = 8_000;
/** A dismissal after this long counts as the first. Results in between do not, because an overloaded node sends some. */
const DISMISSAL_RESET_MS = 60_000;
/** An open WebSocket keeps a Node.js process from exiting. */
const DEFAULT_PROCESS_IDLE_TIMEOUT_MS = 2_000;

export class SocketConnector {
  readonly #transport: Transport;
  readonly #WebSocket: WebSocketConstructor | null | undefined;
  readonly #idleTimeoutMs: number;
  #socket: NodeSocket | undefined;
  #credential: Credential | undefined;
  #connecting: Promise<void> | undefined;
  /** The failed connections and rounds of handshakes since the latest result or block from a current node. */
  #failureCount = 0;
  #hasRoundFailed = false;
  #retryTime = 0;
  #latestDismissal = { time: -Infinity, jitterMs: 0, delayMs: 0 };

  constructor(transport: Transport, options: ClientOptions) {
    this.#transport = transport;
    // A replaced `fetch` may add what a proxy requires, which a WebSocket would lack.
    const defaultConstructor = options.fetch
      ? undefined
      : (globalThis as { WebSocket?: WebSocketConstructor }).WebSocket;
    this.#WebSocket = options.WebSocket === undefined ? defaultConstructor : options.WebSocket;
    this.#idleTimeoutMs =
      options.idleTimeoutMs ?? (typeof document === "undefined" ? DEFAULT_PROCESS_IDLE_TIMEOUT_MS : Infinity);
  }

  /** Returns an open connection, or undefined for HTTP. Once every node has refused, nothing waits for a handshake. */
  async getSocket(): Promise<NodeSocket | undefined> {
    if (!this.pollSocket() && !this.#hasRoundFailed) await this.#connecting;
    return this.#socket;
  }

  /** Returns the open connection. Without one, it starts to connect if that is due. */
  pollSocket(): NodeSocket | undefined {
    if (!this.#socket && this.#WebSocket && performance.now() >= this.#retryTime)
      this.#connecting ??= this.#connectAnyNode(this.#WebSocket).finally(
        () => (this.#connecting = undefined),
      );
    return this.#socket;
  }

  /** Authenticates later sockets as `signer`, and the open one unless it has an account. */
  setSigner(signer: Signer): void {
    this.#credential = findCredential(signer) ?? this.#credential;
    void this.#socket?.authenticateAccount(this.#credential);
  }

  /** Returns a connection to `node` that has the limits of an account, if there can be one. */
  async getAuthenticatedSocket(node: NodeUrl): Promise<NodeSocket | undefined> {
    const socket = this.#credential && (await this.getSocket());
    return socket?.node === node && socket.hasCredential ? socket : undefined;
  }

  closeSocket(): void {
    this.#socket?.close();
  }

  /** Checks the connection after an HTTP request to `node` has failed. */
  probeNode(node: NodeUrl): void {
    if (this.#socket?.node === node) this.#socket.probeNode();
  }

  /** Starts a handshake with one node after another. The first that completes is kept, however late. */
  async #connectAnyNode(WebSocket: WebSocketConstructor): Promise<void> {
    const transport = this.#transport;
    const remainingMs = this.#latestDismissal.time + this.#latestDismissal.delayMs - performance.now();
    if (remainingMs > 0) await sleep(remainingMs);
    const nodes = transport.listNodes();
    // The players of a failed node spread over the others. That node is the last in the list.
    if (this.#failureCount > 0)
      nodes.unshift(...nodes.splice(Math.floor(Math.random() * (nodes.length - 1)), 1));
    const candidates = new Set<NodeSocket>();
    for (const node of nodes) {
      const candidate = this.#openSocket(WebSocket, node);
      if (!candidate) continue;
      candidates.add(candidate);
      const handshakes = [...candidates].map((socket) => this.#awaitHandshake(socket, candidates));
      await raceTimeout(Promise.race(handshakes), this.#getResponseTimeoutMs() * HANDSHAKE_DELAY_RATIO);
      if (this.#socket) return;
    }
    this.#hasRoundFailed = true;
    this.#recordFailure();
  }

  #openSocket(WebSocket: WebSocketConstructor, node: NodeUrl): NodeSocket | undefined {
    const transport = this.#transport;
    // The minimum height follows the handshake, because it may be of an abandoned branch and a page cannot read a refusal.
    const query = { chain_id: transport.getChainId() };
    let webSocket;
    try {
      webSocket = new WebSocket(node.createSocketUrl("v1/socket", query));
    } catch {
      // The page's policy or the runtime forbids this URL.
      return undefined;
    }
    const socket: NodeSocket = new NodeSocket(node, webSocket, {
      getResponseTimeoutMs: () => this.#getResponseTimeoutMs(),
      idleTimeoutMs: this.#idleTimeoutMs,
      maxCurrentAgeMs: transport.responseTimeoutMs,
      onProgress: () => (this.#failureCount = 0),
      onClose: (error) => {
        if (this.#socket !== socket) return;
        this.#socket = undefined;
        if (!error) return;
        transport.selectNode(node);
        transport.skipNode(node);
        // A rolling restart moves an idle player many times, although each node has worked until then.
        if (socket.remoteCloseReason === "drain") this.#failureCount = 0;
        if (socket.remoteCloseReason === "dismissal") this.#recordDismissal();
        this.#recordFailure();
      },
    });
    void raceTimeout(socket.opening, transport.responseTimeoutMs * HANDSHAKE_TIMEOUT_RATIO).then(
      (chainId) => {
        if (chainId === undefined) socket.close();
      },
    );
    return socket;
  }

  /** Adopts `socket` if it is the first to open, and then closes the other `candidates`. */
  async #awaitHandshake(socket: NodeSocket, candidates: Set<NodeSocket>): Promise<void> {
    const chainId = await socket.opening;
    if (!candidates.delete(socket)) return;
    const isOnBranch =
      chainId !== undefined &&
      this.#transport.acceptChainId(chainId) &&
      this.#transport.acceptIncarnation(socket.incarnation);
    // A node that is full, or whose limit the address exceeds, accepts no other message first.
    if (isOnBranch && !this.#socket) await socket.authenticateAccount(this.#credential);
    if (!isOnBranch || socket.isClosed || this.#socket) {
      socket.close();
      return;
    }
    this.#socket = socket;
    this.#hasRoundFailed = false;
    this.#transport.selectNode(socket.node);
    for (const other of candidates) other.close();
  }

  /** Grows with each failure, for a slow link, a slow chain, or a node that a failed one's players reconnect to. */
  #getResponseTimeoutMs(): number {
    return this.#transport.responseTimeoutMs * Math.min(MAX_TIMEOUT_FACTOR, this.#failureCount + 1);
  }

  #recordDismissal(): void {
    const [previous, time] = [this.#latestDismissal, performance.now()];
    const jitterMs =
      time - previous.time > DISMISSAL_RESET_MS
        ? MIN_DISMISSAL_JITTER_MS
        : Math.min(MAX_DISMISSAL_JITTER_MS, 2 * previous.jitterMs);
    this.#latestDismissal = { time, jitterMs, delayMs: Math.random() * jitterMs };
  }

  #recordFailure(): void {
    if (++this.#failureCount <= MAX_IMMEDIATE_FAILURE_COUNT && !this.#hasRoundFailed) return;
    const delayMs = Math.min(MAX_RETRY_DELAY_MS, MIN_RETRY_DELAY_MS * 2 ** this.#failureCount);
    this.#retryTime = performance.now() + delayMs * (0.5 + Math.random() / 2);
  }
}
