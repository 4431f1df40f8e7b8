# A gateway could not confirm a transaction from before every follower's snapshot

**Found by** a model that tested the gateways. It remained from [asking only one follower](gateway-asks-one-follower-for-history.md).

**Symptom.** If no reachable follower had the transaction's block, a follower answered `final` with `history_unavailable`, and a gateway `unknown` with that error.

**Cause.** The link had no proof of an id without its entry, and the follower's word would let any faulty follower call any transaction final.

**Fix.** A node already keeps the headers and the lists of ids that came with its snapshot, to pass that on. It now reports such an id as unstored. If no standby has the block, the gateway asks for the block's list of ids and the
headers up to the next certificate, and checks them against `transaction_ids_hash`. Fetching one lifetime of blocks before each snapshot was rejected, because after a recovery from a snapshot no peer has them.

**Cost.** The follower scans that file, newest block first. A proof has 32 bytes for each transaction of the block and up to 600 headers, and a reply ends after 4 MiB. With only followers of release 0.5.0 the answer stays `unknown` with the error.

**Tests.** `transaction_from_before_the_snapshot_of_every_follower_is_final`, whose predecessor was an expected failure, and `forged_proof_of_an_id_makes_no_transaction_final`.
