# A snapshot lacks the calls that are owed as a digest

**Found by** the model that [kept them through pruning](../fixed/contracts/pruning-loses-digest-calls.md).

**Symptom.** On a chain without an archive on which every node prunes, a prize of an immediate draw that is owed as a digest cannot be retried once every node that had its block has been replaced from a later snapshot.
A digest needs a debtor at its limit, and over 1 KiB of owed calls for one sender.

**Cause.** Neither a snapshot nor a peer passes the kept calls on.

**Attempts.** None was built. The calls must be stored somewhere, and a rule must decide before the draw, so a bounded state has to stop draws or hold a digest.
A snapshot could carry the calls as a further part, which the digest verifies.

**Test.** `known_issue_node_that_never_had_the_block_of_a_digest_cannot_prove_its_calls`.
