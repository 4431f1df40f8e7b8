use meterchain_mempool::Cursor;

use crate::fixture::*;

#[test]
fn a_cursor_returns_each_entry_once_and_sees_later_arrivals() {
    let node = TestNode::with_defaults();
    let transactions = node.sign_calls(0..6, "play");
    let mut cursor = Cursor::default();
    let mut select_next = |limit| {
        node.mempool
            .select(&mut cursor, limit, |id| *id == transactions[0].id())
    };
    node.submit_batch(&transactions[..4]);
    assert_eq!(select_next(2), transactions[1..3]);
    node.submit_batch(&transactions[4..]);
    assert_eq!(select_next(100), transactions[3..]);
    assert_eq!(select_next(100), []);
    assert_eq!(node.select_all(), transactions);
}

#[test]
fn a_backlog_of_one_sender_keeps_its_order_and_does_not_delay_others() {
    let mut node = TestNode::with_defaults();
    let (backlog, others) = (
        node.sign_calls([0; 100], "play"),
        node.sign_calls(1..7, "play"),
    );
    node.submit_batch(&[&backlog[..], &others].concat());
    let mut cursor = Cursor::default();
    assert_eq!(
        node.mempool.select(&mut cursor, 12, |_| false),
        [&backlog[..4], &others, &backlog[4..6]].concat()
    );
    node.finalize_block(node.build_block(&node.final_state, 1, &backlog[..50]));
    assert_eq!(
        node.mempool
            .select(&mut cursor, 100, |id| *id == backlog[50].id()),
        backlog[51..]
    );
}

const BLOCK_SIZE: usize = 80;

/// Player 0 has a backlog before `missed_slot_count` missed slots. Afterwards each block is offered
/// a number of other senders from `other_counts`. Returns player 0's transactions in each block.
fn count_backlog_per_block(missed_slot_count: u64, other_counts: &[usize]) -> Vec<usize> {
    let mut node = TestNode::with_defaults();
    node.submit_batch(&node.sign_calls([0; 400], "play"));
    node.advance_slots(missed_slot_count + 1);
    let produce_block = |other_count: &usize| {
        node.submit_batch(&node.sign_calls(1..=*other_count, "play"));
        let selected = node
            .mempool
            .select(&mut Cursor::default(), BLOCK_SIZE, |_| false);
        let block = node.finalize_block(node.build_block(&node.final_state, 1, &selected));
        let senders = block.entries.iter().map(|entry| entry.transaction.sender);
        senders
            .filter(|sender| *sender == get_player_name(0))
            .count()
    };
    other_counts.iter().map(produce_block).collect()
}

#[test]
fn backlog_gets_every_fourth_selection_for_twice_the_length_of_an_outage() {
    assert_eq!(
        count_backlog_per_block(4, &[BLOCK_SIZE; 10]),
        [23, 23, 23, 23, 23, 23, 23, 23, 4, 4]
    );
}

#[test]
fn backlog_has_no_priority_after_a_leader_failover() {
    assert_eq!(count_backlog_per_block(3, &[BLOCK_SIZE; 2]), [4, 4]);
}

#[test]
fn sender_that_dominates_a_block_loses_its_priority() {
    assert_eq!(
        count_backlog_per_block(20, &[BLOCK_SIZE / 2, BLOCK_SIZE, BLOCK_SIZE]),
        [40, 4, 4]
    );
}

#[test]
fn an_excluded_sender_affects_neither_the_order_nor_the_priority_of_another() {
    let mut node = TestNode::with_defaults();
    let (dominant, backlog) = (
        node.sign_calls([0; 16], "play"),
        node.sign_calls([1; 20], "play"),
    );
    node.submit_batch(&[&dominant[..], &backlog].concat());
    node.advance_slots(10);
    node.finalize_block(node.build_block(&node.final_state, 1, &dominant[..4]));
    node.submit_batch(&node.sign_calls(2..90, "play"));
    let selected = node.select_all();
    let indexes = backlog.iter().map(|transaction| {
        selected
            .iter()
            .position(|other| other == transaction)
            .unwrap()
    });
    let indexes = Vec::from_iter(indexes);
    assert!(indexes.is_sorted() && indexes[19] < 80, "{indexes:?}");
}
