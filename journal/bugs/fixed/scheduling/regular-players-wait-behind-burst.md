# At a follower, regular players waited behind the whole burst of other accounts

A reviewing tester measured 10 s for players who had made 1,000 calls earlier, and 1.5 s for new ones.

**Cause.** The follower's fair order lasted as long as its uplink, and never lowered a sender's usage. It also kept an entry for every sender.

**Fix.** The follower resets the usage every four blocks. The two groups then waited 0.9 and 1.9 s.

**Cost.** A follower with a backlog sorts it again every four blocks.

**Test.** `regular_sender_waits_behind_a_burst_unless_its_usage_is_reset` covers the order with and without a reset. Only the tester's run covered the forwarder's call of it.
