# A flood over many connections limits the other players at its address

**Found by** earlier reviews of player connections and of fair shares.

**Cause.** An address has a reserve for its light connections, and thousands of light connections use it up.
Simulations at one address likewise share a queue with those of similar cost.

**Attempts.** At a limit of 100 a second, 60 connections with 10 requests a second each got 8 of another player's 40
requests refused. No rule can spare that player, so none was built. Reads and simulations carry no signature, so such a flood looks exactly like
that many players. A reserve for each connection would give the address an unlimited rate. Other addresses keep
their share.

**Fix.** A socket authenticates with a key of an account, and can carry reads and simulations. The accounts at an address divide
a second rate equally ([account limits](../../../decisions/api/account-limits.md)). An anonymous player still looks like the flood.

**Tests.** `flood_over_many_connections_spares_a_player_at_its_address`, whose player now has an account, and
`player_connects_plays_and_reads_at_an_address_that_is_over_its_rate`.
