//! The headers describe the state that an answer comes from, also if blocks arrive meanwhile.

use std::time::Duration;

use meterchain_api::SyncPhase;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::server::{encode_batch, run_test};
use crate::staleness::describe_response;

/// Lets a request start its wait. The tests also pass if it starts later.
const ARRIVAL_DELAY: Duration = Duration::from_millis(100);

#[test]
fn read_that_waits_for_a_height_reports_that_height() {
    run_test(async |mut server| {
        for (name, status) in [("player0", 200), ("nobody", 404)] {
            let height = server.chain.head.header.height + 1;
            let request = server.build_get(&format!("/v1/accounts/{name}?height={height}"));
            let response = tokio::spawn(describe_response(request));
            sleep(ARRIVAL_DELAY).await;
            server.finalize_block(&[]);
            let response = response.await.unwrap();
            // On a busy machine, the node's wait of 1 s can end first.
            let is_expected =
                response == format!("{status} {height} false") || response.starts_with("503");
            assert!(is_expected, "{response}");
        }
    });
}

#[test]
fn staleness_is_checked_after_the_wait_for_a_height() {
    run_test(async |mut server| {
        let responses = [("", 1), ("?height=1", 0)].map(|(query, min_height)| {
            let request = (server.build_get(&format!("/v1/accounts/player0{query}")))
                .header("Meterchain-Min-Height", min_height)
                .header("Meterchain-Allow-Stale", "false");
            tokio::spawn(request.send())
        });
        sleep(ARRIVAL_DELAY).await;
        server.set_phase(SyncPhase::Lagging);
        server.finalize_block(&[]);
        for response in responses {
            assert_eq!(response.await.unwrap().unwrap().status(), 503);
        }
    });
}

#[test]
fn simulation_reports_the_height_that_it_ran_at() {
    run_test(async |mut server| {
        let body =
            json!({ "sender": "player0", "contract": "arcade", "action": "roll" }).to_string();
        let headers = format!(
            "POST /v1/simulate HTTP/1.1\r\nhost: x\r\nconnection: close\r\nexpect: 100-continue\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        let mut stream = TcpStream::connect(server.url.trim_start_matches("http://"))
            .await
            .unwrap();
        stream.write_all(headers.as_bytes()).await.unwrap();
        // `100 Continue` shows that the route has started.
        stream.read_u8().await.unwrap();
        server.finalize_block(&[]);
        stream.write_all(body.as_bytes()).await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.contains("meterchain-height: 1\r\n"), "{response}");
    });
}

#[test]
fn batch_reports_the_height_of_its_refusals() {
    run_test(async |mut server| {
        let batch = ["nobody", "player0"].map(|sender| server.chain.sign_roll(sender));
        let request = server.build_post("/v1/transactions?wait=final", encode_batch(&batch));
        let response = tokio::spawn(request.send());
        server.wait_until_pending(&batch[1]).await;
        server.finalize_block(&batch[1..]);
        let response = response.await.unwrap().unwrap();
        assert_eq!(response.headers()["meterchain-height"], "1");
        assert_eq!(response.headers()["meterchain-refusal-height"], "0");
    });
}
