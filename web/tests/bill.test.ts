import { expect, test } from "vitest";

import { type Bill, describeBill } from "../src/explorer/bill.js";

const CEILING_US = 40;

test.each<[number, Partial<Bill>, string]>([
  [1, { resource_us: 0 }, "clamped to the fuel band"],
  [2, {}, "the greater of the metered CPU time"],
  [2, { cpu_us: 900, resource_us: 900 }, "is the resource charge for bytes"],
  [2, { cpu_us: 900 }, "plus 890\u00a0µs that the sender's earlier"],
  [2, { resource_us: 50 }, "collect the other 20\u00a0µs"],
  [2, { outcome: "failed", error_code: "time_exceeded" }, "took too long"],
  [2, { outcome: "failed", error_code: "cpu_exceeded" }, "CPU meter passed"],
  [2, { outcome: "failed", error_code: "resources_exceeded" }, "resource charge passed"],
  [2, { outcome: "rejected", error_code: "abi_mismatch", cpu_us: 0 }, "not charged"],
])("a version %i bill with %j is explained", (protocolVersion, fields, expectedText) => {
  const bill: Bill = { outcome: "executed", error_code: null, cpu_us: 30, resource_us: 10, ...fields };
  expect(describeBill(bill, CEILING_US, protocolVersion)).toContain(expectedText);
});
