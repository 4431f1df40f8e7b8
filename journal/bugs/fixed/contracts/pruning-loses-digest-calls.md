# A prize that was owed as a digest could not be paid once its block was pruned

**Found by** the developer who [added the digests](../../../decisions/protocol/owed-call-digests.md), by reading.

**Symptom.** The call stayed owed, but `GET /v1/calls/{id}` had no `proof`, so no retry could succeed.

**Cause.** The state holds only a hash, and pruning removed the only copy of the calls.

**Fix.** Before each pruning, a node without an archive copies the calls of every digest in its final state to a file, and removes that once they are paid. It needs no rule, so it
covers version 5. Under version 6 a settlement stores no digest at all: it fails, and its ticket stays pending. [A node that never had the block](digest-calls-missing-from-snapshots.md)
lacked the calls until a later fix.

Two designs were rejected on paper. Storing every call in the state lets a game [pass its limit without a bound](owed-calls-without-bound.md). Not pruning such a block lets one call that can never succeed keep all later history.

**Cost.** Such a node scans the owed calls at each checkpoint, and keeps up to 84 KB for each digest outside its `retention_bytes`.

**Test.** `call_of_a_digest_stays_payable_after_its_block_is_pruned`. It was seen failing without the copy.
