# A feed that started after a later history page's `height` skipped events

**Found by** a tester of the clients: 8 of 42 events were in neither the history nor the feed.

**Cause.** Pages run backwards from the first request's head, but each reported the node's current height.

**Fix.** The cursor carries the first page's block, and every page reports its height.

**Cost.** Longer cursors. The fix [needs protocol version 4](long-cursor-fails-in-upgrade.md).

**Test.** `history_cursor_keeps_the_height_and_the_branch_of_the_first_page`.
