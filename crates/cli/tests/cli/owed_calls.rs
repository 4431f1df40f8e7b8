//! Calls after a draw and account recovery, before and after a running chain moves to version 3.

use serde_json::{Value, json};

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::monitoring::read_metrics;
use crate::support::{TestDevnet, is_ready, wait_until};

/// It is deployed as the game and as the vault that pays its prizes.
const SOURCE: &str = r#"
    #[table] const TOTALS: Table<Name, u8> = Table::new("totals");
    #[action] pub fn play(prize: u8) {
        reserve_fuel(500_000).next_u64();
        pay::call(get_sender(), prize).send_to(&Name::new("vault"));
    }
    #[action] pub fn pay(to: Name, amount: u8) { TOTALS.update(&to, |total| *total += amount) }"#;

#[test]
fn prizes_stay_owed_once_a_live_chain_has_moved_to_version_3() {
    let devnet =
        TestDevnet::start("--producers 4 --followers 1 --accounts 100 --protocol-version 2");
    devnet.run_json("contract new game");
    write_source(&devnet, "game", SOURCE);
    for account in ["game", "vault"] {
        let command = format!("contract deploy --devnet ../net --account {account}");
        run_offline(&devnet, "game", &command).expect_success();
    }
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    let run_command = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let play = |prize: u8| -> Value {
        let args = json!({ "prize": prize });
        let request = json!({
            "sender": "player99", "contract": "game", "action": "play", "args": args, "max_cpu_us": 5_000,
        });
        let signed = devnet.sign_requests(&[request]);
        let brief = devnet
            .submit_signed("f0", &signed, "?wait=final&receipts=brief")
            .remove(0);
        assert_eq!(brief["receipt"]["outcome"], "executed");
        assert_eq!(brief["receipt"]["failed_call_count"], 1);
        devnet.submit_signed("f0", &signed, "?wait=final")[0]["receipt"].take()
    };
    let set_role = "account set-role player98 --recover-accounts 5000 --actions-per-day 5";

    run_json("contract pause vault");
    devnet.run_under_load(|| {
        assert_eq!(play(1)["calls"], Value::Null);
        run_command(set_role).expect_failure("protocol version 2");
        run_json("epoch schedule --protocol-version 3");
        wait_until("version 3 starts", || {
            devnet.get_json("f0", "/v1/chain")["protocol_version"] == 3
        });
        assert_eq!(run_json("tx list-owed"), json!([]));
    });

    let call = play(200)["calls"][0].take();
    assert_eq!(call["error_code"], "contract_paused");
    assert_eq!(call["args"], json!({ "to": "player99", "amount": 200 }));
    let id = call["id"].as_str().unwrap();
    let status = run_json(&format!("tx get {id}"));
    assert_eq!(
        (&status["is_owed"], &status["receipt"]),
        (&json!(true), &call)
    );
    let retry = format!("tx retry {id} --sender player97");
    run_command(&retry).expect_failure("contract_paused");
    run_json("contract resume vault");
    let retry_id = run_json(&retry)["id"].take();
    run_command(&retry).expect_failure("call_not_owed");
    assert_eq!(run_json(&format!("tx get {id}"))["is_owed"], false);
    run_json(&format!("tx replay {}", retry_id.as_str().unwrap()));

    // The total overflows, so these two calls write nothing and stay owed.
    let calls = [100, 101].map(|prize| play(prize)["calls"][0].take());
    assert_eq!(calls[0]["outcome"], "rejected");
    assert_eq!(
        run_json("contract query vault totals player99")["value"],
        200
    );
    let owed_calls = run_json("tx list-owed --debtor game --sender player99");
    assert_eq!(owed_calls.as_array().unwrap().len(), 2);
    assert_eq!(run_json("tx list-owed --debtor vault"), json!([]));
    let first_page = devnet.get_json("f0", "/v1/owed-calls?limit=1");
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let second_page = devnet.get_json("f0", &format!("/v1/owed-calls?limit=1&cursor={cursor}"));
    assert_eq!(
        json!([first_page["calls"][0], second_page["calls"][0]]),
        owed_calls
    );
    assert_eq!(second_page["next_cursor"], Value::Null);
    run_command(&format!("tx get {}01", &id[..64])).expect_failure("unknown_call");
    let cancelled_id = calls[0]["id"].as_str().unwrap();
    run_json(&format!("tx cancel-owed {cancelled_id}"));
    run_command(&format!("tx cancel-owed {id}")).expect_failure("call_not_owed");
    for (id, is_cancelled) in [(cancelled_id, true), (id, false)] {
        let status = run_json(&format!("tx get {id}"));
        assert_eq!(status["is_owed"], false);
        assert_eq!(status["is_cancelled"], is_cancelled);
    }
    for expected in [
        "meterchain_failed_calls_total 4",
        "meterchain_settled_calls_total 1",
    ] {
        wait_until(expected, || {
            read_metrics(&devnet, "f0")
                .lines()
                .any(|line| line == expected)
        });
    }

    run_json(set_role);
    run_json("account create guest --allowance-us 5000");
    let key = devnet.run_json("key generate guest.key")["public_key"].take();
    let recover = |name: &str| {
        let key = key.as_str().unwrap();
        run_command(&format!(
            "account recover {name} --public-key {key} --sender player98"
        ))
    };
    recover("game").expect_failure("unauthorized");
    recover("guest").expect_success();
    run_json("contract call arcade roll --sender guest --key-file guest.key");
    run_json("verify --timeout 180");
}

#[test]
fn calls_beyond_the_debtors_limit_are_listed_and_retried_from_their_block() {
    const SOURCE: &str = r#"
        #[action] pub fn play() {
            reserve_fuel(4_000_000).next_u64();
            for index in 0..16 { store::call(index, "x".repeat(4_000)).send_to(&Name::new("vault")); }
        }
        #[action] pub fn store(index: u8, text: String) { let _ = (index, text); }"#;
    const PLAYER_COUNT: usize = 20;
    let devnet = TestDevnet::start(&format!("--producers 1 --accounts {PLAYER_COUNT}"));
    devnet.run_json("contract new game");
    write_source(&devnet, "game", SOURCE);
    for account in ["game", "vault"] {
        let command = format!("contract deploy --devnet ../net --account {account}");
        run_offline(&devnet, "game", &command).expect_success();
    }
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    let usage = devnet.get_json("p0", "/v1/contracts/game")["storage_used_bytes"].take();
    run_json(&format!(
        "account set-quota game {}",
        usage.as_str().unwrap()
    ));
    run_json("contract pause vault");
    let requests = Vec::from_iter((0..PLAYER_COUNT).map(|index| {
        json!({ "sender": format!("player{index}"), "contract": "game", "action": "play", "max_cpu_us": 50_000 })
    }));
    for result in devnet.submit_signed("p0", &devnet.sign_requests(&requests), "?wait=final") {
        assert_eq!(
            result["receipt"]["outcome"], "executed",
            "{}",
            result["receipt"]["error_code"]
        );
    }
    let list_ids = || {
        let calls = run_json("tx list-owed");
        let calls = calls.as_array().unwrap().iter();
        Vec::from_iter(calls.map(|call| call["id"].as_str().unwrap().to_owned()))
    };
    let mut ids = list_ids();
    assert_eq!(ids.len(), 16 * PLAYER_COUNT);
    let has_proof =
        |id: &String| devnet.get_json("p0", &format!("/v1/calls/{id}"))["proof"].is_string();
    let id = ids.remove(ids.iter().position(has_proof).unwrap());
    run_json("contract resume vault");
    run_json(&format!("tx retry {id} --sender player0"));
    assert_eq!(run_json(&format!("tx get {id}"))["is_owed"], false);
    assert_eq!(list_ids(), ids);
}

/// Each play owes 84 KB while the vault is paused.
const LARGE_PRIZE_SOURCE: &str = r#"
    #[action] pub fn play() {
        reserve_fuel(5_000_000).next_u64();
        for _ in 0..128 { pay::call([7; 500]).send_to(&Name::new("vault")); }
    }
    #[action] pub fn pay(prize: [u8; 500]) { assert_eq!(prize[499], 7) }"#;

#[test]
fn call_of_a_digest_stays_payable_after_every_node_was_replaced_from_a_snapshot() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 20");
    devnet.run_json("contract new game");
    write_source(&devnet, "game", LARGE_PRIZE_SOURCE);
    for account in ["game", "vault"] {
        let command = format!("contract deploy --devnet ../net --account {account}");
        run_offline(&devnet, "game", &command).expect_success();
    }
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    run_json("account set-quota game 100000");
    run_json("contract pause vault");
    let create_play = |index| json!({ "sender": format!("player{index}"), "contract": "game", "action": "play", "args": {}, "max_cpu_us": 50_000 });
    let signed = devnet.sign_requests(&Vec::from_iter((0..16).map(create_play)));
    let results = devnet.submit_signed("p0", &signed, "?wait=final&receipts=brief");
    let read_proof = |node_name, id: &str| {
        devnet.get_json(node_name, &format!("/v1/calls/{id}"))["proof"].take()
    };
    let mut ids = Vec::from_iter(
        (results.iter()).map(|result| format!("{}7f", result["id"].as_str().unwrap())),
    );
    ids.retain(|id| read_proof("p0", id).is_string());
    assert!(ids.len() > 1, "{results:?}");

    // The follower never has the blocks of the plays.
    devnet.wipe_node("f0");
    let height = devnet.get_height("p0") + 1;
    devnet.wait_for_height("p0", height + 2);
    devnet.edit_config("f0", |config| {
        config.storage.snapshot_sync_min_height = Some(1)
    });
    devnet.run_verb("start f0");
    let url = devnet.get_url("f0");
    wait_until("f0 is ready", || is_ready(&url));
    assert!(devnet.get_json("f0", "/v1/status")["first_height"].as_u64() > Some(height));
    for id in &ids {
        assert_eq!(read_proof("f0", id), read_proof("p0", id));
    }

    // Only its snapshot survives.
    let exported = devnet.run_json(&format!(
        "snapshot export --url {url} --output state.snapshot"
    ));
    for node_name in ["f0", "p0"] {
        devnet.wipe_node(node_name);
    }
    let mut bytes = std::fs::read(devnet.get_path("state.snapshot")).unwrap();
    let offset = bytes.iter().rposition(|byte| *byte == 7).unwrap();
    bytes[offset - 100] ^= 1;
    devnet.write_file("forged.snapshot", bytes);
    let config = "--config net/nodes/p0/config.toml";
    (devnet.run_command(&format!("snapshot import {config} forged.snapshot")))
        .expect_failure("match no digest");
    devnet.run_json(&format!("snapshot import {config} state.snapshot"));
    devnet.run_json(&format!(
        "chain resume {config} --height {}",
        exported["height"]
    ));
    devnet.run_verb("up --detach");
    run_json("contract resume vault");
    for id in &ids {
        let result = run_json(&format!("tx retry {id} --sender player19"));
        assert_eq!(result["receipt"]["outcome"], "executed");
    }
}
