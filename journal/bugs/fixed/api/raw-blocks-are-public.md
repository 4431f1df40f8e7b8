# Anyone who reaches the API can rebuild the state, although snapshots are only for the admin address

**Found by** an earlier review.

**Cause.** `/v1/blocks/{height}/raw` is public.

**Attempts.** `state rebuild` succeeds on the public address with `api.public_admin_routes = false`.
No fix is possible without authentication. Closing that route would hide nothing: accounts, rows, code and decoded blocks
are public too, since the API has no authentication, and `verify` and `blocks export` use it. The admin address
protects the node from the cost of snapshots. Private data needs a proxy that authenticates.

**Fix.** Raw blocks follow the admin routes, unless `api.public_raw_blocks` is set. The public address no longer offers a
replay of the chain at the node's cost. The data itself is still public, through the other routes.

**Test.** `public_address_serves_raw_blocks_only_if_the_operator_allows_it`.
