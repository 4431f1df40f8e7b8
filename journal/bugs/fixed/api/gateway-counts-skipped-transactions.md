# A gateway counted final transactions as pending until their expiry

**Found by** the audit with gateways, which failed in CI and then in 7 of 17 local runs.

**Symptom.** After a partition of about 8 s, a gateway's `pending_count` stayed at 23 to 37 on an idle chain. It kept those transactions in
memory and sent them again at each failover. Its clients had their receipts.

**Cause.** A gateway forgot a transaction only when a block brought its entry. A follower replays at most 16 blocks for a gateway and otherwise
skips to its head, and the audit's partition lasts about 16 blocks, or longer on a slow machine. The gateway ignored the answers to its resubmissions.

**Fix.** A skip causes a resubmission, with or without a failover, and the gateway forgets what the follower reports as decided or invalid.

**Cost.** One more submission of the pending transactions for each skip.

**Test.** `transaction_of_a_skipped_block_stops_being_pending`.
