# Catch-up by ranges

## Problem

A node that is a day behind needs 172,800 blocks from peers that may be slow, silent or Byzantine.
Other chains' nodes have stalled for hours after one interrupted range, and the backfill of our
version of the consensus library has known stalls too.

## Decisions

- **Epoch proofs first.** With every producer set known, each range verifies by itself. Ranges can
  then come from any peer in any order, and a bad one identifies its sender. Walking parent links
  back from the tip needs no proofs, but nothing could be applied until the walk ended.
- **Every certificate and header signature is verified**, although the last certificate of a range
  proves finality. The block id covers neither, so a peer could otherwise plant invalid ones that
  this node stores and serves, and its own peers would then blame it.
- **Hedged requests instead of a deadline.** Any fixed deadline is too short for a large block on a
  slow link, or long enough for a peer to stall by sending slowly. An overdue range is requested from
  up to three peers, the newest request rotates through all addresses, and the wait doubles each time.
- **Two serving queues.** With one, a producer that missed a block would wait behind up to 16 bulk
  responses, which is 0.7 s at the rate limit.
- **Archive nodes never take a snapshot.** A peer can falsely claim to be pruned, and installing a
  snapshot replaces the history.

In simulation, a node fetches 172,800 blocks in 6,912 epochs from one honest peer among 16 faulty
ones.

## Speed

`scripts/measure-catch-up --rate 25000 --duration 80`: 2,000,000 transfers among 60,000 accounts, from
one producer on the same otherwise idle AMD EPYC without AVX-512 IFMA. All signatures are checked,
and the time includes the start of the process.

| Cores | Transfers per second, three runs | CPU µs per transfer | Peak memory |
|---|---|---|---|
| 2 | 78,200, 61,300, 66,700 | 23–30 | 456 MiB |
| 8 | 131,000, 117,000, 124,300 | 29–31 | 488 MiB |

Two cores are 90% busy, so only cheaper signatures or execution would help there. Of eight cores,
fewer than four are busy. A profile on another machine showed why: the replay thread had 42% of all
samples, and decoding and checking the ranges under 8%. No tuning of the transfer itself was needed.

The next step would be to compute one block's state root while the next block executes. It was not
built. After it, one peer's serving limit of 48 MiB/s would soon be the bound.

That bound was reached once replay had become cheaper. With 1,433,612 transfers on an 8-core machine with IFMA, alternating:

| Serving limit | 2 cores, per second | 8 cores, per second |
|---|---|---|
| 48 MiB/s | 169,900, 108,400, 117,200 | 183,500, 171,900, 171,600 |
| 80 MiB/s (chosen) | 110,100, 194,800, 132,600 | 206,700, 276,000, 226,100 |

The machine's speed varied between runs, from 8 to 15 µs of CPU time per transfer on two cores. 80 MiB/s leaves a third of a gigabit link to
a producer's own traffic. Encryption cost little: 168,800–171,500 a second on eight cores, against 171,200–173,100 without it on a longer chain.
