//! The tests that build a contract need the toolchain that `scripts/build-contracts` installs.

use std::path::{Path, PathBuf};
use std::process::Command;

use serde_json::{Value, json};

use crate::support::{Completion, TestDevnet, Workspace, create_request};

pub fn get_contract_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../contracts")
        .join(name)
}

/// Returns a command in `directory` whose Cargo has neither a network nor a registry cache.
pub fn create_offline_command(
    workspace: &Workspace,
    directory: impl AsRef<Path>,
    arguments: &str,
) -> Command {
    let mut command = workspace.create_command(arguments);
    command
        .current_dir(workspace.get_path(directory))
        .env("CARGO_HOME", workspace.get_path("cargo-home"))
        .env("CARGO_TARGET_DIR", workspace.get_path("target"))
        .env("CARGO_NET_OFFLINE", "true");
    command
}

pub fn run_to_completion(command: &mut Command) -> Completion {
    let output = command.output().unwrap();
    Completion {
        exit_code: output.status.code(),
        stdout: String::from_utf8(output.stdout).unwrap(),
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub fn run_offline(
    workspace: &Workspace,
    directory: impl AsRef<Path>,
    arguments: &str,
) -> Completion {
    run_to_completion(&mut create_offline_command(workspace, directory, arguments))
}

#[test]
fn arcade_passes_its_tests() {
    let completion = run_offline(
        &Workspace::new(),
        get_contract_path("arcade"),
        "contract test --module arcade.wasm",
    );
    assert!(
        completion
            .expect_success()
            .stdout
            .contains("transfer_conserves_coins ... ok")
    );
}

#[test]
fn sdk_passes_its_tests() {
    let completion = run_offline(
        &Workspace::new(),
        get_contract_path("sdk-tests"),
        "contract test",
    );
    assert!(
        completion
            .expect_success()
            .stdout
            .contains("every_kind_of_overflow_is_reported ... ok")
    );
}

#[test]
fn new_project_is_tested_deployed_called_and_upgraded() {
    let devnet = TestDevnet::start("--producers 1 --accounts 4");
    devnet.run_json("contract new my-dice");
    let run_in_project = |arguments| run_offline(&devnet, "my-dice", arguments);
    assert_eq!(
        run_in_project("contract test --json")
            .expect_success()
            .parse_json()["passed"],
        true
    );
    assert!(devnet.get_path("my-dice/my-dice.wasm").is_file());
    run_in_project("contract deploy --devnet ../net").expect_success();

    let call = |sender, number| {
        format!(
            r#"contract call --devnet net --sender {sender} my-dice guess {{"number":{number}}}"#
        )
    };
    let receipt = &devnet.run_json(&call("player0", 3))["receipt"];
    let row = devnet.run_json("contract query --devnet net my-dice players player0");
    let next_time_us = receipt["inputs"][0]["value"].as_u64().unwrap() + 1_000_000;
    assert_eq!(row["value"]["next_guess_time_us"], next_time_us.to_string());
    devnet
        .run_command(&call("player1", 7))
        .expect_failure("number_out_of_range");

    devnet.run_json("snapshot export --devnet net --output my-dice/live.snapshot");
    devnet.write_file(
        "my-dice/tests/snapshot.rs",
        include_str!("../data/snapshot_test.rs"),
    );
    let tests = run_in_project("contract test").expect_success();
    assert!(tests.stdout.contains("snapshot_has_the_live_chain ... ok"));

    let source = devnet.read_file("my-dice/src/lib.rs");
    devnet.write_file(
        "my-dice/src/lib.rs",
        source.replace("    roll\n}", "    roll + 100\n}"),
    );
    run_in_project("contract test").expect_failure("the tests of my-dice failed");
    run_in_project("contract deploy --devnet ../net").expect_success();
    let settlement = &devnet.run_json(&call("player1", 3))["settlements"][0];
    assert!(settlement["return_value"].as_u64() > Some(100));
    let rows = &devnet.run_json("contract query --devnet net my-dice players")["rows"];
    assert_eq!(
        [&rows[0]["value"], &rows[1]["key"]],
        [&row["value"], &json!("player1")]
    );

    // The first call replays with the code of its own slot.
    let replay = devnet.run_json(&format!(
        "tx replay --devnet net {}",
        receipt["id"].as_str().unwrap()
    ));
    // `row` follows the settlement, which scores in one run of six.
    let committed_row = json!({ "score": "0", "next_guess_time_us": next_time_us.to_string() });
    assert_eq!(
        [&replay["receipt"], &replay["writes"][1]["after"]],
        [receipt, &committed_row]
    );
    let items = replay["bill"].as_array().unwrap();
    let fuel = items.iter().map(|item| item["fuel"].as_u64().unwrap());
    assert_eq!(receipt["fuel"], fuel.sum::<u64>());
    let players = items.iter().find(|item| item["name"] == "players").unwrap();
    assert_eq!(players["resources"]["cold_keys"]["count"], 1);
}

#[test]
fn replay_shows_the_state_at_the_transaction_within_its_block() {
    let devnet = TestDevnet::start("--producers 1 --accounts 4");
    let transfer = |amount: u64| {
        create_request(
            "player0",
            "transfer",
            json!({ "to": "operator", "amount": amount }),
        )
    };
    let signed = devnet.sign_requests(&[transfer(5), transfer(5), transfer(u64::MAX)]);
    devnet.submit_signed("p0", &signed, "?wait=final");
    let replay = |line: &Value| {
        devnet.run_json(&format!(
            "tx replay --devnet net {}",
            line["id"].as_str().unwrap()
        ))
    };

    let mut credits = [0, 1].map(|index| replay(&signed[index])["writes"][1].take());
    credits.sort_by_key(|write| write["before"].is_string());
    let key = r#"arcade.balances "operator""#;
    assert_eq!(
        credits,
        [
            json!({ "key": key, "before": null, "after": "5" }),
            json!({ "key": key, "before": "5", "after": "10" })
        ]
    );

    // Only the transfer that creates the row looks the account up.
    let count_lookups = |index: usize| {
        replay(&signed[index])["host_calls"]
            .to_string()
            .matches("has_account")
            .count()
    };
    assert_eq!(count_lookups(0) + count_lookups(1), 1);

    let failed = replay(&signed[2]);
    let list_fields = |list: &str, field: &str| {
        Vec::from_iter(
            failed[list]
                .as_array()
                .unwrap()
                .iter()
                .map(|item| item[field].clone()),
        )
    };
    assert_eq!(
        list_fields("host_calls", "function")[..2],
        ["call_contract", "get_row"]
    );
    assert_eq!(list_fields("writes", "key"), ["account player0"]);
    devnet
        .run_command(&format!("tx replay --devnet net {}", "f".repeat(64)))
        .expect_failure("has the status \"unknown\"");
}

#[test]
fn replay_from_a_snapshot_equals_replay_from_genesis() {
    let devnet = TestDevnet::start("--producers 1 --accounts 4");
    let send_roll = || {
        let result = devnet.run_json("contract call --devnet net --sender player0 arcade roll");
        format!("tx replay --devnet net {}", result["id"].as_str().unwrap())
    };
    let earlier_replay = send_roll();
    devnet.run_json("snapshot export --devnet net --output snapshot");
    let later_replay = send_roll();
    assert_eq!(
        devnet.run_json(&format!("{later_replay} --snapshot snapshot")),
        devnet.run_json(&later_replay)
    );
    devnet
        .run_command(&format!("{earlier_replay} --snapshot snapshot"))
        .expect_failure("expected one below");
}

#[test]
fn failures_name_their_cause() {
    let workspace = Workspace::new();
    workspace
        .run_command("contract build")
        .expect_failure("not inside a contract project");
    workspace
        .run_command("contract new system")
        .expect_failure("is reserved");
    workspace.run_json("contract new dice");
    workspace.write_file("dice/src/lib.rs", "edited");
    workspace
        .run_command("contract new dice")
        .expect_failure("exists");
    assert_eq!(workspace.read_file("dice/src/lib.rs"), "edited");

    let mut command = create_offline_command(&workspace, "dice", "contract build");
    let empty_directory = workspace.get_path("empty");
    run_to_completion(
        command
            .env("PATH", &empty_directory)
            .env("XDG_CACHE_HOME", &empty_directory),
    )
    .expect_failure("rustup target add wasm32-unknown-unknown");
}
