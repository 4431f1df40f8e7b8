//! Slow draws stand, and take a limited share of the chain's time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_chain::{ReplayObserver, RunCost};
use meterchain_mempool::MempoolConfig;
use meterchain_platform::{CpuClock, NodeEvent, ObserverGuard, observe_events};
use meterchain_types::{Rules, timing::SLOT};

use crate::fixture::*;
use crate::scheduling::{MAX_LATENESS, create_slow_node, sign_rotating};

/// Counts its readings. The function maps the number after the tenth to the milliseconds waited.
struct SlowDiskClock(AtomicU64, fn(u64) -> u64);

impl CpuClock for SlowDiskClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn work_ns(&self) -> u64 {
        self.0.fetch_add(1, Ordering::Relaxed);
        self.waited_ns()
    }

    fn waited_ns(&self) -> u64 {
        self.1(self.0.load(Ordering::Relaxed).saturating_sub(10)) * 1_000_000
    }
}

#[test]
fn slow_draws_stand_and_make_only_some_blocks_late() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    submit_pending(&node, &node.sign_unlimited(0..40, "small_draw"));
    let mut late_count = 0;
    for _ in 0..40 {
        node.clocks.cpu = Arc::new(SlowDiskClock(0.into(), |count| count * 15));
        let (block, turn) = node.produce_block_with(&[]);
        assert!((block.entries.iter()).all(|entry| entry.receipt.error_code.is_none()));
        late_count += usize::from(turn.busy_time > Duration::from_millis(700));
    }
    assert!((10..=16).contains(&late_count), "{late_count}");
}

#[test]
fn replayed_slow_draw_postpones_only_its_senders_calls_of_that_action() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    submit_pending(&node, &node.sign_unlimited([0], "small_draw"));
    let cost = RunCost {
        draw_ns: 1_000_000_000,
        ..RunCost::default()
    };
    let block = node.produce_block();
    (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
    let calls = [
        node.sign_unlimited([0, 1], "small_draw"),
        node.sign_calls([0], "play"),
    ]
    .concat();
    submit_pending(&node, &calls);
    node.produce_block();
    assert_eq!(node.submit_batch(&calls), ["pending", "final", "final"]);
    assert_eq!(node.count_expired(&[]), 0);
}

#[test]
fn hangs_of_single_reads_postpone_no_call() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    for _ in 0..4 {
        submit_pending(&node, &node.sign_unlimited([0], "large_draw"));
        node.clocks.cpu = Arc::new(SlowDiskClock(0.into(), |count| {
            u64::from(count > 20) * 2_500
        }));
        let (block, turn) = node.produce_block_with(&[]);
        assert!(block.entries.len() == 1 && turn.busy_time >= 5 * SLOT);
    }
}

struct FuelClock(AtomicU64);

impl CpuClock for FuelClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn work_ns(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

/// Makes each unit of fuel take 32 ns, as it can on the minimum hardware, while the guard exists.
pub fn use_slowest_code(node: &mut TestNode) -> ObserverGuard {
    use_slow_code(node, 32)
}

fn use_slow_code(node: &mut TestNode, ns_per_fuel: u64) -> ObserverGuard {
    let clock = Arc::new(FuelClock(0.into()));
    node.clocks.cpu = clock.clone();
    observe_events(move |event| {
        if matches!(event, NodeEvent::FuelIntervalUsed) {
            clock.0.fetch_add(ns_per_fuel * 100_000, Ordering::Relaxed);
        }
    })
}

/// Keeps 90 accounts calling `action` of `contract_count` contracts for ten minutes, at
/// the slowest speed of the minimum hardware. Returns how late each block is.
fn measure_lateness(action: &str, contract_count: usize, start_time: Duration) -> Vec<Duration> {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let _guard = use_slowest_code(&mut node);
    node.start_time = start_time;
    let produce_block = |index: usize| {
        let sender = index * 7 % 90;
        let call = node.sign_modified(sender, |body| {
            body.contract = get_player_name(index % contract_count);
            (body.action, body.max_cpu_us) = (action.parse().unwrap(), 200_000);
            body.expiry_slot = node.final_state.header.slot + 2;
        });
        node.arrival_ms = [470, 250, 1][index % 3];
        let (block, turn) = node.produce_block_with(&[call]);
        assert!((block.entries.iter()).all(|entry| entry.receipt.error_code.is_none()));
        turn.voter_time.saturating_sub(BUILD_TIME)
    };
    (0..1_200).map(produce_block).collect()
}

#[test]
fn one_contract_makes_few_blocks_late_and_by_about_a_second() {
    for (action, min_late_count) in [("small_draw", 0), ("limit_draw", 1)] {
        for start_time in [Duration::ZERO, Duration::from_millis(200)] {
            let lateness = measure_lateness(action, 1, start_time);
            let late_count = lateness.iter().filter(|time| **time > MAX_LATENESS).count();
            assert!(
                (min_late_count..=4).contains(&late_count),
                "{action}: {late_count}"
            );
            assert!(lateness.iter().all(|time| *time < 2 * SLOT + MAX_LATENESS));
        }
    }
}

#[test]
fn group_of_contracts_stops_finality_for_less_than_a_twentieth_of_ten_minutes() {
    let total: Duration = (measure_lateness("limit_draw", COPY_COUNT, Duration::ZERO).iter()).sum();
    assert!(total > 10 * SLOT && total < 60 * SLOT, "{total:?}");
}

#[test]
fn stall_holds_back_only_the_large_reservations_of_its_contract() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let guard = use_slowest_code(&mut node);
    let draws = sign_rotating(&node, 0..1, "limit_draw");
    assert_eq!(node.produce_block_with(&draws).0.entries.len(), 1);
    drop(guard);
    let calls = [
        sign_rotating(&node, 1..3, "limit_draw"),
        sign_rotating(&node, 3..4, "small_draw"),
    ]
    .concat();
    submit_pending(&node, &calls);
    node.produce_block();
    assert_eq!(node.submit_batch(&calls), ["pending", "final", "final"]);
}

/// A few hundred reads from a healthy disk take as long.
#[test]
fn contract_whose_stalls_fit_in_a_block_keeps_drawing_at_the_start_of_each_slot() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let _guard = use_slow_code(&mut node, 10);
    node.arrival_ms = 1;
    let late_count = (0..40).filter(|sender| {
        let draws = node.sign_unlimited([*sender], "limit_draw");
        let (block, turn) = node.produce_block_with(&draws);
        assert_eq!(block.entries.is_empty(), *sender == 1);
        turn.voter_time > BUILD_TIME
    });
    assert_eq!(late_count.count(), 1);
}

#[test]
fn group_that_proves_its_actions_with_cheap_calls_gets_no_larger_share() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let _guard = use_slowest_code(&mut node);
    node.arrival_ms = 1;
    let produce_block = |index: usize| {
        let sign_call = |sender, args| {
            node.sign_modified(sender, |body| {
                (body.contract, body.args) = (get_player_name(index), args);
                (body.action, body.max_cpu_us) = ("optional_draw".parse().unwrap(), 10_000);
                body.expiry_slot = node.final_state.header.slot + 2;
            })
        };
        let cheap_calls = Vec::from_iter((50..99).map(|sender| sign_call(sender, Vec::new())));
        let slow_call = sign_call(index, vec![0]);
        submit_pending(&node, &cheap_calls);
        node.produce_block_with(&[slow_call]).1.voter_time > 2 * BUILD_TIME
    };
    let stalls = Vec::from_iter((0..COPY_COUNT).map(produce_block));
    let stall_count = stalls.iter().filter(|is_stall| **is_stall).count();
    assert!((4..=6).contains(&stall_count), "{stall_count}");
}

#[test]
#[should_panic(expected = "is held back")]
fn known_issue_stalls_of_other_contracts_hold_back_no_large_reservation() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let guard = use_slowest_code(&mut node);
    node.arrival_ms = 1;
    let sign_draw = |node: &TestNode, index| {
        node.sign_modified(index, |body| {
            body.contract = get_player_name(index);
            (body.action, body.max_cpu_us) = ("limit_draw".parse().unwrap(), 200_000);
            body.expiry_slot = node.final_state.header.slot + 2;
        })
    };
    for index in 1..8 {
        let call = sign_draw(&node, index);
        node.produce_block_with(&[call]);
    }
    drop(guard);
    let call = sign_draw(&node, 0);
    let (block, _) = node.produce_block_with(&[call]);
    assert_eq!(
        block.entries.len(),
        1,
        "a contract without a stall is held back"
    );
}
