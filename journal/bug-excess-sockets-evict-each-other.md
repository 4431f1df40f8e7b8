# Players beyond a follower's connection limit evict each other

Status: open.

**Found by** a measurement of failover, in which that lasted up to 30 s.

**Cause.** The node serves every newcomer, and closes recent connections to make room. Those players reconnect,
and are newcomers again.

**Attempts.** No change was made. Refusing newcomers instead would let whoever came first keep every connection,
which `newcomer_gets_a_connection_and_a_stream_when_all_are_taken` forbids. Size `api.max_connections` and the
open-file limit for the players of a failed follower too.

**Test.** `known_issue_sockets_beyond_the_connection_limit_close_no_open_socket`.
