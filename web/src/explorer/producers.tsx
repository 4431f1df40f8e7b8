import type { BlockSummary } from "@meterchain/client";

import { Panel } from "../common/components.js";
import { formatInteger, formatMicroseconds } from "../common/format.js";
import { isLive } from "../common/status.js";
import { type Column, type PageProps, Table } from "./components.js";
import {
  computeProducerStatistics,
  countMissedSlots,
  describeFault,
  type ProducerStatistics,
} from "./producer-statistics.js";

const COLUMNS: Column<ProducerStatistics & { fault: string | undefined }>[] = [
  {
    title: "Producer",
    renderCell: ({ name, fault }) => (
      <>
        {name}
        {fault && <div class="fault">{fault}</div>}
      </>
    ),
  },
  { title: "Blocks", isNumeric: true, renderCell: (row) => row.blockCount },
  { title: "Missed turns", isNumeric: true, renderCell: (row) => formatInteger(row.missedTurnCount) },
  { title: "Charged", isNumeric: true, renderCell: (row) => formatMicroseconds(row.chargedUs) },
  {
    title: "Mean bill",
    isNumeric: true,
    renderCell: (row) =>
      row.transactionCount > 0 ? `${(row.chargedUs / row.transactionCount).toFixed(1)} µs` : "–",
  },
];

export function ProducerPanel({ chain, status, blocks }: Omit<PageProps, "id"> & { blocks: BlockSummary[] }) {
  // A node that is cut off reports every healthy producer as unreachable.
  const skippedProducers = isLive(status) ? status.data?.skipped_producers : undefined;
  const producers = chain.producers.map(({ name }) => name);
  const rows = computeProducerStatistics(chain.epoch, producers, blocks)
    .map((row) => ({ ...row, fault: describeFault(row, skippedProducers) }))
    .sort((left, right) => left.name.localeCompare(right.name, "en", { numeric: true }));
  const { missedSlotCount, outageSlotCount } = countMissedSlots(blocks);
  return (
    <Panel title="Producers">
      <Table columns={COLUMNS} rows={rows} />
      <p class="note">
        Epoch {chain.epoch}, within the last {blocks.length} blocks. Producers skip a degraded leader on
        purpose, and the next one fills its slot. A healthy leader can miss a turn when its voters are slow.
        {missedSlotCount > 0 &&
          ` Slots without a block: ${formatInteger(missedSlotCount)}. Blocks do not record who caused them.`}
        {outageSlotCount > 0 && ` ${formatInteger(outageSlotCount)} slots passed without a quorum.`}
      </p>
      <p class="note">
        {skippedProducers ? (
          `This node is a producer, and skips ${skippedProducers.length} of the ${producers.length}.`
        ) : (
          <>
            This table comes from final blocks alone. Only a voting producer knows who is skipped and why:
            open its explorer, or read <code>skipped_producers</code> in its <code>/v1/status</code>.
          </>
        )}
      </p>
    </Panel>
  );
}
