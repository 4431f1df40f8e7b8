# Clients and transactions after a recovery

## The problem

Two scripts stepped the clocks of four producers forward, corrected them, and resumed the chain from a backup.

- With a step of 400 s, a transfer of a lost block executed again after the documented wait of 5 minutes. An expiry is a slot of the
  abandoned branch, and the wait counted real time.
- With a step of an hour, an open client went on signing expiries of that branch, and each call ended after 75 s. A feed or a cursor
  counted as abandoned only once the chain had passed its slot or height, so it waited without an error. A minimum height got `not_ready`.

Both took the order of slots for the order of branches. A recovery now has a signed [incarnation](../../../docs/internals/recovery.md).

## The rule

In protocol version 5, a transaction is valid only in a block whose header has the incarnation that it names. One that names none counts as
0. The check precedes that of the maximum expiry, whose refusal is retryable and would be true for an hour. It needs no field of `Rules` of its own,
because under earlier rules neither a header nor a transaction has an incarnation.

| For a transaction that names none | Result |
|---|---|
| **It counts as 0** | Kept. The promise has no condition. Programs of 0.4.0 work until the first recovery, and then get a named refusal |
| It is always valid | The lost transactions of those programs run again |
| It is valid once it expires after a slot that the recovery states | Those programs keep working, but the promise rests on the operator's estimate of that slot, which was the fault. Even a recovery without a loss would refuse them for minutes |

The id of format 3 omits the incarnation, so a signer can choose to send a lost call again under its id. Nobody else can. Clients therefore
report `wrong_incarnation`, and do not sign again by themselves: a lost draw is known to its player.

Admission compares with the final header, and not with the next block's incarnation. They differ at the resumed block, where a node
answers nothing yet, and at the last block of version 4 on a resumed chain. There the next block removes what was admitted.

## Earlier versions

No node can enforce this without being told something. If every disk is lost, the backup is the same whether or not a transaction
with the expiry `E` was executed, and its bytes are those that an honest client signs shortly before `E`. So the abandoned
branch's last slot is a necessary input. `chain resume` takes it as `--last-slot`, computes the wait, and creates the signed statement only afterwards,
so no producer can start early.

| Option | Result |
|---|---|
| Take the archive's last slot | It is only a lower bound, because the newest blocks are not archived. It serves as a check: if it is ahead of the clock, the command refuses to guess |
| Producers refuse expiries up to the slot, and the chain runs meanwhile | Clients can send nothing for as long, and every node needs the slot |
| Mark new transactions by their salt | Programs of 0.4.0 would stop on a version whose rules they follow |
| Record the highest slot beside the key | The documented service cannot write there, and a record from a backup or from a producer that was down is again only a lower bound |
| **Require `--last-slot`** | Kept, after it was first rejected because it breaks the earlier procedure. The default was "now", a guess that ran lost transactions again after a clock step. The command now refuses, and names the question. `--last-slot now` states that the clocks were never ahead |

What remains before version 5 is a false statement by the operator, which by the argument above no node can detect.

## Positions

A request states the incarnation in which it saw a height. The node looks up where that incarnation ended on its branch, and answers
`branch_abandoned` if the height is above that. It reads no block, and a stale node can answer too.

The first plan was to append the incarnation to `HEIGHT-SLOT-ID`. It fails for the first recovery, which is the usual one: in incarnation 0 a
reference must keep the form that nodes of 0.4.0 accept. Nor can a missing part mean 0, since clients assemble references from blocks, and a lagging
node would then call a live block abandoned. History cursors are opaque, so they do have that part.

An `EventSource` sends only its last id. For such a request, a resumed chain uses G10: a fresh head that was due more than `max_age_ms`
after the request descends from every block that was final then. The error takes 5 s, in place of the length of the clock step.

The Rust client kept the id of a block, and compared a stale node's header with it in up to three more requests. It now compares two numbers.
It no longer detects a node that missed a recovery by release 0.4.0, whose stale answers stay marked as such.

## Result

Both scripts report that the promise holds, the first with 2 s in place of its wait. The open client's calls took 361 and 345 ms in a debug build.
