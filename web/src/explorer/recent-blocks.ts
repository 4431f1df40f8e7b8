import type { BlockSummary } from "@meterchain/client";
import { useEffect, useState } from "preact/hooks";

import { client } from "../common/client.js";
import type { Query } from "../common/query.js";

export const RECENT_BLOCK_COUNT = 120;
const RESTART_DELAY_MS = 1_000;

/**
 * Follows the latest final blocks after genesis, oldest first. A hidden tab ends its subscription,
 * because without a WebSocket it takes one of the six connections that a browser opens to a host.
 */
export function useRecentBlocks(): Query<BlockSummary[]> {
  const [query, setQuery] = useState<Query<BlockSummary[]>>({});
  useEffect(() => {
    let controller = new AbortController();
    function restartStream() {
      controller.abort();
      controller = new AbortController();
      if (!document.hidden) void followBlocks(controller.signal, setQuery);
    }
    restartStream();
    document.addEventListener("visibilitychange", restartStream);
    return () => {
      document.removeEventListener("visibilitychange", restartStream);
      controller.abort();
    };
  }, []);
  return query;
}

async function followBlocks(signal: AbortSignal, publishQuery: (query: Query<BlockSummary[]>) => void) {
  let blocks: BlockSummary[] = [];
  try {
    const { first_height, final_height } = await client.getHeightRange();
    const fromHeight = Math.max(1, first_height, final_height + 1 - RECENT_BLOCK_COUNT);
    for await (const block of client.subscribeBlockSummaries({ fromHeight, signal })) {
      blocks = [...blocks, block].slice(-RECENT_BLOCK_COUNT);
      if (block.height >= final_height) publishQuery({ data: blocks });
    }
  } catch (error) {
    if (signal.aborted) return;
    publishQuery({ error });
    setTimeout(() => void followBlocks(signal, publishQuery), RESTART_DELAY_MS);
  }
}
