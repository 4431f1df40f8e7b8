//! Emptied and restored data directories never replace a final block.

use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use commonware_runtime::{Runner, tokio as runtime};
use meterchain_archive::ArchiveConfig;
use meterchain_consensus::{SteadyContext, read_journal_certificates};
use meterchain_platform::Clocks;
use meterchain_storage::{DiskFileSystem, HistoryConfig, HistoryStore};
use meterchain_types::get_block_time_us;
use serde_json::Value;

use crate::archive_restore::start_node;
use crate::support::{TestDevnet, WAIT_TIMEOUT, Workspace, get_json, is_ready, wait_until};

pub fn copy_files(devnet: &TestDevnet, source: &str, destination: &str) {
    let mut command = Command::new("cp");
    command
        .arg("-aT")
        .args([source, destination].map(|path| devnet.get_path(path)));
    assert!(command.status().unwrap().success());
}

pub fn wait_for_log(devnet: &TestDevnet, node_name: &str, text: &str) {
    wait_until(&format!("{node_name} logs {text:?}"), || {
        devnet
            .read_file(&format!("net/nodes/{node_name}/node.log"))
            .contains(text)
    });
}

pub fn remove_chain_lists(devnet: &TestDevnet) {
    for path in [
        "net/nodes/p0/producer.key.chains",
        "net/genesis.json.chains",
    ] {
        std::fs::remove_file(devnet.get_path(path)).unwrap();
    }
}

pub fn get_block_id(devnet: &TestDevnet, node_name: &str, height: u64) -> Value {
    let id = devnet.get_json(node_name, &format!("/v1/blocks/{height}"))["id"].take();
    assert!(id.is_string());
    id
}

#[test]
fn only_producer_of_a_past_epoch_restored_from_a_copy_waits_for_the_current_producers() {
    let devnet = TestDevnet::start("--producers 1 --standbys 3 --accounts 10");
    devnet.run_verb("kill p0");
    copy_files(&devnet, "net/nodes/p0/data", "backup");
    devnet.run_verb("up --detach");
    for name in ["s0", "s1", "s2"] {
        let record = devnet.run_json(&format!(
            "key show net/nodes/{name}/producer.key --producer {name}"
        ));
        devnet.write_file(&format!("{name}.json"), record.to_string());
    }
    devnet.run_json("epoch schedule --devnet net --force --add-producer s0.json --add-producer s1.json --add-producer s2.json");
    wait_until("epoch 1 has a final block", || {
        let height = devnet.get_height("s0");
        devnet.get_json("s0", &format!("/v1/blocks/{height}"))["epoch"] == 1
    });
    let height = devnet.get_height("s0");
    let block_id = get_block_id(&devnet, "s0", height);

    devnet.run_verb("kill p0 s0 s1 s2");
    devnet.wipe_node("p0");
    copy_files(&devnet, "backup", "net/nodes/p0/data");
    devnet.run_verb("start p0");
    wait_for_log(
        &devnet,
        "p0",
        "too few reachable producers have an intact disk",
    );
    devnet.run_verb("start s0 s1 s2");
    devnet.wait_for_height("p0", height + 4);
    assert_eq!(get_block_id(&devnet, "p0", height), block_id);
}

#[test]
fn emptied_producers_halt_at_the_blocks_of_a_follower_until_the_operator_resumes() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 10");
    let producer_names = ["p0", "p1", "p2", "p3"];
    devnet.wait_for_height("f0", 4);
    devnet.run_verb("kill p0 p1 p2 p3");
    producer_names
        .iter()
        .for_each(|name| devnet.wipe_node(name));
    devnet.run_verb("start p0 p1 p2 p3");
    wait_for_log(
        &devnet,
        "p0",
        "too few reachable producers have an intact disk",
    );
    let height = devnet.get_height("f0");
    let block_id = get_block_id(&devnet, "f0", height);
    for name in producer_names {
        wait_until("the producer has the follower's blocks", || {
            get_json(&devnet.get_url(name), "/v1/status")
                .is_ok_and(|status| status["final_height"] == height)
        });
    }

    devnet.run_verb("kill p0 p1 p2 p3");
    for name in producer_names {
        let config = format!("--config net/nodes/{name}/config.toml");
        devnet
            .run_command(&format!("chain create {config}"))
            .expect_failure(&format!("ends at block {height}, expected block 0"));
        devnet.run_json(&format!("chain resume {config} --height {height}"));
    }
    devnet.run_verb("start p0 p1 p2 p3");
    devnet.wait_for_height("f0", height + 4);
    assert_eq!(get_block_id(&devnet, "p0", height), block_id);
}

/// The operator overrides every check and creates the chain again while the follower, which knows better, is stopped.
#[test]
fn conflicting_certificates_stop_a_node_with_evidence_and_across_a_restart() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    devnet.wait_for_height("f0", 4);
    devnet.run_verb("kill p0 f0");
    devnet.wipe_node("p0");
    remove_chain_lists(&devnet);
    devnet.run_json("chain create --config net/nodes/p0/config.toml");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("start f0");
    wait_for_log(&devnet, "f0", "saved the evidence");
    let mut records = std::fs::read_dir(devnet.get_path("net/nodes/f0/data/evidence")).unwrap();
    let record = records.next().unwrap().unwrap();
    assert!(
        record
            .file_name()
            .to_string_lossy()
            .starts_with("conflict-")
    );
    assert!(std::fs::read_dir(record.path()).unwrap().count() > 0);
    assert!(!is_ready(&devnet.get_url("f0")));
    let assert_no_block_is_served = || {
        let error = get_json(&devnet.get_url("f0"), "/v1/blocks/1").unwrap_err();
        assert_eq!(error.code(), Some("not_ready"));
        assert!(devnet.get_height("f0") >= 4);
    };
    assert_no_block_is_served();
    let completion = devnet.run_command("verify --devnet net --to-height 0 --json");
    let report = completion.expect_failure("its admin address").parse_json();
    assert!(report["nodes"][1]["divergent_height"].is_null(), "{report}");

    devnet.run_verb("kill p0 f0");
    devnet.run_verb("start f0");
    wait_for_log(&devnet, "f0", "this node has seen conflicting certificates");
    assert_no_block_is_served();
}

#[test]
fn chain_is_not_created_or_resumed_over_known_final_blocks() {
    let devnet = TestDevnet::start("--producers 2 --accounts 10");
    let run_chain_command =
        |verb| devnet.run_command(&format!("chain {verb} --config net/nodes/p0/config.toml"));
    // A producer whose chain an earlier release created records it at its start.
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("kill p0");
    remove_chain_lists(&devnet);
    devnet.run_verb("up --detach");
    devnet.wait_for_height("p1", 2);
    devnet.wipe_node("p0");
    for verb in ["create", "resume --height 0"] {
        run_chain_command(verb).expect_failure("a seed knows the final block");
    }

    // No node answers, so only the lists of chains show that the chain exists.
    devnet.run_verb("kill p1");
    run_chain_command("create").expect_failure("producer.key.chains");

    // Without those files, the votes of a disk that has lost only its blocks show it.
    remove_chain_lists(&devnet);
    copy_files(
        &devnet,
        "net/nodes/p1/data/consensus",
        "net/nodes/p0/data/consensus",
    );
    run_chain_command("create").expect_failure("has already voted");

    // The command can be repeated until the producer has voted.
    devnet.wipe_node("p0");
    for _ in 0..2 {
        run_chain_command("create").expect_success();
    }
}

/// Leaves the stopped node with a copy of its data, whose `subdirectory` was read some blocks later.
pub fn restore_uneven_copy(devnet: &TestDevnet, node_name: &str, subdirectory: &str) {
    let data_path = format!("net/nodes/{node_name}/data");
    let read_checkpoint = || std::fs::read(devnet.get_path(&data_path).join("state/checkpoint"));
    devnet.wait_for_height(node_name, 2);
    devnet.run_verb(&format!("kill {node_name}"));
    copy_files(devnet, &data_path, "backup");
    devnet.run_verb("up --detach");
    devnet.wait_for_height(node_name, devnet.get_height(node_name) + 4);
    let checkpoint = read_checkpoint().unwrap();
    wait_until("the node writes a checkpoint", || {
        read_checkpoint().unwrap() != checkpoint
    });
    devnet.run_verb(&format!("kill {node_name}"));
    let [source, destination] = [&data_path, "backup"].map(|path| format!("{path}/{subdirectory}"));
    copy_files(devnet, &source, &destination);
    devnet.wipe_node(node_name);
    copy_files(devnet, "backup", &data_path);
}

#[test]
fn chain_resumes_from_a_copy_whose_journal_is_ahead_of_its_blocks() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    restore_uneven_copy(&devnet, "p0", "consensus");
    devnet.run_verb("start p0");
    wait_until("p0 answers", || {
        get_json(&devnet.get_url("p0"), "/v1/status").is_ok()
    });
    devnet.run_verb("kill p0");
    // The journal can finalize a stored block after the API has started, so ask the stopped node.
    let resume = "chain resume --config net/nodes/p0/config.toml --height";
    let refusal = devnet.run_command(&format!("{resume} 0")).stderr;
    let (_, suffix) = refusal.split_once("ends at block ").unwrap();
    let height: u64 = suffix.split_once(',').unwrap().0.parse().unwrap();
    devnet.run_json(&format!("{resume} {height}"));
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", height + 2);
}

#[test]
fn copy_taken_after_chain_resume_or_without_its_stamp_counts_as_lost() {
    for has_stamp in [true, false] {
        let devnet = TestDevnet::start("--producers 1 --accounts 10");
        if has_stamp {
            devnet.wipe_node("p0");
            devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 0");
        } else {
            devnet.run_verb("kill p0");
            std::fs::remove_file(devnet.get_path("net/nodes/p0/data/stamp")).unwrap();
        }
        copy_files(&devnet, "net/nodes/p0/data", "backup");
        devnet.wipe_node("p0");
        copy_files(&devnet, "backup", "net/nodes/p0/data");
        devnet.run_verb("start p0");
        wait_until("p0 answers", || {
            get_json(&devnet.get_url("p0"), "/v1/status").is_ok()
        });
        let log = devnet.read_file("net/nodes/p0/node.log");
        assert!(log.contains("the data directory is a copy"));
    }
}

#[test]
fn chain_resume_keeps_blocks_whose_certificates_are_only_in_the_journal() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let open_history = |path: &str| {
        let files = DiskFileSystem::open(devnet.get_path(path)).unwrap();
        HistoryStore::open(Arc::new(files), HistoryConfig::default()).unwrap()
    };
    devnet.wait_for_height("p0", 6);
    // A certificate reaches the journal's file with the next vote, which need not be for the next
    // block. No block gets a vote a second before its time.
    let min_time_us = Clocks::system().wall.now_us() + 1_000_000;
    wait_until("a vote follows the certificate of block 6", || {
        let block = devnet.get_json("p0", &format!("/v1/blocks/{}", devnet.get_height("p0")));
        get_block_time_us(block["slot"].as_u64().unwrap()).unwrap() > min_time_us
    });
    devnet.run_verb("kill p0");
    copy_files(&devnet, "net/nodes/p0/data/consensus", "journal");
    let journal_path = devnet.get_path("journal");
    let config = runtime::Config::new().with_storage_directory(&journal_path);
    let certificates = runtime::Runner::new(config).start(|context| async {
        let context = SteadyContext::new(context, &journal_path);
        read_journal_certificates(&context, 0).await.unwrap()
    });
    let history_path = "net/nodes/p0/data/history";
    std::fs::rename(devnet.get_path(history_path), devnet.get_path("original")).unwrap();
    let (original, history) = (open_history("original"), open_history(history_path));
    let blocks = (0..=original.get_final_height().unwrap().unwrap())
        .map(|height| original.read_block(height).unwrap().unwrap());
    let blocks = Vec::from_iter(blocks);
    history.append_final(&blocks[..1]).unwrap();
    for block in &blocks[1..] {
        history.store_candidate(&block.block).unwrap();
    }
    drop(history);
    let height = blocks
        .iter()
        .rposition(|block| {
            (certificates.iter()).any(|certificate| certificate.block_id == block.block.id())
        })
        .unwrap();
    assert!(height >= 6, "the journal ends at block {height}");

    let resume = "chain resume --config net/nodes/p0/config.toml --height";
    (devnet.run_command(&format!("{resume} 0")))
        .expect_failure(&format!("ends at block {height},"));
    devnet.run_json(&format!("{resume} {height}"));
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", height as u64 + 1);
    assert_eq!(
        get_block_id(&devnet, "p0", height as u64),
        blocks[height].block.id().to_string()
    );
}

/// Stops both nodes, and resumes the chain from genesis without the follower.
fn abandon_follower(devnet: &TestDevnet) {
    devnet.run_verb("kill p0 f0");
    devnet.wipe_node("p0");
    devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 0");
}

pub fn wait_until_blocks_are_withheld(devnet: &TestDevnet, node_name: &str) {
    wait_until(&format!("{node_name} serves no blocks"), || {
        get_json(&devnet.get_url(node_name), "/v1/blocks")
            .is_err_and(|error| error.code() == Some("not_ready"))
    });
}

#[test]
fn pruned_node_recognizes_a_branch_that_ends_below_its_first_block() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    devnet.wipe_node("f0");
    devnet.wait_for_height("p0", 30);
    devnet.run_json("snapshot export --devnet net --output state.snapshot");
    devnet.run_json("snapshot import --config net/nodes/f0/config.toml state.snapshot");
    abandon_follower(&devnet);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("kill p0");
    devnet.edit_config("p0", |config| config.producer = None);
    devnet.run_verb("start p0 f0");
    wait_until_blocks_are_withheld(&devnet, "f0");
}

#[test]
fn follower_of_an_undone_epoch_withholds_its_blocks_and_stops_no_restarted_producer() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    devnet.run_json("epoch schedule --set deployment_delay_slots=3 --devnet net");
    wait_until("f0 has a block of epoch 1", || {
        devnet.get_json("f0", &format!("/v1/blocks/{}", devnet.get_height("f0")))["epoch"] == 1
    });
    abandon_follower(&devnet);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("start f0");
    wait_until_blocks_are_withheld(&devnet, "f0");

    devnet.run_verb("kill p0");
    let address = devnet.load_config("f0").relay.listen_address.to_string();
    devnet.edit_config("p0", |config| config.relay.seeds = vec![address]);
    let height = start_node(&devnet, "p0");
    devnet.wait_for_height("p0", height + 4);
}

/// Returns once a node that was killed at `kill_time` has only blocks that are over 10 s old.
fn wait_until_blocks_are_old(kill_time: Instant) {
    std::thread::sleep(Duration::from_secs(12).saturating_sub(kill_time.elapsed()));
}

#[test]
fn producer_of_an_undone_epoch_withholds_its_blocks_and_stops_no_other_producer() {
    let devnet = TestDevnet::start("--producers 4 --accounts 10");
    devnet.run_json("epoch schedule --set deployment_delay_slots=3 --devnet net --force");
    wait_until("p3 has a block of epoch 1", || {
        devnet.get_json("p3", &format!("/v1/blocks/{}", devnet.get_height("p3")))["epoch"] == 1
    });
    devnet.run_verb("kill p0 p1 p2 p3");
    for name in ["p0", "p1", "p2"] {
        devnet.wipe_node(name);
        devnet.run_json(&format!(
            "chain resume --config net/nodes/{name}/config.toml --height 0"
        ));
    }
    devnet.run_verb("start p0 p1 p2");
    for name in ["p0", "p1", "p2"] {
        wait_until("the producer is ready", || is_ready(&devnet.get_url(name)));
    }
    devnet.run_verb("skew --offset-ms=-3600000 p3");
    devnet.run_verb("start p3");
    wait_until_blocks_are_withheld(&devnet, "p3");
    wait_for_log(
        &devnet,
        "p3",
        "a recovery has abandoned this node's last blocks",
    );
    devnet.wait_for_height("p0", devnet.get_height("p0") + 8);
}

/// The producer has no seed and no node dials its relay port, so only the mesh could pass on its
/// certificates. Under protocol version 4 they verify on the resumed chain.
#[test]
fn producer_that_never_learns_of_the_recovery_stays_outside_the_mesh() {
    let devnet = TestDevnet::start("--producers 4 --accounts 10 --protocol-version 4");
    devnet.wait_for_height("p3", 8);
    devnet.run_verb("kill p0 p1 p2 p3");
    let address = devnet.load_config("p3").relay.listen_address.to_string();
    devnet.edit_config("p3", |config| config.relay.seeds.clear());
    for name in ["p0", "p1", "p2"] {
        devnet.wipe_node(name);
        devnet.edit_config(name, |config| {
            config.relay.seeds.retain(|seed| *seed != address)
        });
        devnet.run_json(&format!(
            "chain resume --config net/nodes/{name}/config.toml --height 0 --last-slot 0"
        ));
    }
    let abandoned_height = start_node(&devnet, "p3");
    let abandoned_id = get_block_id(&devnet, "p3", 1);
    devnet.run_verb("start p0 p1 p2");
    devnet.wait_for_height("p0", abandoned_height + 4);
    assert_ne!(get_block_id(&devnet, "p0", 1), abandoned_id);
    let status = devnet.get_json("p3", "/v1/status");
    assert_eq!(
        (&status["ready"], &status["has_diverged"]),
        (&false.into(), &false.into())
    );
}

/// A proxy in front of a stopped seed closes each connection, as a node with another network key does.
#[test]
fn producers_resume_after_an_outage_although_their_only_seed_closes_connections() {
    let devnet = TestDevnet::start("--producers 2 --accounts 10");
    for name in ["p0", "p1"] {
        devnet.wait_for_height(name, 2);
    }
    devnet.run_verb("kill p0 p1");
    let kill_time = Instant::now();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(move || listener.incoming().for_each(drop));
    for name in ["p0", "p1"] {
        devnet.edit_config(name, |config| config.relay.seeds = vec![address.clone()]);
    }
    wait_until_blocks_are_old(kill_time);
    let height = start_node(&devnet, "p0").max(start_node(&devnet, "p1"));
    devnet.wait_for_height("p0", height + 4);
}

/// `epoch schedule` counts a new producer only if such probes reach it.
#[test]
fn probe_does_not_reach_a_producer_without_a_shared_network_key() {
    let devnet = TestDevnet::start("--producers 2 --accounts 1");
    let is_reached =
        || devnet.get_json("p1", "/v1/status")["reachable_peers"]["keys"]["p0"].is_string();
    devnet.run_verb("kill p0");
    copy_files(&devnet, "net/network.key", "p0.key");
    devnet.edit_config("p0", |config| {
        config.relay.network_key_file = devnet.get_path("p0.key");
    });
    devnet.run_verb("up --detach");
    wait_until("p1 reaches p0", is_reached);

    devnet.run_json("key generate new.key");
    devnet.write_file("p0.key", devnet.read_file("new.key"));
    wait_until("p1 does not reach p0", || !is_reached());
    let keys = devnet.read_file("net/network.key") + &devnet.read_file("new.key");
    devnet.write_file("p0.key", keys);
    wait_until("p1 reaches p0 with their shared key", is_reached);
}

/// A producer that runs through a recovery would use these connections to pass on abandoned certificates.
#[test]
fn replaced_network_key_excludes_a_running_producer() {
    let devnet = TestDevnet::start("--producers 2 --accounts 10");
    devnet.run_verb("kill p0");
    copy_files(&devnet, "net/network.key", "p0.key");
    devnet.edit_config("p0", |config| {
        config.relay.network_key_file = devnet.get_path("p0.key")
    });
    let height = start_node(&devnet, "p0");
    devnet.wait_for_height("p0", height + 4);
    devnet.run_json("key generate new.key");
    devnet.write_file("p0.key", devnet.read_file("new.key"));
    wait_for_log(&devnet, "p0", "reloaded the network keys");
    // Each block needs the votes of both producers.
    let max_height = devnet.get_height("p0") + 8;
    wait_for_log(&devnet, "p0", "refusing a producer that has proven no key");
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while Instant::now() < deadline {
        assert!(
            devnet.get_height("p0") <= max_height,
            "the mesh admits a producer without the network key"
        );
        std::thread::sleep(Duration::from_millis(100));
    }

    // Any shared key admits it again.
    let keys = devnet.read_file("new.key") + &devnet.read_file("net/network.key");
    devnet.write_file("p0.key", keys);
    devnet.wait_for_height("p0", max_height + 1);
}

#[test]
fn chain_is_not_created_over_archived_blocks() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --accounts 10 --blocks 300 --transactions-per-block 1");
    let devnet = TestDevnet::from_workspace(workspace);
    let archive_directory = devnet.get_path("archive");
    std::fs::create_dir(&archive_directory).unwrap();
    devnet.edit_config("p0", |config| {
        config.archive = Some(ArchiveConfig {
            directory: Some(archive_directory.clone()),
            ..ArchiveConfig::default()
        });
    });
    devnet.run_verb("start p0");
    wait_until("the archive has a pack", || {
        let mut entries = std::fs::read_dir(&archive_directory).unwrap();
        entries.any(|entry| (entry.unwrap().path().join("blocks/000000000000.pack")).exists())
    });
    devnet.run_verb("kill p0");
    devnet.wipe_node("p0");
    (devnet.run_command("chain create --config net/nodes/p0/config.toml"))
        .expect_failure("the archive has the final block");
}

#[test]
fn chain_is_not_created_again_with_another_key_file() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 2);
    devnet.wipe_node("p0");
    devnet.run_json("key generate other.key");
    // No `.chains` file is beside either path.
    let [missing, other] = ["missing.key", "other.key"].map(|name| {
        devnet.edit_config("p0", |config| {
            config.producer.as_mut().unwrap().key_file = devnet.get_path(name);
        });
        devnet.run_command("chain create --config net/nodes/p0/config.toml")
    });
    assert_eq!([missing.exit_code, other.exit_code], [Some(1); 2]);
    missing.expect_failure("missing.key");
    other.expect_failure("is not the key of a producer of the genesis");
}

#[test]
fn chain_is_not_created_again_with_a_copy_of_the_key_or_a_link_to_it() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 2);
    devnet.wipe_node("p0");
    let create_chain = |key_file: &str| {
        devnet.edit_config("p0", |config| {
            config.producer.as_mut().unwrap().key_file = devnet.get_path(key_file);
        });
        devnet.run_command("chain create --config net/nodes/p0/config.toml")
    };
    let key_path = devnet.get_path("net/nodes/p0/producer.key");
    std::fs::copy(&key_path, devnet.get_path("copy.key")).unwrap();
    create_chain("copy.key").expect_failure("genesis.json.chains shows");

    // The directory of the genesis can be read-only.
    std::fs::remove_file(devnet.get_path("net/genesis.json.chains")).unwrap();
    std::os::unix::fs::symlink(&key_path, devnet.get_path("link.key")).unwrap();
    create_chain("link.key").expect_failure("producer.key.chains shows");
}

#[test]
fn verify_names_a_snapshot_of_an_abandoned_branch_as_the_cause() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 2);
    let snapshot = devnet.run_json("snapshot export --devnet net --output old.snapshot");
    let height = snapshot["height"].as_u64().unwrap();
    devnet.wipe_node("p0");
    devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 0");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", height + 1);
    let verify = "verify --devnet net --snapshot old.snapshot";
    (devnet.run_command(verify)).expect_failure("a recovery may have abandoned");
    (devnet.run_command(&format!("{verify} --to-height {height}")))
        .expect_failure(&format!("the snapshot has height {height},"));
}
