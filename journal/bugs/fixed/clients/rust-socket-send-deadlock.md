# The Rust client's socket deadlocked on a send

**Found by** a developer who measured stalls under load; a tester of the clients confirmed the mechanism.

**Symptom.** After a follower was paused for 7 s under 6 MB/s of transactions, the connection stopped in both
directions for good.

**Cause.** The client waited for its write without reading, and the node waited for its own write without reading.

**Fix.** A send reads while it waits, and keeps those messages for `receive_message`. It fails after 20 s, which
also bounds what it keeps.

**Cost.** None.

**Test.** `socket::send_completes_while_the_node_waits_to_write` and `socket::send_fails_if_the_node_reads_nothing`
in `crates/client`.
