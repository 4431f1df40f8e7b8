use commonware_runtime::{Runner, deterministic};
use futures::future::join_all;
use meterchain_mempool::{Admission, AdmissionConfig, MempoolConfig, Origin};
use meterchain_testkit::{SoftwarePasskey, create_steady_clocks};
use meterchain_types::{AccountKey, Parameters, SignedTransaction, SystemAction};

use crate::fixture::*;

/// Returns a node at which player 0 has a passkey, and its admission with queues of `max_queued_bytes`.
fn start_node(context: deterministic::Context, max_queued_bytes: u32) -> (TestNode, Admission) {
    let mut node = TestNode::new(MempoolConfig::default(), Parameters::DEFAULT_CAPACITY);
    let key = AccountKey::full(SoftwarePasskey::derive("phone").public_key());
    node.execute_system_action(get_player_name(0), SystemAction::AddKey { key });
    let config = AdmissionConfig {
        max_queued_bytes,
        ..AdmissionConfig::default()
    };
    let (mempool, verifier) = (node.mempool.clone(), node.chain.verifier().clone());
    let clocks = create_steady_clocks(0, 0);
    let admission = Admission::start(context, mempool, verifier, clocks, config);
    (node, admission)
}

fn sign_with_passkey(node: &TestNode) -> SignedTransaction {
    let body = node.sign_call(0, "play").body().clone();
    SoftwarePasskey::derive("phone").sign_transaction(&node.chain.id(), body)
}

#[test]
fn flood_of_forged_passkey_signatures_fills_only_its_own_queue() {
    deterministic::Runner::default().start(|context| async {
        let (node, admission) = start_node(context, 1 << 16);
        let forgery = corrupt_signature(&sign_with_passkey(&node));
        let mut requests = vec![vec![forgery]; 1_000];
        requests.push(node.sign_calls([1; 10], "play"));
        let submissions =
            (requests.into_iter()).map(|request| admission.submit(request, Origin::Client));
        let results = join_all(submissions).await;

        assert_eq!(get_codes(&results[1_000]), ["pending"; 10]);
        assert_eq!(get_codes(&results[0]), ["invalid_signature"]);
        assert_eq!(get_codes(&results[20]), ["mempool_full"]);
    });
}

#[test]
fn request_with_both_kinds_of_key_gets_its_answers_in_order() {
    deterministic::Runner::default().start(|context| async {
        let (node, admission) = start_node(context, 1 << 20);
        let request = vec![
            corrupt_signature(&sign_with_passkey(&node)),
            node.sign_call(1, "play"),
            sign_with_passkey(&node),
            node.sign_modified(1, |body| body.expiry_slot = 0),
        ];
        assert_eq!(
            get_codes(&admission.submit(request, Origin::Client).await),
            ["invalid_signature", "pending", "pending", "expired"]
        );
    });
}

#[test]
#[should_panic(expected = "known issue: forged passkey signatures refuse a genuine one")]
fn known_issue_flood_of_forged_passkey_signatures_spares_another_account() {
    deterministic::Runner::default().start(|context| async {
        let (mut node, admission) = start_node(context, 1 << 16);
        let passkey = SoftwarePasskey::derive("tablet");
        let key = AccountKey::full(passkey.public_key());
        node.execute_system_action(get_player_name(1), SystemAction::AddKey { key });
        let body = node.sign_call(1, "play").body().clone();
        let mut requests = vec![vec![corrupt_signature(&sign_with_passkey(&node))]; 1_000];
        requests.push(vec![passkey.sign_transaction(&node.chain.id(), body)]);
        let submissions =
            (requests.into_iter()).map(|request| admission.submit(request, Origin::Client));
        assert_eq!(
            get_codes(&join_all(submissions).await[1_000]),
            ["pending"],
            "known issue: forged passkey signatures refuse a genuine one"
        );
    });
}
