# One number from a follower ends a gateway

**Found by** a model that tested the gateways. A `parent_height` of 2^64 - 1 in a row notice overflowed, and the gateway exited with all its sockets.

**Cause.** The link's values were used as they came. By reading, one message could also decode into gigabytes, and the queue of messages was bounded only in number.

**Fix.** `FollowerMessage::decode_checked` checks each message once. Lists whose items are much larger in memory have a maximum length, errors a maximum size, and both ends' queues a budget of bytes. A covered height counts only once the blocks below it are verified.

**Cost.** None that was measurable.

**Test.** `no_field_can_be_forged`, seen failing with only the check of `parent_height` removed. `overwritten_bytes_forge_nothing` is a seeded property test, which found nothing more, and `fuzz/decode_link_message.rs` a fuzz target, which found nothing in 5 million runs.
