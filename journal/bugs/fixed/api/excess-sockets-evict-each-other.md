# Players beyond a follower's connection limit evict each other

**Found by** a measurement of failover, in which that lasted up to 30 s.

**Cause.** The node serves every newcomer, and closes recent connections to make room. Those players reconnect,
and are newcomers again.

**Attempts.** With 400 sockets for 320 connections, the first 300 stayed open, and the other 100 were closed 1,817
times in 22 s. More players than connections leave some unserved under any rule, so none was built. Refusing newcomers instead would let whoever came first keep every connection,
which `newcomer_gets_a_connection_and_a_stream_when_all_are_taken` forbids. Size `api.max_connections` and the
open-file limit for the players of a failed follower too.

**Fix.** That attempt saw only two rules, to refuse every newcomer or none. A socket now replaces another only if that makes
the shares of addresses, and then of accounts, more equal, so replacements end. Other connections keep a sixteenth of the limit
([account limits](../../../decisions/api/account-limits.md)).

**Tests.** `sockets_beyond_the_connection_limit_close_no_open_socket`, `player_replaces_one_socket_of_a_flood_that_fills_the_node`,
`replacements_end_although_every_closed_socket_returns`.
