# Vote to notarize while the replay still runs

## Problem

With a region lost, the remaining quorum carried [about 40,000 transactions a second and no more](../../measurements/four-regions.md), although its machines were 60% idle. A voter finished a block,
voted, and then had nothing to do until its vote had reached the next leader and that leader's first chunk had come back: up to 220 ms of each 500. Every block also waited for its replay
before the first of two rounds of votes, which cost 20 to 70 ms usually and 100 to 200 ms while the chain was late.

## Options

| Option | Effect | Why not |
|---|---|---|
| Longer blocks under a backlog | Amortizes the idle round trip | It was the design so far. A race also made a leader seal as soon as it waited for the voters, which is the only case where a longer block helps |
| Stream the draft before its view is granted | Voters are never idle, and it deletes code | A dishonest leader could give its block only to its successor, read the successor's draws, and then decide whether to release its own block. It would control the draws of two blocks instead of one. Not built |
| Stream only the draft's transactions early, for their signature checks | A third of a voter's work | The timing of the selection shows how long a draw's path took. Not built |
| Check signatures after the vote | The same third | It needs all of the next option's changes for less gain. Not built |
| **Vote to notarize once the whole stream has arrived** | The replay overlaps the round of votes | Chosen |

Simplex already separates the two votes. The vote to finalize waits for the verdict, and so does a producer's entry into the next view, so no honest producer extends or finalizes an invalid block.

## What a notarization no longer shows

- **That the block is worth replaying to its end.** A faulty leader's block of several minutes can now be notarized, and the replay of a notarized block could not be cancelled. Now it ends shortly after its view, and resumes
  for a view whose block extends it. A certificate, or the engine's use of it as a parent, makes it required.
  A model that reviewed this found a halt: the last block of an epoch is proposed again without a stream, so nothing resumed its replay. A notarization without a nullification now does.
- **That a voter is fast.** Late votes decide who leads and relays. A voter that votes early says so, and says when its replay has ended; the later of the two times is rated, against the time at which a quorum had finished.
  An idle chain sends neither message.
- **That a voter can serve the block.** Only those that have replayed it are asked.

Release 0.4.0 takes a notarization for a verdict, so the rule starts with protocol version 5.

A stream now often arrives while its parent is still being replayed. That wait would count as the voter's slowness and shrink the block, so the meter leaves it out.

## Results

p99 in ms of `measure_backlog` at 1,600 calls a second, one seeded run each, and of one test:

| Share of the time that execution takes | Before | After |
|---|---|---|
| 24%; 45% | 738; 741 | 736; 740 |
| 64% | 784 | 794 |
| 80% | 5,768 | 2,344 |
| 45%, 21 producers, a region lost | 1,211 | 1,212 |
| 64%, 21 producers, a region lost | 5,419 | 1,862 |
| 70%, a region lost (`voters_replay_during_the_round_trips_of_a_distant_quorum`) | 5,193 | 1,560 |

A simulated voter is as fast as the leader, so it gains nothing at a low load. [Real machines](../../measurements/early-votes-in-four-regions.md) do.

Afterwards, the limit for postponing a seal no longer mattered: at 440, 220 and 50 ms, three scenarios had p99s of 3,546, 3,623 and 3,855; 1,120, 1,122 and 1,152; and 2,344, 2,448 and 2,448. It stayed, and so did the race, since
a leader that waits for its voters now does best to seal.

## What remains

Near the capacity, the median stays under 1 s while p99 is 3 to 6 s. What one leader leaves takes about three slots to reach another, which does not prefer it until it is overdue.
