//! Several calls in one transaction, lists of scopes and passkeys, through the commands and the Rust client.

use meterchain_client::{Client, DEFAULT_LIFETIME_SLOTS, TransactionResult};
use meterchain_testkit::{SoftwarePasskey, parse_name};
use meterchain_types::{Transaction, TransactionOptions};
use serde_json::json;

use crate::support::{RUNTIME, TestDevnet, create_request};

const TRANSFER: &str = r#"arcade transfer {"to":"player1","amount":5}"#;

#[test]
fn commands_send_prepare_sign_replay_and_export_several_calls() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let call = format!("contract call --sender player0 {TRANSFER} --then arcade roll {{}}");
    let receipt = devnet.run_json(&format!("{call} --devnet net"))["receipt"].take();
    assert_eq!(
        receipt["leading_calls"][0]["args"],
        json!({ "to": "player1", "amount": "5" })
    );
    let replay = run(&format!("tx replay {}", receipt["id"].as_str().unwrap())).expect_success();
    assert!(
        replay.stdout.contains("arcade.transfer {")
            && replay.stdout.contains("arcade.roll returned")
    );
    run(&format!("{call} --then {TRANSFER}"))
        .expect_failure("draw_before_last_call in call 1, arcade.roll");
    run(&format!(
        "{call}{}",
        format!(" --then {TRANSFER}").repeat(7)
    ))
    .expect_failure("9 calls, expected 1 to 8");

    run(&format!("{call} --prepare calls.json")).expect_success();
    let summary = devnet
        .run_command("tx show calls.json")
        .expect_success()
        .stdout;
    assert!(summary.contains("calls arcade.transfer with"), "{summary}");
    devnet.write_file(
        "player0.key",
        hex::encode(meterchain_crypto::derive_devnet_key("player0").to_seed()),
    );
    let permissions = std::os::unix::fs::PermissionsExt::from_mode(0o600);
    std::fs::set_permissions(devnet.get_path("player0.key"), permissions).unwrap();
    devnet
        .run_command("tx cosign calls.json --key-file player0.key")
        .expect_success();
    run("tx submit calls.json").expect_success();

    let mut request = create_request("player0", "roll", json!({}));
    request["leading_calls"] = json!([{ "contract": "arcade", "action": "transfer", "args": { "to": "player1", "amount": 5 } }]);
    devnet.submit_signed("p0", &devnet.sign_requests(&[request]), "?wait=final");
    let row = devnet.get_json("p0", "/v1/contracts/arcade/tables/balances/rows/player1");
    assert_eq!(row["value"], "1000000000015");

    let history = run("account history player0 --action transfer")
        .expect_success()
        .stdout;
    assert_eq!(history.matches("arcade.transfer+arcade.roll").count(), 3);
    run("contract call --sender player0 arcade roll").expect_success();
    let totals = run("account history player0 --totals")
        .expect_success()
        .stdout;
    let counts =
        (totals.lines().skip(1)).map(|line| Vec::from_iter(line.split_whitespace().take(2)));
    assert_eq!(
        Vec::from_iter(counts),
        [["arcade.roll", "1"], ["arcade.transfer+arcade.roll", "3"],]
    );
    run("export receipts --action transfer --from 1h --output calls.csv").expect_success();
    let text = devnet.read_file("calls.csv");
    let rows = Vec::from_iter(text.lines().skip(1));
    assert_eq!(rows.len(), 3, "{text}");
    assert!(
        rows.iter()
            .all(|row| row.contains(r#""transfer","executed",,0,0,"#) && row.ends_with(",0")),
        "{text}"
    );
}

#[test]
fn session_key_and_offer_list_their_calls() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let public_key = devnet
        .run_command("key generate session.key")
        .expect_success()
        .stdout;
    run("account sponsor player1 --player-allowance-us 100000 --contract arcade:roll,shop")
        .expect_success();
    run(&format!(
        "account add-session-key player0 --contract arcade:roll --contract shop --sponsor player1 --public-key {}",
        public_key.trim()
    ))
    .expect_success();
    assert!(
        run("account show player0")
            .expect_success()
            .stdout
            .contains("for arcade:roll, shop until")
    );
    let call = "contract call --sender player0 --key-file session.key";
    run(&format!("{call} arcade roll --sponsor player1")).expect_success();
    run(&format!("{call} {TRANSFER} --then arcade roll {{}}"))
        .expect_failure("to call arcade.transfer");
    run(&format!("{call} {TRANSFER} --sponsor player1"))
        .expect_failure("does not sponsor arcade.transfer");

    let offer = "account sponsor player1 --player-allowance-us 100000 --contract arcade";
    run(offer).expect_failure("--replace");
    run(&format!("{offer} --replace")).expect_success();
}

#[test]
fn passkey_signs_and_finds_its_account() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --gateways 1 --accounts 2");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let passkey = SoftwarePasskey::derive("phone");
    let key = format!("hex:{}", passkey.public_key());
    run(&format!("account find {key}")).expect_failure("no account has");
    run(&format!(
        "account create ann --allowance-us 0 --public-key {key}"
    ))
    .expect_success();
    run(&format!("account add-key player1 --public-key {key}")).expect_success();
    run("account set-role player0 --raise-allowances 9000 --actions-per-day 5").expect_success();
    run("account set-allowance ann 9001 --sender player0").expect_failure("unauthorized");
    run("account set-allowance ann 9000 --sender player0").expect_success();
    assert_eq!(
        run(&format!("account find {key}")).expect_success().stdout,
        "ann\nplayer1\n"
    );

    let client = Client::new([devnet.get_url("g0")]).unwrap();
    let result: TransactionResult = RUNTIME.block_on(async {
        let status = client.select_node().await.unwrap();
        let transaction = Transaction {
            sender: parse_name("ann"),
            contract: parse_name("arcade"),
            action: parse_name("roll"),
            args: Vec::new(),
            max_cpu_us: 1_000,
            expiry_slot: client.get_current_slot() + DEFAULT_LIFETIME_SLOTS,
            salt: 0,
            options: TransactionOptions::default(),
        };
        let signed = passkey.sign_transaction(&status.chain_id, transaction);
        client
            .submit_until_final(&[signed])
            .await
            .unwrap()
            .remove(0)
    });
    assert_eq!(result.receipt.unwrap()["outcome"], "executed");
    for node_name in ["p0", "g0"] {
        let page = devnet.get_json(
            node_name,
            &format!(
                "/v1/keys/{}/accounts?cursor=ann&proof=true",
                passkey.public_key()
            ),
        );
        assert_eq!(
            (&page["accounts"], &page["proofs"][0]["value"]),
            (&json!(["player1"]), &json!(""))
        );
    }
}
