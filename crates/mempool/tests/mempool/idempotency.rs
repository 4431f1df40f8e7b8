//! Copies of one call, which share an id and differ in their limit, their sponsor or their keys.

use std::slice::from_ref;

use meterchain_mempool::{MempoolConfig, MempoolStatus};
use meterchain_types::{Name, Rules, SignedTransaction, SystemAction, Transaction};

use crate::fixture::*;

fn sign_original(node: &TestNode, player: usize, max_cpu_us: u64) -> SignedTransaction {
    node.sign_modified(player, |body| {
        (body.options.incarnation, body.max_cpu_us) = (Some(0), max_cpu_us);
    })
}

fn sign_replacement(
    node: &TestNode,
    player: usize,
    original: &SignedTransaction,
    max_cpu_us: u64,
) -> SignedTransaction {
    let replacement = node.sign_modified(player, |body| {
        *body = Transaction {
            max_cpu_us,
            ..original.body().clone()
        };
    });
    assert_eq!(replacement.id(), original.id());
    replacement
}

#[test]
fn refused_copy_never_runs_after_its_replacement() {
    let mut node = TestNode::with_defaults();
    let original = sign_original(&node, LIMITED_PLAYER, 4 * MAX_CPU_US);
    assert_eq!(
        node.submit_batch(from_ref(&original)),
        ["allowance_exceeded"]
    );
    let replacement = sign_replacement(&node, LIMITED_PLAYER, &original, MAX_CPU_US);
    submit_pending(&node, from_ref(&replacement));
    let action = SystemAction::SetAllowance {
        account: get_player_name(LIMITED_PLAYER),
        allowance_us: u64::MAX,
    };
    node.execute_system_action(Name::OPERATOR, action);
    submit_pending(&node, from_ref(&original));
    assert_eq!(node.mempool.get_status().pending_bill_us, MAX_CPU_US.into());
    assert!(!node.mempool.is_verified(&original));
    assert_eq!(node.produce_block().entries[0].transaction, replacement);
    assert_eq!(node.submit_batch(&[original]), ["final"]);
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
}

#[test]
fn block_with_another_copy_releases_the_pending_bill() {
    let mut node = TestNode::with_defaults();
    let original = sign_original(&node, LIMITED_PLAYER, 3 * MAX_CPU_US);
    submit_pending(&node, from_ref(&original));
    let replacement = sign_replacement(&node, LIMITED_PLAYER, &original, MAX_CPU_US);
    let block = node.finalize_block(node.build_block(&node.final_state, 1, &[replacement]));
    assert_eq!(block.entries.len(), 1);
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
    submit_pending(&node, &node.sign_calls([LIMITED_PLAYER; 2], "play"));
}

#[test]
fn copy_that_an_epoch_invalidates_hides_no_replacement_with_the_same_key() {
    for arrives_before in [false, true] {
        let mut node = TestNode::with_defaults();
        let epoch = node.final_state.epoch.clone();
        let mut parameters = epoch.parameters.clone();
        let original = sign_original(&node, 0, parameters.max_transaction_cpu_us);
        let replacement = sign_replacement(&node, 0, &original, MAX_CPU_US);
        submit_pending(&node, from_ref(&original));
        if arrives_before {
            submit_pending(&node, from_ref(&replacement));
        }
        parameters.max_transaction_cpu_us -= 1;
        let action = SystemAction::ScheduleEpoch {
            activation_height: 0,
            protocol_version: epoch.protocol_version,
            producers: epoch.producers.clone(),
            parameters,
        };
        node.execute_system_action(Name::OPERATOR, action);
        if !arrives_before {
            assert_eq!(node.select_all(), []);
            let invalid = sign_replacement(&node, 0, &original, 1);
            assert_eq!(node.submit_batch(&[invalid]), ["invalid_max_cpu"]);
            submit_pending(&node, from_ref(&replacement));
        }
        assert_eq!(node.select_all(), [replacement]);
        assert_eq!(node.mempool.get_status().pending_bill_us, MAX_CPU_US.into());
    }
}

#[test]
fn refused_deployment_does_not_refuse_its_replacement() {
    let node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        genesis.accounts[0].can_deploy = true;
    });
    let functions = "(func (loop (br 0)))".repeat(2_000);
    let code = wat::parse_str(format!("(module (memory 1) {functions})")).unwrap();
    let action = SystemAction::Deploy { code };
    let max_cpu_us = 2 * action.encode_args().len() as u64;
    let original = node.sign_modified(0, |body| {
        *body = node
            .sign_system_action(0, &action, max_cpu_us)
            .body()
            .clone();
        body.options.incarnation = Some(0);
    });
    let verdict = node.final_state.check_admission(&original).unwrap();
    assert!(verdict.is_ok(), "{verdict:?}");
    assert_eq!(node.submit_batch(from_ref(&original)), ["invalid_max_cpu"]);
    submit_pending(&node, &[sign_replacement(&node, 0, &original, 1_000_000)]);
}

#[test]
fn version_4_refuses_format_3() {
    let node = TestNode::with_rules(MempoolConfig::default(), 200, Rules::V4);
    let call = sign_original(&node, 0, MAX_CPU_US);
    assert_eq!(node.submit_batch(&[call]), ["malformed"]);
}
