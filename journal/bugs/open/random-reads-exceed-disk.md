# On a state that exceeds memory, calls with random keys can outrun the disk and expire

Status: open.

The [page log's measurements](../../decisions/storage/page-log.md) found it: p99 was 4 s for all players, and 28% expired with a cold cache. It was not repeated for this release, because the
shared test machine had no room for such a state on each node.

**Cause.** Each random key costs every node at least one disk read, and more while its index pages are not cached.

**Attempt.** The [limit on admission by the rate of inclusion](../fixed/scheduling/accepted-calls-expire-in-overload.md) ran against a simulated disk of 3,000 IOPS, whose cache was emptied
for each block. Of 60,000 calls of 90 senders with a lifetime of 4 s, it refused 35,797, and 14,434 still expired against 51,078. It executed 9,789 against 8,942.
It was undone, because it executed fewer calls in an ordinary overload.

**Why it is open.** No schedule serves more reads than the disk does, so this is [an overload](../fixed/scheduling/accepted-calls-expire-in-overload.md) whose capacity is the disk's.
Reading a key's whole path at once would raise that capacity, but not remove the limit, and was not tried.

Other players are affected in two ways. A leader with 96 reads in progress starts no run of an unproven action, which the commit "Try to keep the disk's queue full in a drop" [ends](../../decisions/scheduling/cold-calls.md); the next one reverts it. And the pool's window gives
busy senders the least room, whatever the pending calls wait for, while thousands of cold senders each look quiet.

**Tests.** `known_issue_pool_accepts_no_more_reads_than_the_disk_can_do_before_the_expiry`, `known_issue_calls_that_need_no_read_pass_those_of_many_senders_that_wait_for_the_disk` and
`known_issue_overload_of_the_disk_refuses_only_calls_that_need_it`, on a simulated disk.
