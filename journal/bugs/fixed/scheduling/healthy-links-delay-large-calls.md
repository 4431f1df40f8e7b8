# A stopped producer delayed calls of 34 KB by up to 32 s on healthy links

A tester of the core restarted producers one by one. Another run lost calls of 40 KB at a producer whose turns were skipped.

**Cause.** The [backoff](large-transactions-stall-thin-links.md) blamed a large transaction for every lost view near it, and doubled up to 128 blocks,
which exceeds the default lifetime. During the probation a holder forwarded nothing, even if it had no turn.

**Fix.** Every four blocks that carried a similar size offset one lost view, up to four in a row. The backoff is at most 64 blocks, and a view that is lost
well into it restarts the doubling. Without that restart, a model of 21 producers still had waits of 142 views. A holder whose turns are skipped forwards after the backoff.

**Cost.** On thin links, attempts come up to twice as often. An occasional large call that meets a lost view still waits for 16 blocks and its holder's turn.

**Tests.** `paused_producers_on_healthy_links_make_no_large_call_expire`, `only_deliveries_of_a_similar_size_offset_a_bounded_number_of_lost_views`,
`holder_whose_turns_are_skipped_forwards_a_large_transaction_after_the_backoff`.
