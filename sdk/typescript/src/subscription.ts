/** The block stream, resumed at any node after a failure. */

import { createParser, type EventSourceMessage } from "eventsource-parser";

import { ApiError } from "./errors.js";
import type { BlockSummary, ErrorBody } from "./models.js";
import { type ApiRequest, isNodeSpecific, isPermanent, type Transport } from "./transport.js";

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
}

/** Yields each final block exactly once, in order. */
export async function* streamBlocks<B extends BlockSummary>(
  transport: Transport,
  query: ApiRequest["query"],
  { fromHeight, toHeight, signal }: SubscriptionOptions & { fromHeight: number },
): AsyncGenerator<B> {
  const exhaustedNodes = new Set<URL>();
  let nextHeight = fromHeight;
  let failureCount = 0;
  while (nextHeight <= (toHeight ?? Infinity)) {
    const node = transport.getCurrentNode();
    const request = {
      path: "v1/stream",
      query: { ...query, from_height: nextHeight, to_height: toHeight },
      waitMs: Math.min(BLOCK_WAIT_MS * (failureCount + 1), MAX_BLOCK_WAIT_MS),
      signal,
    };
    try {
      for await (const { event, data } of parseEvents(transport.streamText(node, request))) {
        signal?.throwIfAborted();
        if (event === "error") throw new ApiError((JSON.parse(data) as { error: ErrorBody }).error);
        // An idle stream sends only these, for example from a partitioned node.
        if (event === "status") break;
        if (event !== "block") continue;
        const block = JSON.parse(data) as B;
        transport.requireHeight(block.height);
        nextHeight = block.height + 1;
        failureCount = 0;
        exhaustedNodes.clear();
        yield block;
        if (block.height === toHeight) return;
      }
    } catch (error) {
      if (!isNodeSpecific(error)) throw error;
      if (isPermanent(error) && transport.includesAllNodes(exhaustedNodes.add(node))) throw error;
    }
    transport.skipNode(node);
    await transport.waitBeforeRetry(++failureCount);
  }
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
