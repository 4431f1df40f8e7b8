//! One client takes all that it can, and another at the same address must still be served.

use std::time::Duration;

use meterchain_api::ApiConfig;
use meterchain_types::SignedTransaction;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpSocket, TcpStream};

use crate::server::{
    TestServer, create_client, create_config, create_http2_client, run_with_config, send_request,
};

const MAX_BUFFERED_BYTES: u32 = 8 << 20;
/// A masked binary frame that announces 512 KiB, and has no payload.
const LARGE_FRAME_HEADER: [u8; 14] = [0x82, 0xff, 0, 0, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0];

fn run_with_small_buffers(test: impl AsyncFnOnce(TestServer)) {
    run_with_config(
        ApiConfig {
            max_buffered_bytes: MAX_BUFFERED_BYTES,
            ..create_config()
        },
        test,
    );
}

/// Sends `request` on a connection that never reads. The node may close it at any time.
async fn send_and_stall(server: &TestServer, request: &[u8]) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4_096).unwrap();
    let address = server.url.trim_start_matches("http://").parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    let _ = stream.write_all(request).await;
    stream
}

async fn read_metric(server: &TestServer, name: &str) -> Option<u32> {
    let response = create_client()
        .get(format!("{}/metrics", server.url))
        .send()
        .await
        .ok()?;
    let (text, prefix) = (
        response.text().await.ok()?,
        format!("meterchain_api_{name} "),
    );
    text.lines()
        .find_map(|line| line.strip_prefix(&prefix)?.parse().ok())
}

async fn wait_for_metric(server: &TestServer, name: &str, is_expected: impl Fn(u32) -> bool) {
    while !read_metric(server, name).await.is_some_and(&is_expected) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

async fn wait_for_evictions(server: &TestServer, resource: &str, min_count: u32) {
    let name = format!("evictions_total{{resource=\"{resource}\"}}");
    wait_for_metric(server, &name, |count| count >= min_count).await;
}

/// Returns transactions whose receipts have 1 MB of JSON each.
fn sign_large_batch(server: &TestServer) -> [SignedTransaction; 2] {
    ["player0", "player1"].map(|sender| {
        let mut transaction =
            server
                .chain
                .create_transaction(sender, "arcade", "roll", vec![0; 500_000]);
        transaction.max_cpu_us = 200_000;
        server.chain.sign_transaction(transaction)
    })
}

async fn check_submission_is_served(server: &TestServer) {
    let results = server.submit_batch("", &[server.chain.sign_roll("player2")]);
    assert_eq!(results.await.unwrap()[0]["status"], "pending");
}

#[test]
fn unread_responses_stay_within_the_memory_limit() {
    for path in [
        "/v1/blocks/1",
        "/v1/stream?from_height=1",
        "/v1/transactions/ID?wait=final",
    ] {
        run_with_small_buffers(async |mut server| {
            let batch = sign_large_batch(&server);
            let path = path.replace("ID", &batch[0].id().to_string());
            let request = format!("GET {path} HTTP/1.1\r\nhost: x\r\n\r\n");
            let is_read = path == "/v1/blocks/1";
            if is_read {
                server.finalize_block(&batch);
            }
            let mut stalled = Vec::new();
            for _ in 0..100 {
                stalled.push(send_and_stall(&server, request.as_bytes()).await);
            }
            // The block wakes all of them at once.
            if !is_read {
                server.finalize_block(&batch);
            }
            wait_for_evictions(&server, "buffered_bytes", 90).await;
            wait_for_metric(&server, "buffered_bytes", |bytes| {
                bytes <= MAX_BUFFERED_BYTES
            })
            .await;
            // Each of the six threads can add one response to the overdraft.
            let peak_bytes = read_metric(&server, "peak_buffered_bytes").await.unwrap();
            assert!(peak_bytes < 4 * MAX_BUFFERED_BYTES, "{path}: {peak_bytes}");
            check_submission_is_served(&server).await;
            drop(stalled);
            wait_for_metric(&server, "buffered_bytes", |bytes| bytes < 16 << 10).await;
        });
    }
}

#[test]
fn unread_http2_responses_close_only_their_connection() {
    run_with_small_buffers(async |mut server| {
        server.finalize_block(&sign_large_batch(&server));
        let batch = [server.chain.sign_roll("player2")];
        let waiting = server.submit_batch("wait=final", &batch);
        server.wait_until_pending(&batch[0]).await;
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .http2_prior_knowledge()
            .http2_initial_stream_window_size(1_024)
            .build()
            .unwrap();
        let requests = (0..24).map(|_| client.get(format!("{}/v1/blocks/1", server.url)).send());
        let _unread = futures::future::join_all(requests).await;
        wait_for_evictions(&server, "buffered_bytes", 1).await;
        server.finalize_block(&batch);
        assert_eq!(waiting.await.unwrap()[0]["status"], "final");
    });
}

#[test]
fn incomplete_bodies_do_not_lock_out_other_requests() {
    run_with_small_buffers(async |server| {
        let body_bytes = 1 << 20;
        let mut request = format!(
            "POST /v1/transactions HTTP/1.1\r\nhost: x\r\ncontent-length: {body_bytes}\r\n\r\n"
        );
        request += &" ".repeat(body_bytes - 1);
        let mut stalled = Vec::new();
        for _ in 0..24 {
            stalled.push(send_and_stall(&server, request.as_bytes()).await);
        }
        wait_for_evictions(&server, "buffered_bytes", 16).await;
        check_submission_is_served(&server).await;
        let body = json!({ "sender": "player0", "contract": "arcade", "action": "roll" });
        assert_eq!(
            send_request(server.build_post("/v1/simulate", body))
                .await
                .0,
            200
        );
    });
}

#[test]
fn unread_sockets_and_incomplete_messages_stay_within_the_memory_limit() {
    for is_unread in [true, false] {
        run_with_small_buffers(async |mut server| {
            let mut player = server.open_socket("").await;
            let mut stalled = Vec::new();
            for _ in 0..100 {
                let mut socket = server.open_socket("").await;
                if is_unread {
                    socket.start_subscription(1, json!({})).await;
                } else {
                    let _ = socket.stream.get_mut().write_all(&LARGE_FRAME_HEADER).await;
                }
                stalled.push(socket);
            }
            server.finalize_block(&sign_large_batch(&server));
            wait_for_evictions(&server, "buffered_bytes", 80).await;
            wait_for_metric(&server, "buffered_bytes", |bytes| {
                bytes <= MAX_BUFFERED_BYTES
            })
            .await;
            let peak_bytes = read_metric(&server, "peak_buffered_bytes").await.unwrap();
            assert!(peak_bytes < 4 * MAX_BUFFERED_BYTES, "{peak_bytes}");
            assert_eq!(player.get_status().await["height"], 1);
            drop(stalled);
            wait_for_metric(&server, "buffered_bytes", |bytes| bytes < 16 << 10).await;
        });
    }
}

#[test]
fn burst_of_connections_closes_no_earlier_stream_or_socket() {
    let stream_request = "GET /v1/stream HTTP/1.1\r\nhost: x\r\n\r\n";
    for (resource, request, max_connections, max_streams) in [
        ("connections", "", 32, 1_000),
        ("connections", stream_request, 32, 1_000),
        ("streams", stream_request, 1_000, 32),
    ] {
        let config = ApiConfig {
            max_connections,
            max_streams,
            ..create_config()
        };
        run_with_config(config, async |mut server| {
            let mut players = Vec::new();
            for _ in 0..10 {
                let mut socket = server.open_socket("").await;
                socket.start_subscription(1, json!({})).await;
                let stream = server.build_get("/v1/stream?to_height=1").send().await;
                players.push((socket, stream.unwrap()));
            }
            let mut burst = Vec::new();
            for _ in 0..100 {
                burst.push(send_and_stall(&server, request.as_bytes()).await);
            }
            wait_for_evictions(&server, resource, 88).await;
            server.finalize_block(&[]);
            for (mut socket, stream) in players {
                assert_eq!(socket.receive_message("block").await["block"]["height"], 1);
                assert!(
                    stream
                        .text()
                        .await
                        .unwrap()
                        .contains("event: block\nid: 1-")
                );
            }
        });
    }
}

#[test]
fn newcomer_gets_a_connection_and_a_stream_when_all_are_taken() {
    let stream_request = "GET /v1/stream HTTP/1.1\r\nhost: x\r\n\r\n";
    for (resource, request, config) in [
        (
            "streams",
            stream_request,
            ApiConfig {
                max_streams: 8,
                ..create_config()
            },
        ),
        (
            "connections",
            "GET /v1/sta",
            ApiConfig {
                max_connections: 8,
                ..create_config()
            },
        ),
    ] {
        run_with_config(config, async |mut server| {
            let mut stalled = Vec::new();
            for _ in 0..24 {
                stalled.push(send_and_stall(&server, request.as_bytes()).await);
            }
            wait_for_evictions(&server, resource, 16).await;
            let stream = server
                .build_get("/v1/stream?to_height=1")
                .send()
                .await
                .unwrap();
            server.finalize_block(&[]);
            assert!(
                stream
                    .text()
                    .await
                    .unwrap()
                    .contains("event: block\nid: 1-")
            );
            wait_for_metric(&server, resource, |count| count <= 8).await;
        });
    }
}

#[test]
fn abandoned_reads_release_their_connections_while_the_disk_hangs() {
    run_with_small_buffers(async |server| {
        server.disk.set_blocked(true);
        let mut abandoned = Vec::new();
        for _ in 0..20 {
            let request = b"GET /v1/blocks/0 HTTP/1.1\r\nhost: x\r\n\r\n";
            abandoned.push(send_and_stall(&server, request).await);
        }
        wait_for_metric(&server, "buffered_bytes", |bytes| bytes >= 21 * 2_048).await;
        drop(abandoned);
        // Two read threads, and the request for the metric.
        wait_for_metric(&server, "connections", |count| count <= 3).await;
        server.disk.set_blocked(false);
    });
}

#[test]
fn messages_that_are_announced_at_once_stay_within_the_memory_limit() {
    run_with_small_buffers(async |server| {
        let mut sockets = Vec::new();
        for _ in 0..200 {
            sockets.push(server.open_socket("").await);
        }
        for socket in &mut sockets {
            (socket.stream.get_mut().write_all(&LARGE_FRAME_HEADER).await).unwrap();
        }
        wait_for_evictions(&server, "buffered_bytes", 180).await;
        wait_for_metric(&server, "peak_buffered_bytes", |peak_bytes| {
            assert!(peak_bytes < 2 * MAX_BUFFERED_BYTES, "{peak_bytes}");
            true
        })
        .await;
    });
}

#[test]
fn waits_for_admitted_transactions_outgrow_the_buffers_and_get_their_receipts() {
    let config = ApiConfig {
        max_buffered_bytes: 64 << 10,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        server.client = create_http2_client();
        let (mut socket, mut requests) = (server.open_socket("receipts=none").await, Vec::new());
        let mut batches = [Vec::new(), Vec::new()];
        for _ in 0..200 {
            let calls = ["player0", "player1"].map(|sender| server.chain.sign_roll(sender));
            socket.submit_transaction(&calls[0]).await;
            requests.push(server.submit_batch("wait=final", &calls[1..]));
            for (batch, call) in batches.iter_mut().zip(calls) {
                while !server.mempool.contains(&call.id()) {
                    assert!(!requests.iter().any(|request| request.is_finished()));
                    tokio::task::yield_now().await;
                }
                batch.push(call);
            }
        }
        server.finalize_block(&batches[0]);
        for _ in &batches[0] {
            assert_eq!(socket.receive_message("result").await["status"], "final");
        }
        // The responses do count as buffers, so only a few are due at a time.
        for batch in batches[1].chunks(10) {
            server.finalize_block(batch);
            for request in requests.drain(..batch.len()) {
                assert_eq!(request.await.unwrap()[0]["status"], "final");
            }
        }
    });
}

#[test]
fn slow_reader_gets_its_receipt_without_the_cache_or_the_disk() {
    run_with_small_buffers(async |mut server| {
        let mut socket = server.open_socket("").await;
        let (large, small) = (sign_large_batch(&server), server.chain.sign_roll("player2"));
        for transaction in [&large[0], &small] {
            socket.submit_transaction(transaction).await;
            server.wait_until_pending(transaction).await;
        }
        server.finalize_block(&large[..1]);
        // The session now waits for the client to read the large receipt.
        socket.stream.get_ref().peek(&mut [0]).await.unwrap();
        let mut observer = server.open_socket("").await;
        observer
            .start_subscription(1, json!({ "to_height": 2 }))
            .await;
        server.finalize_block(&[small]);
        // The notices of a block precede its messages.
        while observer.receive_message("block").await["block"]["height"] != 2 {}
        server.finalize_empty_blocks(40);
        let open_count = server.disk.get_open_count();
        for height in [1, 2] {
            assert_eq!(
                socket.receive_message("result").await["receipt"]["height"],
                height
            );
        }
        assert_eq!(server.disk.get_open_count(), open_count);
    });
}
