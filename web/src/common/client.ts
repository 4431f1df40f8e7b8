import { Client } from "@meterchain/client";

/** The directory of the page, without the credentials that its URL may have. */
export const BASE_URL = new URL(".", `${location.origin}${location.pathname}`);

/** A client of the node that served the page. Each page shows a `StaleNotice` beside its stale answers. */
export const client = new Client(BASE_URL, { retryTimeoutMs: 5_000, allowStaleReads: true });
