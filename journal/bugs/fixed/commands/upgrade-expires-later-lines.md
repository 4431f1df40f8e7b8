# `tx send` let later lines expire while it waited for an upgrade or a repeated deployment

**Found by** a tester of [the previous fix](first-deployment-expires-later-lines.md). No release has the bug.

**Symptom.** Of 24 upgrades in a pipe, 5 expired. With a delay of 130 slots, so did 1,001 of 3,001 lines when a file with a first
deployment was sent again.

**Cause.** The next batch waited for the activation whenever the contract existed.

**Fix.** The waits and their checks run beside the later batches. All 24 and all 3,001 lines then executed. Waiting only at the
end of the input was rejected, because the check needs the state before the activation, which a node keeps for ten minutes.

**Cost.** As in 0.3.0, a later line can run before the upgrade is active. It can also be sent before that upgrade's second check has failed.

**Test.** `upgrade_delays_no_later_batch_and_a_replaced_deployment_is_not_awaited`.
