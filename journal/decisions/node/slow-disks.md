# Slow disks in every quorum

## Problem

With seven of 21 disks at 100 ms per sync, p99 was 1.9 to 2.8 s and a third of the slots were missed. With six, no quorum needs a slow one.

The consensus engine syncs its journal after everything that it appends, and does nothing else meanwhile. One view took these syncs:

| Sync | On the path to the client | Needed |
|---|---|---|
| The leader's notarize vote | If the leader is slow | Yes |
| The block | Beside the leader's vote | Yes |
| The voter's notarize vote | Yes | Yes |
| The notarization | Yes | No |
| The finalize vote | Yes | Yes |
| The finalization | Yes | No |
| The certificate in the block log | Only for that producer's own clients | Yes |

A disk that does one sync at a time needed 600 ms for each slot of 500, before checkpoints, and before the three syncs that create the view's file and the one that removes an old one.

## Options

| Option | Result |
|---|---|
| Skip the sync when no vote was appended | Rejected. The journal rewrites its last page and alternates two checksums, so a second unsynced write destroys the checksum that protects the last vote |
| Hold such writes back, and repair the checksums | Rejected on paper. It depends on the page format, and a finalization still needs a sync in its own file before the next view's vote |
| Keep the journal in memory, and commit it to Commonware's `Metadata` | Rejected on paper. Each vote would rewrite all 17 views |
| Keep it in memory, and append the changed files to one log before each vote | Built and chosen. A restart finds the journal as of the last vote, which is a state in which the engine could always have crashed |

A view now takes four syncs and creates no file. The rejoin gate's argument holds, because a vote is still durable together with the certificates that preceded it.

## What each change gains

21 producers on separate machines, seven of them at 100 ms, `arcade` at 4,000 a second through followers, one run of 25 s.

| Change | p50 / p99 ms | Missed slots |
|---|---|---|
| The log | 632 / 1,289; about 880 in seconds without a missed slot | 3 |
| Beacons during the vote's sync, no checkpoint before a turn, and clocks that meet at their median (30 s) | 623 / 1,209; 835 to 887 in seconds without a missed slot | 1 |

The missed slots were slow leaders' own. Their beacons ended at the seal, the proposal followed 100 to 200 ms later, and the voters had called them silent by then.
A checkpoint doubles each wait, so one no longer starts shortly before its producer's turn.
