use meterchain_mempool::{Cursor, MempoolConfig};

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
        [&backlog[..1], &others, &backlog[1..6]].concat()
    );
    node.finalize_block(node.build_block(&node.final_state, 1, &backlog[..50]));
    assert_eq!(
        node.mempool
            .select(&mut cursor, 100, |id| *id == backlog[50].id()),
        backlog[51..]
    );
}

#[test]
fn senders_share_a_selection_by_the_cost_of_earlier_runs() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    node.submit_batch(
        &[
            node.sign_unlimited(20..60, "medium"),
            node.sign_unlimited([60; 400], "play"),
        ]
        .concat(),
    );
    node.produce_block();
    let (medium, light) = (
        node.sign_unlimited(0..10, "medium"),
        node.sign_unlimited([10; 8], "play"),
    );
    node.submit_batch(&[&medium[..], &light].concat());
    assert_eq!(node.select_all(), [light, medium].concat());
}

#[test]
fn a_limited_cursor_returns_no_later_admission() {
    let node = TestNode::with_defaults();
    let transactions = node.sign_calls(0..6, "play");
    node.submit_batch(&transactions);
    let mut cursor = Cursor::default().limit_to_first(2);
    assert_eq!(
        node.mempool.select(&mut cursor, 9, |_| false),
        transactions[..2]
    );
    assert_eq!(node.mempool.select(&mut cursor, 9, |_| false), []);
}

#[test]
fn regular_sender_waits_behind_a_burst_unless_its_usage_is_reset() {
    for (is_reset, expected_index) in [(false, 99), (true, 1)] {
        let (node, mut cursor) = (TestNode::with_defaults(), Cursor::default());
        node.submit_batch(&node.sign_calls([0; 200], "play"));
        node.mempool.select(&mut cursor, 200, |_| false);
        node.submit_batch(&node.sign_calls([1; 100], "play"));
        node.mempool.select(&mut cursor, 1, |_| false);
        if is_reset {
            cursor.reset_usage();
        }
        node.submit_batch(&node.sign_calls([0], "play"));
        let selected = node.mempool.select(&mut cursor, 200, |_| false);
        assert_eq!(selected.len(), 100);
        assert_eq!(selected[expected_index].sender, get_player_name(0));
    }
}

#[test]
fn every_second_entry_is_the_oldest_overdue_one() {
    let mut node = TestNode::with_defaults();
    let (backlog, others) = (
        node.sign_calls([0; 4], "play"),
        node.sign_calls(1..6, "play"),
    );
    submit_pending(&node, &backlog);
    (0..4).for_each(|_| node.advance_slots(1));
    submit_pending(&node, &others);
    let selection = (node.mempool).select_with_overdue(&mut Cursor::default(), 99, |_| false);
    let overdue_flags = Vec::from_iter(
        selection
            .iter()
            .map(|selected| u8::from(selected.is_overdue)),
    );
    assert_eq!(overdue_flags, [1, 1, 0, 1, 0, 1, 0, 0, 0]);
    let overdue = selection.iter().filter(|selected| selected.is_overdue);
    assert!(overdue.map(|selected| &selected.transaction).eq(&backlog));
}

#[test]
fn arrival_order_is_kept_only_while_a_selection_has_room_for_everything() {
    let (node, mut cursor) = (
        TestNode::with_defaults(),
        Cursor::default().keep_arrival_order(),
    );
    let [first, second] = [[0, 0, 1], [2, 2, 3]].map(|players| node.sign_calls(players, "play"));
    submit_pending(&node, &first);
    assert_eq!(node.mempool.select(&mut cursor, 3, |_| false), first);
    submit_pending(&node, &second);
    let selections = [2, 9, 9].map(|count| node.mempool.select(&mut cursor, count, |_| false));
    let [early, late, other] = second.try_into().unwrap();
    assert_eq!(selections, [vec![early, other], vec![late], Vec::new()]);
}
