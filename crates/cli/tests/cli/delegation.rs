use serde_json::json;

use crate::support::{TestDevnet, create_request};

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
    for protocol_version in [3, 4] {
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
            if protocol_version == 4 {
                run(&format!(
                    "contract call system {action} {args} --sender operator --max-cpu-us 500"
                ))
                .expect_failure("stale_account_change");
            }
        }
    }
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
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let run = |command: &str| devnet.run_command(&format!("{command} --devnet net"));
    run("account allow-deploy player0 --prepare grant.json").expect_success();
    run("account set-allowance player0 1000").expect_success();
    run("tx submit grant.json").expect_failure("stale: revocation_count");
}

#[test]
fn signed_addition_reinstates_no_removed_session_key() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let public_key = (devnet.run_command("key generate new.key").expect_success()).stdout;
    let public_key = public_key.trim();
    let scope = json!({ "session": { "contract": "arcade", "expiry_slot": 1_u64 << 40 } });
    let args = json!({ "key": { "public_key": public_key, "scope": scope } });
    let mut request = create_request("player0", "add_key", args);
    request["contract"] = json!("system");
    let lines = devnet.sign_requests(&[request.clone(), request]);
    devnet.submit_signed("p0", &lines[..1], "?wait=final");
    devnet.run_json(&format!(
        "account remove-key player0 --devnet net --public-key {public_key}"
    ));
    let results = devnet.submit_signed("p0", &lines[1..], "?wait=final");
    assert_eq!(results[0]["receipt"]["error_code"], "stale_account_change");
}
