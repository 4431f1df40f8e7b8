# A contract's history omitted its rejected scheduled calls

**Found by** two models, which tested the core and the connectors. A scheduled call that overflowed was in no history, and the contract's totals counted no rejection.

**Cause.** A rejection is left out of its sponsor's history, because anyone can name a sponsor. Only the chain can send an attempt of a scheduled call.

**Fix.** Such an attempt matches its sponsor with any outcome. The index already had it.

**Cost.** None.

**Test.** `history_of_a_sponsor_has_only_those_rejections_that_the_chain_has_sent`, which was seen to fail without the fix.
