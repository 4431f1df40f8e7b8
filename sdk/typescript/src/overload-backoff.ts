import { sleep } from "./timers.js";

const MAX_DELAY_MS = 5_000;
/** Clients that were refused together must not return together. */
const MAX_JITTER_FACTOR = 1.5;

/** The growing pause between the attempts of transactions that overloaded nodes refuse. */
export class OverloadBackoff {
  /** The `retryAfterMs` of the attempts since the last pause. */
  #requestedDelaysMs: number[] = [];
  #previousDelayMs = 0;

  /**
   * Records an attempt's `retryAfterMs`. After one attempt for each of `nodeCount` nodes, it waits for the shortest, or
   * twice as long as before, but not beyond `deadline`. Returns false if no node of this round has asked for a pause.
   */
  async waitAfterAttempt(retryAfterMs: number, nodeCount: number, deadline: number): Promise<boolean> {
    const isRoundComplete = this.#requestedDelaysMs.push(retryAfterMs) >= nodeCount;
    const requestedMs = Math.min(...this.#requestedDelaysMs);
    if (isRoundComplete || requestedMs === 0) this.#requestedDelaysMs = [];
    if (requestedMs === 0) this.#previousDelayMs = 0;
    if (requestedMs === 0 || requestedMs === Infinity) return false;
    if (!isRoundComplete) return true;
    const doubledMs = Math.min(2 * this.#previousDelayMs, MAX_DELAY_MS / MAX_JITTER_FACTOR);
    const minMs = (this.#previousDelayMs = Math.min(Math.max(requestedMs, doubledMs), MAX_DELAY_MS));
    const maxMs = Math.min(minMs * MAX_JITTER_FACTOR, MAX_DELAY_MS);
    await sleep(Math.min(minMs + (maxMs - minMs) * Math.random(), deadline - performance.now()));
    return true;
  }
}
