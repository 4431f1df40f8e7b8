# The response to a batch did not say which state had refused a transaction

**Found by** a tester of the clients. A node that was behind refused a new account's call, caught up while the
rest of the batch waited, and reported the later height.

**Cause.** One header stood for two states.

**Fix.** `Meterchain-Refusal-Height` names the earlier one. Lowering `Meterchain-Height` instead would have put
it below the receipts in the same response.

**Cost.** None.

**Test.** `batch_reports_the_height_of_its_refusals`.
