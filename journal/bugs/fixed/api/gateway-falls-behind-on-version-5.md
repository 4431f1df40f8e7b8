# A gateway on version 5 falls behind over a long link

**Found by** a model that reviewed the [fix for forged transactions](gateway-serves-forged-transaction.md), before its release. With a follower of 0.5.0 at 0.3 s of round trip, the head stopped and the gateway banned that follower.
With a new follower at 0.6 s, the lag grew without bound. One address's 48 streams of earlier blocks also put it 37 blocks behind.

**Cause.** The link's loop waited for two requests for each block: the whole body, which also queued behind clients' replies, and the operator's keys, whose failure closed the session.

**Fix.** On version 5 the gateway selects every entry, so bodies arrive unasked. It requests missing keys beside the loop, and asks its other followers if they are old when a recovery arrives.

**Cost.** The API handles whole blocks on version 5: about 7 ms more latency than with the requests at 4,000 transactions a second, and a fuller block cache.

**Test.** `new_blocks_of_protocol_5_wait_for_no_reply_of_a_follower_that_omits_the_operator_keys`, seen failing without the fix.
