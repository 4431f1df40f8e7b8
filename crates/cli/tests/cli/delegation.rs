use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::http::{StatusCode, Uri};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use meterchain_client::{DEFAULT_LIFETIME_SLOTS, NodeClient};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{SignedTransaction, decode, get_slot};
use serde_json::{Value, json};
use tokio::sync::Barrier;

use crate::support::{RUNTIME, TestDevnet, create_request};

#[test]
fn delegates_create_ban_and_pause_within_their_role() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let roll = "contract call arcade roll --sender player1 --max-cpu-us 500";
    run("account create ann --allowance-us 900 --sender player0").expect_failure("unauthorized");
    run("account set-role player0 --create-accounts 900 --ban --pause --actions-per-day 5")
        .expect_success();
    run("account create ann --allowance-us 901 --sender player0").expect_failure("unauthorized");
    run("account create ann --allowance-us 900 --sender player0").expect_success();
    let role = devnet.get_json("p0", "/v1/accounts/player0")["role"].take();
    assert_eq!(role["available_action_count"], 4);
    assert_eq!(role["rights"]["max_allowance_us"], "900");

    run("account ban player1 --sender player0").expect_success();
    assert_eq!(
        devnet.get_json("p0", "/v1/accounts/player1")["is_banned"],
        true
    );
    run(roll).expect_failure("banned");
    run("account unban player1 --sender player0").expect_success();

    run("contract pause arcade --sender player0").expect_success();
    assert_eq!(
        devnet.get_json("p0", "/v1/contracts/arcade")["is_paused"],
        true
    );
    run(roll).expect_failure("paused");
    let row = devnet.get_json("p0", "/v1/contracts/arcade/tables/balances/rows/player1");
    assert_eq!(row["value"], "1000000000000");
    run("contract resume arcade --sender player0").expect_success();
    run("contract set-draw-limit arcade 299999").expect_success();
    let contract = devnet.get_json("p0", "/v1/contracts/arcade");
    assert_eq!(contract["draw_limit_fuel"], "299999");
    run(roll).expect_failure("draw_limit_exceeded");
    run("contract set-draw-limit arcade 300000").expect_success();
    run(roll).expect_success();

    run("account ban player1 --sender player0").expect_failure("role_limit_exceeded");
    run("account revoke-role player0").expect_success();
    run("account ban player1 --sender player0").expect_failure("unauthorized");
}

#[test]
fn sponsor_pays_up_to_the_limit_of_each_player_with_pending_bills_counted() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2 --allowance-us 0");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    let roll = "contract call arcade roll --sender player0 --sponsor arcade";
    run(roll).expect_failure("does not sponsor");
    run("account sponsor arcade --player-allowance-us 1000").expect_success();
    run(roll).expect_success();

    let requests = [(); 3].map(|()| {
        let mut request = create_request("player1", "roll", json!({}));
        (request["sponsor"], request["max_cpu_us"]) = (json!("arcade"), json!(400));
        request
    });
    let results = devnet.submit_signed("p0", &devnet.sign_requests(&requests), "?wait=final");
    let charges_us = Vec::from_iter(
        results
            .iter()
            .filter_map(|result| result["receipt"]["charged_us"].as_u64()),
    );
    assert_eq!(charges_us.len(), 2, "{results:?}");
    let account = devnet.get_json("p0", "/v1/accounts/player1?sponsor=arcade");
    assert_eq!(account["cpu"]["used_us"], "0");
    assert_eq!(
        account["sponsored_cpu"]["used_us"],
        charges_us.iter().sum::<u64>().to_string()
    );

    run("account end-sponsorship arcade").expect_success();
    run(roll).expect_failure("does not sponsor");
}

#[test]
fn prepared_grant_reaches_no_key_that_was_added_meanwhile() {
    for protocol_version in [3, 4, 5] {
        let devnet = TestDevnet::start(&format!(
            "--producers 1 --accounts 1 --allowance-us 1000 --protocol-version {protocol_version}"
        ));
        let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
        let grants = [
            "set-role player0 --ban --actions-per-day 5",
            "allow-deploy player0",
            "set-allowance player0 2000",
            "set-quota player0 1000",
        ];
        for (index, grant) in grants.iter().enumerate() {
            run(&format!("account {grant} --prepare {index}.json")).expect_success();
        }
        let public_key = devnet
            .run_command("key generate other.key")
            .expect_success()
            .stdout;
        run(&format!(
            "account recover player0 --public-key {}",
            public_key.trim()
        ))
        .expect_success();
        for index in 0..grants.len() {
            run(&format!("tx submit {index}.json")).expect_failure("stale: full_keys");
            // The chain decides if the keys change after that check.
            let prepared = devnet.run_json(&format!("tx show {index}.json"))["transaction"].take();
            let (action, args) = (prepared["action"].as_str().unwrap(), &prepared["args"]);
            if protocol_version >= 4 {
                run(&format!(
                    "contract call system {action} {args} --sender operator --max-cpu-us 500"
                ))
                .expect_failure("stale_account_change");
            }
        }
    }
}

const LINK_OPTIONS: &str = "--link https://game.example/game --devnet net";

#[test]
fn prepared_grant_lists_a_recovery_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let recovery = devnet.run_json(&format!("account recover player0 {LINK_OPTIONS}"));
    assert!(
        recovery["link"].is_string() && recovery["receipt"].is_object(),
        "{recovery}"
    );
    devnet.run_json("account allow-deploy player0 --prepare grant.json --devnet net");
    let account = devnet.get_json("p0", "/v1/accounts/player0");
    let public_key = account["keys"][0]["public_key"].as_str().unwrap();
    let summary = devnet.run_command("tx show grant.json").expect_success();
    assert!(summary.stdout.contains(public_key), "{}", summary.stdout);

    devnet.run_json(&format!("account recover player0 {LINK_OPTIONS}"));
    (devnet.run_command("tx submit grant.json --devnet net"))
        .expect_failure("stale: recovery_keys");
}

#[test]
fn link_that_cannot_be_redeemed_replaces_no_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2 --protocol-version 5");
    devnet.run_json("account set-allowance player0 0 --devnet net");
    let get_keys = || devnet.get_json("p0", "/v1/accounts/player0")["keys"].take();
    let keys = get_keys();
    (devnet.run_command(&format!("account recover player0 {LINK_OPTIONS}")))
        .expect_failure("account set-allowance");
    assert_eq!(get_keys(), keys);
    devnet.run_json("account ban player1 --devnet net");
    devnet.run_json(&format!("account recover player1 {LINK_OPTIONS}"));
    let late_options = "--prepare late.json --valid-from 30h";
    (devnet.run_command(&format!(
        "account recover player1 {LINK_OPTIONS} {late_options}"
    )))
    .expect_failure("--expires");
}

#[test]
fn signed_change_of_keys_or_rights_does_not_undo_a_later_recovery() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let keys = devnet.run_json("account show player0 --devnet net")["keys"].take();
    let requests = [
        (
            "set_role",
            json!({ "account": "player0", "role": { "actions_per_day": 1 } }),
        ),
        (
            "set_deploy_permission",
            json!({ "account": "player0", "can_deploy": true }),
        ),
        (
            "set_keys",
            json!({ "account": "player0", "keys": keys, "threshold": 1 }),
        ),
    ]
    .map(|(action, args)| {
        let mut request = create_request("operator", action, args);
        request["contract"] = json!("system");
        request
    });
    let delayed = devnet.sign_requests(&requests);
    let public_key = (devnet.run_command("key generate new.key").expect_success()).stdout;
    devnet.run_json(&format!(
        "account recover player0 --devnet net --public-key {}",
        public_key.trim()
    ));
    for (lines, expected) in [
        (delayed, json!("stale_account_change")),
        (devnet.sign_requests(&requests), json!(null)),
    ] {
        for line in lines {
            let receipt = devnet.submit_signed("p0", &[line], "?wait=final")[0]["receipt"].take();
            assert!(receipt.is_object());
            assert_eq!(receipt["error_code"], expected, "{receipt}");
        }
    }
}

#[test]
fn prepared_grant_is_not_sent_after_a_revocation() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1 --protocol-version 4");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    run("account allow-deploy player0 --prepare grant.json").expect_success();
    run("account set-allowance player0 1000").expect_success();
    run("tx submit grant.json").expect_failure("stale: revocation_count");
}

#[test]
fn prepared_grant_fails_after_a_revocation_that_changes_no_value() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    run("account allow-deploy player0 --prepare grant.json").expect_success();
    run("account allow-deploy player0 --revoke").expect_success();
    let args = devnet.run_json("tx show grant.json")["transaction"]["args"].take();
    run(&format!(
        "contract call system set_deploy_permission {args} --sender operator --max-cpu-us 500"
    ))
    .expect_failure("stale_account_change");
}

#[test]
fn sponsored_player_starts_and_ends_a_session_and_a_second_offer_is_refused() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    run("account set-allowance player0 0").expect_success();
    run("account sponsor arcade --player-allowance-us 1").expect_success();
    run("account sponsor arcade --player-allowance-us 1000000").expect_success();
    run("account sponsor arcade --contract system --player-allowance-us 1")
        .expect_failure("arcade sponsors arcade, and an account has one offer");
    let public_key = (devnet.run_command("key generate new.key").expect_success()).stdout;
    let options = format!(
        "player0 --public-key {} --sponsor arcade",
        public_key.trim()
    );
    run(&format!(
        "account add-session-key {options} --contract arcade"
    ))
    .expect_success();
    run(&format!("account remove-key {options}")).expect_success();
}

#[test]
fn signed_addition_reinstates_no_removed_session_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let public_key = (devnet.run_command("key generate new.key").expect_success()).stdout;
    let public_key = public_key.trim();
    let scope = json!({ "session": { "contract": "arcade", "expiry_slot": 1_u64 << 40 } });
    let args = json!({ "key": { "public_key": public_key, "scope": scope } });
    let request = create_system_request("player0", "add_key", args);
    let lines = devnet.sign_requests(&[request.clone(), request]);
    devnet.submit_signed("p0", &lines[..1], "?wait=final");
    devnet.run_json(&format!(
        "account remove-key player0 --devnet net --public-key {public_key}"
    ));
    let results = devnet.submit_signed("p0", &lines[1..], "?wait=final");
    assert_eq!(results[0]["receipt"]["error_code"], "stale_account_change");
}

fn create_system_request(sender: &str, action: &str, args: Value) -> Value {
    let mut request = create_request(sender, action, args);
    request["contract"] = json!("system");
    request
}

/// Returns the error codes of `lines`, each of which is final before the next is sent.
fn submit_in_order(devnet: &TestDevnet, lines: &[Value]) -> Vec<Value> {
    let submit = |line| {
        let receipt = devnet.submit_signed("p0", line, "?wait=final")[0]["receipt"].take();
        assert!(receipt.is_object(), "{line:?} has no receipt");
        receipt["error_code"].clone()
    };
    lines.chunks(1).map(submit).collect()
}

/// Signs `changes[0]`, runs both changes, and returns the error code of the signed one.
fn run_delayed_change(devnet: &TestDevnet, action: &str, changes: &[Value; 2]) -> Value {
    let sign = |args: &Value| {
        devnet.sign_requests(&[create_system_request("operator", action, args.clone())])
    };
    let delayed = sign(&changes[0]);
    for args in changes {
        assert_eq!(submit_in_order(devnet, &sign(args)), [Value::Null]);
    }
    submit_in_order(devnet, &delayed).remove(0)
}

#[test]
fn signed_ban_or_pause_undoes_no_later_change() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    for values in [[true, false], [false, true]] {
        let bans = values.map(|value| json!({ "account": "player0", "is_banned": value }));
        let pauses = values.map(|value| json!({ "contract": "arcade", "is_paused": value }));
        for (action, changes) in [("set_banned", bans), ("set_paused", pauses)] {
            let error_code = run_delayed_change(&devnet, action, &changes);
            assert_eq!(error_code, "stale_account_change", "{changes:?}");
        }
    }
}

#[test]
fn signed_allowance_undoes_no_later_change() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let changes =
        ["1000", "2000"].map(|value| json!({ "account": "player0", "allowance_us": value }));
    assert_eq!(
        run_delayed_change(&devnet, "set_allowance", &changes),
        "stale_account_change"
    );
}

#[test]
fn signed_batch_creates_an_account_and_sets_its_limits() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let keys = devnet.get_json("p0", "/v1/accounts/player0")["keys"].take();
    let creation = json!({ "name": "ann", "keys": keys, "threshold": 1, "allowance_us": "1000", "used_us": "0" });
    let requests = [
        ("create_account", creation),
        (
            "set_quota",
            json!({ "account": "ann", "storage_quota_bytes": "1000" }),
        ),
        (
            "set_allowance",
            json!({ "account": "ann", "allowance_us": "2000" }),
        ),
        ("set_banned", json!({ "account": "ann", "is_banned": true })),
    ]
    .map(|(action, args)| create_system_request("operator", action, args));
    let error_codes = submit_in_order(&devnet, &devnet.sign_requests(&requests));
    assert_eq!(error_codes, vec![Value::Null; 4]);
}

#[test]
fn signed_batch_replaces_a_session_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let [old_key, new_key] = ["old", "new"].map(|name| {
        let output = devnet.run_command(&format!("key generate {name}.key"));
        let scope = json!({ "session": { "contract": "arcade", "expiry_slot": 1_u64 << 40 } });
        json!({ "public_key": output.expect_success().stdout.trim(), "scope": scope })
    });
    let requests = [
        ("add_key", json!({ "key": old_key })),
        ("remove_key", json!({ "public_key": old_key["public_key"] })),
        ("add_key", json!({ "key": new_key })),
    ]
    .map(|(action, args)| create_system_request("player0", action, args));
    let error_codes = submit_in_order(&devnet, &devnet.sign_requests(&requests));
    assert_eq!(error_codes, vec![Value::Null; 3]);
}

/// The proxy answers a read of an account 3 s after the three others have arrived, and fails the
/// second request for the chain.
#[test]
fn batch_of_bans_reads_its_accounts_concurrently_and_outlasts_a_failed_request() {
    let devnet = TestDevnet::start("--producers 1 --accounts 4 --protocol-version 4");
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    let (barrier, chain_request_count) = (Arc::new(Barrier::new(4)), Arc::new(AtomicUsize::new(0)));
    let request_count = chain_request_count.clone();
    let forward = move |uri: Uri| async move {
        if uri.path().starts_with("/v1/accounts/") {
            barrier.wait().await;
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
        if uri.path() == "/v1/chain" && request_count.fetch_add(1, Ordering::Relaxed) == 1 {
            return Err(StatusCode::SERVICE_UNAVAILABLE);
        }
        (node.get_bytes(&uri.to_string()).await).map_err(|_| StatusCode::BAD_GATEWAY)
    };
    let listener = (RUNTIME.block_on(tokio::net::TcpListener::bind("127.0.0.1:0"))).unwrap();
    let address = listener.local_addr().unwrap();
    RUNTIME.spawn(axum::serve(listener, axum::Router::new().fallback(forward)).into_future());
    let input = String::from_iter((0..4).map(|index| {
        let args = json!({ "account": format!("player{index}"), "is_banned": true });
        format!(
            "{}\n",
            create_system_request("operator", "set_banned", args)
        )
    }));
    let start_slot = get_slot(SystemClock.now_us());
    let output = devnet.run_with_input(&format!("tx sign --url {address}"), &input);
    let lines = output.expect_success().parse_json_lines();
    let bytes = STANDARD.decode(lines[0]["transaction"].as_str().unwrap());
    let transaction: SignedTransaction = decode(&bytes.unwrap()).unwrap();
    let lifetime_slots = transaction.body().expiry_slot - start_slot;
    assert!(
        lifetime_slots >= DEFAULT_LIFETIME_SLOTS + 6,
        "{lifetime_slots}"
    );
    assert_eq!(submit_in_order(&devnet, &lines), vec![Value::Null; 4]);
    assert_eq!(chain_request_count.load(Ordering::Relaxed), 3);
}
