# Long, lossy links

Supersedes the choice of relays in `leader-pipeline.md`. [Coded chunks](coded-chunks.md) change the routes of large ones, and the repairs.

## Problem

Over three regions with round trips of 80, 120 and 160 ms, 0.1% loss, packets of 1,500 bytes and CUBIC, release 0.2.0 had a p99 of 1.6 to
2.1 s once warm, and of 5 s in the first 20 s. Earlier figures had depended on BBR and packets of 60,000 bytes.

A block of 2,000 transactions is 350 packets, so three receivers in ten lose one. The loss holds up that connection for a round trip, and
CUBIC then carries about 0.5 MB/s where the stream needs 1 MB/s.

The floor is about 800 ms. A quorum of 15 needs all three regions. The slowest ninths of the transactions travel 80 ms to the leader, wait up
to 500 ms for the seal, and then need 240 ms for the seal and two rounds of votes. That leaves 50 ms for all processing, so no detour and no
retransmission fits on the path of the last chunk.

## The two designs

**Tuned TCP** selects BBR for each socket, sends 1 MiB of padding on each new connection, and gives the votes connections of their own.
Commit 953d38c has it, behind `METERCHAIN_TRANSPORT`.

**Coded datagrams** send every message to a distant producer as encrypted Reed-Solomon shards over UDP.

Both ran on the same binary, with the leaders ordered by region and paced by their voters' reports: 21 producers and 8 followers
on separate 2-core virtual machines, whose traffic passes through tunnels on their own cores, at 4,000 a second. Each run lasted 21 to 25 s from the first
transaction. The columns are the players' regions, and the longest link joins the last two.

| Transport | Routes | p99, ms | p50, ms | Missed slots |
|---|---|---|---|---|
| Release 0.2.0, CUBIC | Any two relays | 4,990 / 4,801 / 5,179 | 936 / 962 / 958 | 6 |
| Plain TCP, CUBIC | Any two relays | 1,347 / 1,222 / 2,257 | 596 / 610 / 646 | 0 |
| Plain TCP, CUBIC | By region | 1,797 / 1,469 / 1,418 | 622 / 630 / 642 | 0 |
| Tuned TCP where BBR is refused | By region | 13,780 / 9,353 / 15,607 | 1,845 / 2,985 / 4,721 | 22 |
| BBR alone | By region | 895 / 946 / 968 | 564 / 573 / 596 | 0 |
| Tuned TCP, two runs | By region | 834 / 871 / 933; 832 / 868 / 965 | 537 / 548 / 576; 540 / 552 / 583 | 0 |
| Datagrams | Any two relays | 845 / 874 / 880 | 569 / 586 / 595 | 0 |
| **Datagrams** | **By region** | **815 / 851 / 854** | **534 / 546 / 560** | 0 |

Datagrams were kept. They are faster, most of all for the furthest players, and they need nothing from the kernel. Tuned TCP stands or falls with BBR,
which a stock distribution does not let an unprivileged process select. Without BBR the tuning was far worse than none. The likely cause, which was not isolated,
is that a connection without votes and heartbeats falls idle, so that CUBIC starts every turn from ten segments. BBR alone stayed, for peers that UDP does
not reach and for followers.

Of a burst of 20,000 a second both designs finalized 15,000, so something else was the limit. At that time the leaders still verified and encoded on their executing thread.

## Design of the datagrams

| Question | Choice | Rejected |
|---|---|---|
| What is coded | Each message on each long link, so votes, certificates and forwarded transactions gain as chunks do | Shards of a chunk through all producers, as in Turbine and RaptorCast. This was computed, not built: the median of 20 two-hop paths is up to 120 ms longer than the direct one, and every shard needs a proof against a corrupting relay |
| Who relays | Two producers near the leader, then one in each other region. By itself this gained 35 ms of p50 and about 25 ms of p99 | The leader sending to two producers in every region, which triples its upload while it executes |
| How regions are known | Each producer announces its near peers, and both ends must agree | Clustering the leader's own round trips, which confuses two regions at one distance |
| On a LAN | TCP, below a round trip of 20 ms | Datagrams everywhere, which cost packets and gain nothing |
| Keys | Derived from two secrets that cross the authenticated mesh | QUIC. It needs certificates, and its timers read the system's clock, which the simulation cannot control |
| A message that the code cannot repair | Sent again over TCP, and the receiver drops duplicates | Retransmitting shards, which is a second reliable protocol |
| Congestion, firewalls, small MTUs | One circuit breaker: any unrepaired loss moves the peer to TCP until a full-size probe passes | A window that halves and grows. Growing it needs probes twice a second, which alone would fill a slow link |

The round trip comes from the clock readings that producers already exchange. The links, the routes, the repair of chunks and the clock skew all use it.

A kernel with default limits gives a UDP socket 416 KiB. At 20,000 a second, one socket dropped 16 to 810 datagrams on each sampled producer, so the port now
gets sockets until their buffers add up to 4 MiB. That did not end the drops: on other machines, seven sampled producers dropped 0 to 1,972 in 30 s, and up to
50 messages each took TCP. Probably one peer's burst fills its socket, which only pacing would prevent. At 4,000 a second nothing is dropped.

## Followers

A follower that had taken a distant producer's vacancy never left it, because it moved only to a peer with a vacancy and the near producers were full.
It got the stream over a long TCP link, and so did its subtree. It now follows the referrals of a clearly nearer peer that is full.

A parent counts as silent after 130 ms instead of 250, so that the children of a frozen leader reach the block that fills its slot. This was checked in simulated time only.

## Result

One run each at commit 7fb7735, on another set of such machines, with the socket buffers of a default kernel.

| Case | p99 by region, ms |
|---|---|
| 4,000 a second for 30 s | 814 / 851 / 862 |
| The same over a WebSocket for each player, worst generator process | 813 / 848 / 849 |
| The regions merge into a LAN for 16 s and part again; the worst 2 s after either change | 823 / 870 / 866, as before it |
| Every second node runs release 0.2.0 | 1,126 / 1,025 / 1,238, and no missed slot |
| 20,000 a second for 30 s, with resends | Over 11,000. The chain finalizes 15,600 a second, and some transactions expire. In a repeat, leaders name the quorum's replay as the limit of nearly every full block |
| 240 followers, nine nodes on each machine, 1,500 a second | 2,496 / 2,881 / 3,011. None of the 232 added followers has a distant parent. The machines are shared, so this says little about the routes' latency |

## Limits

- Two routes of two hops fail more often than two relays. With 6 of 21 producers dropping chunks on purpose, about a quarter of a region's chunks would need a
  repair from the leader, against a tenth before. This is computed.
- If UDP is blocked everywhere at once under load, the messages in flight wait about 400 ms for their fallback. In the simulation that costs one slot.
- A follower in a region without a producer still gets its blocks over TCP.
