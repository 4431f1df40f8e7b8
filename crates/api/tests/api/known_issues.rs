//! Tests that are expected to fail. The README lists these issues.

use crate::server::{create_config, run_with_config};
use futures::StreamExt;
use futures::future::select_all;
use meterchain_api::ApiConfig;
use std::time::Duration;
use tokio::time::timeout;

#[test]
#[should_panic(expected = "known issue: raw blocks are public")]
fn known_issue_public_address_does_not_allow_a_replay_of_the_chain() {
    let config = ApiConfig {
        admin_address: Some(([127, 0, 0, 1], 0).into()),
        public_admin_routes: Some(false),
        ..create_config()
    };
    run_with_config(config, async |server| {
        let response = server.build_get("/v1/blocks/0/raw").send().await.unwrap();
        assert_eq!(response.status(), 403, "known issue: raw blocks are public");
    });
}

#[test]
#[should_panic(expected = "known issue: a new socket evicts an open one")]
fn known_issue_sockets_beyond_the_connection_limit_close_no_open_socket() {
    let config = ApiConfig {
        max_connections: 8,
        ..create_config()
    };
    run_with_config(config, async |server| {
        let mut sockets = Vec::new();
        for _ in 0..8 {
            sockets.push(server.open_socket("").await);
        }
        let _excess_socket = server.try_open_socket("", &[]).await;
        let first_close = select_all(sockets.iter_mut().map(|socket| socket.stream.next()));
        let are_open = timeout(Duration::from_secs(30), first_close).await.is_err();
        assert!(are_open, "known issue: a new socket evicts an open one");
    });
}
