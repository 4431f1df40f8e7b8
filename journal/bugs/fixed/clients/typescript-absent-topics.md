# `getEvents` with a topic returned nothing for a 0.2.0 node's receipt

**Found by** a tester of the history tools. A payment was missing without an error.

**Cause.** An absent `topics` field counted as no match.

**Fix.** Without the field, an event whose data has the value throws `unsupported_version`. The client cannot compute
topics, because the ABI does not name their fields.

**Cost.** It also throws for a 0.3.0 node's event that has the value and no topics at all.

**Test.** `sdk/typescript/tests/reads.test.ts`, "an event without a list of topics is not taken for a mismatch".
