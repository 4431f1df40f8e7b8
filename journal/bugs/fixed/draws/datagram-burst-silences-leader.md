# On a thin link, a burst of datagrams cancelled a loss

**Symptom.** In the simulation, four producers at 1 Mbit/s cancelled 3 losses and no win in 16 flips whose loss emits 240 KB.
With UDP blocked they cancelled none. With one distant producer it also happened at 3 Mbit/s: 5 to 11 losses in each of six runs.

**Cause.** Datagrams have no congestion control. A chunk for one peer fills the uplink's only queue for seconds, and the other peers get no byte.
After 3 s of that, a voter also replaced its idle TCP connection, and then took the leader for one that cannot report a hung disk.

| Attempt | Result |
|---|---|
| The recipients of one message get its shards in turn, and each status also takes TCP | No help for a peer that waits behind another peer's message |
| Batches of 8 shards instead of 32 | No change |
| A window or a pace that follows the measured delivery | Rejected on paper. To hold on 1 Mbit/s it must start below 40 KB, so the first large block across regions would wait for several round trips |
| Keepalives within the burst (chosen) | No cancelled draw in 12 runs at 2 and 3 Mbit/s, against 4 to 16 in each without them |

**Fix.** After as many bytes as the uplink is proven to carry in 200 ms, and 24 KiB while nothing is proven, every peer gets an empty shard. They pass through the same queue,
so the gaps hold however long it is, and nothing is delayed on a fast link. A queue that drops them is short, and lets the next status through.
Shards that arrive while heartbeats do not also keep the TCP connection open.

**Wrong guess.** Part of the first symptom was the simulation's. It reserved the recipient's downlink when a packet was sent, so one sender's queue held up all other senders.
With that corrected, the original test passes without keepalives too. Only the run with one distant producer shows the defect.

**Limits.** A peer that blocks UDP gets no keepalive, and a faulty producer can make them rarer with false acknowledgements. At 1 Mbit/s
[queues still cancel some draws](../../open/queues-outlast-a-view.md).

**Tests.** `large_receipt_for_a_distant_producer_cancels_no_draw`, `large_receipt_in_datagrams_cancels_no_draw`.
