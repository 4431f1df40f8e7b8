# Where the time goes on 21 eight-core producers in four regions

**Question.** At 40,000 transactions a second over four regions, which phase of a block takes the time, and are the machines
busy or waiting? And does the rule that ends a view only on silence change the latency there, with and without a lost region?
One machine cannot answer this: the producers alone have 168 cores, and sharing 32 would make processor time the bottleneck.

## Method

21 producers with 8 cores (6, 5, 5 and 5 in eu, east, west and asia, in leader order), and in each region two 4-core followers and
one 4-core generator. They are virtual machines on shared AMD EPYC hosts, whose network runs through tunnels on the machines' own cores.
Packets have 1,500 bytes and 0.05% loss each way. Round trips are 80 (eu–east), 140 (eu–west), 220 (eu–asia), 65 (east–west),
160 (east–asia) and 110 ms (west–asia). Settings are the defaults, with debug logs, and the chain has a million accounts.

    meterchain bench --devnet D --rate 40000 --duration 150 --share 1/4 --targets f0 f1 --connections 4000 --lifetime 30
    scripts/measure-phases report NODE_DIRECTORIES --start … --end …

Phases compare the clocks of different machines, which agree only within tens of milliseconds.

## The limit

With no processor time at all, a transaction waits for the seal (0 to 500 ms), travels to the leader, and then needs the seal's way to the
voters and two rounds of 15 votes. Computed from the round trips for every pair of leader and player region, that gives **p50 445–488 ms and p99
719–775 ms**, by the player's region. Bandwidth and processors do not bind: a block has about 4 MB, and a producer uses 2.4 of its 8 cores.

## One request

One run each; a range spans the four regions. a055a3c0 ran first, then 4ac163fe (0.4.0) on the same machines.

| Offered per second | a055a3c0: p50; p99, ms | 0.4.0: p50; p99, ms |
|---|---|---|
| The limit | 445–488; 719–775 | |
| 4,000, 30 s | 511–582; 798–882 | 490–541; 771–828 |
| 15,000, 45 s | 540–591; 973–1,506 | 535–606; 1,085–1,672 |
| 15,000, east cut off for 45 of 95 s; the other regions | 637–689; 2,106–4,124 | 622–700; 1,643–4,547 |
| **40,000, 150 s** | **803–3,378; 16,287 to expired.** 184,876 of 6 million not seen final | **688–962; 5,422–27,344.** 10,632 not seen final |

The cut-off region's generator had no other follower, so its transactions expired. State roots matched in every run.

The two columns are not a fair comparison. In the first 4,000 run, the host took 26 to 54% of the time of two producers and two followers, against
at most 15% in the second. The first 40,000 run began 15 s after the run with the lost region had ended, and the second 40 s after.

### Three alternating runs at 40,000 a second

The first runs suggested a regression, so 0.4.0 and bf394b50 then ran alternately on a second set of such machines. Each run had a new chain, 5 s at
4,000 a second and then 45 s of load, which is too short for the target.

| Run | 0.4.0: p50; p99, ms | Missed slots | bf394b50: p50; p99, ms | Missed slots |
|---|---|---|---|---|
| 1 | 649–801; 3,580–6,719 | 1 | 586–621; 919–1,035 | 0 |
| 2 | 783–1,324; 5,242–28,326, and 779 not seen final | 3 | 566–628; 876–949 | 0 |
| 3 | 650–725; 3,775–7,361 | 1 | 756–890; 4,263–13,886 | 3 |

They show no regression, and three runs do not show a gain. **Both runs without a missed slot had a p99 of about 1 s, and all four with one had 3.6 s or more.**
So the chain carries this rate, but has no capacity left to drain a backlog.

## One block at 40,000 a second

Each cell is ms after the block time, in the median block and in the slowest 1% of about 290. The median block has 19,000 to 20,000 entries.

| Phase | Limit: half, last | a055a3c0: half of the nodes | 90% | Last | 0.4.0: half | 90% | Last |
|---|---|---|---|---|---|---|---|
| Leader starts | −380 | −248; 473 | | | −290; 195 | | |
| Leader seals | 0 | 18; 681 | | | 13; 439 | | |
| Seal received | 40, 110 | 79; 723 | 120; 762 | 132; 832 | 72; 485 | 115; 567 | 137; 905 |
| Replayed | 40, 110 | 127; 801 | 218; 1,256 | 617; 6,766 | 100; 573 | 155; 829 | 284; 1,332 |
| Notarized | 120, 140 | 218; 1,033 | 249; 1,048 | 261; 1,566 | 190; 656 | 220; 675 | 237; 698 |
| Final at producers | 175, 183 | 323; 1,151 | 371; 1,303 | 700; 6,852 | 280; 799 | 313; 868 | 394; 1,420 |
| Replayed at followers | | 395; 1,428 | | 2,649; 5,588 | 211; 1,029 | | 2,708; 9,799 |
| Final at followers | | 516; 1,563 | | 2,696; 5,650 | 354; 1,140 | | 3,103; 14,873 |

At 4,000 a second, 0.4.0 was final at half of the producers after 199 ms and at the last after 228, close to the limit.

| What ended a block | Traffic | Execution until the seal | A quorum's replay | `link` |
|---|---|---|---|---|
| a055a3c0 | 87 | 92 | 55 | 54 |
| 0.4.0 | 151 | 66 | 42 | 35 |

## What the machines did

The median machine over the whole run of a055a3c0; 0.4.0 differs by a few points.

| | Producer, 8 cores | Follower, 4 cores |
|---|---|---|
| User code; kernel; idle; taken by the host, % | 26; 9; 57; 5 | 51; 16; 23; about 8 |
| Disk busy, % | 5 | 4 |
| Sent, Mbit/s | 175, at most 300 | 38 |
| Workers (signatures, speculation, hashing), % of a core | 130 | 93 |
| Ledger thread | 36 | 48 |
| Runtime threads; packer; checkpoints | 29; 18; 13 | 17; 17; 13 |
| Threads waiting for a core | 135 | 273 |

## Why the last were last

- **Blocks are not the 16 s.** The median block is final 100 to 150 ms above the limit. The rest of a slow request is spent before its
  block, in a backlog, and after it, at a follower.
- **Producers mostly wait, but the chain is at its capacity.** A leader starts only 250 to 290 ms before its seal, because it first needs its parent, and one thread then has
  to build 20,000 entries in that time. 49 to 70% of the blocks ended with transactions left over, a quarter of those for `link` on links
  without a cap. The queue then grows for minutes.
- **The last follower was 2.7 s behind in the median block,** and in 70% of the blocks it was one of the two in eu. They serve the busiest sender, and on 4 cores their threads wait for a core longer than they run.
- **The last producers were on busy hosts.** p17 and p7 were last to replay in 46% of the blocks, and the host took 18% of their time. In the run
  of 0.4.0 it was p2, with 22%. The quorum does not wait for them, but a late leader costs its slot. The last to receive a seal, p19 and p4, are only far away.
- **A lost region** adds 130 ms to each block's finality, since the quorum then needs both eu and asia. The eu generator's p99 per second still reached 2 s
  about once per rotation, and its worst seconds (4 to 7 s) came after the region had returned.

So the next steps are, in order: let a leader execute during the whole slot or on several threads; stop limiting blocks by `link` without a measured cause; and
take execution off the machines that serve players.
