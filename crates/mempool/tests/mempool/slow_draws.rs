//! Draws that wait long for the disk stand, and take a limited share of the chain's time.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_chain::{ReplayObserver, RunCost};
use meterchain_mempool::MempoolConfig;
use meterchain_platform::CpuClock;
use meterchain_types::ErrorCode;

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

/// Each run is long enough to extend its view, and takes twice what a block repays of a sender's debt.
#[test]
#[should_panic(expected = "known issue: long draws extend views without a limit")]
fn known_issue_repeated_long_draws_postpone_their_sender() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    let cost = RunCost {
        elapsed_ns: 62_000_000,
        has_drawn: true,
        ..RunCost::default()
    };
    let is_postponed = (0..40).any(|_| {
        submit_pending(&node, &node.sign_unlimited([0], "small_draw"));
        let block = node.produce_block();
        (node.mempool.get_cost_ledger()).record_runs(&block.entries, &[cost]);
        block.entries.is_empty()
    });
    assert!(
        is_postponed,
        "known issue: long draws extend views without a limit"
    );
}
