# The TypeScript client forgets an executed call when it reports it as pending

**Found by** a model that tested the clients: 10 of 2,803 orders were paid twice under random reloads. An earlier review had suspected two double
payments in the browser, one by two tabs and one after a discarded signature. Both showed in Chromium once the tests called a second time.

**Cause.** A call that found an identical executed transaction removed its record, and then threw `PendingTransactionError`. A second click, or a
reload before `submitTransaction` had returned, found nothing and paid again.

**Fix.** The record stays until `submitTransaction` or a watcher has delivered the receipt, as in Python and C#. The pages collect a pending change of
keys, for which they have no watcher.

**Test.** In `retries.test.ts`, "…stops identical ones until its outcome is collected". In `tabs.test.ts`, "a call in a second tab is not paid…" and
"a discarded signature after a refusal…". All failed without the fix. Three tests that asserted the early removal now collect the outcome first.

**Cost.** A program that neither passes `error.transaction` to `submitTransaction` nor runs a watcher keeps getting the error for that call.
