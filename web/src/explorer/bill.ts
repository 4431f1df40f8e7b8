/** Explains a receipt's bill under the rules of its own epoch; see `docs/reference/billing.md`. */

import type { EpochInfo, Receipt } from "@meterchain/client";

import { formatMicroseconds } from "../common/format.js";

export type Bill = Pick<Receipt, "outcome" | "error_code" | "cpu_us" | "resource_us">;

export function computeFuelBand(fuel: number, { min_fuel_per_us, max_fuel_per_us }: EpochInfo["parameters"]) {
  return {
    floorUs: Math.max(1, Math.floor(fuel / max_fuel_per_us)),
    ceilingUs: Math.max(1, Math.ceil(fuel / min_fuel_per_us)),
  };
}

export function hasResourceCharge(protocolVersion: number): boolean {
  return protocolVersion >= 2;
}

/** Says which rule set the bill. `ceilingUs` is the top of the receipt's fuel band. */
export function describeBill(
  { outcome, error_code, cpu_us, resource_us }: Bill,
  ceilingUs: number,
  protocolVersion: number,
): string {
  if (outcome === "rejected") return "A rejection is not charged.";
  if (error_code === "cpu_exceeded")
    return "The CPU meter passed the sender's limit, so the bill is that limit.";
  if (!hasResourceCharge(protocolVersion))
    return "The bill is the CPU time that the producer measured, clamped to the fuel band and the sender's limit.";
  if (error_code === "resources_exceeded")
    return "The resource charge passed the sender's limit, so the bill is that limit.";
  if (error_code === "time_exceeded")
    return "The producer ended the run because it took too long. The bill is the top of the fuel band, or the resource charge if that is higher, up to the sender's limit.";
  if (cpu_us < resource_us)
    return `The bill stops at the sender's limit. The sender's next bills collect the other ${formatMicroseconds(resource_us - cpu_us)} of the resource charge.`;
  if (cpu_us === resource_us)
    return "The bill is the resource charge for bytes, keys, code and passkeys, because the metered CPU time was not higher. The fuel band does not bound this charge.";
  if (cpu_us > ceilingUs)
    return `The bill is the resource charge plus ${formatMicroseconds(cpu_us - resource_us)} that the sender's earlier transactions left unpaid. The fuel band bounds neither.`;
  return "The bill is the greater of the metered CPU time, which the fuel band bounds, and the resource charge with any amount that the sender's earlier transactions left unpaid.";
}
