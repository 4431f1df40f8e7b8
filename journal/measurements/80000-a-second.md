# 80,000 calls a second on 21 eight-core producers in four regions

**Question.** What breaks first at twice the released rate?

**Answer.** Nothing breaks on quiet hosts. The chain carries the rate with a p99 of 1.0 to 1.1 s once warm, against a limit of 719 to 775 ms. The rest is spread over many stages, and the tail is followers and leaders on busy hosts.

## Method

The layout of [the earlier runs](where-the-time-goes.md#method), with eight-core followers, a million accounts and debug logs. One run of 40 s at 736d939f; the table omits its first 5 s.
The hosts took 48% of one producer, 25% of one follower, and at most 16% of the others.

| Region of the players | eu | east | west | asia |
|---|---|---|---|---|
| p50; p99 in ms, with the first seconds | 665; 1,480 | 658; 1,060 | 741; 1,440 | 643; 1,010 |
| Refused | 2,244 | 0 | 0 | 0 |

## One block

The median block has 39,944 entries. Traffic ended 50 blocks, the leader's execution 18 and a quorum's replay 3. Each cell is ms after the block time, in the median block and in the slowest 1%.

| Phase | Limit: half, last | Half of the producers | 90% | Last |
|---|---|---|---|---|
| Leader publishes | −380 | −308; −167 | | |
| Leader seals | 0 | 9; 145 | | |
| Seal received | 40, 110 | 65; 190 | 121; 262 | 130; 270 |
| Replayed | 40, 110 | 85; 197 | 146; 270 | 174; 460 |
| Notarized | 120, 140 | 147; 271 | 178; 312 | 185; 324 |
| Vote to finalize | 120, 140 | 152; 271 | 187; 324 | 216; 378 |
| Final | 175, 183 | 239; 376 | 262; 411 | 277; 585 |
| Final at followers | | 279; 399 | | |

| On one producer, ms | Median | 70% | 90% |
|---|---|---|---|
| From the seal to the last chunk, which takes the relays | 4 | 8 | 15 |
| From there until the block is replayed | 18 | 23 | 42 |
| From the notarization to its vote to finalize, which waits for the replay and the disk | 0 | 6 | 34 |
| A leader's execution, in µs for each call | 5.8 | 6.3 | 7.5 |

## The machines

| The median machine, % of a core | Producer | Follower |
|---|---|---|
| Idle, of 800 | 336 | 160 |
| The node | 385 | 457 |
| Workers: execution, signatures, the state root, checkpoints | 197 | 216 |
| Ledger thread | 40 | 45 |
| Packer | 43 | 42 |
| Network | 42 | 33 |
| API connections | | 36 |
| The heap's reserve, with admission on a follower | 14 | 42 |

**The limit of the processors** is 8 cores over 48 µs, or 166,000 a second for a voter, before the kernel's network. A leader has about 380 ms of 8 cores, which at that cost are 63,000 calls, or 127,000 a second.

**Why the last were last.** The follower whose host took 25% was up to 3.8 s behind. Leaders in asia get their parent latest, and those on slow hosts then sealed up to 145 ms late. The first seconds had 2 s.

[From a seal to the vote](../decisions/node/seal-to-vote.md) has what was changed for this.
