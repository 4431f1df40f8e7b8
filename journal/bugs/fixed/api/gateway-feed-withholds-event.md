# A new feed on a gateway withholds an event

**Found by** a model that tested the gateways. Up to 34 of 1,200 new `skip_empty` feeds got a final event only with the player's next one. It also happened without a fault.

**Cause.** The reply that names a selector's covered height overtook a block that lacked the selector's entries. That block marked no subscriber, so nothing woke the feed to search it.

**Fix.** The feed also subscribes to the last uncovered height.

**Cost.** None.

**Test.** `new_feed_gets_a_block_that_was_sent_before_its_selector_and_arrives_after_the_reply`, seen failing without the fix.
