import { Client } from "@meterchain/client";

/** A client of the node that served the page. Each page shows a `StaleNotice` beside its stale answers. */
export const client = new Client(new URL(".", location.href), {
  retryTimeoutMs: 5_000,
  allowStaleReads: true,
});
