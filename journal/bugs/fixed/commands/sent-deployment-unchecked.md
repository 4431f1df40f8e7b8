# `tx send` made none of a deployment's checks

**Found by** a review of the [checks of `tx submit`](prepared-deployment-unchecked.md).

**Symptom.** A row was written between `tx sign` and `tx send`. The new index lacked it, and the command exited with 0.

**Cause.** Only `tx sign` checked, although a line stays valid for up to five minutes.

**Fix.** `tx send` checks each deployment before it sends its batch, and each upgrade again after its activation.

**Cost.** The lines after an upgrade's batch wait for `deployment_delay_slots`. A deployment that `args_hex` took past
the check of `tx sign` needs `tx send --force`.

**Test.** `upgrade_checks::signed_deployment_is_checked_again_when_it_is_sent` and
`sent_deployment_is_checked_after_its_activation`.
