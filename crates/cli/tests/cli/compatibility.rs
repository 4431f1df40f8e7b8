//! Every release must open and replay the files that an earlier release build wrote.
//!
//! Tests run unoptimized, so a replay also shows that debug and release builds agree.
//! `scripts/create-compatibility-archive` made each archive in `tests/data/`.

use std::process::Command;
use std::sync::Arc;

use meterchain_archive::ArchiveConfig;
use meterchain_crypto::derive_devnet_key;
use meterchain_node::wire::{BlockMessage, ChunkSigner, StreamPosition, encode_message};
use meterchain_storage::frame_file::{FrameFormat, FrameReader, FrameWriter};
use meterchain_testkit::assert_golden;
use meterchain_types::{BlockContext, FinalBlock, Hash, PROTOCOL_VERSION, decode, encode};
use serde_json::{Value, json};

use crate::archive_restore::start_node;
use crate::support::{TestDevnet, Workspace, get_json, wait_until};

const FORMAT_VERSIONS: [u32; 5] = [1, 2, 3, 4, 5];

pub fn extract_archive(format_version: u32) -> Workspace {
    let workspace = Workspace::new();
    let status = Command::new("tar")
        .arg("-xzf")
        .arg(format!("tests/data/format-v{format_version}.tar.gz"))
        .arg("-C")
        .arg(workspace.get_path(""))
        .status();
    assert!(status.unwrap().success());
    workspace
}

/// Starts the archived producer, and checks that it holds and extends the archived chain.
fn resume_chain(workspace: Workspace) -> TestDevnet {
    let expected: Value = serde_json::from_str(&workspace.read_file("status.json")).unwrap();
    let devnet = TestDevnet::start_in(workspace, "");
    assert!(
        !devnet
            .read_file("net/nodes/p0/node.log")
            .contains("rebuilding the state")
    );
    let block = devnet.get_json("p0", &format!("/v1/blocks/{}", expected["final_height"]));
    assert_eq!(block["id"], expected["final_block_id"]);
    assert_eq!(block["state_root"], expected["state_root"]);
    devnet.wait_for_height("p0", devnet.get_height("p0") + 2);
    devnet
}

#[test]
fn archived_data_directory_opens_and_replays() {
    for format_version in FORMAT_VERSIONS {
        let devnet = resume_chain(extract_archive(format_version));
        let report = devnet.run_json("verify --devnet net --timeout 180");
        assert!(report["transaction_count"].as_u64() > Some(100), "{report}");
    }
}

#[test]
fn blocks_below_the_gap_of_format_5_are_served_passed_on_and_joined() {
    let workspace = extract_archive(5);
    std::fs::remove_dir_all(workspace.get_path("net")).unwrap();
    std::fs::rename(workspace.get_path("gap"), workspace.get_path("net")).unwrap();
    let expected: Value = serde_json::from_str(&workspace.read_file("gap-block.json")).unwrap();
    let devnet = TestDevnet::from_workspace(workspace);
    let get_ranges = |name| {
        let status = devnet.get_json(name, "/v1/status");
        json!([status["earlier_ranges"], status["first_height"]])
    };
    let ranges_with_gap = json!([[{ "from_height": 0, "to_height": 255 }], 600]);

    // A budget must not discard them.
    devnet.edit_config("p0", |config| {
        config.storage.retention_bytes = Some(1 << 30)
    });
    start_node(&devnet, "p0");
    assert_eq!(get_ranges("p0"), ranges_with_gap);
    let url = devnet.get_url("p0");
    assert_contains(&devnet.get_json("p0", "/v1/blocks/100"), &expected);
    let error = get_json(&url, "/v1/blocks/256").unwrap_err();
    assert_eq!(error.code(), Some("history_unavailable"));
    devnet.run_json(&format!(
        "blocks export --url {url} --to-height 255 --output early.blocks"
    ));

    let export = format!("export receipts --url {url} --to-height 100 --output early.csv");
    devnet.run_command(&export).expect_success();
    let last_id = expected["transactions"][0]["id"].as_str().unwrap();
    assert!(
        devnet
            .read_file("early.csv")
            .lines()
            .last()
            .unwrap()
            .contains(last_id)
    );

    start_node(&devnet, "p1");
    wait_until("p1 has the blocks of p0", || {
        get_ranges("p1") == ranges_with_gap
    });
    devnet.run_verb("kill p0");
    check_changed_certificates_are_refused(&devnet);
    let import = devnet.run_json("blocks import --config net/nodes/p0/config.toml gap.blocks");
    assert_eq!(import["imported_count"], 600 - 256);
    start_node(&devnet, "p0");
    assert_eq!(get_ranges("p0"), json!([null, 0]));
    wait_until("p1 has every block", || {
        get_ranges("p1") == json!([null, 0])
    });
}

fn check_changed_certificates_are_refused(workspace: &Workspace) {
    let open_file = |name| std::fs::File::open(workspace.get_path(name)).unwrap();
    let frames = FrameReader::new(Arc::new(open_file("gap.blocks")), FrameFormat::Blocks).unwrap();
    let file = std::fs::File::create(workspace.get_path("changed.blocks")).unwrap();
    let mut writer = FrameWriter::new(Arc::new(file), FrameFormat::Blocks).unwrap();
    for index in 0..10 {
        let mut block: FinalBlock = decode(&frames.read_frame(index).unwrap()).unwrap();
        if let Some(certificate) = &mut block.certificate {
            certificate.signatures[0].1.0[0] ^= 1;
        }
        writer.append_frame(&encode(&block)).unwrap();
    }
    writer.finish().unwrap();
    (workspace.run_command("blocks import --config net/nodes/p0/config.toml changed.blocks"))
        .expect_failure("does not verify");
}

#[test]
fn archived_backups_import() {
    for format_version in FORMAT_VERSIONS {
        let workspace = extract_archive(format_version);
        // A writer refuses the snapshot, which is ahead of its archive.
        let sources = [
            ("snapshot", "chain.snapshot", true),
            ("blocks", "chain.blocks", false),
            ("blocks", "--from-archive", false),
            ("blocks", "--from-archive", true),
        ];
        // Format 1 has no archive.
        let source_count = if format_version == 1 { 2 } else { 4 };
        for (index, (kind, source, read_only)) in sources[..source_count].iter().enumerate() {
            let config = workspace.read_file("net/nodes/p0/config.toml");
            let directory_line = config
                .lines()
                .find(|line| line.starts_with("data_directory"))
                .unwrap();
            workspace.write_file(
                "net/nodes/p0/import.toml",
                config
                    .replace(directory_line, &format!("data_directory = '{index}'"))
                    .replace("[archive]", &format!("[archive]\nread_only = {read_only}")),
            );
            let output = workspace.run_command(&format!(
                "{kind} import --config net/nodes/p0/import.toml {source}"
            ));
            match (format_version, *source, read_only) {
                // Only this archive has a snapshot above its last pack.
                (2, "--from-archive", false) => output.expect_failure("a snapshot at height 257"),
                _ => output.expect_success(),
            };
        }
    }
}

/// Asserts that each field of `expected` has the same value in `actual`, which can have more fields.
fn assert_contains(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (_, Value::Object(fields)) => {
            (fields.iter()).for_each(|(name, value)| assert_contains(&actual[name], value));
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            std::iter::zip(actual, expected).for_each(|pair| assert_contains(pair.0, pair.1));
        }
        _ => assert_eq!(actual, expected),
    }
}

fn read_json_lines(devnet: &TestDevnet, name: &str) -> Vec<Value> {
    let text = devnet.read_file(name);
    Vec::from_iter(text.lines().map(|line| serde_json::from_str(line).unwrap()))
}

/// Joins the pages of a history, which can end where the archive begins.
fn read_all_pages(devnet: &TestDevnet, node_name: &str, path: &str) -> Value {
    let mut body = devnet.get_json(node_name, path);
    while let Some(cursor) = body["next_cursor"].as_str() {
        let mut page = devnet.get_json(node_name, &format!("{path}&cursor={cursor}"));
        let transactions = body["transactions"].as_array_mut().unwrap();
        transactions.append(page["transactions"].as_array_mut().unwrap());
        body["next_cursor"] = page["next_cursor"].take();
    }
    body
}

#[test]
fn archived_packs_serve_the_receipts_that_the_release_returned() {
    check_archived_receipts(2, 21);
}

#[test]
fn owed_calls_and_topics_of_format_3_are_kept() {
    check_archived_owed_calls(3);
}

#[test]
fn owed_calls_and_topics_of_format_4_are_kept() {
    check_archived_owed_calls(4);
}

#[test]
fn owed_calls_and_topics_of_format_5_are_kept() {
    check_archived_owed_calls(5);
}

#[test]
fn tickets_and_scheduled_calls_of_format_5_outlast_the_protocol_upgrade() {
    let devnet = resume_chain(extract_archive(5));
    let upgrade = format!("epoch schedule --protocol-version {PROTOCOL_VERSION} --devnet net");
    devnet.run_command(&upgrade).expect_success();
    wait_until("the upgrade", || {
        devnet.get_json("p0", "/v1/chain")["protocol_version"] == PROTOCOL_VERSION
    });
    let page = devnet.get_json("p0", "/v1/contracts/game/scheduled-calls");
    let mut keys = Vec::from_iter(
        page["calls"]
            .as_array()
            .unwrap()
            .iter()
            .map(|call| &call["key"]),
    );
    keys.sort_by_key(|key| key.as_str());
    assert_eq!(keys, ["2", "3"], "{page}");

    let count_prizes = || {
        let page = read_all_pages(&devnet, "p0", "/v1/history?topic=operator&contract=wheel");
        page["transactions"].as_array().unwrap().len()
    };
    assert_eq!(count_prizes(), 0);
    (devnet.run_command("contract resume wheel --devnet net")).expect_success();
    wait_until("both settlements", || count_prizes() == 2);
}

fn check_archived_owed_calls(format_version: u32) {
    let devnet = check_archived_receipts(format_version, 27);
    let mut responses = read_json_lines(&devnet, "responses.jsonl");
    for response in &mut responses {
        // Only a call's height is not that of the node's last block.
        if response["body"]["id"].is_null() {
            response["body"].as_object_mut().unwrap().remove("height");
        }
        for name in ["p0", "f0"] {
            let actual = read_all_pages(&devnet, name, response["path"].as_str().unwrap());
            assert_contains(&actual, &response["body"]);
        }
    }
    let owed_calls = responses[0]["body"]["calls"].as_array().unwrap();
    assert_eq!(owed_calls.len(), 2);
    for call in owed_calls {
        let id = call["id"].as_str().unwrap();
        devnet.run_json(&format!("tx retry {id} --sender player3 --devnet net"));
    }
    let page = devnet.get_json("p0", "/v1/history?topic=player2&contract=vault");
    assert_eq!(page["transactions"].as_array().unwrap().len(), 4);
}

fn check_archived_receipts(format_version: u32, receipt_count: usize) -> TestDevnet {
    let devnet = TestDevnet::from_workspace(extract_archive(format_version));
    // The follower installs the archive's snapshot, and reads the earlier blocks from its packs.
    devnet.edit_config("f0", |config| {
        config.archive = Some(ArchiveConfig {
            directory: Some(devnet.get_path("archive")),
            read_only: true,
            ..ArchiveConfig::default()
        });
    });
    devnet.edit_config("p0", |config| config.archive = None);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1);
    devnet.run_verb("start f0");
    let responses = read_json_lines(&devnet, "receipts.jsonl");
    let results = Vec::from_iter(responses.iter().map(|response| &response["results"][0]));
    assert_eq!(results.len(), receipt_count);
    for name in ["p0", "f0"] {
        devnet.wait_for_height(name, 300);
        assert_eq!(devnet.get_json(name, "/v1/status")["first_height"], 0);
        for expected in &results {
            let path = format!("/v1/transactions/{}", expected["id"].as_str().unwrap());
            assert_contains(&devnet.get_json(name, &path), expected);
        }
        // Format 2 has no index of sponsors.
        let paid_us: u64 = (results.iter().map(|result| &result["receipt"]))
            .filter(|receipt| receipt["sponsor"] == "market")
            .map(|receipt| receipt["charged_us"].as_u64().unwrap())
            .sum();
        for (account, expected) in [("market", [10, paid_us, 0]), ("player0", [10, 0, paid_us])] {
            let url = devnet.get_url(name);
            let totals = devnet.run_json(&format!(
                "account history {account} --contract market --totals --url {url}"
            ));
            let get_field = |name| totals["totals"][0][name].as_u64().unwrap();
            assert_eq!(
                ["executed_count", "charged_us", "sponsored_us"].map(get_field),
                expected
            );
        }
    }
    let log = devnet.read_file("net/nodes/f0/node.log");
    assert!(log.contains("a snapshot from the archive"), "{log}");
    devnet
}

#[test]
fn signed_chunks_are_stable() {
    let context = BlockContext {
        epoch: 1,
        view: 3,
        parent_view: 2,
        slot: 4,
    };
    let position = StreamPosition {
        context,
        height: 5,
        parent_id: Hash([6; 32]),
    };
    let mut signer = ChunkSigner::new(Hash([7; 32]), position);
    let messages = [(); 2].map(|()| {
        encode_message(&BlockMessage::Chunk(
            signer.sign_chunk(&[], &derive_devnet_key("p0")),
        ))
    });
    assert_golden("signed_chunks", messages.concat());
}
