# Concurrent identical calls of the TypeScript client get another call's receipt

**Found by** a model that tested the clients. After two refusals, 40 concurrent transfers were confirmed and 8 paid. A new call also shared the
receipt of a refused transaction that the application was submitting again.

**Cause.** A call lists the stored refusals once, and then waits for their locks. An earlier call's retry had ended by then, so the client no longer
knew of it, and took its transaction for a hidden copy. A resubmission of the same bytes did not count as a retry at all.

**Fix.** Each running call keeps every id that the client has retried since its start. A resubmission is such a retry while it runs.

**Test.** In `retries.test.ts`, "a call that waits behind others…" and "a new call does not take the key…". Both failed without the fix.

**Cost.** A set for each running call.
