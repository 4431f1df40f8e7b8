/** Counts the chain's slots from an observed one, so that the local clock may be wrong. */

import type { ChainParameters } from "./models.js";

/** The monotonic clock stops while a device sleeps, and the wall clock then moves ahead of it. */
const MAX_CLOCK_DIFFERENCE_MS = 1_000;
/** Bounds the drift of the monotonic clock. */
const MAX_OBSERVATION_AGE_MS = 3_600_000;
/** Block time can run 2% slow, so within this time the estimate gains at most 1.2 s. */
const MAX_UNCHECKED_MS = 60_000;

type SlotDuration = Pick<ChainParameters, "slot_duration_us">;

export class SlotClock {
  #observation: { slot: number; monotonicMs: number; wallMs: number } | undefined;
  #checkTime = -Infinity;

  /** Records that `slot` is final. An observation that arrives late does not set the clock back. */
  observeSlot(slot: number, parameters: SlotDuration): void {
    if (slot >= (this.estimateFinalSlot(parameters) ?? 0))
      this.#observation = { slot, monotonicMs: performance.now(), wallMs: Date.now() };
  }

  /** Sets the clock back to `slot`, which a current node has just reported as final, unless no block is new. */
  limitSlot(slot: number, parameters: SlotDuration): void {
    this.#checkTime = performance.now();
    if (slot > (this.#observation?.slot ?? Infinity) && slot < (this.estimateFinalSlot(parameters) ?? 0))
      this.#observation = { slot, monotonicMs: performance.now(), wallMs: Date.now() };
  }

  /** Returns whether {@link limitSlot} has run within `MAX_UNCHECKED_MS`. */
  hasRecentLimit(): boolean {
    return performance.now() - this.#checkTime <= MAX_UNCHECKED_MS;
  }

  /** Returns the final slot of a chain that misses none, or undefined without a usable observation. */
  estimateFinalSlot({ slot_duration_us }: SlotDuration): number | undefined {
    if (!this.#observation) return undefined;
    const { slot, monotonicMs, wallMs } = this.#observation;
    const ageMs = performance.now() - monotonicMs;
    if (ageMs > MAX_OBSERVATION_AGE_MS || Math.abs(Date.now() - wallMs - ageMs) > MAX_CLOCK_DIFFERENCE_MS)
      return undefined;
    return slot + Math.floor((ageMs * 1_000) / slot_duration_us);
  }
}
