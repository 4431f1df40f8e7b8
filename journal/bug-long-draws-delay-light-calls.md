# On producers with a CPU limit, one player's long draws double the latency of the others

Status: open.

**Found by** a tester of throttling. Three of four producers had 0.25 cores, and one account kept six draws of 200 million
fuel pending. Other players' empty calls all executed, with a median of 0.69 to 0.73 s in three runs, against 0.32 s in one
run of release 0.3.0.

**Cause,** from reading. A regression of [5e5864c](bug-cpu-limit-cancels-loss.md), which stays because cancelled losses were
worse. Any run that has drawn and used over 16 ms can extend its view, but `SlowDraws` books only waits for the disk.

**No fix was attempted.** The likely fix is to add the time of such a run to the debts of its sender and its contract.

**Test.** `known_issue_repeated_long_draws_postpone_their_sender` is expected to fail. It reports the runs' times to the
ledger, so it shows the missing debt, not the latency.
