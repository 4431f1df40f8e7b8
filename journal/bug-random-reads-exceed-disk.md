# On a state that exceeds memory, calls with random keys can outrun the disk and expire

Status: open.

The [page log's measurements](page-log.md) found it: p99 was 4 s for all players, and 28% expired with a cold cache. It was not repeated for this release, because the
shared test machine had no room for such a state on each node.

**Cause.** Each random key costs every node at least one disk read, and more while its index pages are not cached.

**Why it is open.** No schedule serves more reads than the disk does, so this is [an overload](bug-accepted-calls-expire-in-overload.md) whose capacity is the disk's.
Reading a key's whole path at once would raise that capacity, and was not tried.

**Test.** `known_issue_pool_accepts_no_more_reads_than_the_disk_can_do_before_the_expiry`, on a simulated disk.
