# A second tab repeated a change of keys that was undecided when its call began

**Found by** a tester of the browser clients, in 7 of 10 trials at a round trip of 200 ms. A recovery executed twice,
and a rotation failed with `invalid_signature`.

**Cause.** `sendAction` read the chain and the account before it registered the call. An identical transaction that
ended during those reads left no entry for it.

**Fix.** The reads follow the registration. That costs nothing.

**Test.** `sdk/typescript/tests/double-payments.test.ts`, "a change of keys is not repeated if another tab's ends while
the call reads the account".
