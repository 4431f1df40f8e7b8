# On nodes of release 0.3.0, a topic feed skipped the events after a recovery

**Found by** a tester of the clients' fixes. The feed delivered 2 of the new branch's 15 events, and did not fail.

**Cause.** Those nodes advance an idle feed by height alone, so the client had no block to check after a reconnection,
or only one from before the fork.

**Fix.** The client keeps the slot of the connection's latest `status`. No block that the feed has passed can have a
later slot, and every block of a later recovery has one. After a reconnection it reads the last block that it has
passed, and fails with `branch_abandoned` if the slot is later.

**Cost.** On such a node, one `get_status` for a new feed, and one read at each reconnection.

**Test.** `sdk/typescript/tests/idle-feeds.test.ts`.
