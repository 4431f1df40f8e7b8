# A recovery is a signed statement, and nodes infer nothing

It supersedes the branch rules of [one history](../storage/one-history.md). The [manual](../../../docs/internals/recovery.md) has the result.

## The problem

A recovery leaves two certified branches. Up to release 0.4.0, nodes took the one with the later slots for the resumed one, asked
their seeds to confirm archived blocks, and kept a starting producer out of the mesh until its seeds had answered.
[`bugs/fixed/recovery`](../../bugs/fixed/recovery) shows how many repairs that took, and each added a case.

The premise was false. Step all clocks an hour forward, correct them and recover from a backup, and the *abandoned* branch has the
later slots. Three scripts on real processes showed the consequences in 0.4.0:

| Trigger | 0.4.0 | Now |
|---|---|---|
| A pruned follower missed the recovery | The others installed its snapshot, and lost a final transfer | It stops with `has_diverged`. All five others keep the transfer |
| Then a producer restarts | The chain halted | 40 blocks in 20 s |
| An excluded writer starts | It replaced the resumed chain's pack, and a restore exited 0 at 1,490 of 1,535 | The pack is unchanged, and the restore ends at 1,535 |

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Another heuristic, such as the view gap of a resumed block | A long outage has the same gap, and a second recovery has two |
| One number and one block | After two recoveries a node cannot tell whether its blocks survive. With recoveries at 100 and 200, block 150 of the first branch is abandoned, and block 150 of the second is not. The statement therefore lists every recovery on the branch |
| A statement that each producer derives by itself, without a file | Two recoveries from one backup would get the same incarnation, with the same seeds. The salt prevents that, and costs copying a file |
| The time as the number | A clock would again decide |
| Signatures of a quorum of producers | A recovery is needed exactly when their disks are lost, and `f + 1` of them suffice for it today. It would also let producers alone stop the chain |
| Changing the incarnation inside a running node | The mesh's namespace, the voting journal, the archive's links and every cached answer depend on it. A restart already existed for archive imports |
| Rolling an abandoned node back by itself | Its blocks can be the only copy, and the operator can return to them |
| Keeping one directory in the archive, with conditional writes | A writer of 0.4.0 would ignore them. With a directory for each incarnation, a forgotten writer needs to know nothing |

## What the first design missed

- **Replaced keys.** "The keys at that block" lets a stolen and replaced operator key sign a recovery from before the replacement,
  which would stop every node. A node now gives up blocks only if the signatures also satisfy its own latest operator account. The same
  rule stops keys that exist only in lost blocks. An empty node cannot apply it.
- **The engine's floor.** A resumed epoch starts from a certificate of the earlier incarnation. One vote namespace for the whole epoch
  would reject it, so the namespace depends on the view.
- **A valid header of another incarnation.** The handshake keeps honest machines apart, but a peer can name the current incarnation and
  present an abandoned header, whose certificate verifies in its own namespace. From version 5 on, the relay compares each header with
  the lineage. Earlier headers cannot show it.
- **The pack with the fork.** Its key moves to the new directory. Until it is written, imports read the earlier blocks from the old one,
  and a writer that started from a snapshot merges them in.
- **A recovery without a writer.** The archive then has no statement. With the seeds' check deleted entirely, an empty follower whose seeds
  were paused imported 339 abandoned blocks. It stopped no producer, but had to be emptied. A starting node therefore still needs one seed's
  handshake before it imports, though no comparison of blocks.
- **A used file.** An emptied data directory looks the same before the first and the second recovery from one backup. Each start therefore
  records its incarnation beside the key, as `chain create` does for the chain.

## Lines and constants

| | Before | After |
|---|---|---|
| The archive's branch logic | 293 lines of marks, and 98 that asked the seeds | 137, of which about 25 read the marks of older releases |
| `node/src/rejoin.rs` | 109 | 82 |
| Kinds of a peer's tip | 5, with `StartEvidence` and a superseded state | None |
| Timing constants that decided a branch | 7 | 2, which only bound the wait for a seed's handshake |

The change added about 2,700 lines outside the test directories and deleted 1,350, so the code grew: the statement, its proof, its signing and its
transport in four formats are new. What shrank is the number of cases.

`compute_resume_gap` remains for versions 1 to 4, and derives from the incarnation's number instead of the clock.

## Cost

A recovery needs the operator's keys at the resumed block, and every node needs this release to follow it. A new node of a resumed chain
restarts once, after its first handshake. The main path has one more comparison for each block.
