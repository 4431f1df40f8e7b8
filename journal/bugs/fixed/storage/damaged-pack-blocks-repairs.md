# A local pack that could not be repaired stopped the repair of all later ones

**Found by** a reviewer who truncated one pack of a `read_only` follower and zeroed the start of the next. Reads of
both still failed with 500 after 40 s, although the archive had both.

**Cause.** The node only ever tried the lowest damaged pack. To select the archived copy, it needs the id of that
pack's last block, from the pack itself or from the next one's first header. So the first repair needed the second.

**Fix.** After a failed repair the node tries the other damaged packs, and reports the first error if none succeeds.

**Cost.** Each retry reads every pack that cannot be repaired.

**Test.** `a_read_only_node_repairs_a_pack_after_a_failed_read`.
