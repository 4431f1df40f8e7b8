//! Upgrades that append a field, or add, change or restore an index.

use serde_json::{Value, json};

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::support::TestDevnet;
use crate::upgrade_checks::{deploy_source, fill_rows, sign_deployment, start_contract_devnet};

/// Returns a contract whose action `fill` gives the rows `start..end` their keys as prices. With
/// `rank`, it has an index whose closure has that body, which can call `scale` with `factor`.
fn create_source(appended_fields: &str, rank: Option<&str>, factor: u32) -> String {
    let tables = match rank {
        None => r#"#[table] const ITEMS: Table<u32, Item> = Table::new("items");"#.into(),
        Some(rank) => format!(
            r#"#[table] const ITEMS: IndexedTable<u32, Item> = IndexedTable::new("items", &[&INDEX]);
               #[table] const INDEX: Index<u32, Item, u32> = Index::new("by_price", |_, item| {rank});
               #[view] pub fn list_first() -> Vec<u32> {{ ITEMS.iter_by(&INDEX).take(3).map(|row| row.0).collect() }}"#
        ),
    };
    format!(
        "{tables} #[derive(Data, Default)] pub struct Item {{ price: u32, {appended_fields} }}
         pub fn scale(price: u32) -> u32 {{ price * {factor} % 1_009 }}
         #[action] pub fn fill(start: u32, end: u32) {{ (start..end).for_each(|id| ITEMS.update(&id, |item| item.price = id)) }}
         #[view] pub fn get_item(id: u32) -> Option<Item> {{ ITEMS.get(&id) }}"
    )
}

/// Asserts that the API and the contract both have the entries of `compute_rank` for `0..row_count`.
fn assert_entries(devnet: &TestDevnet, row_count: u32, compute_rank: fn(u32) -> u32) {
    let mut expected = Vec::from_iter((0..row_count).map(|id| (compute_rank(id), id)));
    expected.sort_unstable();
    let rows = devnet.run_json("contract query quest by_price --limit 9999 --devnet net");
    let keys = Value::from_iter(
        rows["rows"]
            .as_array()
            .unwrap()
            .iter()
            .map(|row| row["key"].clone()),
    );
    assert_eq!(keys, json!(expected));
    let first_ids = Value::from_iter(expected.iter().take(3).map(|(_, id)| *id));
    assert_eq!(
        devnet.run_json("contract view quest list_first --devnet net")["value"],
        first_ids
    );
}

#[test]
fn upgrade_appends_a_field_and_builds_an_index() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &create_source("", None, 1), "").expect_success();
    for start in [0, 300] {
        fill_rows(&devnet, start, start + 300);
    }
    let rank = Some("item.price");
    deploy_source(
        &devnet,
        &create_source("level: u8", rank, 1),
        "--allow table:by_price",
    )
    .expect_failure("{price:u32} became {price:u32,level:u8}")
    .expect_failure("--allow table:items");

    let fields = "#[data(default = 3)] level: u8, #[data(default)] tags: (String, Option<Name>)";
    let upgrade = deploy_source(
        &devnet,
        &create_source(fields, rank, 1),
        "--allow return-value:get_item",
    );
    assert!(
        upgrade
            .expect_success()
            .stderr
            .contains("building the indexes of items")
    );
    assert_entries(&devnet, 600, |price| price);
    let expected = json!({ "price": 7, "level": 3, "tags": ["", null] });
    for command in [r#"view quest get_item {"id":7}"#, "query quest items 7"] {
        assert_eq!(
            devnet.run_json(&format!("contract {command} --devnet net"))["value"],
            expected
        );
    }
    (devnet.run_command("export table quest items --output items.csv --devnet net"))
        .expect_success();
    assert!(devnet.read_file("items.csv").contains(",599,599,3,"));

    // The closure only selects a field, so other changes leave the index complete.
    let source = create_source(fields, rank, 2) + "#[action] pub fn rest() {}";
    assert!(
        !deploy_source(&devnet, &source, "")
            .expect_success()
            .stderr
            .contains("building")
    );
    assert_entries(&devnet, 600, |price| price);
}

#[test]
fn index_whose_function_changes_elsewhere_refuses_reads_until_it_is_built() {
    let devnet = start_contract_devnet("");
    let rank = Some("scale(item.price)");
    deploy_source(&devnet, &create_source("", rank, 1), "").expect_success();
    fill_rows(&devnet, 0, 40);
    write_source(&devnet, "quest", &create_source("", rank, 500));
    run_offline(&devnet, "quest", "contract build").expect_success();
    // Only `contract deploy` waits for the deployment interval.
    devnet.run_json("contract deploy --module quest/quest.wasm --prepare unused.json --devnet net");
    (devnet.run_with_input("tx send --devnet net", &sign_deployment(&devnet)))
        .expect_failure("the deployment is active")
        .expect_failure("contract build-indexes quest");
    fill_rows(&devnet, 30, 50);
    for command in [
        "view quest list_first",
        "query quest by_price",
        "query quest by_price 0 0",
    ] {
        (devnet.run_command(&format!("contract {command} --devnet net")))
            .expect_failure("index_incomplete");
    }
    devnet.run_json("contract build-indexes quest --sender player0 --devnet net");
    assert_entries(&devnet, 50, |price| price * 500 % 1_009);
}

#[test]
fn index_is_built_again_after_a_version_without_it() {
    let devnet = start_contract_devnet("");
    let indexed = create_source("", Some("item.price"), 1);
    deploy_source(&devnet, &indexed, "").expect_success();
    fill_rows(&devnet, 0, 2);
    deploy_source(&devnet, &create_source("", None, 1), "").expect_success();
    fill_rows(&devnet, 2, 5);
    deploy_source(&devnet, &indexed, "").expect_success();
    assert_entries(&devnet, 5, |price| price);
    assert!(
        !deploy_source(&devnet, &indexed, "")
            .expect_success()
            .stderr
            .contains("building")
    );

    // This command cannot change the module's identity.
    let code = hex::encode(std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap());
    let request = json!({ "sender": "quest", "contract": "system", "action": "deploy", "args": { "code": code }, "max_cpu_us": 100_000 });
    (devnet.run_with_input("tx sign --devnet net", &request.to_string()))
        .expect_failure("index by_price would count as complete");

    let source = r#"#[table] const SET: Table<(u32, u32), ()> = Table::new("by_price");
        #[table] const COUNTS: IndexedTable<u8, u8> = IndexedTable::new("counts", &[&INDEX]);
        const INDEX: Index<u8, u8, u8> = Index::new("items", |_, count| *count);"#;
    deploy_source(&devnet, source, "")
        .expect_failure("index by_price became a table")
        .expect_failure("table items became an index");
}

#[test]
fn row_that_is_too_long_for_a_new_index_can_be_replaced_or_removed() {
    let devnet = start_contract_devnet("");
    let actions = r#"#[action] pub fn fill(start: u32, end: u32) { NAMES.set(&start, &"x".repeat(end as usize)) }
        #[action] pub fn remove_name(id: u32) { NAMES.remove(&id) }"#;
    let plain = r#"#[table] const NAMES: Table<u32, String> = Table::new("names");"#;
    let indexed = r#"#[table] const NAMES: IndexedTable<u32, String> = IndexedTable::new("names", &[&INDEX]);
        #[table] const INDEX: Index<u32, String, String> = Index::new("by_name", |_, name| name.clone());"#;
    deploy_source(&devnet, &[plain, actions].concat(), "").expect_success();
    // The entry of row 3 has exactly 256 bytes.
    for (id, length) in [(1, 244), (2, 244), (3, 243)] {
        fill_rows(&devnet, id, length);
    }
    deploy_source(&devnet, &[indexed, actions].concat(), "").expect_failure("row_limit_exceeded");
    fill_rows(&devnet, 1, 2);
    devnet.run_json(r#"contract call --devnet net --sender player0 quest remove_name {"id":2}"#);
    devnet.run_json("contract build-indexes quest --devnet net");
    fill_rows(&devnet, 3, 1);
    let page = devnet.run_json("contract query quest by_name --devnet net");
    let rows = page["rows"].as_array().unwrap();
    assert_eq!(
        Value::from_iter(rows.iter().map(|row| row["key"].clone())),
        json!([["x", 3], ["xx", 1]])
    );
}

/// The fixture is `create_source("", Some("item.price"), 1)`, built by release 0.4.0.
#[test]
fn rows_and_entries_of_an_earlier_sdk_stay_readable() {
    let devnet = start_contract_devnet("");
    devnet.write_file(
        "earlier.wasm",
        include_bytes!("fixtures/indexed-0.4.0.wasm"),
    );
    let deploy_earlier = |options: &str| {
        devnet.run_command(&format!(
            "contract deploy --module earlier.wasm --account quest --devnet net {options}"
        ))
    };
    deploy_earlier("").expect_success();
    fill_rows(&devnet, 0, 20);
    assert_entries(&devnet, 20, |price| price);
    deploy_source(&devnet, &create_source("", Some("item.price"), 1), "").expect_success();
    assert_entries(&devnet, 20, |price| price);
    let source = r#"#[table] const NAMES: Table<String, u8> = Table::new("names");"#;
    deploy_source(&devnet, source, "")
        .expect_failure("table names is hashed, so it lacks any rows");
    deploy_earlier("").expect_failure("--allow unchecked-indexes:quest");
    deploy_earlier("--allow unchecked-indexes:quest").expect_success();
    assert_entries(&devnet, 20, |price| price);
}
