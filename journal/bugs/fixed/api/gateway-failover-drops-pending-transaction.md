# A failover drops a transaction of a new account

**Found by** a model that tested the gateways. The successor had not applied the sender's account, refused the resubmission, and the socket waited until `expired`.

**Cause.** A resubmission had no minimum height, and a final refusal removed the transaction.

**Fix.** No state below the gateway's last block may refuse a resubmission. The successor answers `not_ready`, and the gateway repeats it.

**Cost.** None.

**Test.** `pending_transaction_survives_a_failover_to_a_follower_that_lacks_its_sender`, seen failing without the fix.
