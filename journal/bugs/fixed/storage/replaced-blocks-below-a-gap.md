# Replaced blocks below a gap stayed readable

**Found by** a model that checked the tests which were changed when [a history became a set of ranges](../../../decisions/storage/history-as-ranges.md).

**Symptom.** A node whose final blocks a recovery of release 0.4.0 or earlier had replaced, and which then installed a snapshot of the live branch, served its own blocks below the gap.

**Cause.** A range was served unless something contradicted it. The snapshot's seeds did so only for a day, and not at all after a recovery of 0.1.0 or 0.2.0, which repeated the lost seeds.

**Fix.** Those releases cannot run protocol version 5, so a range that ends with such a block needs no proof. An earlier one is now withheld from clients and peers until its last block is proven: by the snapshot's
headers, from version 3 on by its seeds, by the next block, or by a peer, an archive or an imported file. The file `proven-ids` keeps the result. A snapshot's headers also exclude the blocks that they contradict, in any version.

Without any proof, a genuine range and a replaced one give a node the same inputs. Deleting or renaming it would repeat the [loss that ranges fixed](snapshot-hides-own-blocks.md). So it stays on disk, is archived, and
is exported on the admin address, and the operator's import of that file is the proof.

**Cost.** Before protocol version 5, a node whose gap exceeds a day, and whose last block below it no peer has, serves those blocks only after that import.

**Not covered.** [Volume snapshots beyond the fault bound](../../limits/volume-snapshots-replace-blocks.md) replace blocks of any version with the same seeds. That is no recovery and breaks P1 first. It is detected within the snapshot's 600 slots, or when the gap closes.

**Tests.** `snapshot_of_a_branch_with_the_same_seeds_hides_the_earlier_blocks`, whose predecessor was an expected failure, `blocks_without_incarnations_are_withheld_until_their_branch_is_proven`, and
`blocks_of_an_unproven_branch_are_served_once_a_peer_has_the_last_one` on processes, which was seen failing without the fix.
