# A flood over many connections limits the other players at its address

Status: open.

**Found by** earlier reviews of player connections and of fair shares.

**Cause.** An address has a reserve for its light connections, and thousands of light connections use it up.
Simulations at one address likewise share a queue with those of similar cost.

**Attempts.** No change was made. Reads and simulations carry no signature, so such a flood looks exactly like
that many players. A reserve for each connection would give the address an unlimited rate. Other addresses keep
their share.

**Test.** `known_issue_flood_over_many_connections_spares_a_player_at_its_address`.
