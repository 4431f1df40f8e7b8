# A repeated `tx submit` of a deployment neither waited nor checked

**Found by** a tester of the clients, who interrupted the wait for the activation. The second run exited with 0 while
the old code was active.

**Cause.** The [fix for a replaced deployment](resubmitted-deployment-waits.md) returned early for every final one.

**Fix.** `tx submit` and `tx send` return early only if the module has been replaced, or active for over five minutes.

**Cost.** The repeated command reads each height back to the activation.

**Test.** `upgrade_checks::row_that_precedes_the_activation_of_a_prepared_deployment_is_checked_afterwards`.
