# The sign-up service replaced a ready node's `branch_abandoned` with a stale node's answer

**Found by** a tester of the clients. A stream that resumed from an abandoned block got 200 from a follower on that
branch.

**Cause.** The proxy of `serve-sign-up` and `contract serve` took every 409 for `wrong_chain`.

**Fix.** It asks another node only if the response names another chain than the request.

**Cost.** None.

**Test.** `only_another_chains_conflict_goes_to_a_stale_node`.
