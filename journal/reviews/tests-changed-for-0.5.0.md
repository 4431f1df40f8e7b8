# Review of the tests and promises that changed after 0.4.0

A model that wrote none of the changes compared `4ac163fe` with `8ae8ddd7`. A script matched the tests by name: 1,828 before and 1,883 after, of which
181 names are gone and 236 are new. Sixteen of those 181 only moved into a macro that runs them under two protocol versions. No test was ignored or given
a retry. Tests that are not listed only moved, followed a changed signature or gained assertions.

## Weaker

| Test | Change | Verdict |
|---|---|---|
| `leader_that_stops_in_any_phase_of_its_slot…` | 900 ms became 1,100 ms | **Weaker, by design.** A frozen leader is noticed after 0.5 s of silence instead of a few beacons. The target is 1.5 s |
| `leader_that_stops_after_slow_syncs_have_ended…` | 1,000 ms became 1,100 ms | The same |
| `next_leader_frozen_at_the_handover_costs_no_slot` | One of the four runs may cost a slot | The same. The result of each run is now exact |
| `two_degraded_producers_of_seven…`, and its ignored version with 21 | The p99 omits the first two rotations, and no gap may exceed 2 s | **Weaker, by design.** A slow leader's first turn runs to its end |
| Its case of 400 kbit/s | Now expected to fail | **A [regression](../bugs/open/thin-uplink-keeps-its-turn.md)** |
| `draft_for_another_parent_is_never_streamed` | Two kills replace the delays. One discarded draft for each seed replaces two on average | A delay no longer loses a view. The checker's rule is unchanged |
| Four tests of message loss and delays in the simulation's `faults.rs` | One forced decline replaces them | Their counts depended on the timeouts, but they also checked the promises under those faults. **Restored** as `lasting_message_loss_and_delays_keep_the_promises`, with the faults of the first two and fewer seeds |
| `no_draw_is_repeated_or_delays_the_seal_whenever_it_arrives` | `large_draw` took 190 µs for each reading instead of 390 | **Restored** at 390, with twice the lateness and the new assertion that no draw fails. Only a time stop could keep that run within its slot |
| `run_that_has_drawn_gets_a_receipt_within_its_limit…`, `real_time_stop_omits_a_run…`, two in `slow_calls.rs` | No bound on the time within a reservation | The bound was the bug. `drawn_runs.rs` asserts the opposite |
| The two tests with 50,000 pending transactions (a later change) | Each partition ends with 300 ms of an isolated leader | As strict: the counts and seeds are the same. A heal alone no longer always abandons the block |
| `known_issue_slow_draw_delays_no_other_draw_at_a_distant_leader` | Passes with a draw within the default limit | Fixed only for that size, as its new name says |
| `known_issue_start_leaves_a_contract_of_a_large_chain_uncompiled`, `known_issue_long_keys_raise_the_charge…` | They now assert that behaviour | Not fixed in the chain. The first shows that a draw still replays, and the SDK hashes text keys |
| `turn_that_fails_late_is_retried_after_two_rotations` | Lost its assertion of the reported reason | The skipped turns are still asserted |

## Deleted with their subject

| Tests | Subject |
|---|---|
| 17 in `turns/tests.rs`, 2 in `reputation.rs`, 5 in `abandonment.rs`, 9 in `slow_draws.rs`, and single ones in `leader`, `consensus` and `stream` | Extensions, announcements, beacons and the detection of CPU limits. 15 tests of the deadline and `simulation/draws.rs` replace them |
| `network/abandoned_branch.rs`, and parts of `archive_restore.rs`, `lost_disks.rs` and `history/branches.rs` | The inference of the live branch from slots and seeds. A node whose seeds do not answer now imports the archive, which reverses one test |
| 11 in `upgrade_checks.rs`, and `index_skips_entries_that_other_code_left_behind` | The deployment's check of indexes. An incomplete index now refuses reads, which `row_evolution.rs` and `model.rs` test |
| 34 in `web/tests`, and `outbox-backup.test.ts` | The second copy in `localStorage`. The cases of a full disk, a closed database and a reload remain for the one store |
| 3 in `command_answers.rs`, `idle-feeds.test.ts`, 3 other TypeScript tests, and the assertion of a snapshot in `new_node_takes_a_snapshot_although_every_follower_declines` | Nodes of 0.3.0 and earlier |
| Expected failures of inherent limits | They are in [limits.md](../../docs/reference/limits.md) |

Stricter: the tests of account changes run under versions 4 and 5, the longest battle must succeed on the slowest producer under every version, the audit
accepts no `time_exceeded` after a draw from version 5 on, and four expected failures of the simulation are ordinary tests.

## Promises

| Promise | Change | Verdict |
|---|---|---|
| P3, G2, G16 | They cover more | Stronger |
| G7 | It lists its assumptions | Stronger in fact, since 0.4.0 broke it. See [the review of draws](draws-under-one-rule.md) |
| G12 | One call's resources can overdraw a sponsor's offer | **Weaker, with a [reason](../decisions/protocol/sponsor-overdrafts.md):** that amount stayed unpaid before |

Every test that `guarantees.md` names exists.

## Not covered

The rewritten `turns/tests.rs`, `history/branches.rs`, `outages.test.ts`, `guest.test.ts` and `tabs.test.ts` were compared by their tests' names, and the last
three also by the assertions of the tests that kept theirs. The audit's recorder and its recovery scenario, the simulation's own checker and link model,
and changes after `8ae8ddd7` other than the two above were not read. That model ran only the restored test.
