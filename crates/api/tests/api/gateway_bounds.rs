//! No client of a gateway takes an unbounded share of its link or of its follower.

use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use meterchain_api::link::{FollowerMessage, Reply, Request};
use meterchain_types::{Rules, Transaction, encode, get_encoded_length};
use serde_json::{Value, json};

use crate::gateway_fixture::{Relay, run_gateway_test, wait_until};
use crate::gateways::{count_requests, sign_transfer};
use crate::row_client::{create_table, encode_key};
use crate::server::{get_error, send_request};

/// Returns the size of the largest message that `relay` passes on from now on.
fn measure_messages(relay: &Relay) -> Arc<AtomicUsize> {
    let max_bytes = Arc::new(AtomicUsize::new(0));
    let recorded = max_bytes.clone();
    relay.set_filter(move |message| {
        recorded.fetch_max(get_encoded_length(message), Ordering::Relaxed);
        true
    });
    max_bytes
}

#[test]
fn follower_proves_little_more_of_large_rows_than_a_page_has() {
    for is_revision_1 in [false, true] {
        run_gateway_test(Rules::LATEST, async |mut fixture| {
            let follower = &mut fixture.follower;
            follower.move_state_to_store();
            follower.deploy_tables(&[create_table("scores", "string")], json!({}));
            // Small rows come first, so their size predicts nothing.
            follower.write_rows((0..200).map(|number| {
                let text = "x".repeat(if number < 50 { 10 } else { 16_000 });
                (encode_key("scores", (0, number)), Some(encode(&text)))
            }));
            follower.finalize_block(&[]);
            let gateway = fixture.start_ready_gateway().await;
            if is_revision_1 {
                gateway.relays[0].connect_revision_1(&fixture.admin_address);
            }
            let max_bytes = measure_messages(&gateway.relays[0]);
            for query in [
                "limit=1000",
                "limit=1000&reverse=true",
                "limit=17&reverse=true",
            ] {
                let (mut cursor, mut row_count) = (json!(""), 0);
                while let Some(text) = cursor.as_str() {
                    let path =
                        format!("/v1/contracts/probe/tables/scores/rows?{query}&cursor={text}");
                    let mut page = gateway.server.get_json(&path).await;
                    assert!(page == fixture.follower.get_json(&path).await, "{path}");
                    row_count += page["rows"].as_array().unwrap().len();
                    cursor = page["next_cursor"].take();
                }
                assert_eq!(row_count, 200);
            }
            let mut socket = gateway.server.subscribe_rows(json!({ "limit": 150 })).await;
            let snapshot = socket.receive_message("rows").await;
            assert_eq!(snapshot["rows"].as_array().unwrap().len(), 150);
            assert!(is_revision_1 || max_bytes.load(Ordering::Relaxed) < 320 << 10);
        });
    }
}

#[test]
fn lookup_of_large_entries_takes_several_replies() {
    for rules in [Rules::V5, Rules::LATEST] {
        run_gateway_test(rules, async |mut fixture| {
            let transactions = Vec::from_iter((0..48).map(|_| {
                let chain = &fixture.follower.chain;
                chain.sign_transaction(Transaction {
                    max_cpu_us: chain.head.epoch.parameters.max_transaction_cpu_us,
                    ..chain.create_transaction("player0", "arcade", "roll", vec![0; 200_000])
                })
            }));
            for pair in transactions.chunks(2) {
                fixture.follower.finalize_block(pair);
            }
            let gateway = fixture.start_ready_gateway().await;
            let max_bytes = measure_messages(&gateway.relays[0]);
            let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.id()));
            for query in ["receipts=none", "receipts=full"] {
                let mut socket = gateway.server.open_socket(query).await;
                socket
                    .send_json(json!({ "type": "watch", "ids": ids }))
                    .await;
                for _ in &ids {
                    assert_eq!(socket.receive_message("result").await["status"], "final");
                }
            }
            assert!(max_bytes.load(Ordering::Relaxed) < 5 << 20);
        });
    }
}

#[test]
fn height_that_a_client_keeps_reading_ends_with_the_past_heights_of_the_store() {
    run_gateway_test(Rules::LATEST, async |mut fixture| {
        // The store does not know the writes of this chain's states, and so keeps no past height.
        let gateway = fixture.start_ready_gateway().await;
        let path = "/v1/accounts/player0?height=1";
        for _ in 0..4 {
            send_request(gateway.server.build_get(path)).await;
            (fixture.follower).finalize_block(&[sign_transfer(&fixture, "player0")]);
            fixture.wait_for_gateway(&gateway).await;
        }
        for server in [&fixture.follower, &gateway.server] {
            assert_eq!(
                get_error(server.build_get(path)).await,
                "410 state_unavailable"
            );
        }
    });
}

#[test]
fn forwarded_requests_of_one_address_leave_room_for_another() {
    run_gateway_test(Rules::LATEST, async |fixture| {
        let gateway = fixture.start_ready_gateway().await;
        let relay = &gateway.relays[0];
        relay.hold_messages(|message| {
            matches!(message, FollowerMessage::Reply(_, Ok(Reply::Response(response))) if response.status == 404)
        });
        let mut sockets = Vec::new();
        for _ in 0..20 {
            let socket = sockets.push_mut(gateway.server.open_socket("").await);
            for number in 0..60 {
                let path = "/v1/blocks/9?receipts=none";
                socket
                    .send_json(json!({ "type": "request", "request": number, "path": path }))
                    .await;
            }
        }
        let is_forwarded = |request: &Request| matches!(request, Request::Forward(_));
        wait_until(async || count_requests(relay, is_forwarded) >= 1_024).await;
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let client = (builder.local_address(IpAddr::from([127, 0, 0, 2])).build()).unwrap();
        let url = format!("{}/v1/blocks/1?receipts=none", gateway.server.url);
        let (status, body): (u16, Value) = send_request(client.get(url)).await;
        assert_eq!(status, 200, "{body}");
    });
}
