//! A state that is missing, corrupt or ahead of the block log is restored, or stops the node.

use meterchain_archive::ArchiveConfig;

use crate::archive_restore::start_node;
use crate::lost_disks::{copy_files, restore_uneven_copy, wait_for_log};
use crate::support::{TestDevnet, Workspace, get_json, is_ready, wait_until};

#[test]
fn copy_whose_state_is_ahead_of_its_blocks_catches_up() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    restore_uneven_copy(&devnet, "f0", "state");
    devnet.run_verb("start f0");
    wait_for_log(&devnet, "f0", "rebuilding the state from the block log");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
}

#[test]
fn corrupt_page_that_only_a_request_reads_stops_the_node() {
    const ACCOUNT_COUNT: usize = 2_000;
    let options = format!("--producers 1 --followers 1 --accounts {ACCOUNT_COUNT}");
    let devnet = TestDevnet::start(&options);
    // After the restart no page of a player is cached, and no block arrives that could read one.
    devnet.run_verb("kill f0");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 1);
    devnet.run_verb("kill p0");
    let url = devnet.get_url("f0");
    for entry in std::fs::read_dir(devnet.get_path("net/nodes/f0/data/state")).unwrap() {
        let path = entry.unwrap().path();
        if path
            .extension()
            .is_some_and(|extension| extension == "pages")
        {
            std::fs::write(&path, vec![0x5a; path.metadata().unwrap().len() as usize]).unwrap();
        }
    }
    let mut indexes = (0..ACCOUNT_COUNT).step_by(100);
    assert!(
        indexes.any(|index| { get_json(&url, &format!("/v1/accounts/player{index}")).is_err() })
    );
    wait_until("f0 has stopped", || {
        devnet.run_verb("status")[1]["state"] == "crashed"
    });
    wait_for_log(&devnet, "f0", "error: corrupt data");
}

#[test]
fn empty_producer_takes_a_snapshot_if_no_peer_has_the_first_block() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --standbys 2 --accounts 10 --blocks 1000 --transactions-per-block 1");
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.edit_config("p0", |config| {
        config.storage.retention_bytes = Some(100_000)
    });
    devnet.edit_config("s1", |config| config.storage.archive = true);
    devnet.run_verb("start p0");
    wait_until("p0 has pruned", || {
        get_json(&devnet.get_url("p0"), "/v1/status")
            .is_ok_and(|status| status["first_height"].as_u64() > Some(1))
    });
    devnet.run_verb("start s1 s0");
    devnet.wait_for_height("s0", devnet.get_height("p0"));
    assert_eq!(devnet.get_height("s1"), 0);
    wait_until("s0 is ready without the blocks that no peer has", || {
        is_ready(&devnet.get_url("s0"))
    });
}

#[test]
fn unreadable_evidence_or_a_missing_chain_id_stops_the_node() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    for (name, expected) in [
        ("evidence", "Not a directory"),
        ("chain_id", "chain_id is missing"),
    ] {
        devnet.run_verb("kill p0");
        devnet.write_file(&format!("net/nodes/p0/data/{name}"), "");
        let node = devnet.spawn_command("node --config net/nodes/p0/config.toml");
        wait_until("the node fails or becomes ready", || {
            [expected, "the node is ready"]
                .iter()
                .any(|text| node.read_stderr().contains(text))
        });
        assert!(!node.read_stderr().contains("the node is ready"));
        node.wait_for_exit().expect_failure(expected);
    }
}

#[test]
fn pruned_copy_whose_state_is_ahead_of_its_blocks_starts() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    devnet.wipe_node("f0");
    let snapshot = devnet.run_json("snapshot export --devnet net --output state.snapshot");
    devnet.run_json("snapshot import --config net/nodes/f0/config.toml state.snapshot");
    devnet.run_verb("start f0");
    restore_uneven_copy(&devnet, "f0", "state");
    devnet.run_verb("kill p0");
    (devnet.run_command("node --config net/nodes/f0/config.toml"))
        .expect_failure("no seed or archive has supplied block");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", devnet.get_height("p0") + 1);
    let first_height = devnet.get_json("f0", "/v1/status")["first_height"].take();
    assert_eq!(first_height, snapshot["height"]);
    for height in first_height.as_u64().unwrap()..=devnet.get_height("f0") {
        let path = format!("/v1/blocks/{height}");
        devnet.wait_for_height("p0", height);
        assert_eq!(
            devnet.get_json("f0", &path)["id"],
            devnet.get_json("p0", &path)["id"]
        );
    }
}

#[test]
fn damaged_packs_are_repaired_from_a_seed() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --standbys 1 --accounts 10 --blocks 600 --transactions-per-block 1");
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0 s0");
    let get_path =
        |height: u64| devnet.get_path(format!("net/nodes/s0/data/history/{height:012}.pack"));
    wait_until("s0 has packed its blocks", || get_path(384).exists());
    devnet.wait_for_height("s0", 601);
    devnet.run_verb("kill s0");
    let packs = [(0, 0), (128, 2_000)].map(|(height, length)| {
        let bytes = std::fs::read(get_path(height)).unwrap();
        std::fs::write(get_path(height), &bytes[..length]).unwrap();
        (height, bytes)
    });
    devnet.run_verb("start s0");
    for (height, expected) in packs {
        wait_until("s0 has repaired the pack", || {
            std::fs::read(get_path(height)).unwrap() == expected
        });
    }
}

/// Returns a devnet whose stopped follower has written `archive` and prunes, and whose producer runs.
fn create_pruned_follower(block_count: u64, retention_bytes: u64) -> TestDevnet {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --followers 1 --accounts 10 --blocks 1200 --transactions-per-block 1");
    let devnet = TestDevnet::from_workspace(workspace);
    std::fs::create_dir(devnet.get_path("archive")).unwrap();
    devnet.edit_config("f0", |config| {
        config.storage.retention_bytes = Some(retention_bytes);
        config.archive = Some(ArchiveConfig {
            directory: Some(devnet.get_path("archive")),
            ..ArchiveConfig::default()
        });
    });
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1_200);
    // The second import removes the log of the packed blocks.
    for height in [block_count - 1, block_count] {
        import_blocks(&devnet, height);
    }
    devnet
}

fn import_blocks(devnet: &TestDevnet, height: u64) {
    devnet.run_json(&format!(
        "blocks export --devnet net --to-height {height} --output {height}.blocks"
    ));
    devnet.run_json(&format!(
        "blocks import --config net/nodes/f0/config.toml {height}.blocks"
    ));
}

#[test]
fn pruned_copy_gets_the_blocks_of_its_state_from_the_archive() {
    let devnet = create_pruned_follower(1_024, 1);
    let history_path = "net/nodes/f0/data/history";
    copy_files(&devnet, history_path, "backup");
    import_blocks(&devnet, 1_151);
    devnet.run_verb("kill p0");
    std::fs::remove_dir_all(devnet.get_path(history_path)).unwrap();
    copy_files(&devnet, "backup", history_path);
    assert_eq!(start_node(&devnet, "f0"), 1_151);
    wait_for_log(&devnet, "f0", "fetching the blocks in between");
}

#[test]
fn packs_that_a_start_reads_are_repaired_from_the_archive_or_a_seed() {
    let devnet = create_pruned_follower(512, 1_000_000);
    let get_path = |name| devnet.get_path(format!("net/nodes/f0/data/history/{name}"));
    assert!(!get_path("0000000000.log").exists());
    let damage_packs = || {
        std::fs::remove_file(get_path("000000000128.pack")).unwrap();
        std::fs::write(get_path("000000000256.pack"), "damaged").unwrap();
    };
    let expected = devnet.get_json("p0", "/v1/blocks/200");
    let check_start = || {
        assert!(start_node(&devnet, "f0") >= 512);
        assert_eq!(devnet.get_json("f0", "/v1/blocks/200"), expected);
        devnet.run_verb("kill f0");
    };
    devnet.run_verb("kill p0");
    devnet.edit_config("f0", |config| config.relay.seeds.clear());
    damage_packs();
    check_start();

    let seed_address = devnet.load_config("p0").relay.listen_address.to_string();
    devnet.edit_config("f0", |config| {
        (config.archive, config.relay.seeds) = (None, vec![seed_address]);
    });
    damage_packs();
    (devnet.run_command("node --config net/nodes/f0/config.toml"))
        .expect_failure("no seed supplied their blocks");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    check_start();
}
