# A contract's history omitted the settlements that it paid for

**Found by** a model that tested the retries of protocol version 6, before its release.

**Symptom.** The totals of a contract without an offer showed 44,177 µs of the 172,837 that it had paid, and none of its rejected settlements.

**Cause.** The route searched by sponsor only for an account with an offer or a record of sponsored usage, and a settlement writes none. The filter kept a sponsor's rejections only if they were scheduled calls.

**Fix.** Under version 6 every contract counts as a sponsor, and the filter keeps every rejected entry that the chain has created.

**Cost.** A contract's history also reads the index of tags.

**Test.** `failed_ticket_is_listed_survives_upgrades_and_is_paid_after_a_repair`.
