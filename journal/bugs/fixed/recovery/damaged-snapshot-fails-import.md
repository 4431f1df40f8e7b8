# A damaged snapshot above the last pack failed every import

**Found by** a model that tested restores, by reading. The test confirmed it.

**Symptom.** `blocks import --from-archive` failed at height 0, although the archive had an earlier snapshot and all packs.

**Cause.** Above the last pack, only the latest snapshot was tried.

**Fix.** After a missing or invalid part or manifest, the import warns and tries the next lower snapshot, and then the packs. A failed request still fails it, because a repetition can then restore more blocks.

**Cost.** None.

**Test.** `a_damaged_snapshot_above_the_last_pack_gives_way_to_an_earlier_one`. It was seen failing without the fix.
