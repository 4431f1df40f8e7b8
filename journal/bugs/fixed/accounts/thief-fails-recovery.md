# A thief who keeps changing keys makes recoveries fail

**Found by** a model that tested the operator's tools.

**Symptom.** 8 or 9 of 20 runs of `account recover` failed as `resources_exceeded` while the thief rotated between 1 and 32 keys.

**Cause.** Each removed full key is a cold key, and the limit came from a simulation on the earlier keys.

**Fix.** The suggested limit of a recovery includes the price of 32 removed keys, for every client and protocol version.

**Cost.** The sender needs 640 µs more available, which is not charged.

**Test.** `suggested_limit_of_a_recovery_covers_keys_that_a_thief_adds_meanwhile` failed without the fix.
