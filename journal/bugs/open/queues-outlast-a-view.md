# After a link has fallen to 1 Mbit/s, the queues of the first large block can cancel a later draw

Status: open. The link has a hundredth of the minimum hardware's bandwidth. A link that is as slow when it is probed no longer shows the bug.

**Symptom.** In the simulation, four producers of which one is distant fall to 1 Mbit/s after their start, and flips whose loss emits 240 KB follow. One of eight runs
cancelled a loss and two wins.

**Cause.** Datagrams enter the uplink unpaced, so such a block occupies links for longer than its view. Two effects were seen:

- A producer whose uplink still has that queue does not know that its votes are late. It executes and streams a block for a view that the others have already decided to skip.
- A voter whose downlink still has it sees the next leader as silent.

Neither followed from the outcome of the draw that it cancelled.

**Tried.** Each row sums seeds 1 to 8, with 128 flips, on links that are slow from the start. Only E was kept.

| Change | Cancelled losses; wins | Seeds that fail |
|---|---|---|
| None | 14; 12 | 6 |
| A: a leader's silence counts only after a quorum has been reachable for a slot | 5; 11 | 5 |
| B: a leader executes only after a quorum has answered its announcement, and voters that will skip it do not answer | 7; 3 | 4 |
| A and B | 2; 2 | 3 |
| C: no datagrams at all | 0; 0 | 0 |
| D: a message that is larger than what the uplink has lately carried in 200 ms takes TCP | Not counted | At least 2 did not recover within 90 s |
| **E: a probe fails if its shards arrive over 4 ms apart, so the path stays on TCP** | **0; 0** | **0** |
| E at 2.8 Mbit/s, where most probes pass | 0; 0 | 0 |
| E, if the links slow down after their probes | 1; 2 | 1 |

A delays every failover that follows a pause, and B every block by a round trip. C showed that congestion control is the cure, but packet loss then doubles the latency between regions.
Under D, a distant voter got the same chunk three times, probably because the seal overtook it as a datagram and caused repairs. D could also keep a fast link on TCP for good, since only datagrams prove a rate.

E first sent each shard of a probe by itself, and its rows are from that version. That changed every simulation's random draws, and two fault tests with little margin failed. The emulated links now space a batch's datagrams instead, as real ones do.

Pacing was tried later: large messages left at four times the rate that the last second had proven, at least 1 Mbit/s, with a burst of 200 ms. 2 of 24 seeds still cancelled a draw after the fall, against about one in eight
without it, so it was not kept. Why those two failed was not traced.

**Traced causes.** The first burst is not the whole cause. In a later run, 5 of 40 seeds cancelled 7 losses and no win, each 40 to 90 s after the fall. A loss's block spends seconds on the links, so it is more exposed to these faults than a win's.

| Defect | Attempted fix |
|---|---|
| A near peer becomes distant by the queue, and then gets up to 490 KB of datagrams, on the strength of a probe from before the fall | F: a peer that becomes distant needs a new probe |
| A voter that lacked the block asked its leader for it five times in 4 s, and the leader's uplink then had a queue of 11 s | G: a peer is asked again only if a message of it has arrived in the last 2 s |
| The mesh's library sends a ping every 2 s, and stops reading for up to 1 s if two arrive within a second. After a queue of 6 s, all three voters read nothing of the last leader for 0.7 s although it was sending | H: the receiver drops a ping unless it follows another. Another interval is no option beside 0.5.0, which keeps its own |

| Changes | Seeds that cancel a draw | Other tests |
|---|---|---|
| F and G | 1 of 60 | Not run |
| F, G and H | **0 of 260** | F raises the p99 of `two_thin_uplinks_of_seven_keep_…` from 507 to 1,359 ms: the thin producers get their turns back. Why was not traced |
| G, H, and instead of F only messages of over 24 KiB take TCP | The test of 40 seeds failed, on a later commit. Its message was lost | All other simulations pass, with the change below |

With H, `competing_blocks_of_one_height_share_transactions_with_50000_pending` reaches 28 of its 32 fork switches, probably because the reader's pause had prolonged each partition. It passes with 26 partitions instead of 20.

None of this is in the code. The commit "Try to keep a thin link's queues from outlasting their view" has F, G and H with a test for each, and the next one reverts it. The next step is to trace F's effect on thin uplinks.
H should matter on any link whose packets are held for over a second, which was not measured.

**At 3 Mbit/s.** `large_receipt_for_a_distant_producer_cancels_no_draw` passes only with its present order of tasks. With one more task in each node that does nothing, it cancelled one loss, on links that were that slow from the start.
That run was not traced. The commit "Try to keep the disk's queue full in a drop" adds such a task.

**Why pacing is no fix.** Pacing needs a rate. A sender that has measured a fast link cannot know that it has slowed down until a burst is late, and a slow start for each burst would cost every block several round trips.
A shaper that lets 3 KB pass at once would hide from the probe in the same way; that was not run. After the first late burst, the probes fail and the path stays on TCP.
[The guarantee](../../../docs/reference/guarantees.md#what-a-draw-withstands) assumes that no queue holds packets for over 0.3 s. A deferred draw does not depend on that.

**Test.** `known_issue_first_large_receipt_after_a_fall_to_1_mbit_cancels_no_draw`. After an unrelated change none of its 40 seeds failed, while one of 33 others did. It therefore tries up to 200.
