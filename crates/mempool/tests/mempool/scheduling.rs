use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_mempool::MempoolConfig;
use meterchain_platform::CpuClock;
use meterchain_types::{Block, ErrorCode, Name, SignedTransaction};

use crate::fixture::*;

/// The budget is 97 million fuel a slot.
fn create_node() -> TestNode {
    TestNode::new(MempoolConfig::default(), 1_000)
}

fn count_by_sender(block: &Block, action: &str) -> BTreeMap<Name, usize> {
    let mut counts = BTreeMap::new();
    for entry in block.entries.iter() {
        if entry.transaction.action.as_str() == action {
            *counts.entry(entry.transaction.sender).or_default() += 1;
        }
    }
    counts
}

/// Produces blocks beside `backlog`, and requires that each holds light transactions that arrive just
/// before its seal. Returns the blocks.
fn produce_beside(
    node: &mut TestNode,
    backlog: &[SignedTransaction],
    block_count: usize,
) -> Vec<Block> {
    assert!(
        node.submit_batch(backlog)
            .iter()
            .all(|code| *code == "pending")
    );
    let produce_block = |index| {
        // A busy light sender is told from the backlog once receipts have shown what each costs.
        let sender_count = if index == 0 { 40 } else { 4 };
        let light = node.sign_calls((0..40).map(|sender| sender % sender_count), "play");
        let (block, _) = node.produce_block_with(&light);
        assert_eq!(node.submit_batch(&light), ["final"; 40]);
        block
    };
    (0..block_count).map(produce_block).collect()
}

#[test]
fn light_transactions_enter_the_next_block_beside_any_backlog() {
    for (action, count) in [
        ("play", 20_000),
        ("medium", 400),
        ("heavy", 200),
        ("heavy_overflow", 200),
    ] {
        for sender_count in [1, 50] {
            let mut node = create_node();
            let senders = (0..count).map(|index| 40 + index % sender_count);
            let backlog = node.sign_unlimited(senders, action);
            let blocks = produce_beside(&mut node, &backlog, 3);
            let backlog_count: usize = blocks.iter().map(|block| block.entries.len() - 40).sum();
            assert!(
                (1..count).contains(&backlog_count),
                "{action}: {backlog_count}"
            );
        }
    }
}

#[test]
fn large_transactions_leave_room_in_the_block_and_in_the_pool() {
    let config = MempoolConfig {
        max_bytes: 16 << 20,
        ..MempoolConfig::default()
    };
    let mut node = TestNode::new(config, 6_000);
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
    let mut node = create_node();
    let backlog = node.sign_unlimited(
        [50; 60].into_iter().chain([51; 30]).chain([52; 30]),
        "heavy",
    );
    let mut totals = BTreeMap::<Name, usize>::new();
    for block in produce_beside(&mut node, &backlog, 8) {
        for (sender, count) in count_by_sender(&block, "heavy") {
            *totals.entry(sender).or_default() += count;
        }
    }
    let counts = Vec::from_iter(totals.into_values());
    let [lowest, highest] = [counts.iter().min(), counts.iter().max()].map(|count| *count.unwrap());
    assert!(
        counts.len() == 3 && lowest >= 5 && highest - lowest <= 1,
        "{counts:?}"
    );
}

#[test]
fn huge_transaction_is_not_starved_by_smaller_heavy_ones() {
    let mut node = create_node();
    produce_beside_heavy(&mut node, 2);
    let huge = node.sign_unlimited([60], "huge");
    node.submit_batch(&huge);
    produce_beside_heavy(&mut node, 2);
    assert_eq!(node.submit_batch(&huge), ["final"]);
}

fn produce_beside_heavy(node: &mut TestNode, block_count: usize) {
    let backlog = node.sign_unlimited((0..40).map(|index| 50 + index % 4), "heavy");
    produce_beside(node, &backlog, block_count);
}

#[test]
fn heavy_lane_keeps_a_share_under_a_light_backlog() {
    let mut node = create_node();
    node.submit_batch(&node.sign_calls((0..20_000).map(|index| index % 40), "play"));
    let heavy = node.sign_unlimited([60], "heavy");
    node.submit_batch(&heavy);
    node.produce_block();
    assert_eq!(node.submit_batch(&heavy), ["final"]);
}

#[test]
fn abandoned_trials_and_heavy_rejections_take_a_bounded_part_of_a_block() {
    let mut node = TestNode::new(MempoolConfig::default(), 60_000);
    node.submit_batch(&node.sign_unlimited((0..1_000).map(|index| index % 90), "heavy_overflow"));
    let (block, run_fuel) = node.produce_block_with(&[]);
    assert!(!block.entries.is_empty());
    assert!(run_fuel < 400_000_000, "{run_fuel}");
}

/// A machine on which each checkpoint waits for a millisecond that the CPU meter does not see.
#[derive(Default)]
struct WaitingClock(AtomicU64);

impl CpuClock for WaitingClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.fetch_add(1_000_000, Ordering::Relaxed)
    }
}

#[test]
fn runs_without_a_receipt_do_not_starve_paying_heavy_senders() {
    for sender_count in [1, 40] {
        let mut node = TestNode::new(MempoolConfig::default(), 6_000);
        node.clocks.cpu = Arc::new(WaitingClock::default());
        node.arrival_ms = 360;
        let senders = (0..40).map(|index| 40 + index % sender_count);
        node.submit_batch(&node.sign_unlimited(senders, "huge"));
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

/// A machine on which each reading of either clock takes 1 ms of CPU time.
#[derive(Default)]
struct SlowClock(AtomicU64);

impl CpuClock for SlowClock {
    fn thread_cpu_ns(&self) -> u64 {
        self.0.fetch_add(1_000_000, Ordering::Relaxed)
    }

    fn monotonic_ns(&self) -> u64 {
        self.thread_cpu_ns()
    }
}

#[test]
fn block_holds_one_call_that_is_far_slower_than_its_fuel() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    node.clocks.cpu = Arc::new(SlowClock::default());
    node.submit_batch(&node.sign_unlimited(40..60, "huge"));
    for _ in 0..4 {
        let block = node.produce_block();
        let receipts = block.entries.iter().map(|entry| &entry.receipt);
        let codes = Vec::from_iter(receipts.map(|receipt| receipt.error_code));
        assert!(
            matches!(codes[..], [Some(ErrorCode::TimeExceeded { .. })]),
            "{codes:?}"
        );
    }
}
