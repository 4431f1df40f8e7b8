# Latency and capacity of the 21-producer network

> The first tuning of 21 producers. Its figures are **superseded** by [as-deployed-measurements](as-deployed-measurements.md).

All runs use 21 separate 2-core virtual machines and the `arcade` workload. They are single runs of 11
to 30 s unless stated, made to choose the next step; `docs/reference/performance.md` has the repeated ones.

## Where the baseline stood

It already met the main target at 4,000 a second (p50 321 ms, p99 568 ms), because streaming was in
the first design. It used 77 µs of CPU per transaction at 12,000 a second, and its goodput stopped at
15,500. The profile: 28 µs on the replay thread, 16 in signatures, 8 in the state root, 7 in network
and HTTP, 3 in checkpoints. The signature, engine, state and leader work have their own entries.

## Chunk relay against direct broadcast

Two builds that differ only in the relay commit, at 20,000 a second:

| Leader sends each large chunk to | Goodput | p50 / p99 ms | CPU per node |
|---|---|---|---|
| All 20 peers | 17,700 | 1,492 / 7,723 | 79–92% of a core |
| 2 relays, each of which sends it to all | 19,400 | 472 / 1,216 | 86–101% |

Both paths remain, chosen by chunk size, so the small last chunks of a slot take no extra hop.
Two full relays double what each node receives. Giving each relay half of the peers would not, but
then one slow relay forces ten nodes to fetch the whole block. If both relays of a chunk are faulty,
everyone fetches the block, which costs about 200 ms; repair of single chunks is not built.

## The allocator caused the spikes of throttled producers

With one producer dead, five at half a core and a flood, most seconds had a p99 near 590 ms and a few
had 2 s. We first suspected the flood. The profile showed page zeroing in every thread: mimalloc
returns all free memory every 4 s, and a virtual machine faults it back in slowly.

| Same binary | p99 ms | Slowest ms |
|---|---|---|
| Default purging | 1,551; 701 | 2,884; 908 |
| No purging, 1 worker thread | 644 | 1,010 |
| No purging, 2 worker threads | not recorded | 916 |

Never purging would keep a startup peak for ever, so the node purges only when it is idle. Checkpoints
got a random interval in the same commit, since producers that start together otherwise all write at
the same moment. That part was not measured by itself.

The flood did matter too: throttled senders of overflowing transactions still had a tenth of the block
budget, which was 2,400 cheap transactions a second. They now have a hundredth.

## Step pacing, verifying ahead, overlapped roots

These three went in together, along with the allocator change and cheaper state reads, so their
separate gains are unknown.

| | Before | After |
|---|---|---|
| 4,000 a second, p50 / p99 ms | 321 / 576 | 311 / 561 |
| 20,000 a second, p50 / p99 ms | 472 / 1,216 | 386 / 661 |
| Goodput at 26,000 offered | 21,700 | 25,000 |

We expected fewer chunks to cut CPU at 4,000 a second by a third. It fell from 28–31% of a core to
25–26%. The replay thread is bound by cache misses, not by wake-ups.

## One worker thread on two cores: rejected

The stages already overlap, so the pool looked like pure overhead. It made no difference at 4,000 a
second (p99 564 against 561 ms), but at 20,000 the p99 rose from 661 to 1,011 ms and goodput fell from
25,000 to 22,400: the state root at the seal needs both cores.

## Failover timeout

Even-numbered producers 150 ms behind and odd-numbered ones 150 ms ahead, 42 s each:

| `leader_ms` | Missed slots | p99 ms | Slowest ms |
|---|---|---|---|
| 650 | 0 | 841 | 1,008 |
| 750 | 0 | 842 | 932 |
| 850 | 0 | 841 | 912 |

A leader seals after at most 600 ms whatever its clock says, which is why 650 loses no slot. The
default stays 850. After any timeout from 650 to about 900 ms, the next leader seals at the same slot
boundary, so a shorter one would speed up no transaction, and 850 leaves room for a 160 ms round trip.

## Forwarding by credit

`forwarding.md` compares it with pushing everything to each leader.

## Hashing during the slot

Minting 35,000 rows a second into a state of up to ten million missed 196 slots in 290 s, because
hashing inserts came after the deadline. The leader now hashes whenever about 50 ms of that work has
accumulated. The same load then missed 132 slots, but that run also had half the block budget and other
changes, so the gain of this one is not established. The machines are saturated either way: a
quarter of their time is compaction in the embedded store, which writes over 100 MB/s. A new row costs
about ten times its fuel at that size. Pricing inserts apart from updates is the next step.

## Eight cores

At 40,000 a second and above, serial execution is leader-bound: about 150 ms of each slot goes to the
last chunk, the root and the handover, and the remaining time holds 19,000 transactions. The first
optimistic executor left the leader half idle, yet gave the same 38,000 a second: on three machines whose
hosts took away many of their cycles, it fell seconds behind, and serial execution did not.
`leader-throughput.md` continues from there.

## Three regions: missing connections

With round trips of 80, 120 and 160 ms, the first run had a p99 of 940 ms and no block request. Its
delay was added to connections that had already carried traffic. Every later run started the nodes under
the delay, on other machines, and about half of the nodes requested 10 to 20% of the blocks.

| Variant | p99 ms |
|---|---|
| `ae5ec18`, 120 s | 1,766; 1,509 |
| The same with a 4 MiB initial receive buffer and no slow start after idle, 40 s | 2,252; 2,010; 1,840 |
| Fetch after 400 ms instead of 150, on fresh machines, 40 s | 2,462 |
| `b0b4fab`, 35 s | 2,322 |
| `baseline`, on the fresh machines, 35 s | 22,853 |

Neither guess helped. A third guess, BBR's small congestion window, was wrong too. Logging each chunk's
arrival on every node showed that no chunk was late: some nodes received nothing at all from some
leaders, only the relayed chunks. Those pairs had never connected.

Commonware reserves a peer while it dials it, and refuses that peer's own connection meanwhile. A dial
takes two round trips, and our short cooldown starts the next one 200 to 400 ms after the previous start.
Above about 100 ms, both sides were therefore always dialling. The first run escaped because its
connections were opened before the delay. The simulation missed it because its normal delays are shorter,
and because it heals all faults before it requires progress.

| Option | Result |
|---|---|
| A cooldown of several seconds | Not built. It slows every reconnection and only makes collisions rarer |
| Only the lower key dials | Not built. It fails when that side lacks the address, as after adding a producer |
| The higher key dials during one second in three | p99 960 ms and no missed slot in 60 s, against 1,878 and 3,146 ms with 7 and 15 missed slots in 50 s on the same machines |

Little is left to gain. A transaction that is sent to the farthest region and just misses a seal takes 60 ms to
its node, 80 to the leader, one slot, about 280 for the seal and two rounds of votes, and 60 back: 980 ms.
