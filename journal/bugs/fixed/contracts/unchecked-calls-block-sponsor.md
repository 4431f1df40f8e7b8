# One player's calls to a stale node got all players of its sponsor refused

A tester of the core sent 20,000 unaffordable sponsored calls to a partitioned follower. It and its parent then answered `pending_limit` to other players for minutes.

**Cause.** A stale node and a parent skip the allowance checks, but added each call's whole `max_cpu_us` to the sponsor's pending bills.

**Fix.** A player's bills count against the sponsor only up to its limit with that sponsor.

**Cost.** Admission reads that limit for every sponsored call.

**Tests.** `unchecked_calls_hold_no_more_of_a_sponsors_allowance_than_their_players_limit`.
