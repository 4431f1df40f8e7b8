//! The procedures of `docs/operations/backup.md`.

use meterchain_types::PROTOCOL_VERSION;

use crate::support::{TestDevnet, get_json, is_ready, wait_until};

#[test]
fn whole_network_recovers_from_backups() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 200");
    let url = devnet.get_url("p0");
    devnet.open_packs("p0", 50);
    let first = devnet.run_json(&format!("blocks export --url {url} --output first.blocks"));
    devnet.run_json(&format!(
        "snapshot export --url {url} --output state.snapshot"
    ));
    let signed = devnet.open_packs("p0", 50);
    let second = devnet.run_json(&format!(
        "blocks export --url {url} --from-height {} --output second.blocks",
        first["to_height"]
    ));
    let backup_height = second["to_height"].as_u64().unwrap();
    let backup_root =
        devnet.get_json("p0", &format!("/v1/blocks/{backup_height}"))["state_root"].take();
    let import_blocks = |node_name: &str, files| {
        let result = devnet.run_json(&format!(
            "blocks import --config net/nodes/{node_name}/config.toml {files}"
        ));
        assert_eq!(result["final_height"], backup_height);
        assert_eq!(result["state_root"], backup_root);
    };

    // One restored producer rejoins. Once p0 is dead, no block is final without its vote.
    devnet.wipe_node("p3");
    import_blocks("p3", "first.blocks second.blocks");
    devnet.run_verb("start p3");
    devnet.wait_for_height("p3", devnet.get_height("p0"));
    // A producer that starts after a quorum misses a turn, which the state records.
    let dump_state = |node_name: &str| {
        let command = format!("state dump --url {}", devnet.get_url(node_name));
        let mut entries = devnet
            .run_command(&command)
            .expect_success()
            .parse_json_lines();
        let prefix = hex::encode([meterchain_types::state_key::MISSED_TURNS_PREFIX]);
        entries.retain(|entry| !entry["key"].as_str().unwrap().starts_with(&prefix));
        entries
    };
    let backup_entries = dump_state("p3");
    devnet.run_verb("kill p0");
    devnet.open_packs("p3", 10);

    for node_name in ["p0", "p1", "p2", "p3", "f0"] {
        devnet.wipe_node(node_name);
    }
    for node_name in ["p0", "p1"] {
        import_blocks(node_name, "second.blocks first.blocks");
    }
    for node_name in ["p2", "p3"] {
        devnet.run_json(&format!(
            "snapshot import --config net/nodes/{node_name}/config.toml state.snapshot"
        ));
        import_blocks(node_name, "second.blocks");
    }
    for node_name in ["p0", "p1", "p2", "p3"] {
        devnet.run_json(&format!(
            "chain resume --config net/nodes/{node_name}/config.toml --height {backup_height}"
        ));
    }
    devnet.run_verb("up --detach");
    devnet.wait_for_height("p0", backup_height + 8);
    for result in devnet.submit_signed("p2", &signed, "?wait=final") {
        assert!(result["receipt"]["height"].as_u64().unwrap() <= backup_height);
    }
    let get_block = |height| devnet.get_json("p0", &format!("/v1/blocks/{height}"));
    assert_eq!(get_block(backup_height)["state_root"], backup_root);
    for height in backup_height + 1..=devnet.get_height("p0") {
        assert_eq!(get_block(height)["transaction_count"], 0);
    }
    assert_eq!(dump_state("p0"), backup_entries);
    devnet.open_packs("f0", 10);
    assert_eq!(
        devnet.run_json("verify --devnet net --timeout 180")["transaction_count"],
        110
    );
}

#[test]
fn incremental_backup_after_a_recovery_has_the_blocks_that_replace_the_saved_ones() {
    let devnet = TestDevnet::start("--producers 1 --followers 0 --accounts 1");
    let export_blocks =
        |options: &str| devnet.run_json(&format!("blocks export --devnet net {options}"));
    devnet.wait_for_height("p0", 8);
    let fork_height = export_blocks("--to-height 2 --output old.blocks")["to_height"].take();
    let next_height = export_blocks("--output abandoned.blocks")["to_height"]
        .as_u64()
        .unwrap()
        + 1;
    let config = "--config net/nodes/p0/config.toml";
    devnet.wipe_node("p0");
    devnet.run_json(&format!("blocks import {config} old.blocks"));
    devnet.run_json(&format!("chain resume {config} --height {fork_height}"));
    devnet.run_verb("up --detach");
    devnet.wait_for_height("p0", next_height);

    let exported = export_blocks(&format!("--from-height {next_height} --output new.blocks"));
    let range =
        format!("--from-height {next_height} --to-height {next_height} --output one.blocks");
    assert_eq!(export_blocks(&range)["from_height"], next_height);
    devnet.wipe_node("p0");
    let imported = devnet.run_json(&format!(
        "blocks import {config} abandoned.blocks new.blocks"
    ));
    assert_eq!(imported["final_height"], exported["to_height"]);
}

#[test]
#[should_panic(expected = "known issue: the backups have a gap")]
fn known_issue_incremental_backup_after_two_recoveries_from_snapshots_leaves_no_gap() {
    let devnet = TestDevnet::start("--producers 1 --followers 0 --accounts 1");
    let recover_from = |file: &str| {
        let config = "--config net/nodes/p0/config.toml";
        devnet.wipe_node("p0");
        let height = devnet.run_json(&format!("snapshot import {config} {file}"))["height"].take();
        devnet.run_json(&format!("chain resume {config} --height {height}"));
        devnet.run_verb("up --detach");
        height.as_u64().unwrap()
    };
    devnet.wait_for_height("p0", 2);
    devnet.run_json("snapshot export --devnet net --output first.snapshot");
    devnet.wait_for_height("p0", devnet.get_height("p0") + 24);
    let saved = devnet.run_json("blocks export --devnet net --output old.blocks");
    let next_height = saved["to_height"].as_u64().unwrap() + 1;
    recover_from("first.snapshot");
    devnet.run_json("snapshot export --devnet net --output second.snapshot");
    let fork_height = recover_from("second.snapshot");
    devnet.wait_for_height("p0", next_height);
    let export = format!(
        "blocks export --devnet net --from-height {next_height} --output new.blocks --json"
    );
    let result = devnet.run_command(&export);
    assert!(
        result.exit_code != Some(0)
            || result.parse_json()["from_height"].as_u64() <= Some(fork_height + 1),
        "known issue: the backups have a gap"
    );
}

#[test]
fn blocks_of_an_unproven_branch_are_served_once_a_peer_has_the_last_one() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1 --protocol-version 2");
    devnet.wait_for_height("p0", 6);
    devnet.run_json("blocks export --devnet net --to-height 2 --output old.blocks");
    let snapshot = devnet.run_json("snapshot export --devnet net --output state.snapshot");
    let [follower, producer] = ["f0", "p0"].map(|name| {
        devnet.wipe_node(name);
        let config = format!("--config net/nodes/{name}/config.toml");
        devnet.run_json(&format!("snapshot import {config} state.snapshot"));
        config
    });
    devnet.run_json(&format!(
        "chain resume {producer} --height {} --last-slot 0",
        snapshot["height"]
    ));
    devnet.run_json(&format!("blocks import {follower} old.blocks"));
    // Release 0.5.0 has recorded no proof for the blocks below a gap.
    std::fs::remove_file(devnet.get_path("net/nodes/f0/data/history/proven-ids")).ok();
    devnet.run_verb("up --detach");
    let url = devnet.get_url("f0");
    let error = get_json(&url, "/v1/blocks/1").unwrap_err();
    assert_eq!(error.code(), Some("history_unavailable"));

    // The operator saves them, and states by an import that they are of the live branch.
    devnet.run_json(&format!(
        "blocks export --url {url} --to-height 2 --output own.blocks"
    ));
    devnet.run_verb("kill p0 f0");
    devnet.run_json(&format!("blocks import {producer} own.blocks"));
    devnet.run_verb("up --detach");
    wait_until("f0 serves the block", || {
        get_json(&url, "/v1/blocks/1").is_ok()
    });
}

#[test]
fn unusable_backups_are_refused_and_change_nothing() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 200");
    devnet.open_packs("p0", 50);
    let exported = devnet.run_json("snapshot export --devnet net --output good.snapshot");
    devnet.wait_for_height("p0", 3);
    devnet.run_json("blocks export --devnet net --output good.blocks");
    devnet.run_json("blocks export --devnet net --from-height 2 --output late.blocks");
    assert_eq!(
        devnet.run_json("snapshot verify --genesis net/genesis.json good.snapshot"),
        exported
    );
    for extension in ["snapshot", "blocks"] {
        let mut bytes = std::fs::read(devnet.get_path(format!("good.{extension}"))).unwrap();
        devnet.write_file(&format!("truncated.{extension}"), &bytes[..bytes.len() - 8]);
        let skip_frame = |start: usize| {
            start + 8 + u64::from_le_bytes(*bytes[start..].first_chunk().unwrap()) as usize
        };
        let offset = match extension {
            // The first state part is an LZ4 block, which ends with literal bytes of a value.
            "snapshot" => skip_frame(skip_frame("meterchain/snapshot/v1\n".len())) - 1,
            _ => {
                6 + bytes
                    .windows(7)
                    .rposition(|text| text == b"player3")
                    .unwrap()
            }
        };
        bytes[offset] ^= 7;
        devnet.write_file(&format!("changed.{extension}"), bytes);
    }

    let import_file = |kind, file| {
        devnet.run_command(&format!(
            "{kind} import --config net/nodes/f0/config.toml {file}"
        ))
    };
    import_file("blocks", "good.blocks").expect_failure("another process");
    devnet.wipe_node("f0");
    for (kind, file, expected_cause) in [
        ("snapshot", "truncated.snapshot", "is truncated"),
        ("snapshot", "changed.snapshot", "invalid snapshot"),
        ("snapshot", "good.blocks", "does not start with"),
        ("blocks", "truncated.blocks", "is truncated"),
        ("blocks", "changed.blocks", "does not verify"),
        ("blocks", "late.blocks", "needs block 1"),
    ] {
        import_file(kind, file).expect_failure(expected_cause);
    }
    import_file("blocks", "good.blocks").expect_success();
    assert!(
        import_file("blocks", "good.blocks")
            .expect_success()
            .stdout
            .contains("imported 0 blocks")
    );
    import_file("snapshot", "good.snapshot").expect_failure("which a snapshot would replace");
    devnet
        .run_command("snapshot verify --genesis net/genesis.json changed.snapshot")
        .expect_failure("invalid snapshot part");
    devnet
        .run_command("snapshot export --devnet net --output good.snapshot")
        .expect_failure("already exists");
}

/// An epoch's first block has the same view on both branches unless the resumption skips views.
fn check_resumed_seeds(protocol_version: u32) {
    let devnet = TestDevnet::start(&format!(
        "--producers 4 --accounts 1 --protocol-version {protocol_version}"
    ));
    devnet.run_json("epoch schedule --set deployment_delay_slots=3 --devnet net");
    wait_until("epoch 1 starts", || {
        devnet.get_json("p0", "/v1/chain")["epoch"] == 1
    });
    let epoch = devnet.get_json("p0", "/v1/epochs/1");
    let first_height = epoch["activation_height"].as_u64().unwrap();
    let list_seeds = || {
        devnet.wait_for_height("p0", first_height + 4);
        Vec::from_iter((first_height..first_height + 4).map(|height| {
            let block = devnet.get_json("p0", &format!("/v1/blocks/{height}"));
            block["seed"].as_str().unwrap().to_owned()
        }))
    };
    let published_seeds = list_seeds();
    let last_height = first_height - 1;
    devnet.run_json(&format!(
        "blocks export --devnet net --to-height {last_height} --output backup.blocks"
    ));

    for node_name in ["p0", "p1", "p2", "p3"] {
        devnet.wipe_node(node_name);
    }
    // The other two producers have empty disks, and follow the nullify votes of these.
    for node_name in ["p0", "p1"] {
        let config = format!("--config net/nodes/{node_name}/config.toml");
        devnet.run_json(&format!("blocks import {config} backup.blocks"));
        devnet.run_json(&format!(
            "chain resume {config} --height {last_height} --last-slot 0"
        ));
    }
    devnet.run_verb("up --detach");
    for seed in list_seeds() {
        assert!(!published_seeds.contains(&seed), "seed {seed} repeats");
    }
}

#[test]
fn resumed_chain_repeats_no_seed() {
    check_resumed_seeds(PROTOCOL_VERSION);
}

#[test]
fn resumed_chain_of_version_2_repeats_no_seed() {
    check_resumed_seeds(2);
}

#[test]
#[should_panic(expected = "known issue: a sole restored producer is not ready")]
fn known_issue_sole_producer_that_is_restored_from_a_snapshot_is_ready_without_its_seeds() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    let url = devnet.get_url("p0");
    devnet.wait_for_height("p0", 3);
    devnet.run_json(&format!(
        "snapshot export --url {url} --output state.snapshot"
    ));
    for node_name in ["f0", "p0"] {
        devnet.wipe_node(node_name);
    }
    let config = "--config net/nodes/p0/config.toml";
    let imported = devnet.run_json(&format!("snapshot import {config} state.snapshot"));
    let height = imported["height"].as_u64().unwrap();
    devnet.run_json(&format!("chain resume {config} --height {height}"));
    let seed = devnet.load_config("f0").relay.listen_address.to_string();
    devnet.edit_config("p0", |config| config.relay.seeds = vec![seed]);
    devnet.run_verb("start p0");
    wait_until("p0 has made 10 blocks", || {
        let status = get_json(&url, "/v1/status");
        status.is_ok_and(|status| status["final_height"].as_u64() >= Some(height + 10))
    });
    assert!(
        is_ready(&url),
        "known issue: a sole restored producer is not ready"
    );
}
