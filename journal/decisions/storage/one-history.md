# One history: linking the archive to the node's chain

[Incarnations](../consensus/incarnations.md) supersede the marks and the checks against the seeds.

## The problem

Release 0.2.0 took a pack for right if it had the expected heights. After `chain resume` below the archive's height, a follower answered
`expired` for a final transaction and `final` for an abandoned one, and empty nodes installed an abandoned snapshot. The writer compared blocks only
before pruning, days later, and meanwhile uploaded the new branch's later packs. An abandoned pack can therefore sit in the middle of an archive, between right ones.

## How a reader knows a pack

| Option | Verdict |
|---|---|
| Compare only the pack next to the local history | Misses the pack in the middle |
| Compare `seeds_hash` with the node's seeds | Covers one day, and 0.2.0 repeated seeds after a recovery, so two branches can share it |
| Epoch boundaries as anchors | A chain can have none for months |
| Follow parent ids on each read | A year has 490,000 packs |
| **Follow them once, and keep each pack's last id** | Chosen: 36 bytes a pack, in a file that is never synced |

A step reads only the first and the last header, in pages of 16 KiB. By estimate that is four requests and 64 KiB for a pack of 28 MB. Hashing all 128
headers would protect against a forged pack, but single receipts are not checked against their block either: the archive is trusted to hold what some node
wrote. The walk is eager, because a lazy one would make the first request for an old block wait for hours. Its price is that a lost pack hides all older ones from a node that has not linked them.

The binary search for a time had to change too. It began in the middle of the archive, which a new node has not linked, even for a transaction of ten minutes ago.
It now doubles its distance from the newest pack.

## How an empty node knows

It has no chain, and both branches have valid certificates, so the archive has to say it. The documented S3 key cannot delete.

- **Overwrite abandoned packs with truncated ones.** My first design. A paused writer could finish that write after another had uploaded the new, complete pack.
- **Record the time of the recovery.** A producer on which the command runs late would condemn the new branch.
- **Copy the pack to `abandoned/`, under its last id.** Chosen. One object is both the backup and the mark, nothing is overwritten, and a wrong mark only sends an importer to its peers.

Snapshots need no mark: one is used only if its block has the id of the archived block at its height. That also covers a snapshot above the last pack.

Writers do not depend on the command. A recovered branch continues after every abandoned block, so at the same height the later slot wins. A writer on the later
branch saves and replaces what differs, which repairs archives that 0.2.0 left mixed, and one on the earlier branch stops.

## Replacing a pack

`If-Match` would make a replacement conditional, but a server that ignores the header fails silently, and a directory needs locks for it. Instead only a complete
pack ever replaces the object at its key, and a partial one that finds the key taken goes to `partial-blocks/`. If all nodes recovered from a snapshot inside the
abandoned pack, the writer merges that pack's common blocks with its own, because no node has them.

## A mistake that a test found

An empty archive now counts as starting at genesis, so requests fail retryably. At first the next verified upload set the start, and after a restart that was
the oldest *local* pack: the same shortened history again. The test that cuts the power at every operation caught it.
