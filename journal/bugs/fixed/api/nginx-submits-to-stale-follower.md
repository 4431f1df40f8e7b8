# With one follower dead and one cut off, nginx gave a submission to the cut-off one

**Found by** a tester of the clients. One of 30 transactions expired although the third follower was ready. After the
fix, none.

**Cause.** A refused connection ended the search among the fresh followers.

**Fix.** A submission goes to a follower that has just passed [a health check](nginx-frozen-follower.md).

**Cost.** That of the checks.

**Test.** `nginx_submits_to_the_fresh_follower_beside_a_stale_and_a_dead_one`.
