# On thin links, one player's large calls cost one view after another

A stress tester sent each of 7 producers at 20 Mbit/s one call of 500,000 bytes. The chain missed 57 of 95 slots, and up to 1,000 light calls expired.

**Cause.** Every holder forwarded its call to every leader, and every leader included one. An entry travels whole, which outlasted the view, and nothing learned from that.

**Fix.** A view that is lost within a block of such a transfer starts an exponential backoff for transactions of over half that size, and they are no longer
forwarded. The heavy lane's forwarding quota also follows the limit on the links. Limiting entries by that limit itself was rejected: any two lost views lower it,
so deployments would wait after every outage. The chain then missed 6 slots, and 9 with 21 producers at 50 Mbit/s, and no light call expired.

**Cost.** A deployment that happens to meet a lost view waits for 16 blocks, and then for its holder's turn. [Each attempt can still cost a view](large-transaction-costs-a-view.md).

**Tests.** `backoff_doubles_with_each_loss_and_ends_after_the_probation`, `large_transaction_is_not_offered_again_after_a_lost_view` and
`transaction_that_the_links_cannot_carry_waits_and_blocks_no_smaller_one`. Only the tester's runs covered them together.
