# On thin links, a large deployment expires where 0.3.0 completed it

Status: open.

**Found by** a tester of the fixes.

**Symptom.** With 7 producers at 20 Mbit/s, modules of 250 and 400 KB expired. Under 0.3.0 they took 8 to 16 s. With
21 producers at 50 Mbit/s they passed.

**Cause.** By reading: after one lost view, the [backoff for large
transactions](bug-large-transactions-stall-thin-links.md) leaves only three or four attempts within a lifetime.

**Attempts.** Not attempted yet. The backoff stays, because without it any player stalls the whole chain on such
links. The next step is to exempt the deployments of accounts that have the right to deploy.

**Test.** `known_issue_deployment_reaches_the_next_leaders_after_one_lost_view` is expected to fail. It shows the
limit by itself, not the expiry on a network.
