# A passing fault in the wait for a deployment made `tx send` drop the rest of its input

**Found by** a tester of [the wait beside later batches](replaced-deployment-fails-send.md). No release has the bug.

**Symptom.** After a connection reset, an outage of 35 s, a halt of 70 s or a reader of stdout that paused for 70 s, at most 2,000
of 6,001 lines executed (3 of 3 runs each).

**Cause.** Any error of the wait stopped later batches. Its first request had no retry, and its timeouts are shorter than a submission's.

**Fix.** Only a rejection by the check stops later batches. A wait that ends in a timeout or a transient error is repeated: without
a limit while batches remain, and up to three times after the last. Another error of a request is reported at the end. All 6,001
lines then executed under each of the four faults (1 run each).

**Cost.** If the node stays down, the command fails after 90 to 120 s instead of 30 s. It does fail then, because the check has not run.

**Test.** `tx_send_repeats_the_wait_for_a_deployment_after_an_outage` and `failed_wait_for_a_deployment_stops_no_later_batch`.
