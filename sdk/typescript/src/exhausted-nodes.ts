import type { NodeUrl } from "./node-url.js";

/**
 * A URL can be a proxy, whose followers differ in their history and their release. If it picks one of three
 * at random, this many requests miss a given follower twice in a million times.
 */
const ATTEMPTS_PER_URL = 32;

/** Counts the errors that a node would repeat, until it is safe to conclude that every node would. */
export class ExhaustedNodes {
  readonly #errorCounts = new Map<NodeUrl, number>();

  /** Returns whether another node may still be behind `url`, so that the next attempt needs no backoff. */
  recordError(url: NodeUrl): boolean {
    this.#errorCounts.set(url, (this.#errorCounts.get(url) ?? 0) + 1);
    return !this.includesAll([url]);
  }

  includesAll(urls: readonly NodeUrl[]): boolean {
    return urls.every((url) => (this.#errorCounts.get(url) ?? 0) >= ATTEMPTS_PER_URL);
  }

  clear(): void {
    this.#errorCounts.clear();
  }
}
