# One call paid twice when the browser repeated its POST

**Found by** a tester of the clients. After a connection reset, Chromium sent the request again, another follower
refused it, and the client signed a replacement: 4 to 9 of 15 calls paid twice. After the fix, 0 of 15.

**Cause.** The client took one `fetch` for one request, and so one refusal for proof that no node held the transaction.

**Fix.** The client replaces a transaction only after a final receipt or `expired`. It reports a refusal, which invites
another call, only if no copy can exist: the bytes are invalid for every node, the only copy was one WebSocket message,
or the transaction has expired. A simulated call checks its allowance and keys before it sends, so the common refusals
stay prompt over HTTP. Timing the response, or polling for a few slots, was rejected because neither proves anything.

**Cost.** A refusal over HTTP, including any in a batch, and one that an outdated estimate caused, take until the
expiry: 60 s by default. `submitTransaction` gives `UnknownOutcomeError` if its timeout is shorter. Every simulated call
reads the sender's account.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "a refusal over HTTP". Two tests in `scripted-nodes.test.ts`
that required the prompt replacement and refusal were replaced.
