//! What a gateway answers for the transactions from before the snapshot of every follower.

use std::sync::Arc;

use meterchain_api::link::{FollowerMessage, Reply};
use meterchain_storage::ProvenIds;
use meterchain_types::{BlockHeader, Rules, SignedHeader, SignedTransaction, SystemAction};
use serde_json::{Value, json};

use crate::gateway_fixture::{Fixture, Replica, TestGateway, run_gateway_test};
use crate::gateways::sign_transfer;
use crate::server::TestServer;

/// Starts a gateway whose only follower has a snapshot of the fixture's follower.
async fn start_from_snapshot(fixture: &mut Fixture) -> (Replica, TestGateway) {
    fixture.follower.finalize_empty_blocks(2);
    let mut replica = fixture.start_empty_replica().await;
    replica.server.import_snapshot(&fixture.follower);
    let gateway = fixture.start_gateway_of([&replica.admin_address; 2]).await;
    (replica, gateway)
}

async fn submit_transactions(server: &TestServer, transactions: &[SignedTransaction]) -> Value {
    server.submit_batch("", transactions).await.unwrap()
}

#[test]
fn transaction_from_before_the_snapshot_of_every_follower_is_final() {
    for rules in [Rules::V5, Rules::LATEST] {
        run_gateway_test(rules, async |mut fixture| {
            let transactions =
                ["player0", "player1", "player2"].map(|name| sign_transfer(&fixture, name));
            fixture.follower.finalize_block(&transactions[..2]);
            // The snapshot's certificate does not cover the blocks of an earlier epoch.
            let chain = &fixture.follower.chain;
            let action = SystemAction::ScheduleEpoch {
                activation_height: 0,
                protocol_version: rules.version,
                producers: chain.head.epoch.producers.clone(),
                parameters: chain.head.epoch.parameters.clone(),
            };
            let change =
                chain.sign_transaction(chain.create_system_transaction("operator", &action));
            fixture.follower.finalize_block(&[change]);
            while fixture.follower.chain.head.header.epoch == 0 {
                fixture.follower.finalize_block(&[]);
            }
            fixture.follower.finalize_block(&transactions[2..]);
            let (replica, gateway) = start_from_snapshot(&mut fixture).await;

            let expected = submit_transactions(&replica.server, &transactions).await;
            for result in expected.as_array().unwrap() {
                let actual = json!([result["status"], result["error"]["code"]]);
                assert_eq!(actual, json!(["final", "history_unavailable"]));
            }
            assert_eq!(
                submit_transactions(&gateway.server, &transactions).await,
                expected
            );
        });
    }
}

#[test]
fn forged_proof_of_an_id_makes_no_transaction_final() {
    type Forgery = fn(&mut ProvenIds);
    let forgeries: [(Forgery, &str); 3] = [
        (|proof| proof.ids.reverse(), "transaction_ids_hash"),
        (
            |proof| drop(proof.descendants.remove(0)),
            "is not the child",
        ),
        (
            |proof| {
                let mut header = BlockHeader::clone(&proof.header);
                header.fuel_bucket += 1;
                proof.header = Arc::new(SignedHeader::new(header, *proof.header.signature()));
                proof.descendants.clear();
            },
            "invalid data",
        ),
    ];
    for (forge, cause) in forgeries {
        run_gateway_test(Rules::LATEST, async |mut fixture| {
            let transactions = ["player0", "player1"].map(|name| sign_transfer(&fixture, name));
            fixture.follower.finalize_block(&transactions);
            let (_replica, gateway) = start_from_snapshot(&mut fixture).await;
            for relay in &gateway.relays {
                relay.set_filter(move |message| {
                    if let FollowerMessage::Reply(_, Ok(Reply::Ids(proofs))) = message {
                        proofs.iter_mut().for_each(forge);
                    }
                    true
                });
            }
            let results = submit_transactions(&gateway.server, &transactions).await;
            assert_eq!(results[0]["status"], "unknown", "{results}");
            gateway.wait_for_error(cause).await;
        });
    }
}
