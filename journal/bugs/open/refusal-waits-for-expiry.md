# A refusal that the client cannot find before sending takes until the expiry

Status: open.

**Found by** the developer who fixed [the repeated POST](../fixed/clients/repeated-post-pays-twice.md). It affects
`submitTransaction` over HTTP, `submitBatch`, and a call whose state changes between its check and its arrival, or whose
check gets no answer in 500 ms. On a WebSocket, only a refusal of the client's own limit or expiry waits. Nothing
executes twice.

**Cause.** The client reports or replaces a refused transaction only when no copy of it can run.

**Attempts.** [A check before sending](../fixed/clients/outdated-limit-waits-for-expiry.md) removes the wait for `callAction` and
`sendAction` whenever the final state already implies the refusal.

**Why no client can remove the rest.** Take two runs. In the first, the only copy is refused. In the second, the browser
or a proxy has repeated the POST, the client gets the same refusal, and the other copy is still in transit or in a
cut-off node's mempool. The client and every node that it reaches see the same in both. The operator can then undo the
cause, such as a ban or a low allowance, and the other copy executes at any time before its expiry. So any earlier
"refused, safe to call again" is wrong in the second run. A check before sending proves nothing for bytes that the
application holds, because it may have sent them elsewhere. Only a rule that lets a transaction cancel another would
help, and the protocol has none. A shorter `lifetimeSeconds` shortens the wait.

**Test.** The known issue under "a refusal over HTTP" in `sdk/typescript/tests/double-payments.test.ts`.
