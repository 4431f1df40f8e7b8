# The figures of releases 0.1.0 to 0.3.0

The manual had these until 0.5.0. Those of large states, slow nodes and 1,000 machines have not been measured since.

## Method

The figures are those of release 0.3.0. Unless a row says otherwise, 21 producers and 8 followers run on separate 2-core virtual machines (AMD EPYC, 2 to 3 ms apart), with default
settings, packets of 1,500 bytes and CUBIC. Each of 60,000 players has a WebSocket to a follower. Eight generators offer the load together:

    meterchain bench --devnet D --rate 4000 --duration 30 --targets followers --connections 7500 --feeds --share 1/8

`devnet generate --hosts …` writes `D`. Latency runs from the scheduled send until the client sees finality, with no warm-up. **Most figures are
one run of 30 to 120 s**, and a range then spans its generators. State roots matched in every run, and no transaction was lost except where stated.
The hosts are shared, so one machine's speed varies up to twofold, and their virtual network costs processor time for every packet.
[The journal](measurements-on-real-networks.md) has the commits.

## Latency

A 500 ms slot puts the floor at 250 ms for p50 and 495 ms for p99.

| At 4,000 a second | Milliseconds |
|---|---|
| p50; p99 (four runs) | 302–324; 545–590 |
| p99 of light players in the `greedy` workload, where most abusive transactions expire | 551 |
| p99 in the slowest of three regions, with round trips of 80, 120 and 160 ms and 0.1% loss (two runs) | 851–854 |
| The worst 2 s while a local network turns into those regions and back | 870 |
| p99 with seven disks that take 100 ms per sync (two runs) | 1,130–1,360 |
| The slowest transaction when the leader is killed or frozen in mid-slot (three runs) | 606–1,090 |
| p99 of a feed's delivery, after the generator first hears of the block | 11–30 |

Antelope Spring 1.2.2, with token transfers on 7 producers and one 16-core machine, had a p50 of 1,440 ms and a p99 of 2,080 ms. It was not
run on these machines.

## Capacity

| `arcade` offered per second | Result |
|---|---|
| 20,000 for 30 s | p99 766–907 ms in the best run, and several seconds in the worst |
| The same across the three regions | 18,900 a second become final. p99 is over 7 s, and about 1% expire |
| 33,000, with 7 producers and 4 followers on two dedicated cores each, over HTTP (three runs) | p99 927 ms (877–955) |

| Processor time | µs |
|---|---|
| A producer's, per transaction, on those dedicated cores at 4,000 a second (three runs) | 64 (63–66) |
| The same at 33,000 a second | 45 (43–45) |
| A follower's, per action of its own players, over its replay (`scripts/measure-players`, three machines) | 47 (43–60) |

## Slow nodes and followers

| | Result |
|---|---|
| A follower at 0.4 of a core and a producer at 0.6, with battles of up to 450 rounds | Within one block. After an outage of 20 s they catch up in 27 s and 12 s |
| Catch-up on 2 cores, transfers per second (`scripts/measure-catch-up`, 600,000 transfers, three runs; Spring: 11,200) | 93,000 (90,500–95,600) |
| The same on 8 cores (Spring: 16,400) | 177,100 (176,700–181,500) |
| Memory of an idle follower with 2,000 accounts | 46 MiB |
| Memory per socket with a feed; with TLS | 6.5 KiB; 13 KiB |

## Large state

`devnet backfill --accounts 1000000 --items 1000000000` builds this chain in about 13 minutes. Four producers and one follower ran it on 2-core
machines with 8 GiB, and disks capped at 3,000 operations and 125 MiB a second. The load came over HTTP.

| | Result |
|---|---|
| p99 at 4,000 a second | 551 ms |
| Peak memory; disk per row | 743 MiB; 10 bytes |
| Other players' p99 beside 500, and 1,500, calls a second that mint for uniformly chosen accounts | 672 ms; 1,167 ms |
| 100,000 new rows a second for 90 s | p50 1.3 s, and 8% of the transactions expire |
| The same with 150 million rows, in the first minute; afterwards (two runs) | p99 4.1–4.9 s; 650–750 ms |

Packed history takes 109 bytes per `arcade` transaction, indexes included. Each sponsor or topic adds 8.

## Measured only on earlier releases

| | Result | Release |
|---|---|---|
| p99 with six slow, frozen, distant or mistimed producers | 562–614 ms | 0.2.0 |
| After a partition with 50,000 pending, until all are final | About 4 s | 0.2.0 |
| At 350 million rows: snapshot sync under load; restart with a cold page cache; peak memory | 2 million rows a second; 6 s; 1.35 GiB | 0.2.0 |
| Capacity of 21 producers on 8 cores, with batches sent to producers | 50,000 a second | 0.1.0 |
| First finality to applied on 1,000 machines, p99 (`meterchain lag`) | 223 ms (217–240) | 0.1.0 |
| Bytes that a producer sends at 4,000 a second | 1.8 MB/s | 0.1.0 |
| Highest over lowest producer's median bill for a battle, on equal processors | 1.10–1.11 | 0.1.0 |
| One hour at 4,000 a second | Nothing lost; p99 steady at 545–549 ms | 0.1.0 |

![Follower lag against node count](../../docs/images/follower-lag.png)
