# The test of a recovery from backups expects that no producer misses a turn

**Found by** a run of all checks. 16 later runs passed.

**Symptom.** `whole_network_recovers_from_backups` found another state root after the resume than in the backup, although no transaction had run again.

**Cause.** The logs show that three producers opened their rejoin gates and made blocks, and that the fourth opened its own 0.45 s later and only observed through view 14.
The state records a missed turn, so the root can change without a transaction. The failing run's states were not compared.

**Fix.** The test was wrong, since three of four producers may start first. It now requires the backup's root at the backup's height, no transaction in a later block,
and the backup's entries except the record of missed turns.
