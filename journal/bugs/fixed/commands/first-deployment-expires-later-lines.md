# `tx send` let later lines expire while it waited for a first deployment

**Found by** a tester of [that wait](sent-deployment-returns-early.md). No release has the bug.

**Symptom.** Of 24 first deployments in one file, 5 expired. With a delay of 130 slots, so did 2,847 of 3,000 payments after one deployment.

**Cause.** Each batch waited for its activations before the next was read.

**Fix.** First and forced deployments are awaited at the end of the input. All 24 then executed in 12 s.

**Cost.** As in 0.3.0, a later line of the same input can run before that code is active.

**Test.** `first_deployment_delays_no_later_batch`.
