# A refusal that the client cannot find before sending takes until the expiry

**Found by** the developer who fixed [the repeated POST](repeated-post-pays-twice.md). It affects
`submitTransaction` over HTTP, `submitBatch`, and a call whose state changes between its check and its arrival, or whose
check gets no answer in 500 ms. On a WebSocket, only a refusal of the client's own limit or expiry waits. Nothing
executes twice.

**Cause.** The client reports or replaces a refused transaction only when no copy of it can run.

**Attempts.** [A check before sending](outdated-limit-waits-for-expiry.md) removes the wait for `callAction` and
`sendAction` whenever the final state already implies the refusal.

**Why no client can remove the rest.** Take two runs. In the first, the only copy is refused. In the second, the browser
or a proxy has repeated the POST, the client gets the same refusal, and the other copy is still in transit or in a
cut-off node's mempool. The client and every node that it reaches see the same in both. The operator can then undo the
cause, such as a ban or a low allowance, and the other copy executes at any time before its expiry. So any earlier
"refused, safe to call again" is wrong in the second run. A check before sending proves nothing for bytes that the
application holds, because it may have sent them elsewhere. Only a rule that lets a transaction cancel another would
help, and protocol version 4 has none. A shorter `lifetimeSeconds` shortens the wait.

**Fix.** From protocol version 5 on, the salt is an [idempotency key](../../../decisions/protocol/idempotency-keys.md). The client
reports a refusal at once and keeps the transaction in its storage. The next identical call, or `signAction`, first asks for its
outcome, and if it is undecided signs with the same salt, expiry and arguments. If the storage fails, the client waits as before.

**Rejected.** Reporting the refusal without storing it: a program that follows the manual calls again, with a new salt. Letting any
tab report a refusal: the first tab may have replaced the transaction under the same id and removed its record, and the second tab's
retry would then pay again. So a tab that only resends another's transaction reports only the refusal that the record holds.

**Wrong guess.** I first reported a refusal also after an attempt without an answer, since the retry is safe. `failover.test.ts` then
showed `allowance_exceeded` for a call that had executed at the first node. Only refusals may precede a reported one.

**Limit.** `expiry_too_far` still waits, because a retry would have the same expiry.

**Test.** `sdk/typescript/tests/retries.test.ts`, and "a refusal over HTTP is reported at once…" in `client.test.ts`.
