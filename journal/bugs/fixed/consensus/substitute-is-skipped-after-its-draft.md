# A substitute could be skipped after its draft had begun

**Found by** a model that tested [busy hosts](../../../decisions/consensus/busy-hosts.md) on real processes, once in three runs of 100 s with a producer near the threshold. It showed no bias.

**Cause.** Voters skip a substitute once the regular leader is no longer busy, and read the newest reports for that when the view began. A throttled substitute's own draft could move their median, so a draw could in principle decide its own skip.

**Fix.** A voter's answer stands from the announcement of the draft on, which precedes every run.

**Cost.** A producer that recovers just then returns one rotation later.

**Test.** `busy_producer_keeps_its_substitute_unless_it_recovers_before_that_one_begins_its_draft` failed without the fix.
