import { Client } from "@meterchain/client";

/** A client of the node that served the page. */
export const client = new Client(new URL(".", location.href), { retryTimeoutMs: 5_000 });
