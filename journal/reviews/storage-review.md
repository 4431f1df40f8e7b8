# A review of the storage under real faults

The page log, the migration, the packs and the archive had been tested on an in-memory file system, one feature at a
time. This review combined them on separate machines whose power losses drop unsynced writes, and read the code for
missing syncs, early deletion and unbounded growth. It found no lost data and no wrong answer. Both defects were in
what a node does when it starts, and both were found by reading.

The chain had four producers and a follower, each on 2 cores with an 8 GB data disk. b1a3053 filled it with 4.75 million
entries and two sealed segments. Every figure is from one run.

## What was tried

| Test | Result |
|---|---|
| Power loss while the migration copies, while it sorts, while it deletes the old database, and while the second pack is written | The node restarted or continued each time. A whole migration takes about 12 s |
| Migration with 400 MB free | Refused, with 624 MB required and the old state intact. It succeeded with about 650 MB |
| Four of the nodes migrate in turn at 2,000 tx/s, with the faults above | 340,000 of 340,000 executed, p99 767 ms |
| 391 blocks as JSON and as bytes, every 400th receipt by id, and the whole history of 103 accounts, against b1a3053's answers | All of b1a3053's fields are equal on the same node. On other nodes, one of which read them from the archive, 5 to 14 raw blocks differ. The 11 that were examined differ only in the certificate's signatures, which depend on the node |
| The switch to protocol 2, then 25,000 overwritten rows of 128 random bytes a second beside 2,000 tx/s, then their deletion | Everything executed, and the roots matched |
| Five power losses: three aimed at writes to the young and old page streams, one after the removal of an archived pack, one during an upload | The node recovered each time |
| Scans of pinned heights on all nodes throughout, and a snapshot export | About 20,000 repeated scans, none different |
| Disk use | `state/` peaked at 2.3 GB, and fell to 0.6 GB once the ten minutes of past heights had passed the overwrites |
| An empty follower on one core, with 30 MiB/s | From a snapshot, ready after 9 s. From genesis at 4,000 tx/s, ready after 5.5 minutes: 2 blocks a second through the heavy version 1 blocks, and 16 near the end |
| An import from a directory archive alone, from a snapshot and from genesis | The roots equal the chain's |
| A deleted `state/`, rebuilt from packs and interrupted, on this chain (power loss) and on one of 200,000 blocks (SIGKILL) | Both resumed from their checkpoints |
| A b1a3053 follower that had started from a snapshot | It migrated, and wrote its partial first pack |
| b1a3053 started on a migrated directory of a version 2 chain | It refuses, and the new binary still opens the directory |

## Fixed

**A full disk was permanent.** Pruning and the deletion of unused state segments ran only after a checkpoint, and a
checkpoint only after a new block. A node below `min_free_bytes` refuses that block, so it failed at every start,
although a recovered archive or its own retention could have freed the space. Producers with equal disks would all get
there together during an archive outage. A follower with 150 MB free reproduced the loop. The state store now deletes unused
segments when it opens, and recovery prunes, and waits for the archive, if the disk is below the floor (93de1f5). The
same directory then advanced at each start. It stopped five more times on the way, because it had only about 700 MB
for a state that needed most of that, until `state/` had shrunk from 693 to 214 MB.

**An archive made a stale follower slower.** Only an empty node used the archive's snapshots. A `read_only` follower
that had been off for a week would replay the week before starting its API, whereas without an archive it would install a
peer's snapshot. The import now uses the same policy as the relay (c7af0d8). A node that writes to the archive still
replays, because it may hold the only copy of its blocks.

## Open

- Past heights may take half of the free space without regard to `min_free_bytes`, and the young stream is sized by the state
  and not by the disk. With about 1 GB for the whole node, heavy overwrites therefore reach the floor.
- The migration demands three times the entries' bytes, about twice what `arcade` rows need by estimate, and a
  pruning b1a3053 follower on a small disk keeps only 1 GiB free. Above about 8 million rows, the operator has to lower its
  retention first. The manual now says so.
- An empty node whose archive has no usable snapshot yet, as during the first upload of an old chain, replays the archive
  from genesis instead of asking its peers for one.
- A rebuild of the state logs nothing for minutes. It replayed about 1,500 small blocks a second, where b1a3053 replayed
  about 3,000 at the start of the same chain. The cause was not investigated.
- A process that is killed during an upload to a directory leaves its `.upload-*` file, which nothing deletes.
- Not tried: S3 under power loss, and states above 6 million entries.

## Later

| Open item | Now |
|---|---|
| Past heights and the young stream ignore `min_free_bytes` | Both count only the space above twice that floor. The young stream takes at most a third of it; that bound was not measured on a small disk |
| An empty node replays an archive that has no snapshot | It asks its peers if the chain is older than four hours. A younger chain can lack a snapshot for good reason, and must still sync from the archive alone |
| `.upload-*` files stay | Uploads start in the chain's directory, and each removes those that have been idle for an hour |
| The migration's demand for disk | Unchanged |

The review found no wrong answer because it never recovered a network that had an archive; see `one-history.md`.
