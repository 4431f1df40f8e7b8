use std::slice::from_ref;

use commonware_runtime::{Runner, deterministic};
use futures::future::join_all;
use meterchain_crypto::TransactionVerifier;
use meterchain_mempool::{
    Admission, AdmissionConfig, AdmissionResult, MempoolConfig, MempoolStatus, Origin,
};
use meterchain_platform::WorkerPool;
use meterchain_types::{ErrorCode, Name, Refusal, SignedTransaction, Sponsorship, SystemAction};

use crate::fixture::*;

/// Returns a node at which [`LIMITED_PLAYER`] sponsors one and a half calls of each player.
fn create_sponsored_node() -> TestNode {
    let mut node = TestNode::with_defaults();
    let action = SystemAction::SetSponsorship {
        sponsorship: Some(Sponsorship {
            calls: "probe".parse::<meterchain_types::Name>().unwrap().into(),
            player_allowance_us: MAX_CPU_US * 3 / 2,
        }),
    };
    node.submit_batch(&[node.sign_modified(LIMITED_PLAYER, |body| {
        (body.contract, body.action) = (Name::SYSTEM, action.name());
        body.args = action.encode_args();
    })]);
    node.produce_block();
    node
}

fn sign_sponsored(node: &TestNode, players: &[usize]) -> Vec<SignedTransaction> {
    let sponsor = Some(get_player_name(LIMITED_PLAYER));
    let sign_call =
        |player: &usize| node.sign_modified(*player, |body| body.options.sponsor = sponsor);
    players.iter().map(sign_call).collect()
}

#[test]
fn unchecked_calls_hold_no_more_of_a_sponsors_allowance_than_their_players_limit() {
    for origin in [Origin::StaleClient, Origin::Relay] {
        let mut node = create_sponsored_node();
        let results = node.admit_from(origin, &sign_sponsored(&node, &[0; 20]));
        assert_eq!(get_codes(&results), ["pending"; 20]);
        assert_eq!(
            node.submit_batch(&sign_sponsored(&node, &[0, 1, 2])),
            ["pending_limit", "pending", "pending_limit"]
        );
        node.advance_slots(121);
        assert_eq!(
            node.submit_batch(&sign_sponsored(&node, &[0, 1, 2])),
            ["pending", "pending", "pending_limit"]
        );
    }
}

#[test]
fn pending_bills_count_against_the_sponsor_and_each_players_limit_with_it() {
    let mut node = create_sponsored_node();
    // The system action has left the sponsor a little less than three bills.
    assert_eq!(
        node.submit_batch(&sign_sponsored(&node, &[0, 0, 1, 2])),
        ["pending", "pending_limit", "pending", "pending_limit"]
    );
    assert_eq!(
        node.submit_batch(&node.sign_calls([0, LIMITED_PLAYER], "play")),
        ["pending", "pending_limit"]
    );
    node.produce_block();
    assert_eq!(
        node.submit_batch(&sign_sponsored(&node, &[0, 2])),
        ["pending"; 2]
    );
}

#[test]
fn stale_node_gives_no_final_answer_for_options_of_a_later_protocol_version() {
    let node = TestNode::with_rules(MempoolConfig::default(), 200, meterchain_types::Rules::V1);
    let transactions = [
        node.sign_modified(0, |body| body.options.sponsor = Some(get_player_name(1))),
        node.sign_modified(0, |body| body.args = vec![0; 2 << 20]),
    ];
    for (origin, expected) in [
        (Origin::StaleClient, ["not_ready", "malformed"]),
        (Origin::Client, ["malformed"; 2]),
    ] {
        assert_eq!(get_codes(&node.admit_from(origin, &transactions)), expected);
    }
}

#[test]
fn stale_node_makes_no_refusal_from_its_state() {
    let node = TestNode::with_defaults();
    let transactions = [
        node.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 4 * MAX_CPU_US),
        node.sign_modified(0, |body| body.sender = "newcomer".parse().unwrap()),
        node.sign_modified(0, |body| body.sender = get_player_name(1)),
        node.sign_modified(0, |body| body.expiry_slot += 1_000),
        node.sign_modified(0, |body| body.expiry_slot = 0),
        corrupt_signature(&node.sign_call(0, "play")),
    ];
    assert_eq!(
        get_codes(&node.admit_from(Origin::StaleClient, &transactions)),
        [
            "pending",
            "not_ready",
            "not_ready",
            "not_ready",
            "expired",
            "invalid_signature"
        ]
    );
}

#[test]
fn each_check_has_its_own_refusal_and_the_signature_comes_last() {
    let node = TestNode::with_defaults();
    let slot = node.final_state.header.slot;
    let transactions = [
        node.sign_modified(0, |body| body.expiry_slot = slot),
        node.sign_modified(0, |body| body.expiry_slot = slot + 602),
        node.sign_modified(0, |body| body.max_cpu_us = u64::MAX),
        node.sign_modified(0, |body| body.sender = "absent".parse().unwrap()),
        node.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 3 * MAX_CPU_US + 1),
        node.sign_call(0, "play"),
    ];
    assert_eq!(
        node.submit_batch(&transactions.each_ref().map(corrupt_signature)),
        [
            "expired",
            "expiry_too_far",
            "invalid_max_cpu",
            "unknown_account",
            "allowance_exceeded",
            "invalid_signature"
        ]
    );
    assert_eq!(node.mempool.get_status(), MempoolStatus::default());
}

#[test]
fn an_allowance_refusal_does_not_depend_on_the_pool() {
    let idle = TestNode::with_defaults();
    let full = TestNode::new(
        MempoolConfig {
            max_transactions: 2,
            ..MempoolConfig::default()
        },
        200,
    );
    assert_eq!(
        full.submit_batch(&full.sign_calls([LIMITED_PLAYER; 3], "play")),
        ["pending", "pending", "mempool_full"]
    );
    let excessive = [idle.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 4 * MAX_CPU_US)];
    assert_eq!(idle.submit_batch(&excessive), ["allowance_exceeded"]);
    assert_eq!(
        idle.admit_from(Origin::Client, &excessive),
        full.admit_from(Origin::Client, &excessive)
    );
}

#[test]
fn pending_bills_limit_a_sender_until_they_are_final() {
    let mut node = TestNode::with_defaults();
    let transactions = node.sign_calls([LIMITED_PLAYER; 4], "play");
    assert_eq!(
        node.submit_batch(&transactions),
        ["pending", "pending", "pending", "pending_limit"]
    );
    assert_eq!(
        node.mempool.get_status().pending_bill_us,
        u128::from(3 * MAX_CPU_US)
    );
    node.produce_block();
    assert_eq!(
        node.submit_batch(&transactions),
        ["final", "final", "final", "pending"]
    );
}

#[test]
fn a_relayed_transaction_over_its_allowance_gets_a_recorded_rejection() {
    let mut node = TestNode::with_defaults();
    let excessive = node.sign_modified(LIMITED_PLAYER, |body| body.max_cpu_us = 4 * MAX_CPU_US);
    let results = node.admit_from(Origin::Relay, &[corrupt_signature(&excessive), excessive]);
    assert_eq!(get_codes(&results), ["invalid_signature", "pending"]);
    assert_eq!(
        node.produce_block().entries[0].receipt.error_code,
        Some(ErrorCode::AllowanceExceeded)
    );
}

#[test]
fn a_copy_with_a_bad_signature_neither_blocks_nor_replaces_the_original() {
    let node = TestNode::with_defaults();
    let original = node.sign_call(0, "play");
    let copy = corrupt_signature(&original);
    assert_eq!(
        node.submit_batch(&[copy.clone(), original.clone(), original.clone()]),
        ["invalid_signature", "pending", "pending"]
    );
    assert_eq!(node.submit_batch(from_ref(&copy)), ["pending"]);
    assert!(node.mempool.is_verified(&original) && !node.mempool.is_verified(&copy));
    assert_eq!(
        node.mempool.get_status().pending_bill_us,
        u128::from(MAX_CPU_US)
    );
    assert_eq!(node.select_all(), [original]);
}

fn start_admission(
    context: deterministic::Context,
    node: &TestNode,
    config: AdmissionConfig,
) -> Admission {
    Admission::start(
        context,
        node.mempool.clone(),
        node.chain.verifier().clone(),
        meterchain_testkit::create_steady_clocks(0, 0),
        config,
    )
}

#[test]
fn concurrent_callers_get_their_own_answers() {
    deterministic::Runner::default().start(|context| async {
        let node = TestNode::with_defaults();
        let admission = start_admission(context, &node, AdmissionConfig::default());
        join_all((1..60).map(async |count| {
            let (mut transactions, mut expected) =
                (node.sign_calls(0..count, "play"), vec!["pending"; count]);
            transactions[count / 2] = corrupt_signature(&transactions[count / 2]);
            expected[count / 2] = "invalid_signature";
            assert_eq!(
                get_codes(&admission.submit(transactions, Origin::Client).await),
                expected
            );
        }))
        .await;
        assert_eq!(*node.mempool.subscribe().borrow(), (0..59).sum::<u64>());
    });
}

#[test]
fn several_threads_admit_a_backlog_in_order_and_within_the_allowance() {
    deterministic::Runner::default().start(|context| async {
        let node = TestNode::with_defaults();
        let verifier = TransactionVerifier::new(node.chain.id(), WorkerPool::new(8).unwrap());
        let (mempool, clocks) = (
            node.mempool.clone(),
            meterchain_testkit::create_steady_clocks(0, 0),
        );
        let admission = Admission::start(
            context,
            mempool,
            verifier,
            clocks,
            AdmissionConfig::default(),
        );
        let players = (0..299).map(|index| index % 50).chain([LIMITED_PLAYER]);
        let requests = Vec::from_iter((0..12).map(|_| node.sign_calls(players.clone(), "play")));
        let submissions =
            (requests.iter()).map(|request| admission.submit(request.clone(), Origin::Client));
        let mut expected = Vec::new();
        for (index, results) in join_all(submissions).await.iter().enumerate() {
            let admitted_count = if index < 3 { 300 } else { 299 };
            let mut codes = vec!["pending"; admitted_count];
            codes.resize(300, "pending_limit");
            assert_eq!(get_codes(results), codes);
            expected.extend_from_slice(&requests[index][..admitted_count]);
        }
        assert!(node.mempool.list_arrivals(&mut 0) == expected);
    });
}

#[test]
fn a_bulk_flood_is_refused_at_the_queue_limit_and_small_requests_overtake_it() {
    deterministic::Runner::default().start(|context| async {
        let node = TestNode::with_defaults();
        let mut requests: Vec<_> = (0..5).map(|_| node.sign_calls([0; 600], "play")).collect();
        let request_bytes = 600 * requests[0][0].as_bytes().len() as u32;
        node.submit_batch(&requests[4][..1]);
        requests.push(node.sign_calls([0], "play"));
        let config = AdmissionConfig {
            max_queued_bytes: 4 * request_bytes,
            ..AdmissionConfig::default()
        };
        let admission = start_admission(context, &node, config);
        let results = join_all(
            requests
                .iter()
                .map(|request| admission.submit(request.clone(), Origin::Client)),
        )
        .await;

        assert_eq!(get_codes(&results[3]), ["pending"; 600]);
        assert_eq!(get_codes(&results[4][..1]), ["pending"]);
        assert_eq!(get_codes(&results[4][1..]), ["mempool_full"; 599]);
        assert_eq!(node.select_all()[1], requests[5][0]);
        assert_eq!(
            get_codes(&admission.submit(requests[4].clone(), Origin::Client).await),
            ["pending"; 600]
        );
    });
}

/// Returns a node whose players may deploy, and a deployment that costs more than 20,000 µs.
fn create_deployment_node() -> (TestNode, SystemAction) {
    let node = TestNode::with_genesis(MempoolConfig::default(), |genesis| {
        for account in &mut genesis.accounts {
            (account.can_deploy, account.storage_quota_bytes) = (true, 1 << 30);
        }
    });
    let code = wat::parse_str(format!("(memory 1) {}", "(func)".repeat(2_000))).unwrap();
    (node, SystemAction::Deploy { code })
}

#[test]
fn refused_deployments_of_a_sender_are_validated_once_each_and_at_a_limited_rate() {
    let (mut node, action) = create_deployment_node();
    let calls = [0, 0, 0, 0, 0, 1].map(|player| node.sign_system_action(player, &action, 20_000));
    let mut expected = ["invalid_max_cpu"; 6];
    assert_eq!(node.submit_batch(&vec![calls[0].clone(); 6]), expected);
    expected[4] = "sender_throttled";
    assert_eq!(node.submit_batch(&calls), expected);
    submit_pending(&node, &[node.sign_call(0, "play")]);
    node.advance_slots(8);
    assert_eq!(node.submit_batch(&calls), ["invalid_max_cpu"; 6]);
}

#[test]
fn deployment_is_refused_unless_its_limit_covers_its_compilation() {
    let (mut node, action) = create_deployment_node();
    let sign_deployment = |max_cpu_us| [node.sign_system_action(0, &action, max_cpu_us)];
    let results = node.admit_from(Origin::Client, &sign_deployment(20_000));
    let [AdmissionResult::Refused(Refusal::InvalidMaxCpu { minimum_us, .. })] = results[..] else {
        panic!("expected invalid_max_cpu, got {results:?}");
    };
    for (origin, max_cpu_us, expected) in [
        (Origin::StaleClient, minimum_us - 1, "not_ready"),
        (Origin::Client, minimum_us - 1, "invalid_max_cpu"),
        (Origin::Client, minimum_us, "pending"),
    ] {
        let results = node.admit_from(origin, &sign_deployment(max_cpu_us));
        assert_eq!(get_codes(&results), [expected]);
    }
    assert_eq!(node.produce_block().entries[0].receipt.error_code, None);
}
