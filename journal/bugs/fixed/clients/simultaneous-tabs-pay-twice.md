# Two tabs that made an identical call within 10 ms both paid

**Found by** a review of the journal, and confirmed by a tester of the clients. Both paid in 18 to 20 of 20 trials in
Chromium. After the fix, in none.

**Cause.** The client read and then wrote `localStorage`, whose writes reach other tabs later.

**Fix.** A tab first claims the call in an IndexedDB transaction. Web Locks were rejected: plain-HTTP pages lack them,
and they do not order `localStorage`. If a browser denies IndexedDB but allows `localStorage`, only the earlier check
applies.

**Cost.** Two IndexedDB transactions for each call in a page, one of them before sending. Their latency was not
measured.

**Test.** `web/tests/game-faults.test.ts`, "of two tabs' identical calls at the same instant, one is not sent".
