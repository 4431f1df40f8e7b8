# An unavailable archive made nginx leave out healthy followers

**Found by** a review of the journal. With mock followers, requests for archived blocks made later reads go to the stale
one.

**Cause.** nginx counts every 503 as a failure of the follower, including `archive_unavailable`.

**Fix.** For reads, only [the health checks](../api/nginx-frozen-follower.md) count.

**Cost.** That of the checks.

**Test.** `nginx_keeps_fresh_followers_whose_archive_is_unavailable`.
