# A command gave up on a receipt that one node could not return

**Found by** a tester of the clients, by reading.

**Symptom.** For a resent transaction that was final, `tx send` reported an unknown outcome and `account import` a
refusal, although another node had the receipt, or the same node would in a moment.

**Cause.** The Rust client took every `final` as complete, also with an error in place of its receipt.

**Fix.** It asks again until its deadline if that error is retryable, and otherwise 32 times for each URL. The
status stays `final`, and `account import` prints it.

**Cost.** A receipt that no node has is reported about 8 s later.

**Test.** `missing_receipt_is_requested_again_and_its_transaction_stays_final`.
