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
    devnet.run_json("contract pause quest --devnet net");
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
fn changed_index_function_needs_a_paused_contract() {
    let devnet = start_contract_devnet("");
    let create_source = |rank: &str| {
        format!(
            r#"#[derive(Data)] enum Kind {{ Plain, Rare(i16) }}
            #[derive(Data)] struct Item {{ kind: Option<Kind>, tags: Vec<(String, bool)>, seal: [u8; 2] }}
            #[table] const ITEMS: IndexedTable<(Name, u64), Item> = IndexedTable::new("items", &[&INDEX]);
            #[table] const INDEX: Index<(Name, u64), Item, i16> = Index::new("by_level", |_, item| {{
                match item.kind {{ Some(Kind::Rare(level)) => {rank}, _ => 0 }}
            }});
            #[action] pub fn clear(owner: Name) {{ ITEMS.remove(&(owner, 0)) }}"#
        )
    };
    // These are equal, and overflow for some rows.
    for rank in ["level * 2", "level + level"] {
        deploy_source(&devnet, &create_source(rank), "").expect_success();
    }
    let source = create_source("level.max(0) * 2");
    deploy_source(&devnet, &source, "").expect_failure("pause the contract");
    devnet.run_json("contract pause quest --devnet net");
    deploy_source(&devnet, &source, "").expect_success();
}

#[test]
#[should_panic(expected = "known issue: the upgrade of a running contract is accepted")]
fn known_issue_index_function_that_changes_for_one_value_needs_a_paused_contract() {
    let upgrade = build_changed_index("#[table]")
        .run_command("contract deploy --module quest/quest.wasm --devnet net");
    assert_ne!(
        upgrade.exit_code,
        Some(0),
        "known issue: the upgrade of a running contract is accepted"
    );
}

/// No row that the check generates has this price.
const RARE_PRICE: u32 = 1_234_567;

/// Deploys an empty indexed table, and builds a module whose index differs for `RARE_PRICE`.
fn build_changed_index(attribute: &str) -> TestDevnet {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index(attribute, "*price"), "").expect_success();
    let rank = format!("*price + u32::from(*price == {RARE_PRICE})");
    write_source(&devnet, "quest", &declare_index(attribute, &rank));
    run_offline(&devnet, "quest", "contract build").expect_success();
    devnet
}

#[test]
fn row_that_precedes_the_activation_is_checked_afterwards() {
    let devnet = build_changed_index("#[table]");
    let command = "contract deploy --module quest/quest.wasm";
    assert_late_row_is_reported(&devnet, command, "/v1/simulate");
}

#[test]
fn row_that_precedes_the_activation_of_a_prepared_deployment_is_checked_afterwards() {
    let devnet = build_changed_index("#[table]");
    prepare_deployment(&devnet);
    assert_late_row_is_reported(&devnet, "tx submit upgrade.json", "/v1/transactions");
    // The first run may have been interrupted.
    (devnet.run_command("tx submit upgrade.json --devnet net")).expect_failure(MISSING_ENTRY);
}

/// Runs `command`, and writes a row before each of its requests whose path starts with `path_prefix`.
fn assert_late_row_is_reported(devnet: &TestDevnet, command: &str, path_prefix: &str) {
    run_intercepted(devnet, command, |path| {
        if path.starts_with(path_prefix) {
            fill_rows(devnet, RARE_PRICE, RARE_PRICE + 1);
        }
        Reply::Forward(devnet.get_url("p0"))
    })
    .expect_failure("the deployment is active")
    .expect_failure(MISSING_ENTRY);
}

#[test]
fn index_without_an_attribute_is_checked() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index("", "*price"), "").expect_success();
    fill_rows(&devnet, 8, 9);
    deploy_source(&devnet, &declare_index("", "*price / 2"), "").expect_failure(MISSING_ENTRY);
    devnet.run_json("contract pause quest --devnet net");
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

#[test]
fn declared_index_stays_attached_to_its_table() {
    let devnet = start_contract_devnet("");
    let attached =
        declare_index("#[table]", "*price") + "#[action] pub fn clear() { PRICES.remove(&8) }";
    let detached = attached.replace("&[&INDEX]", "&[]");
    deploy_source(&devnet, &attached, "").expect_success();
    fill_rows(&devnet, 8, 9);
    let detachment = deploy_source(&devnet, &detached, "--prepare upgrade.json");
    deploy_source(&devnet, &detached, "--force").expect_success();
    devnet.run_json("contract call --devnet net --sender player0 quest clear");
    let attachment = deploy_source(&devnet, &attached, "");
    assert_eq!([detachment.exit_code, attachment.exit_code], [Some(1); 2]);
    detachment.expect_failure("index by_price: it keeps #[table]");
    attachment.expect_failure("index by_price: it has more entries than prices has rows");
}

#[test]
fn row_without_a_json_form_is_checked() {
    let devnet = start_contract_devnet("");
    // Each flag is one byte, and more than the 128 bytes of JSON that the API returns for it.
    let create_source = |rank: &str, counts: &str| {
        format!(
            r#"extern crate alloc;
            #[derive(Data)] struct Inner {{ FIELD: bool }}
            #[derive(Data)] struct Lower {{ FIELD: Inner }}
            #[derive(Data)] struct Upper {{ FIELD: Lower }}
            #[derive(Data)] struct Flag {{ FIELD: Upper }}
            type Row = (Vec<Flag>, {counts});
            #[table] const FLAGS: IndexedTable<u32, Row> = IndexedTable::new("flags", &[&INDEX]);
            #[table] const INDEX: Index<u32, Row, u32> = Index::new("by_price", |id, _| {rank});
            #[action] pub fn fill(start: u32, end: u32) {{
                let flags = (start..end).map(|_| Flag {{ FIELD: Upper {{ FIELD: Lower {{ FIELD: Inner {{ FIELD: true }} }} }} }});
                FLAGS.set(&8, &(flags.collect(), [(1, 1), (1, 2)].into()))
            }}"#
        )
        .replace("FIELD", &"f".repeat(32))
    };
    let (list, map) = ("Vec<(u8, u8)>", "alloc::collections::BTreeMap<u8, u8>");
    deploy_source(&devnet, &create_source("*id", list), "").expect_success();
    fill_rows(&devnet, 0, 1_000);
    let page = devnet.get_json("p0", "/v1/contracts/quest/tables/flags/rows");
    assert!(page["rows"][0]["value_hex"].is_string());
    let [index_change, map_change] = [create_source("*id / 2", list), create_source("*id", map)]
        .map(|source| {
            let options = format!("--prepare {}.json", source.len());
            deploy_source(&devnet, &source, &options)
        });
    assert_eq!([index_change.exit_code, map_change.exit_code], [Some(1); 2]);
    index_change.expect_failure(MISSING_ENTRY);
    map_change.expect_failure("the row 8 of flags");
    devnet.run_json("contract pause quest --devnet net");
    deploy_source(&devnet, &create_source("9.min(*id)", list), "").expect_success();
}

#[test]
fn upgrade_keeps_the_actions_of_owed_calls() {
    let devnet = start_contract_devnet("");
    let game = r#"#[action] pub fn play() {
        reserve_fuel(500_000).next_u64();
        Call::<()>::new("pay").with_argument(&5_u8).send_to(&Name::new("quest"));
    }"#;
    let create_source =
        |signature| format!("#[action] pub fn {signature} {{ assert!(amount < 5) }}");
    let original = create_source("pay(amount: u8)");
    let extended = create_source("pay(amount: u8, bonus: u8)");
    deploy_source(&devnet, game, "--account game").expect_success();
    deploy_source(&devnet, &original, "").expect_success();
    deploy_source(&devnet, &extended, "--prepare upgrade.json").expect_success();
    let defect = "game owes a call of pay";
    let command = "contract deploy --module quest/quest.wasm";
    run_intercepted(&devnet, command, |path| {
        if path == "/v1/simulate" {
            devnet.run_json("contract call --devnet net --sender player0 game play");
        }
        Reply::Forward(devnet.get_url("p0"))
    })
    .expect_failure("the deployment is active")
    .expect_failure(defect);

    deploy_source(&devnet, &original, "--force").expect_success();
    for source in [extended, create_source("pay_prize(amount: u8)")] {
        deploy_source(&devnet, &source, "").expect_failure(defect);
    }
    deploy_source(&devnet, &original.replace("< 5", "< 6"), "").expect_success();
}

#[test]
fn index_without_an_attribute_is_checked_after_the_activation() {
    let command = "contract deploy --module quest/quest.wasm";
    assert_late_row_is_reported(&build_changed_index(""), command, "/v1/simulate");
}

#[test]
fn pending_deployment_or_resumption_undoes_no_later_one() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, "#[action] pub fn rest() {}", "").expect_success();
    let deployment = "contract deploy --module quest/quest.wasm";
    let pause = "contract pause quest";
    let resumption = "contract resume quest";
    let cases = [
        (deployment, [deployment, pause]),
        (resumption, [resumption, pause]),
    ];
    let completions = cases.map(|(pending, later)| {
        let mut later = later.into_iter();
        run_intercepted(&devnet, pending, |path| {
            if path.starts_with("/v1/transactions") {
                for command in later.by_ref() {
                    devnet.run_json(&format!("{command} --devnet net"));
                }
            }
            Reply::Forward(devnet.get_url("p0"))
        })
    });
    assert_eq!(
        completions
            .each_ref()
            .map(|completion| completion.exit_code),
        [Some(1); 2]
    );
    for completion in completions {
        completion.expect_failure("stale_account_change");
    }
}

#[test]
fn index_stays_complete_without_its_attribute() {
    let devnet = start_contract_devnet("");
    deploy_source(&devnet, &declare_index("#[table]", "*price"), "").expect_success();
    fill_rows(&devnet, 8, 9);
    for rank in ["*price", "9.min(*price)"] {
        deploy_source(&devnet, &declare_index("", rank), "").expect_success();
        devnet.run_json("contract pause quest --devnet net");
    }
}

/// Writes a signed deployment of the built module to `upgrade.json`, with the new key `quest.key`.
fn prepare_deployment(devnet: &TestDevnet) {
    let key = devnet.run_json("key generate quest.key")["public_key"].take();
    let key = key.as_str().unwrap();
    devnet.run_json(&format!(
        "account recover quest --public-key {key} --devnet net"
    ));
    devnet
        .run_json("contract deploy --module quest/quest.wasm --devnet net --prepare upgrade.json");
    devnet.run_json("tx cosign upgrade.json --key-file quest.key");
}

#[test]
fn repeated_submission_of_a_replaced_deployment_reports_its_receipt() {
    let devnet = start_contract_devnet("");
    let original = "#[action] pub fn rest() {}";
    deploy_source(&devnet, original, "").expect_success();
    write_source(&devnet, "quest", "#[action] pub fn play() {}");
    run_offline(&devnet, "quest", "contract build").expect_success();
    prepare_deployment(&devnet);
    let submit_file = || devnet.run_json("tx submit upgrade.json --devnet net");
    let expected = submit_file();
    deploy_source(&devnet, original, "--key-file ../quest.key").expect_success();
    assert_eq!(submit_file(), expected);
}

/// Returns the line of `tx sign` for an action of `quest`.
fn sign_action(
    devnet: &TestDevnet,
    contract: &str,
    action: &str,
    args: serde_json::Value,
) -> String {
    let request = serde_json::json!({
        "sender": "quest", "contract": contract, "action": action, "args": args, "max_cpu_us": 100_000,
    });
    format!("{}\n", devnet.sign_requests(&[request])[0])
}

fn sign_deployment(devnet: &TestDevnet) -> String {
    let code = hex::encode(std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap());
    sign_action(
        devnet,
        "system",
        "deploy",
        serde_json::json!({ "code": code }),
    )
}

#[test]
fn signed_deployment_is_checked_again_when_it_is_sent() {
    let devnet = build_changed_index("#[table]");
    let line = sign_deployment(&devnet);
    fill_rows(&devnet, RARE_PRICE, RARE_PRICE + 1);
    let send_line =
        |options| devnet.run_with_input(&format!("tx send --devnet net {options}"), &line);
    send_line("")
        .expect_failure("nothing was sent from line 1 on")
        .expect_failure(MISSING_ENTRY);
    send_line("--force").expect_success();
    send_line("").expect_failure("the deployment is active");
}

#[test]
fn sent_deployment_is_checked_after_its_activation() {
    let devnet = build_changed_index("#[table]");
    let args = serde_json::json!({ "start": RARE_PRICE, "end": RARE_PRICE + 1 });
    let lines = sign_action(&devnet, "quest", "fill", args) + &sign_deployment(&devnet);
    // The lines of a file arrive together, so the row is written after the first check.
    devnet.write_file("lines.json", lines);
    let input = std::fs::File::open(devnet.get_path("lines.json")).unwrap();
    let output = devnet
        .create_command("tx send --devnet net")
        .stdin(input)
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(
        stderr.contains("the deployment is active") && stderr.contains(MISSING_ENTRY),
        "{stderr}"
    );
}

#[test]
fn first_or_forced_deployment_is_active_when_it_has_been_sent() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=12 --devnet net");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    devnet.run_json("contract new quest");
    let are_active = [("rest", ""), ("play", "--force")].map(|(action, options)| {
        write_source(&devnet, "quest", &format!("#[action] pub fn {action}() {{}}"));
        run_offline(&devnet, "quest", "contract build").expect_success();
        let code = std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap();
        let request = serde_json::json!({
            "sender": "player0", "contract": "system", "action": "deploy", "args": { "code": hex::encode(&code) }, "max_cpu_us": 100_000,
        });
        let line = devnet.sign_requests(&[request])[0].to_string();
        (devnet.run_with_input(&format!("tx send --devnet net {options}"), &line)).expect_success();
        devnet.get_json("p0", "/v1/contracts/player0")["code_hash"]
            == meterchain_types::Hash::of_bytes(&code).to_string()
    });
    assert_eq!(are_active, [true; 2]);
}

#[test]
fn first_deployment_delays_no_later_batch() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=7200 --devnet net");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    let code = hex::encode(include_bytes!("../../../../contracts/counter/counter.wasm"));
    let deployment = serde_json::json!({
        "sender": "player0", "contract": "system", "action": "deploy", "args": { "code": code }, "max_cpu_us": 100_000,
    });
    let roll = crate::support::create_request("player0", "roll", serde_json::json!({}));
    let lines = devnet.sign_requests(&[deployment, roll.clone(), roll]);
    let repeated_lines = format!("{}\n", lines[1]).repeat(1_000);
    let input = format!("{}\n{repeated_lines}{}\n", lines[0], lines[2]);
    devnet.write_file("signed.jsonl", input);
    let mut command = devnet.create_command("tx send --devnet net");
    let input = std::fs::File::open(devnet.get_path("signed.jsonl")).unwrap();
    let discard = std::process::Stdio::null;
    let mut process = (command.stdin(input).stdout(discard()).stderr(discard()))
        .spawn()
        .unwrap();
    let path = format!("/v1/transactions/{}", lines[2]["id"].as_str().unwrap());
    crate::support::wait_until("the last line is final", || {
        crate::support::get_json(&devnet.get_url("p0"), &path)
            .is_ok_and(|result| result["status"] == "final")
    });
    assert!(process.try_wait().unwrap().is_none());
    process.kill().unwrap();
    process.wait().unwrap();
}

#[test]
fn upgrade_delays_no_later_batch_and_a_replaced_deployment_is_not_awaited() {
    use std::io::{BufRead, BufReader, Write};
    use std::process::Stdio;

    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=7200 --devnet net");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    let code = hex::encode(include_bytes!("../../../../contracts/counter/counter.wasm"));
    // An empty custom section changes only the module's hash.
    let sign_deployment = |name_byte: u8| {
        let request = serde_json::json!({
            "sender": "player0", "contract": "system", "action": "deploy", "max_cpu_us": 100_000,
            "args": { "code": format!("{code}000201{name_byte:02x}") },
        });
        devnet.sign_requests(&[request]).remove(0)
    };
    let mut process = (devnet.create_command("tx send --devnet net"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut input = process.stdin.take().unwrap();
    let mut results = BufReader::new(process.stdout.take().unwrap()).lines();
    let roll = crate::support::create_request("player0", "roll", serde_json::json!({}));
    let mut send_line = |line: &serde_json::Value| {
        writeln!(input, "{line}").unwrap();
        let path = format!("/v1/transactions/{}", line["id"].as_str().unwrap());
        crate::support::wait_until("the line is final", || {
            crate::support::get_json(&devnet.get_url("p0"), &path)
                .is_ok_and(|result| result["status"] == "final")
        });
        assert!(results.next().unwrap().unwrap().contains("executed"));
    };
    send_line(&sign_deployment(b'a'));
    send_line(&sign_deployment(b'b'));
    send_line(&devnet.sign_requests(&[roll])[0]);
    drop(input);

    let _replacement = crate::support::Workspace::spawn_process(
        &mut devnet.create_command("tx send --devnet net"),
        &sign_deployment(b'c').to_string(),
    );
    crate::support::wait_until("the command exits", || {
        process.try_wait().unwrap().is_some()
    });
    assert!(process.wait().unwrap().success());
}

/// Runs `tx send` with a deployment and `roll_count` copies of a call. `inject_fault` can answer each
/// request that follows the first submission.
fn send_deployment_with_faults(
    roll_count: usize,
    mut inject_fault: impl FnMut(&str) -> Option<Reply>,
) -> Completion {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    let code = hex::encode(include_bytes!("../../../../contracts/counter/counter.wasm"));
    let lines = devnet.sign_requests(&[
        serde_json::json!({
            "sender": "player0", "contract": "system", "action": "deploy", "max_cpu_us": 100_000,
            "args": { "code": code },
        }),
        crate::support::create_request("player0", "roll", serde_json::json!({})),
    ]);
    let input = format!("{}\n", lines[0]) + &format!("{}\n", lines[1]).repeat(roll_count);
    let (url, mut is_submitted) = (devnet.get_url("p0"), false);
    crate::intercepted_requests::intercept_requests(
        "tx send",
        |arguments| devnet.run_with_input(arguments, &input),
        |path| {
            is_submitted |= path.starts_with("/v1/transactions?");
            (is_submitted.then(|| inject_fault(path)).flatten())
                .unwrap_or_else(|| Reply::Forward(url.clone()))
        },
    )
}

#[test]
fn tx_send_repeats_the_wait_for_a_deployment_after_an_outage() {
    // Each wait starts with a request for the chain. The first one fails, and so does the first wait.
    let mut chain_request_count = 0;
    send_deployment_with_faults(0, |path| {
        chain_request_count += u32::from(path == "/v1/chain");
        let is_failed = match path {
            "/v1/chain" => chain_request_count == 1,
            _ => path.starts_with("/v1/contracts/") && chain_request_count < 3,
        };
        is_failed.then_some(Reply::Status(502))
    })
    .expect_success();
}

#[test]
fn failed_wait_for_a_deployment_stops_no_later_batch() {
    let completion = send_deployment_with_faults(3_000, |path| {
        (path == "/v1/chain").then_some(Reply::Json(serde_json::json!({})))
    })
    .expect_failure("unexpected response");
    assert_eq!(completion.parse_json_lines().len(), 3_001);
}

#[test]
fn list_argument_becomes_a_map_only_if_no_owed_call_repeats_a_key() {
    let devnet = start_contract_devnet("");
    let game = r#"#[action] pub fn play(key: u8) {
        reserve_fuel(500_000).next_u64();
        let amounts = Vec::from([(1_u8, 5_u8), (key, 6)]);
        Call::<()>::new("pay").with_argument(&amounts).send_to(&Name::new("quest"));
    }"#;
    let (list, map) = ("Vec<(u8, u8)>", "alloc::collections::BTreeMap<u8, u8>");
    let deploy_payment = |items: &str, max_count: u8, options| {
        let source = format!(
            "extern crate alloc;
             #[action] pub fn pay(amounts: {items}) {{ assert!(amounts.len() <= {max_count}) }}"
        );
        deploy_source(&devnet, &source, options)
    };
    let add_owed_call = |key: u8| {
        devnet.run_json(&format!(
            r#"contract call --devnet net --sender player0 game play {{"key":{key}}}"#
        ))
    };
    deploy_source(&devnet, game, "--account game").expect_success();
    deploy_payment(list, 0, "").expect_success();
    add_owed_call(2);
    deploy_payment(map, 0, "--prepare upgrade.json").expect_success();
    add_owed_call(1);
    deploy_payment(map, 0, "").expect_failure("game owes a call of pay");
    // A later upgrade is not the cause of that call's failure.
    deploy_payment(map, 0, "--force").expect_success();
    deploy_payment(map, 1, "").expect_success();
}
