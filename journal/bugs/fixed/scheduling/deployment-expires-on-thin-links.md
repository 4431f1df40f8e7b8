# On thin links, a large deployment expired where 0.3.0 completed it

**Found by** a tester of the fixes.

**Symptom.** With 7 producers at 20 Mbit/s, modules of 250 and 400 KB expired. Under 0.3.0 they took 8 to 16 s. With
21 producers at 50 Mbit/s they passed.

**Cause.** After one lost view, the [backoff for large
transactions](large-transactions-stall-thin-links.md) leaves only three or four attempts within a lifetime.

**Fix.** A deployment whose sender may deploy is exempt from the backoff, as a candidate and in forwarding. It also
counts against the forwarding quota as if no view had been lost. The tester's modules then took 7.0 to 8.5 s and 9.5 to 18.1 s.

**Cost.** A deployment can cost more views than another call. The exemption [needed a bound](deployment-stalls-thin-links.md).

**Tests.** `only_a_permitted_deployment_passes_the_limit_of_the_links`, `only_a_permitted_deployment_is_offered_to_each_leader_after_the_backoff`.
