# A deployment whose limit omits its compilation is admitted, fails and is billed

Status: open.

**Found by** a tester of accounts and rights.

**Symptom.** A deployment at the minimum `max_cpu_us` left 99,958 µs unpaid.

**Cause.** The estimate stayed in the charge that it had made too high.

**Partial fix.** Protocol version 4 drops it. The deployment is still admitted and pays for its bytes and its validation,
like any call whose limit is too low. Refusing it would need the module's validation at admission, before any
signature is checked.

**Cost.** A protocol version.

**Test.** `deployment_that_cannot_pay_for_its_compilation_does_not_owe_it`.
`known_issue_deployment_whose_limit_omits_its_compilation_is_admitted` is expected to fail.
