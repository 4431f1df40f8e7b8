# On a halted chain, nginx failed a third of the requests once a follower had restarted

**Found by** a tester of the clients. 20 of 60 reads failed.

**Cause.** The fallback locations did not pass a 503 on to the next follower.

**Fix.** They do.

**Cost.** None.

**Test.** `nginx_skips_a_restarted_follower_while_all_are_stale`.
