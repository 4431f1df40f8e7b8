# The ledger as three state machines

## Problem

`Ledger` had 29 fields and `impl` blocks in eight files, and no test could construct it, because it needed a network, a mesh and a
disk. Only the simulation covered it. Three signs that this had gone too far:

- `Build::is_published` was never set, and nothing noticed.
- "Skipped" was computed in three places from two sets.
- A certified block that conflicted with the final chain took the same `continue` as a block that was merely old.

## Decisions

**Level-triggered machines, not event-to-action tables.** The proposal was `handle(event) -> Vec<Action>`. Blocks, votes and
certificates arrive in any order, so each event would have had to repeat the checks of all others. Inputs now only record facts, and
`poll_*` functions return what the facts allow. Deadlines are values on a monotonic clock, and the task keeps one timer for the earliest.

**`Proposer` holds no block.** It returns `Start`, `Publish`, `Step` and `Seal`, and the task owns the `Build`. Its tests therefore
need no mesh, and read as a timeline: `publish 250, step 250, step 450, seal 480`.

**The flag was deleted, not set.** Setting `is_published` would have let a published block execute a whole batch in one step, during
which the ledger reads no message. The accidental behaviour, one bounded slice per step, is the better one. With it the separate
limit on an overdue seal was redundant too.

**Conflicts are found from certificates alone where possible.** A certificate names its view and its parent's view, so it rules out
every other block in between without any header. For a certificate below the final block, the stored headers are searched by round,
doubling the distance first. A window of recent headers would have missed the main case: producers that start again from view 1 while a
follower is far ahead. Conflicts from ended epochs are only logged, or a retired key could stop the chain.

## Abandoning a replay

Fuel does not bound time, and the ledger reads no message while it replays. The first idea, a flag that a nullification sets, left
three ways to hold the thread:

| Way | Answer |
|---|---|
| Stream the slow block up to 16 views early | A producer replays at most one view ahead, and then for 250 ms per chunk |
| Seal a child of the skipped block, which used to force its replay | Only a certificate, a vote request or the node's own turn forces one, and each implies that a quorum replayed it |
| Followers see no nullification | Their limit is always 250 ms per chunk, unless a certificate covers the block |

Cancelling whenever the view had ended was rejected: a slow honest voter would then lose its streamed progress at each finalization
and replay the block again, signatures included. The mailbox therefore also records which rounds a quorum has accepted.

Checking the signatures of a block that is replayed whole cannot be cancelled.

## Stalls

The monitor samples atomics from its own thread. A first version made each task mark itself busy and idle. Wrapping the task's future
does the same without touching the task, and attributes better: a ledger that waits for a stuck committer is idle, so only `commit` is
named. Long work calls `report_progress`, which finds its activity in a thread-local.

A full disk was tested on a 300 MB `tmpfs`, filled four times under a running producer. Each stop named the disk. One of the four was
the consensus journal's panic, whose error has no operating-system code, so the panic hook asks the file system instead.
