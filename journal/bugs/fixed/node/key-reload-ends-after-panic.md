# A panic ended the reloading of network keys

**Found by** a reviewer, by reading.

**Symptom.** It did not show. A removed key would have stayed in force.

**Cause.** Nothing watched the thread.

**Fix.** A panic ends only one attempt.

**Cost.** None.

**Test.** `network_keys::tests::reloading_continues_after_a_panic`.
