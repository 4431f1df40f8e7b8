# Abandoned simulations deadlocked a node's API until a restart

**Found by** a tester of the cluster under stress. After a burst of large requests whose clients disconnected,
all reads and results hung while the node reported ready.

**Cause.** A queued job owned its request body and the lease on its memory, also after the client had gone.
Workers wait until memory is below the limit, and eviction closes only open connections, so the worker waited
for memory that only it could release.

**Fix.** The request owns its job, and the queue has only a weak reference. A running job stops waiting for
memory when its connection closes. A review of the other permits, locks and channels found one more that a peer
could keep across a wait: a stream waited for a bulk turn inside its response body, which is polled only while
the client reads. That wait is a task of its own.

**Cost.** One more allocation for each job.

**Test.** `cancelled_job_releases_what_it_holds_before_its_turn`,
`abandoned_reads_release_their_connections_while_the_disk_hangs`,
`job_of_an_evicted_connection_does_not_wait_for_its_own_lease`.
