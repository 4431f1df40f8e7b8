//! Builds and upgrades that could wrap or reinterpret data, and contracts with dependencies.

use std::process::Command;

use serde_json::{Value, json};

use crate::contract::{create_offline_command, run_offline, run_to_completion};
use crate::support::{Completion, TestDevnet, Workspace};
use crate::upgrade_checks::{deploy_source, start_contract_devnet};

const PRELUDE: &str = "#![no_std]\nuse meterchain_sdk::prelude::*;\n";
const PLAIN_MODULE: &str = "target/wasm32-unknown-unknown/release/contract.wasm";

pub fn write_source(workspace: &Workspace, project: &str, items: &str) {
    workspace.write_file(
        &format!("{project}/src/lib.rs"),
        format!("{PRELUDE}{items}"),
    );
}

fn add_dependency(workspace: &Workspace, project: &str, line: &str) {
    let path = format!("{project}/Cargo.toml");
    let manifest = workspace.read_file(&path);
    workspace.write_file(
        &path,
        manifest.replace("[dependencies]", &format!("[dependencies]\n{line}")),
    );
}

/// Makes the project `game` depend on a crate with `source`.
fn add_numbers_crate(workspace: &Workspace, source: &str) {
    add_crate(workspace, "numbers", source);
}

fn add_crate(workspace: &Workspace, directory: &str, source: &str) {
    std::fs::create_dir_all(workspace.get_path(format!("{directory}/src"))).unwrap();
    workspace.write_file(
        &format!("{directory}/Cargo.toml"),
        "[package]\nname = 'numbers'\nedition = '2024'\n",
    );
    workspace.write_file(&format!("{directory}/src/lib.rs"), source);
    add_dependency(
        workspace,
        "game",
        &format!("numbers = {{ path = '../{directory}' }}"),
    );
}

/// Builds with Cargo alone, from the toolchain that `scripts/build-contracts` installs.
fn run_plain_cargo(workspace: &Workspace, project: &str, flags: Option<&str>) -> Completion {
    let script = r#"PATH=$(ls -d "${XDG_CACHE_HOME:-$HOME/.cache}"/meterchain/rust-*/bin | tail -n 1):$PATH
        cargo rustc --release --target wasm32-unknown-unknown --crate-type cdylib"#;
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .current_dir(workspace.get_path(project))
        .env("CARGO_HOME", workspace.get_path("cargo-home"))
        .env("CARGO_TARGET_DIR", workspace.get_path("target"))
        .env_remove("RUSTFLAGS")
        .envs(flags.map(|flags| ("RUSTFLAGS", flags)));
    run_to_completion(&mut command)
}

fn simulate_call(devnet: &TestDevnet, call: &str) -> Value {
    devnet.run_json(&format!(
        "contract call --devnet net --sender player0 --simulate {call}"
    ))
}

#[test]
fn no_build_wraps_and_dependencies_can_use_std() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("contract new game");
    add_numbers_crate(
        &devnet,
        r#"pub fn decrement(value: u64) -> u64 {
            debug_assert!(value > 0, "overflow");
            std::collections::HashMap::from([(1, value)])[&1].wrapping_sub(1)
        }"#,
    );
    write_source(
        &devnet,
        "game",
        "#[action] pub fn subtract(value: u64) -> u64 { value - 1 }
         #[action] pub fn delegate(value: u64) -> u64 { numbers::decrement(value) }
         #[action] pub fn narrow(value: u64) -> u32 { value as u32 }",
    );
    let build = run_offline(&devnet, "game", "contract build").expect_success();
    assert!(build.stderr.contains("may truncate"), "{}", build.stderr);
    let unchecked = run_plain_cargo(&devnet, "game", Some("-Coverflow-checks=on"));
    assert!(
        unchecked.exit_code != Some(0) && unchecked.stderr.contains("arithmetic can wrap"),
        "{unchecked:?}"
    );
    run_plain_cargo(&devnet, "game", None).expect_success();
    for (account, module) in [("game", "game/game.wasm"), ("plain", PLAIN_MODULE)] {
        devnet.run_json(&format!(
            "contract deploy --devnet net --account {account} --module {module}"
        ));
        for action in ["subtract", "delegate"] {
            let simulate_with = |value| {
                simulate_call(
                    &devnet,
                    &format!(r#"{account} {action} {{"value":{value}}}"#),
                )
            };
            assert_eq!(simulate_with(5)["return_value"], "4");
            assert_eq!(simulate_with(0)["error_code"], "arithmetic_overflow");
            let message = simulate_with(0)["logs"][0]["message"].to_string();
            assert!(message.contains("src/lib.rs:"), "{message}");
        }
    }

    // The first release's SDK has no such check.
    devnet.write_file("game/sdk/build.rs", "fn main() {}");
    run_plain_cargo(&devnet, "game", Some("")).expect_success();
    devnet
        .run_command(&format!(
            "contract deploy --devnet net --account plain --module {PLAIN_MODULE}"
        ))
        .expect_failure("arithmetic can wrap");
}

#[test]
fn only_an_overflow_check_makes_a_panic_a_rejection() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("contract new game");
    write_source(
        &devnet,
        "game",
        r#"extern crate alloc;
           use core::time::Duration;
           #[action] pub fn subtract(value: u64) -> u64 { (Duration::ZERO - Duration::from_secs(value)).as_secs() }
           #[action] pub fn scale(value: u32) -> u64 { Duration::MAX.mul_f64(value.into()).as_secs() }
           #[action] pub fn convert(value: u32) -> u64 { Duration::from_nanos_u128(1 << value).as_secs() }
           #[action] pub fn divide(value: u32) -> u64 { (Duration::MAX / value).as_secs() }
           #[action] pub fn count(value: u64) -> bool { (value..u64::MAX).count() > 0 }
           #[action] pub fn find(value: alloc::string::String) { panic!("{value} is unknown") }"#,
    );
    for (account, options) in [
        ("first", "--protocol-version 1"),
        ("plain", ""),
        ("hooked", ""),
    ] {
        run_offline(&devnet, "game", &format!("contract build {options}")).expect_success();
        devnet.run_json(&format!(
            "contract deploy --devnet net --account {account} --module game/game.wasm"
        ));
        for (call, expected) in [
            (r#"subtract {"value":1}"#, "arithmetic_overflow"),
            (r#"scale {"value":2}"#, "arithmetic_overflow"),
            (r#"convert {"value":127}"#, "arithmetic_overflow"),
            (r#"divide {"value":0}"#, "unreachable"),
            (r#"count {"value":1}"#, "arithmetic_overflow"),
            (r#"find {"value":"overflow"}"#, "unreachable"),
        ] {
            let result = simulate_call(&devnet, &format!("{account} {call}"));
            assert_eq!(result["error_code"], expected, "{account} {call}: {result}");
        }
        if account == "plain" {
            add_numbers_crate(&devnet, "");
        }
    }
}

#[test]
fn only_constant_text_makes_a_dependencys_panic_an_overflow() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("contract new game");
    // Cargo unpacks the crates of a registry under such a path.
    add_crate(
        &devnet,
        "registry/src/numbers",
        r#"pub fn subtract_one(value: u8) -> u8 { value.checked_sub(1).expect("counter overflow") }
           #[track_caller] pub fn decrement(mode: u8, value: u8) -> u8 {
               match mode {
                   0 => subtract_one(value),
                   1 => value.checked_sub(1).expect("overflow"),
                   2 => panic!("{value} - 1 overflows"),
                   _ => { assert_ne!(value, 0, "counter overflow"); value }
               }
           }
           pub fn find(mode: u8, name: &str) {
               match mode {
                   0 => panic!("counter {name}"),
                   1 => None.expect(name),
                   2 => Err(name.to_owned()).unwrap(),
                   _ => assert_eq!(name, "counter"),
               }
           }"#,
    );
    write_source(
        &devnet,
        "game",
        "#[action] pub fn decrement(mode: u8, value: u8) -> u8 { numbers::decrement(mode, value) }
         #[action] pub fn find(mode: u8, name: Name) { numbers::find(mode, name.as_str()) }",
    );
    run_offline(
        &devnet,
        "game",
        "contract deploy --devnet ../net --account game",
    )
    .expect_success();
    let codes = [0, 1, 2, 3].map(|mode| {
        [
            format!(r#"game decrement {{"mode":{mode},"value":0}}"#),
            format!(r#"game find {{"mode":{mode},"name":"overflow"}}"#),
        ]
        .map(|call| simulate_call(&devnet, &call)["error_code"].take())
    });
    assert_eq!(codes, [["arithmetic_overflow", "unreachable"]; 4]);
}

#[test]
fn panic_hook_does_not_build_with_an_unchecked_rust_release() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    std::fs::create_dir(workspace.get_path(".cargo")).unwrap();
    workspace.write_file(".cargo/config.toml", "build.rustc = './compiler'");
    let build_with_version = |version: &str, flags| {
        // Cargo itself asks with `-vV`. A child process creates the executable, because a file that
        // this process has open for writing cannot be executed while another test forks.
        workspace.write_file(
            "rustc.sh",
            format!(
                "#!/bin/sh\n[ \"$1\" = --version ] && echo rustc {version} || exec rustc \"$@\"\n"
            ),
        );
        let mut command = Command::new("install");
        command.args(["rustc.sh", "compiler"].map(|path| workspace.get_path(path)));
        run_to_completion(&mut command).expect_success();
        let completion = run_plain_cargo(&workspace, "game", flags);
        std::fs::remove_dir_all(workspace.get_path("target")).unwrap();
        completion
    };
    for version in ["1.960.0", "1.96.0-nightly"] {
        let build = build_with_version(version, None);
        assert!(
            build.exit_code != Some(0) && build.stderr.contains(&format!("with Rust {version},")),
            "{build:?}"
        );
    }
    let flags = "-Coverflow-checks=on -Clink-arg=-zstack-size=32768 --cfg=meterchain_tools_0_5 --cfg=meterchain_sdk_only";
    build_with_version("1.960.0", Some(flags)).expect_success();
}

/// That command line would deploy indexes without identities, and hash tables that have rows.
#[test]
fn sdk_does_not_build_with_the_flags_of_release_0_4_0() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    for mode_flag in ["--cfg=meterchain_sdk_only", "-Cdebug-assertions=on"] {
        let flags = format!("-Coverflow-checks=on -Clink-arg=-zstack-size=32768 {mode_flag}");
        let build = run_plain_cargo(&workspace, "game", Some(&flags));
        assert!(
            build.exit_code != Some(0) && build.stderr.contains("`meterchain` 0.5.0 or later"),
            "{build:?}"
        );
    }
}

#[test]
fn module_whose_upgrade_needs_checks_fails_the_stack_check_of_release_0_4_0() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    for (key_type, is_accepted) in [("u32", true), ("String", false)] {
        let source = format!(
            r#"#[table] const LEVELS: Table<{key_type}, u8> = Table::new("levels");
               #[action] pub fn set(key: {key_type}) {{ LEVELS.set(&key, &1) }}"#
        );
        write_source(&workspace, "game", &source);
        run_offline(&workspace, "game", "contract build").expect_success();
        let code = std::fs::read(workspace.get_path("game/game.wasm")).unwrap();
        // The global section starts with the mutable `i32` that is the stack pointer, at 32,768.
        let stack_pointer = [0x7f, 0x01, 0x41, 0x80, 0x80, 0x02, 0x0b];
        let has_stack_pointer = code.windows(7).any(|bytes| bytes == stack_pointer);
        assert_eq!(has_stack_pointer, is_accepted, "{key_type}");
    }
}

#[test]
fn key_type_whose_encoding_would_contradict_the_abi_does_not_build() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    let build_key = |integer: &str, methods: &str| {
        let source = format!(
            r#"pub struct Id({integer});
               impl Data for Id {{
                   const TYPE: meterchain_sdk::abi::Type = {integer}::TYPE;
                   fn encode(&self, output: &mut Vec<u8>) {{ self.0.encode(output) }}
                   fn decode(input: &mut &[u8]) -> Option<Self> {{ Data::decode(input).map(Self) }}
               }}
               impl meterchain_sdk::KeyPart for Id {{ {methods} }}
               #[table] const OWNERS: Table<Id, u8> = Table::new("owners");
               #[action] pub fn set(id: Id) {{ OWNERS.set(&id, &1) }}"#
        );
        write_source(&workspace, "game", &source);
        run_offline(&workspace, "game", "contract build")
    };
    build_key("u16", "").expect_failure("must forward `encode_part` and `decode_part`");
    build_key("u8", "").expect_success();
    let methods = "fn encode_part(&self, output: &mut Vec<u8>) { self.0.encode_part(output) }
                   fn decode_part(input: &mut &[u8]) -> Option<Self> { u16::decode_part(input).map(Self) }";
    build_key("u16", methods).expect_success();
}

#[test]
fn call_that_would_cancel_a_draw_does_not_build() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    let build_action = |body: &str, options: &str| {
        let source = format!(
            r#"#[inline(never)] fn take() -> u32 {{ INVOKE }}
               #[inline(never)] fn roll() -> u32 {{ DRAW }}
               #[action] pub fn play(mode: u8) -> u32 {{ {body} }}"#
        );
        let source = (source.replace("DRAW", "reserve_fuel(1_000_000).next_below(2)"))
            .replace("INVOKE", "CALL.invoke(&get_sender())")
            .replace("CALL", r#"Call::<u32>::new("take")"#);
        write_source(&workspace, "game", &source);
        run_offline(&workspace, "game", &format!("contract build {options}"))
    };
    for body in [
        "if DRAW == 0 { INVOKE } else { 0 }",
        "match u32::min(DRAW, 1) { 0 => 0, _ => INVOKE }",
        "let has_lost = { roll() == 0 }; if has_lost { take() } else { 0 }",
        "(0..mode).map(|_| take() + roll()).sum()",
        "let steps: [fn() -> u32; 2] = core::hint::black_box([take, roll]); steps[roll() as usize]()",
    ] {
        build_action(body, "").expect_failure("action play can reach `invoke` after a draw");
    }
    let body = "if mode == 0 { return DRAW; } match mode { 1 => INVOKE + DRAW, _ => take() }";
    build_action(body, "--protocol-version 1").expect_success();

    let body = "if roll() == 0 { CALL.send_to(&get_sender()) } 0";
    build_action(body, "").expect_success();
    build_action(body, "--protocol-version 1").expect_failure("can call a contract after a draw");
}

#[test]
fn project_calls_another_without_exporting_its_actions() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    for name in ["token", "shop"] {
        devnet.run_json(&format!("contract new {name}"));
    }
    write_source(
        &devnet,
        "token",
        r#"#[table] pub const SUPPLY: Table<u8, u64> = Table::new("supply");
           #[action] pub fn get_price(count: u64) -> u64 { count * 7 }"#,
    );
    add_dependency(
        &devnet,
        "shop",
        "token = { package = 'token', path = '../token' }",
    );
    write_source(
        &devnet,
        "shop",
        r#"#[action] pub fn quote() -> u64 { token::get_price::call(3).invoke(&Name::new("token")) }"#,
    );
    for name in ["token", "shop"] {
        let mut command = create_offline_command(&devnet, name, "contract deploy --devnet ../net");
        let completion =
            run_to_completion(command.env_remove("CARGO_NET_OFFLINE")).expect_success();
        assert!(
            !completion.stderr.contains("Updating"),
            "{}",
            completion.stderr
        );
    }
    assert_eq!(simulate_call(&devnet, "shop quote")["return_value"], "21");
    let abi = devnet.run_json("contract query --devnet net shop");
    let count_items = |kind: &str| abi[kind].as_array().unwrap().len();
    assert_eq!([count_items("actions"), count_items("tables")], [1, 0]);
    let request = r#"{"sender": "player0", "contract": "shop", "action": "get_price", "args_hex": "0100000000000000", "max_cpu_us": 5000}"#;
    let signed = devnet
        .run_with_input("tx sign --devnet net", request)
        .parse_json_lines();
    let results = devnet.submit_signed("p0", &signed, "?wait=final");
    assert_eq!(results[0]["receipt"]["error_code"], "unknown_action");
}

#[test]
fn upgrade_that_reinterprets_bytes_is_refused() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    devnet.run_json("contract new quest");
    let deploy_version = |fields: Option<&str>, variants: &str, options: &str| {
        let table = fields.map(|fields| {
            format!(
                r#"#[derive(Data)] pub struct Hero {{ {fields} }}
                   #[table] pub const HEROES: Table<Name, Hero> = Table::new("heroes");"#
            )
        });
        let action = format!(
            "#[derive(Data)] pub enum Move {{ {variants} }} #[action] pub fn act(choice: Move) -> Move {{ choice }}"
        );
        write_source(&devnet, "quest", &(table.unwrap_or_default() + &action));
        run_offline(
            &devnet,
            "quest",
            &format!("contract deploy --devnet ../net {options}"),
        )
    };
    let (original, swapped) = (Some("gold: u32, level: u32"), Some("level: u32, gold: u32"));
    let row_change = "table heroes: {gold:u32,level:u32} became {level:u32,gold:u32}";
    deploy_version(original, "Heal, Flee", "").expect_success();
    deploy_version(swapped, "Surrender, Heal, Flee", "")
        .expect_failure(row_change)
        .expect_failure("action act.choice: enum(heal,flee) became enum(surrender,heal,flee)");
    deploy_version(None, "Heal, Flee, Surrender", "").expect_success();
    deploy_version(swapped, "Heal, Flee, Surrender", "").expect_failure(row_change);

    // An overridden upgrade still does not misread what was signed before it.
    let request = json!({ "sender": "player0", "contract": "quest", "action": "act", "args": { "choice": "heal" }, "max_cpu_us": 5_000, "expiry_slot": devnet.get_json("p0", "/v1/status")["final_slot"].as_u64().unwrap() + 590 });
    let signed = devnet.sign_requests(&[request]);
    let options = "--allow action:act --allow return-value:act";
    deploy_version(swapped, "Surrender, Heal", options).expect_failure(row_change);
    deploy_version(
        swapped,
        "Surrender, Heal",
        &format!("{options} --allow table:heroes"),
    )
    .expect_success();
    let results = devnet.submit_signed("p0", &signed, "?wait=final");
    assert!(
        results[0].to_string().contains("abi_mismatch"),
        "{results:?}"
    );
}

#[test]
fn upgrade_that_breaks_past_events_is_refused() {
    let devnet = start_contract_devnet("");
    let deploy_event = |fields: &str, options| {
        let source = format!("#[derive(Event)] pub struct Scored {{ {fields} }}");
        deploy_source(&devnet, &source, options)
    };
    deploy_event("score: u64", "").expect_success();
    let fields = "score: u64, #[data(default)] bonus: u8";
    deploy_event(fields, "")
        .expect_failure("event scored: {score:u64} became {score:u64,bonus:u8}");
    deploy_event(fields, "--allow event:scored").expect_success();
}

#[test]
fn module_does_not_build_if_its_declarations_collide_or_are_missing() {
    let workspace = Workspace::new();
    workspace.run_json("contract new game");
    let declare_table = |name: &str, index: &str| {
        format!(
            r#"#[table] const {name}: IndexedTable<u8, u8> = IndexedTable::new("{name}", &[&{index}]);"#
        )
    };
    let declare_index = |constant: &str, name: &str| {
        format!(r#"const {constant}: Index<u8, u8, u8> = Index::new("{name}", |_, level| *level);"#)
    };
    let heroes = declare_table("HEROES", "LEVELS") + &declare_index("LEVELS", "by_level");
    let declare_row = |fields: &str| {
        format!(
            r#"#[derive(Data, Default)] struct Stats {{ luck: u8 }} #[derive(Data)] struct Hero {{ {fields} }}
               #[table] const HEROES: Table<u8, Hero> = Table::new("heroes");"#
        )
    };
    for (source, expected) in [
        (
            r#"type Scores = IndexedTable<u8, u8>; #[table] const SCORES: Scores = Scores::new("scores", &[]);"#.into(),
            "without a path or an alias",
        ),
        (r#"pub const SCORES: Table<u8, u8> = Table::new("scores");"#.into(), "MissingTableAttribute"),
        (
            heroes.clone() + &declare_table("PETS", "OTHER") + &declare_index("OTHER", "by_level"),
            "index `by_level` is declared twice",
        ),
        (heroes.clone() + &declare_table("PETS", "LEVELS"), "index `by_level` is declared twice"),
        (
            declare_table("PETS", "OTHER") + &declare_index("OTHER", "PETS"),
            "index `PETS` has the name of another table",
        ),
        (heroes + "#[table]" + &declare_index("OTHER", "by_rank"), "index `by_rank` belongs to no table"),
        (declare_row("#[data(default)] gold: u8, level: u8"), "needs a default too"),
        (declare_row("#[data(default)] stats: Stats"), "cannot hold the `Default` of a struct"),
    ] {
        write_source(&workspace, "game", &source);
        run_offline(&workspace, "game", "contract build").expect_failure(expected);
    }
}

#[test]
fn module_does_not_build_if_it_uses_the_rows_events_or_errors_of_another_project() {
    let workspace = Workspace::new();
    for project in ["game", "token"] {
        workspace.run_json(&format!("contract new {project}"));
    }
    let token = r#"#[derive(Event)] pub struct Paid { pub amount: u8 }
        #[derive(ContractError)] pub enum Error { Empty = 1 }
        #[table] pub const BALANCES: Table<u8, u8> = Table::new("balances");
        #[table] pub const RANKS: IndexedTable<u8, u8> = IndexedTable::new("ranks", &[]);
        #[view] pub fn get_balance() -> Option<u8> { BALANCES.get(&0) }
        #[action] pub fn pay() -> Result<(), Error> { Paid { amount: 1 }.emit(); BALANCES.get(&0).map(drop).ok_or(Error::Empty) }"#;
    write_source(&workspace, "token", token);
    add_dependency(
        &workspace,
        "game",
        "token = { package = 'token', path = '../token' }",
    );
    let build_game = |body: &str| {
        let source = format!(
            r#"#[table] const POINTS: Table<u8, u8> = Table::new("balances");
               #[action] pub fn play() {{ POINTS.set(&0, &1); _ = {body}; }}"#
        );
        write_source(&workspace, "game", &source);
        run_offline(&workspace, "game", "contract build")
    };
    build_game("token::pay::call().invoke(&get_sender())").expect_success();
    for (body, expected) in [
        (
            "token::Paid { amount: 2 }.emit()",
            "the event Paid of another project",
        ),
        (
            "token::get_balance()",
            "the table BALANCES of another project",
        ),
        (
            "token::RANKS.iter().next()",
            "the table RANKS of another project",
        ),
        (
            "abort(token::Error::Empty)",
            "the error Error of another project",
        ),
    ] {
        build_game(body).expect_failure(expected);
    }
}

#[test]
fn each_command_that_deploys_refuses_a_call_that_would_cancel_a_draw() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("account allow-deploy player0 --devnet net");
    devnet.run_json("account set-quota player0 1000000 --devnet net");
    devnet.run_json("contract new game");
    write_source(
        &devnet,
        "game",
        r#"#[action] pub fn play() -> u32 {
            match reserve_fuel(1_000_000).next_below(2) {
                0 => Call::<u32>::new("take").invoke(&get_sender()),
                _ => 0,
            }
        }"#,
    );
    run_plain_cargo(&devnet, "game", None).expect_success();
    let code = std::fs::read(devnet.get_path(PLAIN_MODULE)).unwrap();
    let args = json!({ "code": hex::encode(&code) });
    let create_request = |field: &str, value: Value| json!({ "sender": "player0", "contract": "system", "action": "deploy", field: value, "max_cpu_us": 100_000 });
    let args_hex = hex::encode(meterchain_types::SystemAction::Deploy { code }.encode_args());
    let unchecked_line =
        devnet.sign_requests(&[create_request("args_hex", args_hex.into())])[0].to_string();
    let call = format!("contract call system deploy {args} --sender player0");
    let completions = [
        ("tx sign", create_request("args", args).to_string()),
        (&format!("{call} --prepare deployment.json"), String::new()),
        ("tx send", unchecked_line.clone()),
        ("tx send --allow action:play", unchecked_line),
        (&call, String::new()),
    ]
    .map(|(command, input)| devnet.run_with_input(&format!("{command} --devnet net"), &input));
    let exit_codes = (completions.each_ref()).map(|completion| completion.exit_code);
    assert_eq!(exit_codes, [Some(1); 5]);
    for completion in completions {
        completion.expect_failure("action play can reach `invoke` after a draw");
    }

    let producer = devnet.run_json("key generate alpha.key --producer alpha");
    devnet.write_file("alpha.json", producer.to_string());
    let key = devnet.run_json("key generate operator.key")["public_key"].take();
    let key = key.as_str().unwrap();
    devnet.write_file(
        "accounts.csv",
        format!("name,allowance_us,public_key\ngame,1000000,{key}\n"),
    );
    (devnet.run_command(&format!("genesis create --output genesis.json --producer alpha.json --operator-key {key} --accounts-file accounts.csv --contract game={PLAIN_MODULE}")))
        .expect_failure("action play can reach `invoke` after a draw");
}
