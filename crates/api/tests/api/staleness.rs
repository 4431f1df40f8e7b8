use std::sync::atomic::Ordering;
use std::time::Duration;

use meterchain_api::{ApiConfig, SyncPhase, SyncReport};
use meterchain_types::Hash;
use reqwest::RequestBuilder;
use serde_json::json;

use crate::server::{
    create_config, encode_batch, get_error, run_test, run_with_config, send_request,
};

/// Returns the HTTP status, the height and the staleness, as in `200 7 false`.
pub async fn describe_response(request: RequestBuilder) -> String {
    let response = request.send().await.unwrap();
    let get_header = |name: &str| response.headers()[name].to_str().unwrap();
    assert!(get_header("meterchain-chain-id").parse::<Hash>().is_ok());
    assert!(get_header("meterchain-age-ms").parse::<u64>().is_ok());
    format!(
        "{} {} {}",
        response.status().as_u16(),
        get_header("meterchain-height"),
        get_header("meterchain-stale")
    )
}

#[test]
fn node_without_a_recent_block_fails_readiness_and_marks_every_answer() {
    let config = ApiConfig {
        max_age_ms: 1,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        server.finalize_block(&[]);
        tokio::time::sleep(Duration::from_millis(5)).await;
        for (path, expected) in [
            ("/health/ready", "503 1 true"),
            ("/v1/accounts/player0", "200 1 true"),
            ("/v1/accounts/nobody", "404 1 true"),
            ("/v1/blocks/1", "200 1 true"),
            ("/v1/stream", "200 1 true"),
            ("/v2", "404 1 true"),
        ] {
            let actual = describe_response(server.build_get(path)).await;
            assert_eq!(actual, expected, "{path}");
        }
        let status = server.get_json("/v1/status").await;
        assert_eq!([&status["ready"], &status["stale"]], [false, true]);
        assert!(status["age_ms"].as_u64().unwrap() >= 5);
    });
}

#[test]
fn lagging_node_admits_and_makes_no_refusal_from_its_state() {
    run_test(async |server| {
        server.set_phase(SyncPhase::Lagging);
        let chain = &server.chain;
        let unknown_key =
            chain.sign_with_keys(chain.sign_roll("player1").body().clone(), &["player2"]);
        let batch = [
            chain.sign_roll("player0"),
            chain.sign_roll("nobody"),
            chain.sign_roll("player7"),
            unknown_key,
        ];
        let results = server.submit_batch("", &batch).await.unwrap();
        let codes = results
            .as_array()
            .unwrap()
            .iter()
            .map(|result| result.pointer("/error/code").unwrap_or(&result["status"]));
        assert_eq!(
            Vec::from_iter(codes),
            ["pending", "not_ready", "pending", "not_ready"]
        );
        for (sender, contract) in [("nobody", "arcade"), ("player0", "nothing")] {
            let body = json!({ "sender": sender, "contract": contract, "action": "roll" });
            let error = get_error(server.build_post("/v1/simulate", body)).await;
            assert_eq!(error, "503 not_ready");
        }
        // A later deployment could accept these arguments, but no block changes the request's form.
        for (field, expected) in [("args", "503 not_ready"), ("max_cpu_us", "400 malformed")] {
            let body = json!({ "sender": "player0", "contract": "arcade", "action": "roll", field: { "item": 1 } });
            assert_eq!(
                get_error(server.build_post("/v1/simulate", body)).await,
                expected
            );
        }
    });
}

#[test]
fn response_that_becomes_stale_while_it_waits_has_no_refusal_from_the_state() {
    run_test(async |mut server| {
        let batch = ["player0", "nobody"].map(|sender| server.chain.sign_roll(sender));
        let request = server.build_post("/v1/transactions?wait=final", encode_batch(&batch));
        let response = tokio::spawn(request.send());
        server.wait_until_pending(&batch[0]).await;
        server.set_phase(SyncPhase::Lagging);
        server.finalize_block(&batch[..1]);
        let response = response.await.unwrap().unwrap();
        assert_eq!(response.headers()["meterchain-stale"], "true");
        let body: serde_json::Value =
            serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
        assert_eq!(body["results"][1]["error"]["code"], "not_ready");
    });
}

#[test]
fn admitted_transaction_gets_no_error_while_the_node_lags() {
    run_test(async |mut server| {
        server.set_phase(SyncPhase::Lagging);
        assert_eq!(server.get_json("/v1/status").await["stale"], true);
        let batch = [server.chain.sign_roll("player0")];
        let timed_out = server.submit_batch("wait=final&timeout_ms=10", &batch);
        assert_eq!(timed_out.await.unwrap()[0]["status"], "pending");
        let submission = server.submit_batch("wait=final", &batch);
        server.finalize_block(&batch);
        assert_eq!(submission.await.unwrap()[0]["status"], "final");
    });
}

#[test]
fn required_chain_id_and_height_are_enforced() {
    run_test(async |mut server| {
        let path = "/v1/accounts/player0";
        let request = server.build_get(path).header("Meterchain-Min-Height", 1);
        let (status, body) = send_request(request.try_clone().unwrap()).await;
        assert_eq!(status, 503);
        assert_eq!(
            body["error"]["details"],
            json!({ "height": 0, "min_height": 1 })
        );
        server.finalize_block(&[]);
        assert_eq!(describe_response(request).await, "200 1 false");

        for (chain_id, expected) in [
            (server.chain.chain.id().to_string(), "200 1 false"),
            (Hash::ZERO.to_string(), "409 1 false"),
            ("x".to_owned(), "400 1 false"),
        ] {
            let request = server
                .build_get(path)
                .header("Meterchain-Chain-Id", chain_id);
            assert_eq!(describe_response(request).await, expected);
        }
    });
}

#[test]
fn stale_node_blames_no_producer() {
    run_test(async |mut server| {
        let epoch = server.chain.head.epoch.clone();
        assert_eq!(server.get_json("/v1/epochs/0").await, json!(epoch));
        assert_eq!(
            get_error(server.build_get("/v1/epochs/1")).await,
            "404 not_found"
        );
        for _ in 0..2 * epoch.producers.len() {
            let producers = server.get_json("/v1/producers").await;
            assert_eq!(producers["producers"][0]["is_live"], json!(null));
            server.finalize_block(&[]);
        }
        let producers = server.get_json("/v1/producers").await;
        assert_eq!(producers["producers"][0]["is_live"], true);
        server.set_phase(SyncPhase::Starting);
        let producers = server.get_json("/v1/producers").await;
        assert_eq!(producers["producers"][0]["is_live"], json!(null));
        assert!(producers["producers"][0]["last_height"].is_u64());
    });
}

#[test]
fn lagging_node_refuses_requests_from_a_proxy_and_ends_their_waits() {
    run_test(async |server| {
        let add_proxy_header =
            |request: RequestBuilder| request.header("X-Forwarded-For", "192.0.2.1");
        let batch = [server.chain.sign_roll("player0")];
        let submission = server.build_post("/v1/transactions?wait=final", encode_batch(&batch));
        let submission = add_proxy_header(submission);
        let waiting = tokio::spawn(send_request(submission.try_clone().unwrap()));
        let stream = add_proxy_header(server.build_get("/v1/stream"))
            .send()
            .await;
        server.wait_until_pending(&batch[0]).await;

        server.set_phase(SyncPhase::Lagging);
        assert_eq!(waiting.await.unwrap().1["results"][0]["status"], "pending");
        assert!(stream.unwrap().text().await.is_ok());
        let read = add_proxy_header(server.build_get("/v1/accounts/player0"));
        let tolerant_read = read
            .try_clone()
            .unwrap()
            .header("Meterchain-Allow-Stale", "true");
        let strict_read = server
            .build_get("/v1/status")
            .header("Meterchain-Allow-Stale", "false");
        for request in [
            submission,
            read,
            strict_read,
            server.build_get("/health/ready"),
        ] {
            assert_eq!(get_error(request).await, "503 not_ready");
        }
        assert_eq!(describe_response(tolerant_read).await, "200 0 true");
    });
}

#[test]
fn node_that_catches_up_over_a_delayed_path_is_stale() {
    let config = ApiConfig {
        max_age_ms: 5_000,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        server.set_phase(SyncPhase::Starting);
        server.finalize_block(&[]);
        server.api.publish_sync_report(SyncReport {
            max_delay: Some(Duration::from_secs(8)),
            ..SyncPhase::Current.into()
        });
        let status = server.get_json("/v1/status").await;
        assert_eq!(status["stale"], true);
        assert!(status["age_ms"].as_u64().unwrap() >= 8_000);
    });
}

#[test]
fn state_from_before_a_suspension_is_stale_until_the_node_has_a_new_block() {
    let config = ApiConfig {
        max_age_ms: 1_000_000,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        let path = "/v1/accounts/player0";
        server.finalize_block(&[]);
        assert_eq!(
            describe_response(server.build_get(path)).await,
            "200 1 false"
        );
        server.suspended_seconds.store(3_600, Ordering::Relaxed);
        assert_eq!(
            describe_response(server.build_get(path)).await,
            "200 1 true"
        );
        let results = server.submit_batch("", &[server.chain.sign_roll("nobody")]);
        assert_eq!(results.await.unwrap()[0]["error"]["code"], "not_ready");
        // This block was made during the suspension.
        server.finalize_block(&[]);
        assert_eq!(
            describe_response(server.build_get(path)).await,
            "200 2 true"
        );
        server.chain.next_slot += 7_200;
        server.finalize_block(&[]);
        assert_eq!(
            describe_response(server.build_get(path)).await,
            "200 3 false"
        );
    });
}

#[test]
fn each_phase_permits_only_its_answers() {
    run_test(async |server| {
        for (phase, expected) in [
            (SyncPhase::Starting, [503, 503, 200]),
            (SyncPhase::Unconfirmed, [503, 503, 503]),
            (SyncPhase::Current, [200, 200, 200]),
            (SyncPhase::Lagging, [503, 200, 200]),
            (SyncPhase::Isolated, [503, 200, 200]),
            (SyncPhase::Diverged, [503, 503, 200]),
            (SyncPhase::Conflicted, [503, 503, 503]),
        ] {
            server.set_phase(phase);
            let mut statuses = Vec::new();
            for path in ["/health/ready", "/v1/accounts/player0", "/v1/blocks/0"] {
                statuses.push(send_request(server.build_get(path)).await.0);
            }
            assert_eq!(statuses, expected, "{phase:?}");
            let has_diverged = matches!(phase, SyncPhase::Diverged | SyncPhase::Conflicted);
            assert_eq!(
                server.get_json("/v1/status").await["has_diverged"],
                has_diverged
            );
        }
    });
}

#[test]
fn stale_node_reports_no_transaction_as_expired() {
    run_test(async |mut server| {
        let path = format!(
            "/v1/transactions/{}",
            server.chain.sign_roll("player0").id()
        );
        server.chain.next_slot += 7_200;
        server.finalize_block(&[]);
        server.set_phase(SyncPhase::Isolated);
        assert_eq!(get_error(server.build_get(&path)).await, "503 not_ready");
        server.set_phase(SyncPhase::Current);
        assert_eq!(server.get_json(&path).await["status"], "expired");
    });
}
