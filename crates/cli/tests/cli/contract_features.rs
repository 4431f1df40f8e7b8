//! Debug messages, composite types and views on a running chain.

use serde_json::{Value, json};

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::support::TestDevnet;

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
