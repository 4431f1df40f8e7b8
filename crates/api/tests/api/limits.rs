use std::num::NonZeroU32;
use std::time::Duration;

use meterchain_api::{ApiConfig, SyncPhase};
use meterchain_mempool::MempoolConfig;
use serde_json::json;

use crate::server::{
    create_client, create_config, create_http2_client, encode_batch, get_error, run_test,
    run_with_config, run_with_mempool_config, send_request,
};

fn create_batch(transaction_count: usize) -> String {
    json!({ "transactions": vec![""; transaction_count] }).to_string()
}

#[test]
fn oversized_requests_are_refused() {
    run_test(async |server| {
        let post = |body: String| server.build_post("/v1/transactions", body);
        let pad_batch =
            |length: usize| create_batch(0) + &" ".repeat(length - create_batch(0).len());
        assert_eq!(
            get_error(post(create_batch(1_001))).await,
            "400 batch_too_large"
        );
        for body in [pad_batch((4 << 20) + 1), pad_batch(32 << 20)] {
            assert_eq!(get_error(post(body)).await, "413 request_too_large");
        }
        for body in [create_batch(1_000), pad_batch(4 << 20)] {
            assert_eq!(send_request(post(body)).await.0, 200);
        }
    });
}

#[test]
fn each_transaction_counts_against_the_rate() {
    run_with_config(
        ApiConfig {
            max_rate_per_client: 1,
            ..create_config()
        },
        async |server| {
            let post = || server.build_post("/v1/transactions", create_batch(900));
            assert_eq!(send_request(post()).await.0, 200);
            assert_eq!(get_error(post()).await, "429 rate_limited");
        },
    );
}

#[test]
fn only_the_connection_that_floods_a_full_mempool_is_refused_before_parsing() {
    let config = ApiConfig {
        max_refusal_rate: NonZeroU32::MIN,
        ..create_config()
    };
    let mempool_config = MempoolConfig {
        max_transactions: 100,
        ..MempoolConfig::default()
    };
    run_with_mempool_config(config, mempool_config, async |mut server| {
        // An HTTP/1.1 client may open a second connection before the first is back in its pool.
        server.client = create_http2_client();
        let flood: Vec<_> = (0..1_000)
            .map(|_| server.chain.sign_roll("player0"))
            .collect();
        let (_, body) =
            send_request(server.build_post("/v1/transactions", encode_batch(&flood))).await;
        assert_eq!(body["results"][999]["error"]["code"], "pending_limit");
        assert_eq!(
            body["results"][999]["error"]["details"]["retry_after_ms"],
            500
        );
        assert_eq!(
            get_error(server.build_post("/v1/transactions", "not JSON")).await,
            "503 overloaded"
        );

        let request = create_client()
            .post(format!("{}/v1/transactions", server.url))
            .body(encode_batch(&[server.chain.sign_roll("player1")]).to_string());
        assert_eq!(
            send_request(request).await.1["results"][0]["status"],
            "pending"
        );
    });
}

#[test]
fn configured_connection_limit_of_a_client_is_enforced_and_released() {
    let config = ApiConfig {
        max_connections_per_client: 1,
        ..create_config()
    };
    run_with_config(config, async |server| {
        let open_stream = || create_client().get(format!("{}/v1/stream", server.url));
        let stream = open_stream().send().await.unwrap();
        assert_eq!(get_error(open_stream()).await, "429 rate_limited");
        drop(stream);
        while !open_stream().send().await.unwrap().status().is_success() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn limits_use_the_forwarded_address_only_from_a_trusted_proxy() {
    for (proxy, is_trusted) in [("127.0.0.0/8", true), ("192.0.2.200", false)] {
        let config = ApiConfig {
            trusted_proxies: vec![proxy.parse().unwrap()],
            max_rate_per_client: 1,
            ..create_config()
        };
        run_with_config(config, async |server| {
            for (forwarded, expected) in [
                ("192.0.2.1", 200),
                ("192.0.2.3, 192.0.2.1", 429),
                ("192.0.2.2", if is_trusted { 200 } else { 429 }),
                ("2001:db8::1", if is_trusted { 200 } else { 429 }),
                ("2001:db8::2:1", 429),
                ("2001:db8:0:1::1", if is_trusted { 200 } else { 429 }),
            ] {
                let request = server.build_post("/v1/transactions", create_batch(900));
                let request = request.header("X-Forwarded-For", forwarded);
                assert_eq!(send_request(request).await.0, expected, "{forwarded}");
            }
        });
    }
}

#[test]
fn connection_limit_of_a_client_counts_its_sockets_behind_a_proxy() {
    let config = ApiConfig {
        trusted_proxies: vec!["127.0.0.1".parse().unwrap()],
        max_connections_per_client: 1,
        ..create_config()
    };
    run_with_config(config, async |server| {
        let open_socket =
            async |address| (server.try_open_socket("", &[("x-forwarded-for", address)])).await;
        let sockets = [
            open_socket("192.0.2.1").await,
            open_socket("192.0.2.2").await,
        ];
        assert!(sockets.iter().all(Result::is_ok));
        assert_eq!(
            open_socket("192.0.2.1").await.err().unwrap(),
            "429 rate_limited"
        );
    });
}

#[test]
fn only_configured_origins_are_allowed() {
    for (origins, is_allowed) in [
        (vec![], false),
        (vec!["https://other.example".into()], false),
        (vec!["https://Game.example/".into()], true),
        (vec!["https://game.example:443".into()], true),
        (vec!["https://game.example:80".into()], false),
        (vec!["*".into()], true),
    ] {
        run_with_config(
            ApiConfig {
                cors_origins: origins,
                ..create_config()
            },
            async |server| {
                let response = server
                    .build_get("/v1/status")
                    .header("Origin", "https://game.example")
                    .send()
                    .await
                    .unwrap();
                assert_eq!(
                    response
                        .headers()
                        .contains_key("access-control-allow-origin"),
                    is_allowed
                );
            },
        );
    }
}

#[test]
fn cleartext_http2_is_served() {
    run_test(async |server| {
        let response = create_http2_client()
            .get(format!("{}/metrics", server.url))
            .send()
            .await
            .unwrap();
        assert_eq!(response.version(), reqwest::Version::HTTP_2);
        assert!(
            response
                .text()
                .await
                .unwrap()
                .starts_with("meterchain_test 1\n")
        );
    });
}

#[test]
fn stale_node_with_a_full_mempool_blames_no_sender() {
    let mempool_config = MempoolConfig {
        max_transactions: 100,
        ..MempoolConfig::default()
    };
    run_with_mempool_config(create_config(), mempool_config, async |server| {
        server.set_phase(SyncPhase::Lagging);
        let batch = Vec::from_iter((0..200).map(|_| server.chain.sign_roll("player0")));
        let results = server.submit_batch("", &batch).await.unwrap();
        assert_eq!(results[0]["status"], "pending");
        assert_eq!(results[199]["error"]["code"], "not_ready");
    });
}
