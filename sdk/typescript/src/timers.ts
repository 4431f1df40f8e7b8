/** `setTimeout` takes a longer delay for 1 ms. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Calls `callback` after any `delayMs`, or never after `Infinity`. Returns the function that cancels it. */
export function startTimer(callback: () => void, delayMs: number): () => void {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const waitFor = (remainingMs: number) => {
    timer =
      remainingMs > MAX_TIMER_DELAY_MS
        ? setTimeout(() => waitFor(remainingMs - MAX_TIMER_DELAY_MS), MAX_TIMER_DELAY_MS)
        : setTimeout(callback, remainingMs);
  };
  if (delayMs !== Infinity) waitFor(delayMs);
  return () => clearTimeout(timer);
}

export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => startTimer(resolve, durationMs));
}

/** Returns the value of `operation`, or undefined after `timeoutMs`. */
export function raceTimeout<T>(operation: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve) => {
    const cancelTimer = startTimer(() => resolve(undefined), timeoutMs);
    void operation.then((value) => {
      cancelTimer();
      resolve(value);
    });
  });
}
