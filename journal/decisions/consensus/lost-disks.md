# Lost disks across epochs

## Problem

The [rejoin gate](rejoin-gate.md) polled the producers of the epoch on its own disk, and counted every reply. The fault bound
covers only the current producers. So after growing from 4 to 10, three emptied disks were within the bound and were also a quorum of
epoch 0. Started first, they polled each other, found nothing, and replaced 13 of 13 final blocks. With all disks emptied or rolled back,
a follower that had every block was never asked, and afterwards compared nothing at or below its own height.

## Telling a launch from amnesia

| Option | Result |
|---|---|
| Wait for all genesis producers at a launch | Rejected on paper. One producer that grows to four is its own unanimity |
| Refuse a genesis older than some time | Rejected on paper. It puts a clock in safety, and a new network that starts late never starts |
| A marker file that the first start consumes | Not built. It needs a second state for "was emptied", and an old data directory has neither |
| The gate's existing record: no record means a lost disk | Chosen. Every producer of the first release has one, so there is no migration. `chain create` writes it. It already named an epoch, which also stops a node that lost only its blocks from voting in a past epoch |

## Who counts in a poll

The strict rule, `q − 1` intact replies, halts seven producers with two dead and two emptied, which the first release survived. The rule
chosen needs `q` replies of which `f + 1` are intact. Known losses then use up the allowance for unknown faults, and are never
witnesses. `emptied_producers_restore_a_quorum_with_the_fewest_witnesses` holds that case.

A new producer also has an empty disk. Growing from one to four would leave one witness where two are needed, so a node outside the set
gets its record when it becomes ready, which the operator waits for anyway.

## A wrong guess that the model check caught

I first wrote the record as soon as a lost disk had observed through view `H + 2`. The epoch model found a fork among five machines with
producers 0–3 and then 1–4. An emptied producer polls two peers that are still in the first epoch, gets its record there, fetches the last block, and is
then an intact witness of the second epoch, whose votes it has lost. The record now needs a stored block above `H + 2` that does not end the
epoch. I had landed the model with that test failing, because an earlier assertion in it had hidden the counterexample. The three histories have 216,174,
1,232,139 and 223,704 states.

## Rollbacks

A quorum of a past epoch, restored to that epoch and started alone, sees what it would see after a power loss. No message can tell the
two apart, but the file system often can: a copy cannot reproduce a file's creation time.

| Signal | Result |
|---|---|
| Inode number | ext4 reuses it right after a deletion |
| Change time | `chown -R` on every machine would halt the chain |
| A file next to the key | That directory is read-only under the systemd unit |
| Creation time, in a file that is replaced every 2 s | Chosen. The replacement exposes `rsync` over existing files. A missing or torn file counts as no evidence, so a power loss cannot halt the chain |

Volume snapshots remain. For them a restarted producer surveys the relay network before it votes, unless the chain is advancing without it.

| Wait for followers | Result in the simulation |
|---|---|
| None | All four rolled back replace the follower's blocks (`unsurveyed-restart.patch`) |
| 3.5 s, the followers' longest backoff | Safe, but every restart of a quorum took 3.5 s longer, and a crash test no longer reached its ten failed writes |
| 1 s, or 4 s if the last block is over 10 s old, with the backoff cut from 2 s to 0.6 s | Chosen. The longer wait still covers followers of the first release |

## Conflicts

Stopping on every conflicting certificate would let a quorum of retired keys halt the chain. A conflict from an ended epoch is therefore
only logged, and the nodes on that branch stop when they meet the later epoch.
