//! A leader whose state is on a disk of 3,000 IOPS.

use std::ops::Range;

use meterchain_chain::{AbandonReason, RunStatus};
use meterchain_mempool::MempoolConfig;
use meterchain_testkit::ColdDisk;
use meterchain_types::{Genesis, GenesisAccount, GenesisRow, SignedTransaction};

use crate::fixture::*;

const ROW_COUNT: u32 = 16_384;
const READ_NS: u64 = 333_000;
const COLD_COUNT: usize = 20_000;

/// Adds accounts with the key of player 0, up to the player with index [`COLD_COUNT`].
fn add_cold_accounts(genesis: &mut Genesis) {
    let template = genesis.accounts[0].clone();
    (genesis.accounts).extend((PLAYER_COUNT..COLD_COUNT).map(|index| GenesisAccount {
        name: get_player_name(index),
        ..template.clone()
    }));
}

/// Each row is about as large as a page, and starts with the key of another one.
fn create_node() -> (TestNode, ColdDisk) {
    let mut node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        let create_row = |index: u32| GenesisRow {
            key: index.to_le_bytes().into(),
            value: ((index + 1) % ROW_COUNT).to_le_bytes().repeat(1_000),
        };
        genesis.contracts.last_mut().unwrap().rows = (0..ROW_COUNT).map(create_row).collect();
        add_cold_accounts(genesis);
    });
    let disk = ColdDisk::new(node.time_ns.clone(), READ_NS);
    node.final_state.state = disk.store_state(&node.final_state.state);
    (node, disk)
}

/// Signs a call that follows a chain of `row_count` rows from `first_index`.
fn sign_reads(
    node: &TestNode,
    sender: usize,
    first_index: u32,
    row_count: u32,
) -> SignedTransaction {
    node.sign_modified(sender, |body| {
        body.action = "follow_rows".parse().unwrap();
        body.args = [first_index, row_count].map(u32::to_le_bytes).concat();
        body.max_cpu_us = 200_000;
    })
}

#[test]
fn leader_parks_a_call_instead_of_waiting_and_gets_the_same_block() {
    let (mut node, disk) = create_node();
    let parent = node.final_state.clone();
    let calls =
        Vec::from_iter((0..80).map(|index| sign_reads(&node, index, 100 * index as u32, 1)));
    node.submit_batch(&calls);
    let (block, turn) = node.produce_block_with(&[]);
    assert_eq!((block.entries.len(), turn.disk_wait_count), (80, 0));
    let miss = RunStatus::Abandoned(AbandonReason::PageMiss);
    assert!(disk.get_read_count() >= 80 && turn.runs.iter().any(|run| run.status == miss));
    assert!(
        block
            .entries
            .iter()
            .all(|entry| entry.receipt.error_code.is_none())
    );
    node.chain.apply_block(&parent, &block).unwrap();
}

#[test]
fn long_chain_of_dependent_reads_runs_in_the_heavy_lane() {
    let (mut node, _) = create_node();
    node.submit_batch(&[sign_reads(&node, 0, 0, 100)]);
    let (block, turn) = node.produce_block_with(&[]);
    assert_eq!(block.entries[0].receipt.error_code, None);
    assert!(turn.runs.len() < 30, "{}", turn.runs.len());
}

#[test]
fn one_sender_gets_about_half_of_the_disk_and_delays_no_other_cold_read() {
    let (mut node, disk) = create_node();
    let flood = Vec::from_iter((0..6_000).map(|index| sign_reads(&node, 50, index, 1)));
    node.submit_batch(&flood);
    node.arrival_ms = 100;
    for block_index in 0..4 {
        let sign_call = |index| {
            sign_reads(
                &node,
                index,
                10_000 + 1_000 * block_index + 20 * index as u32,
                1,
            )
        };
        let (others, start_count) = (
            Vec::from_iter((0..20).map(sign_call)),
            disk.get_read_count(),
        );
        node.produce_block_with(&others);
        assert_eq!(node.submit_batch(&others), ["final"; 20]);
        // The disk can do 1,500 reads in a slot.
        let read_count = disk.get_read_count() - start_count;
        assert!(
            (500..1_000).contains(&read_count),
            "block {block_index}: {read_count}"
        );
    }
}

/// Signs a read of one row for each of the cold accounts with `indexes`.
fn sign_flood(node: &TestNode, indexes: Range<usize>) -> Vec<SignedTransaction> {
    let sign_call = |index: usize| {
        node.sign_modified(0, |body| {
            body.sender = get_player_name(PLAYER_COUNT + index);
            body.action = "follow_rows".parse().unwrap();
            body.args = [index as u32, 1].map(u32::to_le_bytes).concat();
        })
    };
    indexes.map(sign_call).collect()
}

#[test]
#[should_panic(expected = "known issue: calls that need no read wait")]
fn known_issue_calls_that_need_no_read_pass_those_of_many_senders_that_wait_for_the_disk() {
    let (mut node, disk) = create_node();
    let warm_senders = 90..99;
    // These players are busier than any sender of the flood, and their action is not proven.
    let sign_calls =
        |node: &TestNode| node.sign_calls(warm_senders.clone().cycle().take(90), "medium");
    node.submit_batch(&sign_calls(&node));
    node.produce_block();
    node.submit_batch(&sign_flood(&node, 0..6_000));
    node.arrival_ms = 100;
    for _ in 0..2 {
        let (calls, start_count) = (sign_calls(&node), disk.get_read_count());
        node.produce_block_with(&calls);
        assert_eq!(
            node.submit_batch(&calls),
            ["final"; 90],
            "known issue: calls that need no read wait"
        );
        // The disk stays busy, and no read waits for longer than a slot.
        let read_count = disk.get_read_count() - start_count;
        assert!((1_000..1_700).contains(&read_count), "{read_count}");
    }
}

/// Signs a call of each of 80 senders that reads one row before its draw and another after it.
fn sign_draws(node: &TestNode, get_rows: impl Fn(u32) -> [u32; 2]) -> Vec<SignedTransaction> {
    let sign_call = |index: u32| {
        node.sign_modified(index as usize, |body| {
            body.action = "read_around_draw".parse().unwrap();
            body.args = get_rows(index).map(u32::to_le_bytes).concat();
            body.max_cpu_us = 200_000;
        })
    };
    (0..80).map(sign_call).collect()
}

#[test]
#[should_panic(expected = "known issue: the leader waits after a draw")]
fn known_issue_parked_call_loads_the_pages_after_its_draw_before_it_runs() {
    let (mut node, _) = create_node();
    node.submit_batch(&sign_draws(&node, |index| [index, 128 + index]));
    let (block, turn) = node.produce_block_with(&[]);
    assert_eq!(
        (block.entries.len(), turn.disk_wait_count),
        (80, 0),
        "known issue: the leader waits after a draw"
    );
}

#[test]
#[should_panic(expected = "known issue: accepted calls expire waiting for the disk")]
fn known_issue_pool_accepts_no_more_reads_than_the_disk_can_do_before_the_expiry() {
    let (mut node, _) = create_node();
    let calls =
        Vec::from_iter((0..6_000).map(|index| sign_reads(&node, index % 90, index as u32, 1)));
    node.advance_slots(118);
    assert_eq!(
        node.count_expired(&calls),
        0,
        "known issue: accepted calls expire waiting for the disk"
    );
}

#[test]
#[should_panic(expected = "known issue: calls that need no read are refused")]
fn known_issue_overload_of_the_disk_refuses_only_calls_that_need_it() {
    let (mut node, _) = create_node();
    node.submit_batch(&sign_flood(&node, 0..16_000));
    for _ in 0..8 {
        let warm_calls = node.sign_calls((90..99).cycle().take(27), "play");
        assert_eq!(
            node.submit_batch(&warm_calls),
            ["pending"; 27],
            "known issue: calls that need no read are refused"
        );
        node.produce_block();
    }
}
