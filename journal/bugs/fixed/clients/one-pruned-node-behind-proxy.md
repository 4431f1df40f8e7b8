# One follower behind a proxy ends the Python and C# clients' feeds

**Found by** a model that tested the clients. Behind a round-robin proxy with one restored follower, 3 of 6 clients got
`history_unavailable`, and an executed payment stayed unknown in every attempt.

**Cause.** A URL counted as exhausted after one error, and its socket was kept.

**Fix.** As in the TypeScript and Rust clients, a URL gets 32 attempts, each on a new connection. The previous connection stays open until its other
operations end.

**Test.** The conformance cases `test_feed_and_receipt_come_from_the_node_behind_a_proxy_that_has_them`, which failed for both clients without the fix, and
`test_feed_ends_if_every_node_behind_a_proxy_has_pruned_its_block`.

**Cost.** A block or state that no node has is reported after 32 handshakes for each URL.
