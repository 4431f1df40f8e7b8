# During the upgrade from 0.3.0, paged histories and totals failed behind a proxy

**Found by** a tester of the fixes for wrong answers: 5 of 9 runs of `account history --totals` failed. No
release had this bug.

**Cause.** An upgraded follower gave a cursor that names a block, and the next page went to a follower of
release 0.3.0, which refused it. Event ids had the same fault.

**Fix.** A node gives such cursors and ids only from protocol version 4, which release 0.3.0 cannot follow, or
to a request that has one. A fallback in the clients would not have helped the released ones.

**Cost.** Until version 4 is active, cursors and `Last-Event-ID` do not detect a recovery, and a later page has
its own `height`. `after` works on every version.

**Test.** `event_ids_and_cursors_suit_release_0_3_while_it_can_follow_the_chain`.

**Removed in 0.5.0,** with its tests: a network upgrades through 0.4.0, so no older node is beside this release.
