//! `chain resume` states an incarnation, which no node or backup of an abandoned branch replaces.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use meterchain_client::Client;
use serde_json::{Value, json};

use crate::archive_restore::start_node;
use crate::lost_disks::{get_block_id, wait_for_log, wait_until_blocks_are_withheld};
use crate::support::{TestDevnet, create_request, get_json, wait_until};

const PRODUCER: &str = "--config net/nodes/p0/config.toml";

/// Exports `file_name` up to `height` or the next certificate, and returns the last height.
fn export_blocks(devnet: &TestDevnet, file_name: &str, height: u64) -> u64 {
    devnet.wait_for_height("p0", height);
    let url = devnet.get_url("p0");
    let command = format!("blocks export --url {url} --to-height {height} --output {file_name}");
    devnet.run_json(&command)["to_height"].as_u64().unwrap()
}

fn restore_producer(devnet: &TestDevnet, file_names: &str) -> u64 {
    devnet.wipe_node("p0");
    let result = devnet.run_json(&format!("blocks import {PRODUCER} {file_names}"));
    result["final_height"].as_u64().unwrap()
}

#[test]
fn forgotten_followers_replace_no_block_after_a_clock_step_under_version_4() {
    resume_twice_after_a_clock_step(4);
}

#[test]
fn forgotten_followers_replace_no_block_after_a_clock_step_under_version_5() {
    resume_twice_after_a_clock_step(5);
}

/// `f0` misses the first recovery and `f1` the second, which starts from the same backup.
fn resume_twice_after_a_clock_step(protocol_version: u32) {
    let devnet = TestDevnet::start(&format!(
        "--producers 1 --followers 2 --accounts 10 --protocol-version {protocol_version}"
    ));
    let height = export_blocks(&devnet, "backup.blocks", 2);
    devnet.run_verb("kill f1");
    devnet.run_verb("skew --offset-ms=3600000 p0 f0");
    let read_slot = || devnet.get_json("p0", "/v1/status")["final_slot"].as_u64();
    let skewed_slot = read_slot().map(|slot| slot + 7_000);
    wait_until("block time is ahead", || read_slot() >= skewed_slot);
    let abandoned_height = export_blocks(&devnet, "abandoned.blocks", devnet.get_height("p0") + 2);
    devnet.run_json("snapshot export --devnet net --output abandoned.snapshot");
    devnet.wipe_node("f0");
    devnet.run_json("snapshot import --config net/nodes/f0/config.toml abandoned.snapshot");
    let read_seed = || devnet.get_json("p0", &format!("/v1/blocks/{}", height + 1))["seed"].take();
    let mut seeds = vec![read_seed()];
    devnet.wipe_node("f1");

    for (number, follower_name) in [(1, "f0"), (2, "f1")] {
        assert_eq!(restore_producer(&devnet, "backup.blocks"), height);
        devnet.run_verb("skew --offset-ms=0 p0 f0");
        let result = devnet.run_json(&format!(
            "chain resume {PRODUCER} --height {height} --last-slot 0"
        ));
        assert_eq!(result["incarnation"], number);
        devnet.run_verb("start p0");
        devnet.wait_for_height("p0", height + 1);
        let block_id = get_block_id(&devnet, "p0", height + 1);
        let seed = read_seed();
        assert!(seed.is_string() && !seeds.contains(&seed), "{seed}");
        seeds.push(seed);

        devnet.run_verb(&format!("start {follower_name}"));
        wait_for_log(&devnet, follower_name, "a recovery has abandoned");
        wait_until_blocks_are_withheld(&devnet, follower_name);
        devnet.run_verb("kill p0");
        let restart_height = start_node(&devnet, "p0");
        devnet.wait_for_height("p0", restart_height + 2);
        assert_eq!(get_block_id(&devnet, "p0", height + 1), block_id);
        if number == 1 {
            devnet.run_verb("start f1");
            devnet.wait_for_height("f1", height + 1);
            assert_eq!(get_block_id(&devnet, "f1", height + 1), block_id);
            devnet.run_verb("kill f1");
        }
    }

    // A backup of the resumed chain overrules older ones, whatever their heights and slots.
    let resumed_height = export_blocks(&devnet, "resumed.blocks", height + 1);
    assert!(resumed_height < abandoned_height);
    devnet.wipe_node("f1");
    let config = "--config net/nodes/f1/config.toml";
    let result = devnet.run_json(&format!(
        "blocks import {config} abandoned.blocks resumed.blocks"
    ));
    assert_eq!(result["final_height"], resumed_height);
    devnet.wipe_node("f1");
    devnet.run_json(&format!("blocks import {config} abandoned.blocks"));
    (devnet.run_command(&format!("blocks import {config} resumed.blocks")))
        .expect_failure("which has abandoned blocks");
}

#[test]
fn a_recovery_needs_the_operator_keys_of_its_block_and_runs_once() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|name| {
        let key = devnet.run_json(&format!("key generate {name}.key"))["public_key"].take();
        key.as_str().unwrap().to_owned()
    });
    let set_keys = "account rotate-keys operator --devnet net";
    devnet.run_json(&format!(
        "{set_keys} --public-key {a} --public-key {b} --public-key {c} --threshold 2"
    ));
    let height = export_blocks(&devnet, "backup.blocks", devnet.get_height("p0"));
    devnet.run_json(&format!(
        "{set_keys} --public-key {d} --threshold 1 --key-file a.key --key-file b.key"
    ));
    restore_producer(&devnet, "backup.blocks");

    let resume = format!("chain resume {PRODUCER} --height {height} --recovery first.recovery");
    (devnet.run_command(&format!("{resume} --key-file d.key"))).expect_failure("is not a full key");
    (devnet.run_command(&format!("{resume} --key-file a.key")))
        .expect_failure("1 of the operator's keys have signed it, expected 2");
    for (name, is_complete) in [("a", false), ("c", true)] {
        let result = devnet.run_json(&format!("chain sign first.recovery --key-file {name}.key"));
        assert_eq!(result["is_complete"], is_complete);
    }
    // The command can be repeated until the producer has started.
    for _ in 0..2 {
        assert_eq!(devnet.run_json(&resume)["incarnation"], 1);
    }
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", height + 1);

    restore_producer(&devnet, "backup.blocks");
    (devnet.run_command(&resume)).expect_failure("has already run in incarnation 1");
    let resume = resume.replace("first", "second") + " --key-file b.key --key-file c.key";
    (devnet.run_command(&format!("{resume} --incarnation 1")))
        .expect_failure("expected more than 1");
    assert_eq!(devnet.run_json(&resume)["incarnation"], 2);
}

/// Steps the clocks an hour ahead, and returns the chain's slot.
fn step_clocks(devnet: &TestDevnet) -> u64 {
    let read_slot = || {
        devnet.get_json("p0", "/v1/status")["final_slot"]
            .as_u64()
            .unwrap()
    };
    let skewed_slot = read_slot() + 7_000;
    devnet.run_verb("skew --offset-ms=3600000 p0");
    wait_until("block time is ahead", || read_slot() >= skewed_slot);
    read_slot()
}

#[test]
fn lost_transaction_is_refused_and_open_clients_continue_after_a_clock_step() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let height = export_blocks(&devnet, "backup.blocks", 2);
    let request = create_request(
        "player0",
        "transfer",
        json!({ "to": "player1", "amount": 1 }),
    );
    let mut signer = (devnet
        .create_command("tx sign --devnet net")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped()))
    .spawn()
    .unwrap();
    let mut input = signer.stdin.take().unwrap();
    let mut lines = BufReader::new(signer.stdout.take().unwrap()).lines();
    let mut sign_transfer = || {
        writeln!(input, "{request}").unwrap();
        [serde_json::from_str::<Value>(&lines.next().unwrap().unwrap()).unwrap()]
    };
    let submit = |signed: &[Value]| devnet.submit_signed("p0", signed, "?wait=final").remove(0);
    let mut lost = vec![sign_transfer()];
    assert_eq!(submit(&lost[0])["status"], "final");
    let abandoned_slot = step_clocks(&devnet);
    lost.push([devnet
        .sign_requests(std::slice::from_ref(&request))
        .remove(0)]);
    assert_eq!(submit(&lost[1])["status"], "final");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = Client::new([devnet.get_url("p0")]).unwrap();
    let read_account = || {
        runtime
            .block_on(client.get_json::<Value>("/v1/accounts/player0"))
            .unwrap()
    };
    read_account();
    assert!(client.get_current_slot() >= abandoned_slot);

    restore_producer(&devnet, "backup.blocks");
    devnet.run_verb("skew --offset-ms=0 p0");
    devnet.run_json(&format!("chain resume {PRODUCER} --height {height}"));
    devnet.run_verb("up --detach");
    for signed in &lost {
        assert_eq!(submit(signed)["error"]["code"], "wrong_incarnation");
    }
    read_account();
    assert!(client.get_current_slot() < abandoned_slot - 3_600);
    // The signer keeps its view of the chain for 2 s, and these blocks take longer.
    devnet.wait_for_height("p0", devnet.get_height("p0") + 6);
    assert_eq!(submit(&sign_transfer())["receipt"]["incarnation"], 1);
    drop(input);
    assert!(signer.wait().unwrap().success());
}

#[test]
fn recovery_under_version_4_waits_until_the_lost_transactions_have_expired() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1 --protocol-version 4");
    let height = export_blocks(&devnet, "backup.blocks", 2);
    let last_slot = step_clocks(&devnet);
    restore_producer(&devnet, "backup.blocks");
    let resume = format!("chain resume {PRODUCER} --height {height} --recovery first.recovery");
    (devnet.run_command(&resume)).expect_failure("pass the chain's highest final_slot");
    assert!(!devnet.get_path("first.recovery").exists());
    for statement in ["now".to_owned(), last_slot.to_string()] {
        let process = devnet.spawn_command(&format!("{resume} --last-slot {statement}"));
        wait_until("the command waits", || {
            process.read_stderr().contains("waiting until")
        });
        assert!(!process.has_exited() && !devnet.get_path("first.recovery").exists());
    }
}

/// Resumes the chain from genesis, and leaves every node stopped. Only `f0` has abandoned blocks.
fn resume_without_follower(devnet: &TestDevnet) {
    devnet.wait_for_height("f0", 2);
    devnet.run_verb("kill f0");
    devnet.wipe_node("p0");
    devnet.run_json(&format!("chain resume {PRODUCER} --height 0"));
}

#[test]
fn empty_node_serves_no_block_of_a_forgotten_seed() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 1");
    devnet.wipe_node("f1");
    resume_without_follower(&devnet);
    let address = devnet.load_config("f0").relay.listen_address.to_string();
    devnet.edit_config("f1", |config| config.relay.seeds.push(address));
    let abandoned_height = start_node(&devnet, "f0");
    let read_first_block = || get_json(&devnet.get_url("f1"), "/v1/blocks/1");
    for _ in 0..2 {
        start_node(&devnet, "f1");
        wait_until("f1 has the abandoned blocks", || {
            devnet.get_height("f1") == abandoned_height
        });
        assert_eq!(read_first_block().unwrap_err().code(), Some("not_ready"));
        devnet.run_verb("kill f1");
    }

    // A node that has once been current serves the blocks of a halted chain.
    devnet.run_verb("kill f0");
    devnet.wipe_node("f1");
    devnet.run_verb("start p0 f1");
    wait_until("f1 serves the resumed chain", || read_first_block().is_ok());
    devnet.run_verb("kill p0 f1");
    start_node(&devnet, "f1");
    assert!(read_first_block().is_ok());
}

#[test]
#[should_panic(expected = "known issue")]
fn known_issue_node_without_peers_serves_no_abandoned_block() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    resume_without_follower(&devnet);
    start_node(&devnet, "f0");
    assert!(
        get_json(&devnet.get_url("f0"), "/v1/blocks/1").is_err(),
        "known issue: a node without peers serves abandoned blocks"
    );
}

/// Returns a stopped devnet whose operator has replaced its key. `f0` has a snapshot from after that,
/// `f1` is empty, and `s0` has a recovery from before it.
fn create_recovery_with_replaced_key() -> TestDevnet {
    let devnet = TestDevnet::start("--producers 1 --standbys 1 --followers 2 --accounts 1");
    let height = export_blocks(&devnet, "backup.blocks", 1);
    let key = devnet.run_json("key generate new.key")["public_key"].take();
    let key = key.as_str().unwrap();
    devnet.run_json(&format!(
        "account rotate-keys operator --devnet net --public-key {key}"
    ));
    devnet.wait_for_height("p0", devnet.get_height("p0") + 2);
    let url = devnet.get_url("p0");
    devnet.run_json(&format!(
        "snapshot export --url {url} --output state.snapshot"
    ));
    devnet.run_verb("kill p0");
    for name in ["s0", "f0", "f1"] {
        devnet.wipe_node(name);
    }
    devnet.run_json("snapshot import --config net/nodes/f0/config.toml state.snapshot");
    let config = "--config net/nodes/s0/config.toml";
    devnet.run_json(&format!("blocks import {config} backup.blocks"));
    devnet.run_json(&format!("chain resume {config} --height {height}"));
    devnet
}

fn set_seed(devnet: &TestDevnet, name: &str, seed_name: &str) {
    let address = devnet.load_config(seed_name).relay.listen_address;
    devnet.edit_config(name, |config| {
        config.relay.seeds = vec![address.to_string()]
    });
}

#[test]
fn empty_node_follows_no_recovery_that_its_seeds_refuse() {
    let devnet = create_recovery_with_replaced_key();
    // It takes no snapshot, so it stays empty.
    devnet.edit_config("f1", |config| config.storage.archive = true);
    set_seed(&devnet, "f1", "f0");
    set_seed(&devnet, "s0", "f1");
    for name in ["f0", "f1", "s0"] {
        start_node(&devnet, name);
    }
    wait_until("f1 has judged the recovery", || {
        let log = devnet.read_file("net/nodes/f1/node.log");
        assert!(
            !log.contains("the chain was resumed"),
            "f1 follows the replaced key"
        );
        log.contains("refused a peer's incarnation")
    });
    let height = start_node(&devnet, "p0");
    devnet.wait_for_height("f1", height + 2);
    assert_eq!(devnet.get_json("f1", "/v1/status")["incarnation"], 0);
}

#[test]
fn stale_node_withholds_blocks_that_a_recovery_with_earlier_keys_abandons() {
    let devnet = create_recovery_with_replaced_key();
    let path = format!("/v1/blocks/{}", start_node(&devnet, "f0"));
    let read_block = || get_json(&devnet.get_url("f0"), &path);
    devnet.run_verb("start p0");
    wait_until("f0 serves its block", || read_block().is_ok());
    devnet.run_verb("kill p0");
    set_seed(&devnet, "s0", "f0");
    start_node(&devnet, "s0");
    let is_withheld = || read_block().is_err_and(|error| error.code() == Some("not_ready"));
    wait_until("f0 withholds its block", is_withheld);
    devnet.run_verb("kill s0 f0");
    start_node(&devnet, "f0");
    assert!(is_withheld());

    // A chain that advances was not abandoned.
    devnet.run_verb("start p0 s0");
    wait_until("f0 serves its block again", || read_block().is_ok());
}
