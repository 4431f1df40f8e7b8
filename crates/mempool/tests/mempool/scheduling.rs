//! The mempool, the scheduler and the builder together, at the default budget.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_chain::{AbandonReason, RunStatus};
use meterchain_mempool::MempoolConfig;
use meterchain_platform::CpuClock;
use meterchain_types::{Block, ErrorCode, Name, Parameters, Rules, SignedTransaction};

use crate::fixture::*;

const LIGHT_COUNT: usize = 40;
/// A quarter of the p99 of an undisturbed chain.
pub const MAX_LATENESS: Duration = Duration::from_millis(130);

fn create_node(rules: &Rules) -> TestNode {
    TestNode::with_rules(
        MempoolConfig::default(),
        Parameters::DEFAULT_CAPACITY,
        rules,
    )
}

/// A machine on which each reading of the work clock takes `step_ns`, and none of the CPU clock does.
struct WaitingClock {
    time_ns: AtomicU64,
    step_ns: u64,
}

impl CpuClock for WaitingClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn work_ns(&self) -> u64 {
        self.time_ns.fetch_add(self.step_ns, Ordering::Relaxed)
    }
}

/// Returns a node that needs `step_us` for each checkpoint. 400 is the speed of dependent loads.
pub fn create_slow_node(rules: &Rules, step_us: u64) -> TestNode {
    let mut node = create_node(rules);
    let (time_ns, step_ns) = (0.into(), step_us * 1_000);
    node.clocks.cpu = Arc::new(WaitingClock { time_ns, step_ns });
    node
}

/// Signs calls of `action` by `senders`, each to another copy of the contract.
pub fn sign_rotating(
    node: &TestNode,
    senders: impl Iterator<Item = usize>,
    action: &str,
) -> Vec<SignedTransaction> {
    let sign_call = |(index, sender)| {
        node.sign_modified(sender, |body| {
            body.contract = get_player_name(index % COPY_COUNT);
            (body.action, body.max_cpu_us) = (action.parse().unwrap(), 200_000);
        })
    };
    senders.enumerate().map(sign_call).collect()
}

fn count_by_sender(blocks: &[Block], action: &str) -> BTreeMap<Name, usize> {
    let mut counts = BTreeMap::new();
    for entry in blocks.iter().flat_map(|block| block.entries.iter()) {
        if entry.transaction.action.as_str() == action {
            *counts.entry(entry.transaction.sender).or_default() += 1;
        }
    }
    counts
}

/// Produces blocks beside `backlog`. Each must be on time, and hold the light transactions of four
/// busy senders that arrive just before its seal.
fn produce_beside(
    node: &mut TestNode,
    backlog: &[SignedTransaction],
    block_count: usize,
) -> Vec<Block> {
    produce_beside_senders(node, backlog, &vec![4; block_count])
}

/// Like [`produce_beside`], with the number of light senders in each block.
fn produce_beside_senders(
    node: &mut TestNode,
    backlog: &[SignedTransaction],
    sender_counts: &[usize],
) -> Vec<Block> {
    submit_pending(node, backlog);
    let produce_block = |sender_count| {
        let light = node.sign_calls((0..LIGHT_COUNT).map(|index| index % sender_count), "play");
        let (block, turn) = node.produce_block_with(&light);
        assert_eq!(node.submit_batch(&light), ["final"; LIGHT_COUNT]);
        assert!(
            turn.voter_time < BUILD_TIME + MAX_LATENESS,
            "{:?}",
            turn.voter_time
        );
        block
    };
    sender_counts.iter().map(produce_block).collect()
}

#[test]
fn busy_light_senders_enter_the_next_block_beside_any_new_backlog() {
    for (action, count) in [("medium", 5_000), ("heavy", 250), ("heavy_overflow", 250)] {
        for (sender_count, is_rotating) in [(1, false), (50, false), (50, true)] {
            let mut node = create_node(Rules::LATEST);
            let senders = (0..count).map(|index| 40 + index % sender_count);
            let backlog = match is_rotating {
                true => sign_rotating(&node, senders, action),
                false => node.sign_unlimited(senders, action),
            };
            let blocks = produce_beside(&mut node, &backlog, 2);
            let backlog_count: usize = count_by_sender(&blocks, action).values().sum();
            assert!(
                (1..count).contains(&backlog_count),
                "{action}: {backlog_count}"
            );
        }
    }
}

#[test]
fn light_transactions_enter_the_next_block_of_a_small_budget_beside_any_backlog() {
    for (action, count) in [
        ("play", 20_000),
        ("medium", 400),
        ("heavy", 200),
        ("heavy_overflow", 200),
    ] {
        for sender_count in [1, 50] {
            let mut node = TestNode::new(MempoolConfig::default(), 1_000);
            node.arrival_ms = 0;
            let senders = (0..count).map(|index| 40 + index % sender_count);
            let backlog = node.sign_unlimited(senders, action);
            // A busy light sender is told from the backlog once runs have shown what each costs.
            let blocks = produce_beside_senders(&mut node, &backlog, &[40, 4, 4]);
            let entry_count: usize = blocks.iter().map(|block| block.entries.len()).sum();
            let backlog_count = entry_count - 3 * LIGHT_COUNT;
            assert!(
                (1..count).contains(&backlog_count),
                "{action} from {sender_count} senders: {backlog_count}"
            );
        }
    }
}

#[test]
fn abandoned_trials_and_heavy_rejections_take_a_bounded_part_of_a_block() {
    let mut node = TestNode::new(MempoolConfig::default(), 60_000);
    let backlog = node.sign_unlimited((0..1_000).map(|index| index % 90), "heavy_overflow");
    submit_pending(&node, &backlog);
    let (block, turn) = node.produce_block_with(&[]);
    assert!(!block.entries.is_empty());
    let run_fuel: u64 = turn.runs.iter().map(|run| run.cost.fuel).sum();
    assert!(run_fuel < 400_000_000, "{run_fuel}");
}

#[test]
fn rejections_of_one_sender_or_in_a_popular_action_demote_no_other_caller() {
    for (sender_count, paid_count) in [(1, 0), (10, 30)] {
        let mut node = create_node(Rules::LATEST);
        let sign_calls = |node: &TestNode, senders: Vec<usize>, length| {
            let sign_call = |sender| {
                node.sign_modified(sender, |body| {
                    (body.action, body.args) = ("heavy_check".parse().unwrap(), vec![0; length]);
                    body.max_cpu_us = 200_000;
                })
            };
            Vec::from_iter(senders.into_iter().map(sign_call))
        };
        submit_pending(&node, &sign_calls(&node, (0..paid_count).collect(), 0));
        node.produce_block();
        let senders = (0..10).map(|index| 40 + index % sender_count);
        submit_pending(&node, &sign_calls(&node, senders.collect(), 1));
        node.arrival_ms = 300;
        let others = sign_calls(&node, (60..70).collect(), 0);
        node.produce_block_with(&others);
        assert_eq!(node.submit_batch(&others), ["final"; 10], "{sender_count}");
    }
}

#[test]
fn no_group_fills_a_size_budget_before_the_seal() {
    // Each fills a budget in far less time than the slot has: the cold keys, or the bytes.
    for (action, padding_bytes, count, sender_count) in [
        ("read_scattered", 0, 400, 1),
        ("read_scattered", 0, 400, 50),
        ("play", 2_500, 4_000, 50),
    ] {
        let mut node = TestNode::new(MempoolConfig::default(), 8_000);
        // The players' action is known to be cheap, as that of a running game is.
        submit_pending(
            &node,
            &node.sign_calls((0..2_000).map(|index| index % 40), "play"),
        );
        node.produce_block();
        let sign_call = |index: usize| {
            node.sign_modified(40 + index % sender_count, |body| {
                (body.action, body.args) = (action.parse().unwrap(), vec![0; padding_bytes]);
                body.max_cpu_us = 10_000;
            })
        };
        let backlog = Vec::from_iter((0..count).map(sign_call));
        for block in produce_beside(&mut node, &backlog, 2) {
            assert!(block.entries.len() > LIGHT_COUNT, "{action}");
        }
    }
}

#[test]
fn one_sender_takes_at_most_half_of_a_slot() {
    for (action, count) in [("medium", 2_000), ("heavy", 200)] {
        let mut node = create_node(Rules::LATEST);
        submit_pending(&node, &node.sign_unlimited(vec![50; count], action));
        let busy_ms = node.produce_block_with(&[]).1.busy_time.as_millis();
        assert!((200..250).contains(&busy_ms), "{action}: {busy_ms}");
    }
}

#[test]
fn time_to_store_writes_counts_against_their_sender() {
    for rules in Rules::ALL {
        let mut node = create_node(rules);
        submit_pending(&node, &node.sign_unlimited([50; 100], "write_large"));
        let (block, turn) = node.produce_block_with(&[]);
        // Their fuel alone would let all of them into one block.
        assert!(
            turn.runs
                .iter()
                .all(|run| run.cost.deferred_ns > run.cost.fuel / 10)
        );
        assert!(
            (20..50).contains(&block.entries.len()),
            "{}",
            block.entries.len()
        );
    }
}

#[test]
fn group_below_every_limit_of_one_sender_leaves_a_third_of_a_slot_idle() {
    let mut node = create_node(Rules::LATEST);
    submit_pending(
        &node,
        &node.sign_unlimited((0..6_000).map(|index| 40 + index % 50), "medium"),
    );
    let busy_ms = [(); 3].map(|()| node.produce_block_with(&[]).1.busy_time.as_millis());
    assert!(busy_ms[2] < 320, "{busy_ms:?}");
}

#[test]
fn heavy_run_waits_until_the_parent_is_final_unless_that_costs_it_its_time() {
    for (finality_ms, expected_ms) in [(0, 140), (30, 170), (300, 194)] {
        let mut node = create_node(Rules::LATEST);
        node.parent_finality_time = Duration::from_millis(finality_ms);
        submit_pending(&node, &node.sign_unlimited([50], "huge"));
        let (block, turn) = node.produce_block_with(&[]);
        assert_eq!(block.entries.len(), 1);
        // The voter starts when the leader has finished, and needs 140 ms too.
        let end_ms = turn.voter_time.as_millis() - 140;
        assert!((expected_ms..expected_ms + 5).contains(&end_ms), "{end_ms}");
    }
}

#[test]
fn long_calls_of_one_sender_do_not_demote_other_callers_of_the_action() {
    let sign_battles = |node: &TestNode, senders: Vec<usize>, length| {
        let sign_battle = |sender| {
            node.sign_modified(sender, |body| {
                (body.action, body.args) = ("battle".parse().unwrap(), vec![0; length]);
                body.max_cpu_us = 8_000;
            })
        };
        Vec::from_iter(senders.into_iter().map(sign_battle))
    };
    // The long calls end below and above the light lane's limit.
    for length in [50, 200] {
        let mut node = create_node(Rules::LATEST);
        submit_pending(&node, &sign_battles(&node, vec![50; 600], length));
        for _ in 0..3 {
            let battles = sign_battles(&node, (0..LIGHT_COUNT).collect(), 2);
            node.produce_block_with(&battles);
            assert_eq!(node.submit_batch(&battles), ["final"; LIGHT_COUNT]);
        }
    }
}

#[test]
fn large_transactions_leave_room_in_the_block_and_in_the_pool() {
    let config = MempoolConfig {
        max_bytes: 16 << 20,
        ..MempoolConfig::default()
    };
    let mut node = TestNode::new(config, Parameters::DEFAULT_CAPACITY);
    let sign_large = |player| {
        node.sign_modified(player, |body| {
            (body.args, body.max_cpu_us) = (vec![0; 500_000], 200_000);
        })
    };
    let codes = node.submit_batch(&Vec::from_iter((40..80).map(sign_large)));
    assert_eq!(
        codes,
        [&["pending"; 16][..], &["mempool_full"; 24]].concat()
    );
    for block in produce_beside(&mut node, &[], 3) {
        assert!(
            (41..=45).contains(&block.entries.len()),
            "{}",
            block.entries.len()
        );
    }
}

#[test]
fn heavy_senders_share_equally_across_blocks() {
    let mut node = create_node(Rules::LATEST);
    let senders = [50; 300].into_iter().chain([51; 150]).chain([52; 150]);
    let backlog = node.sign_unlimited(senders, "heavy");
    let blocks = produce_beside(&mut node, &backlog, 4);
    let counts = Vec::from_iter(count_by_sender(&blocks, "heavy").into_values());
    let [lowest, highest] = [counts.iter().min(), counts.iter().max()].map(|count| *count.unwrap());
    assert!(
        counts.len() == 3 && lowest >= 50 && highest - lowest <= 2,
        "{counts:?}"
    );
}

#[test]
fn huge_transaction_is_not_starved_by_smaller_heavy_ones() {
    let mut node = create_node(Rules::LATEST);
    let backlog = node.sign_unlimited((0..400).map(|index| 50 + index % 4), "heavy");
    produce_beside(&mut node, &backlog, 1);
    let huge = node.sign_unlimited([60], "huge");
    produce_beside(&mut node, &huge, 2);
    assert_eq!(node.submit_batch(&huge), ["final"]);
}

#[test]
fn heavy_and_unproven_calls_keep_a_share_under_a_light_backlog() {
    let mut node = create_node(Rules::LATEST);
    let sign_call = |index: usize| {
        node.sign_modified(index % 50, |body| {
            (body.action, body.args) = ("battle".parse().unwrap(), vec![0; 8]);
        })
    };
    submit_pending(&node, &Vec::from_iter((0..5_000).map(sign_call)));
    node.produce_block();
    let others = [
        node.sign_unlimited([60], "heavy"),
        node.sign_calls([61], "trap"),
    ]
    .concat();
    submit_pending(&node, &others);
    assert!(node.produce_block_with(&[]).1.busy_time >= BUILD_TIME);
    assert_eq!(node.submit_batch(&others), ["final"; 2]);
}

#[test]
fn no_draw_is_repeated_or_delays_the_seal_whenever_it_arrives() {
    for rules in Rules::ALL {
        // The last is slower than its leader plans. Only ending its draw could keep its block on time.
        for (action, step_us, max_lateness) in [
            ("small_draw", 390, MAX_LATENESS),
            ("limit_draw", 390, MAX_LATENESS),
            ("large_draw", 190, MAX_LATENESS),
            ("large_draw", 390, 2 * MAX_LATENESS),
        ] {
            for arrival_ms in [470, 400, 399, 300, 200, 100, 30, 1] {
                let mut node = create_slow_node(rules, step_us);
                node.arrival_ms = arrival_ms;
                let draws = sign_rotating(&node, 40..43, action);
                let mut turns = vec![node.produce_block_with(&draws).1];
                turns.extend((0..3).map(|_| node.produce_block_with(&[]).1));
                assert_eq!(node.submit_batch(&draws), ["final"; 3]);
                for turn in turns {
                    let case = format!("{action} at {arrival_ms} ms on version {}", rules.version);
                    assert!(
                        turn.voter_time < BUILD_TIME + max_lateness,
                        "{case}: {:?}",
                        turn.voter_time
                    );
                    let mut drawing_runs = turn.runs.iter().filter(|run| run.cost.has_drawn);
                    assert!(
                        drawing_runs.all(
                            |run| run.status == RunStatus::Included && run.error_code.is_none()
                        ),
                        "{case}"
                    );
                }
            }
        }
    }
}

#[test]
fn sender_that_outgrows_its_reservation_pays_and_then_gets_no_time_after_the_seal() {
    let mut node = create_slow_node(Rules::V3, 390);
    node.arrival_ms = 1;
    let (block, turn) = node.produce_block_with(&node.sign_unlimited([50], "endless_draw"));
    let receipt = &block.entries[0].receipt;
    assert!(
        matches!(receipt.error_code, Some(ErrorCode::TimeExceeded { .. })) && receipt.cpu_us > 0
    );
    assert!(turn.voter_time < BUILD_TIME + MAX_LATENESS + Duration::from_millis(2));
    let (block, _) = node.produce_block_with(&node.sign_unlimited([50], "endless_draw"));
    assert!(block.entries.is_empty());
}

#[test]
fn runs_without_a_receipt_do_not_starve_paying_heavy_senders() {
    for sender_count in [1, 40] {
        let mut node = create_slow_node(Rules::V1, 1_000);
        node.arrival_ms = 470;
        let senders = (0..40).map(|index| 40 + index % sender_count);
        submit_pending(&node, &node.sign_unlimited(senders, "huge"));
        assert!(node.produce_block().entries.is_empty());
        for _ in 0..4 {
            let large = [node.sign_modified(0, |body| {
                (body.args, body.max_cpu_us) = (vec![0; 20_000], 200_000);
            })];
            node.produce_block_with(&large);
            assert_eq!(node.submit_batch(&large), ["final"]);
        }
    }
}

#[test]
fn sender_whose_runs_leave_no_receipt_is_suspended_until_its_account_has_decayed() {
    let mut node = create_slow_node(Rules::V1, 1_000);
    submit_pending(&node, &node.sign_unlimited([50], "huge"));
    let has_stopped_run = |_| {
        let runs = node.produce_block_with(&[]).1.runs;
        (runs.iter()).any(|run| run.status == RunStatus::Abandoned(AbandonReason::RealTimeStop))
    };
    let stops = Vec::from_iter((0..40).map(has_stopped_run));
    assert_eq!(stops[..5], [true, true, true, true, false]);
    assert!((1..5).contains(&stops[5..].iter().filter(|has_stop| **has_stop).count()));
}

#[test]
fn block_holds_one_call_that_is_far_slower_than_its_fuel() {
    for rules in [Rules::V2, Rules::V3] {
        let mut node = create_slow_node(rules, 1_000);
        submit_pending(&node, &node.sign_unlimited(40..60, "huge"));
        for _ in 0..4 {
            let block = node.produce_block();
            let codes = Vec::from_iter(block.entries.iter().map(|entry| entry.receipt.error_code));
            assert!(
                matches!(codes[..], [Some(ErrorCode::TimeExceeded { .. })]),
                "{codes:?}"
            );
        }
    }
}

#[test]
fn draw_with_the_largest_reservation_runs_however_late_every_turn_starts() {
    for rules in Rules::ALL {
        for start_ms in [100, 200, 290] {
            let mut node = create_node(rules);
            node.start_time = Duration::from_millis(start_ms);
            let draws = node.sign_unlimited(0..10, "huge_draw");
            submit_pending(&node, &draws);
            let turns = [(); 10].map(|()| node.produce_block_with(&[]).1);
            assert_eq!(node.submit_batch(&draws), ["final"; 10], "{start_ms} ms");
            assert!(turns.iter().all(|turn| turn.voter_time <= BUILD_TIME));
        }
    }
}

#[test]
fn long_draws_of_an_action_with_many_senders_run_in_the_block_in_which_they_arrive() {
    let mut node = create_node(Rules::LATEST);
    submit_pending(&node, &node.sign_unlimited(0..5, "huge_draw"));
    node.produce_block();
    node.arrival_ms = 300;
    let draws = node.sign_unlimited(10..15, "huge_draw");
    node.produce_block_with(&draws);
    assert_eq!(node.submit_batch(&draws), ["final"; 5]);
}

#[test]
fn group_that_abuses_trust_makes_one_block_of_80_late() {
    let mut node = create_slow_node(Rules::LATEST, 190);
    node.start_time = Duration::from_millis(200);
    submit_pending(&node, &sign_rotating(&node, 0..10, "huge_draw"));
    let is_late = |_: &usize| node.produce_block_with(&[]).1.voter_time > BUILD_TIME;
    assert_eq!((0..80).filter(is_late).count(), 1);
}

#[test]
fn replayed_blocks_identify_a_suspect_before_this_node_leads() {
    for is_observed in [false, true] {
        let mut node = create_slow_node(Rules::LATEST, 390);
        let mut chain = node.chain.clone();
        if is_observed {
            let ledger = Arc::new(node.mempool.get_cost_ledger());
            chain = chain.with_replay_observer(
                Arc::new(WaitingClock {
                    time_ns: 0.into(),
                    step_ns: 25_000_000,
                }),
                ledger,
            );
        }
        let (block, _) = node.build_block(
            &node.final_state,
            1,
            &node.sign_unlimited([50], "small_draw"),
        );
        let state = chain.apply_block(&node.final_state, &block).unwrap();
        node.finalize_block((block, state));
        let (block, _) = node.produce_block_with(&node.sign_unlimited([50], "small_draw"));
        assert_eq!(block.entries.is_empty(), is_observed);
    }
}
