//! Positions of a branch whose heights and slots are above those of the resumed chain.

use std::sync::atomic::Ordering;

use meterchain_api::{ApiConfig, SyncPhase};
use meterchain_storage::SignedLineage;
use meterchain_testkit::TestChain;
use meterchain_types::{FinalBlock, Rules};
use serde_json::{Value, json};

use crate::abandoned_branch::format_reference;
use crate::server::{
    TestServer, create_config, get_error, run_test, run_with_chain, run_with_config, send_request,
};

/// Finalizes a block, resumes after it as the incarnation `number`, and finalizes one more. Returns
/// the first of them, and the last of five that the recovery has abandoned, a day ahead.
pub fn recover_chain(server: &mut TestServer, number: u32) -> (FinalBlock, FinalBlock) {
    let kept = server.finalize_block(&[]);
    let mut branch = server.chain.clone();
    branch.next_slot += 172_800;
    let abandoned = (0..5)
        .map(|_| branch.append_final_block(&[]))
        .reduce(|_, block| block)
        .unwrap();
    let lineage = server
        .chain
        .resume_chain(&server.history.get_lineage(), number);
    let (chain_id, state) = (server.chain.chain.id(), &server.chain.head.state);
    let signed = SignedLineage::new(chain_id, lineage, Vec::new(), &kept, state).unwrap();
    server.history.record_lineage(signed).unwrap();
    server.finalize_block(&[]);
    (kept, abandoned)
}

fn run_on_two_protocol_versions(test: impl AsyncFn(TestServer)) {
    for rules in [Rules::V3, Rules::V5] {
        run_with_chain(
            create_config(),
            Default::default(),
            TestChain::with_rules(rules),
            &test,
        );
    }
}

/// Returns the HTTP status and the error's details.
async fn read_at(server: &TestServer, incarnation: u32, min_height: u64) -> (u16, Value) {
    let request = (server.build_get("/v1/accounts/player0"))
        .header("Meterchain-Incarnation", incarnation)
        .header("Meterchain-Min-Height", min_height);
    let (status, mut body) = send_request(request).await;
    (status, body["error"]["details"].take())
}

#[test]
fn status_and_every_answer_carry_the_incarnation() {
    run_on_two_protocol_versions(async |mut server| {
        assert_eq!(server.get_json("/v1/status").await["incarnation"], 0);
        recover_chain(&mut server, 7);
        let version = server.chain.head.epoch.protocol_version;
        for status in [
            server.get_json("/v1/status").await,
            server.get_json("/v1/chain").await,
            server.open_socket("").await.status,
        ] {
            assert_eq!(
                [&status["incarnation"], &status["protocol_version"]],
                [7, version]
            );
        }
        let response = server
            .build_get("/v1/accounts/nobody")
            .send()
            .await
            .unwrap();
        assert_eq!(response.headers()["meterchain-incarnation"], "7");
        assert_eq!(
            response.headers()["meterchain-protocol-version"],
            version.to_string()
        );
    });
}

#[test]
fn minimum_height_of_an_abandoned_branch_is_a_named_error() {
    run_on_two_protocol_versions(async |mut server| {
        recover_chain(&mut server, 1);
        recover_chain(&mut server, 3);
        for (incarnation, resume_height) in [(0, 1), (1, 3)] {
            assert_eq!(read_at(&server, incarnation, resume_height).await.0, 200);
            for height in [resume_height + 1, 1_000] {
                let details =
                    json!({ "height": height, "incarnation": 3, "resume_height": resume_height });
                assert_eq!(read_at(&server, incarnation, height).await, (409, details));
            }
        }
        // No block of incarnation 2 is on this branch, so its start is unknown.
        let (status, details) = read_at(&server, 2, 1).await;
        assert_eq!((status, &details["resume_height"]), (409, &Value::Null));
        assert_eq!(read_at(&server, 3, 4).await.0, 200);
        assert_eq!(read_at(&server, 4, 0).await.0, 503);
        let socket = server
            .try_open_socket("incarnation=0&min_height=6", &[])
            .await;
        assert_eq!(socket.err().unwrap(), "409 branch_abandoned");
    });
}

#[test]
fn feed_of_an_abandoned_branch_ends_at_once() {
    run_on_two_protocol_versions(async |mut server| {
        let (kept, abandoned) = recover_chain(&mut server, 1);
        let (kept, abandoned) = (format_reference(&kept), format_reference(&abandoned));
        let mut socket = server.open_socket("").await;
        for (field, value) in [("after", json!(abandoned)), ("from_height", json!(3))] {
            let request =
                json!({ "type": "subscribe", "subscription": 1, "incarnation": 0, field: value });
            socket.send_json(request).await;
            let error = socket.receive_message("unsubscribed").await["error"].take();
            assert_eq!(error["code"], "branch_abandoned");
            assert_eq!(error["details"]["resume_height"], 1);
        }
        for query in [&format!("after={abandoned}"), "from_height=3"] {
            let request = server.build_get(&format!("/v1/stream?incarnation=0&{query}"));
            assert_eq!(get_error(request).await, "409 branch_abandoned");
        }
        let fields = json!({ "incarnation": 0, "after": kept });
        assert_eq!(socket.start_subscription(1, fields).await, 2);
        assert_eq!(socket.receive_message("block").await["block"]["height"], 2);
        // A browser repeats the first URL with the id of a block of the resumed chain.
        let live = format_reference(&server.finalize_block(&[]));
        let request = server.build_get("/v1/stream?incarnation=0&from_height=1");
        assert_eq!(
            request
                .header("Last-Event-ID", live)
                .send()
                .await
                .unwrap()
                .status(),
            200
        );
    });
}

#[test]
fn feed_without_an_incarnation_ends_once_a_fresh_block_excludes_its_position() {
    let config = ApiConfig {
        max_age_ms: 1_000_000,
        ..create_config()
    };
    run_with_config(config, async |mut server| {
        let (_, abandoned) = recover_chain(&mut server, 1);
        let mut sockets = Vec::new();
        // The second position is from a node that is ahead on the resumed chain.
        let mut ahead = server.chain.clone();
        let live_blocks = [(); 2].map(|()| ahead.append_final_block(&[]));
        for block in [&abandoned, &live_blocks[1]] {
            let mut socket = server.open_socket("allow_stale=true").await;
            let fields = json!({ "after": format_reference(block), "skip_empty": true, "sender": "player1" });
            socket.start_subscription(1, fields).await;
            sockets.push(socket);
        }
        for block in live_blocks {
            assert_eq!(
                server.finalize_block(&[]).block.header.id(),
                block.block.header.id()
            );
        }
        server.suspended_seconds.store(3_600, Ordering::Relaxed);
        server.chain.next_slot += 7_200;
        server.finalize_block(&[server.chain.sign_roll("player1")]);
        let mut types = Vec::new();
        for socket in &mut sockets {
            let message = loop {
                let message = socket.receive_any_message().await;
                if message["type"] != "status" {
                    break message;
                }
            };
            types.push(json!([message["type"], message["error"]["code"]]));
        }
        assert_eq!(
            types,
            [
                json!(["unsubscribed", "branch_abandoned"]),
                json!(["block", null])
            ]
        );
    });
}

#[test]
fn history_cursor_of_an_abandoned_branch_is_a_named_error() {
    run_test(async |mut server| {
        let batch = ["player0"; 2].map(|sender| server.chain.sign_roll(sender));
        let origin = format_reference(&server.finalize_block(&batch));
        let path = "/v1/accounts/player0/history?limit=1";
        let get_next_path = async |server: &TestServer| {
            let page = server.get_json(path).await;
            format!("{path}&cursor={}", page["next_cursor"].as_str().unwrap())
        };
        let kept_path = get_next_path(&server).await;
        let (_, abandoned) = recover_chain(&mut server, 1);
        for path in [&kept_path, &get_next_path(&server).await] {
            assert_eq!(server.get_json(path).await["transactions"][0]["height"], 1);
        }
        // A stale node knows the recovery as well.
        server.set_phase(SyncPhase::Lagging);
        let path = kept_path.replace(&origin, &format_reference(&abandoned));
        assert_eq!(
            get_error(server.build_get(&path)).await,
            "409 branch_abandoned"
        );
    });
}

#[test]
fn node_that_missed_a_recovery_decides_no_transaction_of_the_resumed_chain() {
    run_test(async |mut server| {
        let [lost, unseen] = ["player0", "player1"].map(|sender| {
            let mut call = (server.chain).create_transaction(sender, "arcade", "roll", Vec::new());
            [0, 1].map(|incarnation| {
                call.options.incarnation = Some(incarnation);
                server.chain.sign_transaction(call.clone())
            })
        });
        server.finalize_block(&lost[..1]);
        // A clock step takes the abandoned branch past the expiry.
        server.chain.next_slot += 7_200;
        server.finalize_block(&[]);
        for (copies, own_status) in [(lost, "final"), (unseen, "expired")] {
            let results = server.submit_batch("", &copies).await.unwrap();
            assert_eq!(results[0]["status"], own_status);
            assert_eq!(results[1]["status"], "refused");
            assert_eq!(results[1]["error"]["code"], "wrong_incarnation");
            assert_eq!(results[1]["error"]["retryable"], true);
        }
    });
}
