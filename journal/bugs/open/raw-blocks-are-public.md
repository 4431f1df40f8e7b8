# Anyone who reaches the API can rebuild the state, although snapshots are only for the admin address

Status: open.

**Found by** an earlier review.

**Cause.** `/v1/blocks/{height}/raw` is public.

**Attempts.** `state rebuild` succeeds on the public address with `api.public_admin_routes = false`.
No fix is possible without authentication. Closing that route would hide nothing: accounts, rows, code and decoded blocks
are public too, since the API has no authentication, and `verify` and `blocks export` use it. The admin address
protects the node from the cost of snapshots. Private data needs a proxy that authenticates.

**Test.** `known_issue_public_address_does_not_allow_a_replay_of_the_chain`.
