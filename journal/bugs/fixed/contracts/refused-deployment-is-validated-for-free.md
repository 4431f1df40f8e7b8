# Admission validated the module of each refused deployment for free

A tester of the fixes found it by reading.

**Cause.** Only validation shows that `max_cpu_us` does not cover the compilation, and nobody pays for a refusal. It ran on the thread that admits all calls.

**Fix.** The refusal of an id is cached until its expiry. A sender gets four refused validations in each period of 4 s, and then `sender_throttled`.
Repetitions do not count, since anyone can resend signed bytes.

**Cost.** A fifth attempt within the period must be retried.

**Tests.** `refused_deployments_of_a_sender_are_validated_once_each_and_at_a_limited_rate`.
