# Behind nginx, HTTP requests waited at a frozen follower

**Found by** a review of the journal. The slowest move took 6.9 s on a socket and 14 s over HTTP.

**Cause.** nginx has no periodic health checks, and its read timeout must allow a wait for finality.

**Fix.** Each request follows a health check with a timeout of 500 ms, and goes to the follower that has passed it. If
none does, the check allows 2 s, and then takes a stale follower. With one of three followers paused, every third
request had waited for its client's timeout. Afterwards the slowest took 503 ms.

**Failed attempt.** A check by `GET` left 500 closed sockets at each follower after 1,500 requests, because nginx closes
a connection whose body it has not read. The check uses `HEAD`.

**Cost.** The followers get twice the requests, which also count against an address's rate limit. The median read on one
busy machine took 0.70 to 0.88 ms, against 0.58 to 0.90 ms. With a frozen follower on a halted chain, a request takes
about 3 s. A request still waits if its follower freezes after the check, or if it is repeated after a 503.

**Test.** `nginx_holds_no_request_at_a_frozen_follower`, `frozen_follower_without_players_does_not_get_every_request`
and `nginx_reuses_its_connections_for_checks_and_requests`.
