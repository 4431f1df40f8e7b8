/**
 * Chooses the `max_cpu_us` of a repeated action without simulating it. Only the bill is charged, so the
 * limit is as high as the chain and the allowance permit. Earlier simulations only decide whether it is high enough.
 */

import { type AbiType, findVariantIndex, getElementType } from "./abi/schema.js";
import type { ChainParameters, Receipt, Simulation } from "./models.js";

/** A limit must be this many times what a simulation predicts. */
const HEADROOM_FACTOR = 2;
const MAX_SAMPLE_COUNT = 16;
/** The rate at which other tabs and devices are assumed to spend an allowance, in µs per ms. */
const UNSEEN_SPENDING_RATE = 1;
const MIN_ALLOWANCE_LIFETIME_MS = 60_000;

/** The failures that a higher `max_cpu_us` can prevent. */
const LIMIT_ERROR_CODES = ["cpu_exceeded", "resources_exceeded", "reservation_exceeded"];

/** The largest magnitude or length at each path of the arguments, at least 1. A variant is part of the path. */
export type ArgumentSizes = Map<string, number>;

interface Sample {
  sizes: ArgumentSizes;
  suggestedUs: number;
}

/** What remains of the allowance that a node last reported for one sender and payer. All actions spend it. */
export class AllowanceEstimate {
  #availableUs: number;
  readonly #readTime = performance.now();

  constructor(availableUs: number) {
    this.#availableUs = availableUs;
  }

  /** Returns 0 once others may have spent the half that a limit leaves, so that the next call reads it again. */
  getAvailableUs(): number {
    const lifetimeMs = Math.max(MIN_ALLOWANCE_LIFETIME_MS, this.#availableUs / 2 / UNSEEN_SPENDING_RATE);
    return performance.now() - this.#readTime < lifetimeMs ? this.#availableUs : 0;
  }

  recordUpperBound(availableUs: number): void {
    this.#availableUs = Math.min(this.#availableUs, availableUs);
  }

  recordCharge(chargedUs: number): void {
    this.#availableUs -= chargedUs;
  }
}

/** What one sender's calls of one action have cost, under one deployment and with one payer. */
export class CpuProfile {
  #samples: Sample[] = [];
  /** Set once a limit has proved unsafe. Every later call is simulated. */
  #isUnpredictable = false;
  /** What remains of the share of the allowance that other pending calls left, according to a refusal. */
  #unreservedUs = Infinity;

  /**
   * Returns a limit that covers a cost which grows in proportion to `sizes`, or undefined if the call needs a
   * simulation. A node reserves each pending limit from the allowance, so each of `pendingCount` calls halves it.
   */
  estimateLimit(
    sizes: ArgumentSizes,
    availableUs: number,
    pendingCount: number,
    parameters: ChainParameters,
  ): number | undefined {
    if (this.#isUnpredictable) return undefined;
    const predictions = this.#samples.map(
      (sample) => sample.suggestedUs * computeGrowthFactor(sample.sizes, sizes),
    );
    const requiredUs = Math.min(...predictions) * HEADROOM_FACTOR;
    const maximumUs = Math.min(parameters.max_transaction_cpu_us, availableUs / 2, this.#unreservedUs / 2);
    if (requiredUs <= maximumUs) return Math.ceil(Math.max(requiredUs, maximumUs / 2 ** pendingCount));
    // The other calls may have ended since then.
    this.#unreservedUs = Infinity;
    return undefined;
  }

  recordSimulation(sizes: ArgumentSizes, simulation: Simulation): void {
    // A run that has drawn is never repeated, and only its reservation keeps a limit from failing it.
    this.#isUnpredictable ||= simulation.warnings.some(({ code }) => code === "reservation_overrun");
    if (simulation.outcome !== "executed") return;
    const sample = { sizes, suggestedUs: simulation.suggested_max_cpu_us };
    this.#samples = [sample, ...this.#samples].slice(0, MAX_SAMPLE_COUNT);
  }

  recordReceipt(receipt: Receipt): void {
    this.#unreservedUs -= receipt.charged_us;
    this.#isUnpredictable ||= hasExceededLimit(receipt);
    // A simulation reports a repeated failure free of charge.
    if (receipt.outcome !== "executed") this.#samples = [];
  }

  recordUnreservedShare(unreservedUs: number): void {
    this.#unreservedUs = unreservedUs;
  }
}

export function hasExceededLimit({ error_code }: Receipt): boolean {
  return LIMIT_ERROR_CODES.includes(error_code ?? "");
}

export function hasDraw({ inputs }: Receipt): boolean {
  return inputs.some(({ kind }) => kind === "random");
}

/** Measures `value`, which is in the decoded form of `type`. */
export function measureArguments(type: AbiType, value: unknown): ArgumentSizes {
  const sizes: ArgumentSizes = new Map();
  function addValue(type: AbiType, value: unknown, path: string): void {
    const addSize = (size: number, key = path) => sizes.set(key, Math.max(1, size, sizes.get(key) ?? 0));
    if (type === "unit" || type === "name") return;
    if (type === "bool" || value === null) addSize(1, `${path}=${String(value)}`);
    else if (type === "string" || value instanceof Uint8Array) addSize((value as string).length);
    else if (typeof type === "string") addSize(Math.abs(Number(value)));
    else if ("option" in type) {
      addSize(1);
      addValue(type.option, value, `${path}?`);
    } else if ("struct" in type) {
      for (const { name, type: fieldType } of type.struct.fields)
        addValue(fieldType, (value as Record<string, unknown>)[name], `${path}.${name}`);
    } else if ("tuple" in type) {
      for (const [index, element] of type.tuple.entries())
        addValue(element, (value as unknown[])[index], `${path}.${index}`);
    } else if ("enum" in type) {
      const index = findVariantIndex(type.enum.variants, value);
      const variant = type.enum.variants[index];
      addSize(1, `${path}=${index}`);
      if (typeof variant === "object") addValue({ struct: { name: "", fields: [variant] } }, value, path);
    } else {
      addSize((value as unknown[]).length);
      for (const element of value as unknown[]) addValue(getElementType(type), element, `${path}[]`);
    }
  }
  addValue(type, value, "");
  return sizes;
}

/** Returns `Infinity` if `sizes` has a variant that `sampleSizes` lacks. */
function computeGrowthFactor(sampleSizes: ArgumentSizes, sizes: ArgumentSizes): number {
  let factor = 1;
  for (const [path, size] of sizes) factor = Math.max(factor, size / (sampleSizes.get(path) ?? 0));
  return factor;
}
