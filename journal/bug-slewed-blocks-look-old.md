# New blocks were reported as up to 4.4 s old while block time ran slow

**Found by** a tester of clocks.

**Symptom.** Little of the 5 s to staleness remained.

**Cause.** Block time ran 5% slow, and the API discounts a lasting delay only after 30 to 60 s.

**Fix.** It runs 2% slow, which by that rule adds at most 1.2 s.

**Cost.** Block time needs 50 times a step to return, not 20.

**Test.** `clock_floor::tests` fix the rate. No test measures the age.
