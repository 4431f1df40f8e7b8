import { useEffect, useState } from "preact/hooks";

const RETRY_DELAY_MS = 1_000;
const RELOAD_EVENT = "queryreload";

export interface Query<T> {
  data?: T;
  error?: unknown;
  /** Whether `data` answers an earlier `load`. */
  isOutdated?: boolean;
}

/** For data that would be false under a changed question. */
export function omitOutdated<T>(query: Query<T>): Query<T> {
  return query.isOutdated ? { error: query.error } : query;
}

/** Runs every query of the page again, including those that do not refresh by themselves. */
export function reloadQueries(): void {
  dispatchEvent(new Event(RELOAD_EVENT));
}

/**
 * Runs `load` whenever it changes, after `reloadQueries`, and `refreshMs` after each result. A failure is
 * retried, and the previous data stays available until the next success. `load` gets a signal that
 * aborts once its result is no longer needed. A hidden tab repeats nothing until it is visible again.
 */
export function useQuery<T>(
  load: (signal: AbortSignal) => Promise<T>,
  refreshMs?: number | ((data: T) => number),
): Query<T> {
  const [query, setQuery] = useState<Query<T> & { dataSource?: unknown; errorSource?: unknown }>({});
  useEffect(() => {
    let controller = new AbortController();
    let timer: number | undefined;
    function stopQuery() {
      controller.abort();
      clearTimeout(timer);
      timer = undefined;
    }
    function repeatQuery() {
      if (timer !== undefined && !document.hidden) startQuery();
    }
    function startQuery() {
      stopQuery();
      controller = new AbortController();
      const { signal } = controller;
      function finishQuery(result: Query<T>, delayMs: number | undefined) {
        if (signal.aborted) return;
        const source = "data" in result ? { dataSource: load } : { errorSource: load };
        setQuery(({ data, dataSource }) => ({ data, dataSource, ...result, ...source }));
        if (delayMs) timer = window.setTimeout(repeatQuery, delayMs);
      }
      load(signal).then(
        (data) => finishQuery({ data }, typeof refreshMs === "function" ? refreshMs(data) : refreshMs),
        (error: unknown) => finishQuery({ error }, RETRY_DELAY_MS),
      );
    }
    startQuery();
    addEventListener(RELOAD_EVENT, startQuery);
    document.addEventListener("visibilitychange", repeatQuery);
    return () => {
      removeEventListener(RELOAD_EVENT, startQuery);
      document.removeEventListener("visibilitychange", repeatQuery);
      stopQuery();
    };
  }, [load, refreshMs]);
  const error = query.errorSource === load ? query.error : undefined;
  return { data: query.data, error, isOutdated: query.dataSource !== load };
}
