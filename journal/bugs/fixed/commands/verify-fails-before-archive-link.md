# `verify` calls healthy nodes unreachable for a minute after a recovery

**Found by** a tester of the operator's tools. The last step of a correct recovery failed for 50 to 55 s, in 3 of 3 runs and in 9 of 9 with S3.

**Cause.** A node that has installed a snapshot links its archive only once the snapshot's pack is complete, and answers with the
retryable `archive_unavailable` until then. `verify` did not repeat the request.

**Fix.** It repeats the comparison for 70 s beyond its `--timeout`. The tester's recovery then passed after 49 s. If that node is the only URL,
no node supplies the blocks, and the command still ends after 30 s with "retry, or use another node" (2 of 2 runs).

**Cost.** During an outage of the archive, `verify` fails 90 s later by default.

**Test.** `verify::verify_waits_for_a_node_that_has_not_linked_its_archive`.
