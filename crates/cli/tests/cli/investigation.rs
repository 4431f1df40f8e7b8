//! The procedures of `docs/operations/investigation.md`.

use std::fs::File;
use std::process::Command;

use meterchain_crypto::sign_certificate;
use meterchain_node::{Evidence, recover_final_state};
use meterchain_platform::WorkerPool;
use meterchain_server::{DataDirectory, load_genesis};
use meterchain_testkit::{TestChain, parse_name, sign_block};
use meterchain_types::{PRECISION, decode, encode, state_key};
use serde_json::Value;

use crate::support::{TestDevnet, is_ready, wait_until};

/// Gives the only producer a certified block 1 after which `account_name` has used one
/// microsecond, although the block is empty.
fn plant_difference(devnet: &TestDevnet, account_name: &str) {
    let config = devnet.load_config("p0");
    let genesis = load_genesis(&config.genesis_file).unwrap();
    let mut honest = TestChain::new(&genesis);
    let (chain, keys) = (honest.chain.clone(), honest.get_leader_keys());
    let directory = DataDirectory::open(&config.data_directory, &chain.id()).unwrap();
    let (history, state_store) = directory.open_stores(&config).unwrap();
    let parent = recover_final_state(&chain, &genesis, &history, &state_store).unwrap();

    let mut account = honest.get_account(account_name);
    account.window.scaled_usage += u128::from(PRECISION);
    let write = (
        state_key::account(&parse_name(account_name)),
        Some(encode(&account).into()),
    );
    let state = parent
        .state
        .apply([write].into(), &WorkerPool::inline())
        .unwrap();

    let mut forged = honest.append_final_block(&[]);
    let mut header = forged.block.header.header().clone();
    header.state_root = state.root();
    forged.block = sign_block(&chain, header, Vec::new(), &keys);
    let certificate = forged.certificate.as_mut().unwrap();
    certificate.block_id = forged.block.id();
    certificate.signatures[0].1 =
        sign_certificate(&chain.id(), Default::default(), certificate, &keys);
    state_store.finalize(&forged.block.header, &state);
    history.append_final(&[forged]).unwrap();
    state_store.checkpoint().unwrap();
}

fn run_failing_diff(devnet: &TestDevnet, arguments: &str) -> Value {
    devnet
        .run_command(&format!("state diff {arguments} --devnet net --json"))
        .expect_failure("the states differ")
        .parse_json()
}

#[test]
fn one_microsecond_is_found_and_the_divergence_reproduces_offline() {
    // The state is large enough to have several parts.
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 40000");
    devnet.wipe_node("p0");
    devnet.wipe_node("f0");
    plant_difference(&devnet, "player31415");
    devnet.run_verb("start p0 f0");
    wait_until("f0 saves its evidence", || {
        devnet
            .read_file("net/nodes/f0/node.log")
            .contains("saved the evidence")
    });
    assert!(!is_ready(&devnet.get_url("f0")));
    assert_eq!(devnet.get_height("f0"), 0);
    // Block 1 does not verify, and every block that f0 stores matches.
    let completion = devnet.run_command("verify --devnet net --to-height 0 --json");
    let report = completion
        .expect_failure("node f0: it has stopped")
        .parse_json();
    assert_eq!(report["nodes"][1]["divergent_height"], 1);

    let diff = run_failing_diff(&devnet, "p0 f0");
    let [difference] = &diff["differences"].as_array().unwrap()[..] else {
        panic!("expected one difference: {diff}")
    };
    assert_eq!(
        [&difference["kind"], &difference["name"]],
        ["account", "player31415"]
    );
    assert_eq!(
        ["left", "right"].map(|side| &difference[side]["scaled_usage"]),
        ["1000", "0"]
    );

    let evidence_path = devnet
        .load_config("f0")
        .data_directory
        .join("evidence/divergence-1");
    std::fs::rename(evidence_path, devnet.get_path("evidence")).unwrap();
    devnet.run_verb("down");
    let report = devnet.run_json("state reproduce evidence");
    assert_eq!(report["is_reproduced"], true);
    assert!(
        report["rejection"].as_str().unwrap().contains("state_root"),
        "{report}"
    );
    assert!(report["differences"].as_array().unwrap().is_empty());

    // Stands in for a node whose build writes an entry that this build does not.
    let mut evidence: Evidence =
        decode(&std::fs::read(devnet.get_path("evidence/record.bin")).unwrap()).unwrap();
    evidence
        .second_replay
        .writes
        .push((state_key::account(&parse_name("player7")).into(), None));
    devnet.write_file("evidence/record.bin", encode(&evidence));
    let text = devnet
        .run_command("state reproduce evidence")
        .expect_success()
        .stdout;
    assert!(text.contains("account player7\n  - absent\n"), "{text}");
}

#[test]
fn dump_gives_the_root_and_past_states_can_be_compared() {
    let devnet = TestDevnet::start("--producers 1 --accounts 200");
    devnet.open_packs("p0", 1);
    let state_root = devnet.get_json("p0", "/v1/status")["state_root"].take();
    let dump = devnet
        .run_command("state dump --devnet net")
        .expect_success();
    devnet.write_file("dump", &dump.stdout);
    let (_, program) = include_str!("../../../../docs/reference/state.md")
        .split_once("```python")
        .unwrap();
    let python = Command::new("python3")
        .args(["-c", program.split_once("```").unwrap().0])
        .stdin(File::open(devnet.get_path("dump")).unwrap())
        .output()
        .unwrap();
    assert_eq!(String::from_utf8(python.stdout).unwrap().trim(), state_root);

    devnet.run_json("snapshot export --devnet net --output latest");
    let document = devnet.run_json("state dump --snapshot latest");
    assert_eq!(document["entries"], Value::from(dump.parse_json_lines()));
    assert_eq!(
        devnet.run_json("state diff latest p0 --devnet net")["state_roots_match"],
        true
    );

    devnet.run_json("state rebuild --devnet net --height 0 --output genesis");
    let diff = run_failing_diff(&devnet, "genesis latest");
    let kinds: Vec<_> = diff["differences"]
        .as_array()
        .unwrap()
        .iter()
        .map(|difference| &difference["kind"])
        .collect();
    assert_eq!(kinds, ["account", "row", "row", "row", "storage_usage"]);
    assert_eq!(diff["is_complete"], true);
    assert_eq!(
        run_failing_diff(&devnet, "genesis latest --limit 4")["is_complete"],
        false
    );
}
