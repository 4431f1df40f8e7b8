# One call stopped replaying nodes for minutes

**Found by** a tester of contract execution.

**Symptom.** A call that its leader ran in milliseconds stopped a cold follower for 261 s, or cost 25 views unpaid.

**Cause.** After a disk wait, replay runs later transactions on a view that reports unread rows as absent. A
contract can detect that and spend its receipt's fuel on its slowest code. Only the builder timed these runs.

**Fix.** All dry runs share a budget of real time: 0.5 ms for each awaited read and each run that starts one, and 20
µs for each started read, whose number the receipt bounds. A limit of 8 ms for each run was considered, but 2,000
such calls would still take 16 s. Fuel cannot bound the time, since code differs in speed a thousandfold. The other
work of a voter is: speculative runs, the ABI check, loading and interpreting code, and disk reads, each with a
journal file of its own; signatures and hashing, which the block's limits bound.

**Cost.** A clock reading for each state access of a dry run. A call that computes for long before its reads gets
fewer of them started early. Throughput was not measured.

**Test.** `slow_dry_runs_delay_a_replay_by_little_more_than_its_disk_reads`. The tester's case gave a longest gap of
0.6 s and lost no view.
