# A snapshot lacked the calls that are owed as a digest

**Found by** the model that [kept them through pruning](pruning-loses-digest-calls.md).

**Symptom.** On a chain on which every node prunes, a prize of an immediate draw that is owed as a digest could not be retried once every node that had its block was replaced from a later snapshot.
A digest needs a debtor at its limit, and over 1 KiB of owed calls for one sender.

**Cause.** Neither a snapshot nor a peer passed the kept calls on. `blocks import` also pruned without keeping them, which was found by reading.

**Fix.** It needs no rule, so it covers version 5 and the digests that exist already.

- A snapshot in a file or an archive has further parts with the calls, which the digests in its state verify. Only such a manifest has a new format.
- A running node lists the digests whose calls it lacks, after a snapshot and at each checkpoint, and asks its archive and its peers for them by transaction. It is not ready until it has them or no reachable peer has.
  Peers get the manifest without those parts, so release 0.5.0 still installs their snapshots. This path also completes a node that 0.5.0 has installed.
- A node with an archive keeps the calls too, because a recovery can lose archived blocks.

**Rejected on paper.** A rule of version 6 that stores every call in the state would leave version 5 and its digests as they are, and lets a game [pass its limit](owed-calls-without-bound.md).
Parts alone would let one source that lacks a call drop it for good.

**Cost.** Every node that lacks some block scans the owed calls at each checkpoint. Release 0.5.0 cannot read a snapshot file of a state with digests. A digest does not commit to the error codes of the
first attempts, so those in `GET /v1/owed-calls` are the source's word. A snapshot omits a call that was paid during its download if the node has pruned that block.

**Test.** `call_of_a_digest_stays_payable_after_every_node_was_replaced_from_a_snapshot`, on processes. It was seen failing without the fix.
