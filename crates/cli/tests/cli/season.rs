//! The season example: its own tests, and scheduled calls on a running chain.

use serde_json::{Value, json};

use crate::contract::{get_contract_path, run_offline};
use crate::support::{TestDevnet, Workspace, wait_until};

const PLAYER_COUNT: usize = 450;

#[test]
fn season_passes_its_tests() {
    let workspace = Workspace::new();
    run_offline(&workspace, get_contract_path("token"), "contract build").expect_success();
    let completion = run_offline(&workspace, get_contract_path("season"), "contract test");
    let stdout = completion.expect_success().stdout;
    assert!(stdout.contains("season_pays_10000_players_once ... ok"));
}

#[test]
fn season_runs_with_no_process_beside_the_nodes() {
    let devnet = TestDevnet::start(&format!(
        "--producers 4 --followers 1 --accounts {PLAYER_COUNT}"
    ));
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    let network = format!("--devnet {}", devnet.get_path("net").display());
    for name in ["token", "season"] {
        run_offline(
            &devnet,
            get_contract_path(name),
            &format!("contract deploy {network}"),
        )
        .expect_success();
    }
    let submit_all = |calls: Vec<(String, &str, &str, Value)>| {
        let requests = Vec::from_iter(calls.into_iter().map(|(sender, contract, action, args)| {
            json!({ "sender": sender, "contract": contract, "action": action, "args": args, "max_cpu_us": 100_000 })
        }));
        for result in devnet.submit_signed("f0", &devnet.sign_requests(&requests), "?wait=final") {
            assert_eq!(result["receipt"]["outcome"], "executed", "{result}");
        }
    };
    let call_action =
        |sender: &str, action, args| submit_all(vec![(sender.into(), "season", action, args)]);
    let players = Vec::from_iter((0..PLAYER_COUNT).map(|index| format!("player{index}")));
    let call_as_players = |contract, action, args: Value| {
        submit_all(Vec::from_iter(
            players
                .iter()
                .map(|name| (name.clone(), contract, action, args.clone())),
        ));
    };
    let set_season = |duration_s| {
        call_action(
            "season",
            "set_season",
            json!({ "duration_s": duration_s, "turn_timeout_s": 1 }),
        );
    };
    let amounts = Vec::from_iter(players.iter().map(|name| json!([name, "100"])));
    submit_all(vec![(
        "token".into(),
        "token",
        "mint",
        json!({ "amounts": amounts }),
    )]);
    set_season(3_600);
    call_as_players(
        "token",
        "approve",
        json!({ "spender": "season", "amount": "100" }),
    );
    call_as_players("season", "join_season", json!({}));
    let list_pending = || run_json("contract list-scheduled season");
    let count_pending = || list_pending()["calls"].as_array().unwrap().len();

    // No opponent joins, so each match ends by its timeout.
    let open_match = |(id, name): (usize, &String)| {
        (
            name.clone(),
            "season",
            "open_match",
            json!({ "match_id": id }),
        )
    };
    submit_all(players.iter().enumerate().map(open_match).collect());
    wait_until("only the end of the season is pending", || {
        count_pending() == 1
    });
    assert_eq!(run_json("contract query season matches")["rows"], json!([]));

    call_action("player0", "buy_item", json!({}));
    run_json("contract pause token");
    call_action(
        "player0",
        "open_auction",
        json!({ "item_id": "0", "duration_s": 0 }),
    );
    let find_failure = || {
        run_json("contract list-scheduled season settle_auction 0")["calls"][0]["failure"].take()
    };
    wait_until("the settlement has failed", || !find_failure().is_null());
    let failure = find_failure();
    assert_eq!(failure["error_code"], "contract_paused");
    let id = failure["transaction_id"].as_str().unwrap();
    let receipt = run_json(&format!("tx get {id}"))["receipt"].take();
    assert_eq!(
        [
            &receipt["sender"],
            &receipt["sponsor"],
            &receipt["scheduled_key"]
        ],
        ["system", "season", "0"]
    );
    run_json(&format!("tx replay {id}"));
    let first_page = devnet.get_json("f0", "/v1/contracts/season/scheduled-calls?limit=1");
    let cursor = first_page["next_cursor"].as_str().unwrap();
    let last_page = devnet.get_json(
        "f0",
        &format!("/v1/contracts/season/scheduled-calls?cursor={cursor}"),
    );
    assert_eq!(
        last_page["calls"].as_array().unwrap().last().unwrap()["args"],
        json!({ "first_batch_index": "0" })
    );
    run_offline(
        &devnet,
        get_contract_path("token"),
        &format!("contract deploy --account season {network}"),
    )
    .expect_failure("--allow scheduled-calls:close_season");

    run_json("account set-allowance season 0");
    assert_eq!(list_pending()["wait_reason"], "allowance_exceeded");
    run_json("contract resume token");
    run_json("account set-allowance season 1000000000");
    set_season(0);
    wait_until("no call is pending", || count_pending() == 0);
    assert_eq!(
        run_json("contract query season items player0")["rows"][0]["key"],
        json!(["player0", "0"])
    );
    let balances =
        devnet.get_json("f0", "/v1/contracts/token/tables/balances/rows?limit=1000")["rows"].take();
    let count_balances = |amount| {
        (balances.as_array().unwrap().iter())
            .filter(|row| row["value"] == amount)
            .count()
    };
    assert_eq!(
        [
            count_balances("100"),
            count_balances("90"),
            count_balances("10")
        ],
        [PLAYER_COUNT - 1, 1, 1]
    );
    let history = run_json("account history season --action pay_batch");
    assert_eq!(
        history["transactions"].as_array().unwrap().len(),
        PLAYER_COUNT.div_ceil(100)
    );

    // Every stake ends up in the pot or with a winner.
    call_as_players("season", "spin", json!({}));
    let parse_amount = |amount: &Value| amount.as_str().map_or(0, |text| text.parse().unwrap());
    wait_until("every spin is settled", || {
        let rows = devnet.get_json("f0", "/v1/contracts/token/tables/balances/rows?limit=1000");
        let rows = rows["rows"].as_array().unwrap().iter();
        let coins = rows
            .filter(|row| row["key"] != "season")
            .map(|row| parse_amount(&row["value"]));
        let pot = devnet.get_json("f0", "/v1/contracts/season/tables/pot/rows");
        coins.sum::<usize>() + parse_amount(&pot["rows"][0]["value"]) == 100 * PLAYER_COUNT - 10
    });
}
