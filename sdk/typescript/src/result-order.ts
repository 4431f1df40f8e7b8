/**
 * Keeps a read from being returned after a newer result. An overtaken read is repeated. A feed overtakes every
 * attempt that takes longer than a slot, so newer results wait for the later attempts.
 */

import { MeterchainError } from "./errors.js";
import { startTimer } from "./timers.js";

/** How many attempts of a read delay no other result. */
const UNBLOCKING_ATTEMPT_COUNT = 2;
/** Newer results wait for this many times the previous attempt's duration, plus the response timeout. */
const BARRIER_DURATION_FACTOR = 2;

/** One attempt of a read. It reports its answer's height as soon as it has one, unless no block can change the answer. */
export type ReadAttempt<T> = (reportHeight: (height: number) => void) => Promise<T>;

export interface OrderContext {
  responseTimeoutMs: number;
  retryTimeoutMs: number;
  getMinimumHeight: () => number;
}

/** Delays the results above `height`. */
interface Barrier {
  height: number;
}

export class ResultOrder {
  readonly #context: OrderContext;
  readonly #barriers = new Set<Barrier>();
  readonly #waiters: (() => void)[] = [];
  #returnedHeight = 0;

  constructor(context: OrderContext) {
    this.#context = context;
  }

  /** Repeats `attempt` until no result above its height has been returned. */
  async runRead<T>(attempt: ReadAttempt<T>): Promise<T> {
    const { responseTimeoutMs, retryTimeoutMs } = this.#context;
    const deadline = performance.now() + retryTimeoutMs;
    for (let attemptCount = 1, durationMs = 0; ; attemptCount++) {
      const startTime = performance.now();
      const barrier = { height: this.#context.getMinimumHeight() };
      const hasBarrier = attemptCount > UNBLOCKING_ATTEMPT_COUNT;
      const removeBarrier = hasBarrier
        ? this.#addBarrier(barrier, BARRIER_DURATION_FACTOR * durationMs + responseTimeoutMs)
        : undefined;
      const answer: { height?: number } = {};
      try {
        const value = await attempt((height) => {
          answer.height = barrier.height = height;
          this.#wakeWaiters();
        });
        if (answer.height === undefined) return value;
        await this.waitForOlderReads(answer.height);
        if (answer.height >= this.#returnedHeight) return value;
      } finally {
        removeBarrier?.();
      }
      durationMs = performance.now() - startTime;
      if (hasBarrier && performance.now() >= deadline) {
        const message = `an answer at height ${answer.height} arrived after a result at height ${this.#returnedHeight}`;
        throw new MeterchainError("node_behind", message);
      }
    }
  }

  /** Resolves once a result at `height` may be returned, and counts it as returned. */
  async waitForOlderReads(height: number): Promise<void> {
    while ([...this.#barriers].some((barrier) => barrier.height < height))
      await new Promise<void>((resolve) => this.#waiters.push(resolve));
    // A recovery may have lowered the minimum during the wait.
    this.#returnedHeight = Math.min(Math.max(this.#returnedHeight, height), this.#context.getMinimumHeight());
  }

  /** Returns the function that removes `barrier` before `timeoutMs`. */
  #addBarrier(barrier: Barrier, timeoutMs: number): () => void {
    const removeBarrier = () => {
      this.#barriers.delete(barrier);
      this.#wakeWaiters();
    };
    const cancelTimer = startTimer(removeBarrier, timeoutMs);
    this.#barriers.add(barrier);
    return () => {
      cancelTimer();
      // The read's value passes through more promises on its way to the caller, all before the next task.
      setTimeout(removeBarrier);
    };
  }

  #wakeWaiters(): void {
    for (const wakeWaiter of this.#waiters.splice(0)) wakeWaiter();
  }
}
