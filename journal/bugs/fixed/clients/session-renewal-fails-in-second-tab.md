# `createSession` failed in one of two tabs that renewed a stored key together

**Found by** a tester of the browser clients. In 4 of 5 trials, the tutorial's button stayed disabled in one tab.

**Cause.** Both tabs computed the same expiry, so the second call got `PendingTransactionError`.

**Fix.** That call waits for the first one's transaction, which adds the same session. It costs nothing.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "two tabs that renew one session key together…".
