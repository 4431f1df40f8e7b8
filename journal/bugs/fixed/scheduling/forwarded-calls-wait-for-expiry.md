# Calls that a follower accepted just before a pause got no answer until they expired

A reviewing tester paused a contract under load. 160 calls expired, and the follower replaced its parent as censoring.

**Cause.** The producer refused them from its newer state, and a refusal does not travel back to the follower. An upgrade and the end of an offer did the same.

**Fix.** A forwarded call gets no refusal that a block can record as a receipt.

**Cost.** Such calls take room in a block, and those of a paused contract are billed, like the ones that a producer had accepted itself.

**Test.** `relayed_call_gets_a_receipt_after_a_pause_an_upgrade_or_the_end_of_an_offer`.
