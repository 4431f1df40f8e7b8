# A feed that was resumed after a recovery silently skipped the new branch's blocks

**Found by** a tester of history and exports. The chain had the payments 1, 3, 4, 5 and 6, and a stream with
`Last-Event-ID` gave 1, 2 and 6 without an error.

**Cause.** A position was a height, and `chain resume` reuses heights. History cursors had the same fault.

**Fix.** A position is a block's `HEIGHT-SLOT-ID`: the stream's event id, `after` on streams and sockets, and
the end of a history cursor. A node that lacks the block answers `branch_abandoned`. With only a height and an
id it could say so only on reaching that height, which takes as long as the lost period. The slot lets it answer
at its first new block. A stale node answers `not_ready`, since its own branch can be the abandoned one.

**Cost.** From protocol version 4, an event id is not a number. [Before
that](../api/long-cursor-fails-in-upgrade.md), only `after` protects a client. Resuming at a block that is not
cached reads one header. A client that resumes with `from_height` is not protected.

**Test.** `feed_resumes_only_after_a_block_of_the_live_branch`, `positions_name_the_last_sent_or_skipped_block`,
`history_cursor_keeps_the_height_and_the_branch_of_the_first_page`.
