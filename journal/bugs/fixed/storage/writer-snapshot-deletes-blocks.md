# An archive writer deleted unarchived blocks when it installed a peer's snapshot

**Found by** a tester of the operator's tools. A writer that had started empty was paused during an outage of
the archive. It resumed from a snapshot, and no node had its blocks any more.

**Cause.** The snapshot policy was computed once, from the height at the start. The history store deleted
whatever it was told to.

**Fix.** The store refuses a snapshot until it has compared every local block with the archive, in both archive
modes. The network layer asks the node before each download, and replays blocks if the node declines. Rejecting
the manifest instead would have blamed the peer.

**Cost.** A stale `read_only` node downloads its whole local history once before it takes a snapshot.

**Test.** `a_snapshot_deletes_no_block_that_the_archive_lacks`.
