# The backfill lost blocks to its peers' pruning, and a node was ready without them

**Found by** a model that tested the operator's tools of 0.5.0. A producer that keeps every block took a snapshot on a slow link, and 123 final blocks ended on no node.
An emptied producer also stayed ready for minutes after the one peer with the old blocks had returned, so emptying that peer next lost them.

**Cause.** The backfill could only add blocks directly below the first readable one, so it fetched last what the peers prune first. After a search that found nothing, the pause doubled up to 300 s.

**Fix.** It asks every known peer for its ranges, and fetches from the oldest block upwards. While a gap remains it asks once a second, and is not ready from the first answer that names a block which it lacks.

**Cost.** The recent blocks below a snapshot arrive last, so `first_height` falls only when the gap closes. On a chain with lost blocks, each node that keeps every block makes one handshake a second with each peer that it knows.
A peer that names blocks and does not supply them keeps such a node from being ready, and is logged.

**Tests.** The simulations `backfill_fetches_first_what_the_peers_prune_first` and `emptied_producer_fetches_the_old_blocks_once_their_only_holder_returns`, which were seen to fail with the old order and with the old pause put back. Both of the tester's scripts no longer show the bug.
