//! Restores from an archive, and of its writer.

use std::io::Write;
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use meterchain_archive::ArchiveConfig;
use meterchain_storage::frame_file::{FrameFormat, FrameReader, FrameWriter};
use meterchain_types::{FinalBlock, decode, encode, get_block_time_us};
use rustix::process::Signal;

use crate::intercepted_requests::{Reply, run_intercepted};
use crate::support::{Process, TestDevnet, Workspace, get_json, wait_until};

const PRODUCER: &str = "--config net/nodes/p0/config.toml";
const WRITER: &str = "--config net/nodes/f0/config.toml";
const READER: &str = "--config net/nodes/f1/config.toml";
/// The last block in the archive of [`create_devnet`].
const ARCHIVED_HEIGHT: u64 = 383;

/// Starts a producer at height 500, and fills the archive through the writer `f0`, which is then
/// emptied. `f1` only reads the archive. `10.blocks` ends about 15 minutes ago.
fn create_devnet() -> TestDevnet {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --followers 2 --accounts 20 --worker-threads 2 \
         --blocks 500 --slots-per-block 4 --transactions-per-block 1",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    std::fs::create_dir(devnet.get_path("archive")).unwrap();
    for name in ["f0", "f1"] {
        devnet.edit_config(name, |config| {
            config.storage.snapshot_sync_min_height = Some(100);
            config.archive = Some(ArchiveConfig {
                directory: Some(devnet.get_path("archive")),
                read_only: name == "f1",
                ..ArchiveConfig::default()
            });
        });
    }
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 501);
    for height in [10, 400] {
        devnet.run_json(&format!(
            "blocks export --devnet net --to-height {height} --output {height}.blocks"
        ));
    }
    devnet.run_json(&format!("blocks import {WRITER} 400.blocks"));
    devnet.wipe_node("f0");
    devnet
}

fn get_pack_path(devnet: &TestDevnet, height: u64) -> PathBuf {
    let mut entries = std::fs::read_dir(devnet.get_path("archive")).unwrap();
    (entries.next().unwrap().unwrap().path()).join(format!("blocks/{height:012}.pack"))
}

/// Starts a node, and returns its height once its API answers.
pub fn start_node(devnet: &TestDevnet, name: &str) -> u64 {
    start_node_in_incarnation(devnet, name, 0)
}

/// Also waits until the node has learned of the recovery `incarnation`, for which it restarts.
fn start_node_in_incarnation(devnet: &TestDevnet, name: &str, incarnation: u64) -> u64 {
    devnet.run_verb(&format!("start {name}"));
    let mut status = None;
    wait_until("the node's API answers", || {
        status = get_json(&devnet.get_url(name), "/v1/status").ok();
        (status.as_ref()).is_some_and(|status| status["incarnation"].as_u64() >= Some(incarnation))
    });
    status.unwrap()["final_height"].as_u64().unwrap()
}

#[test]
fn a_restored_writer_leaves_no_gap_in_the_archive() {
    let devnet = create_devnet();
    devnet.run_json("snapshot export --devnet net --output latest.snapshot");
    (devnet.run_command(&format!("snapshot import {WRITER} latest.snapshot")))
        .expect_failure("would leave a gap");

    let [present, absent] = ["archive", "unmounted"].map(|name| devnet.get_path(name));
    std::fs::rename(&present, &absent).unwrap();
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 501);
    std::fs::rename(&absent, &present).unwrap();
    wait_until("the next pack is archived", || {
        get_pack_path(&devnet, ARCHIVED_HEIGHT + 1).exists()
    });
    let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
    assert!(result["imported_count"].as_u64() >= Some(511), "{result}");
}

/// Replaces the producer's history with a snapshot of the block at `height`, and resumes the chain.
fn restore_producer_from_snapshot(devnet: &TestDevnet, height: u64) {
    let height = import_snapshot_into_producer(devnet, height);
    devnet.run_json(&format!("chain resume {PRODUCER} --height {height}"));
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
}

/// Stops the producer, and returns the height of its snapshot.
fn import_snapshot_into_producer(devnet: &TestDevnet, height: u64) -> u64 {
    let export = format!("blocks export --devnet net --to-height {height} --output prefix.blocks");
    let height = devnet.run_json(&export)["to_height"].take();
    devnet.wipe_node("p0");
    devnet.run_json(&format!("blocks import {READER} prefix.blocks"));
    start_node(devnet, "f1");
    devnet.run_json("snapshot export --devnet net --output prefix.snapshot");
    devnet.wipe_node("f1");
    devnet.run_json(&format!("snapshot import {PRODUCER} prefix.snapshot"));
    height.as_u64().unwrap()
}

#[test]
fn an_empty_writer_imports_the_archive_after_an_outage_at_its_start() {
    import_after_an_outage(create_devnet(), 0);
}

#[test]
fn a_running_writer_whose_peers_lack_its_next_block_imports_the_archive() {
    let devnet = create_devnet();
    let height =
        devnet.run_json(&format!("blocks import {WRITER} 10.blocks"))["final_height"].take();
    import_after_an_outage(devnet, height.as_u64().unwrap());
}

/// Starts the writer at `height` while only the absent archive has its next block.
fn import_after_an_outage(devnet: TestDevnet, height: u64) {
    restore_producer_from_snapshot(&devnet, ARCHIVED_HEIGHT);
    let [present, absent] = ["archive", "unmounted"].map(|name| devnet.get_path(name));
    std::fs::rename(&present, &absent).unwrap();
    assert_eq!(start_node_in_incarnation(&devnet, "f0", 1), height);
    std::fs::rename(&absent, &present).unwrap();
    devnet.wait_for_height("f0", ARCHIVED_HEIGHT + 1);
    let log = devnet.read_file("net/nodes/f0/node.log");
    assert!(log.contains("caught up with the archive"), "{log}");
}

/// Runs a copy of the binary as a writer that needs the archive, which is moved to `unmounted`.
fn start_waiting_writer() -> (TestDevnet, Process) {
    let devnet = create_devnet();
    restore_producer_from_snapshot(&devnet, ARCHIVED_HEIGHT);
    std::fs::rename(devnet.get_path("archive"), devnet.get_path("unmounted")).unwrap();
    let program = devnet.get_path("meterchain");
    std::fs::copy(env!("CARGO_BIN_EXE_meterchain"), &program).unwrap();
    let writer = Workspace::spawn_process(
        Command::new(program)
            .args(["node", "--config"])
            .arg(devnet.get_path("net/nodes/f0/config.toml")),
        "",
    );
    wait_until("the writer waits for its archive", || {
        (writer.read_stderr()).contains("taking no snapshot from a peer")
    });
    (devnet, writer)
}

#[test]
fn a_writer_restarts_after_its_binary_was_replaced() {
    let (devnet, writer) = start_waiting_writer();
    let program = devnet.get_path("meterchain");
    std::fs::remove_file(&program).unwrap();
    std::os::unix::fs::symlink(env!("CARGO_BIN_EXE_meterchain"), program).unwrap();
    std::fs::rename(devnet.get_path("unmounted"), devnet.get_path("archive")).unwrap();
    wait_until("the writer imports the archive", || {
        let log = writer.read_stderr();
        assert!(!log.contains("cannot restart"), "{log}");
        log.contains("caught up with the archive")
    });
}

#[test]
fn a_writer_does_not_restart_after_sigterm() {
    let (devnet, writer) = start_waiting_writer();
    // An unfinished request makes the drain last until its timeout.
    let mut connection = TcpStream::connect(devnet.load_config("f0").api_address).unwrap();
    let request = "POST /v1/transactions HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n";
    connection.write_all(request.as_bytes()).unwrap();
    assert_eq!(devnet.get_height("f0"), 0);
    // The writer's next search for a snapshot becomes due during the pause.
    writer.send_signal(Signal::STOP);
    std::thread::sleep(std::time::Duration::from_secs(3));
    std::fs::rename(devnet.get_path("unmounted"), devnet.get_path("archive")).unwrap();
    writer.send_signal(Signal::TERM);
    writer.send_signal(Signal::CONT);
    wait_until("the writer exits", || {
        let log = writer.read_stderr();
        assert!(!log.contains("restarting: archive"), "{log}");
        writer.has_exited()
    });
    writer.wait_for_exit().expect_success();
}

#[test]
fn an_empty_writer_skips_blocks_only_if_the_operator_allows_it() {
    skip_missing_packs(300, &[0, 256], 0);
}

#[test]
fn a_gap_within_the_archive_does_not_make_a_writer_restart() {
    skip_missing_packs(ARCHIVED_HEIGHT, &[128], 127);
}

/// Starts the writer while its peer's history starts at `first_height`. The archive's first gap follows
/// `reachable_height`.
fn skip_missing_packs(first_height: u64, pack_heights: &[u64], reachable_height: u64) {
    let devnet = create_devnet();
    restore_producer_from_snapshot(&devnet, first_height);
    for &height in pack_heights {
        std::fs::remove_file(get_pack_path(&devnet, height)).unwrap();
    }
    start_node_in_incarnation(&devnet, "f0", 1);
    wait_until("the writer names the remedy", || {
        assert_eq!(devnet.get_height("f0"), reachable_height);
        (devnet.read_file("net/nodes/f0/node.log"))
            .contains("directory away and set archive.read_only")
    });
    devnet.run_verb("kill f0");
    devnet.edit_config("f0", |config| {
        config.archive.as_mut().unwrap().read_only = true
    });
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 301);
}

#[test]
fn an_import_that_ends_before_the_archive_does_fails() {
    let devnet = create_devnet();
    let import = format!("blocks import {READER} --from-archive");
    for (height, expected_cause) in [
        (128, "the import ended at height 127"),
        (0, "the import ended at height 0"),
        (256, "the archive has no blocks"),
    ] {
        std::fs::remove_file(get_pack_path(&devnet, height)).unwrap();
        devnet.run_command(&import).expect_failure(expected_cause);
        devnet.wipe_node("f1");
    }
}

#[test]
fn a_node_whose_seeds_do_not_answer_imports_nothing() {
    let devnet = create_devnet();
    devnet.run_verb("kill p0");
    assert_eq!(start_node(&devnet, "f1"), 0);
}

#[test]
fn a_restarted_writer_imports_the_blocks_that_its_peers_can_have_pruned() {
    let devnet = create_devnet();
    devnet.run_json(&format!("blocks import {WRITER} 10.blocks"));
    assert!(start_node(&devnet, "f0") >= ARCHIVED_HEIGHT);
    let log = devnet.read_file("net/nodes/f0/node.log");
    assert!(log.contains("caught up with the archive"), "{log}");
}

#[test]
fn a_snapshot_import_can_be_repeated_after_its_commit_point() {
    let devnet = create_devnet();
    let expected = devnet.run_json("snapshot export --devnet net --output latest.snapshot");
    for _ in 0..2 {
        let result = devnet.run_json(&format!("snapshot import {READER} latest.snapshot"));
        assert_eq!(result, expected);
    }
    assert!(Some(start_node(&devnet, "f1")) >= expected["height"].as_u64());
}

#[test]
fn a_backup_of_a_node_that_is_not_ready_is_marked_as_stale() {
    let devnet = create_devnet();
    devnet.run_verb("kill p0");
    devnet.run_json(&format!("blocks import {READER} 400.blocks"));
    start_node(&devnet, "f1");
    for command in [
        "snapshot export --output stale.snapshot",
        "blocks export --output stale.blocks",
        "state dump",
    ] {
        let output = devnet.run_command(&format!("{command} --devnet net --json"));
        assert!(
            output.stderr.contains("the result is stale"),
            "{}",
            output.stderr
        );
        assert_eq!(output.expect_success().parse_json()["stale"], true);
    }
}

#[test]
fn a_node_passes_on_a_snapshot_while_the_chain_is_halted() {
    let devnet = create_devnet();
    devnet.run_json("snapshot export --devnet net --output original.snapshot");
    devnet.run_verb("kill p0");
    devnet.run_json(&format!("snapshot import {READER} original.snapshot"));
    start_node(&devnet, "f1");
    devnet.run_json("snapshot export --devnet net --output copy.snapshot");
    let read_file = |name| std::fs::read(devnet.get_path(name)).unwrap();
    assert!(read_file("copy.snapshot") == read_file("original.snapshot"));
}

#[test]
fn the_archive_is_imported_although_no_seed_stores_its_blocks() {
    let devnet = create_devnet();
    restore_producer_from_snapshot(&devnet, ARCHIVED_HEIGHT + 50);
    let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
    assert_eq!(result["imported_count"], ARCHIVED_HEIGHT);
}

#[test]
fn chain_commands_protect_the_archived_blocks_and_name_what_they_abandon() {
    let devnet = create_devnet();
    devnet.wipe_node("p0");
    devnet.edit_config("p0", |config| {
        config.archive = devnet.load_config("f0").archive
    });
    (devnet.run_command(&format!("chain create {PRODUCER}")))
        .expect_failure("the archive has the final block 383");

    let output = devnet.run_command(&format!("chain resume {PRODUCER} --height 0"));
    let undo = "blocks import --from-archive --incarnation 0";
    assert!(output.stdout.contains(undo), "{}", output.stdout);
    devnet.wipe_node("p0");
    devnet.run_json(&format!("{undo} {PRODUCER}"));
    let result = devnet.run_json(&format!(
        "chain resume {PRODUCER} --height {ARCHIVED_HEIGHT}"
    ));
    assert_eq!(
        [&result["abandoned_block_count"], &result["incarnation"]],
        [0, 2]
    );
    let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
    assert_eq!(result["final_height"], ARCHIVED_HEIGHT);
}

#[test]
fn a_snapshot_export_repeats_a_failed_part_and_refuses_an_invalid_one() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let export_snapshot = |first_reply| {
        let mut first_reply = Some(first_reply);
        run_intercepted(&devnet, "snapshot export --output state.snapshot", |path| {
            (first_reply.take_if(|_| path.ends_with("/parts/0")))
                .unwrap_or_else(|| Reply::Forward(devnet.get_url("p0")))
        })
    };
    export_snapshot(Reply::Json("damaged".into())).expect_failure("invalid snapshot part 0");
    export_snapshot(Reply::Status(502)).expect_success();
    devnet.run_json("snapshot verify --genesis net/genesis.json state.snapshot");
}

#[test]
fn an_empty_writer_without_a_running_seed_reaches_the_blocks_of_a_pruned_follower() {
    let devnet = create_devnet();
    import_snapshot_into_producer(&devnet, 300);
    devnet.run_json(&format!("blocks import {PRODUCER} 400.blocks"));
    // The survivor follows the chain, and dials the writer.
    let writer_address = devnet.load_config("f0").relay.listen_address.to_string();
    devnet.edit_config("p0", |config| config.producer = None);
    for name in ["p0", "f0"] {
        devnet.edit_config(name, |config| {
            config.relay.seeds = vec![writer_address.clone()]
        });
    }
    let height = start_node(&devnet, "p0");
    devnet.run_verb("start f0");
    wait_until("the writer has the survivor's blocks", || {
        get_json(&devnet.get_url("f0"), "/v1/status")
            .is_ok_and(|status| status["final_height"] == height)
    });
}

#[test]
fn an_import_succeeds_if_the_last_archived_block_has_no_certificate() {
    let devnet = create_devnet();
    let source = std::fs::File::open(devnet.get_path("400.blocks")).unwrap();
    let frames = FrameReader::new(Arc::new(source), FrameFormat::Blocks).unwrap();
    let destination = std::fs::File::create(devnet.get_path("changed.blocks")).unwrap();
    let mut writer = FrameWriter::new(Arc::new(destination), FrameFormat::Blocks).unwrap();
    for index in 0..frames.frame_count() {
        let mut block: FinalBlock = decode(&frames.read_frame(index).unwrap()).unwrap();
        block
            .certificate
            .take_if(|_| block.block.header.height == ARCHIVED_HEIGHT);
        writer.append_frame(&encode(&block)).unwrap();
    }
    writer.finish().unwrap();
    std::fs::remove_file(get_pack_path(&devnet, 256)).unwrap();
    devnet.run_json(&format!("blocks import {WRITER} changed.blocks"));
    let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
    assert_eq!(result["final_height"], ARCHIVED_HEIGHT - 1);
}

#[test]
fn a_writer_whose_last_block_is_ahead_of_its_clock_imports_the_archive() {
    let devnet = create_devnet();
    let read_slot = || {
        devnet.get_json("p0", "/v1/status")["final_slot"]
            .as_u64()
            .unwrap()
    };
    let skewed_slot = read_slot() + 7_200;
    devnet.run_verb("skew --offset-ms=3600000 p0");
    wait_until("block time is ahead", || read_slot() >= skewed_slot);
    let writer_height = devnet.get_height("p0");
    let archived_height = (writer_height + 2) | 127;
    devnet.wait_for_height("p0", archived_height);
    for height in [archived_height, writer_height] {
        devnet.run_json(&format!(
            "blocks export --devnet net --to-height {height} --output {height}.blocks"
        ));
        devnet.run_json(&format!("blocks import {WRITER} {height}.blocks"));
        if height == archived_height {
            devnet.wipe_node("f0");
        }
    }
    restore_producer_from_snapshot(&devnet, archived_height);
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", archived_height + 1);
}

/// Resumes the chain from a snapshot that is newer than the archive, and returns its height once the
/// archive has that snapshot and its block.
fn recover_from_snapshot() -> (TestDevnet, u64) {
    let devnet = create_devnet();
    let height = import_snapshot_into_producer(&devnet, 495);
    let set_read_only = |read_only| {
        devnet.edit_config("f0", |config| {
            config.archive.as_mut().unwrap().read_only = read_only
        });
    };
    set_read_only(true);
    devnet.run_json(&format!("snapshot import {WRITER} prefix.snapshot"));
    set_read_only(false);
    for config in [WRITER, PRODUCER] {
        devnet.run_json(&format!("chain resume {config} --height {height}"));
    }
    start_node(&devnet, "f0");
    let snapshot_path =
        get_pack_path(&devnet, 0).with_file_name(format!("../snapshots/{height:012}"));
    wait_until("a snapshot follows the gap", || snapshot_path.exists());
    devnet.run_verb("start p0");
    let directory = get_pack_path(&devnet, 0).with_file_name("../incarnations");
    let pack_name = format!("blocks/{:012}.pack", ARCHIVED_HEIGHT + 1);
    wait_until("its block is archived", || {
        let mut entries = std::fs::read_dir(&directory).unwrap();
        entries.any(|entry| entry.unwrap().path().join(&pack_name).exists())
    });
    (devnet, height)
}

#[test]
fn a_storage_failure_during_the_installation_of_a_snapshot_ends_the_import() {
    let (devnet, height) = recover_from_snapshot();
    let import = format!("blocks import {READER} --from-archive");
    let path = devnet.get_path("net/nodes/f1/data/history/ancestors");
    std::fs::create_dir_all(&path).unwrap();
    (devnet.run_command(&import)).expect_failure("error: storage failure");
    std::fs::remove_dir(&path).unwrap();
    assert_eq!(devnet.run_json(&import)["snapshot_height"], height);
}

#[test]
fn a_recovery_from_a_snapshot_records_its_gap_and_archives_a_snapshot() {
    let (devnet, height) = recover_from_snapshot();
    devnet.wipe_node("f0");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 512);

    let url = devnet.get_url("f0");
    wait_until("the writer has linked the older packs", || {
        get_json(&url, "/v1/blocks/5").is_ok()
    });
    let totals_path = format!("/v1/accounts/player0/totals?cursor={height}-0");
    for path in ["/v1/blocks/400", &totals_path] {
        let Err(meterchain_client::ClientError::Api { error, .. }) = get_json(&url, path) else {
            panic!("expected an error for {path}");
        };
        assert_eq!(error.code, "history_unavailable");
        assert_eq!(error.details.get("first_height"), Some(&height.into()));
    }
    let page = devnet.get_json("f0", "/v1/blocks?limit=1000");
    assert_eq!(page["blocks"][0]["height"], height);
    let history = devnet.run_json(&format!("account history player0 --url {url} --limit 1000"));
    assert_eq!(history["first_height"], height);
}

#[test]
fn lost_blocks_fail_no_range_beside_them_and_no_verification_from_the_snapshot() {
    let (devnet, height) = recover_from_snapshot();
    let url = devnet.get_url("f0");
    devnet.wait_for_height("f0", 512);
    wait_until("the writer has linked the older packs", || {
        get_json(&url, "/v1/blocks/5").is_ok()
    });
    let get_time_us = |height: u64, slot_offset: u64| {
        let block = devnet.get_json("f0", &format!("/v1/blocks/{height}"));
        get_block_time_us(block["slot"].as_u64().unwrap() + slot_offset).unwrap()
    };
    let format_time = |time_us: u64| jiff::Timestamp::from_microsecond(time_us as i64).unwrap();
    for (first, last) in [(370, 375), (380, ARCHIVED_HEIGHT), (height, height + 2)] {
        let (from_time_us, to_time_us) = (get_time_us(first, 0), get_time_us(last, 1));
        let (from, to) = (format_time(from_time_us), format_time(to_time_us));
        let export = format!("export receipts --url {url} --output");
        devnet.run_json(&format!(
            "{export} time-{first}.csv --from {from} --to {to}"
        ));
        devnet.run_json(&format!(
            "{export} height-{first}.csv --from-height {first} --to-height {last}"
        ));
        let text = devnet.read_file(&format!("time-{first}.csv"));
        assert_eq!(text, devnet.read_file(&format!("height-{first}.csv")));
        let cells = text.lines().last().unwrap().split(',');
        let row = Vec::from_iter(cells.map(|cell| cell.trim_matches('"')));
        let page = devnet.get_json(
            "f0",
            &format!(
                "/v1/accounts/{}/history?from_time_us={from_time_us}&to_time_us={to_time_us}",
                row[3]
            ),
        );
        assert_eq!(page["transactions"][0]["id"], row[2], "{page}");
    }

    let verify = format!("verify --url {url} --genesis net/genesis.json");
    devnet.run_command(&verify).expect_failure("--snapshot");
    let report = devnet.run_json(&format!("{verify} --snapshot prefix.snapshot"));
    assert_eq!(report["from_height"], height + 1);
    assert_eq!(report["nodes"][0]["verdict"], "match");
}

#[test]
fn a_node_that_keeps_every_block_imports_past_lost_blocks() {
    let (devnet, height) = recover_from_snapshot();
    devnet.edit_config("f1", |config| config.storage.archive = true);
    let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
    assert_eq!(result["snapshot_height"], height);
    let final_height = result["final_height"].as_u64().unwrap();
    assert_eq!(
        result["imported_count"],
        ARCHIVED_HEIGHT + final_height - height
    );
}

/// Returns the paths in the directory `name` of the chain's archive, in ascending order.
fn list_archive_paths(devnet: &TestDevnet, name: &str) -> Vec<PathBuf> {
    let directory = get_pack_path(devnet, 0).with_file_name(format!("../{name}"));
    let entries = std::fs::read_dir(directory).into_iter().flatten().flatten();
    let entries = entries.filter(|entry| !entry.file_name().to_string_lossy().starts_with('.'));
    let mut paths = Vec::from_iter(entries.map(|entry| entry.path()));
    paths.sort();
    paths
}

#[test]
fn a_snapshot_above_the_last_pack_is_imported_or_named() {
    let devnet = create_devnet();
    devnet.edit_config("f0", |config| {
        config.archive.as_mut().unwrap().snapshot_interval_blocks = 1.try_into().ok()
    });
    devnet.run_verb("start f0");
    let find_snapshot_height = || -> Option<u64> {
        let path = list_archive_paths(&devnet, "snapshots").pop()?;
        path.file_name()?.to_str()?.parse().ok()
    };
    wait_until("a later snapshot is archived", || {
        find_snapshot_height() > Some(500)
    });
    devnet.wipe_node("f0");
    for path in &list_archive_paths(&devnet, "blocks")[3..] {
        std::fs::remove_file(path).unwrap();
    }
    let height = find_snapshot_height().unwrap();
    let import_writer = format!("blocks import {WRITER} --from-archive");
    assert_eq!(
        devnet.run_json(&import_writer)["final_height"],
        ARCHIVED_HEIGHT
    );

    devnet.run_verb("kill p0");
    (devnet.run_command(&import_writer)).expect_failure(&format!("snapshot at height {height}"));
    for (keeps_all_blocks, read_only, block_count) in [
        (false, true, 0),
        (true, true, ARCHIVED_HEIGHT),
        (true, false, ARCHIVED_HEIGHT),
    ] {
        devnet.edit_config("f1", |config| {
            config.storage.archive = keeps_all_blocks;
            config.archive.as_mut().unwrap().read_only = read_only;
        });
        let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
        assert_eq!(
            [&result["final_height"], &result["imported_count"]],
            [height, block_count]
        );
        devnet.wipe_node("f1");
    }
    let result = devnet.run_json(&format!("chain resume {WRITER} --height {ARCHIVED_HEIGHT}"));
    assert_eq!(result["abandoned_block_count"], height - ARCHIVED_HEIGHT);
}

#[test]
fn a_damaged_snapshot_above_the_last_pack_gives_way_to_an_earlier_one() {
    let devnet = create_devnet();
    devnet.edit_config("f0", |config| {
        config.archive.as_mut().unwrap().snapshot_interval_blocks = 1.try_into().ok()
    });
    devnet.run_verb("start f0");
    let list_heights = || {
        let paths = list_archive_paths(&devnet, "snapshots").into_iter();
        let heights = paths.filter_map(|path| path.file_name()?.to_str()?.parse::<u64>().ok());
        Vec::from_iter(heights.filter(|height| *height > ARCHIVED_HEIGHT))
    };
    wait_until("three snapshots are archived", || list_heights().len() >= 3);
    devnet.wipe_node("f0");
    devnet.run_verb("kill p0");
    for path in &list_archive_paths(&devnet, "blocks")[3..] {
        std::fs::remove_file(path).unwrap();
    }
    let import_archive = || {
        let result = devnet.run_json(&format!("blocks import {READER} --from-archive"));
        devnet.wipe_node("f1");
        result["final_height"].as_u64().unwrap()
    };
    let find_part = |height: u64| {
        list_archive_paths(&devnet, &format!("snapshot-parts/{height:012}")).remove(0)
    };
    let mut heights = list_heights();
    std::fs::remove_file(find_part(heights.pop().unwrap())).unwrap();
    assert_eq!(Some(&import_archive()), heights.last());
    for height in heights {
        std::fs::write(find_part(height), "damaged").unwrap();
    }
    assert_eq!(import_archive(), ARCHIVED_HEIGHT);
}

#[test]
fn a_recovery_names_only_the_missing_blocks_as_lost() {
    let devnet = create_devnet();
    let height = import_snapshot_into_producer(&devnet, 495);
    let set_read_only = |read_only| {
        devnet.edit_config("f0", |config| {
            config.storage.archive = true;
            config.archive.as_mut().unwrap().read_only = read_only
        });
    };
    set_read_only(true);
    devnet.run_json(&format!("snapshot import {WRITER} prefix.snapshot"));
    devnet.run_json(&format!("blocks import {WRITER} 400.blocks"));
    set_read_only(false);
    let resume = devnet.run_command(&format!("chain resume {WRITER} --height {height}"));
    let warnings = resume.expect_success().stderr;
    let expected = format!(
        "neither this node nor the archive has the blocks 401 to {}",
        height - 1
    );
    assert!(warnings.contains(&expected), "{warnings}");
    assert!(
        warnings.contains("this node has the blocks 384 to 400"),
        "{warnings}"
    );
}

/// Makes the producer a writer, and returns the command that resumes the chain below the archive's end.
fn restore_writing_producer(devnet: &TestDevnet) -> String {
    devnet.wipe_node("p0");
    devnet.edit_config("p0", |config| {
        config.archive = devnet.load_config("f0").archive
    });
    let result = devnet.run_json(&format!("blocks import {PRODUCER} 252.blocks"));
    format!(
        "chain resume {PRODUCER} --height {} --recovery first.recovery",
        result["final_height"]
    )
}

/// Returns the directory of incarnation 1 once it has a pack.
fn archive_resumed_chain() -> (TestDevnet, PathBuf) {
    let devnet = create_devnet();
    devnet.run_json("blocks export --devnet net --to-height 252 --output 252.blocks");
    devnet.run_json(&restore_writing_producer(&devnet));
    devnet.run_verb("start p0");
    let find_directory = || list_archive_paths(&devnet, "incarnations").pop();
    wait_until("incarnation 1 has a pack and its lineage", || {
        let names = ["blocks/000000000128.pack", "lineage"];
        find_directory().is_some_and(|path| names.iter().all(|name| path.join(name).exists()))
    });
    let directory = find_directory().unwrap();
    (devnet, directory)
}

#[test]
fn a_damaged_or_missing_lineage_never_selects_the_abandoned_branch() {
    let (devnet, directory) = archive_resumed_chain();
    let path = list_archive_paths(&devnet, "lineages").remove(0);
    let expected = std::fs::read(&path).unwrap();
    std::fs::write(&path, "damaged").unwrap();
    wait_until("the writer repairs the lineage", || {
        std::fs::read(&path).unwrap() == expected
    });
    devnet.run_verb("kill p0");
    let import = format!("blocks import {READER} --from-archive");
    let expected_result = devnet.run_json(&import);

    std::fs::remove_file(&path).unwrap();
    devnet.wipe_node("f1");
    assert_eq!(devnet.run_json(&import), expected_result);
    std::fs::remove_file(directory.join("lineage")).unwrap();
    devnet.wipe_node("f1");
    (devnet.run_command(&import)).expect_failure("is invalid or missing");
    std::fs::copy(devnet.get_path("first.recovery"), path).unwrap();
    assert_eq!(devnet.run_json(&import), expected_result);
}

#[test]
fn an_incarnation_that_the_archive_shows_as_started_is_not_resumed_again() {
    let (devnet, directory) = archive_resumed_chain();
    let (copy_path, moved_path) = (directory.join("lineage"), devnet.get_path("moved"));
    let resume = restore_writing_producer(&devnet);
    let config = devnet.load_config("p0");
    for path in [config.genesis_file, config.producer.unwrap().key_file] {
        std::fs::write(path.with_added_extension("chains"), "").unwrap();
    }
    (devnet.run_command(&resume)).expect_failure("the archive shows that incarnation 1 has run");
    // Release 0.5.0 wrote no copy of the lineage, and a short run writes no pack.
    std::fs::rename(&copy_path, &moved_path).unwrap();
    (devnet.run_command(&resume)).expect_failure("the archive shows that incarnation 1 has run");
    std::fs::rename(&moved_path, &copy_path).unwrap();
    std::fs::remove_dir_all(directory.join("blocks")).unwrap();
    (devnet.run_command(&resume)).expect_failure("the archive shows that incarnation 1 has run");
}

#[test]
fn a_producer_that_keeps_every_block_imports_what_its_seeds_have_pruned() {
    let devnet = create_devnet();
    import_snapshot_into_producer(&devnet, 450);
    devnet.wipe_node("p0");
    let seed_config = devnet.load_config("f1");
    devnet.edit_config("p0", |config| {
        (config.archive, config.storage.archive) = (seed_config.archive, true);
        config.relay.seeds = vec![seed_config.relay.listen_address.to_string()];
    });
    devnet.edit_config("f1", |config| config.archive = None);
    devnet.run_json(&format!("snapshot import {READER} prefix.snapshot"));
    start_node(&devnet, "f1");
    assert_eq!(start_node(&devnet, "p0"), ARCHIVED_HEIGHT);
}
