import { expect, test } from "vitest";

import {
  computeProducerStatistics,
  countMissedSlots,
  describeFault,
  type ProducedBlock,
} from "../src/explorer/producer-statistics.js";

const PRODUCERS = ["a", "b", "c"];

function createBlock([epoch, view, slot]: readonly [number, number, number]): ProducedBlock {
  return {
    epoch,
    view,
    slot,
    producer: PRODUCERS[(epoch + view) % PRODUCERS.length] ?? "",
    transaction_count: 2,
    charged_us: 30,
  };
}

test.each([
  {
    name: "consecutive blocks",
    blocks: [
      [1, 2, 10],
      [1, 3, 11],
    ],
    turns: [0, 0, 0],
    slots: 0,
  },
  {
    name: "a late block",
    blocks: [
      [1, 2, 10],
      [1, 3, 13],
    ],
    turns: [0, 0, 0],
    slots: 2,
  },
  {
    name: "a skipped leader",
    blocks: [
      [1, 2, 10],
      [1, 4, 11],
    ],
    turns: [0, 1, 0],
    slots: 0,
  },
  {
    name: "two timeouts",
    blocks: [
      [1, 2, 10],
      [1, 5, 14],
    ],
    turns: [0, 1, 1],
    slots: 3,
  },
  {
    name: "several rotations",
    blocks: [
      [1, 2, 10],
      [1, 10, 18],
    ],
    turns: [2, 3, 2],
    slots: 7,
  },
  {
    name: "an outage in the view of a healthy leader",
    blocks: [
      [1, 2, 10],
      [1, 3, 140],
    ],
    turns: [0, 0, 0],
    slots: 129,
  },
  {
    name: "an outage after which two views are nullified",
    blocks: [
      [1, 2, 10],
      [1, 5, 140],
    ],
    turns: [0, 0, 0],
    slots: 129,
  },
  {
    name: "an epoch boundary",
    blocks: [
      [0, 50, 10],
      [1, 2, 12],
    ],
    turns: [0, 0, 1],
    slots: 1,
  },
] as const)("misses are attributed for $name", ({ blocks, turns, slots }) => {
  const statistics = computeProducerStatistics(1, PRODUCERS, blocks.map(createBlock));
  expect(statistics.map((row) => row.missedTurnCount)).toEqual(turns);
  expect(countMissedSlots(blocks.map(createBlock)).missedSlotCount).toBe(slots);
});

test.each([
  { name: "one missed turn", views: [2, 4, 5], faults: [undefined, undefined, undefined] },
  {
    name: "consecutive missed turns",
    views: [2, 4, 5, 7],
    faults: ["no block in its last 2 turns", undefined, undefined],
  },
  { name: "a recovered producer", views: [2, 4, 5, 7, 8, 9], faults: [undefined, undefined, undefined] },
])("faults are derived from final blocks for $name", ({ views, faults }) => {
  const statistics = computeProducerStatistics(
    0,
    PRODUCERS,
    views.map((view) => createBlock([0, view, view])),
  );
  expect(statistics.map((row) => describeFault(row, null))).toEqual(faults);
});

test("a producer's reasons are shown, including one from a later release", () => {
  const skippedProducers = [
    { name: "a", reason: "late_votes" },
    { name: "c", reason: "new_reason" },
  ];
  expect(
    computeProducerStatistics(0, PRODUCERS, []).map((row) => describeFault(row, skippedProducers)),
  ).toEqual(["skipped: its votes are late", undefined, "skipped: new_reason"]);
});

test("bills are summed for the producer of each block", () => {
  const blocks = [3, 4, 6].map((view) => createBlock([0, view, view]));
  expect(computeProducerStatistics(0, PRODUCERS, blocks)).toMatchObject([
    { name: "a", blockCount: 2, transactionCount: 4, chargedUs: 60 },
    { name: "b", blockCount: 1, transactionCount: 2, chargedUs: 30 },
    { name: "c", blockCount: 0, transactionCount: 0, chargedUs: 0 },
  ]);
});

test("a substitute's block counts as a missed turn of the regular leader", () => {
  const blocks = [createBlock([0, 1, 10]), { ...createBlock([0, 2, 11]), producer: "a" }];
  const rows = computeProducerStatistics(0, PRODUCERS, blocks);
  expect(rows.map((row) => [row.blockCount, row.missedTurnCount])).toEqual([
    [1, 0],
    [1, 0],
    [0, 1],
  ]);
});
