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
fn a_backlog_of_one_sender_keeps_its_order_and_takes_a_quarter_of_the_selections() {
    let mut node = TestNode::with_defaults();
    let (backlog, others) = (
        node.sign_calls([0; 100], "play"),
        node.sign_calls(1..7, "play"),
    );
    node.submit_batch(&[&backlog[..], &others].concat());
    let mut cursor = Cursor::default();
    assert_eq!(
        node.mempool.select(&mut cursor, 12, |_| false),
        [&backlog[..5], &others[..3], &backlog[5..6], &others[3..]].concat()
    );
    node.finalize_block(node.build_block(&node.final_state, 1, &backlog[..50]));
    assert_eq!(
        node.mempool
            .select(&mut cursor, 100, |id| *id == backlog[50].id()),
        backlog[51..]
    );
}

#[test]
fn a_backlog_drains_while_other_senders_could_fill_every_block() {
    const BLOCK_SIZE: usize = 80;
    let mut node = TestNode::with_defaults();
    let backlog = node.sign_calls([0; 100], "play");
    node.submit_batch(&backlog);
    for _ in 0..backlog.len() / (BLOCK_SIZE / 4) {
        node.submit_batch(&node.sign_calls(1..=BLOCK_SIZE, "play"));
        let selected = node
            .mempool
            .select(&mut Cursor::default(), BLOCK_SIZE, |_| false);
        node.finalize_block(node.build_block(&node.final_state, 1, &selected));
    }
    assert_eq!(node.submit_batch(&backlog), ["final"; 100]);
}
