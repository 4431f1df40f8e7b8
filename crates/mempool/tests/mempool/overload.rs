use std::collections::BTreeSet;

use meterchain_mempool::{Mempool, MempoolConfig, MempoolStatus, Origin};
use meterchain_types::{Block, Outcome};

use crate::fixture::*;

#[test]
fn a_transaction_refused_by_a_full_pool_leaves_no_trace() {
    let defaults = MempoolConfig::default();
    for config in [
        MempoolConfig {
            max_transactions: 50,
            ..defaults
        },
        MempoolConfig {
            max_bytes: 8_000,
            ..defaults
        },
    ] {
        let mut node = TestNode::new(config.clone(), 200);
        let transactions = node.sign_calls(0..PLAYER_COUNT, "play");
        let codes = node.submit_batch(&transactions);
        let status = node.mempool.get_status();
        assert!(
            status.pending_count <= config.max_transactions
                && status.pending_bytes <= config.max_bytes
        );
        let admitted_count = codes.iter().take_while(|code| **code == "pending").count();
        assert!((45..60).contains(&admitted_count), "{admitted_count}");
        assert!(
            codes[admitted_count..]
                .iter()
                .all(|code| *code == "mempool_full")
        );
        assert!(
            node.produce_block()
                .entries
                .iter()
                .map(|entry| &entry.transaction)
                .eq(&transactions[..admitted_count])
        );
        assert_eq!(node.mempool.get_status(), MempoolStatus::default());
    }
}

#[test]
fn busy_senders_may_use_most_of_the_pool_but_leave_room_for_others() {
    let node = TestNode::new(
        MempoolConfig {
            max_transactions: 2_000,
            ..MempoolConfig::default()
        },
        200,
    );
    assert_eq!(
        node.submit_batch(&node.sign_calls([0; 1_500], "play")),
        ["pending"; 1_500]
    );
    for player in 0..20 {
        assert_eq!(
            node.submit_batch(&node.sign_calls([player; 100], "play"))[99],
            "pending_limit"
        );
    }
    assert_eq!(
        node.submit_batch(&node.sign_calls(20..100, "play")),
        ["pending"; 80]
    );
}

#[test]
fn backlog_of_a_throttled_sender_leaves_room_for_large_calls() {
    let config = MempoolConfig {
        max_transactions: 200,
        ..MempoolConfig::default()
    };
    let mut node = TestNode::new(config, 200);
    let flood = node.sign_calls([0; 130], "overflow");
    submit_pending(&node, &flood);
    node.finalize_block(node.build_block(&node.final_state, 1, &flood[..4]));
    let call = node.sign_modified(1, |body| {
        (body.args, body.max_cpu_us) = (vec![0; 9_000], 5_000)
    });
    assert_eq!(
        node.submit_batch(&[node.sign_call(0, "overflow"), call]),
        ["mempool_full", "pending"]
    );
}

fn sum_rejected_fuel(block: &Block) -> u64 {
    let receipts = block.entries.iter().map(|entry| &entry.receipt);
    receipts
        .filter(|receipt| receipt.outcome() == Outcome::Rejected)
        .map(|receipt| receipt.fuel)
        .sum()
}

#[test]
fn paying_players_are_in_the_next_block_during_a_flood_and_after_a_restart() {
    let mut node = TestNode::with_defaults();
    let fuel_per_slot = node.final_state.epoch.parameters.fuel_per_slot;
    for _restart in 0..2 {
        node.mempool = Mempool::new(MempoolConfig::default(), node.final_state.clone());
        let mut flood_codes = BTreeSet::new();
        for block_index in 0..12 {
            let mut flood = node.sign_calls((0..800).map(|index| 80 + index % 10), "overflow");
            flood.extend(
                node.sign_calls(0..50, "overflow")
                    .iter()
                    .map(corrupt_signature),
            );
            flood.push(node.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 4 * MAX_CPU_US));
            flood.extend_from_within(..100);
            flood_codes.extend(node.submit_batch(&flood));
            // Player 0 is a sponsor with half of the paying traffic.
            let paying = node.sign_calls((0..50).chain([0; 50]), "play");
            assert_eq!(node.submit_batch(&paying), ["pending"; 100]);
            let block = node.produce_block();
            // The first block's receipts identify the flooding senders.
            if block_index > 0 {
                assert_eq!(node.submit_batch(&paying), ["final"; 100]);
                assert!((1..fuel_per_slot / 30).contains(&sum_rejected_fuel(&block)));
                assert!(node.mempool.get_status().pending_count < 1_000);
            }
        }
        assert_eq!(
            flood_codes,
            [
                "allowance_exceeded",
                "invalid_signature",
                "pending",
                "sender_throttled"
            ]
            .into()
        );
    }
}

#[test]
fn the_throttle_spares_other_actions_forged_names_and_occasional_rejections() {
    let mut node = TestNode::with_defaults();
    let mut forged: Vec<_> = node
        .sign_calls([2; 10], "overflow")
        .iter()
        .map(corrupt_signature)
        .collect();
    for _ in 0..10 {
        forged.push(node.sign_modified(0, |body| {
            *body = node.sign_call(2, "overflow").body().clone()
        }));
    }
    assert_eq!(node.submit_batch(&forged), ["invalid_signature"; 20]);
    node.submit_batch(&node.sign_calls([0, 0, 0, 0, 1, 1, 1], "overflow"));
    node.produce_block();

    let flood = node.sign_calls([0; 500], "overflow");
    assert_eq!(node.submit_batch(&flood)[499], "sender_throttled");
    assert_eq!(
        node.submit_batch(&node.sign_calls([1, 2], "overflow")),
        ["pending"; 2]
    );
    assert_eq!(
        node.submit_batch(&node.sign_calls([0], "play")),
        ["pending"]
    );

    node.advance_slots(1_200);
    assert_eq!(
        node.submit_batch(&node.sign_calls([0; 500], "overflow")),
        ["pending"; 500]
    );
}

#[test]
fn varying_the_action_name_does_not_evade_the_throttle() {
    let mut node = TestNode::with_defaults();
    let sign_excessive = |index| {
        node.sign_modified(LIMITED_PLAYER, |body| {
            body.max_cpu_us = 4 * MAX_CPU_US;
            body.action = format!("action{index}").parse().unwrap();
        })
    };
    let flood: Vec<_> = (0..2_000).map(sign_excessive).collect();
    node.admit_from(Origin::Relay, &flood[..4]);
    node.produce_block();
    assert_eq!(
        get_codes(&node.admit_from(Origin::Relay, &flood))[1_999],
        "sender_throttled"
    );
}

#[test]
fn no_accepted_call_expires_in_a_lasting_overload_and_blocks_stay_full() {
    // A block takes about ten of the calls, and each has a lifetime of 15 s.
    let mut node = TestNode::with_defaults();
    let (mut accepted_count, mut entry_counts) = (0, Vec::new());
    while entry_counts.len() < 60 || node.mempool.get_status().pending_count > 0 {
        let sign_call = |_| {
            node.sign_modified(0, |body| {
                body.action = "medium".parse().unwrap();
                body.expiry_slot -= 90;
            })
        };
        let call_count = if entry_counts.len() < 60 { 30 } else { 0 };
        let codes = node.submit_batch(&Vec::from_iter((0..call_count).map(sign_call)));
        accepted_count += codes.iter().filter(|code| **code == "pending").count();
        entry_counts.push(node.produce_block().entries.len());
    }
    assert_eq!(
        entry_counts.iter().sum::<usize>(),
        accepted_count,
        "accepted calls have expired: {entry_counts:?}"
    );
    let (saturated_count, later_count) =
        (entry_counts[3], entry_counts[10..60].iter().sum::<usize>());
    assert!(later_count >= 45 * saturated_count, "{entry_counts:?}");
}

#[test]
fn window_applies_before_the_signature_check_but_not_to_followers_or_other_senders() {
    let mut node = TestNode::with_defaults();
    let backlog = node.sign_calls([0; 20], "play");
    submit_pending(&node, &backlog);
    (0..6).for_each(|_| node.advance_slots(1));
    let call = node.sign_call(0, "play");
    let calls = [
        corrupt_signature(&call),
        backlog[0].clone(),
        node.sign_call(1, "play"),
    ];
    assert_eq!(
        node.submit_batch(&calls),
        ["pending_limit", "pending", "pending"]
    );
    assert_eq!(
        get_codes(&node.admit_from(Origin::Relay, &[call])),
        ["pending"]
    );
    (0..8).for_each(|_| drop(node.produce_block()));
    submit_pending(&node, &node.sign_calls([0; 20], "play"));
}

#[test]
fn backlog_of_a_sender_does_not_hold_back_the_removal_of_its_key() {
    use meterchain_types::{AccountKey, SystemAction};

    let mut node = TestNode::with_defaults();
    let public_key = meterchain_testkit::derive_full_key("session").public_key;
    let key = AccountKey::session(public_key, get_player_name(1), u64::MAX);
    node.execute_system_action(get_player_name(0), SystemAction::AddKey { key });
    submit_pending(&node, &node.sign_calls([0; 20], "play"));
    (0..6).for_each(|_| node.advance_slots(1));
    assert_eq!(
        node.submit_batch(&[node.sign_call(0, "play")]),
        ["pending_limit"]
    );
    let removal = SystemAction::RemoveKey {
        public_key: public_key.id,
    };
    let removals = Vec::from_iter((0..33).map(|_| node.sign_system_action(0, &removal, 200)));
    let codes = node.submit_batch(&removals);
    assert_eq!(
        (&codes[..32], codes[32]),
        (&["pending"; 32][..], "pending_limit")
    );
}

#[test]
#[should_panic(expected = "known issue: accepted calls expire in a backlog")]
fn known_issue_pool_accepts_no_more_than_blocks_can_hold_before_the_expiry() {
    let mut node = TestNode::with_defaults();
    let sign_call = |_| {
        node.sign_modified(0, |body| {
            body.action = "medium".parse().unwrap();
            body.expiry_slot -= 110;
        })
    };
    let calls = Vec::from_iter((0..200).map(sign_call));
    assert_eq!(
        node.count_expired(&calls),
        0,
        "known issue: accepted calls expire in a backlog"
    );
}
