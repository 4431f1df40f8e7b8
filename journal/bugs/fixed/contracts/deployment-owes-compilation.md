# A deployment whose limit omitted its compilation was admitted, failed and was billed

**Found by** a tester of accounts and rights.

**Symptom.** A deployment at the minimum `max_cpu_us` was billed 9,881 µs and left 99,958 µs unpaid.

**Cause.** Admission counted only the module's bytes, and the estimate stayed in the charge that it had made too high.

**Fix.** Once the signatures are verified, admission validates the module of a sender that may deploy, and refuses
the deployment as `invalid_max_cpu` with the full minimum. That is a node's policy, so it holds under every protocol
version. If a block has such a deployment anyway, version 4 drops the estimate from its charge.

**Cost.** One more validation of each deployment on each node. A limit that does not even cover the bytes is refused
before the signatures are verified, and that refusal names the lower minimum.

**Test.** `deployment_is_refused_unless_its_limit_covers_its_compilation`,
`deployment_that_cannot_pay_for_its_compilation_does_not_owe_it`.
