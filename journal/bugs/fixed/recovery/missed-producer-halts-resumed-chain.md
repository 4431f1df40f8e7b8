# A producer that missed a recovery halted the resumed chain when it started

**Found by** a tester of recovery.

**Symptom.** Three of four producers resumed from a backup, and the fourth started later with its old disk. If the recovery
had undone a change of epoch, the three stopped with `has_diverged`, and the fourth kept serving abandoned blocks. If the
abandoned branch had higher views, as with a backup that is 3 minutes old, finality stopped for good, even with a new
network key. Release 0.3.0 does the same. No block was lost.

**Cause.** A producer ignored every branch of an ended epoch, so it kept offering its header. And it joined the mesh
before it had asked anyone. The mesh checks only producer keys, so the others took its abandoned finalization as their floor,
although no node of theirs had the block.

**Fix.** A seed's later branch of an ended epoch also supersedes a producer that has not been ready since its start, unless a
seed or a producer shares its branch. A producer whose last block is over 10 s old asks its seeds before it joins the mesh. It
stays outside while it is superseded. Staying outside after a refused network key [was undone](../consensus/refusing-seed-halts-chain.md).
[The mesh's check of the network key covers the other cases](../consensus/mesh-ignores-network-key.md).

**Failed attempt.** The first version stayed outside the mesh but served its blocks. Its first handshake ended before the
status publisher had subscribed, and no later event woke that task.

**Rejected.** Counting refusals against acceptances: a proxy in front of a stopped seed looks like a refusal. Counting only
seeds' acceptances: a producer whose only seed is the excluded machine would never return.

**Cost.** Such a start joins the mesh after one handshake with each seed, at most 2 s later.
A seed with a quorum of retired keys can delay a starting producer until that reaches an honest
seed or producer.

**Test.** `lost_disks::producer_of_an_undone_epoch_withholds_its_blocks_and_stops_no_other_producer`.
