import { sleep } from "./timers.js";

const MAX_DELAY_MS = 5_000;

/** The growing pause between the attempts of transactions that overloaded nodes refuse. */
export class OverloadBackoff {
  /** The `retry_after_ms` of the consecutive refusals since the last pause. */
  #requestedDelaysMs: number[] = [];
  #previousDelayMs = 0;

  /**
   * Records an attempt's `retry_after_ms`. Once each of `nodeCount` nodes has sent one, it waits for the shortest, or
   * twice as long as before, but not beyond `deadline`. Returns false if the attempt had none.
   */
  async waitAfterAttempt(retryAfterMs: number, nodeCount: number, deadline: number): Promise<boolean> {
    if (retryAfterMs === 0) {
      [this.#requestedDelaysMs, this.#previousDelayMs] = [[], 0];
      return false;
    }
    if (this.#requestedDelaysMs.push(retryAfterMs) < nodeCount) return true;
    const delayMs = Math.max(Math.min(...this.#requestedDelaysMs.splice(0)), 2 * this.#previousDelayMs);
    this.#previousDelayMs = Math.min(delayMs, MAX_DELAY_MS);
    // Clients that were refused together must not return together.
    await sleep(Math.min(this.#previousDelayMs * (1 + Math.random() / 2), deadline - performance.now()));
    return true;
  }
}
