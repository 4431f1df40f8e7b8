//! Nodes that reach the head in different ways have the same state and the same duplicate set.

use serde_json::Value;

use crate::archive_restore::start_node;
use crate::contract::run_to_completion;
use crate::lost_disks::wait_for_log;
use crate::support::{TestDevnet, Workspace, get_json, is_ready, wait_until};

fn get_first_height(devnet: &TestDevnet, node_name: &str) -> u64 {
    devnet.get_json(node_name, "/v1/blocks?limit=1")["first_height"]
        .as_u64()
        .unwrap()
}

/// Resends the final transactions `signed`, and checks that the node knows them and matches `p0`.
fn assert_node_agrees(devnet: &TestDevnet, node_name: &str, signed: &[Value]) {
    devnet.wait_for_height(node_name, devnet.get_height("p0"));
    let expected_root = devnet.get_json("p0", "/v1/status")["state_root"].take();
    for result in devnet.submit_signed(node_name, signed, "") {
        assert_eq!(result["status"], "final", "{node_name}: {result}");
    }
    let diff = devnet.run_json(&format!("state diff p0 {node_name} --devnet net"));
    assert_eq!(diff["left"], diff["right"]);
    assert_eq!(diff["right"]["state_root"], expected_root);
    let get_usage =
        |name| devnet.get_json(name, "/v1/accounts/player3")["cpu"]["scaled_usage"].take();
    assert_eq!(get_usage(node_name), get_usage("p0"));
    assert_ne!(get_usage(node_name), "0");
    let public_key = meterchain_crypto::derive_devnet_key("player3").public_key();
    let holders = devnet.get_json(node_name, &format!("/v1/keys/{public_key}/accounts"));
    assert_eq!(holders["accounts"], serde_json::json!(["player3"]));
}

#[test]
fn live_replayed_interrupted_and_restored_nodes_agree() {
    let devnet = TestDevnet::start("--producers 1 --followers 4 --accounts 200");
    for node_name in ["f1", "f2", "f3"] {
        devnet.wipe_node(node_name);
    }
    devnet.edit_config("f3", |config| {
        config.storage.snapshot_sync_min_height = Some(1)
    });
    let mut signed = Vec::new();
    for _ in 0..3 {
        signed.extend(devnet.open_packs("p0", 200));
        devnet.run_verb("start f2");
        wait_until("f2 has replayed a block", || {
            get_json(&devnet.get_url("f2"), "/v1/status")
                .is_ok_and(|status| status["final_height"] != 0)
        });
        devnet.run_verb("kill f2");
    }
    devnet.wait_for_height("p0", devnet.get_height("p0") + 1);
    devnet.run_verb("start f1 f2 f3");
    for node_name in ["f0", "f1", "f2", "f3"] {
        assert_node_agrees(&devnet, node_name, &signed);
        assert_eq!(get_first_height(&devnet, node_name) > 0, node_name == "f3");
    }

    let list_history = |urls: &str| {
        let command = format!("account history player3 --url {urls}");
        devnet.run_command(&command).expect_success().stdout
    };
    let (partial_url, complete_url) = (devnet.get_url("f3"), devnet.get_url("f0"));
    assert!(list_history(&format!("{partial_url} --limit 100")).contains("starts at height"));
    assert_eq!(
        list_history(&format!("{partial_url},{complete_url} --limit 100")),
        list_history(&format!("{complete_url} --limit 100"))
    );

    signed.extend(devnet.open_packs("f3", 20));
    devnet.run_verb("kill f3");
    devnet.run_verb("start f3");
    assert_node_agrees(&devnet, "f3", &signed);
}

#[test]
fn follower_behind_the_retention_of_its_peers_installs_a_snapshot() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 200");
    devnet.open_packs("f0", 10);
    devnet.run_verb("kill f0 p0");
    devnet.edit_config("p0", |config| config.storage.retention_bytes = Some(1));
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.open_packs("p0", 500);

    // Blocks are kept for one transaction lifetime, so the producer's clock skips that time.
    let mut offset_ms = 0;
    wait_until("p0 has pruned", || {
        offset_ms += 310_000;
        devnet.run_verb(&format!("skew --offset-ms={offset_ms} p0"));
        devnet.wait_for_height("p0", devnet.get_height("p0") + 4);
        get_first_height(&devnet, "p0") > 0
    });
    let signed = devnet.open_packs("p0", 10);
    devnet.run_verb("start f0");
    assert_node_agrees(&devnet, "f0", &signed);
    assert!(get_first_height(&devnet, "f0") > get_first_height(&devnet, "p0"));
}

#[test]
fn node_compiles_the_contracts_of_a_snapshot_before_any_call() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    devnet.wipe_node("f0");
    devnet.edit_config("f0", |config| {
        config.storage.snapshot_sync_min_height = Some(1)
    });
    // An empty custom section distinguishes the module from that of the genesis.
    let code = [meterchain_testkit::ARCADE_CODE, b"\0\x02\x01x"].concat();
    devnet.write_file("game.wasm", &code);
    devnet.run_json("contract deploy --devnet net --account game --module game.wasm");
    let deployment_height = devnet.get_height("p0");
    devnet.wait_for_height("p0", deployment_height + 2);
    let mut start = devnet.create_command("devnet start f0 --dir net");
    run_to_completion(start.env("METERCHAIN_LOG", "meterchain=info,meterchain_vm=debug"))
        .expect_success();
    let expected = format!(
        "compiled a module code_hash={}",
        meterchain_types::Hash::of_bytes(&code)
    );
    wait_until("f0 has compiled the module", || {
        devnet
            .read_file("net/nodes/f0/node.log")
            .contains(&expected)
    });
    devnet.wait_for_height("f0", deployment_height + 2);
    // A replay of the deployment would compile the module too.
    assert!(get_first_height(&devnet, "f0") >= deployment_height);
}

#[test]
fn corrupt_state_is_rebuilt_from_the_block_log() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 200");
    let signed = devnet.open_packs("f0", 10);
    devnet.run_verb("kill f0");
    let data_directory = devnet.load_config("f0").data_directory;
    std::fs::write(data_directory.join("state/checkpoint"), "").unwrap();
    devnet.run_verb("start f0");
    assert_node_agrees(&devnet, "f0", &signed);
    assert!(
        devnet
            .read_file("net/nodes/f0/node.log")
            .contains("rebuilding the state")
    );
}

#[test]
fn restart_notices_a_replaced_genesis_despite_its_summary() {
    let devnet = TestDevnet::start("--producers 1 --accounts 20");
    devnet.run_verb("kill p0");
    let config = devnet.load_config("p0");
    assert!(config.data_directory.join("genesis.summary").exists());
    let genesis = std::fs::read_to_string(&config.genesis_file).unwrap();
    std::fs::write(&config.genesis_file, genesis.replace("player7", "player_")).unwrap();
    devnet
        .run_command("node --config net/nodes/p0/config.toml")
        .expect_failure("but the genesis file describes chain");
}

#[test]
fn snapshot_of_a_longer_conflicting_branch_replaces_no_final_block() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 10");
    devnet.wipe_node("f0");
    devnet.wipe_node("f1");
    devnet.wait_for_height("p0", 40);
    devnet.run_json("snapshot export --devnet net --output state.snapshot");
    devnet.run_json("snapshot import --config net/nodes/f1/config.toml state.snapshot");
    devnet.wipe_node("p0");
    // Both branches are then in one incarnation, so no handshake keeps them apart.
    crate::lost_disks::remove_chain_lists(&devnet);
    devnet.run_json("chain create --config net/nodes/p0/config.toml");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 2);
    devnet.run_json("blocks export --devnet net --to-height 2 --output live.blocks");
    devnet.run_verb("kill p0");
    devnet.run_json("blocks import --config net/nodes/f0/config.toml live.blocks");
    let address = devnet.load_config("f1").relay.listen_address.to_string();
    devnet.edit_config("f0", |config| config.relay.seeds = vec![address]);
    let height = start_node(&devnet, "f0");
    devnet.run_verb("start f1");
    wait_until("f0 reports the conflict", || {
        assert_eq!(devnet.get_height("f0"), height);
        (devnet.read_file("net/nodes/f0/node.log")).contains("saved the evidence")
    });
}

#[test]
fn emptied_producer_follows_the_chain_but_is_ready_only_with_its_history() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --standbys 1 --accounts 10 --blocks 700 --transactions-per-block 2");
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.wipe_node("s0");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 701);
    devnet.run_json("snapshot export --devnet net --output state.snapshot");
    devnet.run_json("snapshot import --config net/nodes/s0/config.toml state.snapshot");
    // A directory with the name of the first pack makes the backfill's last step fail.
    let (url, blocking_path) = (
        devnet.get_url("s0"),
        devnet.get_path("net/nodes/s0/data/history/000000000000.pack"),
    );
    devnet.run_verb("pause p0");
    start_node(&devnet, "s0");
    std::fs::create_dir(&blocking_path).unwrap();
    devnet.run_verb("resume p0");
    let mut status = Value::Null;
    wait_until("s0 follows the chain", || {
        status = devnet.get_json("s0", "/v1/status");
        status["stale"] == false
    });
    assert!(status["first_height"].as_u64() > Some(0), "{status}");
    assert_eq!(
        (status["ready"].as_bool(), is_ready(&url)),
        (Some(false), false)
    );

    std::fs::remove_dir(&blocking_path).unwrap();
    wait_until("s0 is ready", || is_ready(&url));
    assert_eq!(get_first_height(&devnet, "s0"), 0);
}

#[test]
fn producer_starts_from_a_snapshot_and_fetches_its_history_once_a_peer_has_it() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --standbys 1 --followers 1 --accounts 10 --blocks 700 --transactions-per-block 2");
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.wipe_node("s0");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 701);
    devnet.run_json("snapshot export --devnet net --output state.snapshot");
    devnet.run_json("snapshot import --config net/nodes/f0/config.toml state.snapshot");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
    let first_block = devnet.get_json("p0", "/v1/blocks/1");
    let path = format!(
        "/v1/transactions/{}",
        first_block["transactions"][0]["id"].as_str().unwrap()
    );
    let expected = devnet.get_json("p0", &path);

    // No reachable peer has the first blocks.
    devnet.run_verb("partition p0");
    devnet.run_verb("start s0");
    wait_for_log(&devnet, "s0", "no reachable peer has these");
    devnet.run_verb("kill s0");
    devnet.run_verb("heal");
    devnet.run_verb("start s0");
    wait_until("s0 has the first transaction", || {
        let result = get_json(&devnet.get_url("s0"), &path);
        let is_found = result.is_ok();
        assert!(!is_found || result.is_ok_and(|result| result == expected));
        is_found
    });
    wait_for_log(&devnet, "s0", "the history is complete");
    assert_eq!(get_first_height(&devnet, "s0"), 0);

    // The history rebuilds the state, and supplies an empty node.
    devnet.run_verb("kill p0 s0");
    devnet.wipe_node("f0");
    std::fs::remove_dir_all(devnet.get_path("net/nodes/s0/data/state")).unwrap();
    let address = devnet.load_config("s0").relay.listen_address.to_string();
    devnet.edit_config("f0", |config| config.relay.seeds = vec![address]);
    let stored_height = start_node(&devnet, "s0");
    start_node(&devnet, "f0");
    wait_until("f0 has replayed the chain", || {
        devnet.get_height("f0") >= stored_height
    });
    assert_eq!(devnet.get_json("f0", "/v1/status")["first_height"], 0);
}
