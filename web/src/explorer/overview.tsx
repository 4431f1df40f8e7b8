import type { BlockSummary } from "@meterchain/client";

import { Panel, QueryResult, Statistics } from "../common/components.js";
import { formatInteger, formatMicroseconds } from "../common/format.js";
import { isLive } from "../common/status.js";
import { type Column, Link, type PageProps, Table } from "./components.js";
import { ProducerPanel } from "./producers.js";
import { RECENT_BLOCK_COUNT, useRecentBlocks } from "./recent-blocks.js";

const MIN_LISTED_BLOCK_COUNT = 12;
const RATE_BLOCK_COUNT = 10;
const CHART_HEIGHT = 100;

const BLOCK_COLUMNS: Column<BlockSummary>[] = [
  { title: "Height", renderCell: (block) => <Link to="blocks" id={block.height} /> },
  { title: "Producer", renderCell: (block) => block.producer },
  { title: "State root", renderCell: (block) => <code>{block.state_root.slice(0, 10)}…</code> },
  { title: "Transactions", isNumeric: true, renderCell: (block) => formatInteger(block.transaction_count) },
  { title: "Charged", isNumeric: true, renderCell: (block) => formatMicroseconds(block.charged_us) },
];

export function OverviewPage({ chain, status }: PageProps) {
  const recentBlocks = useRecentBlocks();
  const answer = status.error ? undefined : status.data;
  return (
    <QueryResult query={recentBlocks}>
      {(blocks) => {
        const latest = blocks.at(-1);
        const silentSlotCount = answer?.stale
          ? Math.floor((answer.age_ms * 1_000) / chain.parameters.slot_duration_us)
          : 0;
        return (
          latest && (
            <>
              <Statistics
                values={{
                  "Final height": formatInteger(latest.height),
                  "Age of the final block": answer ? `${(answer.age_ms / 1_000).toFixed(1)} s` : "–",
                  "Transactions per second": isLive(status) ? formatInteger(computeRate(blocks)) : "–",
                  "Pending at this node": answer ? formatInteger(answer.pending_count) : "–",
                }}
              />
              <Panel title="Transactions by slot">
                <SlotChart blocks={blocks} lastSlot={latest.slot + silentSlotCount} />
                <p class="note">
                  The last {RECENT_BLOCK_COUNT} slots; red ones have no block. Every block shown is final.
                </p>
              </Panel>
              <div class="columns">
                <Panel title="Final blocks">
                  <Table
                    columns={BLOCK_COLUMNS}
                    rows={blocks.slice(-Math.max(MIN_LISTED_BLOCK_COUNT, chain.producers.length)).reverse()}
                  />
                </Panel>
                <ProducerPanel chain={chain} status={status} blocks={blocks} />
              </div>
            </>
          )
        );
      }}
    </QueryResult>
  );
}

function computeRate(blocks: BlockSummary[]): number {
  const [first, ...others] = blocks.slice(-RATE_BLOCK_COUNT - 1);
  const last = others.at(-1);
  if (!first || !last) return 0;
  return (
    (others.reduce((sum, block) => sum + block.transaction_count, 0) * 1e6) / (last.time_us - first.time_us)
  );
}

function SlotChart({ blocks, lastSlot }: { blocks: BlockSummary[]; lastSlot: number }) {
  const blocksBySlot = new Map(blocks.map((block) => [block.slot, block]));
  const firstSlot = Math.min(...blocksBySlot.keys());
  const maximumCount = Math.max(1, ...blocks.map((block) => block.transaction_count));
  const bars = Array.from({ length: RECENT_BLOCK_COUNT }, (_, index) => {
    const slot = lastSlot + 1 - RECENT_BLOCK_COUNT + index;
    const block = blocksBySlot.get(slot);
    if (!block)
      return (
        slot > firstSlot && <rect key={slot} class="missed" x={index} width={0.75} height={CHART_HEIGHT} />
      );
    const height = Math.max(3, (CHART_HEIGHT * block.transaction_count) / maximumCount);
    return (
      <a key={slot} href={`#/blocks/${block.height}`} tabindex={-1}>
        <title>{`Block ${block.height} by ${block.producer}: ${block.transaction_count} transactions`}</title>
        <rect x={index} y={CHART_HEIGHT - height} width={0.75} height={height} />
      </a>
    );
  });
  return (
    <svg
      class="chart slots"
      role="img"
      aria-label="Transactions in each recent slot"
      viewBox={`0 0 ${RECENT_BLOCK_COUNT} ${CHART_HEIGHT}`}
      preserveAspectRatio="none"
    >
      {bars}
    </svg>
  );
}
