# A node that missed a protocol switch retried forever instead of exiting with code 3

**Found by** a tester of the operator's tools.

**Symptom.** A 0.2.0 follower that started after the switch to version 3 logged a protocol violation twice a second
for each peer.

**Cause.** One catch-up response held blocks from both sides of the switch. The old node could not decode the later
ones, so it never applied the block that announces the version.

**Fix.** A response ends at the last block of a protocol version.

**Cost.** One header read for each block served, and one more request at each switch.

**Test.** `wire::block_response_ends_before_a_new_protocol_version` in `crates/network`.
