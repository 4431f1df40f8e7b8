# A halted network could not be recovered from a snapshot on one node

**Found by** a tester of recoveries. The other producers stayed at height 0, because the restored one declined
their requests for a snapshot.

**Cause.** A snapshot proves its transaction ids by the headers of the preceding five minutes. An import
discarded those, and a halted chain supplies no new ones.

**Fix.** The import keeps them in `history/ancestors`. An export uses those that parent ids link to its block.

**Cost.** A file of about 40 MB at 4,000 transactions a second. Earlier releases ignore it.

**Test.** `a_node_passes_on_a_snapshot_while_the_chain_is_halted`, and
`restored_node_serves_identical_snapshots_at_every_height`, which had expected the refusal.
