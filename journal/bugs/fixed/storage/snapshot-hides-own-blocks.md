# A snapshot made a node's own blocks unreadable

**Found by** a model that tested the operator's tools of 0.5.0. After the documented recovery on default settings, the one surviving
producer installed a peer's snapshot. Every node then answered 410 for its 400 blocks, and `blocks import` of the gap exited with 0 and
imported nothing.

**Cause.** The readable history was one range. A snapshot moved the earlier blocks to a list that only the backfill read, and only once it had closed the
gap from above. The importer skipped every block below the final height. A node with a budget deleted its blocks at a snapshot, however far it was below that budget.

**Fix.** [A history is a set of ranges](../../../decisions/storage/history-as-ranges.md). Reads by height, id and time, peers and exports reach each one, including those that
0.5.0 left on disk. `blocks import` fills gaps. `/v1/status` lists the ranges.

A model that reviewed this fix found that `account history` with several nodes, and `export receipts`, still missed those blocks. A page that was read from an earlier range now has that range's
`first_height`, and exports use the ranges of all nodes.

**Cost.** A start scans the last segment of a log from before a snapshot until it is packed. Blocks in a gap are proven by their certificates before their link to
the latest range is known, as in any catch-up.

**Tests.** `blocks_below_the_gap_of_format_5_are_served_passed_on_and_joined`, on a directory that 0.5.0 wrote,
`blocks_from_before_a_snapshot_stay_readable_within_any_sufficient_budget` and `no_sequence_of_snapshots_insertions_and_power_losses_loses_a_block`.
The last of them and the simulations `node_keeps_its_blocks_when_its_peers_have_pruned_the_next` and `surviving_blocks_reach_every_producer_after_a_recovery_from_a_newer_snapshot`
were seen to fail when detached packs were hidden again. The tester's script no longer shows the bug.
