/** The block stream, resumed at any node after a failure. */

import { createParser, type EventSourceMessage } from "eventsource-parser";

import { ApiError, MeterchainError } from "./errors.js";
import type { Block, BlockSummary, ErrorBody } from "./models.js";
import type { NodeUrl, QueryParameters } from "./node-url.js";
import type { NodeSocket, SubscriptionItem } from "./socket.js";
import type { TopicValue } from "./topics.js";
import { type ApiRequest, isNodeSpecific, isPermanent, isUnsupported, type Transport } from "./transport.js";

/** Covers one missed slot. Each failure extends it, for a slow node or a halted chain. */
const BLOCK_WAIT_MS = 1_000;
const MAX_BLOCK_WAIT_MS = 5_000;

export interface SubscriptionOptions {
  /** The first block. The default is the next one to become final once the iteration has started. */
  fromHeight?: number;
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

/** Yields each final block exactly once, in order. With `query.topic`, it omits those without a receipt. */
export async function* streamBlocks<B extends BlockSummary>(
  transport: Transport,
  query: QueryParameters,
  { fromHeight, toHeight, signal }: SubscriptionOptions & { fromHeight: number },
): AsyncGenerator<B> {
  const skipsEmpty = query.topic !== undefined;
  const exhaustedNodes = new Set<NodeUrl>();
  let nextHeight = fromHeight;
  let failureCount = 0;
  /** Set while the socket's node cannot serve this subscription, so that the others get it over HTTP. */
  let refusingSocket: NodeSocket | undefined;
  while (nextHeight <= (toHeight ?? Infinity)) {
    signal?.throwIfAborted();
    const openSocket = await transport.sockets.getSocket();
    const socket = openSocket === refusingSocket ? undefined : openSocket;
    const node = socket?.node ?? transport.getCurrentNode();
    const request = { ...query, from_height: nextHeight, to_height: toHeight };
    const waitMs = Math.min(BLOCK_WAIT_MS * (failureCount + 1), MAX_BLOCK_WAIT_MS);
    const items = socket
      ? socket.subscribe({ ...request, skip_empty: skipsEmpty }, signal)
      : readEventStream(transport, node, { path: "v1/stream", query: request, waitMs, signal });
    try {
      for await (const item of items) {
        signal?.throwIfAborted();
        if ("next_height" in item) {
          nextHeight = Math.max(nextHeight, item.next_height);
          continue;
        }
        transport.requireHeight(item.height);
        nextHeight = item.height + 1;
        failureCount = 0;
        exhaustedNodes.clear();
        if (!skipsEmpty || (item as Block).transactions.length > 0) yield item as B;
        if (item.height === toHeight) return;
        if (!socket && (transport.sockets.pollSocket() ?? refusingSocket) !== refusingSocket) break;
      }
      continue;
    } catch (error) {
      // During an upgrade, some nodes do not know the parameter `topic`.
      if (!isNodeSpecific(error) && !(skipsEmpty && isUnsupported(error))) throw error;
      if (
        (isPermanent(error) || isUnsupported(error)) &&
        transport.includesAllNodes(exhaustedNodes.add(node))
      )
        throw error;
    }
    if (socket && !socket.isClosed) refusingSocket = socket;
    transport.skipNode(node);
    await transport.waitBeforeRetry(++failureCount);
  }
}

/** Yields the blocks of a stream of server-sent events, and throws when it ends or becomes idle. */
async function* readEventStream(
  transport: Transport,
  node: NodeUrl,
  request: ApiRequest,
): AsyncGenerator<SubscriptionItem> {
  let isFirstEvent = true;
  for await (const { event, data } of parseEvents(transport.streamText(node, request))) {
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
