//! The relay tree, catch-up, gateways and `meterchain lag`.

use meterchain_client::NodeClient;
use serde_json::{Value, json};

use crate::support::{RUNTIME, TestDevnet, create_request, get_json, is_ready, wait_until};

/// Two more than one producer accepts, so some are below other followers.
const FOLLOWER_NAMES: [&str; 6] = ["f0", "f1", "f2", "f3", "f4", "f5"];

fn read_metric(devnet: &TestDevnet, node_name: &str, metric: &str) -> i64 {
    let node = NodeClient::new(&devnet.get_url(node_name)).unwrap();
    let body = RUNTIME.block_on(node.get_bytes("/metrics")).unwrap();
    let prefix = format!("meterchain_{metric} ");
    let mut lines = str::from_utf8(&body).unwrap().lines();
    lines
        .find_map(|line| line.strip_prefix(&prefix))
        .unwrap()
        .parse()
        .unwrap()
}

/// Returns a follower whose `metric` is at least `min_value`.
fn find_follower(devnet: &TestDevnet, metric: &str, min_value: i64) -> &'static str {
    let mut found = None;
    wait_until(&format!("a follower has {metric} {min_value}"), || {
        found = FOLLOWER_NAMES
            .into_iter()
            .find(|name| read_metric(devnet, name, metric) >= min_value);
        found.is_some()
    });
    found.unwrap()
}

fn assert_finalizes_transaction(devnet: &TestDevnet, node_name: &str, signed: &serde_json::Value) {
    let results = devnet.submit_signed(node_name, std::slice::from_ref(signed), "");
    assert_eq!(results[0]["status"], "pending");
    let path = format!("/v1/transactions/{}", signed["id"].as_str().unwrap());
    wait_until(&format!("the transaction of {node_name} is final"), || {
        devnet.get_json(node_name, &path)["status"] == "final"
    });
}

#[test]
fn followers_route_around_a_failed_parent() {
    let devnet = TestDevnet::start("--producers 1 --followers 6 --accounts 10");
    for (fault, repair) in [
        ("kill", "start"),
        ("pause", "resume"),
        ("partition", "heal"),
    ] {
        let signed = devnet
            .sign_requests(&FOLLOWER_NAMES.map(|_| create_request("player0", "roll", json!({}))));
        let parent = find_follower(&devnet, "relay_children", 1);
        devnet.run_verb(&format!("{fault} {parent}"));
        for (name, signed) in FOLLOWER_NAMES
            .into_iter()
            .zip(&signed)
            .filter(|(name, _)| *name != parent)
        {
            assert_finalizes_transaction(&devnet, name, signed);
        }
        devnet.run_verb(&format!(
            "{repair} {}",
            if repair == "heal" { "" } else { parent }
        ));
        devnet.wait_for_height(parent, devnet.get_height("p0") + 2);
    }
    assert_eq!(
        devnet.run_json("verify --devnet net --timeout 180")["state_roots_match"],
        true
    );
}

#[test]
fn follower_with_an_empty_disk_catches_up_under_load() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 100");
    devnet.run_under_load(|| {
        devnet.run_verb("kill f0");
        std::fs::remove_dir_all(devnet.list_nodes()[1]["data_directory"].as_str().unwrap())
            .unwrap();
        devnet.wait_for_height("p0", 24);
        devnet.run_verb("start f0");
        devnet.wait_for_height("f0", 26);
    });
    assert_eq!(
        devnet.get_json("f0", "/v1/blocks/20"),
        devnet.get_json("p0", "/v1/blocks/20")
    );
}

#[test]
fn lag_counts_the_blocks_of_a_stopped_node_as_missing() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 10");
    let report = devnet.run_json("lag --devnet net --blocks 3 --exclude producers --timeout 180");
    assert_eq!(
        (&report["compared_count"], &report["missing_count"]),
        (&json!(9), &json!(0))
    );
    assert_eq!(report["state_roots_match"], true);
    assert_eq!(report["nodes"][0]["is_excluded"], true);
    assert!(report["lag_ms"]["max"].is_number());

    devnet.run_verb("kill f1");
    let report = devnet.run_json("lag --devnet net --blocks 3 --timeout 15");
    assert_eq!(report["nodes"][2]["missing_count"], 3);
    assert!(report["lag_ms"]["p99"].is_null());
    devnet
        .run_command("lag --devnet net --exclude f9")
        .expect_failure("f9");
}

#[test]
fn gateway_serves_through_an_epoch_change_a_frozen_follower_and_a_recovery() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --gateways 1 --accounts 10");
    let url = devnet.get_url("g0");
    let get_status = || get_json(&url, "/v1/status").unwrap_or(Value::Null);
    let check = devnet.run_json("config check net/nodes/g0/config.toml");
    assert_eq!(check["role"], "gateway");
    devnet.open_packs("g0", 3);

    // A restarted gateway proves the new epoch from the genesis.
    devnet.run_json("epoch schedule --capacity 300000 --devnet net");
    wait_until("the epoch starts", || {
        devnet.get_json("g0", "/v1/chain")["epoch"] == 1
    });
    devnet.run_verb("kill g0");
    devnet.run_verb("start g0");
    wait_until("g0 follows f0", || {
        get_status()["followers"][0]["is_active"] == true && is_ready(&url)
    });

    devnet.run_verb("pause f0");
    wait_until("g0 follows f1", || {
        get_status()["followers"][1]["is_active"] == true && is_ready(&url)
    });
    devnet.open_packs("g0", 3);
    devnet.run_verb("resume f0");

    // The recovery abandons the gateway's head.
    let backup = devnet.run_json("blocks export --devnet net --output backup.blocks");
    let height = backup["to_height"].as_u64().unwrap();
    devnet.wait_for_height("g0", height + 2);
    ["p0", "f0", "f1"]
        .into_iter()
        .for_each(|name| devnet.wipe_node(name));
    let config = "--config net/nodes/p0/config.toml";
    devnet.run_json(&format!("blocks import {config} backup.blocks"));
    devnet.run_json(&format!(
        "chain resume {config} --height {height} --last-slot 0"
    ));
    devnet.run_verb("start p0 f0 f1");
    wait_until("g0 follows the recovery", || {
        get_status()["incarnation"] == 1 && is_ready(&url)
    });
    devnet.open_packs("g0", 3);
}
