//! A gateway gives the answers of its follower, and none that it cannot verify.

use std::sync::Arc;

use meterchain_api::link::{Finality, Finding, FollowerMessage, GatewayMessage, Reply, Request};
use meterchain_crypto::derive_devnet_key;
use meterchain_state::MultiProof;
use meterchain_storage::SignedLineage;
use meterchain_types::{
    Lineage, Rules, SignedTransaction, SystemAction, compute_epoch_base, decode, encode,
};
use serde_json::json;

use crate::gateway_fixture::{Fixture, Relay, run_gateway_test, run_on_each_protocol, wait_until};
use crate::server::{get_error, send_request};

const ROW_PATH: &str = "/v1/contracts/arcade/tables/balances/rows/player0";

pub fn sign_transfer(fixture: &Fixture, sender: &str) -> SignedTransaction {
    (fixture.follower).sign_arcade_call(sender, "transfer", json!({ "to": "player5", "amount": 1 }))
}

pub fn count_requests(relay: &Relay, is_counted: impl Fn(&Request) -> bool) -> usize {
    let messages = relay.messages.lock();
    (messages.iter())
        .filter(
            |message| matches!(message, GatewayMessage::Call(_, request) if is_counted(request)),
        )
        .count()
}

#[test]
fn gateway_gets_only_its_own_receipts_and_they_equal_those_of_the_follower() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let [own, waited, other] =
            ["player0", "player1", "player2"].map(|name| sign_transfer(&fixture, name));
        let mut socket = gateway.server.open_socket("").await;
        socket.submit_transaction(&own).await;
        let wait = gateway
            .server
            .submit_batch("wait=final", std::slice::from_ref(&waited));
        fixture.follower.wait_until_pending(&own).await;
        fixture.follower.wait_until_pending(&waited).await;
        let path =
            |transaction: &SignedTransaction| format!("/v1/transactions/{}", transaction.id());
        assert_eq!(
            gateway.server.get_json(&path(&own)).await["status"],
            "pending"
        );
        assert_eq!(
            gateway.server.get_json(&path(&other)).await["status"],
            "unknown"
        );
        fixture.follower.finalize_block(&[]);
        fixture.wait_for_gateway(&gateway).await;

        // A socket gets its receipt before the follower has applied the block.
        let block = fixture
            .follower
            .certify_block(&[other.clone(), own.clone(), waited.clone()]);
        let result = socket.receive_message("result").await;
        fixture.follower.apply_block(&block);
        assert_eq!(result, fixture.follower.get_json(&path(&own)).await);
        assert_eq!(
            wait.await.unwrap()[0],
            fixture.follower.get_json(&path(&waited)).await
        );

        // A resend, and a lookup of another gateway's transaction, find them in the history.
        fixture.follower.finalize_empty_blocks(40);
        fixture.wait_for_gateway(&gateway).await;
        socket.submit_transaction(&own).await;
        assert_eq!(socket.receive_message("result").await, result);
        assert_eq!(
            gateway.server.get_json(&path(&other)).await,
            fixture.follower.get_json(&path(&other)).await
        );
    });
}

#[test]
fn resend_from_another_gateway_finds_a_block_that_the_mempool_lacks() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let transaction = sign_transfer(&fixture, "player0");
        let results = (fixture.follower).submit_batch("", std::slice::from_ref(&transaction));
        assert_eq!(results.await.unwrap()[0]["status"], "pending");
        let mut socket = gateway.server.open_socket("").await;
        socket
            .start_subscription(0, json!({ "receipts": "none" }))
            .await;
        let block = (fixture.follower).certify_block(std::slice::from_ref(&transaction));
        socket.receive_message("block").await;
        socket.submit_transaction(&transaction).await;
        let is_lookup = |request: &Request| matches!(request, Request::LookUp(_));
        wait_until(async || count_requests(&gateway.relays[0], is_lookup) > 0).await;
        fixture.follower.apply_block(&block);
        assert_eq!(socket.receive_message("result").await["status"], "final");
    });
}

#[test]
fn refusal_and_expiry_reach_the_client() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let mut socket = gateway.server.open_socket("").await;
        socket
            .submit_transaction(&sign_transfer(&fixture, "nobody"))
            .await;
        assert_eq!(
            socket.receive_message("result").await["error"]["code"],
            "unknown_account"
        );
        let transaction = sign_transfer(&fixture, "player0");
        socket.submit_transaction(&transaction).await;
        fixture.follower.wait_until_pending(&transaction).await;
        fixture.follower.chain.next_slot = transaction.expiry_slot + 1;
        fixture.follower.finalize_block(&[]);
        assert_eq!(socket.receive_message("result").await["status"], "expired");
    });
}

#[test]
fn reads_equal_those_of_the_follower_and_only_forwarded_ones_are_marked() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let (old_row, old_path) = (
            fixture.follower.get_json(ROW_PATH).await,
            format!("{ROW_PATH}?height=1"),
        );
        fixture
            .follower
            .finalize_block(&[sign_transfer(&fixture, "player0")]);
        fixture.wait_for_gateway(&gateway).await;
        assert_eq!(gateway.server.get_json(&old_path).await, old_row);
        for (path, is_verified) in [
            ("/v1/chain", true),
            ("/v1/epochs/0", true),
            ("/v1/accounts/player0?proof=true", true),
            ("/v1/accounts/nobody", true),
            ("/v1/contracts/arcade", true),
            ("/v1/contracts/arcade/abi", true),
            (ROW_PATH, true),
            (
                "/v1/contracts/arcade/tables/balances/rows/nobody?proof=true",
                true,
            ),
            ("/v1/contracts/arcade/tables/balances/rows?limit=3", true),
            ("/v1/accounts/player0/history", false),
            ("/v1/blocks/2?receipts=none", false),
            ("/v1/blocks/9?receipts=none", false),
            ("/v1/producers", false),
        ] {
            let expected = send_request(fixture.follower.build_get(path)).await;
            assert_eq!(
                send_request(gateway.server.build_get(path)).await,
                expected,
                "{path}"
            );
            let response = gateway.server.build_get(path).send().await.unwrap();
            assert_eq!(
                !response.headers().contains_key("meterchain-verified"),
                is_verified,
                "{path}"
            );
        }
        for (path, expected) in [
            ("/v1/blocks/2", "403 admin_only"),
            ("/v1/blocks/2/raw", "403 admin_only"),
            ("/v1/snapshots", "403 not_on_gateway"),
            ("/v1/accounts/player0?height=0", "410 state_unavailable"),
        ] {
            assert_eq!(get_error(gateway.server.build_get(path)).await, expected);
        }
    });
}

#[test]
fn popular_row_is_fetched_once_for_each_height() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        // This loads the contract's code.
        gateway.server.get_json(ROW_PATH).await;
        let count_reads = || {
            count_requests(&gateway.relays[0], |request| {
                matches!(request, Request::ReadState { .. })
            })
        };
        for _ in 0..2 {
            fixture
                .follower
                .finalize_block(&[sign_transfer(&fixture, "player0")]);
            fixture.wait_for_gateway(&gateway).await;
            let (previous_count, expected) =
                (count_reads(), fixture.follower.get_json(ROW_PATH).await);
            let reads =
                futures::future::join_all((0..50).map(|_| gateway.server.get_json(ROW_PATH)));
            assert!(reads.await.iter().all(|row| *row == expected));
            assert_eq!(count_reads(), previous_count + 1);
        }
    });
}

#[test]
fn feed_equals_that_of_the_follower_from_earlier_blocks_on() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let finalize_blocks = |fixture: &mut Fixture| {
            for senders in [
                &["player0", "player1"][..],
                &[],
                &["player1"],
                &["player2", "player0"],
            ] {
                let transfers =
                    Vec::from_iter(senders.iter().map(|sender| sign_transfer(fixture, sender)));
                fixture.follower.finalize_block(&transfers);
            }
        };
        // The gateway's own copies of these blocks have no entry.
        finalize_blocks(&mut fixture);
        fixture.wait_for_gateway(&gateway).await;
        let mut pairs = Vec::new();
        for mut filter in [
            json!({ "sender": "player0", "skip_empty": true }),
            json!({ "sender": "player2", "receipts": "brief" }),
            json!({ "receipts": "none" }),
            json!({ "contract": "arcade", "skip_empty": true, "receipts": "none" }),
            json!({}),
        ] {
            (filter["from_height"], filter["to_height"]) = (json!(2), json!(9));
            let mut sockets = [
                gateway.server.open_socket("").await,
                fixture.follower.open_socket("").await,
            ];
            for socket in &mut sockets {
                socket.start_subscription(0, filter.clone()).await;
            }
            pairs.push(sockets);
        }
        finalize_blocks(&mut fixture);
        for [actual, expected] in &mut pairs {
            let mut block_count = 0;
            loop {
                let message = expected.receive_any_message().await;
                assert_eq!(actual.receive_any_message().await, message);
                if message["type"] != "block" {
                    break assert!(block_count >= 4, "{message}");
                }
                block_count += 1;
            }
        }
    });
}

#[test]
fn failover_from_a_silent_follower_resubmits_and_leaves_no_gap_or_repeat() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let [first, second, pending] =
            ["player0", "player0", "player1"].map(|name| sign_transfer(&fixture, name));
        let (mut feed, mut socket) = (
            gateway.server.open_socket("").await,
            gateway.server.open_socket("").await,
        );
        feed.start_subscription(0, json!({ "sender": "player0", "skip_empty": true }))
            .await;
        let results = gateway
            .server
            .submit_batch("", std::slice::from_ref(&pending));
        assert_eq!(results.await.unwrap()[0]["status"], "pending");
        fixture.follower.finalize_block(&[first]);
        assert_eq!(feed.receive_message("block").await["block"]["height"], 2);

        gateway.relays[0].set_filter(|_| false);
        socket.submit_transaction(&second).await;
        fixture.follower.wait_until_pending(&second).await;
        gateway.enable_standby();
        fixture.follower.finalize_block(&[second]);
        assert_eq!(
            socket.receive_message("result").await["receipt"]["height"],
            3
        );
        assert_eq!(feed.receive_message("block").await["block"]["height"], 3);
        let is_resubmission = |request: &Request| matches!(request, Request::Submit(transactions, _) if transactions.contains(&pending));
        wait_until(async || count_requests(&gateway.relays[1], is_resubmission) > 0).await;
        assert_eq!(gateway.get_follower(1).await["is_active"], true);

        fixture
            .follower
            .finalize_block(&[sign_transfer(&fixture, "player0")]);
        assert_eq!(feed.receive_message("block").await["block"]["height"], 4);
        socket.get_status().await;
    });
}

#[test]
fn gateway_that_has_missed_many_blocks_finds_its_receipts_and_feeds() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let (mut feed, mut socket) = (
            gateway.server.open_socket("").await,
            gateway.server.open_socket("").await,
        );
        feed.start_subscription(0, json!({ "sender": "player0", "skip_empty": true }))
            .await;
        let transaction = sign_transfer(&fixture, "player0");
        let results = gateway
            .server
            .submit_batch("", std::slice::from_ref(&transaction));
        assert_eq!(results.await.unwrap()[0]["status"], "pending");
        socket
            .send_json(json!({ "type": "watch", "ids": [transaction.id()] }))
            .await;
        socket.get_status().await;
        gateway.relays[0].set_filter(|message| matches!(message, FollowerMessage::Reply(..)));
        fixture.follower.finalize_block(&[transaction]);
        fixture.follower.finalize_empty_blocks(40);
        gateway.enable_standby();
        wait_until(async || !gateway.get_follower(1).await["name"].is_null()).await;
        fixture.follower.finalize_block(&[]);
        assert_eq!(
            socket.receive_message("result").await["receipt"]["height"],
            2
        );
        assert_eq!(feed.receive_message("block").await["block"]["height"], 2);
    });
}

#[test]
fn transaction_of_a_skipped_block_stops_being_pending() {
    for has_failover in [true, false] {
        run_gateway_test(Rules::LATEST, async |mut fixture| {
            let gateway = fixture.start_ready_gateway().await;
            let transactions = ["player0", "player1"].map(|name| sign_transfer(&fixture, name));
            let results = gateway.server.submit_batch("", &transactions);
            assert_eq!(results.await.unwrap()[1]["status"], "pending");
            let has_pending_count = async |count: usize| {
                gateway.server.get_json("/v1/status").await["pending_count"] == count
            };
            wait_until(async || has_pending_count(2).await).await;
            fixture.follower.finalize_block(&[]);
            fixture.wait_for_gateway(&gateway).await;

            let skipped = &transactions[..1];
            if has_failover {
                gateway.relays[0].set_filter(|_| false);
                fixture.follower.finalize_block(skipped);
                fixture.follower.finalize_empty_blocks(20);
                gateway.enable_standby();
                wait_until(async || !gateway.get_follower(1).await["name"].is_null()).await;
                fixture.follower.finalize_block(&[]);
            } else {
                let follower = &mut fixture.follower;
                let mut blocks = vec![follower.chain.append_final_block(skipped)];
                blocks.extend((0..20).map(|_| follower.chain.append_final_block(&[])));
                let last = (blocks.pop().unwrap(), follower.chain.head.clone());
                follower.history.append_final(&blocks).unwrap();
                follower.apply_block(&last);
            }
            fixture.wait_for_gateway(&gateway).await;
            wait_until(async || has_pending_count(1).await).await;
        });
    }
}

#[test]
fn forged_block_is_refused_and_another_follower_gives_the_true_receipt() {
    type Forgery = fn(&mut meterchain_api::link::ProvenBlock);
    let forgeries: [(Forgery, &str); 3] = [
        (
            |proven| Arc::make_mut(&mut proven.block.entries)[0].receipt.cpu_us += 1,
            "receipts_hash",
        ),
        (|proven| proven.proof.entry_count += 1, "receipts_hash"),
        (
            |proven| {
                let mut header = proven.block.header.header().clone();
                Arc::make_mut(&mut proven.block.entries)[0].receipt.cpu_us += 1;
                header.commitments = meterchain_types::BodyCommitments::of_entries(
                    Rules::LATEST,
                    &proven.block.entries,
                );
                proven.proof =
                    meterchain_types::ReceiptTree::build(Rules::LATEST, &proven.block.entries)
                        .prove_entries(vec![0]);
                // The follower even has the leader's key, and lacks only a quorum's votes.
                let key = derive_devnet_key(header.producer.as_str());
                let chain_id = *CHAIN_ID.lock();
                let signature = key.sign(&header.compute_signing_message(&chain_id));
                proven.block.header =
                    Arc::new(meterchain_types::SignedHeader::new(header, signature));
                proven.finality.certificate.block_id = proven.block.header.id();
            },
            "the certificate of block 2 is invalid",
        ),
    ];
    static CHAIN_ID: parking_lot::Mutex<meterchain_types::Hash> =
        parking_lot::Mutex::new(meterchain_types::Hash::ZERO);
    for (forge, cause) in forgeries {
        run_gateway_test(Rules::LATEST, async |mut fixture| {
            *CHAIN_ID.lock() = fixture.follower.chain.chain.id();
            let gateway = fixture.start_ready_gateway().await;
            let (mut socket, transaction) = (
                gateway.server.open_socket("").await,
                sign_transfer(&fixture, "player0"),
            );
            socket.submit_transaction(&transaction).await;
            fixture.follower.wait_until_pending(&transaction).await;
            gateway.relays[0].set_filter(move |message| {
                if let FollowerMessage::Block { block, .. } = message {
                    forge(block);
                }
                true
            });
            let block = fixture.follower.finalize_block(&[transaction]);
            gateway.wait_for_error(cause).await;
            socket.get_status().await;
            gateway.enable_standby();
            fixture.follower.finalize_block(&[]);
            let result = socket.receive_message("result").await;
            assert_eq!(
                result["receipt"]["cpu_us"],
                json!(block.block.entries[0].receipt.cpu_us)
            );
        });
    }
}

#[test]
fn forged_or_incomplete_state_and_unproven_finality_are_refused() {
    type Forgery = fn(&mut Reply);
    let forgeries: [(Forgery, &str); 3] = [
        (
            |reply| {
                if let Reply::State(Some(proof)) = reply {
                    let mut bytes = encode(proof);
                    let offset = bytes
                        .windows(7)
                        .position(|window| window == b"player0")
                        .unwrap();
                    bytes[offset + 7] ^= 1;
                    *proof = decode(&bytes).unwrap();
                }
            },
            "state_root",
        ),
        (
            |reply| {
                if let Reply::State(Some(proof)) = reply {
                    *proof = MultiProof::default();
                }
            },
            "state_root",
        ),
        (
            |reply| {
                if let Reply::Findings(findings, _) = reply {
                    findings.fill(Finding::Final);
                }
            },
            "the findings do not match",
        ),
    ];
    for (forge, cause) in forgeries {
        run_gateway_test(Rules::LATEST, async |mut fixture| {
            let gateway = fixture.start_ready_gateway().await;
            gateway.server.get_json("/v1/contracts/arcade/abi").await;
            gateway.enable_standby();
            fixture.follower.finalize_block(&[]);
            wait_until(async || gateway.get_follower(1).await["height"] == 2).await;
            fixture.wait_for_gateway(&gateway).await;
            gateway.relays[0].set_filter(move |message| {
                if let FollowerMessage::Reply(_, Ok(reply)) = message {
                    forge(reply);
                }
                true
            });
            let status_path = format!(
                "/v1/transactions/{}",
                sign_transfer(&fixture, "player0").id()
            );
            for path in [ROW_PATH, &status_path] {
                assert_eq!(
                    gateway.server.get_json(path).await,
                    fixture.follower.get_json(path).await
                );
            }
            gateway.wait_for_error(cause).await;
        });
    }
}

#[test]
fn gateway_follows_only_a_signed_recovery_and_then_refuses_the_old_incarnation() {
    run_on_each_protocol(async |mut fixture| {
        let kept = fixture.follower.finalize_block(&[]);
        let abandoned = fixture.follower.chain.clone().append_final_block(&[]);
        let (gateway, deceived) = (
            fixture.start_ready_gateway().await,
            fixture.start_ready_gateway().await,
        );
        let follower = &mut fixture.follower;
        let lineage = follower.chain.resume_chain(&Lineage::default(), 1);
        let (chain_id, state) = (follower.chain.chain.id(), &follower.chain.head.state);
        let mut signed =
            SignedLineage::new(chain_id, lineage.clone(), Vec::new(), &kept, state).unwrap();
        let unsigned = Arc::new(signed.clone());
        deceived.relays[0].set_filter(move |message| {
            if let FollowerMessage::Reply(_, Ok(Reply::Ancestry { lineage, .. })) = message {
                *lineage = Some(unsigned.clone());
            }
            true
        });
        signed.add_signature(&derive_devnet_key("operator"));
        follower.history.record_lineage(signed).unwrap();
        assert_eq!(*gateway.later_lineage.await.unwrap().lineage(), lineage);
        deceived.wait_for_error("its recovery is invalid").await;

        follower.finalize_block(&[]);
        let gateway = fixture.start_gateway(lineage).await;
        fixture.wait_for_gateway(&gateway).await;
        assert_eq!(
            gateway.server.get_json("/v1/status").await["incarnation"],
            1
        );
        gateway.relays[0].set_filter(move |message| {
            if let FollowerMessage::Block { block, .. } = message {
                block.block = abandoned.block.clone();
                block.finality.certificate = abandoned.certificate.clone().unwrap();
            }
            true
        });
        fixture.follower.finalize_block(&[]);
        gateway.wait_for_error("abandoned incarnation").await;
    });
}

#[test]
fn retired_quorum_cannot_extend_its_epoch() {
    run_on_each_protocol(async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let (mut retired, epoch) = (
            fixture.follower.chain.clone(),
            fixture.follower.chain.head.epoch.clone(),
        );
        let action = SystemAction::ChangeEpoch {
            base: compute_epoch_base(
                epoch.protocol_version,
                &epoch.producers,
                &epoch.parameters,
                None,
            ),
            activation_height: 0,
            protocol_version: epoch.protocol_version,
            producers: epoch.producers.clone(),
            parameters: epoch.parameters.clone(),
            draw_keys: None,
        };
        let change =
            retired.sign_transaction(retired.create_system_transaction("operator", &action));
        let receipt = fixture.follower.finalize_block(&[change]).block.entries[0]
            .receipt
            .clone();
        assert_eq!(receipt.error_code, None);
        while fixture.follower.chain.head.header.epoch == 0 {
            fixture.follower.finalize_block(&[]);
        }
        fixture.wait_for_gateway(&gateway).await;
        let height = fixture.follower.chain.head.header.height;
        let forged = (1..=height)
            .map(|_| retired.append_final_block(&[]))
            .last()
            .unwrap();
        assert_eq!(
            (forged.block.header.height, forged.block.header.epoch),
            (height + 1, 0)
        );
        gateway.relays[0].set_filter(move |message| {
            if let FollowerMessage::Status(status) = message {
                let certificate = forged.certificate.clone().unwrap();
                status.tip = Some((
                    forged.block.header.clone(),
                    Finality {
                        descendants: Vec::new(),
                        certificate,
                    },
                ));
            }
            true
        });
        gateway.wait_for_error("outside the epoch").await;
    });
}

#[test]
fn gateway_is_not_ready_below_protocol_5() {
    run_gateway_test(Rules::V4, async |fixture| {
        let gateway = fixture.start_gateway(Lineage::default()).await;
        gateway.wait_for_error("protocol version 4").await;
        for path in ["/health/ready", "/v1/status", ROW_PATH, "/v1/producers"] {
            assert_eq!(
                get_error(gateway.server.build_get(path)).await,
                "503 not_ready"
            );
        }
    });
}

#[test]
fn players_cannot_open_a_link() {
    run_gateway_test(Rules::LATEST, async |fixture| {
        let request = fixture.follower.build_get(meterchain_api::link::LINK_PATH);
        assert_eq!(get_error(request).await, "403 admin_only");
    });
}
