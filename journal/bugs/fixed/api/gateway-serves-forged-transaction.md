# A follower forges a receipt's transaction

**Found by** a model that tested the gateways. A proxy re-encoded "player0 sent 1" as a settlement in which "player5 sent 1000000", and the gateway served it as verified. It also changed a real settlement's stake, and added a sponsor.

**Cause.** A leaf of the receipt tree had only the id. A settlement's id is one of its own fields, and an id of format 3 omits the sponsor, `max_cpu_us` and the incarnation. A block's `charged_us` had no proof either.

**Fix.** In version 6 the leaf has the transaction's digest and the root has the block's totals. On version 5 the gateway checks the whole block. [The decision](../../../decisions/api/gateway-verification.md) has the options.

**Cost.** A change of `receipts_hash` in version 6, with no further hashing. On version 5 each gateway receives every block whole, which added about 12 ms to the median at 4,000 transactions a second.

**Test.** `no_field_can_be_forged` and `no_field_can_be_forged_on_protocol_5`, both seen failing without the fix.
