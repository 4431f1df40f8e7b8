# One player's large receipts made a failed leader stop the chain for 4 s

**Found by** a tester of draws. One account sent 10 draws a second that emit 243 KB, on unlimited links. When the leader was
paused or killed, another player's call took 3.8 s, against 0.2 s on release 0.3.0.

**Cause.** A regression of [b9f98ff](large-receipt-cancels-loss.md). An announcement extended its view by the time that a
thin link needs, and ended the check of the beacons, even after the chunk had arrived.

**Fix.** The announcement names its chunk. Once that has arrived, a voter allows three times the measured transfer time for the
other copies. It checks the beacons again from the first one that follows the chunk without a delay. Of the script's
twelve calls, ten then took 0.15 to 0.24 s, and the others 1.2 and 2.7 s.

**Cost.** [A leader that fails before that beacon](request-prolongs-failover.md) is still skipped late.

**Test.** `arrival_of_the_announced_chunks_shortens_the_extension_by_their_speed` and
`prompt_beacon_after_the_announced_chunks_restores_the_age_limit`.
