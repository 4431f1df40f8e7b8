import type { BlockSummary } from "@meterchain/client";

/** With a quorum online, a view that fails lasts at most this long, and a proposal is at most this late. */
const MAX_FAILED_VIEW_SLOTS = 3;
const MAX_LATE_SLOTS = 2;

export type ProducedBlock = Pick<
  BlockSummary,
  "epoch" | "view" | "slot" | "producer" | "transaction_count" | "charged_us"
>;

export interface ProducerStatistics {
  name: string;
  blockCount: number;
  transactionCount: number;
  chargedUs: number;
  /** Views that it led and that have no final block. */
  missedTurnCount: number;
  missedSlotCount: number;
}

/** Describes what lies between `block` and its `parent`. */
function measureGap(parent: ProducedBlock, block: ProducedBlock) {
  // Views start at 1 in each epoch.
  const parentView = parent.epoch === block.epoch ? parent.view : 0;
  const skippedViewCount = block.view - parentView - 1;
  const emptySlotCount = block.slot - parent.slot - 1;
  // Timeouts end a view only while a quorum votes, and blocks do not record who was absent.
  const isOutage = emptySlotCount > skippedViewCount * MAX_FAILED_VIEW_SLOTS + MAX_LATE_SLOTS;
  return { parentView, skippedViewCount, emptySlotCount, isOutage };
}

/** Returns the number of slots between the consecutive `blocks` that no leader's timeout explains. */
export function countOutageSlots(blocks: readonly ProducedBlock[]): number {
  return blocks.reduce((slotCount, block, index) => {
    const parent = blocks[index - 1];
    const gap = parent && measureGap(parent, block);
    return slotCount + (gap?.isOutage ? gap.emptySlotCount : 0);
  }, 0);
}

/**
 * Aggregates the consecutive `blocks` of `epoch` for `producers`, which are in leader order. The empty
 * slots before a block are shared by the leaders that were skipped, or else count against its producer.
 * An outage counts against nobody.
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
      missedSlotCount: 0,
    };
    for (const [index, block] of blocks.entries()) {
      if (block.epoch !== epoch) continue;
      const isProducer = block.producer === name;
      if (isProducer) {
        row.blockCount++;
        row.transactionCount += block.transaction_count;
        row.chargedUs += block.charged_us;
      }
      const parent = blocks[index - 1];
      if (!parent) continue;
      const { parentView, skippedViewCount, emptySlotCount, isOutage } = measureGap(parent, block);
      if (isOutage) continue;
      // View v is led by producers[(epoch + v) % length].
      const countTurns = (viewCount: number) =>
        Math.floor((epoch + parentView + viewCount - producerIndex) / producers.length) -
        Math.floor((epoch + parentView - producerIndex) / producers.length);
      const missedTurnCount = countTurns(skippedViewCount);
      row.missedTurnCount += missedTurnCount;
      if (skippedViewCount > 0) {
        row.missedSlotCount +=
          missedTurnCount * Math.floor(emptySlotCount / skippedViewCount) +
          countTurns(emptySlotCount % skippedViewCount);
      } else if (isProducer) {
        row.missedSlotCount += emptySlotCount;
      }
    }
    return row;
  });
}
