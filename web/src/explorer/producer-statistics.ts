import type { BlockSummary, NodeStatus } from "@meterchain/client";

/** With a quorum online, a view that fails lasts at most this long, and a proposal is at most this late. */
const MAX_FAILED_VIEW_SLOTS = 3;
const MAX_LATE_SLOTS = 2;
/** Slow voters can cost a healthy leader one turn, so fewer consecutive misses are not reported. */
const MIN_REPORTED_MISS_COUNT = 2;

const SKIP_REASONS = new Map([
  ["unreachable", "unreachable from this node"],
  ["late_votes", "its votes are late"],
  ["failed_turns", "its last turn failed"],
]);

export type ProducedBlock = Pick<
  BlockSummary,
  "epoch" | "view" | "slot" | "producer" | "transaction_count" | "charged_us"
>;

export interface ProducerStatistics {
  name: string;
  blockCount: number;
  transactionCount: number;
  chargedUs: number;
  /** Its regular views that have no final block, or that of a substitute. */
  missedTurnCount: number;
  /** Those since its latest block. */
  consecutiveMissCount: number;
}

/** Describes what lies between `block` and its `parent`. */
function measureGap(parent: ProducedBlock, block: ProducedBlock) {
  // Views start at 1 in each epoch.
  const parentView = parent.epoch === block.epoch ? parent.view : 0;
  const skippedViewCount = block.view - parentView - 1;
  const emptySlotCount = block.slot - parent.slot - 1;
  // Timeouts end a view only while a quorum votes, and blocks do not record who was absent.
  const isOutage = emptySlotCount > skippedViewCount * MAX_FAILED_VIEW_SLOTS + MAX_LATE_SLOTS;
  return { parentView, emptySlotCount, isOutage };
}

/**
 * Counts the slots without a block between the consecutive `blocks`, and those among them that no
 * leader's timeout explains. They are attributed to no producer: a skipped leader usually costs no
 * slot, and a block can be late because of its parent or its voters.
 */
export function countMissedSlots(blocks: readonly ProducedBlock[]) {
  const counts = { missedSlotCount: 0, outageSlotCount: 0 };
  for (const [index, block] of blocks.entries()) {
    const parent = blocks[index - 1];
    if (!parent) continue;
    const { emptySlotCount, isOutage } = measureGap(parent, block);
    counts.missedSlotCount += emptySlotCount;
    if (isOutage) counts.outageSlotCount += emptySlotCount;
  }
  return counts;
}

/** Returns why the node skips the producer of `row`, or else what final blocks show, if either is a fault. */
export function describeFault(
  { name, consecutiveMissCount }: ProducerStatistics,
  skippedProducers: NodeStatus["skipped_producers"] | undefined,
): string | undefined {
  const reason = skippedProducers?.find((producer) => producer.name === name)?.reason;
  if (reason) return `skipped: ${SKIP_REASONS.get(reason) ?? reason}`;
  return consecutiveMissCount >= MIN_REPORTED_MISS_COUNT
    ? `no block in its last ${consecutiveMissCount} turns`
    : undefined;
}

/**
 * Aggregates the consecutive `blocks` of `epoch` for `producers`, which are in leader order.
 * The turns of an outage count against nobody.
 */
export function computeProducerStatistics(
  epoch: number,
  producers: readonly string[],
  blocks: readonly ProducedBlock[],
): ProducerStatistics[] {
  return producers.map((name, producerIndex) => {
    const row = {
      name,
      blockCount: 0,
      transactionCount: 0,
      chargedUs: 0,
      missedTurnCount: 0,
      consecutiveMissCount: 0,
    };
    for (const [index, block] of blocks.entries()) {
      if (block.epoch !== epoch) continue;
      const parent = blocks[index - 1];
      const gap = parent && measureGap(parent, block);
      if (gap && !gap.isOutage) {
        // The regular leader of view v is producers[(epoch + v) % length].
        const countRotations = (view: number) =>
          Math.floor((epoch + view - producerIndex) / producers.length);
        const lastView = block.producer === name ? block.view - 1 : block.view;
        const missedTurnCount = countRotations(lastView) - countRotations(gap.parentView);
        row.missedTurnCount += missedTurnCount;
        row.consecutiveMissCount += missedTurnCount;
      }
      if (block.producer === name) {
        row.blockCount++;
        row.transactionCount += block.transaction_count;
        row.chargedUs += block.charged_us;
        row.consecutiveMissCount = 0;
      }
    }
    return row;
  });
}
