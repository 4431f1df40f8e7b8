# The first start of a live copy deleted its packs

**Found by** a model that tested the operator's tools of 0.5.0. In a copy of a running node's files, `packs` was older than `base`. The start deleted all 9 packs without a log line, and then failed.

**Cause.** Packs that ended before the log counted as the leftovers of a snapshot, and recovery deleted every pack that no list named.

**Fix.** Recovery reads each unlisted pack below the latest range and lists it: in the latest range if it reaches the log, and otherwise as a detached range. That also
covers a `detached` that is older or newer than `packs`.

**Cost.** A pack that a crash left during pruning is pruned a second time. A copy that lacks the pack with its checkpoint's block still does not start, but keeps its files.

**Test.** `a_copy_with_an_outdated_list_of_packs_keeps_every_pack`.
It failed without the fix, and the tester's script no longer shows the bug.

A first version also listed the pack that an interrupted merge leaves. It overlapped a detached range, so the two never joined. Recovery now deletes a pack whose first block is
listed; `a_pack_that_an_interrupted_merge_has_left_does_not_keep_ranges_apart` failed without that.
