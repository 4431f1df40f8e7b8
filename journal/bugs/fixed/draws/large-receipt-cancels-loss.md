# On a thin link, a large receipt costs its view, so the player draws again

Status: fixed. All but the last paragraph describes release 0.4.0.

**Found by** a tester of the guards. A coin flip whose losing path emitted 250 KB of events won 96 of 120 flips at
10 Mbit/s, as it did on release 0.3.0. At 50 Mbit/s no view was lost.

**Cause.** A receipt's size is known only after the draw. The leader's beacons waited behind the copies of its chunk, so the
voters took it for silent after about 120 ms. Only large transactions were sent in fragments.

**Failed attempts.** A request for an extension just before the chunk halved the lost views, and left 75 wins in 120 flips.
So did an announcement on the chunk's own channel, with 25 repeated draws in 40 flips. Each connection writes by itself, so
the copy for one peer can precede the message for another, and both can leave in one write.

**Partial fix.** Once a block has a draw, the leader announces each chunk with a receipt of 16 KiB, and sends it 10 ms later. Voters
extend the view by 16 µs for each byte, also if they have not entered it yet. A receipt above 64 KiB travels in fragments.

| Four producers at 10 Mbit/s | Wins and losses | Repeated draws |
|---|---|---|
| Before | 20, 10 | 20 |
| After, two runs | 26, 24 and 20, 30 | 1 and 0 |

[Smaller receipts count by their sum](small-receipts-cancel-loss.md), and [a chunk's arrival](announcement-prolongs-failover.md) shortens the extension.

**What remains.** A view lasts at most 4 s. In the simulator, 248 KB were drawn again among four producers at 1 Mbit/s, and
once among seven at 5 Mbit/s. Voters of release 0.3.0 drop the announcement. Receipts of
[up to 2 KiB](../node/ordinary-events-prolong-failover.md) are announced only [in a burst](burst-of-entries-cancels-loss.md).

**Cost.** The block is late instead, by about 0.3 s at 10 Mbit/s. A leader that fails between an announcement and its chunk is skipped up to 4 s later.

**Test.** `large_receipt_keeps_its_draw_on_a_thin_link` counts the streams of each draw.
`known_issue_large_receipt_keeps_its_draw_at_1_mbit` is expected to fail, and only if a small receipt keeps its draw there.

**Fix.** [No view ends because of its duration](../../../decisions/consensus/view-deadline.md). Every byte now keeps the leader alive. `large_receipt_on_a_thin_link_cancels_no_draw` is the test. [Datagrams at 1 Mbit/s](datagram-burst-silences-leader.md) remain.
