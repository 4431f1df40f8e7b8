# The fetch of a large block restarted forever

**Found by** a model that reviewed the design, and shown by one that tested consensus on shaped links.

**Symptom.** At 100 Mbit/s, a producer that lacked a notarized block of over 20 MB requested it twice a second, and the quorum stayed halted. Each peer grew by 550 MiB.

**Cause.** Parts postponed the next request by at most 600 ms, and a request emptied that peer's download. The peer queued another whole copy each time.

**Fix.** A download survives further requests. A peer whose parts are arriving is not asked again, and no other peer is asked while they arrive at 10 MB a second. A peer serves at that rate on average.
The same run resumed after 8.7 s, the restart included.

**Cost.** A faulty source that sends 64 MiB of garbage at that rate delays the next request by 7 s instead of 0.6 s. On a slower link, several copies still share it.

**Test.** `block_sync::tests::largest_block_takes_one_copy_at_100_mbit` and `slow_download_completes_while_other_peers_are_asked_too`. Both failed with the fix disabled.
