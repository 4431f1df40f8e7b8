//! Draws that wait long for the disk stand, and take a limited share of the chain's time.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_chain::{ReplayObserver, RunCost};
use meterchain_mempool::MempoolConfig;
use meterchain_platform::{CpuClock, observe_delays};
use meterchain_types::{CallId, ErrorCode, SystemAction};

use crate::fixture::*;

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
        waited_ns: 1_000_000_000,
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
fn second_draw_that_the_disk_has_cancelled_suspends_its_action() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    submit_pending(&node, &node.sign_unlimited(0..10, "large_draw"));
    let mut codes = Vec::new();
    for _ in 0..100 {
        node.clocks.cpu = Arc::new(SlowDiskClock(0.into(), |count| count * 15));
        let block = node.produce_block();
        codes.extend(block.entries.iter().map(|entry| entry.receipt.error_code));
    }
    assert!(
        matches!(codes[..], [Some(ErrorCode::TimeExceeded { .. }), Some(_)]),
        "{codes:?}"
    );
}

#[test]
fn only_a_repeated_long_wait_of_a_replay_suspends_an_action() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    let cost = RunCost {
        waited_ns: 30_000_000_000,
        ..RunCost::default()
    };
    for (player, expected_count) in [(0, 1), (1, 1), (2, 0)] {
        submit_pending(&node, &node.sign_calls([player], "play"));
        let block = node.produce_block();
        assert_eq!(block.entries.len(), expected_count);
        (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
    }
}

#[test]
fn repeated_hangs_of_single_reads_suspend_no_action() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    submit_pending(&node, &node.sign_unlimited(0..4, "small_draw"));
    let entry_counts = (0..30).map(|_| {
        node.clocks.cpu = Arc::new(SlowDiskClock(0.into(), |count| count.min(1) * 2_500));
        node.produce_block().entries.len()
    });
    assert_eq!(entry_counts.sum::<usize>(), 4);
}

/// Each run takes 31 ms, which is what a block repays of a sender's debt, and `factor` times as much real time.
struct LimitedCpuClock {
    reading_count: AtomicU64,
    factor: u64,
    /// The reading at which that time passes.
    stop_index: u64,
}

impl CpuClock for LimitedCpuClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        u64::from(self.reading_count.load(Ordering::Relaxed) > self.stop_index)
            * 31_000_000
            * self.factor
    }

    fn work_ns(&self) -> u64 {
        u64::from(self.reading_count.fetch_add(1, Ordering::Relaxed) >= self.stop_index)
            * 31_000_000
    }
}

#[test]
fn repeated_long_draws_postpone_their_sender_only_under_a_cpu_limit() {
    for (factor, expected_count) in [(1, 40), (2, 40), (4, 14)] {
        let mut node = TestNode::new(MempoolConfig::default(), 6_000);
        let entry_counts = (0..40).map(|_| {
            if node.mempool.get_status().pending_count == 0 {
                submit_pending(&node, &node.sign_unlimited([0], "large_draw"));
            }
            node.clocks.cpu = Arc::new(LimitedCpuClock {
                reading_count: 0.into(),
                factor,
                stop_index: 10,
            });
            node.produce_block().entries.len()
        });
        assert_eq!(entry_counts.sum::<usize>(), expected_count, "{factor}");
    }
}

#[test]
fn repeated_long_draws_of_a_replay_postpone_their_sender() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    let cost = RunCost {
        elapsed_ns: 20_000_000,
        stopped_ns: 42_000_000,
        ..RunCost::default()
    };
    assert!((0..40).any(|_| {
        submit_pending(&node, &node.sign_unlimited([0], "small_draw"));
        let block = node.produce_block();
        (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
        block.entries.is_empty()
    }));
}

/// Makes `node` replay a call of `heavy` by `player`, which runs for 20 ms and is stopped for `stopped_ms`.
fn record_stopped_replay(node: &mut TestNode, player: usize, stopped_ms: u64) {
    let calls = node.sign_unlimited([player], "heavy");
    let block = node.finalize_block(node.build_block(&node.final_state, 1, &calls));
    let cost = RunCost {
        elapsed_ns: 20_000_000,
        stopped_ns: stopped_ms * 1_000_000,
        ..RunCost::default()
    };
    (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
}

#[test]
fn heavy_run_after_a_draw_reports_a_delay_once_a_run_has_been_stopped() {
    for (stopped_ms, first_action, second_action, expected) in [
        (100, "small_draw", "heavy", true),
        (25, "small_draw", "heavy", false),
        (100, "play", "heavy", false),
        (100, "small_draw", "play", false),
    ] {
        let mut node = TestNode::new(MempoolConfig::default(), 6_000);
        record_stopped_replay(&mut node, 0, stopped_ms);
        submit_pending(&node, &node.sign_unlimited([1], first_action));
        let second_calls = node.sign_unlimited([2], second_action);
        node.arrival_ms = 440;
        let has_reported = Rc::new(Cell::new(false));
        let flag = has_reported.clone();
        let (block, _) = observe_delays(
            move |_| flag.set(true),
            || node.produce_block_with(&second_calls),
        );
        assert_eq!(
            (block.entries.len(), has_reported.get()),
            (2, expected),
            "{stopped_ms} {first_action} {second_action}"
        );
    }
}

#[test]
#[should_panic(expected = "known issue: the run that reveals a CPU limit has no extension")]
fn known_issue_first_stopped_run_after_a_draw_reports_a_delay() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    submit_pending(&node, &node.sign_unlimited([1], "small_draw"));
    let calls = node.sign_unlimited([2], "heavy");
    node.arrival_ms = 440;
    node.clocks.cpu = Arc::new(LimitedCpuClock {
        reading_count: 0.into(),
        factor: 10,
        stop_index: 400,
    });
    let has_reported = Rc::new(Cell::new(false));
    let flag = has_reported.clone();
    let (block, turn) = observe_delays(move |_| flag.set(true), || node.produce_block_with(&calls));
    assert_eq!(block.entries.len(), 2);
    assert!(
        turn.runs.last().unwrap().cost.stopped_ns > 0,
        "{:?}",
        turn.runs
    );
    assert!(
        has_reported.get(),
        "known issue: the run that reveals a CPU limit has no extension"
    );
}

#[test]
fn stopped_runs_postpone_only_their_senders_heavy_runs_after_a_draw() {
    for (first_action, player, expected_count) in
        [("small_draw", 0, 1), ("small_draw", 2, 2), ("play", 0, 2)]
    {
        let mut node = TestNode::new(MempoolConfig::default(), 6_000);
        record_stopped_replay(&mut node, 0, 1_000);
        submit_pending(&node, &node.sign_unlimited([1], first_action));
        node.arrival_ms = 440;
        let (block, _) = node.produce_block_with(&node.sign_unlimited([player], "heavy"));
        assert_eq!(
            block.entries.len(),
            expected_count,
            "{first_action} {player}"
        );
        assert_eq!(node.count_expired(&[]), 0);
    }
}

/// `play` draws, and then calls `trap` of the contract that its arguments name.
const DEBTOR_CONTRACT: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "reserve_fuel" (func $reserve_fuel (param i64)))
    (import "meterchain" "draw_random" (func $draw_random (param i32 i32)))
    (import "meterchain" "call_contract" (func $call_contract (param i32 i32 i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 64) "trap")
    (func (export "play")
        (call $reserve_fuel (i64.const 2000000))
        (call $draw_random (i32.const 32) (i32.const 8))
        (drop (call $call_contract (i32.const 0) (call $read_args (i32.const 0) (i32.const 32))
            (i32.const 64) (i32.const 4) (i32.const 0) (i32.const 0)))))"#;

#[test]
fn slow_retry_postpones_only_the_retries_of_its_callee() {
    let mut node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        genesis.contracts.last_mut().unwrap().code = wat::parse_str(DEBTOR_CONTRACT).unwrap();
    });
    let draws = ["player1", "player2"].map(|callee| {
        node.sign_modified(0, |body| {
            (body.args, body.max_cpu_us) = (callee.into(), 50_000)
        })
    });
    node.finalize_block(node.build_block(&node.final_state, 1, &draws));
    let sign_retry = |node: &TestNode, player, index: usize| {
        let id = CallId::new(draws[index].id(), 0);
        node.sign_system_action(player, &SystemAction::RetryCall { id }, 50_000)
    };
    let cost = RunCost {
        waited_ns: 30_000_000_000,
        ..RunCost::default()
    };
    for player in [10, 11] {
        submit_pending(&node, &[sign_retry(&node, player, 0)]);
        let block = node.produce_block();
        assert_eq!(
            block.entries[0].receipt.error_code,
            Some(ErrorCode::Unreachable)
        );
        (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
    }
    let retries = [0, 1].map(|index| sign_retry(&node, 12 + index, index));
    submit_pending(&node, &retries);
    node.produce_block();
    assert_eq!(node.submit_batch(&retries), ["pending", "final"]);
}
