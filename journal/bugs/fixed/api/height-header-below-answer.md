# `Meterchain-Height` was below the height that the answer came from

**Found by** a tester who checked recorded requests against the promises, for reads with `height`, and a tester
of the clients, whose read after a view went backwards.

**Cause.** The headers described the head at the arrival of the request, and staleness was checked then. A read
that waits for a height and a queued simulation use a later head.

**Fix.** A route records each head that it selects. That checks its staleness, and the headers come from it.

**Cost.** One allocation for each routed request.

**Test.** `read_that_waits_for_a_height_reports_that_height`, `simulation_reports_the_height_that_it_ran_at`,
`staleness_is_checked_after_the_wait_for_a_height`.
