//! Mistakes that would halt the chain, lock an account, publish a secret or undo a later change.

use meterchain_crypto::derive_devnet_key;
use serde_json::{Value, json};

use crate::support::{Completion, TestDevnet, Workspace, wait_until};

fn generate_key(workspace: &Workspace, file: &str) -> String {
    let completion = workspace.run_command(&format!("key generate {file}"));
    completion.expect_success().stdout.trim().to_owned()
}

fn write_record(workspace: &Workspace, file: &str, command: &str) {
    workspace.write_file(file, workspace.run_json(command).to_string());
}

fn run_online(devnet: &TestDevnet, arguments: &str) -> Completion {
    devnet.run_command(&format!("{arguments} --devnet net"))
}

fn sign_as(devnet: &TestDevnet, name: &str, file: &str) {
    let key_file = format!("{file}.key");
    meterchain_server::write_key_file(
        &devnet.get_path(&key_file),
        &derive_devnet_key(name).to_seed(),
    )
    .unwrap();
    devnet.run_json(&format!("tx cosign {file} --key-file {key_file}"));
}

#[test]
fn epoch_change_needs_a_quorum_of_live_producers() {
    let devnet = TestDevnet::start("--producers 4 --standbys 1 --accounts 1");
    write_record(
        &devnet,
        "s0.json",
        "key show net/nodes/s0/producer.key --producer s0",
    );
    write_record(
        &devnet,
        "absent.json",
        "key generate absent.key --producer absent",
    );
    devnet.run_verb("kill p3");
    for change in ["--remove-producer p2", "--add-producer absent.json"] {
        run_online(&devnet, &format!("epoch schedule {change}"))
            .expect_failure("p3: it signed no block");
    }
    run_online(
        &devnet,
        "epoch schedule --set min_transaction_cpu_us=100000",
    )
    .expect_failure("would refuse ordinary");
    // The running standby completes the quorum of 4.
    run_online(&devnet, "epoch schedule --add-producer s0.json").expect_success();
    wait_until("the epoch starts", || {
        devnet.get_json("p0", "/v1/chain")["epoch"] == 1
    });
    devnet.wait_for_height("p0", devnet.get_height("p0") + 5);
}

#[test]
fn protocol_upgrade_needs_a_quorum_that_implements_it() {
    let devnet = TestDevnet::start("--producers 2 --accounts 1 --protocol-version 1");
    let schedule = "epoch schedule --protocol-version 2 --activation-height 1000000";
    run_online(
        &devnet,
        &format!("{schedule} --url {}", devnet.get_url("p0")),
    )
    .expect_failure("p1: no ready node");
    run_online(&devnet, schedule).expect_success();
}

#[test]
fn mistyped_and_secret_keys_are_never_sent() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let key = generate_key(&devnet, "new.key");
    let secret = devnet.read_file("new.key").trim().to_owned();
    for command in [
        "rotate-keys operator",
        "recover player0",
        "create ann --allowance-us 1",
        "add-session-key player0 --contract arcade",
        "remove-key player0",
    ] {
        let completion = run_online(
            &devnet,
            &format!("account {command} --max-cpu-us 5000 --public-key {secret}"),
        );
        assert!(
            !completion
                .expect_failure("not a public key")
                .stderr
                .contains(&secret)
        );
    }
    devnet.write_file(
        "list.csv",
        format!("name,allowance_us,public_key\nann,1,{secret}\n"),
    );
    run_online(&devnet, "account import list.csv").expect_failure("line 2: account ann: the value");
    let args = json!({ "key": { "public_key": secret } });
    run_online(
        &devnet,
        &format!("contract call --sender player0 system add_key {args}"),
    )
    .expect_failure("not a public key");

    let rotate_keys = |key: &str| {
        run_online(
            &devnet,
            &format!("account rotate-keys operator --public-key {key}"),
        )
    };
    let foreign_key = derive_devnet_key("foreign");
    meterchain_server::write_key_file(&devnet.get_path("foreign.key"), &foreign_key.to_seed())
        .unwrap();
    rotate_keys(&foreign_key.public_key().to_string()).expect_failure("proof of possession");
    let proven_key = devnet
        .run_command("key show foreign.key --proof")
        .expect_success()
        .stdout;
    rotate_keys(&format!("{key}{}", &proven_key[64..])).expect_failure("does not verify");
    for name in ["operator", "player0"] {
        assert_eq!(
            devnet.run_json(&format!("account history {name} --devnet net"))["transactions"],
            json!([])
        );
    }
    rotate_keys(&format!("{key} --public-key {proven_key} --threshold 1")).expect_success();
    run_online(&devnet, "account set-quota player0 1 --key-file new.key").expect_success();
}

#[test]
fn genesis_refuses_unproven_keys_and_unusable_parameters() {
    let workspace = Workspace::new();
    let key = generate_key(&workspace, "operator.key");
    let secret = workspace.read_file("operator.key").trim().to_owned();
    write_record(
        &workspace,
        "alpha.json",
        "key generate alpha.key --producer alpha",
    );
    let mut record: Value = serde_json::from_str(&workspace.read_file("alpha.json")).unwrap();
    record["seed_key"] =
        workspace.run_json("key generate beta.key --producer beta")["seed_key"].take();
    workspace.write_file("edited.json", record.to_string());
    workspace.write_file(
        "list.csv",
        format!("name,allowance_us,public_key\nann,1,{secret}\n"),
    );
    let create_genesis = |options: String| {
        workspace.run_command(&format!("genesis create --output genesis.json {options}"))
    };
    let valid = format!("--producer alpha.json --operator-key {key}");
    for (options, cause) in [
        (valid.replace(&key, &secret), "not a public key"),
        (
            valid.replace(&key, &derive_devnet_key("foreign").public_key().to_string()),
            "proof of possession",
        ),
        (valid.replace("alpha", "edited"), "proof of possession"),
        (format!("{valid} --accounts-file list.csv"), "line 2"),
        (
            format!("{valid} --set max_transaction_cpu_us=1000"),
            "would fail",
        ),
        (
            format!("{valid} --slot 1799000000000"),
            "would make no block",
        ),
    ] {
        create_genesis(options).expect_failure(cause);
    }
    create_genesis(valid).expect_success();
}

#[test]
fn prepared_transaction_does_not_undo_a_later_change() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let [first, second] = ["first", "second"].map(|file| generate_key(&devnet, file));
    for (index, (prepared_change, later_change, changed_value)) in [
        (
            "epoch schedule --capacity 12000",
            "epoch schedule --set deployment_delay_slots=3",
            "epoch",
        ),
        (
            &format!("account recover player0 --public-key {first}"),
            &format!("account recover player0 --public-key {second}"),
            "full_keys",
        ),
        (
            "account set-allowance player0 5",
            "account set-allowance player0 6",
            "allowance_us",
        ),
        (
            "account set-quota player0 5",
            "account set-quota player0 6",
            "storage_quota_bytes",
        ),
    ]
    .into_iter()
    .enumerate()
    {
        let file = format!("{index}.json");
        run_online(&devnet, &format!("{prepared_change} --prepare {file}")).expect_success();
        sign_as(&devnet, "operator", &file);
        run_online(&devnet, later_change).expect_success();
        run_online(&devnet, &format!("tx submit {file} --force"))
            .expect_failure(&format!("stale: {changed_value} was"));
    }
}

#[test]
fn commands_read_only_the_chain_that_the_options_name() {
    let devnets =
        [1, 2].map(|count| TestDevnet::start(&format!("--producers 1 --accounts {count}")));
    let [own, foreign] = &devnets;
    let output = (own.create_command("epoch show --devnet net"))
        .env("METERCHAIN_URL", foreign.get_url("p0"))
        .output()
        .unwrap();
    let chain: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        chain["chain_id"],
        own.get_json("p0", "/v1/chain")["chain_id"]
    );
    run_online(
        own,
        &format!("account show player1 --url {}", foreign.get_url("p0")),
    )
    .expect_failure("expected chain");
}
