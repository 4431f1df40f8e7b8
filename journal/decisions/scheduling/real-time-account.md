# One account of real time, and a leader that always seals

This supersedes the cost classes, misfits, unbilled time, pacing and omissions of `fair-scheduling.md` and `real-time-bounds.md`.

## Problem

Release 0.2.0 classified a call by its receipt or its action, in four tables. None saw loading code, hashing or the disk. A protected draw
could run for 3.2 s, so that no callee could cancel it, but the lost view repeated every draw of its block: a player won 176 of 230 fair flips.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Which clock? | Thread CPU time plus declared waits, extrapolated over short intervals | Wall time blames a sender for preemption, at every node that replays. CPU time hides the disk |
| When can a run be abandoned? | Only before its first draw, which needs an allowance from the reservation | An allowance from `max_cpu_us` would keep cautious clients out of most of a slot |
| Must the allowance end before the seal? | 64 ms may lie after it, except for suspects | Without that, no game plays in the last 100 ms of a slot |
| What is known about a fresh sender? | Its action's mean, with one imaginary call of 32 ms | A low default rewards rotating contracts. A lane by action lets one sender demote the others |
| Disk time | A parked run's wait, divided among the reads in progress | A fixed price fits one kind of disk |
| Hints of missed keys for voters | Not built. Voters already overlap a chunk's reads | |

Two leaks of a draw were found by reading. The leader's lookahead and its help to speculating workers ran later transactions with their real draws,
so a call that was slow after a loss could use up the step before its own turn. Discarded runs now use another seed, and the leader's thread no longer
helps. The cost of the latter on many cores was not measured.

The throttle of rejected transactions stays, because it bounds free space in the pool and in blocks, which is not time.

## Measurements

Four producers and a follower with two worker threads each, several such networks at once on 32 dedicated cores, 500 light transactions a second.
The figures are the others' p99 over the control's (520 to 540 ms), from one run each unless a range is given. The second column adds the two
corrections below, which were not measured apart.

| Beside | First design, version 2 / 3 | Corrected, version 2 / 3 |
|---|---|---|
| A draw, then 24 large contracts that are not loaded | 920 ms / 527 ms | 524 ms / not repeated |
| A draw, then 63 million fuel of dependent loads | 1.71 / 1.03 | 1.00 / not repeated |
| Writes 700 levels deep | Setup timed out / 1.00 | 1.07 / not repeated |
| Long battles of one sender | 1.02 / 1.04 | Not repeated |
| The same from 50 senders | 1.02 / 1.39 | Not repeated / 1.06 |
| 200 senders with slow draws in 8 contracts | 1.34–1.54 / 1.04–1.11 | 1.12 / 1.00 |
| 600 senders whose long calls overflow | 1.07–1.09 / 1.08 | 1.00 / 1.00 |
| Padding; 400 long battles; cache misses in 2 MiB | At most 1.02 | At most 1.02 |

With a watcher that is slow after a loss, the first design skipped no view, and the player won 25 of 45 flips on version 2 and 21 of 45 on version 3.
Queueing, selecting and booking take 0.45 to 0.55 µs per light transaction, and 0.65 µs in the first block (`measure_scheduling`).

## Wrong guesses

- **A long run at the start of a slot is harmless.** It blocked the thread that finalizes the previous block, so the leader's followers waited 350 ms
  although every block was on time. Heavy runs now wait for the parent's finality.
- **A share for each sender bounds a group.** Fifty senders stayed below it for seconds. Long light runs now have a limit per block.
- **Protected code takes 4 ns per fuel at worst.** 63 million took over 346 ms, so on version 2 that call is abandoned after its draw and expires. A higher rate
  would not make it fit, and would send ordinary battles to the heavy lane.
- **Seven doubling waits reach any page.** With one more level of pages, every cold read of a test ended in the heavy lane. The wait now stops at 8 ms.
- Counting abandoned trials against unproven actions let 50 rotating contracts keep a new honest action out of the block. Only overruns that voters replay count.
- Padding made its action suspect. Large transactions no longer count in an action's account.

## Cold reads

In simulated time on a disk of 3,000 IOPS, one sender with a backlog of random reads gets 500 to 1,000 of a slot's 1,500 reads, the leader never
waits, and other senders' cold reads are in the same block. This was not measured on a real disk.
