//! Pending transactions whose keys stop being valid.

use std::slice::from_ref;

use meterchain_crypto::derive_devnet_key;
use meterchain_mempool::{MempoolConfig, MempoolStatus};
use meterchain_types::{AccountKey, Name, SignedTransaction, SystemAction};

use crate::fixture::*;

const SESSION_SLOTS: u64 = 10;
const POOL_CAPACITY: usize = 8;

/// Returns a node at which a session key has used all the pending bills of [`LIMITED_PLAYER`], and
/// the same calls signed with the full key.
fn create_session_node() -> (TestNode, Vec<SignedTransaction>) {
    let config = MempoolConfig {
        max_transactions: POOL_CAPACITY,
        ..MempoolConfig::default()
    };
    let mut node = TestNode::new(config, 200);
    let key = AccountKey::session(
        derive_devnet_key("session").public_key(),
        "probe".parse::<meterchain_types::Name>().unwrap(),
        node.final_state.header.slot + SESSION_SLOTS,
    );
    node.execute_system_action(
        get_player_name(LIMITED_PLAYER),
        SystemAction::AddKey { key },
    );
    let calls = node.sign_calls([LIMITED_PLAYER; 2], "play");
    let copies = Vec::from_iter(calls.iter().map(|call| node.sign_copy(call, "session")));
    submit_pending(&node, &copies);
    (node, calls)
}

fn remove_session_key(node: &mut TestNode) {
    let public_key = derive_devnet_key("session").public_key();
    let action = SystemAction::RemoveKey {
        public_key: public_key.into(),
    };
    node.execute_system_action(get_player_name(LIMITED_PLAYER), action);
}

fn set_banned(node: &mut TestNode, is_banned: bool) {
    let account = get_player_name(LIMITED_PLAYER);
    node.execute_system_action(
        Name::OPERATOR,
        SystemAction::SetBanned { account, is_banned },
    );
}

#[test]
fn end_of_a_session_releases_its_bills() {
    let (mut node, _) = create_session_node();
    let next_call = node.sign_calls([LIMITED_PLAYER], "play");
    node.advance_slots(SESSION_SLOTS - 2);
    assert_eq!(node.submit_batch(&next_call), ["pending_limit"]);
    node.advance_slots(1);
    submit_pending(&node, &next_call);
    assert_eq!(node.select_all(), next_call);
}

#[test]
fn revoked_calls_leave_the_pool_and_stay_pending_until_they_expire() {
    let replace_keys = |node: &mut TestNode| {
        let other = node.final_state.get_account(&get_player_name(0));
        let action = SystemAction::SetKeys {
            account: get_player_name(LIMITED_PLAYER),
            keys: other.unwrap().unwrap().keys,
            threshold: 1,
        };
        node.execute_system_action(Name::OPERATOR, action);
    };
    let revocations: [fn(&mut TestNode); 3] = [remove_session_key, replace_keys, |node| {
        set_banned(node, true)
    }];
    for revoke_key in revocations {
        let (mut node, _) = create_session_node();
        let copies = node.select_all();
        revoke_key(&mut node);
        assert_eq!(node.mempool.get_status(), MempoolStatus::default());
        submit_pending(&node, &copies);
        assert!(node.mempool.contains(&copies[0].id()));
        assert_eq!(node.select_all(), []);
        node.advance_slots(120);
        assert!(!node.mempool.contains(&copies[0].id()));
    }
}

#[test]
fn revoked_copy_hides_no_valid_copy_that_arrives_before_or_after_the_revocation() {
    for arrives_before in [false, true] {
        let (mut node, calls) = create_session_node();
        if !arrives_before {
            remove_session_key(&mut node);
        }
        submit_pending(&node, &calls[..1]);
        submit_pending(&node, &[&calls[0], &calls[1]].map(corrupt_signature));
        if arrives_before {
            remove_session_key(&mut node);
        }
        assert_eq!(node.select_all(), calls[..1]);
        assert_eq!(node.produce_block().entries[0].receipt.error_code, None);
        assert!(!node.mempool.contains(&calls[0].id()));
        assert_eq!(node.mempool.get_status(), MempoolStatus::default());
    }
}

#[test]
fn call_that_is_resent_after_a_ban_has_ended_executes() {
    let (mut node, _) = create_session_node();
    let copy = node.select_all().remove(0);
    set_banned(&mut node, true);
    set_banned(&mut node, false);
    submit_pending(&node, from_ref(&copy));
    node.produce_block();
    assert_eq!(node.submit_batch(&[copy]), ["final"]);
}

#[test]
fn calls_return_to_the_pool_when_a_ban_ends_unless_their_key_is_revoked() {
    let (mut node, _) = create_session_node();
    let expected = node.mempool.get_status();
    for is_banned in [true, true, false] {
        set_banned(&mut node, is_banned);
    }
    assert_eq!(node.mempool.get_status(), expected);
    assert_eq!(node.select_all().len(), 2);
    remove_session_key(&mut node);
    for is_banned in [true, false] {
        set_banned(&mut node, is_banned);
    }
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
}

#[test]
fn invalid_calls_keep_at_most_a_quarter_of_the_pools_bytes() {
    let config = MempoolConfig {
        max_bytes: 6_000,
        ..MempoolConfig::default()
    };
    let mut node = TestNode::new(config, 200);
    let calls =
        [(); 2].map(|()| node.sign_modified(LIMITED_PLAYER, |body| body.args = vec![0; 1_000]));
    submit_pending(&node, &calls);
    for (is_banned, expected_count) in [(true, 0), (false, 1), (true, 0), (false, 1)] {
        set_banned(&mut node, is_banned);
        assert_eq!(node.mempool.get_status().pending_count, expected_count);
        let pending_flags = calls
            .each_ref()
            .map(|call| node.mempool.contains(&call.id()));
        assert_eq!(pending_flags, [true, false]);
    }
}

#[test]
fn valid_copy_of_a_revoked_call_is_refused_by_a_full_pool() {
    let (mut node, calls) = create_session_node();
    remove_session_key(&mut node);
    submit_pending(&node, &node.sign_calls(0..POOL_CAPACITY, "play"));
    assert_eq!(node.submit_batch(&calls), ["mempool_full"; 2]);
}

#[test]
fn calls_whose_ban_ends_at_a_full_pool_return_when_it_has_room() {
    let (mut node, _) = create_session_node();
    let expected = node.mempool.get_status();
    set_banned(&mut node, true);
    submit_pending(&node, &node.sign_calls(0..POOL_CAPACITY, "play"));
    set_banned(&mut node, false);
    assert_eq!(node.produce_block().entries.len(), POOL_CAPACITY);
    assert_eq!(node.mempool.get_status(), expected);
}

#[test]
fn spare_copy_outlasts_a_ban() {
    for banned_slot_count in [1, SESSION_SLOTS] {
        let (mut node, calls) = create_session_node();
        submit_pending(&node, &calls[..1]);
        set_banned(&mut node, true);
        node.advance_slots(banned_slot_count);
        set_banned(&mut node, false);
        node.advance_slots(SESSION_SLOTS);
        assert_eq!(node.select_all(), calls[..1]);
    }
}

fn sign_limited_call(node: &TestNode, action: &str, max_cpu_us: u64) -> SignedTransaction {
    node.sign_modified(LIMITED_PLAYER, |body| {
        (body.action, body.max_cpu_us) = (action.parse().unwrap(), max_cpu_us);
    })
}

/// Returns a node on version 5 at which a debt of [`LIMITED_PLAYER`] holds back some of ten calls,
/// and their number.
fn create_indebted_node(allowance_us: u64) -> (TestNode, usize) {
    let mut node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        genesis.protocol_version = 5;
        genesis.accounts[LIMITED_PLAYER].allowance_us = allowance_us;
    });
    let calls = [(); 10].map(|()| sign_limited_call(&node, "write_large", 100));
    submit_pending(&node, &calls);
    let block = node.finalize_block(node.build_block(&node.final_state, 1, &calls));
    assert_eq!(node.mempool.get_status().pending_count, 0);
    (node, calls.len() - block.entries.len())
}

#[test]
fn calls_that_a_new_debt_holds_back_release_their_bills_under_version_5() {
    let (node, held_count) = create_indebted_node(1_000);
    assert_eq!(held_count, 8);
    submit_pending(&node, &[sign_limited_call(&node, "play", 700)]);
}

#[test]
fn calls_that_a_debt_holds_back_return_when_one_call_repays_it() {
    let (mut node, held_count) = create_indebted_node(4_000);
    let repayment = [sign_limited_call(&node, "play", 3_000)];
    let block = node.finalize_block(node.build_block(&node.final_state, 1, &repayment));
    assert!(block.entries[0].receipt.cpu_us < 3_000);
    assert!(held_count > 0);
    assert_eq!(node.mempool.get_status().pending_count, held_count);
}

#[test]
fn calls_that_a_debt_holds_back_return_when_the_allowance_is_raised() {
    let (mut node, held_count) = create_indebted_node(4_000);
    let action = SystemAction::SetAllowance {
        account: get_player_name(LIMITED_PLAYER),
        allowance_us: 100_000,
    };
    node.execute_system_action(Name::OPERATOR, action);
    assert!(held_count > 0);
    assert_eq!(node.mempool.get_status().pending_count, held_count);
}
