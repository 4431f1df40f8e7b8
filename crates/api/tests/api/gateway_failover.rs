//! What a gateway answers when its followers differ, or its links are slow.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use meterchain_api::link::{
    FollowerMessage, Reply, Request, create_contracts_read, create_operator_read,
};
use meterchain_crypto::derive_devnet_key;
use meterchain_storage::SignedLineage;
use meterchain_testkit::{derive_full_key, parse_name};
use meterchain_types::{Lineage, Rules, SignedTransaction, SystemAction, Transaction};
use serde_json::json;
use tokio::sync::mpsc;

use crate::gateway_fixture::{Fixture, Relay, run_gateway_test, run_on_each_protocol, wait_until};
use crate::gateways::{count_requests, sign_transfer};

fn sign_system_call(fixture: &Fixture, action: SystemAction) -> SignedTransaction {
    let chain = &fixture.follower.chain;
    chain.sign_transaction(chain.create_system_transaction("operator", &action))
}

/// Returns once `relay` has passed on a message for which `is_expected` holds.
fn watch_messages(
    relay: &Relay,
    is_expected: fn(&FollowerMessage) -> bool,
) -> impl Future<Output = ()> + use<> {
    let (sender, mut receiver) = mpsc::unbounded_channel();
    relay.set_filter(move |message| {
        if is_expected(message) {
            let _ = sender.send(());
        }
        true
    });
    async move { receiver.recv().await.unwrap() }
}

#[test]
fn new_row_subscription_is_right_after_a_failover_to_a_follower_that_is_behind() {
    run_on_each_protocol(async |mut fixture| {
        let mut replica = fixture.start_replica(1).await;
        let gateway =
            (fixture.start_gateway_of([&fixture.admin_address, &replica.admin_address])).await;
        let query = |key| json!({ "contract": "arcade", "table": "balances", "key": key });
        let mut earlier = gateway.server.subscribe_rows(query("player5")).await;
        earlier.receive_message("rows").await;
        let block = (fixture.follower).finalize_block(&[sign_transfer(&fixture, "player0")]);
        replica.certify_block(&block);
        assert_eq!(earlier.receive_message("rows").await["height"], 2);

        gateway.relays[0].disconnect_follower();
        gateway.wait_until_active(1).await;
        let notice = watch_messages(
            &gateway.relays[1],
            |message| matches!(message, FollowerMessage::Rows(rows) if rows.notices.iter().any(|(number, _)| *number == 1)),
        );
        let mut socket = gateway.server.subscribe_rows(query("player0")).await;
        notice.await;
        replica.apply_blocks();
        let snapshot = socket.receive_message("rows").await;
        let row = (fixture.follower).get_json("/v1/contracts/arcade/tables/balances/rows/player0");
        assert_eq!(snapshot["height"], 2);
        assert_eq!(snapshot["rows"][0]["value"], row.await["value"]);
    });
}

#[test]
fn pending_transaction_survives_a_failover_to_a_follower_that_lacks_its_sender() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let mut replica = fixture.start_replica(1).await;
        let gateway =
            (fixture.start_gateway_of([&fixture.admin_address, &replica.admin_address])).await;
        let creation = SystemAction::CreateAccount {
            name: parse_name("newcomer"),
            keys: vec![derive_full_key("newcomer")],
            threshold: 1,
            allowance_us: 1 << 30,
            used_us: 0,
        };
        let block = (fixture.follower).finalize_block(&[sign_system_call(&fixture, creation)]);
        fixture.wait_for_gateway(&gateway).await;
        let transaction = sign_transfer(&fixture, "newcomer");
        let results = (gateway.server).submit_batch("", std::slice::from_ref(&transaction));
        assert_eq!(results.await.unwrap()[0]["status"], "pending");

        let reply = watch_messages(&gateway.relays[1], |message| {
            matches!(message, FollowerMessage::Reply(_, Ok(Reply::Admissions(_))))
        });
        replica.certify_block(&block);
        gateway.relays[0].disconnect_follower();
        reply.await;
        replica.apply_blocks();
        replica.server.wait_until_pending(&transaction).await;
    });
}

#[test]
fn invalid_copies_do_not_replace_a_pending_transaction() {
    // The follower has the valid copy from another node before the gateway sees any.
    for (is_revision_1, valid_index) in [(true, 0), (false, 0), (false, 1)] {
        run_gateway_test(Rules::LATEST, async |fixture| {
            let (replica, chain) = (fixture.start_replica(1).await, &fixture.follower.chain);
            let relays = [
                Relay::start(&fixture.admin_address).await,
                Relay::start(&replica.admin_address).await,
            ];
            relays[1].disconnect_follower();
            if is_revision_1 {
                relays[0].connect_revision_1(&fixture.admin_address);
            }
            let gateway = fixture.start_gateway_with(Lineage::default(), relays).await;
            fixture.wait_for_gateway(&gateway).await;
            let mut body = sign_transfer(&fixture, "player0").body().clone();
            body.options.incarnation = Some(0);
            let valid = chain.sign_transaction(body.clone());
            let mut copies = Vec::from_iter([6_000, 7_000].map(|max_cpu_us| {
                let body = Transaction {
                    max_cpu_us,
                    ..body.clone()
                };
                SignedTransaction::new(body, valid.authorizations().to_vec())
            }));
            copies.insert(valid_index, valid.clone());
            let results = (fixture.follower).submit_batch("", std::slice::from_ref(&valid));
            assert_eq!(results.await.unwrap()[0]["status"], "pending");
            for copy in copies {
                let results = gateway.server.submit_batch("", &[copy]);
                assert_eq!(results.await.unwrap()[0]["status"], "pending");
            }
            gateway.relays[0].disconnect_follower();
            gateway.relays[1].connect_follower(&replica.admin_address);
            replica.server.wait_until_pending(&valid).await;
        });
    }
}

#[test]
fn new_feed_gets_a_block_that_was_sent_before_its_selector_and_arrives_after_the_reply() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let (relay, mut socket) = (&gateway.relays[0], gateway.server.open_socket("").await);
        relay.hold_messages(|message| {
            !matches!(
                message,
                FollowerMessage::Status(_) | FollowerMessage::Reply(..)
            )
        });
        let block = watch_messages(relay, |message| {
            matches!(message, FollowerMessage::Block { .. })
        });
        (fixture.follower).finalize_block(&[sign_transfer(&fixture, "player0")]);
        block.await;
        let filter = json!({ "sender": "player0", "skip_empty": true });
        assert_eq!(socket.start_subscription(0, filter).await, 2);
        // Lookups share the connection, so the first reply has arrived after a few of them.
        for _ in 0..5 {
            let path = format!(
                "/v1/transactions/{}",
                sign_transfer(&fixture, "player1").id()
            );
            gateway.server.get_json(&path).await;
            socket.get_status().await;
        }
        relay.hold_messages(|_| false);
        assert_eq!(socket.receive_message("block").await["block"]["height"], 2);
    });
}

#[test]
fn standby_supplies_the_history_that_the_active_follower_lacks() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let transaction = sign_transfer(&fixture, "player0");
        (fixture.follower).finalize_block(std::slice::from_ref(&transaction));
        fixture.follower.finalize_empty_blocks(2);
        let mut replica = fixture.start_empty_replica().await;
        replica.server.chain = fixture.follower.chain.clone();
        (replica.server).install_snapshot(&[1, 2, 3, 4].map(|height| fixture.read_block(height)));
        let gateway =
            (fixture.start_gateway_of([&replica.admin_address, &fixture.admin_address])).await;
        wait_until(async || gateway.get_follower(1).await["error"].is_null()).await;
        gateway.wait_until_active(0).await;

        let status_path = format!("/v1/transactions/{}", transaction.id());
        for path in [&status_path, "/v1/blocks/2?receipts=none"] {
            let expected = fixture.follower.get_json(path).await;
            assert_eq!(gateway.server.get_json(path).await, expected);
        }
        let mut socket = gateway.server.open_socket("").await;
        let filter = json!({ "sender": "player0", "skip_empty": true, "from_height": 1 });
        socket.start_subscription(0, filter).await;
        assert_eq!(socket.receive_message("block").await["block"]["height"], 2);
    });
}

#[test]
fn blocks_behind_a_slow_link_stay_old() {
    const DELAY_MS: u64 = 1_500;
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        let time_ms = Arc::new(AtomicU64::new(1_000_000));
        let clock = time_ms.clone();
        fixture.read_boot_time =
            Arc::new(move || Duration::from_millis(clock.load(Ordering::Relaxed)));
        let gateway = fixture.start_ready_gateway().await;
        let (relay, (status_sender, mut statuses)) =
            (&gateway.relays[0], mpsc::unbounded_channel());
        relay.hold_messages(|message| {
            matches!(message, FollowerMessage::Reply(_, Ok(Reply::NextHeight(_))))
        });
        tokio::time::sleep(Duration::from_millis(DELAY_MS + 500)).await;
        relay.set_filter(move |message| {
            match message {
                FollowerMessage::Status(status) => {
                    status.max_delay_ms = Some(0);
                    let _ = status_sender.send(());
                }
                FollowerMessage::Applied { age_ms, .. } => *age_ms = 0,
                _ => {}
            }
            true
        });
        statuses.recv().await;
        time_ms.fetch_add(DELAY_MS, Ordering::Relaxed);
        for _ in 0..20 {
            time_ms.fetch_add(500, Ordering::Relaxed);
            fixture.follower.finalize_block(&[]);
            fixture.wait_for_gateway(&gateway).await;
        }
        let status = gateway.server.get_json("/v1/status").await;
        assert!(status["age_ms"].as_u64() > Some(DELAY_MS - 100), "{status}");
    });
}

#[test]
fn request_on_a_socket_has_the_minimum_height_of_its_connection() {
    run_gateway_test(Rules::LATEST, async |fixture| {
        let gateway = fixture.start_ready_gateway().await;
        for server in [&fixture.follower, &gateway.server] {
            let mut socket = server.open_socket("").await;
            socket
                .send_json(json!({ "type": "set_min_height", "height": 2 }))
                .await;
            let request =
                json!({ "type": "request", "request": 1, "path": "/v1/accounts/player0" });
            socket.send_json(request).await;
            assert_eq!(socket.receive_message("response").await["status"], 503);
        }
    });
}

#[test]
fn recovery_by_a_replaced_operator_key_is_refused_by_running_and_starting_gateways() {
    run_on_each_protocol(async |mut fixture| {
        let mut replica = fixture.start_replica(1).await;
        let rotation = SystemAction::SetKeys {
            account: parse_name("operator"),
            keys: vec![derive_full_key("successor")],
            threshold: 1,
        };
        let block = (fixture.follower).finalize_block(&[sign_system_call(&fixture, rotation)]);
        assert_eq!(block.block.entries[0].receipt.error_code, None);
        let addresses = [&*replica.admin_address, &fixture.admin_address];
        let running = fixture.start_gateway_of([addresses[1], addresses[1]]).await;

        let chain = &mut replica.server.chain;
        let (lineage, kept) = (
            chain.resume_chain(&Lineage::default(), 1),
            fixture.read_block(1),
        );
        let mut signed = SignedLineage::new(
            chain.chain.id(),
            lineage,
            Vec::new(),
            &kept,
            &chain.head.state,
        )
        .unwrap();
        signed.add_signature(&derive_devnet_key("operator"));
        replica.server.history.record_lineage(signed).unwrap();
        running.relays[1].disconnect_follower();
        running.relays[0].connect_follower(addresses[0]);
        let relays = [
            Relay::start(addresses[0]).await,
            Relay::start(addresses[1]).await,
        ];
        // This gateway gets no block, and so must read the keys from its other follower.
        relays[0].disconnect_follower();
        relays[1].set_filter(|message| {
            matches!(
                message,
                FollowerMessage::Status(_) | FollowerMessage::Reply(..)
            )
        });
        let starting = fixture.start_gateway_with(Lineage::default(), relays).await;
        wait_until(async || starting.get_follower(1).await["height"] == 2).await;
        starting.relays[0].connect_follower(addresses[0]);
        for mut gateway in [running, starting] {
            let later_lineage = std::mem::replace(
                &mut gateway.later_lineage,
                tokio::spawn(std::future::pending()),
            );
            tokio::select! {
                () = gateway.wait_for_error("operator keys have not signed it") => {}
                _ = later_lineage => panic!("the gateway follows the recovery"),
            }
        }
    });
}

#[test]
fn new_blocks_of_protocol_5_wait_for_no_reply_of_a_follower_that_omits_the_operator_keys() {
    run_gateway_test(Rules::V5, async |mut fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let relay = &gateway.relays[0];
        // This loads the contract's code.
        gateway.server.get_json("/v1/contracts/arcade/abi").await;
        relay.hold_messages(|message| matches!(message, FollowerMessage::Reply(..)));
        relay.messages.lock().clear();
        for _ in 0..3 {
            let transactions = ["player0", "player1"].map(|name| sign_transfer(&fixture, name));
            let block = fixture.follower.chain.append_final_block(&transactions);
            let state = fixture.follower.chain.head.clone();
            let proof = state.state.prove_reads(&[create_contracts_read()]).unwrap();
            relay.set_filter(move |message| {
                if let FollowerMessage::Applied { contracts, .. } = message {
                    *contracts = proof.clone();
                }
                true
            });
            fixture.follower.apply_block(&(block, state));
            fixture.wait_for_gateway(&gateway).await;
        }
        let is_key_read = |request: &Request| matches!(request, Request::ReadState { height: 4, reads } if *reads == [create_operator_read()]);
        wait_until(async || count_requests(relay, is_key_read) > 0).await;
        assert_eq!(
            count_requests(relay, |request| matches!(request, Request::FindBlock(_))),
            0
        );
    });
}
