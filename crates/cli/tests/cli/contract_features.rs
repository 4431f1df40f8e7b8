//! Debug messages, composite types views and the marketplace example on a running chain.

use serde_json::{Value, json};

use crate::contract::{get_contract_path, run_offline};
use crate::contract_safety::write_source;
use crate::support::TestDevnet;
use crate::upgrade_checks::{deploy_source, fill_rows, start_contract_devnet};

const PICK_SOURCE: &str =
    r#"#[action] pub fn pick(index: u8) -> u8 { log!("index {index}"); [7][usize::from(index)] }"#;

#[test]
fn messages_appear_in_simulations_and_replays_but_not_in_blocks() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("contract new game");
    write_source(&devnet, "game", PICK_SOURCE);
    run_offline(&devnet, "game", "contract deploy --devnet ../net").expect_success();
    let message =
        "panicked at src/lib.rs:3:65: index out of bounds: the len is 1 but the index is 4";
    let expected = json!([
        { "contract": "game", "message": "index 4", "is_panic": false },
        { "contract": "game", "message": message, "is_panic": true },
    ]);
    let call = r#"contract call --devnet net --sender player0 game pick {"index":4}"#;
    assert_eq!(
        devnet.run_json(&format!("{call} --simulate"))["logs"],
        expected
    );
    devnet.run_command(call).expect_failure(message);

    let result = devnet
        .run_command(&format!("{call} --max-cpu-us 5000 --json"))
        .expect_failure("unreachable")
        .parse_json();
    assert!(!result.to_string().contains("index 4"), "{result}");
    let replay = format!("tx replay --devnet net {}", result["id"].as_str().unwrap());
    assert_eq!(devnet.run_json(&replay)["logs"], expected);
    assert!(devnet.run_command(&replay).stdout.contains(message));
}

#[test]
fn project_deploys_on_protocol_version_1() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1 --protocol-version 1");
    devnet.run_json("contract new game");
    write_source(&devnet, "game", PICK_SOURCE);
    run_offline(&devnet, "game", "contract build").expect_success();
    devnet
        .run_command("contract deploy --devnet net --module game/game.wasm")
        .expect_failure("contract build --protocol-version 1");
    run_offline(&devnet, "game", "contract deploy --devnet ../net").expect_success();
    let call = "contract call --devnet net --sender player0 game pick";
    assert_eq!(
        devnet.run_json(&format!(r#"{call} {{"index":0}}"#))["receipt"]["return_value"],
        7
    );
    devnet
        .run_command(&format!(r#"{call} {{"index":1}}"#))
        .expect_failure("unreachable");
}

#[test]
fn versioned_rows_survive_an_upgrade_and_views_need_no_sender() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("contract new quest");
    let deploy_variants = |variants: &str| {
        let source = format!(
            r#"#[derive(Data)] pub enum Hero {{ {variants} }}
               #[table] const HEROES: IndexedTable<String, Hero> = IndexedTable::new("heroes", &[&BY_SIZE]);
               #[table] const BY_SIZE: Index<String, Hero, u32> = Index::new("by_size", |_, hero| hero.to_bytes().len() as u32);
               #[action] pub fn save(name: String, hero: Hero) {{ HEROES.set(&name, &hero) }}
               #[view] pub fn list() -> BTreeMap<String, Hero> {{ HEROES.iter().collect() }}"#
        );
        write_source(&devnet, "quest", &source);
        run_offline(&devnet, "quest", "contract deploy --devnet ../net")
    };
    let save_hero = |name: &str, hero: &Value| {
        let args = json!({ "name": name, "hero": hero });
        devnet.run_json(&format!(
            "contract call --devnet net --sender player0 quest save {args}"
        ))
    };
    let (first, second) = (json!({ "v1": { "gold": 3 } }), json!({ "v2": ["9", true] }));
    deploy_variants("V1 { gold: u32 }").expect_success();
    save_hero("Z,/+%", &first);
    deploy_variants("V1 { gold: u64 }").expect_failure("table heroes.v1.gold: u32 became u64");
    deploy_variants("V1 { gold: u32 }, V2(u64, bool)").expect_success();
    save_hero("A", &second);

    let expected = json!([["A", second], ["Z,/+%", first]]);
    assert_eq!(
        devnet.run_json("contract view --devnet net quest list")["value"],
        expected
    );
    assert_eq!(
        devnet.run_json("contract query --devnet net quest heroes Z,/+%")["value"],
        first
    );
    let entries = &devnet.run_json("contract query --devnet net quest by_size")["rows"];
    assert_eq!(
        [&entries[0]["key"], &entries[1]["key"]],
        [&json!([5, "Z,/+%"]), &json!([10, "A"])]
    );
    devnet
        .run_command("contract view --devnet net quest save")
        .expect_failure("unknown view `save`; the ABI declares: list");
}

#[test]
fn marketplace_example_trades_with_sponsored_players() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    for name in ["token", "market"] {
        let command = format!(
            "contract deploy --devnet {}",
            devnet.get_path("net").display()
        );
        run_offline(&devnet, get_contract_path(name), &command).expect_success();
    }
    run_json("account sponsor market --player-allowance-us 1000000");
    run_json("account set-role player0 --create-accounts 100000 --actions-per-day 1");
    run_json("account set-role player1 --ban --pause --actions-per-day 50");
    run_json("account create player2 --allowance-us 100000 --sender player0");
    devnet
        .run_command("account create player3 --allowance-us 100000 --sender player0 --devnet net")
        .expect_failure("role_limit_exceeded");
    let format_call = |sender: &str, action: &str, args: Value| {
        let sponsor = if action.starts_with("market") {
            "--sponsor market"
        } else {
            ""
        };
        format!("contract call --devnet net --sender {sender} {sponsor} {action} {args}")
    };
    let call_action = |sender, action, args| {
        devnet.run_json(&format_call(sender, action, args))["receipt"].take()
    };
    let call_view =
        |view: &str, args: Value| run_json(&format!("contract view {view} {args}"))["value"].take();
    let get_balance = |account| call_view("token get_balance", json!({ "account": account }));

    let amounts = json!({ "amounts": [["player0", 100], ["player1", 100], ["player2", 100]] });
    devnet
        .run_command(&format_call("player0", "token mint", amounts.clone()))
        .expect_failure("not_issuer");
    call_action("token", "token mint", amounts);
    devnet
        .run_command(&format_call("player0", "market open_chest", json!({})))
        .expect_failure("insufficient_approval");
    for player in ["player0", "player1", "player2"] {
        call_action(
            player,
            "token approve",
            json!({ "spender": "market", "amount": 100 }),
        );
    }

    for (seller, price) in [("player0", 20), ("player1", 30)] {
        let result = devnet.run_json(&format_call(seller, "market open_chest", json!({})));
        let receipt = &result["settlements"][0];
        assert!(receipt["failed_calls"].is_null(), "{receipt}");
        let (id, item) = (&result["receipt"]["return_value"], &receipt["return_value"]);
        let (category, cost) = if item["potion"].is_null() {
            ("sword", 10)
        } else {
            ("potion", 0)
        };
        call_action(
            seller,
            "market offer_item",
            json!({ "id": id, "price": price }),
        );
        assert_eq!(
            call_view("market list_offers", json!({ "category": category })),
            json!([[id, { "seller": seller, "item": item, "price": price.to_string() }]])
        );
        call_action(
            "player2",
            "market buy_item",
            json!({ "id": id, "price": price }),
        );
        assert_eq!(get_balance(seller), (100 - cost + price).to_string());
    }
    assert_eq!(get_balance("player2"), "50");
    assert_eq!(
        call_view("market list_leaders", json!({})),
        json!([["player1", "30"], ["player0", "20"]])
    );

    // All 40 chests miss the refund with a probability of 2^-40.
    let amounts = json!({ "amounts": [["player2", 400]] });
    call_action("token", "token mint", amounts);
    let approval = json!({ "spender": "market", "amount": 450 });
    call_action("player2", "token approve", approval);
    let open_chest = format_call("player2", "market open_chest", json!({}));
    let refund = (0..40)
        .map(|_| devnet.run_json(&open_chest)["settlements"][0].take())
        .find(|settlement| !settlement["return_value"]["potion"].is_null())
        .unwrap();
    assert!(refund["failed_calls"].is_null(), "{refund}");
    assert_eq!(
        refund["events"][0]["data"],
        json!({ "from": "market", "to": "player2", "amount": "10" })
    );

    let open_chest = format_call("player2", "market open_chest", json!({})) + " --max-cpu-us 50000";
    run_json("account ban player2 --sender player1");
    devnet
        .run_command(&open_chest)
        .expect_failure("account_banned");
    run_json("account unban player2 --sender player1");
    run_json("contract pause market --sender player1");
    devnet
        .run_command(&open_chest)
        .expect_failure("contract_paused");
    assert_eq!(
        run_json("contract query market revenues player1")["value"],
        "30"
    );
    run_json("contract resume market --sender player1");
    devnet.run_json(&open_chest);
}

/// `fill` adds nicknames that extend `ann`, each of which deepens its path in an ordered table.
fn create_nickname_source(attribute: &str) -> String {
    format!(
        r#"{attribute} const SCORES: Table<(u8, String, bool), u32> = Table::new("scores");
           #[action] pub fn fill(start: u32, end: u32) {{
               (start..end).for_each(|length| SCORES.set(&(1, format!("ann{{}}~", "!".repeat(length as usize)), true), &length))
           }}
           #[action] pub fn register(nickname: String) {{ SCORES.update(&(1, nickname, true), |score| *score += 1) }}
           #[view] pub fn count_scores() -> u64 {{ SCORES.iter().count() as u64 }}"#
    )
}

#[test]
fn long_keys_raise_the_charge_for_their_prefix_only_in_an_ordered_table() {
    let devnet = start_contract_devnet("");
    let [hashed, ordered] =
        [("hashed", "#[table]"), ("ordered", "#[table(ordered)]")].map(|(account, attribute)| {
            deploy_source(
                &devnet,
                &create_nickname_source(attribute),
                &format!("--account {account}"),
            )
            .expect_success();
            let call_action = |action: &str| {
                devnet.run_json(&format!(
                    "contract call --devnet net --sender player0 {account} {action}"
                ))
            };
            // From version 5 on, only a key that is itself long can have a deep path.
            let simulate_charges = || {
                ["ann".to_owned(), format!("ann{}", "!".repeat(199))].map(|nickname| {
                    let action = format!(r#"register {{"nickname":"{nickname}"}} --simulate"#);
                    call_action(&action)["resource_us"].as_u64().unwrap()
                })
            };
            let charges_before_us = simulate_charges();
            for start in [0, 100] {
                call_action(&format!(
                    r#"fill {{"start":{start},"end":{}}}"#,
                    start + 100
                ));
            }
            let charges_us = simulate_charges();
            [0, 1].map(|index| charges_us[index] - charges_before_us[index])
        });
    assert_eq!(hashed, [0, 0]);
    assert!(ordered[0] == 0 && ordered[1] > 100, "{ordered:?}");
}

#[test]
fn hashed_table_is_read_by_its_text_and_replaces_no_ordered_one() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &create_nickname_source("#[table]"), "").expect_success();
    fill_rows(&devnet, 0, 3);
    let query_rows =
        |key: &str| devnet.run_json(&format!("contract query quest scores {key} --devnet net"));
    assert_eq!(query_rows("1 ann!!~ true")["value"], 2);
    assert_eq!(
        query_rows("1 ann!~")["rows"],
        json!([{ "key": [1, "ann!~", true], "value": 1 }])
    );
    assert_eq!(query_rows("1")["rows"].as_array().unwrap().len(), 3);
    (devnet.run_command("contract view quest count_scores --devnet net"))
        .expect_failure("needs `#[table(ordered)]`");

    deploy_source(
        &devnet,
        &create_nickname_source("#[table(ordered)]"),
        "--account earlier",
    )
    .expect_success();
    deploy_source(
        &devnet,
        &create_nickname_source("#[table]"),
        "--account earlier",
    )
    .expect_failure("key of table scores: (u8,string,bool) became hashed(u8,string,bool)");
}
