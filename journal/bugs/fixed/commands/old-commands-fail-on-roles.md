# The commands of 0.2.0 fail on an account with a role once the nodes are upgraded

**Found by** a tester of the operator's tools.

**Symptom.** `account show`, `account create --sender` and `account serve-sign-up` of 0.2.0 exit 1 with "unknown
field `can_recover`".

**Cause.** That release parses a role in a response as strictly as one in a user's file.

**Fix.** A released binary cannot change. Omitting the field while it is false would break programs written for
0.3.0, and would not help with a role that has the right. The changelog and the upgrade page have the step: replace
the binary of the commands and of the sign-up service before the nodes.

**Cost.** One upgrade step.

**Test.** None, because the failing code is in the released binary.
