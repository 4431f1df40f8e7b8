# A burst of small receipts or of large calls cancels a loss on links of 100 Mbit/s

Status: fixed. All but the last paragraph describes release 0.4.0.

**Found by** a tester of draws. A player sent a coin flip and either hundreds of calls that emit 1,900 bytes after a loss, or calls
of 30 KB that overflow after a win, and so are left out of the block. Release 0.3.0 has no protection either.

**Cause.** Only [a receipt's bytes beyond 2 KiB](../node/ordinary-events-prolong-failover.md) were announced. The beacons waited behind
bytes that existed only after a loss, so the view was lost and the flip drew again.

**Partial fix.** After a block's first draw, the leader also announces every 96 KiB of entries beyond twice the median size of the
last nine blocks. A steady load causes no announcement. These are the tester's scripts with four producers, on a busy machine:

| Calls after the flip | Before: wins, losses | Counting only receipts | Counting entries (chosen) |
|---|---|---|---|
| 300 receipts, 50 Mbit/s | 59, 21 | 154, 126 | 43, 37 |
| 900 receipts, 100 Mbit/s | 62, 18 | 125, 95 | 42, 28 |
| 30 large calls, 50 Mbit/s | 56, 24 | Not run | 76, 84 |
| 60 large calls, 100 Mbit/s | 90, 60, by the tester | Not run | 33, 27 |

With 3,000 draws a second that emit 600 bytes, eight failovers took at most 0.22 s, and five took at most 0.20 s beside release
0.3.0. At 15,000 calls a second they took about 0.4 s, as before.

**What remains.** With small receipts, the player still won 364 of 650 flips, and the cause of that was not found. A burst of under
96 KiB is not announced, which matters below about 50 Mbit/s. Nor is one within twice the median, which a player can raise with a
steady load.

**Cost.** In up to five blocks after the load has more than doubled, each announcement delays the stream by 10 ms, and a leader
that fails around one is [skipped late](request-prolongs-failover.md). In tenfold bursts of draws, a tester measured 1.4 to 2.3 s for 4 of 14
failovers, against at most 0.3 s before.

**Test.** `burst_of_ordinary_receipts_keeps_its_draws_at_50_mbit` and `usual_block_size_follows_only_a_majority_of_the_latest_blocks`.
No test has the rejected calls. `known_issue_small_burst_of_ordinary_receipts_keeps_its_draws_at_3_mbit` is expected to fail.

**Fix.** [No view ends because of its duration](../../../decisions/consensus/view-deadline.md). The announcements are gone. The unexplained 56% came from the player's own calls, which raised the median block size. `burst_of_later_calls_on_a_thin_link_cancels_no_draw` is the test.
