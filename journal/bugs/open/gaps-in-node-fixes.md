# Gaps in the fixes of draws, tickets, debts and slow disks

**Found by** a model that tested those fixes on real processes, mostly with a debug build. None has a test yet.

| | Steps and symptom | Cause |
|---|---|---|
| 1 | In the first seconds after producers are throttled to 0.12 of a core, all 5 losing draws reached the view's timeout, while 5 wins stood (8 runs) | The speed probe has not yet measured the slowdown |
| 2 | With a heavy later call on throttled producers, the views that were lost after their block had started held 49 losing and 23 winning draws (p = 0.0015, 8 runs, no control). The flips that stood were 382 wins and 375 losses | Unconfirmed: the later call may make the throttle pause the leader |
| 3 | Version 6: a contract has 10 s of allowance and a settlement that loops while it reads rows. 5,500 tickets with a `max_fuel` of 1,000,000, and then one every 5 s, keep its allowance at 0, so it cannot deploy a repair (2 of 2) | Below its reserve, the contract still pays for cold keys |
| 4 | Version 5: an account with 70,000 µs leaves a debt of 36 ms, which holds back two calls with a limit of 500 µs. After a repayment with a limit of 45,000 µs, or a raised allowance, both stay pending until they expire, unless they are resent (2 of 2). 0.5.0 runs them | `list_changed_accounts` rechecks only senders whose bill equals `max_cpu_us` |
| 5 | With one of seven producers dead and two with syncs of 2 s, finality stops for 20 to 22 s. With one of four dead and one at 3 s, it stops for 24 to 30 s. 0.5.0 took over 90 and 65 s | Not traced |
| 6 | Four one-core producers at 2,000 calls a second let 4 of 40 battles of 15,000 rounds expire, and the slowest took 14.2 s (one run). 0.5.0 took 0.5 s in an earlier comparison | The speed probe reads a loaded core as too slow for the reservation. The command line's test now sends only 2,000 rounds |
