/** The block stream, resumed at any node after a failure. */

import { createParser, type EventSourceMessage } from "eventsource-parser";

import { ApiError, MeterchainError } from "./errors.js";
import { ExhaustedNodes } from "./exhausted-nodes.js";
import type { Block, BlockSummary, ErrorBody } from "./models.js";
import type { NodeUrl, QueryParameters } from "./node-url.js";
import type { NodeSocket, SubscriptionItem } from "./socket.js";
import { sleep } from "./timers.js";
import type { TopicValue } from "./topics.js";
import { isNodeSpecific, isPermanent, readFreshness, type Transport } from "./transport.js";

/** Covers one missed slot. Each failure extends it, for a slow node or a halted chain. */
const BLOCK_WAIT_MS = 1_000;
const MAX_BLOCK_WAIT_MS = 5_000;
/** A browser opens six HTTP/1.1 connections to a host, for all tabs. A stream frees its own this long after its first block. */
const MAX_PAGE_STREAM_MS = 2_000;
const SLOT_DURATION_MS = 500;
const MAX_HEADER_COUNT = 1_000;
/** For the blocks that become final between two requests. */
const HEADER_MARGIN = 20;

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

export interface HeaderPage {
  first_height: number;
  blocks: Pick<BlockSummary, "height" | "slot">[];
}

/** Where a subscription starts, if the client has seen the chain up to there. */
export interface StreamOrigin {
  incarnation: number;
  block?: BlockSummary;
}

/**
 * Returns the first height and slot of a subscription that begins now. That is the next block if `getStatus` takes less
 * than half a slot. Otherwise it counts back, so that a node's failure hides no transaction that runs from now on.
 */
export async function findStart(
  transport: Transport,
  getStatus: () => Promise<{ final_height: number; final_slot: number }>,
  listLatestHeaders: (limit: number) => Promise<HeaderPage>,
): Promise<{ fromHeight: number; fromSlot: number }> {
  const [startTime, incarnation] = [performance.now(), transport.getIncarnation()];
  const seenHeight = transport.getMinimumHeight();
  const { final_height, final_slot } = await getStatus();
  const elapsedSlots = (performance.now() - startTime) / SLOT_DURATION_MS;
  // A transaction runs at most one slot after its block's time, and a slot has at most one block.
  const slotCount = elapsedSlots < 0.5 ? 0 : Math.floor(elapsedSlots) + 2;
  const minHeight = transport.getIncarnation() === incarnation ? seenHeight : 0;
  const [fromHeight, fromSlot] = [
    Math.max(final_height - slotCount, minHeight) + 1,
    final_slot - slotCount + 1,
  ];
  if (fromHeight > final_height) return { fromHeight, fromSlot };
  // Slots without a block make that height too low, and nodes may lack it.
  const { first_height, blocks } = await listLatestHeaders(
    Math.min(slotCount + HEADER_MARGIN, MAX_HEADER_COUNT),
  );
  const heights = blocks.flatMap(({ height, slot }) => {
    if (slot < fromSlot) return [height + 1];
    // The blocks that this node lacks were then final at the start.
    return height === first_height && slot <= fromSlot + 1 ? [height] : [];
  });
  return { fromHeight: Math.max(fromHeight, ...heights), fromSlot };
}

/**
 * Yields each final block exactly once, in order. With `query.topic`, it omits those without a receipt.
 * Throws `branch_abandoned` if a recovery has replaced the block that it has reached.
 */
export async function* streamBlocks<B extends BlockSummary>(
  transport: Transport,
  query: QueryParameters,
  { fromHeight, toHeight, signal }: SubscriptionOptions & { fromHeight: number },
  origin: StreamOrigin | undefined,
): AsyncGenerator<B> {
  const skipsEmpty = query.topic !== undefined;
  const exhaustedNodes = new ExhaustedNodes();
  const backlog = { timeoutCount: 0 };
  let nextHeight = fromHeight;
  /** `HEIGHT-SLOT-ID` of the latest block that is known to be on the subscription's branch. */
  let after = origin?.block && formatReference(origin.block);
  /** The incarnation in which the chain had reached `nextHeight - 1`. A node then knows whether that is abandoned. */
  let incarnation = origin?.incarnation;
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
    const requestIncarnation = transport.getIncarnation();
    const request = {
      ...query,
      ...(after?.startsWith(`${nextHeight - 1}-`) ? { after } : { from_height: nextHeight }),
      // A node of release 0.4.0 refuses the parameter, and is used only in incarnation 0.
      incarnation: incarnation === requestIncarnation ? undefined : incarnation,
      to_height: toHeight,
    };
    const waitMs = Math.min(BLOCK_WAIT_MS * (failureCount + 1), MAX_BLOCK_WAIT_MS);
    staleAttemptCount = socket ? 0 : staleAttemptCount + 1;
    if (socket) staleRangeTime = undefined;
    // A stale node may be on a branch that a recovery has abandoned.
    const checkFreshness = (headers: Headers) => {
      // After a recovery, the request is repeated with the position's incarnation.
      transport.checkIncarnation(node, requestIncarnation);
      const freshness = readFreshness(headers);
      if (!freshness?.isStale) [staleAttemptCount, staleRangeTime] = [0, undefined];
      else if (!transport.allowStaleReads || staleAttemptCount < transport.listNodes().length) {
        if (freshness.height >= (toHeight ?? Infinity)) staleRangeTime ??= performance.now();
        throw new MeterchainError("node_stale", `${node.href} is stale, so its blocks need allowStaleReads`);
      }
    };
    let shouldRetryAtOnce = false;
    const stream = new AbortController();
    const closeStream = () => stream.abort();
    let closingTimer: ReturnType<typeof setTimeout> | undefined;
    signal?.throwIfAborted();
    if (!socket) signal?.addEventListener("abort", closeStream);
    try {
      const items = socket
        ? socket.subscribe({ ...request, skip_empty: skipsEmpty }, backlog, signal)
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
        transport.checkIncarnation(node, requestIncarnation);
        if ("next_height" in item) {
          if (item.next_height < nextHeight) continue;
          nextHeight = item.next_height;
          if (item.after) [after, incarnation] = [item.after, requestIncarnation];
          continue;
        }
        if (!socket && hasConnectionLimit(node)) closingTimer ??= setTimeout(closeStream, MAX_PAGE_STREAM_MS);
        await transport.acceptBlock(item);
        nextHeight = item.height + 1;
        [after, incarnation] = [formatReference(item), requestIncarnation];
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
      if (!isNodeSpecific(error)) throw error;
      if (transport.getIncarnation() !== requestIncarnation) continue;
      if (isPermanent(error)) shouldRetryAtOnce = exhaustedNodes.recordError(node);
      if (exhaustedNodes.includesAll(transport.listNodes())) throw error;
      // A past range waits for no new block, so it has the timeout of a read.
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
