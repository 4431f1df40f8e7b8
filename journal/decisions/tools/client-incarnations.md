# The TypeScript client after a recovery

## The problem

The client inferred a recovery from a later slot at a lower height, or from a height that was five minutes old. After a clock step the
abandoned branch has the later slots, so an open client signed expiries an hour ahead, and each call ended as `unknown_outcome` after 75 s.

## The design

The transport keeps the highest incarnation that a node has reported. A higher one resets the minimum height and closes the socket, and an
answer with a lower one is discarded, also if its headers arrived before the rise. The planner drops its clock, chain and contracts, and
repeats a plan whose reads span a rise. A subscription sends the incarnation in which it saw its position, so the node decides whether
that is abandoned. This replaced the inference from slots, its constant of five minutes, and the subscriptions' own checks of blocks.

| Option | Why not |
|---|---|
| Sign a call again after `wrong_incarnation` | The player decided on a state that may be gone, so the application gets the error |
| Fail one read after a recovery | Every caller would need a retry. `getFreshness()` has the number |
| Keep the inference for nodes of 0.4.0 | It is what failed. Such nodes count as incarnation 0 |
| Keep `min_height` in the socket's handshake | A page cannot read why a handshake failed, so it would not learn the incarnation there |

A saved position has only a height and a slot. After a recovery, one that is over 120 slots ahead of a ready node counts as abandoned at
once. A nearer one is decided when the chain reaches its height or its slot.

## A wrong guess

`createSession` repeats a stale addition unless the account's counters show a removal. I assumed that they advance in protocol version 5.
At first they did not, so it reinstated a removed key, which `key-changes.test.ts` showed. They now do, and that file runs at versions 4
and 5.
