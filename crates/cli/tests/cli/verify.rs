use axum::http::{StatusCode, Uri};
use meterchain_client::NodeClient;
use meterchain_types::{Block, FinalBlock, Hash, decode, encode};
use serde_json::{Value, json};

use crate::intercepted_requests::{Reply, run_intercepted};
use crate::support::{RUNTIME, TestDevnet, create_request};

/// Serves the responses of the node at `url` after `modify` has seen their path and body.
fn start_proxy(url: &str, modify: fn(&str, &mut Vec<u8>)) -> String {
    let node = NodeClient::new(url).unwrap();
    let forward = move |uri: Uri| async move {
        let mut body = node
            .get_bytes(&uri.to_string())
            .await
            .map_err(|_| StatusCode::BAD_GATEWAY)?
            .to_vec();
        modify(uri.path(), &mut body);
        Ok::<_, StatusCode>(body)
    };
    let listener = RUNTIME
        .block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))
        .unwrap();
    let address = listener.local_addr().unwrap();
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    address.to_string()
}

fn modify_block(path: &str, body: &mut Vec<u8>, modify: fn(&mut FinalBlock)) {
    if path.ends_with("/raw") {
        let mut block = decode(body).unwrap();
        modify(&mut block);
        *body = encode(&block);
    }
}

#[test]
fn verify_detects_a_wrong_root_a_wrong_receipt_and_a_wrong_certificate() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.submit_signed(
        "p0",
        &devnet.sign_requests(&[create_request("player0", "roll", json!({}))]),
        "?wait=final",
    );
    let verify_through = |modify| {
        devnet.run_command(&format!(
            "verify --genesis net/genesis.json --json --url {}",
            start_proxy(&devnet.get_url("p0"), modify)
        ))
    };
    assert_eq!(
        verify_through(|_, _| {}).expect_success().parse_json()["transaction_count"],
        1
    );

    let completion = verify_through(|path, body| {
        if path == "/v1/blocks" {
            let mut page: Value = serde_json::from_slice(body).unwrap();
            page["blocks"]
                .as_array_mut()
                .unwrap()
                .iter_mut()
                .filter(|header| header["height"] == 1)
                .for_each(|header| header["state_root"] = json!(Hash::ZERO));
            *body = page.to_string().into_bytes();
        }
    });
    let report = completion.expect_failure("at height 1").parse_json();
    assert_eq!(
        json!([
            report["state_roots_match"],
            report["nodes"][0]["divergent_height"]
        ]),
        json!([false, 1])
    );

    let completion = verify_through(|path, body| {
        modify_block(path, body, |FinalBlock { block, .. }| {
            let mut entries = block.entries.to_vec();
            entries
                .iter_mut()
                .for_each(|entry| entry.receipt.return_value.push(0));
            *block = Block::new((*block.header).clone(), entries);
        })
    });
    completion.expect_failure("R10");
    let completion = verify_through(|path, body| {
        modify_block(path, body, |block| {
            block
                .certificate
                .iter_mut()
                .for_each(|certificate| certificate.view += 1)
        })
    });
    completion.expect_failure("does not verify");
}

#[test]
fn verify_covers_a_height_range_and_tells_stopped_nodes_from_crashed_ones() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    devnet.wait_for_height("f0", 4);
    devnet.run_verb("kill f0");
    let report = devnet.run_json("verify --devnet net --from-height 2 --to-height 3");
    assert_eq!(
        report["state_root"],
        devnet.get_json("p0", "/v1/blocks/3")["state_root"]
    );
    assert_eq!(
        json!([
            report["nodes"][0]["compared_count"],
            report["nodes"][1]["verdict"]
        ]),
        json!([2, "stopped"])
    );
    devnet
        .run_command("verify --devnet net --to-height 1000000")
        .expect_failure("exceeds the final height");

    devnet.write_file("net/nodes/f0/config.toml", "");
    devnet.run_verb("start f0");
    devnet
        .run_command("verify --devnet net --timeout 1")
        .expect_failure("node f0: no response");
    devnet.write_file(
        "other.json",
        devnet
            .read_file("net/genesis.json")
            .replace("player0", "player1"),
    );
    devnet
        .run_command("verify --devnet net --genesis other.json")
        .expect_failure("describes chain");
}

#[test]
fn node_without_a_replayed_block_matches_only_on_the_same_branch() {
    fn hide_history(path: &str, body: &mut Vec<u8>) {
        if path == "/v1/blocks" {
            let page = json!({ "first_height": 9_000, "final_height": 9_000, "blocks": [] });
            *body = page.to_string().into();
        }
    }
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let url = devnet.get_url("p0");
    let verify_beside = |modify| {
        let proxy_url = start_proxy(&url, modify);
        devnet.run_command(&format!(
            "verify --genesis net/genesis.json --timeout 1 --url {url},{proxy_url}"
        ))
    };
    verify_beside(hide_history).expect_success();
    verify_beside(|path, body| {
        hide_history(path, body);
        if path == "/v1/status" {
            let mut status: Value = serde_json::from_slice(body).unwrap();
            status["ready"] = false.into();
            status["final_height"] = 9_000.into();
            status["final_block_id"] = json!(Hash::ZERO);
            *body = status.to_string().into();
        }
    })
    .expect_failure("no matching node has its block");
}

#[test]
fn verify_waits_for_a_node_that_has_not_linked_its_archive() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 3);
    let mut refusals = 0..3;
    let verify = "verify --genesis net/genesis.json --from-height 2 --to-height 3";
    run_intercepted(&devnet, verify, |path| {
        match path == "/v1/blocks?from_height=2&limit=2" && refusals.next().is_some() {
            true => Reply::Unavailable("archive_unavailable"),
            false => Reply::Forward(devnet.get_url("p0")),
        }
    })
    .expect_success();
    assert!(refusals.is_empty());
}
