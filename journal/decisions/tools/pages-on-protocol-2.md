# The explorer and the client on protocol 2

Nothing here was timed. The problems came from reading the pages against `docs/reference/billing.md` and `docs/internals/consensus.md`.

## Who is blamed for a missed slot

The explorer divided a gap among the leaders that missed their turn in it, or else assigned it to the producer of the late block. That
assumed that a missed turn costs a timeout. Now a skipped leader usually costs nothing, a healthy leader's view can end through
`peer_votes`, and a block can be late because of its parent or its voters.

| Option | Result |
|---|---|
| Keep the attribution and exclude the producers in `skipped_producers` | Not built. The list describes the present, the table covers 120 blocks, and followers have no list |
| Let a follower's page ask a producer | Not built. Pages load nothing from other origins, and players cannot reach producers |
| Count missed slots for the chain, and mark a producer only on evidence | Chosen. It deletes the attribution |

The evidence is the node's own reason, or two consecutive turns without a block. A stale node's list is ignored, because a producer that is cut off
finds all its peers unreachable. The cost: a producer that is always slightly late, but never misses a turn, is not marked.

## Bills

A receipt has the bill and `resource_us`, but neither the meter nor the sender's `unpaid_us`. The page names the rule where those two values and
the band decide it. A bill inside the band and above the resource charge could be either, so there the page states the whole formula.

## Which fingerprint the client sends

The loaded ABI's fingerprint is the obvious choice, but it refuses calls that the client has just proved safe, such as an unmoved variant of a changed
enum, and every call after eight further deployments. The client already checks before signing that the deployed ABI gives the same bytes for the
same named arguments. It therefore sends the deployed action's fingerprint, which covers exactly the remaining interval, from signing to execution.

A page can stay open while the chain moves from version 1 to 2, so the cached version is not enough. On a version 1 chain each call reads
`/v1/chain` in parallel with its simulation. Once it has seen version 2, the client stops asking.
