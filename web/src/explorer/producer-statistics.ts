import type { BlockSummary } from "@meterchain/client";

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

/**
 * Aggregates the consecutive `blocks` of `epoch` for `producers`, which are in leader order. The empty
 * slots before a block are shared by the leaders that were skipped, or else count against its producer.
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
      // Views start at 1 in each epoch, and view v is led by producers[(epoch + v) % length].
      const parentView = parent.epoch === epoch ? parent.view : 0;
      const countTurns = (viewCount: number) =>
        Math.floor((epoch + parentView + viewCount - producerIndex) / producers.length) -
        Math.floor((epoch + parentView - producerIndex) / producers.length);
      const skippedViewCount = block.view - parentView - 1;
      const emptySlotCount = block.slot - parent.slot - 1;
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
