/** The block stream, resumed at any node after a failure. */

import { createParser, type EventSourceMessage } from "eventsource-parser";

import { ApiError, MeterchainError } from "./errors.js";
import { ExhaustedNodes } from "./exhausted-nodes.js";
import type { Block, BlockSummary, ErrorBody } from "./models.js";
import type { NodeUrl, QueryParameters } from "./node-url.js";
import type { Head, NodeSocket, SubscriptionItem } from "./socket.js";
import { sleep } from "./timers.js";
import type { TopicValue } from "./topics.js";
import {
  IMMUTABLE,
  isNodeSpecific,
  isPermanent,
  isUnsupported,
  readFreshness,
  type Transport,
} from "./transport.js";

/** Covers one missed slot. Each failure extends it, for a slow node or a halted chain. */
const BLOCK_WAIT_MS = 1_000;
const MAX_BLOCK_WAIT_MS = 5_000;
/** A browser opens six HTTP/1.1 connections to a host, for all tabs. A stream frees its own this long after its first block. */
const MAX_PAGE_STREAM_MS = 2_000;

export interface SubscriptionOptions {
  /** The first block. The default is the next one to become final once the iteration has started. */
  fromHeight?: number;
  /**
   * A saved block or receipt. The subscription fails with `branch_abandoned` if a recovery has replaced that block,
   * and `fromHeight` defaults to the next one.
   */
  after?: Pick<BlockSummary, "height" | "slot"> | undefined;
  /** The last block. By default the subscription does not end. */
  toHeight?: number;
  /** Ends the iteration with the signal's reason. */
  signal?: AbortSignal;
}

/** Selects the receipts that match every field that is set. */
export interface ReceiptFilter {
  sender?: string;
  contract?: string;
  action?: string;
  event?: string;
  /** The value of any topic field of an event. Blocks without a match are then omitted. */
  topic?: TopicValue;
}

/**
 * Yields each final block exactly once, in order. With `query.topic`, it omits those without a receipt.
 * Throws `branch_abandoned` if a recovery has replaced the block that it has reached.
 */
export async function* streamBlocks<B extends BlockSummary>(
  transport: Transport,
  query: QueryParameters,
  { fromHeight, toHeight, signal }: SubscriptionOptions & { fromHeight: number },
  checkpoint: BlockSummary | undefined,
): AsyncGenerator<B> {
  const skipsEmpty = query.topic !== undefined;
  const exhaustedNodes = new ExhaustedNodes();
  let nextHeight = fromHeight;
  /** `HEIGHT-SLOT-ID` of the latest block that is known to be on the subscription's branch. */
  let after = checkpoint && formatReference(checkpoint);
  /** A height below `nextHeight`, and the latest slot that its block can have. A recovery's blocks have later ones. */
  let slotBound: Head = { height: 0, slot: 0 };
  /** Set for the attempt after a node has refused `after`, which release 0.3.0 lacks. */
  let usesHeight = false;
  let failureCount = 0;
  /** The attempts since one has reached a current node. */
  let staleAttemptCount = 0;
  /** Since then, the `performance.now()` at which a stale node first had the whole range. */
  let staleRangeTime: number | undefined;
  /** Set while the socket's node cannot serve this subscription, so that the others get it over HTTP. */
  let refusingSocket: NodeSocket | undefined;
  while (nextHeight <= (toHeight ?? Infinity)) {
    signal?.throwIfAborted();
    const openSocket = await transport.sockets.getSocket();
    const socket = openSocket === refusingSocket ? undefined : openSocket;
    const node = socket?.node ?? transport.getCurrentNode();
    const sendsReference: boolean = !usesHeight && parseReference(after)?.height === nextHeight - 1;
    const request = {
      ...query,
      ...(sendsReference ? { after } : { from_height: nextHeight }),
      to_height: toHeight,
    };
    const waitMs = Math.min(BLOCK_WAIT_MS * (failureCount + 1), MAX_BLOCK_WAIT_MS);
    staleAttemptCount = socket ? 0 : staleAttemptCount + 1;
    if (socket) staleRangeTime = undefined;
    // A stale node may be on a branch that a recovery has abandoned.
    const checkFreshness = (headers: Headers) => {
      const freshness = readFreshness(headers);
      if (!freshness?.isStale) [staleAttemptCount, staleRangeTime] = [0, undefined];
      else if (!transport.allowStaleReads || staleAttemptCount < transport.listNodes().length) {
        if (freshness.height >= (toHeight ?? Infinity)) staleRangeTime ??= performance.now();
        throw new MeterchainError("node_stale", `${node.href} is stale, so its blocks need allowStaleReads`);
      }
    };
    let shouldRetryAtOnce = false;
    let isCheckingReference = !sendsReference;
    usesHeight = false;
    const stream = new AbortController();
    const closeStream = () => stream.abort();
    let closingTimer: ReturnType<typeof setTimeout> | undefined;
    signal?.throwIfAborted();
    if (!socket) signal?.addEventListener("abort", closeStream);
    try {
      if (isCheckingReference) await checkReference(transport, after, slotBound);
      isCheckingReference = false;
      const items = socket
        ? socket.subscribe({ ...request, skip_empty: skipsEmpty }, signal)
        : readEventStream(
            node,
            transport.streamText(
              node,
              { path: "v1/stream", query: request, waitMs, signal: stream.signal },
              checkFreshness,
            ),
          );
      for await (const item of items) {
        signal?.throwIfAborted();
        if ("next_height" in item) {
          if (item.next_height >= nextHeight) [nextHeight, after] = [item.next_height, item.after ?? after];
          const height = Math.min(item.head?.height ?? 0, nextHeight - 1);
          if (item.head && height > slotBound.height) slotBound = { height, slot: item.head.slot };
          continue;
        }
        if (!socket && hasConnectionLimit(node)) closingTimer ??= setTimeout(closeStream, MAX_PAGE_STREAM_MS);
        await transport.acceptBlock(item);
        nextHeight = item.height + 1;
        after = formatReference(item);
        failureCount = 0;
        exhaustedNodes.clear();
        if (!skipsEmpty || (item as Block).transactions.length > 0) yield item as B;
        if (item.height === toHeight) return;
        if (!socket && (transport.sockets.pollSocket() ?? refusingSocket) !== refusingSocket) break;
      }
      continue;
    } catch (error) {
      signal?.throwIfAborted();
      if (stream.signal.aborted && error === stream.signal.reason) continue;
      if (error instanceof MeterchainError && error.code === "branch_abandoned") transport.resetHeight();
      usesHeight = sendsReference && isUnsupported(error);
      if (usesHeight) continue;
      // During an upgrade, some nodes do not know the parameter `topic`.
      if (!isNodeSpecific(error) && !(skipsEmpty && isUnsupported(error))) throw error;
      if (isPermanent(error) || isUnsupported(error)) shouldRetryAtOnce = exhaustedNodes.recordError(node);
      if (exhaustedNodes.includesAll(transport.listNodes())) throw error;
      // A past range waits for no new block, so it has the timeout of a read.
      if (isCheckingReference && (await isStaleRangeError(transport, error, toHeight))) throw error;
      const hasTimedOut = performance.now() - (staleRangeTime ?? Infinity) >= transport.retryTimeoutMs;
      if (hasTimedOut && error.code === "node_stale" && staleAttemptCount >= transport.listNodes().length)
        throw error;
    } finally {
      clearTimeout(closingTimer);
      signal?.removeEventListener("abort", closeStream);
    }
    // Most players of a dead node are idle. Their handshakes would delay those who wait for a receipt.
    if (skipsEmpty && socket?.remoteCloseReason === "failure")
      await sleep(Math.random() * transport.responseTimeoutMs);
    if (socket && !socket.isClosed) refusingSocket = socket;
    transport.skipNode(node);
    if (!shouldRetryAtOnce) await transport.waitBeforeRetry(++failureCount);
  }
}

/** Returns whether this is a page that reaches `node`, or its own origin, over HTTP/1.1. */
function hasConnectionLimit(node: NodeUrl): boolean {
  if (typeof document === "undefined") return false;
  if (node.href.startsWith("http:")) return true;
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  return navigation?.nextHopProtocol === "http/1.1";
}

/** Returns whether a read has failed with `error` because no node is current, although one has the block at `toHeight`. */
export async function isStaleRangeError(
  transport: Transport,
  error: MeterchainError,
  toHeight: number | undefined,
): Promise<boolean> {
  if (error.code !== "node_stale" || toHeight === undefined) return false;
  const responses = await Promise.all(
    transport
      .listNodes()
      .map((node) => transport.requestJson(node, { path: "v1/status" }).catch(() => undefined)),
  );
  const heads = responses.flatMap((response) => response?.freshness ?? []);
  return heads.every(({ isStale }) => isStale) && heads.some(({ height }) => height >= toHeight);
}

export function createBranchError(height: number): ApiError {
  const message = `a recovery has abandoned the block at height ${height}`;
  return new ApiError({ code: "branch_abandoned", message, retryable: false, details: { height } });
}

function formatReference({ height, slot, id }: BlockSummary): string {
  return `${height}-${slot}-${id}`;
}

function parseReference(reference: string | undefined): { height: number; id: string } | undefined {
  const [height, , id] = reference?.split("-") ?? [];
  return id === undefined ? undefined : { height: Number(height), id };
}

/** Throws `branch_abandoned` if the chain has another block at the height of `reference` or, if that is higher, of `slotBound`. */
async function checkReference(
  transport: Transport,
  reference: string | undefined,
  slotBound: Head,
): Promise<void> {
  const expected = parseReference(reference);
  const height = Math.max(expected?.height ?? 0, slotBound.height);
  if (height === 0) return;
  const request = { path: `v1/blocks/${height}`, query: { receipts: "none" } };
  const block = await transport.requestAnyNode<BlockSummary>(request, IMMUTABLE).catch((error: unknown) => {
    // An idle feed's latest block can be far older than its position, which the nodes may still have.
    if (error instanceof ApiError && error.code === "history_unavailable") return undefined;
    throw error;
  });
  if (!block || (height === expected?.height ? block.id === expected.id : block.slot <= slotBound.slot))
    return;
  throw createBranchError(height);
}

/** Yields the blocks of a stream of server-sent events, and throws when it ends or becomes idle. */
async function* readEventStream(
  node: NodeUrl,
  chunks: AsyncIterable<string>,
): AsyncGenerator<SubscriptionItem> {
  let isFirstEvent = true;
  for await (const { event, data } of parseEvents(chunks)) {
    if (event === "error") throw new ApiError((JSON.parse(data) as { error: ErrorBody }).error);
    if (event === "block") yield JSON.parse(data) as BlockSummary;
    // A stream can start with a status. Later ones mean that it is idle, for example at a partitioned node.
    else if (event === "status" && !isFirstEvent) break;
    isFirstEvent = false;
  }
  throw new MeterchainError("unreachable", `${node.href} has stopped sending blocks`);
}

/** A keepalive comment counts as a `status` event. */
async function* parseEvents(chunks: AsyncIterable<string>): AsyncGenerator<EventSourceMessage> {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({
    onEvent: (message) => messages.push(message),
    onComment: () => messages.push({ event: "status", data: "" }),
  });
  for await (const chunk of chunks) {
    parser.feed(chunk);
    yield* messages.splice(0);
  }
}
