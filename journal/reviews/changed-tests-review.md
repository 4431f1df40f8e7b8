# Review of the tests and promises that changed after 0.3.0

A reviewer who wrote none of the changes read each existing test that lost or changed a line since `b31a91f`. No test
was removed without a replacement, or ignored. Tests that are not listed only moved code, followed a changed signature
or gained assertions.

## Tests

| Test | Change | Verdict |
|---|---|---|
| `a_search_by_topic_reads_little_of_the_traffic_of_others` | Split. The old bound covers only blocks without a match; the old workload may read 1.5 times the pack | **Weaker, and not restorable.** Verifying an archived receipt takes its whole block |
| `archived_backups_import` | Sets `read_only` for the snapshot | Same assertions. A writer's refusal is intended, and has its own test |
| `replay_and_sync_from_the_archive`, `archived_packs_serve_the_receipts_that_the_release_returned` | No seeds, or the seed starts first | Same assertions. A silent seed now prevents the import, which has its own test |
| `cpu_exceeded_takes_precedence_at_exit` | Its overflow runs on version 3 | As strict. `overflows.rs` pins both versions |
| `tightest_limit_covers_the_loss_whatever_precedes_the_draw` | Split into three | Stricter: one script must pass on every version |
| `owed_calls.rs` | Sums the quota's and the sender's bytes; one test starts each case from the same state | As strict, given the new test of each counter |
| `blocks_before_the_start_share_no_code` | Replays the block instead of building it | As strict for replay. The built block was a bug, and has the opposite test |
| `only_the_latest_deployments_are_compiled_without_a_call` | 200 large modules for 500 small ones | As strict, since the queue's limit is in bytes |
| Two scheduler tests in `scheduling.rs` | Back to the workload and bounds before `fac3bd2` | Stricter. The fixture's leader takes a last step at the seal, and the bound on lateness stands |
| API stream ids | Follow the id's new form | As strict |
| `twenty_one_producers_follow_the_schedule_and_skip_six_dead_leaders` | Waits for the margin and the inactive peer together | As strict. They no longer come from one signal |
| TypeScript refusals | Shorter lifetimes or a WebSocket; two scripted tests are reversed | Same errors. Over HTTP a refusal comes at the expiry, since the prompt one could cause a second payment |

## Fault tests

No seed or limit changed.

| Test | Change | Verdict |
|---|---|---|
| Simulated loss of every journal | Same fault. It lasts 22 s for 5 s, and requires a halt and then the operator's resumption | The old expectation was the bug |
| Simulated protocol upgrade | Switches to version 4, also from 3 | As strict. Only the audit still switches to 3 |
| `conflicting_certificates_stop_a_node_with_evidence_and_across_a_restart` | Forks by `chain resume`, because `chain create` refuses | As strict |
| TypeScript failover | The fault hits the socket's actual node, and each test first waits for all nodes | Stricter: a failover must follow the fault |
| Audit schedule | A third protocol switch, with its own generator | Each seed keeps its faults and targets. The later half runs on version 4 |
| Audit record | Ends only after the short-lived transactions have expired | As strict. The old wait for an empty pool implied this, until invalid entries left the pool early |
| Audit checker | [Two checks are stricter](../bugs/fixed/node/loosened-audit.md) | |

After this review, `6402b18` loosened `delay_of_350_ms_makes_leaders_discard_drafts` from seed 1 to any 2 of 12 seeds, because it had failed. A tester reported that, and a developer
restored the original, which passes. Its random delays reach the path by chance: seeds 1 to 12 discard 2, 3, 1, 1, 2, 3, 2, 2, 0, 0, 3 and 2 drafts, and it requires 2.
The additional `each_block_that_arrives_after_the_leader_timeout_discards_a_draft` forces the path three times, and requires 3 discarded drafts on each of those seeds.

## Promises

| Text | Verdict |
|---|---|
| G3 excepts a transaction that a final block makes invalid | **Weaker**, as the cost of a fix: such entries filled the pool |
| An empty producer starts from a snapshot after 30 s without a peer that has block 1 | **Weaker**, as the cost of a fix. With the other producers down for 45 s and a pruning follower up, it kept no earlier block. `storage.archive` prevents that |
| G4 names the node as the source of the error | It never held for a proxy's error |
| G6 adds resource charges to `time_exceeded`; a reservation is said to stop only `max_cpu_us` | The billing page of 0.3.0 stated both limits. [A producer can still end a drawn run](../bugs/limits/producer-ends-drawn-run.md) |
| The runbook dropped "does not vote twice", and billing that `player_allowance_us` "is what one account can cost" | **Reworded without a fix.** Both are known issues with expected failures: [votes](../bugs/limits/released-vote-conflicts.md), [allowances](../bugs/fixed/contracts/window-first-day.md) |
| Version 3 falls short of P4 | Its rules are released; version 4 has the fix |

## The fixes of draws, links and clocks

Two testers who wrote none of these fixes compared every test that they changed. These remain less strict:

| Test | Change | Reason |
|---|---|---|
| `slow_reads_do_not_cancel_a_draw` | 3.75 s of reads became 1.5 s | The longer extension [let a player stall the chain](../bugs/fixed/draws/extension-stalls-chain.md). The rest is a known issue |
| `draw_that_the_disk_has_cancelled_suspends_its_action` | Two cancelled draws instead of one | One outage [suspended a game](../bugs/fixed/scheduling/disk-outage-suspends-game.md) |
| `leader_counts_a_cached_comparison_once_in_each_block` | It first uses up the uncounted parsing | The stricter count [limited ordinary games](../bugs/fixed/contracts/abi-estimate-limits-throughput.md) |
| `nginx_reuses_its_connections_for_checks_and_requests` | 12 connections became fewer than one for each request | A check that times out on a busy machine adds one. The limit of 12 is back, with checks that cannot time out |
| Two tests of the Rust client | No cases for nodes of 0.1.0 | The client's fallbacks for them are deleted |

The test of [the first day's allowance](../bugs/fixed/contracts/window-first-day.md) became an ordinary one with no change of code.

## The fixes of handshakes, gaps and tabs

A model that wrote none of these fixes compared every test that changed from `a66917a` to `bd1f3c4`, and the change of `guest.test.ts` in `ebfbcbf`.
It ran only the first test below, and read the others.

| Test | Change | Verdict |
|---|---|---|
| `delay_of_350_ms_makes_leaders_discard_drafts` | **Seed changed:** 30 of seeds 1 to 60 must discard 2 drafts, instead of seed 1. Same fault and duration | The test was wrong, and no regression shows. The count only proves that the path ran, and seed 1's logs before and after `c1a5bee` differ from 1.585 s, before the fault. Now 42 seeds reach 2, with 134 drafts in all. Stricter: all 60 runs must pass the checker. The test that forces the path is unchanged |
| `frozen_follower_without_players_does_not_get_every_request` | **Limit changed:** six requests get 60 s each for 5 s. One later request whose check began at the frozen follower must take under 1 s | **Weaker** for the six. The new check retries for 180 s, so it bounds only the fastest request. `nginx_holds_no_request_at_a_frozen_follower` keeps 5 s, with mocks |
| `nginx_skips_a_frozen_follower_while_all_are_stale`, a former known issue | **Limit changed:** one request in 180 s must skip the follower, instead of one of the first four. It adds clients that abort | **Weaker.** Four depended on the machine's speed through `fail_timeout=2s`, but a rare skip now passes |
| `nginx_reuses_its_connections_for_checks_and_requests` | At most 12 connections instead of 59, with timeouts of 600 s for 500 ms | Stricter |
| `chain_resume_keeps_blocks_whose_certificates_are_only_in_the_journal` | Keeps every block, kills the node later, and expects the journal's last certified block | As strict. The expected height comes from the node's own reader, but must be at least 6 |
| `pruned_copy_whose_state_is_ahead_of_its_blocks_starts`, a former known issue | Same copy. It must catch up with the producer's blocks, and refuse to start without a seed | Stricter |
| `node_catches_up_and_attaches_over_a_round_trip_of_seconds`, a former known issue | Height 40 for 10 in the same time, a parent, and a case of 4 s | Stricter |
| `the_gap_of_a_recovery_is_no_lasting_failure`, a former known issue | The writer first declares the loss. Eight cases check reads and searches too | Stricter for a declared gap, but **narrower**: the original scenario still fails, as `a_gap_that_no_recovery_has_caused_stays_a_failure` now requires. A gap from an earlier recovery needs [the operator's record](../bugs/fixed/recovery/accepted-gap-keeps-alert.md) |
| "A repeated call keeps its lifetime while block time runs slow", a former known issue | Same body | As strict |
| `known_issue_late_finalization_sets_the_bound_back` | Deleted. `new_blocks_are_not_old_while_block_time_returns_to_the_clocks` checks the reported ages | Another assertion, rightly: the bound still goes back, [as it must](../bugs/fixed/consensus/clock-bounds-never-converge.md). The new test's arrivals are modelled, not a chain's |
| Four tests of `upgrade_checks`, and `upgrade_that_breaks_an_index_or_past_events_is_refused` | Pause the contract before an index's function changes | The old expectation was the bug. Every refusal is still tested on a running contract |
| The tests that use `build_changed_index` | The function differs for one price instead of halving all | As strict: halving is now refused before the activation. The prepared deployment is also submitted again |
| The Rust client's mock node | Sends the slot and age headers | As strict |
| "A guest whose key a crash has lost from localStorage gets the same account" | Clicks "Continue as", not "Create an account and play" | Stricter: the account must return without a second sign-up |
| The two new known issues of `slow_draws` | Up to ten calls, each with 6 s of real time. Any lost view counts | **Doubtful:** a busy machine or the fault alone can lose a view, so a fix may not show. At 0.05 cores, short calls lose one too |
| The new `nginx_spreads_requests_over_followers_that_pass_only_the_slow_check` | Retries for 180 s until one request avoids the first follower | It detects the bug, but not an uneven spread |

After this review, the three nginx tests got the reviewer's repairs: the limit of 5 s, one skip in four requests with a `fail_timeout` of 600 s, and an answer from each follower.

A tester read the tests that `041e070` changed. `recovery_reaches_only_plain_players` is as strict under version 3, and asserts a **weaker** rule under version 4: a role can take over a sponsor within its limit. No unit test of the audit covers that rule's model.
That rule [was undone](../bugs/fixed/contracts/role-recovers-sponsor.md), and the test is as strict as before under both versions.

## The fixes of timeouts, backups and large receipts

Testers who wrote none of these fixes read the tests that changed from `76e2a50` to `1be4b49`.

| Test | Change | Verdict |
|---|---|---|
| `message_loss_of_28_s_makes_a_producer_decline_turns` | **Seed changed:** some of 40 seeds must reach the limit, instead of seed 1, which no longer does | Mildly **weaker** with 8 required seeds. It now requires 12, as the tester proposed; 15 reached it before the change, and 18 after |
| The two known issues of the commands' `slow_draws` | Deleted, for a simulation and a test of the meter | **Weaker, not undone:** they ran real processes. They counted any lost view, and an exact version missed the bug in 1 of 10 runs |
| `count_repeated_draws`, `has_reported_delay` | Counted only announced receipts, and kept only the last report | Weaker, and restored |
| "A history continues from a newer node's cursor" | Its mock accepted a request without a cursor | Weaker, and restored |
| `callWithFault` | Ignored the record of a backup's removal | Weaker. It now requires that a reload clears that record |
| Two checks of an empty `localStorage` | They poll, because that record outlasts a call by one write | Slightly weaker, and justified |

## The fixes of guests' backups, deployments and refused keys

A model that wrote none of these changes read the tests that `5ca9c93`, `b5152ee` and `264115a` changed. It did not run them.

| Test | Change | Verdict |
|---|---|---|
| `guest.test.ts` | **Limit changed:** the sign-up role may create 100 accounts a day instead of 50 | As strict. That is the fixture's supply of accounts, of which the tests' one address gets half. No test in the file asserts it, and `sign-up.test.ts`, which tests the limit, is unchanged |
| The audit's prize game | Posts its two deployments to a node instead of using `tx send` | As strict. The same signed bytes must still be final and `executed`, now without failover. The modules, faults and checker are unchanged. The audit no longer runs `tx send`, whose refusal is intended and has `each_command_that_deploys_refuses_a_call_that_would_cancel_a_draw` |
| `producer_starts_outside_the_mesh_until_a_seed_or_a_producer_accepts_its_network_key` | Replaced by `producers_resume_after_an_outage_although_their_only_seed_closes_connections` | **Weaker** for exclusion, because that rule [was undone](../bugs/fixed/consensus/refusing-seed-halts-chain.md). Stricter for progress: no producer has a working seed, where one lacked it. The seed is a listener that closes, not a node with another key |

The deleted test also showed that an excluded producer joins the mesh without a restart once the reason has ended. That path remains for a
producer that a seed's branch has superseded, and the tests of `lost_disks` do not reach it. At `264115a`, the
[known issue's](../bugs/fixed/consensus/mesh-ignores-network-key.md) test covers a producer that keeps running, but not one that starts with a refused key.

## The mesh's check of the network key

A tester who did not write fc7b8a6 read its two changed tests. `chain_is_not_created_or_resumed_over_known_final_blocks` is as strict as
before. `replaced_network_key_excludes_a_running_producer` watched the halt for 15 s instead of 180 s, which was restored.

Another tester read the two pipe tests of `tx send` that c09f3c2 changed. Both are as strict as before for batches whose ids are deferred.

## The compile trigger

A reviewer found the old `hot_contract_is_interpreted_unbilled_and_then_compiled` [wrong](../bugs/fixed/node/hot-contract-test-depends-on-speed.md), and its
replacement slightly weaker in two ways. It lacked the step from idle to hot on one engine, which was restored. It also skips the idle check
if the call takes over 5 ms, which six runs did not (0.6 to 1.1 ms).
