# `tx send` failed if its deployment was replaced before the input ended

**Found by** a tester who kept the pipe open and upgraded the contract with `contract deploy`. No release has the bug.

**Symptom.** Every line had executed, but after 65 s the command exited with 1, saying that the code was not active yet.

**Cause.** At the end of its input it waited for the module's hash, and looked for a replacement only among its own lines.

**Fix.** The wait starts with the receipt. It also ends once a state at or above the receipt's height has a later deployment of other code.

**Cost.** None.

**Test.** `upgrade_delays_no_later_batch_and_a_replaced_deployment_is_not_awaited`.
