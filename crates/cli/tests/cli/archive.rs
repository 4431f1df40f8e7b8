//! The procedures of `docs/operations/archive.md`, with a directory and with a real S3 server.

use meterchain_archive::ArchiveConfig;
use meterchain_client::{ClientError, NodeClient};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::s3_server::{CREDENTIALS, S3Server};
use crate::support::{RUNTIME, TestDevnet, Workspace, get_json, wait_until};

/// Shortly before the end of a pack, which the tests wait for.
const BLOCK_COUNT: u64 = 1_250;
const PACKED_HEIGHT: u64 = 1_279;
const BUCKET: &str = "history";

fn create_devnet(mut archive: ArchiveConfig) -> TestDevnet {
    let workspace = Workspace::new();
    workspace.run_json(&format!(
        "devnet backfill --dir net --producers 1 --followers 2 --accounts 20 --worker-threads 2 \
         --blocks {BLOCK_COUNT} --slots-per-block 4 --transactions-per-block 3"
    ));
    let devnet = TestDevnet::from_workspace(workspace);
    archive.snapshot_interval_blocks = 10.try_into().ok();
    (archive.list_paths()).for_each(|path| *path = devnet.get_path(&path));
    for name in ["p0", "f0", "f1"] {
        devnet.edit_config(name, |config| {
            config.archive = Some(archive.clone());
            config.storage.archive = name == "f0";
            config.storage.retention_bytes = (name != "f0").then_some(1);
        });
    }
    devnet
}

fn read_metric(devnet: &TestDevnet, name: &str) -> f64 {
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    let bytes = RUNTIME.block_on(node.get_bytes("/metrics")).unwrap();
    let prefix = format!("meterchain_{name} ");
    let mut lines = std::str::from_utf8(&bytes).unwrap().lines();
    (lines.find_map(|line| line.strip_prefix(&prefix)?.parse().ok())).unwrap()
}

fn has_first_pack(devnet: &TestDevnet) -> bool {
    let directory = devnet.load_config("p0").data_directory;
    directory.join("history/000000000000.pack").exists()
}

/// Returns an old block, an old receipt, and an account's history and totals.
fn read_old_history(devnet: &TestDevnet, node_name: &str) -> [Value; 4] {
    let url = devnet.get_url(node_name);
    let block = devnet.get_json(node_name, "/v1/blocks/5?receipts=full");
    let receipt = &block["transactions"][0];
    let (id, sender) = (
        receipt["id"].as_str().unwrap(),
        receipt["sender"].as_str().unwrap(),
    );
    let mut result = devnet.get_json(node_name, &format!("/v1/transactions/{id}"));
    assert_eq!(result["receipt"], *receipt);
    let read_history = |options| {
        devnet.run_json(&format!(
            "account history {sender} --url {url} --action roll {options}"
        ))
    };
    let (mut history, mut totals) = (read_history("--limit 1000"), read_history("--totals"));
    let transactions = history["transactions"].as_array().unwrap();
    assert!(transactions.iter().any(|entry| entry["id"] == id));
    assert_eq!(totals["totals"][0]["executed_count"], transactions.len());
    [
        block,
        result["receipt"].take(),
        history["transactions"].take(),
        totals["totals"].take(),
    ]
}

/// Runs a producer whose archive is unavailable until `start_archive`, and returns its old history.
fn archive_after_an_outage(devnet: &TestDevnet, start_archive: impl FnOnce()) -> [Value; 4] {
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", BLOCK_COUNT + 2);
    wait_until("the archive's failure is counted", || {
        read_metric(devnet, "archive_errors") > 0.0
    });
    assert!(read_metric(devnet, "unarchived_blocks") >= BLOCK_COUNT as f64);
    wait_until("the first pack exists", || has_first_pack(devnet));
    let expected = read_old_history(devnet, "p0");

    start_archive();
    wait_until("the first pack is only in the archive", || {
        let log_path = devnet
            .load_config("p0")
            .data_directory
            .join("history/0000000000.log");
        !has_first_pack(devnet) && !log_path.exists()
    });
    assert_eq!(read_old_history(devnet, "p0"), expected);
    assert_eq!(devnet.get_json("p0", "/v1/status")["first_height"], 0);
    expected
}

fn replay_and_sync_from_the_archive(devnet: &TestDevnet, expected: &[Value; 4]) {
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    wait_until("the archive has a snapshot and the blocks up to it", || {
        let final_height = read_metric(devnet, "final_height");
        let archived_height = final_height - read_metric(devnet, "unarchived_blocks");
        // The two gauges can be from different moments.
        let max_height = (archived_height as u64 + 16) / 128 * 128 - 1;
        let path = format!("/v1/archive/snapshots?max_height={max_height}");
        RUNTIME.block_on(node.get_bytes(&path)).is_ok()
    });
    let id = devnet.open_packs("p0", 1)[0]["id"].take();
    let replay = format!(
        "tx replay {} --devnet net --url {}",
        id.as_str().unwrap(),
        node.url()
    );
    let stderr = devnet.run_command(&replay).expect_success().stderr;
    assert!(
        stderr.contains("starting from the archived snapshot"),
        "{stderr}"
    );
    assert!(!stderr.contains("from genesis"), "{stderr}");
    let block = devnet.get_json("p0", &format!("/v1/blocks/{PACKED_HEIGHT}"));

    devnet.run_verb("kill p0");
    let result = devnet.run_json("blocks import --config net/nodes/f0/config.toml --from-archive");
    assert!(result["imported_count"].as_u64() >= Some(PACKED_HEIGHT));
    devnet.wipe_node("f0");
    let seeds = ["f0", "f1"].map(|name| {
        let seeds = devnet.load_config(name).relay.seeds;
        devnet.edit_config(name, |config| config.relay.seeds.clear());
        (name, seeds)
    });
    devnet.run_verb("start f0 f1");
    for name in ["f0", "f1"] {
        wait_until("an empty node has synced without peers", || {
            get_json(&devnet.get_url(name), "/v1/status")
                .is_ok_and(|status| status["final_height"].as_u64() >= Some(PACKED_HEIGHT))
        });
    }
    assert!(
        devnet
            .read_file("net/nodes/f1/node.log")
            .contains("installing a snapshot")
    );
    assert!(
        !devnet
            .load_config("f1")
            .data_directory
            .join("history/0000000000.log")
            .exists()
    );
    devnet.run_verb("kill f0 f1");
    for (name, seeds) in seeds {
        devnet.edit_config(name, |config| config.relay.seeds = seeds);
    }
    devnet.run_verb("start p0 f0 f1");
    for name in ["f0", "f1"] {
        devnet.wait_for_height(name, PACKED_HEIGHT + 1);
        assert_eq!(
            devnet.get_json(name, &format!("/v1/blocks/{PACKED_HEIGHT}")),
            block
        );
        assert_eq!(read_old_history(devnet, name), *expected);
    }
}

/// Requests old history and `receipt` from `f1` while the archive's directory is absent.
fn read_during_an_outage(devnet: &TestDevnet, receipt: &Value) {
    let [present, absent] = ["archive", "unmounted"].map(|name| devnet.get_path(name));
    devnet.run_verb("kill f1");
    std::fs::rename(&present, &absent).unwrap();
    devnet.run_verb("start f1");
    devnet.wait_for_height("f1", PACKED_HEIGHT + 1);
    let count_log_lines = || {
        let log = devnet.read_file("net/nodes/f1/node.log");
        log.matches("API request").count()
    };
    let initial_count = count_log_lines();
    let paths = [
        "/v1/blocks/5".to_owned(),
        "/v1/accounts/player0/totals?cursor=9-0".to_owned(),
        format!("/v1/transactions/{}", receipt["id"].as_str().unwrap()),
    ];
    for path in paths.iter().cycle().take(60) {
        let error = get_json(&devnet.get_url("f1"), path).unwrap_err();
        assert!(
            matches!(&error, ClientError::Api { status: 503, error } if error.retryable && error.code == "archive_unavailable"),
            "{path}: {error}"
        );
    }
    assert!((1..20).contains(&(count_log_lines() - initial_count)));
    std::fs::rename(absent, present).unwrap();
}

/// Imports the archive into `f1` after its first blocks, and returns whether that used a snapshot.
fn import_into_stale_node(devnet: &TestDevnet, is_read_only: bool) -> bool {
    devnet.wipe_node("f1");
    devnet.edit_config("f1", |config| {
        config.archive.as_mut().unwrap().read_only = is_read_only;
    });
    let import = "blocks import --config net/nodes/f1/config.toml";
    devnet.run_json(&format!("{import} first.blocks"));
    let output = devnet.run_command(&format!("{import} --from-archive --json"));
    let output = output.expect_success();
    let (result, stderr) = (output.parse_json(), output.stderr);
    if stderr.contains("installing a snapshot") {
        let get_number = |name: &str| result[name].as_u64().unwrap();
        let block_count = get_number("final_height") - get_number("snapshot_height");
        assert_eq!(get_number("imported_count"), block_count);
    }
    stderr.contains("installing a snapshot") && !stderr.contains("cannot use")
}

#[test]
fn a_directory_archive_keeps_history_available_and_syncs_empty_nodes() {
    let devnet = create_devnet(ArchiveConfig {
        directory: Some("archive".into()),
        ..ArchiveConfig::default()
    });
    let create_directory = || std::fs::create_dir(devnet.get_path("archive")).unwrap();
    let expected = archive_after_an_outage(&devnet, create_directory);
    replay_and_sync_from_the_archive(&devnet, &expected);
    read_during_an_outage(&devnet, &expected[1]);

    let url = devnet.get_url("p0");
    devnet.run_json(&format!(
        "blocks export --url {url} --to-height 10 --output first.blocks"
    ));
    assert!(!import_into_stale_node(&devnet, false));
    assert!(import_into_stale_node(&devnet, true));
    devnet.run_verb("start f1");
    devnet.wait_for_height("f1", PACKED_HEIGHT + 1);
    assert_eq!(read_old_history(&devnet, "f1"), expected);
}

#[test]
fn an_s3_archive_keeps_history_available_and_never_stalls_the_node() {
    let server_workspace = Workspace::new();
    let server = S3Server::start(server_workspace.get_path("s3"));
    let devnet = create_devnet(server.create_config(BUCKET));
    let expected = archive_after_an_outage(&devnet, || server.create_bucket(BUCKET));

    // The node restarts beside a frozen server, and more requests wait for that than it has read threads.
    server.send_signal(Signal::STOP);
    devnet.run_verb("kill p0");
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", PACKED_HEIGHT);
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    let old_reads = Vec::from_iter((0..32).map(|index| {
        let node = node.with_timeout(std::time::Duration::from_secs(300));
        RUNTIME.spawn(async move { node.get_final_block(index * 16).await })
    }));
    devnet.open_packs("p0", 2);
    let recent = devnet.get_json("p0", "/v1/accounts/player0/history?limit=1");
    assert_eq!(recent["transactions"][0]["action"], json!("open_pack"));
    assert!(old_reads.iter().any(|read| !read.is_finished()));
    server.send_signal(Signal::CONT);
    replay_and_sync_from_the_archive(&devnet, &expected);
}

#[test]
fn a_recovery_below_the_archive_leaves_one_history() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --followers 1 --accounts 20 --worker-threads 2 --blocks 250",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    std::fs::create_dir(devnet.get_path("archive")).unwrap();
    for name in ["p0", "f0"] {
        devnet.edit_config(name, |config| {
            config.archive = Some(ArchiveConfig {
                directory: Some(devnet.get_path("archive")),
                read_only: name == "f0",
                snapshot_interval_blocks: 2.try_into().ok(),
                ..ArchiveConfig::default()
            });
        });
    }
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 262);
    let is_archived = || read_metric(&devnet, "unarchived_blocks") < 100.0;
    wait_until("the archive has two packs", is_archived);
    let abandoned = devnet.get_json("p0", "/v1/blocks/255");
    devnet.run_json("blocks export --devnet net --to-height 245 --output backup.blocks");

    devnet.wipe_node("p0");
    devnet.run_json("blocks import --config net/nodes/p0/config.toml backup.blocks");
    let result = devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 245");
    assert!(result["abandoned_block_count"].as_u64() >= Some(10));
    let import = "blocks import --config net/nodes/f0/config.toml --from-archive";
    assert_eq!(devnet.run_json(import)["final_height"], 245);

    // The abandoned snapshots now have heights that the new pack holds.
    devnet.edit_config("p0", |config| {
        config.archive.as_mut().unwrap().snapshot_interval_blocks = None;
    });
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 257);
    wait_until("the archive has the new pack", is_archived);
    let block = devnet.get_json("p0", "/v1/blocks/255");
    assert_ne!(block["id"], abandoned["id"]);
    devnet.wipe_node("f0");
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 260);
    assert_eq!(devnet.get_json("f0", "/v1/blocks/255"), block);
    let log = devnet.read_file("net/nodes/f0/node.log");
    assert!(!log.contains("installing a snapshot"), "{log}");
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    let snapshot = RUNTIME.block_on(node.get_bytes("/v1/archive/snapshots"));
    assert_eq!(snapshot.unwrap_err().code(), Some("not_found"));
}

#[test]
fn an_s3_archive_needs_an_explicit_endpoint_and_credentials() {
    let workspace = Workspace::new();
    workspace.write_file("credentials", CREDENTIALS);
    let complete = ArchiveConfig {
        endpoint: Some("http://127.0.0.1:1".to_owned()),
        bucket: Some(BUCKET.to_owned()),
        credentials_file: Some(workspace.get_path("credentials")),
        ..ArchiveConfig::default()
    };
    let open_archive =
        |config: &ArchiveConfig| config.open_archive(meterchain_types::Hash::ZERO).map(drop);
    open_archive(&complete).unwrap();
    for (bucket, is_valid) in [("s3://history/", true), ("history/old", false), ("", false)] {
        let config = ArchiveConfig {
            bucket: Some(bucket.to_owned()),
            ..complete.clone()
        };
        assert_eq!(open_archive(&config).is_ok(), is_valid, "{bucket}");
    }
    let with_password = ArchiveConfig {
        endpoint: Some("http://user:secret@127.0.0.1:1".to_owned()),
        ..complete.clone()
    };
    let message = open_archive(&with_password).unwrap_err().to_string();
    assert!(!message.contains("secret"), "{message}");
    let (mut without_endpoint, mut without_credentials) = (complete.clone(), complete);
    (
        without_endpoint.endpoint,
        without_credentials.credentials_file,
    ) = (None, None);
    for config in [
        without_endpoint,
        without_credentials,
        ArchiveConfig::default(),
    ] {
        let message = open_archive(&config).unwrap_err().to_string();
        assert!(message.contains("all of archive.endpoint"), "{message}");
    }
}

#[test]
fn an_empty_node_imports_no_branch_that_its_seeds_have_abandoned() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --followers 2 --accounts 20 --worker-threads 2 --blocks 255",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    std::fs::create_dir(devnet.get_path("archive")).unwrap();
    for name in ["f0", "f1"] {
        devnet.edit_config(name, |config| {
            config.archive = Some(ArchiveConfig {
                directory: Some(devnet.get_path("archive")),
                read_only: name == "f1",
                ..ArchiveConfig::default()
            });
        });
    }
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 255);
    for height in [240, 255] {
        devnet.run_json(&format!(
            "blocks export --devnet net --to-height {height} --output {height}.blocks"
        ));
    }
    devnet.run_json("blocks import --config net/nodes/f0/config.toml 255.blocks");
    devnet.wipe_node("f0");

    // The producer has no archive, so only its handshake tells of the recovery.
    devnet.wipe_node("p0");
    devnet.run_json("blocks import --config net/nodes/p0/config.toml 240.blocks");
    devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 240");
    devnet.run_verb("start p0");
    // The new branch ends below the archive's last block, and then above it.
    for (name, height) in [("f1", 241), ("f0", 256)] {
        devnet.wait_for_height("p0", height);
        let import = format!("blocks import --config net/nodes/{name}/config.toml --from-archive");
        assert_eq!(devnet.run_json(&import)["final_height"], 240);
        devnet.wipe_node(name);
        devnet.run_verb(&format!("start {name}"));
        devnet.wait_for_height(name, height);
        let [actual, expected] = [name, "p0"].map(|name| devnet.get_json(name, "/v1/blocks/241"));
        assert_eq!(actual, expected);
    }
}

#[test]
fn a_large_object_is_uploaded_to_s3_in_parts() {
    let workspace = Workspace::new();
    let server = S3Server::start(workspace.get_path("s3"));
    server.create_bucket(BUCKET);
    let archive = (server.create_config(BUCKET)).open_archive(meterchain_types::Hash::ZERO);
    let (archive, content) = (archive.unwrap(), b"1234567".repeat(10 << 20));
    (archive.write_snapshot_object(1, Some(0), content.clone().into())).unwrap();
    assert!(archive.read_snapshot_object(1, Some(0)).unwrap() == content);
}

#[test]
fn a_lost_pack_fails_no_time_range_outside_it() {
    let devnet = create_devnet(ArchiveConfig {
        directory: Some("archive".into()),
        ..ArchiveConfig::default()
    });
    archive_after_an_outage(&devnet, || {
        std::fs::create_dir(devnet.get_path("archive")).unwrap()
    });
    let url = devnet.get_url("p0");
    devnet.run_json(&format!("export receipts --url {url} --output all.csv"));
    let text = devnet.read_file("all.csv");
    let get_time = |height: u64| {
        let row = (text.lines()).find_map(|line| line.strip_prefix(&format!("{height},")));
        row.unwrap().split(',').next().unwrap()
    };
    let chain_id = devnet.get_json("p0", "/v1/status")["chain_id"].take();
    wait_until("the packs are only in the archive", || {
        !devnet
            .get_path("net/nodes/p0/data/history/000000000640.pack")
            .exists()
    });
    devnet.run_verb("kill p0");
    for height in [512, 640] {
        let path = format!(
            "archive/{}/blocks/{height:012}.pack",
            chain_id.as_str().unwrap()
        );
        std::fs::remove_file(devnet.get_path(&path)).unwrap();
    }
    devnet.run_verb("start p0");
    wait_until("the packs below the gap are linked", || {
        get_json(&url, "/v1/blocks/5").is_ok()
    });
    for height in [100, 480, 780] {
        let range = format!(
            "--url {url} --from {} --to {}",
            get_time(height),
            get_time(height + 20)
        );
        let report = devnet.run_json(&format!("export receipts {range} --output {height}.csv"));
        assert_eq!(report["row_count"], 60);
        devnet.run_json(&format!("account history player0 --totals {range}"));
    }
}
