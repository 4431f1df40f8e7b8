# The SQL mirror

## Problem

In a trial of 0.4.0 as a studio, a model wrote its own stream consumer for a dashboard. Its events were right, but the balances that it derived
from them were not, because a mint emitted no event. Tables without events needed repeated full exports. The mirror has to
keep up with 40,000 transactions a second, and a state can have hundreds of millions of rows.

## Decision

[The manual](../../../docs/operations/mirror.md) has the behaviour. The rejected options were reasoned about, not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| The source of rows | A new route with each block's writes, from the change sets that the state store keeps for ten minutes | A row subscription holds at most 100,000 rows, has its own height, and can replace changes by a snapshot. Replaying blocks would make the mirror a node |
| The source of receipts | `/v1/blocks/{height}`, four at a time, through the code of the file exports | The stream is one connection that cannot be read ahead. Raw blocks need the admin address and a second decoder |
| The first copy | In key order beside the blocks, each part at the height of its transaction | One pinned height expires after ten minutes, and cannot resume after a node's restart |
| A gap, a recovery, an upgraded table | The same copy, which replaces the rows of one key range at a time | An undo log doubles the writes for a rare event. Emptying the table first shows a dashboard nothing instead of old rows |
| The fork of a recovery | The cursor stores the lineage, and two lineages give the last shared height | `resume_height` is null after several recoveries. A table of block ids cannot be pruned, and a node that is catching up looks like a fork |
| Writing a row | One `DELETE` by a sorted array of keys, then binary `COPY` | `INSERT … ON CONFLICT` needs a staging table for each table, with its own upgrades. It would allow foreign keys and updates in place |
| Connections | One transaction on one connection | Several would use more of the server's cores, but a block would then be visible in parts, unless the server allows prepared transactions |
| Two mirrors | Each transaction first deletes the cursor row by its random revision, and the loser waits | A session lock outlives a vanished client, and SQLite has none |
| The primary key | The key's bytes | Typed parts collide once U+0000 is replaced, and an undecodable key has none |
| Names | Allocated once and stored, with a number on a collision | A digest suffix needs no state, but would disfigure every `camelCase` field |
| `u64` in SQLite | A column without affinity: an integer if it fits, else text | `NUMERIC` rounds large values to floats, and `TEXT` sorts 10 before 9 |
| TLS | Verified for every remote host, unless disabled | libpq's default accepts any certificate, and then none |

Downloading, planning and committing overlap. The planner joins all waiting blocks, up to 64 MiB, and keeps only the last write of each row, so
a mirror that falls behind does less work for each block.

## Measurements

`scripts/measure-mirror` ran a release build, with one producer, PostgreSQL 18 and the mirror on nine cores of a Xeon that builds were loading too.
PostgreSQL had `shared_buffers = 1GB`, `max_wal_size = 2GB` and `fsync` on. The blocks came from `bench --rate 40000`, and each run caught up over the same ones.

| State and traffic | First copy | Catch-up, transactions a second |
|---|---|---|
| 60,000 accounts, 800,000 arcade calls | 0.33, 0.32, 0.31 s | 100,251; 76,190; 87,527 |
| The same into SQLite, one run | 0.24 s | 89,888 |
| 60,000 accounts, 600,000 token transfers, each with an event and two written rows | 0.40, 0.38, 0.37 s | 65,717; 67,189; 62,305; and 78,534 on a second chain |
| 1,000,000 accounts and 3,000,000 items, 600,000 arcade calls | 20.5, 21.4, 20.1 s | 61,038. The time limit ended the other two runs |

The bottleneck is PostgreSQL's backend, not the node. By its statement log, in a run with a development build, a transaction of 150,000 calls took about 2 s:
0.85 s to copy the receipts, 0.8 s to copy rows, and 0.3 s to delete their old versions. A receipt took 300 bytes there, so 40,000 a second
fill 44 GB an hour. No state that exceeds the server's memory was measured.

One live run started under load, with 300,000 accounts and 1,000,000 items, and the mirror was killed twice during its first copy. The producer, on
the same cores, finalized only 27,500 of the 40,000 offered calls a second. The cursor's block was 2.3 to 4.7 s old during the copy, and 1.3 to 1.9 s after it, and the mirror's memory peaked at 290 MiB.
The three large tables then had the digests of `export table`, and the events the count of `export events`.

A second live run had a quiet machine, 200,000 accounts, and 12 cores for a producer and a follower. At 40,000 calls a second for 45 s, the cursor's block was 0.6 to 0.9 s old in samples
2 s apart, and the table had all 1,800,000 receipts.

## What failed

- The tests first copied conda-forge's PostgreSQL out of the checkout, for a user other than root. They passed only because the checkout was readable:
  the copy still read `share/` and `lib/` at the original path. As root, `scripts/test` now installs it in `/opt`.
- The first test of a gap restarted a node and expected its changes to be gone. A node replays the blocks after its checkpoint, and so has their changes
  again. The test now imports the blocks, which ends with a checkpoint.

## Limits

- One backend of PostgreSQL does all writes, so each index that a user adds lowers the rate.
- An appended field copies its table again, although `ADD COLUMN … DEFAULT` could avoid that for most rows.
- No column is dropped, so a contract that keeps changing its fields can reach the database's limit, which stops the mirror.
- Every contract is mirrored. There is no filter.
