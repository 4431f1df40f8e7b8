//! Submissions, results and the life cycle of a socket.

use std::time::Duration;

use futures::{SinkExt, StreamExt};
use meterchain_api::{ApiConfig, SyncPhase};
use meterchain_types::{Hash, MAX_TRANSACTION_BYTES, SystemAction};
use serde_json::json;
use tokio_tungstenite::tungstenite::Message;

use crate::server::{create_config, encode_batch, get_error, run_test, run_with_config};

#[test]
fn submission_gets_one_result_and_a_resend_gets_it_again() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        assert_eq!(socket.status["chain_id"], json!(server.chain.chain.id()));
        assert_eq!(socket.status["slot"], server.chain.head.header.slot);
        let batch = [server.chain.sign_roll("player0")];
        socket.submit_transaction(&batch[0]).await;
        server.wait_until_pending(&batch[0]).await;
        server.finalize_block(&[]);
        assert_eq!(socket.get_status().await["height"], 1);

        server.finalize_block(&batch);
        let path = format!("/v1/transactions/{}", batch[0].id());
        let expected = server.get_json(&path).await;
        assert_eq!(expected["receipt"]["height"], 2);
        assert_eq!(socket.receive_message("result").await, expected);
        // From the recent blocks, then from the history, then after the expiry.
        for (block_count, skipped_slot_count) in [(0, 0), (40, 0), (1, 1_000)] {
            server.chain.next_slot += skipped_slot_count;
            (0..block_count).for_each(|_| drop(server.finalize_block(&[])));
            let mut socket = server.open_socket("").await;
            socket.submit_transaction(&batch[0]).await;
            assert_eq!(socket.receive_message("result").await, expected);
            (socket.send_json(json!({ "type": "watch", "ids": [batch[0].id()] }))).await;
            assert_eq!(socket.receive_message("result").await, expected);
        }
        socket.get_status().await;
    });
}

#[test]
fn refusals_arrive_at_once_and_expiry_with_its_block() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("receipts=brief").await;
        let (pending, watched) = ["player0", "player1"]
            .map(|name| server.chain.sign_roll(name))
            .into();
        socket.submit_transaction(&pending).await;
        (socket.send_json(json!({ "type": "watch", "ids": [watched.id()] }))).await;
        socket.stream.send(Message::binary("junk")).await.unwrap();
        let result = socket.receive_message("result").await;
        assert_eq!(result["id"], json!(null));
        assert_eq!(result["error"]["code"], "malformed");
        (socket.submit_transaction(&server.chain.sign_roll("player7"))).await;
        let result = socket.receive_message("result").await;
        assert_eq!(result["status"], "refused");
        assert_eq!(result["error"]["code"], "allowance_exceeded");
        assert!(!server.mempool.contains(&watched.id()));

        server.finalize_block(std::slice::from_ref(&watched));
        let result = socket.receive_message("result").await;
        assert_eq!(result["id"], json!(watched.id()));
        assert_eq!(result["receipt"].as_object().unwrap().len(), 5);
        server.chain.next_slot = pending.expiry_slot + 1;
        server.finalize_block(&[]);
        assert_eq!(
            socket.receive_message("result").await,
            json!({ "id": pending.id(), "status": "expired" })
        );
    });
}

#[test]
fn refused_copy_does_not_end_the_wait_for_an_earlier_one() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        let roll = server.chain.sign_roll("player0");
        (socket.send_json(json!({ "type": "watch", "ids": [roll.id()] }))).await;
        let copy = server
            .chain
            .sign_with_keys(roll.body().clone(), &["player2"]);
        socket.submit_transaction(&copy).await;
        assert_eq!(socket.receive_message("result").await["status"], "refused");
        server.finalize_block(&[roll]);
        assert_eq!(socket.receive_message("result").await["status"], "final");
    });
}

#[test]
fn many_and_large_transactions_share_one_socket() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        let mut large =
            (server.chain).create_transaction("player1", "arcade", "roll", vec![7; 500_000]);
        large.max_cpu_us = 200_000;
        let mut batch = vec![server.chain.sign_transaction(large)];
        batch.extend((0..300).map(|_| server.chain.sign_roll("player0")));
        for transaction in &batch {
            socket.submit_transaction(transaction).await;
        }
        for transaction in &batch {
            server.wait_until_pending(transaction).await;
        }
        server.finalize_block(&batch);
        let mut receipts = Vec::new();
        for _ in &batch {
            receipts.push(socket.receive_message("result").await["receipt"].take());
        }
        let mut expected = server.get_json("/v1/blocks/1").await["transactions"].take();
        for list in [&mut receipts, expected.as_array_mut().unwrap()] {
            list.sort_by_key(|receipt| receipt["id"].to_string());
        }
        assert_eq!(json!(receipts), expected);
    });
}

#[test]
fn certified_receipt_reaches_a_socket_first_and_never_becomes_pending_again() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        let batch = [server.chain.sign_roll("player0")];
        socket.submit_transaction(&batch[0]).await;
        server.wait_until_pending(&batch[0]).await;
        let waiting = server.submit_batch("wait=final", &batch);
        let stream = server.build_get("/v1/stream?to_height=1").send().await;
        let stream = tokio::spawn(stream.unwrap().text());
        let block = server.certify_block(&batch);
        let result = socket.receive_message("result").await;
        assert_eq!(result["receipt"]["height"], 1);

        for query in ["", "wait=final&timeout_ms=1"] {
            let resend =
                server.build_post(&format!("/v1/transactions?{query}"), encode_batch(&batch));
            assert_eq!(get_error(resend).await, "503 not_ready");
        }

        // Other clients at the same address neither wait nor get anything ahead of the state.
        let path = format!("/v1/transactions/{}", batch[0].id());
        assert_eq!(get_error(server.build_get(&path)).await, "503 not_ready");
        assert_eq!(server.get_json("/v1/accounts/player0").await["height"], 0);
        let refusal = server.submit_batch("", &[server.chain.sign_roll("player7")]);
        let refusal = refusal.await.unwrap();
        assert_eq!(refusal[0]["error"]["code"], "allowance_exceeded");
        assert!(!waiting.is_finished() && !stream.is_finished());

        // The socket itself is refused only by a state that has the block.
        (socket.submit_transaction(&server.chain.sign_roll("player7"))).await;
        let refusal = socket.receive_message("result").await;
        assert_eq!(refusal["error"]["code"], "not_ready");
        let admitted = server.chain.sign_roll("player1");
        socket.submit_transaction(&admitted).await;
        server.wait_until_pending(&admitted).await;
        server.apply_block(&block);
        (socket.submit_transaction(&server.chain.sign_roll("player7"))).await;
        let refusal = socket.receive_message("result").await;
        assert_eq!(refusal["error"]["details"]["height"], 1);
        assert_eq!(server.get_json(&path).await, result);
        assert_eq!(waiting.await.unwrap()[0], result);
        assert!(
            stream
                .await
                .unwrap()
                .unwrap()
                .contains("event: block\nid: 1-")
        );
    });
}

#[test]
fn older_state_admits_nothing_after_a_system_call_or_a_required_height() {
    for is_required in [false, true] {
        run_test(async |mut server| {
            let mut socket = server.open_socket("").await;
            let action = SystemAction::SetAllowance {
                account: "player1".parse().unwrap(),
                allowance_us: 0,
            };
            let call = server.chain.create_system_transaction("operator", &action);
            let call = server.chain.sign_transaction(call);
            let block = server.certify_block(std::slice::from_ref(&call));
            if is_required {
                (socket.send_json(json!({ "type": "set_min_height", "height": 1 }))).await;
            } else {
                (socket.send_json(json!({ "type": "watch", "ids": [call.id()] }))).await;
                let result = socket.receive_message("result").await;
                assert_eq!(result["receipt"]["outcome"], "executed");
            }
            let roll = server.chain.sign_roll("player1");
            for expected in ["not_ready", "allowance_exceeded"] {
                socket.submit_transaction(&roll).await;
                let result = socket.receive_message("result").await;
                assert_eq!(result["error"]["code"], expected);
                if expected == "not_ready" {
                    server.apply_block(&block);
                }
            }
        });
    }
}

#[test]
fn nothing_is_sent_ahead_of_a_deployment_or_a_missing_block() {
    for is_missing in [false, true] {
        run_test(async |mut server| {
            let mut socket = server.open_socket("").await;
            let chain = &server.chain;
            let deployment = chain.create_transaction("arcade", "system", "deploy", Vec::new());
            let (deployment, roll) = (
                chain.sign_transaction(deployment),
                chain.sign_roll("player1"),
            );
            let first = match is_missing {
                true => (
                    server.chain.append_final_block(&[]),
                    server.chain.head.clone(),
                ),
                false => server.certify_block(&[deployment]),
            };
            server.certify_block(std::slice::from_ref(&roll));
            (socket.send_json(json!({ "type": "watch", "ids": [roll.id()] }))).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
            assert_eq!(socket.get_status().await["height"], 0);
            server.apply_block(&first);
            assert_eq!(
                socket.receive_message("result").await["receipt"]["height"],
                2
            );
        });
    }
}

#[test]
fn handshake_checks_the_chain_the_height_and_the_origin() {
    let config = ApiConfig {
        cors_origins: vec!["https://game.example".into()],
        ..create_config()
    };
    run_with_config(config, async |server| {
        let chain_query = format!("chain_id={}", server.chain.chain.id());
        for (query, origin, expected) in [
            (chain_query.as_str(), server.url.as_str(), None),
            ("", "https://game.example", None),
            ("", "https://other.example", Some("403 origin_not_allowed")),
            ("", "null", Some("403 origin_not_allowed")),
            (
                &format!("chain_id={}", Hash::ZERO),
                &server.url,
                Some("409 wrong_chain"),
            ),
            ("min_height=1", &server.url, Some("503 not_ready")),
            ("height=1", &server.url, Some("400 malformed")),
        ] {
            let socket = server.try_open_socket(query, &[("origin", origin)]).await;
            assert_eq!(socket.err().as_deref(), expected, "{query} {origin}");
        }
        let request = server.build_get("/v1/socket");
        assert_eq!(get_error(request).await, "400 malformed");
    });
}

#[test]
fn page_without_tls_is_not_the_origin_of_a_socket_with_tls() {
    run_test(async |server| {
        for (scheme, expected) in [("https", None), ("http", Some("403 origin_not_allowed"))] {
            let origin = server.url.replace("http", scheme);
            let headers = [("origin", origin.as_str()), ("x-forwarded-proto", "https")];
            let socket = server.try_open_socket("", &headers).await;
            assert_eq!(socket.err().as_deref(), expected);
        }
    });
}

#[test]
fn invalid_message_closes_the_socket() {
    run_test(async |server| {
        let ids = vec![server.chain.sign_roll("player0").id(); 1_001];
        let too_many_ids = json!({ "type": "watch", "ids": ids }).to_string();
        for (message, expected) in [
            (Message::text("junk"), "1008 malformed"),
            (Message::text(r#"["get_status"]"#), "1008 malformed"),
            (
                Message::text(r#"{"type":"get_status","height":1}"#),
                "1008 malformed",
            ),
            (Message::text(too_many_ids), "1008 batch_too_large"),
        ] {
            let mut socket = server.open_socket("").await;
            socket.stream.send(message).await.unwrap();
            assert_eq!(socket.receive_close().await, expected);
        }
        let mut socket = server.open_socket("").await;
        let message = Message::binary(vec![0; MAX_TRANSACTION_BYTES + 1]);
        socket.stream.send(message).await.unwrap();
        assert_eq!(socket.receive_close().await, "1009 request_too_large");
    });
}

#[test]
fn sender_of_a_message_that_exceeds_the_socket_buffers_gets_the_close_code() {
    run_test(async |server| {
        let mut socket = server.open_socket("").await;
        let message = Message::binary(vec![0; 16 << 20]);
        socket.stream.send(message).await.unwrap();
        assert_eq!(socket.receive_close().await, "1009 request_too_large");
    });
}

#[test]
fn close_is_answered_and_loses_no_earlier_transaction() {
    run_test(async |server| {
        let (mut socket, roll) = (
            server.open_socket("").await,
            server.chain.sign_roll("player0"),
        );
        let messages = [
            Message::binary(roll.as_bytes().to_vec()),
            Message::Close(None),
        ];
        (socket
            .stream
            .send_all(&mut futures::stream::iter(messages.map(Ok)))
            .await)
            .unwrap();
        assert_eq!(
            socket.stream.next().await.unwrap().unwrap(),
            Message::Close(None)
        );
        server.wait_until_pending(&roll).await;
    });
}

#[test]
fn transactions_count_against_the_rate() {
    let config = ApiConfig {
        max_rate_per_client: 1,
        ..create_config()
    };
    run_with_config(config, async |server| {
        let mut socket = server.open_socket("").await;
        let transaction = server.chain.sign_roll("player0");
        for _ in 0..2_000 {
            socket.submit_transaction(&transaction).await;
        }
        let result = socket.receive_message("result").await;
        assert_eq!(result["error"]["code"], "rate_limited");
    });
}

#[test]
fn executed_transaction_is_not_refused_while_the_socket_admits_nothing() {
    let config = ApiConfig {
        max_rate_per_client: 1,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        let [executed, other] = ["player0", "player1"].map(|name| server.chain.sign_roll(name));
        server.finalize_block(std::slice::from_ref(&executed));
        let mut socket = server.open_socket("allow_stale=true").await;
        server.set_phase(SyncPhase::Starting);
        assert_eq!(socket.receive_message("status").await["stale"], true);
        for (transaction, expected) in [(&other, "refused"), (&executed, "final")] {
            socket.submit_transaction(transaction).await;
            assert_eq!(socket.receive_message("result").await["status"], expected);
        }
        let result = loop {
            socket.submit_transaction(&executed).await;
            let result = socket.receive_message("result").await;
            if result["status"] != "final" {
                break result;
            }
        };
        assert_eq!(result["status"], "unknown");
        assert_eq!(result["error"]["code"], "rate_limited");
    });
}

#[test]
fn lagging_node_sends_its_players_elsewhere() {
    run_test(async |server| {
        let mut socket = server.open_socket("").await;
        let mut tolerant_socket = server.open_socket("allow_stale=true").await;
        server.set_phase(SyncPhase::Lagging);
        assert_eq!(socket.receive_close().await, "1013 not_ready");
        let error = server.try_open_socket("", &[]).await.err();
        assert_eq!(error.unwrap(), "503 not_ready");
        assert_eq!(
            tolerant_socket.receive_message("status").await["stale"],
            true
        );
        server.set_phase(SyncPhase::Current);
        assert_eq!(
            tolerant_socket.receive_message("status").await["stale"],
            false
        );
        server.open_socket("").await;
    });
}

#[test]
fn lagging_node_keeps_the_sockets_that_it_serves_from_certified_blocks() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        socket.start_subscription(1, json!({})).await;
        let blocks = Vec::from_iter((0..18).map(|_| server.certify_block(&[])));
        for height in 1..=16 {
            assert_eq!(
                socket.receive_message("block").await["block"]["height"],
                height
            );
        }
        server.set_phase(SyncPhase::Lagging);
        assert_eq!(socket.get_status().await["stale"], true);
        for (block, height) in blocks.iter().zip(17..=18) {
            server.apply_block(block);
            assert_eq!(
                socket.receive_message("block").await["block"]["height"],
                height
            );
        }
        server.set_phase(SyncPhase::Starting);
        assert_eq!(socket.receive_close().await, "1013 not_ready");
    });
}

#[test]
fn node_without_new_blocks_closes_its_sockets() {
    let config = ApiConfig {
        max_age_ms: 3_000,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        server.finalize_block(&[]);
        let mut socket = server.open_socket("").await;
        assert_eq!(socket.receive_close().await, "1013 not_ready");
    });
}

#[test]
fn draining_node_answers_waiting_requests_and_closes_everything() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("allow_stale=true").await;
        let stream = server.build_get("/v1/stream").send().await.unwrap();
        let batch = ["player0", "player1"].map(|name| server.chain.sign_roll(name));
        let waiting = server.submit_batch("wait=final", &batch);
        server.wait_until_pending(&batch[1]).await;
        server.finalize_block(&batch[..1]);
        let api = server.api.clone();
        let drain = tokio::spawn(async move { api.drain_connections().await });
        assert_eq!(socket.receive_close().await, "1012 draining");
        assert!(socket.stream.next().await.is_none());
        assert!(stream.text().await.unwrap().ends_with("\n\n"));
        let results = waiting.await.unwrap();
        assert_eq!(
            [&results[0]["status"], &results[1]["status"]],
            ["final", "pending"]
        );
        drain.await.unwrap();
        assert!(server.try_open_socket("", &[]).await.is_err());
    });
}

/// The receipts are ten times what the two kernel buffers hold.
#[test]
fn submission_does_not_wait_behind_receipts_that_the_link_has_not_taken() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        let batch = Vec::from_iter((0..3_000).map(|_| server.chain.sign_roll("player0")));
        for transactions in batch.chunks(1_000) {
            let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.id()));
            (socket.send_json(json!({ "type": "watch", "ids": ids }))).await;
        }
        socket.get_status().await;
        let block = server.finalize_block(&batch);
        assert_eq!(block.block.entries.len(), batch.len());
        socket.receive_message("result").await;
        let transaction = server.chain.sign_roll("player1");
        socket.submit_transaction(&transaction).await;
        server.wait_until_pending(&transaction).await;
        for _ in 1..batch.len() {
            assert_eq!(socket.receive_message("result").await["status"], "final");
        }
        server.finalize_block(std::slice::from_ref(&transaction));
        assert_eq!(
            socket.receive_message("result").await["id"],
            json!(transaction.id())
        );
    });
}

/// A `watch` of a final transaction is answered at once, so the client always has results due.
#[test]
fn client_that_replaces_each_result_with_a_request_still_gets_its_feed() {
    run_test(async |mut server| {
        let mut socket = server.open_socket("").await;
        socket
            .start_subscription(1, json!({ "topic": "none" }))
            .await;
        let batch = Vec::from_iter((0..3_000).map(|_| server.chain.sign_roll("player0")));
        for transactions in batch.chunks(1_000) {
            let ids = Vec::from_iter(transactions.iter().map(|transaction| transaction.id()));
            (socket.send_json(json!({ "type": "watch", "ids": ids }))).await;
        }
        socket.get_status().await;
        server.finalize_block(&batch);
        for _ in 0..4 * batch.len() {
            let message = socket.receive_any_message().await;
            if message["type"] == "block" {
                return;
            }
            (socket.send_json(json!({ "type": "watch", "ids": [message["id"]] }))).await;
        }
        panic!("expected the block among the results");
    });
}
