import { useEffect, useState } from "preact/hooks";

const RETRY_DELAY_MS = 1_000;

export interface Query<T> {
  data?: T;
  error?: unknown;
}

/**
 * Runs `load` whenever it changes, and `refreshMs` after each result. A failure is retried, and
 * the previous data stays available until the next success.
 */
export function useQuery<T>(load: () => Promise<T>, refreshMs?: number): Query<T> {
  const [query, setQuery] = useState<Query<T>>({});
  useEffect(() => {
    let isActive = true;
    let timer: number | undefined;
    async function refreshQuery() {
      const result = await load().then(
        (data) => ({ data }),
        (error: unknown) => ({ error }),
      );
      if (!isActive) return;
      setQuery(({ data }) => ({ data, ...result }));
      const delayMs = "error" in result ? RETRY_DELAY_MS : refreshMs;
      if (delayMs) timer = window.setTimeout(() => void refreshQuery(), delayMs);
    }
    void refreshQuery();
    return () => {
      isActive = false;
      clearTimeout(timer);
    };
  }, [load, refreshMs]);
  return query;
}
