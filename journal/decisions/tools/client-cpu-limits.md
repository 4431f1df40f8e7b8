# A move without a simulation

## Problem

`callAction` asked for a simulation and the contract's versions before each submission. Without the simulation it must choose `max_cpu_us` blind. Too low a limit is billed,
and if the run has drawn, repeating it would be a second roll.

## Options

| Option | Result |
|---|---|
| Let the node simulate at admission | Not built. It keeps the follower's cost, which was the reason to drop the request |
| Twice the earlier suggestion, at least 4,000 µs, raised from each receipt | Built first. In tests, a jump in a state-dependent cost and a costlier deployment each billed one failed attempt, and a jump after a draw failed the call |
| **The highest limit that the chain and the allowance permit** | Chosen. The same three cases take one request and no failed attempt, and the code that followed receipts is gone |

The first design assumed that a high limit is scheduled worse, as it was when lanes classified calls by `max_cpu_us`. The scheduler now uses measured time only, so a high limit
costs nothing but its reservation from the allowance. That reservation explains the rest of the design:

- A refusal names the available allowance, and is free. The next limit is half of what remains, so a player with 2,000 µs is back at one request after one refusal.
- Each concurrent call of a sender halves the limit, so that their sum stays near twice the first.
- The players of one sponsor reserve from one allowance. `pending_limit` therefore replaces the transaction at once and lowers later limits, instead of waiting for a block.
- Arguments whose size predicts more than the limit are simulated, so an absurd call still fails free of charge.

Only a lowered limit can be too low. The client then replaces the transaction once, unless it has drawn, and simulates that action from then on.

The fingerprint makes the request for the versions unnecessary, because the chain refuses a misread call. Protocol version 1 has none and keeps all requests. The expiry is counted
on the monotonic clock from the latest receipt. That clock stops while a phone sleeps, so a difference from the wall clock discards the count.

## Cost

A repeated action that fails, such as a second `buy_chest`, is now final and billed a few microseconds. The call after it is simulated again.

`sdk/typescript/tests/round-trips.test.ts` counts the requests on a devnet: three before, and one now.
