//! Expensive calls run before they expire.

use std::time::Duration;

use meterchain_mempool::{Cursor, MempoolConfig};
use meterchain_types::{ErrorCode, Rules, SystemAction};

use crate::fixture::*;
use crate::scheduling::{create_slow_node, sign_rotating};
use crate::slow_draws::use_slowest_code;

/// Returns a node with an empty fuel bucket, and a backlog of a proven action for 20 blocks.
fn create_overloaded_node() -> TestNode {
    let mut node = TestNode::new(MempoolConfig::default(), 1_000);
    for count in [600, 7_000] {
        let sign_call = |index: usize| {
            node.sign_modified(index % 80, |body| {
                (body.action, body.args) = ("battle".parse().unwrap(), vec![0]);
            })
        };
        submit_pending(&node, &Vec::from_iter((0..count).map(sign_call)));
        node.produce_block();
    }
    node
}

#[test]
fn endless_loop_is_billed_while_light_calls_exhaust_the_fuel() {
    let mut node = create_overloaded_node();
    // Light calls take some fuel before any heavy run starts.
    node.parent_finality_time = Duration::from_millis(20);
    let light_count = node.produce_block().entries.len();
    submit_pending(&node, &node.sign_unlimited([90], "endless"));
    let is_billed = (0..12).any(|_| {
        let block = node.produce_block();
        let mut codes = block.entries.iter().map(|entry| entry.receipt.error_code);
        let is_billed = codes.any(|code| matches!(code, Some(ErrorCode::CpuExceeded { .. })));
        assert!(is_billed || block.entries.len() >= light_count * 5 / 6);
        is_billed
    });
    assert!(is_billed && node.mempool.get_status().pending_count > light_count);
}

#[test]
fn expensive_calls_are_offered_beside_a_backlog_of_cheap_ones() {
    let node = create_overloaded_node();
    let calls = node.sign_unlimited(80..95, "heavy");
    submit_pending(&node, &calls);
    let mut cursor = Cursor::default();
    let offered = node.mempool.select(&mut cursor, 512, |_| false);
    assert!(calls.iter().all(|call| offered.contains(call)));
    let remaining = node.mempool.select(&mut cursor, usize::MAX, |_| false);
    assert_eq!(
        512 + remaining.len(),
        node.mempool.get_status().pending_count
    );
}

/// Returns a node whose turns start late, after a slow run of `action`.
fn create_distant_node(action: &str) -> TestNode {
    let mut node = create_slow_node(Rules::LATEST, 190);
    node.start_time = Duration::from_millis(200);
    submit_pending(&node, &node.sign_unlimited([50], action));
    assert_eq!(node.produce_block().entries.len(), 1);
    node
}

#[test]
fn slow_run_without_a_draw_delays_no_draw_at_a_distant_leader() {
    let mut node = create_distant_node("endless");
    submit_pending(&node, &node.sign_unlimited(0..3, "cheap_huge_draw"));
    assert_eq!(node.produce_block().entries.len(), 3);
}

#[test]
fn slow_draw_makes_no_other_call_expire_at_a_distant_leader() {
    let mut node = create_distant_node("huge_draw");
    let calls = [(0, "cheap_huge_draw"), (1, "endless")].map(|(player, action)| {
        node.sign_modified(player, |body| {
            (body.action, body.max_cpu_us) = (action.parse().unwrap(), 200_000);
            body.expiry_slot -= 60;
        })
    });
    submit_pending(&node, &calls);
    (0..59).for_each(|_| drop(node.produce_block()));
    assert_eq!(node.submit_batch(&calls), ["final"; 2]);
}

#[test]
fn group_whose_slow_draws_expire_soon_makes_one_block_of_16_late() {
    let mut node = create_distant_node("huge_draw");
    let is_late = |index: &usize| {
        let call = node.sign_modified(*index, |body| {
            (body.contract, body.max_cpu_us) = (get_player_name(*index), 200_000);
            body.action = "huge_draw".parse().unwrap();
            body.expiry_slot -= 118;
        });
        submit_pending(&node, &[call]);
        node.produce_block_with(&[]).1.voter_time > BUILD_TIME
    };
    assert!((0..48).filter(is_late).count() <= 3);
}

#[test]
fn slow_draw_within_the_default_limit_delays_no_other_draw_at_a_distant_leader() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    let _guard = use_slowest_code(&mut node);
    node.start_time = Duration::from_millis(200);
    submit_pending(&node, &sign_rotating(&node, 50..51, "limit_draw"));
    assert!(node.produce_block_with(&[]).1.voter_time > 2 * BUILD_TIME);
    submit_pending(&node, &node.sign_unlimited([0], "cheap_huge_draw"));
    assert_eq!(node.produce_block().entries.len(), 1);
}

/// Every ten seconds, cheap calls prove the action of another contract, and one call of it stalls.
#[test]
fn stalls_of_limited_contracts_are_rationed_and_hold_back_no_unlimited_contract() {
    let mut node = create_slow_node(Rules::LATEST, 0);
    for index in 0..24 {
        let (contract, fuel) = (get_player_name(index), 16_000_000);
        let action = SystemAction::SetDrawLimit { contract, fuel };
        node.execute_system_action("operator".parse().unwrap(), action);
    }
    let _guard = use_slowest_code(&mut node);
    node.arrival_ms = 1;
    let (mut long_draw_count, mut stall_count) = (0, 0);
    for index in 0..24 {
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
        let mut blocks = vec![node.produce_block_with(&[slow_call]).0];
        // The first precedes the common debt.
        if index == 0 || index == 2 {
            submit_pending(&node, &node.sign_unlimited([40], "cheap_huge_draw"));
        }
        blocks.extend((0..19).map(|_| node.produce_block()));
        for entry in blocks.iter().flat_map(|block| block.entries.iter()) {
            long_draw_count += u32::from(entry.transaction.action.as_str() == "cheap_huge_draw");
            stall_count += u32::from(!entry.transaction.args.is_empty());
        }
    }
    assert_eq!(long_draw_count, 2);
    // Each takes a second, and four minutes permit 4 s and 4%.
    assert!((12..=15).contains(&stall_count), "{stall_count}");
}
