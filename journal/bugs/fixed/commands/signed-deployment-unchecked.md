# `tx sign` signed a deployment without the upgrade check

**Found by** a tester of the clients.

**Symptom.** After such an upgrade swapped two fields, a row with 5 gold was read as 9,000.

**Cause.** `tx sign` checked only the module's overflow protection.

**Fix.** It runs the same check as `contract call`. `args_hex` remains unchecked, as documented.

**Cost.** Signing a deployment with `args` needs a ready node.

**Test.** `upgrade_checks::changed_return_value_is_refused_by_each_command_that_deploys`.
