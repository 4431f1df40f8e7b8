# Behind nginx, HTTP requests wait at a frozen follower

Status: open.

**Found by** a review of the journal. The slowest move took 6.9 s on a socket and 14 s over HTTP.

**Cause.** nginx has no periodic health checks, and its read timeout must allow a wait for finality.

**Attempts.** Each WebSocket handshake follows a health check with a timeout of 500 ms, which fixes sockets. The same
for HTTP would double the followers' requests, and was not built. HAProxy has health checks.

**Cost.** One more request for each handshake.

**Test.** `frozen_follower_without_players_does_not_get_every_request` and
`known_issue_nginx_holds_http_requests_at_a_frozen_follower`.
