# After a crash of the browser, a repeated call paid twice

**Found by** a tester of the clients, who killed Chromium 2 s after a call whose response was lost. The repeated
transfer of 500 cost 1,000.

**Cause.** The only record was in `localStorage`, which Chromium writes to disk 5 s or more later. By the same delay, a
crash could bring back a transaction that had been reported as refused, which a watcher would resend.

**Fix.** The client commits each transaction to IndexedDB with strict durability before it sends it, and a refusal
before it reports it. A new client repeats in `localStorage` what that has lost. The tabs' claims could not serve as the
record, because a claim also exists for a transaction that is then not sent.

**Cost.** In a page, each call waits for one write to disk, and a first call after a crash for 1 s.

**Test.** The two tests with "a crash" in their names in `web/tests/game-faults.test.ts`.
