# `tx send` returned before a first or forced deployment was active

**Found by** a tester who followed the manual.

**Symptom.** A call right after a first deployment failed with `unknown_contract`. After `--force`, the previous code
was still active.

**Cause.** The wait was part of the check after the activation, which only an unforced upgrade needs.

**Fix.** `tx send` waits for each executed deployment, except one that another deployment of the same batch has
replaced.

**Cost.** Such a run takes `deployment_delay_slots` longer.

**Test.** `first_or_forced_deployment_is_active_when_it_has_been_sent`.
