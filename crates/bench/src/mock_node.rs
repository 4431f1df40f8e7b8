//! A node for unit tests.

use axum::Router;
use axum::routing::get;
use meterchain_client::NodeClient;
use meterchain_types::Hash;
use serde_json::json;

/// Serves `router` and a status that is ready.
pub async fn start_mock_node(router: Router) -> NodeClient {
    start_late_mock_node(router, 0).await
}

/// Like [`start_mock_node`], with a latest block of `age_ms`.
pub async fn start_late_mock_node(router: Router, age_ms: u64) -> NodeClient {
    let status = json!({
        "ready": true, "final_height": 1, "final_slot": 1, "final_block_id": Hash::ZERO,
        "state_root": Hash::ZERO, "pending_count": 0, "pending_bill_us": "0", "version": "",
        "stale": false, "age_ms": age_ms, "chain_id": Hash::ZERO, "first_height": 0, "max_protocol_version": 4,
        "has_diverged": false,
    });
    let router = router.route("/v1/status", get(status.to_string()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let node = NodeClient::new(&listener.local_addr().unwrap().to_string()).unwrap();
    tokio::spawn(axum::serve(listener, router).into_future());
    node
}
