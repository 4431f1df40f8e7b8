# A review of the history, the archive and the exports

A reviewer who had written none of the code used the history as a careless operator would, on devnets on one machine.

## Faults found

| Steps | Result | Fix |
|---|---|---|
| Request old history while the archive is down or not linked | 500 `internal_error`, and an ERROR line for each request | 503 `archive_unavailable`, and one line in 10 s |
| Recover with `chain resume` on producers that have no archive, and restart the emptied follower that wrote it | The follower imported the 19 abandoned blocks and showed their certificates. The producer stopped on the conflict, three blocks after the recovery | The import at startup ends at a block that a seed has |
| Export by topic a range in which the module had no topics, as every module of 0.2.0 | 0 rows and exit code 0, for a player whom 23 events name | The search fails and names the slots. `deploy` refuses to remove a topic |
| Continue a history or a total at a node that is behind the cursor, as through a proxy (by reading) | The blocks between that node's head and the cursor were skipped | The node waits for the cursor's block, or answers `not_ready` |
| Resume an export after a recovery (by reading) | Rows of both branches | The position has the id of the range's last block, and the export starts again if that has changed |

## Options for the unmarked branch

| Option | Verdict |
|---|---|
| Leave the archive's last pack out | An abandoned branch can have any length |
| Import everything, and discard it on a conflict | The producers have seen the conflicting certificate by then |
| Let producers ignore certificates of the views that `chain resume` skipped | It would also cover a node that was not emptied, but it weakens the stop on conflicting certificates |
| **Ask the seeds first** (chosen) | One `GetBlocks` for the archive's last block. The answers are not verified, because a false one only shortens the import or leaves it as it was |

A seed whose chain ends below the archive's limits the import too, because it may just have been resumed. If no seed answers, the node
imports everything, which is how a network that has lost all disks returns. So after a recovery the producers start first.

## Options for events without their topic

| Option | Verdict |
|---|---|
| Apply the latest deployment's topics to all events | Every upgrade would invalidate the index of every pack, including those that only the archive has |
| Fail every search that reaches such a deployment | A page of a player's payments could never be followed to its end on an upgraded chain |
| **Fail a search that states where its range starts** (chosen) | That covers totals and exports. The check reads the records of all contracts, which only permitted accounts can deploy |

## What held

| Test | Result |
|---|---|
| 0.2.0 wrote 2 million items, three packs, an archive with a snapshot, a follower with `retention_bytes` and failed calls after a draw, and was killed at 200 tx/s. Main ran on a copy, after `chain resume` | On each of 6 nodes, 18 API answers and an export of 32,702 receipts equalled those of 0.2.0, apart from the new fields |
| The same chain under protocol version 3, with the archive's writer and the pruning follower killed six times under load | The state roots matched, and the exports were unchanged. The follower's pages now ended where its archive begins, and its totals equalled the producer's |
| Five nodes with the files of 0.2.0's `config init`, killed and started in place with main | Equal blocks, and `verify` matched before and after the switch to version 3 |
| Two recoveries below the archive's height, each followed by an empty node that starts from the archive's snapshot | Both nodes called the abandoned transactions `expired` and the others `final`, and had equal blocks. A third recovery, back to the first abandoned branch, was refused |
| The network key file and S3 credentials as editors save them (30 variants) | The empty files and an environment file with bare CR line ends were refused with their cause. The others were read |

A wrong guess: copying all data directories for the comparison halted the chain. That is the protection against copied disks, not a fault of the upgrade.

## Left

- An archive outage answers 503, so nginx leaves a follower out for 2 s after three such requests, and uses its fallback.
- A contract's record keeps 1,024 deployments. Events of earlier ones have no topics, and no search reports that.
- A retry that settles an owed call is exported as `system.retry_call`, so receipts filtered by the callee show only the failure. The events have the payment.
- A table export that resumes within ten minutes of a recovery does not notice that its height was reused.
- The migration from storage format 1 still demands three times the entries' bytes, which incompressible rows need.
