# The rejoin gate

> Keeping a restarted producer from voting twice. Its poll, which counted every reply, is **superseded** by [lost-disks](lost-disks.md).

A producer that has lost its journal votes twice in a view, and a restored backup looks like a valid disk. The gate has to
prevent that without an operator flag, and without a deadlock when every producer restarts at once.

## Options

| Option | Result |
|---|---|
| Gate only if peers hold votes that the journal lacks | Rejected on paper. The engine keeps other producers' votes only in memory, so after a restart of all producers nothing reveals a rollback. It also makes the gate a rare path |
| Always gate, and sign nothing through view `H + 2` | Rejected on paper. No view ends without a quorum of votes, so the first start deadlocks |
| Always gate, but allow nullify votes that cannot conflict | Safe. The model check finds a deadlock: all producers crash after some have voted to notarize, and nobody may nullify that view |
| The same, and release the nullify vote of a stalled view | Chosen |

No rule gives both properties in full. A producer with an empty disk cannot tell whether it alone assembled a notarization
and voted to finalize. If the chain needs its vote, it must risk the conflict or halt forever. The release takes the risk only
after a new poll shows that no finalization exists, and the producer then counts as one fault.

The gate wraps the signature scheme, so the engine runs throughout and needs no restart to change from observer to voter.
One trap came with that: the engine journals a nullify vote only on its first attempt, and a released vote is a retry. The
gate therefore syncs its own limit once per start, which forbids a later finalize vote in such a view.

## Model check

| Configuration | States | Time on one busy core |
|---|---|---|
| One restart, three views, replies interleaved with votes | 8,449,541 | 32 s |
| Up to four independent restarts, one view | Not finished | Stopped at 148 s |
| All restart at once, one view, replies interleaved | 29,677,645 | 129 s; passed once, too slow for CI |
| All restart at once, one view, each poll one step | 1,436,694 | 6 s |

Observing through `H + 1`, ignoring reported notarize votes, ignoring peers that have left the view, and never releasing
each give a counterexample. They are kept as tests.

## What the simulation added

- A Byzantine reply that claims a notarize vote stalled the start of an epoch for 3 s. No honest producer ever finalizes
  views 1 and 2, so nullify votes are never withheld there.
- The first producer to enter a new epoch polled too early, waited 50 ms to retry, and by then had to observe views 3 and 4.
  A peer's own request now triggers a request to that peer.

## Costs

A restart costs about two slots of voting, plus 1 s if a peer is down. If the quorum needs the restarted producer and its view
had notarize votes, the release adds about 2.5 s. A Byzantine peer can stretch that to 20 s by claiming to be ahead.
