# One reload blocks the tutorial's page for good

**Found by** a model that tested the fixes of the clients in Chromium. After a reload between a click on Flip and its result, every click threw `PendingTransactionError`.

**Cause.** An executed call's record [now stays until it is collected](pending-error-forgets-call.md), and `coin.html` never collected it.

**Fix.** The page shows results through `watchTransactions`, as the template's page does. It therefore also shows the flip from before the reload, and a failure.

**Test.** `tutorial.test.ts` loses a flip's result, reloads, and flips again. It failed without the fix.

**Cost.** Eight more lines in the tutorial.
