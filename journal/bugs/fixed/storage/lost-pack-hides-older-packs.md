# One lost or damaged archived pack hid all older ones

**Found by** a tester of histories and exports. A new follower answered `archive_unavailable` for intact packs.

**Cause.** Packs were linked only by parent ids. A damaged first pack also left the archive's start unknown, so
that nothing was linked in the background.

**Fix.** Below a gap, a pack is linked if its last block has a valid certificate and this chain's `seeds_hash`.
The certificate alone would accept an unmarked abandoned branch. The hash comes from the node's own 172,800
seeds, or from an archived snapshot within that many blocks above the gap. The gap keeps counting as an error.

**Cost.** Without such seeds the older packs stay unavailable. So does the pack directly below a gap if its last
block has no certificate of its own.

**Test.** `a_lost_or_damaged_pack_hides_no_other`, `an_unmarked_abandoned_pack_below_a_gap_is_not_served`,
`an_archived_snapshot_links_a_gap_that_is_older_than_the_local_seeds`.
