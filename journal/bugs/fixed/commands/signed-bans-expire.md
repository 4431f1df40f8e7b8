# A batch of bans expired while `tx sign` read its accounts

**Found by** a tester of the fixes of accounts and rights.

**Symptom.** With a round trip of 70 ms, 1,000 bans took 141 s in place of 0.3 s, and 576 expired. It was a regression of
[attaching their bases](../contracts/pending-pause-or-restriction.md).

**Cause.** Each line made two requests, one line after another.

**Failed attempt.** Writing the output each second helped only a direct pipe, and is removed.

**Fix.** A batch asks for the protocol version once, and reads 64 accounts at a time.

**Cost.** One request for each line remains under protocol version 4.

**Test.** `batch_of_bans_reads_its_accounts_concurrently_and_outlasts_a_failed_request`.
