/**
 * Orders the identical calls that tabs make at the same instant. A write to `localStorage` takes milliseconds to
 * reach other tabs, even under a Web Lock. IndexedDB has transactions, also on plain-HTTP origins.
 */

import { MeterchainError } from "./errors.js";
import { IndexedStore, WRITE_RETRY_INTERVAL_MS } from "./indexed-store.js";
import type { SignedTransaction } from "./models.js";
import { raceTimeout, sleep } from "./timers.js";

/** By then every tab finds the transaction in `localStorage`. */
const CLAIM_LIFETIME_MS = 10_000;
/** Ends the wait for a blocked database. Up to as much again is added at random, so that tabs do not resume together. */
const DATABASE_TIMEOUT_MS = 5_000;

interface Claim extends SignedTransaction {
  intentHash: string;
  clientId: string;
  timeMs: number;
}

export class TabClaims {
  readonly #claims = new IndexedStore<Claim>("claims");

  /**
   * Stores `claim`, or returns the transaction of another client's claim for the same intent. If the browser
   * denies IndexedDB, the caller's check of `localStorage` is the only one. Throws if the write fails,
   * because the transaction would have no backup either.
   */
  async acquireClaim(claim: Omit<Claim, "timeMs">): Promise<SignedTransaction | undefined> {
    let conflict: SignedTransaction | undefined;
    const update = this.#claims.updateRecords((claims, store) => {
      for (const { id, transaction, intentHash, clientId, timeMs } of claims) {
        if (Math.abs(Date.now() - timeMs) > CLAIM_LIFETIME_MS) store.delete(id);
        else if (intentHash === claim.intentHash && clientId !== claim.clientId)
          conflict = { id, transaction };
      }
      if (!conflict) store.put({ ...claim, timeMs: Date.now() });
    });
    const isCommitted = await raceTimeout(update, DATABASE_TIMEOUT_MS * (1 + Math.random()));
    if (isCommitted === false && !conflict)
      throw new MeterchainError(
        "storage_failed",
        `transaction ${claim.id} was not sent, because a write to IndexedDB failed; the disk may be full`,
      );
    return conflict;
  }

  /** Repeats a failed write until the claim has expired. */
  async releaseClaim(id: string): Promise<void> {
    for (let elapsedMs = 0; elapsedMs < CLAIM_LIFETIME_MS; elapsedMs += WRITE_RETRY_INTERVAL_MS) {
      if ((await this.#claims.updateStore((store) => store.delete(id))) !== false) return;
      await sleep(WRITE_RETRY_INTERVAL_MS);
    }
  }
}
