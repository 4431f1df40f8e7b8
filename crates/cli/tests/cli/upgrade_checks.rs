//! Upgrades under which an event would lose its topics, or a row or an owed call its meaning.

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::intercepted_requests::{Reply, run_intercepted};
use crate::support::{Completion, TestDevnet};

const PLAIN_TABLE: &str = r#"#[table] const PRICES: Table<u32, u32> = Table::new("prices");"#;
const REPEATED_KEY: &str = "the row 7 of bags repeats a key";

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

pub fn fill_rows(devnet: &TestDevnet, start: u32, end: u32) {
    devnet.run_json(&format!(
        r#"contract call --devnet net --sender player0 quest fill {{"start":{start},"end":{end}}}"#
    ));
}

/// Deploys an empty table of lists, in which `fill` writes a row with the keys `start` and `end`,
/// and builds a module that reads them as maps.
fn build_map_upgrade() -> TestDevnet {
    let devnet = start_contract_devnet("");
    let [list, map] = ["Vec<(u32, u32)>", "BTreeMap<u32, u32>"].map(|items| {
        format!(
            r#"#[derive(Data)] enum Bag {{ Lost, Full {{ pockets: Vec<Option<[{items}; 1]>> }} }}
           #[table] const BAGS: Table<u32, (u8, Bag)> = Table::new("bags");
           #[action] pub fn fill(start: u32, end: u32) {{
               let pockets = [Some([[(start, 0), (end, 1)].into()])].into();
               BAGS.set(&7, &(0, Bag::Full {{ pockets }}))
           }}"#
        )
    });
    deploy_source(&devnet, &list, "").expect_success();
    write_source(&devnet, "quest", &map);
    run_offline(&devnet, "quest", "contract build").expect_success();
    devnet
}

#[test]
fn row_that_precedes_the_activation_is_checked_afterwards() {
    let devnet = build_map_upgrade();
    let command = "contract deploy --module quest/quest.wasm";
    assert_late_row_is_reported(&devnet, command, "/v1/simulate");
}

#[test]
fn row_that_precedes_the_activation_of_a_prepared_deployment_is_checked_afterwards() {
    let devnet = build_map_upgrade();
    prepare_deployment(&devnet, "");
    assert_late_row_is_reported(&devnet, "tx submit upgrade.json", "/v1/transactions");
    // The first run may have been interrupted.
    (devnet.run_command("tx submit upgrade.json --force --devnet net"))
        .expect_failure(REPEATED_KEY);
    devnet.run_json("tx submit upgrade.json --allow map:bags --devnet net");
}

/// Runs `command`, and writes a row before each of its requests whose path starts with `path_prefix`.
fn assert_late_row_is_reported(devnet: &TestDevnet, command: &str, path_prefix: &str) {
    run_intercepted(devnet, command, |path| {
        if path.starts_with(path_prefix) {
            fill_rows(devnet, 8, 8);
        }
        Reply::Forward(devnet.get_url("p0"))
    })
    .expect_failure("the deployment is active")
    .expect_failure(REPEATED_KEY);
}

#[test]
fn module_without_an_abi_does_not_skip_the_checks() {
    let devnet = build_map_upgrade();
    let mut code = std::fs::read(devnet.get_path("quest/quest.wasm")).unwrap();
    let section_name = b"meterchain.abi";
    let offset = (code.windows(section_name.len())).position(|bytes| bytes == section_name);
    code[offset.unwrap()] = b'x';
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
        prepare_source(&PLAIN_TABLE.replace("u32>", "u64>"), "table.json"),
    ];
    assert_eq!([event.exit_code, table.exit_code], [Some(1); 2]);
    event.expect_failure("paid.to");
    table.expect_failure("table prices: u32 became u64");
}

#[test]
fn list_becomes_a_map_only_without_repeated_keys() {
    let devnet = build_map_upgrade();
    let deploy_map =
        || devnet.run_command("contract deploy --module quest/quest.wasm --devnet net");
    fill_rows(&devnet, 8, 8);
    deploy_map().expect_failure(REPEATED_KEY);
    fill_rows(&devnet, 8, 9);
    deploy_map().expect_success();
}

#[test]
fn prepared_deployment_keeps_its_override() {
    let devnet = build_map_upgrade();
    prepare_deployment(&devnet, "--allow map:bags");
    fill_rows(&devnet, 8, 8);
    devnet.run_json("tx submit upgrade.json --devnet net");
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
    let command = "tx sign --allow return-value:get_offer --devnet net";
    (devnet.run_with_input(command, &request.to_string())).expect_success();
}

#[test]
fn row_without_a_json_form_is_checked() {
    let devnet = start_contract_devnet("");
    // Each flag is one byte, and more than the 128 bytes of JSON that the API returns for it.
    let create_source = |counts: &str| {
        format!(
            r#"extern crate alloc;
            #[derive(Data)] struct Inner {{ FIELD: bool }}
            #[derive(Data)] struct Lower {{ FIELD: Inner }}
            #[derive(Data)] struct Upper {{ FIELD: Lower }}
            #[derive(Data)] struct Flag {{ FIELD: Upper }}
            type Row = (Vec<Flag>, {counts});
            #[table] const FLAGS: Table<u32, Row> = Table::new("flags");
            #[action] pub fn fill(start: u32, end: u32) {{
                let flags = (start..end).map(|_| Flag {{ FIELD: Upper {{ FIELD: Lower {{ FIELD: Inner {{ FIELD: true }} }} }} }});
                FLAGS.set(&8, &(flags.collect(), [(1, 1), (1, 2)].into()))
            }}"#
        )
        .replace("FIELD", &"f".repeat(32))
    };
    let (list, map) = ("Vec<(u8, u8)>", "alloc::collections::BTreeMap<u8, u8>");
    deploy_source(&devnet, &create_source(list), "").expect_success();
    fill_rows(&devnet, 0, 1_000);
    let page = devnet.get_json("p0", "/v1/contracts/quest/tables/flags/rows");
    assert!(page["rows"][0]["value_hex"].is_string());
    deploy_source(&devnet, &create_source(map), "").expect_failure("the row 8 of flags");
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

    deploy_source(&devnet, &original, "--allow action:pay").expect_success();
    for source in [extended, create_source("pay_prize(amount: u8)")] {
        deploy_source(&devnet, &source, "").expect_failure(defect);
    }
    deploy_source(&devnet, &original.replace("< 5", "< 6"), "").expect_success();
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

/// Writes a signed deployment of the built module to `upgrade.json`, with the new key `quest.key`.
fn prepare_deployment(devnet: &TestDevnet, options: &str) {
    let key = devnet.run_json("key generate quest.key")["public_key"].take();
    let key = key.as_str().unwrap();
    devnet.run_json(&format!(
        "account recover quest --public-key {key} --devnet net"
    ));
    devnet.run_json(&format!(
        "contract deploy --module quest/quest.wasm --devnet net --prepare upgrade.json {options}"
    ));
    devnet.run_json("tx cosign upgrade.json --key-file quest.key");
}

#[test]
fn repeated_submission_of_a_replaced_deployment_reports_its_receipt() {
    let devnet = start_contract_devnet("");
    let original = "#[action] pub fn rest() {}";
    deploy_source(&devnet, original, "").expect_success();
    write_source(&devnet, "quest", "#[action] pub fn play() {}");
    run_offline(&devnet, "quest", "contract build").expect_success();
    prepare_deployment(&devnet, "");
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

pub fn sign_deployment(devnet: &TestDevnet) -> String {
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
    let devnet = build_map_upgrade();
    let line = sign_deployment(&devnet);
    fill_rows(&devnet, 8, 8);
    let send_line =
        |options| devnet.run_with_input(&format!("tx send --devnet net {options}"), &line);
    send_line("")
        .expect_failure("nothing was sent from line 1 on")
        .expect_failure(REPEATED_KEY);
    send_line("--allow table:bags").expect_failure(REPEATED_KEY);
    send_line("--allow map:bags").expect_success();
    send_line("").expect_failure("the deployment is active");
}

#[test]
fn sent_deployment_is_checked_after_its_activation() {
    let devnet = build_map_upgrade();
    let args = serde_json::json!({ "start": 8, "end": 8 });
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
        stderr.contains("the deployment is active") && stderr.contains(REPEATED_KEY),
        "{stderr}"
    );
}

#[test]
fn first_or_overridden_deployment_is_active_when_it_has_been_sent() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=12 --devnet net");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    devnet.run_json("contract new quest");
    let are_active = [("rest", ""), ("play", "--allow action:play")].map(|(action, options)| {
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
    deploy_payment(map, 0, "--allow owed-calls:pay").expect_success();
    deploy_payment(map, 1, "").expect_success();
}
