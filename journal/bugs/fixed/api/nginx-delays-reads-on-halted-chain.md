# On a halted chain, nginx delayed every request at each frozen follower

**Found by** a tester of the browser clients. With one of three followers paused, each request took 2 to 3 s. With two,
it took 5 to 6 s, and 4 of 6 TypeScript reads and all 6 commands failed. Through HAProxy, each took under 40 ms.

**Cause.** While no follower is fresh, the [fallback checks](nginx-frozen-follower.md) tried every follower for every
request. nginx passes a check to the next follower after a 503 only if it also counts that as a failure, so a group
cannot leave out frozen followers without leaving out stale ones.

**Failed attempt.** Each fallback check got its own group with `max_fails=1 fail_timeout=10s`. With two followers
paused, the first request took 5 s and the next ones 1 to 12 ms. But a follower that had become fresh, and answered in
700 ms, stayed left out: 9 of 9 reads went to a stale follower, against none without the change.

**Fix.** The slow check has a group for each follower, in which a timeout counts as a failure and a 503 does not. The
check for any follower first asks those that have not failed it. A check outlives its client, because nginx counts an
aborted one as passed, and the TypeScript client gives up after 1 s. With two of three followers paused, the median
read took 3 ms instead of 5.0 s. All 6 TypeScript reads and 6 commands succeeded, against none.

At first every slow check began at the first follower. A tester of this fix found all 300 sockets there after a halt.
It now begins at a random one, and in three halts no follower got more than 154.

**Cost.** The file names each follower six times, and the slow check covers at most seven. One request in 10 s still
waits for each frozen follower: the slowest of 97 took 4.5 s. A follower that has failed the slow check gets only the
check of 500 ms for 10 s.

**Test.** `nginx_skips_a_frozen_follower_while_all_are_stale`, `nginx_prefers_a_slow_follower_as_soon_as_it_is_fresh`
and `nginx_spreads_requests_over_followers_that_pass_only_the_slow_check`.
