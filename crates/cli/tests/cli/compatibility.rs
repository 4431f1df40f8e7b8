//! Every release must open and replay the files that an earlier release build wrote.
//!
//! Tests run unoptimized, so a replay also shows that debug and release builds agree.
//! `scripts/create-compatibility-archive` made each archive in `tests/data/`.

use std::process::Command;

use meterchain_crypto::derive_devnet_key;
use meterchain_node::wire::{BlockMessage, ChunkSigner, StreamPosition, encode_message};
use meterchain_testkit::assert_golden;
use meterchain_types::{BlockContext, Hash};
use serde_json::Value;

use crate::support::{TestDevnet, Workspace};

fn extract_archive() -> Workspace {
    let workspace = Workspace::new();
    let status = Command::new("tar")
        .args(["-xzf", "tests/data/format-v1.tar.gz", "-C"])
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
    let report = resume_chain(extract_archive()).run_json("verify --devnet net --timeout 180");
    assert!(report["transaction_count"].as_u64() > Some(100), "{report}");
}

#[test]
fn archived_backups_import() {
    let workspace = extract_archive();
    for (kind, file) in [("snapshot", "chain.snapshot"), ("blocks", "chain.blocks")] {
        let config = workspace.read_file("net/nodes/p0/config.toml");
        let directory_line = config
            .lines()
            .find(|line| line.starts_with("data_directory"))
            .unwrap();
        workspace.write_file(
            "net/nodes/p0/import.toml",
            config.replace(directory_line, &format!("data_directory = '{kind}'")),
        );
        workspace
            .run_command(&format!(
                "{kind} import --config net/nodes/p0/import.toml {file}"
            ))
            .expect_success();
    }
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
