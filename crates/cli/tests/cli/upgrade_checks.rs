//! Upgrades under which an index would lack rows, an event its topics, or a row its meaning.

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::intercepted_requests::{Reply, run_intercepted};
use crate::support::{Completion, TestDevnet};

const PLAIN_TABLE: &str = r#"#[table] const PRICES: Table<u32, u32> = Table::new("prices");"#;
const MISSING_ENTRY: &str =
    "index by_price: it is new or its function has changed, so it has no entry for the row";

/// Starts a devnet whose deployments activate at once, and creates the project `quest`.
pub fn start_contract_devnet(options: &str) -> TestDevnet {
    let devnet = TestDevnet::start(&format!("--producers 1 --accounts 2 {options}"));
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    devnet.run_json("contract new quest");
    devnet
}

pub fn deploy_source(devnet: &TestDevnet, source: &str, options: &str) -> Completion {
    write_source(devnet, "quest", source);
    run_offline(
        devnet,
        "quest",
        &format!("contract deploy --devnet ../net {options}"),
    )
}

/// Adds an action that sets the prices of the rows `start..end` to their keys.
fn add_fill_action(tables: &str) -> String {
    format!(
        "{tables} #[action] pub fn fill(start: u32, end: u32) {{ (start..end).for_each(|id| PRICES.set(&id, &id)) }}"
    )
}

fn declare_index(attribute: &str, rank: &str) -> String {
    add_fill_action(&format!(
        r#"#[table] const PRICES: IndexedTable<u32, u32> = IndexedTable::new("prices", &[&INDEX]);
           {attribute} const INDEX: Index<u32, u32, u32> = Index::new("by_price", |_, price| {rank});"#
    ))
}

pub fn fill_rows(devnet: &TestDevnet, start: u32, end: u32) {
    devnet.run_json(&format!(
        r#"contract call --devnet net --sender player0 quest fill {{"start":{start},"end":{end}}}"#
    ));
}

#[test]
fn changed_index_function_is_compared_on_each_row() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index("#[table]", "*price"), "").expect_success();
    for start in (0..1_100).step_by(220) {
        fill_rows(&devnet, start, start + 220);
    }
    deploy_source(&devnet, &declare_index("#[table]", "1_050.min(*price)"), "")
        .expect_failure(&format!("{MISSING_ENTRY} 1051"));
    deploy_source(&devnet, &declare_index("#[table]", "1_100.min(*price)"), "").expect_success();
}

#[test]
fn new_index_of_an_empty_table_needs_a_paused_contract() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &add_fill_action(PLAIN_TABLE), "").expect_success();
    let source = declare_index("#[table]", "*price");
    deploy_source(&devnet, &source, "").expect_failure("pause the contract");
    devnet.run_json("contract pause quest --devnet net");
    deploy_source(&devnet, &source, "").expect_success();
}

#[test]
fn row_that_precedes_the_activation_is_checked_afterwards() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index("#[table]", "*price"), "").expect_success();
    write_source(&devnet, "quest", &declare_index("#[table]", "*price / 2"));
    run_offline(&devnet, "quest", "contract build").expect_success();
    run_intercepted(
        &devnet,
        "contract deploy --module quest/quest.wasm",
        |path| {
            if path == "/v1/simulate" {
                fill_rows(&devnet, 8, 9);
            }
            Reply::Forward(devnet.get_url("p0"))
        },
    )
    .expect_failure("the deployment is active")
    .expect_failure(MISSING_ENTRY);
}

#[test]
fn index_without_an_attribute_is_checked() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index("", "*price"), "").expect_success();
    fill_rows(&devnet, 8, 9);
    deploy_source(&devnet, &declare_index("", "*price / 2"), "").expect_failure(MISSING_ENTRY);
    deploy_source(&devnet, &declare_index("", "9.min(*price)"), "").expect_success();
    deploy_source(&devnet, &add_fill_action(PLAIN_TABLE), "").expect_success();
    deploy_source(&devnet, &declare_index("", "*price"), "").expect_failure(MISSING_ENTRY);
}

/// Deploys a table with a row, and builds a module that adds an index with `texts` in it damaged.
fn build_damaged_module(texts: &[&[u8]]) -> (TestDevnet, Vec<u8>) {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &add_fill_action(PLAIN_TABLE), "").expect_success();
    fill_rows(&devnet, 8, 9);
    write_source(&devnet, "quest", &declare_index("#[table]", "*price"));
    run_offline(&devnet, "quest", "contract build").expect_success();
    let mut code = std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap();
    for text in texts {
        let offset = code.windows(text.len()).position(|bytes| bytes == *text);
        code[offset.unwrap()] = b'x';
    }
    (devnet, code)
}

#[test]
fn index_of_an_sdk_without_index_exports_is_checked() {
    let (devnet, code) = build_damaged_module(&[b"index entries of", b"meterchain.indexes"]);
    devnet.write_file("quest.wasm", code);
    devnet
        .run_command("contract deploy --module quest.wasm --devnet net")
        .expect_failure(MISSING_ENTRY);
}

#[test]
fn module_without_an_abi_does_not_skip_the_checks() {
    let (devnet, code) = build_damaged_module(&[b"meterchain.abi"]);
    let args = serde_json::json!({ "code": hex::encode(code) });
    devnet
        .run_command(&format!(
            "contract call system deploy {args} --sender quest --devnet net"
        ))
        .expect_failure("has no valid ABI");
}

#[test]
fn version_without_a_table_or_event_hides_no_change() {
    let devnet = start_contract_devnet("");
    let declare_event =
        |attribute| format!("#[derive(Event)] pub struct Paid {{ {attribute} to: Name }}");
    let other_action = "#[action] pub fn rest() {}";
    deploy_source(
        &devnet,
        &(add_fill_action(PLAIN_TABLE) + &declare_event("#[topic]")),
        "",
    )
    .expect_success();
    fill_rows(&devnet, 8, 9);
    deploy_source(&devnet, other_action, "").expect_success();
    let prepare_source =
        |source: &str, file| deploy_source(&devnet, source, &format!("--prepare {file}"));
    let [event, table] = [
        prepare_source(&(declare_event("") + other_action), "event.json"),
        prepare_source(&declare_index("#[table]", "*price"), "table.json"),
    ];
    assert_eq!([event.exit_code, table.exit_code], [Some(1); 2]);
    event.expect_failure("paid.to");
    table.expect_failure("prices may have rows of an earlier version");
}

#[test]
fn list_becomes_a_map_only_without_repeated_keys() {
    let devnet = start_contract_devnet("");
    let [list, map] = ["Vec<(u32, u32)>", "alloc::collections::BTreeMap<u32, u32>"].map(|items| {
        format!(
            r#"extern crate alloc;
           #[derive(Data)] enum Bag {{ Lost, Full {{ pockets: Vec<Option<[{items}; 1]>> }} }}
           #[table] const BAGS: Table<u32, (u8, Bag)> = Table::new("bags");
           #[action] pub fn fill(start: u32, end: u32) {{
               let pockets = [Some([[(start, 0), (end, 1)].into()])].into();
               BAGS.set(&7, &(0, Bag::Full {{ pockets }}))
           }}"#
        )
    });
    deploy_source(&devnet, &list, "").expect_success();
    fill_rows(&devnet, 8, 8);
    deploy_source(&devnet, &map, "").expect_failure("the row 7 of bags");
    fill_rows(&devnet, 8, 9);
    deploy_source(&devnet, &map, "").expect_success();
}

#[test]
fn changed_return_value_is_refused_by_each_command_that_deploys() {
    let devnet = start_contract_devnet("");
    let declare_action = |fields| {
        format!(
            "#[derive(Data)] pub struct Offer {{ {fields} }}
         #[action] pub fn get_offer() -> Offer {{ Offer {{ price: 5, stock: 9000 }} }}"
        )
    };
    let change = "return value of get_offer: {price:u64,stock:u64} became {stock:u64,price:u64}";
    deploy_source(&devnet, &declare_action("price: u64, stock: u64"), "").expect_success();
    let upgrade = deploy_source(
        &devnet,
        &declare_action("stock: u64, price: u64"),
        "--prepare upgrade.json",
    );
    let code = hex::encode(std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap());
    let request = serde_json::json!({
        "sender": "quest", "contract": "system", "action": "deploy", "args": { "code": code }, "max_cpu_us": 50_000,
    });
    let signing = devnet.run_with_input("tx sign --devnet net", &request.to_string());
    assert_eq!([upgrade.exit_code, signing.exit_code], [Some(1); 2]);
    upgrade.expect_failure(change);
    signing.expect_failure(change);
}

#[test]
fn new_set_is_not_taken_for_an_index() {
    let devnet = start_contract_devnet("");
    let source = add_fill_action(PLAIN_TABLE);
    deploy_source(&devnet, &source, "").expect_success();
    fill_rows(&devnet, 8, 9);
    let set = r#"#[table] const PAIRS: Table<(u32, u32), ()> = Table::new("pairs");"#;
    deploy_source(&devnet, &(source + set), "").expect_success();
}
