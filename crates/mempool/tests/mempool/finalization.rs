use std::collections::BTreeSet;
use std::sync::Barrier;

use meterchain_mempool::{Cursor, Mempool, MempoolConfig, MempoolStatus};
use meterchain_types::{Incarnation, Lineage, Outcome, PRECISION, Recovery, WINDOW_SLOTS};

use crate::fixture::*;

#[test]
fn every_outcome_stays_final_across_a_restart_until_it_expires() {
    let mut node = TestNode::with_defaults();
    let transactions = ["play", "trap", "overflow"].map(|action| node.sign_call(0, action));
    assert_eq!(node.submit_batch(&transactions), ["pending"; 3]);
    let outcomes: Vec<_> = node
        .produce_block()
        .entries
        .iter()
        .map(|entry| entry.receipt.outcome())
        .collect();
    assert_eq!(
        outcomes,
        [Outcome::Executed, Outcome::Failed, Outcome::Rejected]
    );
    while node.final_state.header.slot <= transactions[0].expiry_slot {
        assert_eq!(node.submit_batch(&transactions), ["final"; 3]);
        assert!(node.produce_block().entries.is_empty());
        node.mempool = Mempool::new(MempoolConfig::default(), node.final_state.clone());
    }
    assert_eq!(node.submit_batch(&transactions), ["expired"; 3]);
}

#[test]
fn an_entry_expires_when_the_final_slot_passes_its_expiry_slot() {
    let mut node = TestNode::with_defaults();
    node.submit_batch(&node.sign_calls([0], "play"));
    node.advance_slots(120);
    assert_eq!(node.mempool.get_status().pending_count, 1);
    node.advance_slots(1);
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
}

#[test]
fn skipped_heights_release_the_transactions_of_the_skipped_blocks() {
    let mut node = TestNode::with_defaults();
    let transactions = node.sign_calls(0..3, "play");
    node.submit_batch(&transactions);
    let (_, skipped) = node.build_block(&node.final_state, 1, &transactions[..2]);
    node.finalize_block(node.build_block(&skipped, 1, &[]));
    assert_eq!(node.select_all(), transactions[2..]);
}

#[test]
fn admission_that_races_with_finalization_leaves_no_entry() {
    let mut node = TestNode::with_defaults();
    for _ in 0..100 {
        let transactions = node.sign_calls(0..50, "play");
        let (block, state) = node.build_block(&node.final_state, 1, &transactions);
        let (barrier, mempool) = (Barrier::new(2), node.mempool.clone());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                barrier.wait();
                mempool.apply_final(&block, &state);
            });
            barrier.wait();
            node.submit_batch(&transactions);
        });
        assert_eq!(node.mempool.get_status(), MempoolStatus::default());
        node.final_state = state;
    }
}

#[test]
fn competing_branches_with_50_000_pending_charge_each_transaction_once() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    let transactions = node.sign_calls((0..50_000).map(|index| index % 10), "play");
    assert_eq!(node.submit_batch(&transactions), vec!["pending"; 50_000]);
    let mut pending_ids: BTreeSet<_> = transactions
        .iter()
        .map(|transaction| transaction.id())
        .collect();
    let (mut expected_usage, mut last_charged_slot) = (0, node.final_state.header.slot);

    while !pending_ids.is_empty() {
        let selected = node
            .mempool
            .select(&mut Cursor::default(), 4_500, |_| false);
        let third = selected.len() / 3;
        let first = node.build_block(&node.final_state, 1, &selected[..selected.len() - third]);
        let second = node.build_block(&node.final_state, 2, &selected[third..]);
        let winner = if node.final_state.header.height.is_multiple_of(2) {
            first
        } else {
            second
        };
        node.finalize_block(winner.clone());
        let block = node.finalize_block(winner);
        assert!(!block.entries.is_empty());
        for entry in block.entries.iter() {
            assert!(pending_ids.remove(&entry.transaction.id()));
            if entry.transaction.sender == get_player_name(0) {
                let remaining_slots = WINDOW_SLOTS - (block.header.slot - last_charged_slot);
                expected_usage = expected_usage * remaining_slots / WINDOW_SLOTS
                    + entry.receipt.charged_us() * PRECISION;
                last_charged_slot = block.header.slot;
            }
        }
        node.submit_batch(&selected);
        assert_eq!(
            node.mempool.get_status().pending_bill_us,
            pending_ids.len() as u128 * u128::from(MAX_CPU_US)
        );
    }
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
    let account = node
        .final_state
        .get_account(&get_player_name(0))
        .unwrap()
        .unwrap();
    assert_eq!(account.window.scaled_usage, u128::from(expected_usage));
}

#[test]
fn final_transaction_is_never_both_a_charge_and_a_pending_bill() {
    let node = TestNode::new(MempoolConfig::default(), 6_000);
    // A backlog prolongs finalization.
    node.submit_batch(&node.sign_calls((0..20_000).map(|index| index % 10), "play"));
    let calls = node.sign_calls([LIMITED_PLAYER; 4], "play");
    assert_eq!(node.submit_batch(&calls[..3]), ["pending"; 3]);
    let (block, state) = node.build_block(&node.final_state, 1, &calls[..3]);
    let mempool = node.mempool.clone();
    std::thread::scope(|scope| {
        scope.spawn(|| mempool.apply_final(&block, &state));
        while mempool.get_final_height() == 0 {
            std::hint::spin_loop();
        }
        assert_eq!(node.submit_batch(&calls[3..]), ["pending"]);
    });
}

/// The first block of protocol version 5 on a resumed chain is such a block.
#[test]
fn block_of_a_later_incarnation_removes_the_transactions_of_the_earlier_one() {
    let mut node = TestNode::with_defaults();
    submit_pending(&node, &[node.sign_call(0, "roll")]);
    let recovery = Recovery::new(Incarnation { number: 1, salt: 0 }, &node.final_state.header);
    let lineage = Lineage::default().append_recovery(recovery).unwrap();
    node.chain = node.chain.clone().with_lineage(lineage);
    assert!(node.produce_block().entries.is_empty());
    assert_eq!(node.mempool.get_status().pending_count, 0);
    assert_eq!(
        node.submit_batch(&[node.sign_call(0, "roll")]),
        ["wrong_incarnation"]
    );
}
