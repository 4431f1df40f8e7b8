use reqwest::Response;
use serde_json::{Value, json};

use crate::server::run_test;

pub async fn read_blocks(response: Response) -> Vec<Value> {
    let text = response.text().await.unwrap();
    let events = text
        .split("\n\n")
        .filter(|event| event.starts_with("event: block"));
    let payloads = events.map(|event| event.split_once("data: ").unwrap().1);
    payloads
        .map(|payload| serde_json::from_str(payload).unwrap())
        .collect()
}

#[test]
fn stream_continues_from_history_to_live_blocks() {
    run_test(async |mut server| {
        server.finalize_block(&[server.chain.sign_roll("player0")]);
        server.finalize_block(&[]);
        let path = "/v1/stream?from_height=1&to_height=4";
        let responses = [
            server.build_get(path).send().await.unwrap(),
            server
                .build_get(path)
                .header("Last-Event-ID", 1)
                .send()
                .await
                .unwrap(),
            server
                .build_get("/v1/stream?to_height=4")
                .send()
                .await
                .unwrap(),
        ];
        server.finalize_block(&[server.chain.sign_roll("player1")]);
        server.finalize_block(&[]);

        let mut expected = Vec::new();
        for height in 1..=4 {
            expected.push(server.get_json(&format!("/v1/blocks/{height}")).await);
        }
        for (skipped_count, response) in responses.into_iter().enumerate() {
            assert_eq!(read_blocks(response).await, expected[skipped_count..]);
        }
    });
}

#[test]
fn stream_has_an_id_to_resume_from_before_its_first_block() {
    run_test(async |mut server| {
        server.finalize_block(&[]);
        let path = "/v1/stream?sender=player0&skip_empty=true&to_height=3";
        let mut response = server.build_get(path).send().await.unwrap();
        let first_chunk = response.chunk().await.unwrap().unwrap();
        assert!(first_chunk.starts_with(b"event: status\nid: 1-"));
        drop(response);
        server.finalize_block(&[server.chain.sign_roll("player0")]);
        server.finalize_block(&[]);
        let request = server.build_get(path).header("Last-Event-ID", 1);
        let blocks = read_blocks(request.send().await.unwrap()).await;
        assert_eq!(blocks[0]["height"], 2);
    });
}

#[test]
fn filters_select_receipts() {
    run_test(async |mut server| {
        // 300 raids deal about 150,000 damage, which defeats the boss exactly once.
        let mut batch = Vec::from_iter(
            (0..300).map(|_| server.sign_arcade_call("player0", "raid", json!({ "boss": 1 }))),
        );
        batch.extend(["player0", "player1"].map(|sender| server.chain.sign_roll(sender)));
        server.finalize_block(&batch);
        for (filter, expected_count) in [
            ("contract=arcade", 302),
            ("contract=probe", 0),
            ("action=roll", 2),
            ("action=roll&sender=player1", 1),
            ("event=boss_defeated", 1),
            ("event=boss_defeated&contract=probe", 0),
        ] {
            let request =
                server.build_get(&format!("/v1/stream?from_height=1&to_height=1&{filter}"));
            let blocks = read_blocks(request.send().await.unwrap()).await;
            assert_eq!(
                blocks[0]["transactions"].as_array().unwrap().len(),
                expected_count,
                "{filter}"
            );
        }
    });
}

#[test]
fn large_and_uncached_blocks_equal_their_route_at_every_detail() {
    run_test(async |mut server| {
        let batch = Vec::from_iter((0..300).map(|_| server.chain.sign_roll("player0")));
        server.finalize_block(&batch);
        for empty_block_count in [0, 40] {
            for _ in 0..empty_block_count {
                server.finalize_block(&[]);
            }
            for detail in ["full", "brief", "none"] {
                let path = format!("/v1/stream?from_height=1&to_height=1&receipts={detail}");
                let response = server.build_get(&path).send().await.unwrap();
                assert_eq!(response.headers()["x-accel-buffering"], "no");
                let blocks = read_blocks(response).await;
                assert_eq!(
                    blocks,
                    [server
                        .get_json(&format!("/v1/blocks/1?receipts={detail}"))
                        .await]
                );
            }
        }
    });
}

#[test]
fn receipts_from_the_read_threads_keep_their_order_on_streams_and_sockets() {
    run_test(async |mut server| {
        let batch = [5_000, 0, 6_000, 7_000, 0, 5_500].map(|byte_count| {
            let args = vec![0; byte_count];
            let mut call = (server.chain).create_transaction("player0", "arcade", "roll", args);
            call.max_cpu_us = 5_000;
            server.chain.sign_transaction(call)
        });
        server.finalize_block(&batch);
        let expected = server.get_json("/v1/blocks/1").await;
        assert_eq!(expected["transaction_count"], batch.len());
        for empty_block_count in [0, 40] {
            for _ in 0..empty_block_count {
                server.finalize_block(&[]);
            }
            let request = server.build_get("/v1/stream?from_height=1&to_height=1");
            let blocks = read_blocks(request.send().await.unwrap()).await;
            assert_eq!(blocks, std::slice::from_ref(&expected));
            let mut socket = server.open_socket("").await;
            let fields =
                serde_json::json!({ "from_height": 1, "sender": "player0", "skip_empty": true });
            socket.start_subscription(1, fields).await;
            assert_eq!(socket.receive_message("block").await["block"], expected);
        }
    });
}

#[test]
fn skip_empty_omits_only_the_blocks_without_a_match() {
    run_test(async |mut server| {
        let path = "/v1/stream?from_height=1&to_height=9&sender=player1&skip_empty=true";
        let live = server.build_get(path).send().await.unwrap();
        for height in 1..=9 {
            let sender = if height % 4 == 0 {
                "player1"
            } else {
                "player0"
            };
            server.finalize_block(&[server.chain.sign_roll(sender)]);
            server.get_json("/v1/status").await;
        }
        for response in [live, server.build_get(path).send().await.unwrap()] {
            let blocks = read_blocks(response).await;
            assert_eq!(
                Vec::from_iter(blocks.iter().map(|block| &block["height"])),
                [4, 8]
            );
        }
    });
}
