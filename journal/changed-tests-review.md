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
| Audit checker | [Two checks are stricter](bug-loosened-audit.md) | |

After this review, `6402b18` loosened `delay_of_350_ms_makes_leaders_discard_drafts` from seed 1 to any 2 of 12 seeds, because it had failed. A tester reported that, and a developer
restored the original, which passes. Its random delays reach the path by chance: seeds 1 to 12 discard 2, 3, 1, 1, 2, 3, 2, 2, 0, 0, 3 and 2 drafts, and it requires 2.
The additional `each_block_that_arrives_after_the_leader_timeout_discards_a_draft` forces the path three times, and requires 3 discarded drafts on each of those seeds.

## Promises

| Text | Verdict |
|---|---|
| G3 excepts a transaction that a final block makes invalid | **Weaker**, as the cost of a fix: such entries filled the pool |
| An empty producer starts from a snapshot after 30 s without a peer that has block 1 | **Weaker**, as the cost of a fix. With the other producers down for 45 s and a pruning follower up, it kept no earlier block. `storage.archive` prevents that |
| G4 names the node as the source of the error | It never held for a proxy's error |
| G6 adds resource charges to `time_exceeded`; a reservation is said to stop only `max_cpu_us` | The billing page of 0.3.0 stated both limits. [A producer can still end a drawn run](bug-producer-ends-drawn-run.md) |
| The runbook dropped "does not vote twice", and billing that `player_allowance_us` "is what one account can cost" | **Reworded without a fix.** Both are known issues with expected failures: [votes](bug-released-vote-conflicts.md), [allowances](bug-window-first-day.md) |
| Version 3 falls short of P4 | Its rules are released; version 4 has the fix |

## The fixes of draws, links and clocks

Two testers who wrote none of these fixes compared every test that they changed. These remain less strict:

| Test | Change | Reason |
|---|---|---|
| `slow_reads_do_not_cancel_a_draw` | 3.75 s of reads became 1.5 s | The longer extension [let a player stall the chain](bug-extension-stalls-chain.md). The rest is a known issue |
| `draw_that_the_disk_has_cancelled_suspends_its_action` | Two cancelled draws instead of one | One outage [suspended a game](bug-disk-outage-suspends-game.md) |
| `leader_counts_a_cached_comparison_once_in_each_block` | It first uses up the uncounted parsing | The stricter count [limited ordinary games](bug-abi-estimate-limits-throughput.md) |
| `nginx_reuses_its_connections_for_checks_and_requests` | 12 connections became fewer than one for each request | A check that times out on a busy machine adds one. The limit of 12 is back, with checks that cannot time out |
| Two tests of the Rust client | No cases for nodes of 0.1.0 | The client's fallbacks for them are deleted |

The test of [the first day's allowance](bug-window-first-day.md) became an ordinary one with no change of code.
