# A feed that begins during a node's failure skips blocks

**Found by** a model that tested the clients. Of 100 Python feeds that began on a socket to a frozen follower, 69 missed a transfer that the same
client sent afterwards. C# did too. The new test showed it in TypeScript as well.

**Cause.** A feed without a start began at the next block of whichever node answered first, however late that was.

**Fix.** Every client reads the head first, and measures how long that takes. Beyond half a slot it counts back by that time and one more slot, because
a transaction runs at most one slot after its block's time. It skips blocks of earlier slots, so a halt of the chain brings no old ones, and
blocks that the client had seen. Starting after the last seen block instead would replay hours for an idle client.

The first version counted one height for each slot, and a tester showed that it then failed after a halt and a recovery from a snapshot. The
latest headers now give the first height. `test_feed_that_begins_in_a_halt_needs_no_earlier_block` failed for all three clients before that.

**Test.** The conformance case `test_feed_that_begins_in_an_outage_has_the_blocks_since_then`. It failed for all three clients without the fix.

**Cost.** One round trip at the start of such a feed in Python and C#. After a delay, a feed can have blocks of up to 2 s before its start.
