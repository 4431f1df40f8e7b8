//! Rejections that their senders did not cause.

use meterchain_mempool::{MempoolConfig, MempoolStatus, Origin};
use meterchain_types::{
    AbiFingerprint, Name, Parameters, SignedTransaction, Sponsorship, SystemAction,
};

use crate::fixture::*;

const SPONSOR: usize = 98;

fn set_offer(node: &mut TestNode, has_offer: bool) {
    let sponsorship = has_offer.then(|| Sponsorship {
        calls: "probe".parse::<meterchain_types::Name>().unwrap().into(),
        player_allowance_us: 1_000 * MAX_CPU_US,
    });
    let action = SystemAction::SetSponsorship { sponsorship };
    node.execute_system_action(get_player_name(SPONSOR), action);
}

fn sign_sponsored(node: &TestNode, count: usize) -> Vec<SignedTransaction> {
    let sponsor = Some(get_player_name(SPONSOR));
    Vec::from_iter((0..count).map(|_| node.sign_modified(0, |body| body.options.sponsor = sponsor)))
}

#[test]
fn rejection_that_waits_for_room_counts_once() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    let sign_call = |index: usize| {
        node.sign_modified(index % 90, |body| {
            (body.action, body.args) = ("overflow".parse().unwrap(), vec![0; 2_000]);
        })
    };
    submit_pending(&node, &Vec::from_iter((0..270).map(sign_call)));
    assert!(node.produce_block().entries.len() < 180);
    (0..4).for_each(|_| drop(node.produce_block()));
    let calls = node.sign_calls(0..90, "overflow");
    submit_pending(&node, &calls);
    let light_calls = node.select_all();
    assert!(calls.iter().all(|call| light_calls.contains(call)));
}

#[test]
fn outage_of_a_sponsor_delays_only_its_calls_and_only_while_it_lasts() {
    let mut node = TestNode::new(MempoolConfig::default(), 6_000);
    set_offer(&mut node, true);
    submit_pending(&node, &sign_sponsored(&node, 900));
    set_offer(&mut node, false);
    let rejected_count = node.produce_block().entries.len();
    let own_calls = node.sign_calls([0], "play");
    submit_pending(&node, &own_calls);
    assert_eq!(node.select_all(), own_calls);
    set_offer(&mut node, true);
    node.advance_slots(3);
    assert_eq!(node.select_all().len(), 901 - rejected_count);
}

#[test]
fn relayed_call_gets_a_receipt_after_a_pause_an_upgrade_or_the_end_of_an_offer() {
    let mut node = TestNode::with_defaults();
    let contract = get_player_name(1);
    let action = SystemAction::SetPaused {
        contract,
        is_paused: true,
    };
    node.execute_system_action(Name::OPERATOR, action);
    let calls = [
        node.sign_modified(0, |body| body.contract = contract),
        node.sign_modified(0, |body| {
            body.options.abi_fingerprint = Some(AbiFingerprint([0; _]))
        }),
        sign_sponsored(&node, 1).remove(0),
    ];
    assert_eq!(
        node.submit_batch(&calls),
        ["contract_paused", "abi_mismatch", "not_sponsored"]
    );
    assert_eq!(
        get_codes(&node.admit_from(Origin::Relay, &calls)),
        ["pending"; 3]
    );
    assert_eq!(node.produce_block().entries.len(), 3);
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
}

/// `play` succeeds without arguments. It overflows at once with one byte, and after a long loop with two.
const OVERFLOW_CONTRACT: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "abort_overflow" (func $abort_overflow))
    (memory (export "memory") 1)
    (func (export "play") (local $length i32) (local $count i32)
        (local.set $length (call $read_args (i32.const 0) (i32.const 0)))
        (local.set $count (i32.const 4000000))
        (if (i32.eq (local.get $length) (i32.const 2))
            (then (loop (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))))
        (if (local.get $length) (then (call $abort_overflow)))))"#;

/// Returns whether a valid call of a throttled sender, with a lifetime of 10 slots, executes after 60
/// other throttled senders have each submitted one call with `group_args_length` bytes of arguments.
fn is_executed_after_backlog(group_args_length: usize) -> bool {
    let mut node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        genesis.parameters = Parameters::for_capacity(6_000);
        genesis.contracts.last_mut().unwrap().code = wat::parse_str(OVERFLOW_CONTRACT).unwrap();
    });
    let sign_call = |node: &TestNode, player, args_length| {
        node.sign_modified(player, |body| {
            body.args = vec![0; args_length];
            body.max_cpu_us = node.final_state.epoch.parameters.max_transaction_cpu_us;
        })
    };
    for player in 0..=60 {
        let calls = [(); 4].map(|()| sign_call(&node, player, 1));
        node.finalize_block(node.build_block(&node.final_state, 1, &calls));
    }
    let backlog = (0..60).map(|player| sign_call(&node, player, group_args_length));
    submit_pending(&node, &Vec::from_iter(backlog));
    let calls = [node.sign_modified(60, |body| body.expiry_slot -= 110)];
    submit_pending(&node, &calls);
    assert!(node.select_all().is_empty(), "expected an empty light lane");
    (0..12).any(|_| {
        (node.produce_block().entries.iter())
            .any(|entry| entry.transaction == calls[0] && entry.receipt.error_code.is_none())
    })
}

#[test]
fn heavy_overflows_make_no_call_of_another_throttled_sender_expire() {
    assert!(is_executed_after_backlog(1));
    assert!(is_executed_after_backlog(2));
}
