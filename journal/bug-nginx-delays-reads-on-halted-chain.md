# On a halted chain, nginx delays every request at each frozen follower

Status: open.

**Found by** a tester of the browser clients. With one of three followers paused, each request took 2 to 3 s. With two,
it took 5 to 6 s, and 4 of 6 TypeScript reads and all 6 commands failed. Through HAProxy, each took under 40 ms.

**Cause.** While no follower is fresh, the [fallback checks](bug-nginx-frozen-follower.md) try every follower for every
request. nginx passes a check to the next follower after a 503 only if it also counts that as a failure, so a group
cannot leave out frozen followers without leaving out stale ones.

**Failed attempt.** Each fallback check got its own group with `max_fails=1 fail_timeout=10s`. With two followers
paused, the first request took 5 s and the next ones 1 to 12 ms. But a follower that had become fresh, and answered in
700 ms, stayed left out: 9 of 9 reads went to a stale follower, against none without the change. A group and a location
for each follower were not tried. They take an internal redirect each, and nginx allows a request ten.

**Test.** `known_issue_nginx_skips_a_frozen_follower_while_all_are_stale`.
