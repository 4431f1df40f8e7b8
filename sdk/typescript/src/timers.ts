export function sleep(durationMs: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, durationMs));
}

/** Returns the value of `operation`, or undefined after `timeoutMs`. */
export function raceTimeout<T>(operation: Promise<T>, timeoutMs: number): Promise<T | undefined> {
  return new Promise((resolve) => {
    const timer = setTimeout(() => resolve(undefined), timeoutMs);
    void operation.then((value) => {
      clearTimeout(timer);
      resolve(value);
    });
  });
}
