# On thin links, each attempt to include a large transaction can delay everyone by a few seconds

Status: open.

It remains of [the stall that a stress tester found](bug-large-transactions-stall-thin-links.md). With calls of 500,000 bytes pending, light calls had a p99 of 2.6 s
with 7 producers at 20 Mbit/s, and 3.5 s with 21 at 50 Mbit/s. Most of the large calls did not become final.

**Cause.** A chunk holds whole entries, and a relay sends it to each peer in turn. Light traffic does not reveal the bandwidth, so only an attempt shows that it is too low.

**Why it is open.** The fix is to split an entry across chunks, which released nodes cannot decode. Never trying would keep deployments off all links.

**Test.** `known_issue_no_transaction_is_included_that_a_thin_link_cannot_carry_in_time`.
