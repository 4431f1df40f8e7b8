//! Unusual names and values, and upgrades.

use std::ops::Range;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use meterchain_abi::Abi;
use meterchain_types::Hash;
use serde_json::{Value, json};

use super::postgres_server::PostgresServer;
use super::test_database::{TestDatabase, convert_to_cell};
use crate::intercepted_requests::{Reply, intercept_requests};
use crate::support::{TestDevnet, wait_until};

/// Each action passes two byte lists to a host function. `SECTIONS` stands for the ABI.
const STORE_MODULE: &str = r#"(module
  (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
  (import "meterchain" "set_row" (func $set_row (param i32 i32 i32 i32)))
  (import "meterchain" "remove_row" (func $remove_row (param i32 i32)))
  (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
  (memory 1)
  (func $read (drop (call $read_args (i32.const 0) (i32.const 65536))))
  (func (export "set") (call $read) (call $set_row (i32.const 4) (i32.load (i32.const 0))
    (i32.add (i32.load (i32.const 0)) (i32.const 8)) (i32.load offset=4 (i32.load (i32.const 0)))))
  (func (export "emit") (call $read) (call $emit_event (i32.const 4) (i32.load (i32.const 0))
    (i32.add (i32.load (i32.const 0)) (i32.const 8)) (i32.load offset=4 (i32.load (i32.const 0)))))
  (func (export "remove") (call $read) (call $remove_row (i32.const 4) (i32.load (i32.const 0))))
  SECTIONS)"#;
const TEXT: &str = "'); DROP TABLE events; -- \"\\u0000\\\t\n\\.\n=A1 \u{1f3b2}";
const LONG_NAME: &str = "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa";

fn list_fields(fields: &[(&str, Value)]) -> Value {
    (fields
        .iter()
        .map(|(name, field_type)| json!({ "name": name, "type": field_type })))
    .collect()
}

fn create_table(name: &str, key_type: &str, fields: &Value) -> Value {
    json!({ "name": name, "key": [key_type], "value": { "struct": { "name": "Row", "fields": fields } } })
}

/// Deploys the module with `tables`, and with an event `said` that has the fields of the first.
fn deploy_store(devnet: &TestDevnet, tables: &[Value], defaults: Value, options: &str) -> Abi {
    let args = list_fields(&[
        ("key", json!({ "list": "u8" })),
        ("value", json!({ "list": "u8" })),
    ]);
    let abi = json!({
        "version": 1,
        "actions": (["set", "emit", "remove"].map(|name| json!({ "name": name, "args": args }))),
        "tables": tables,
        "events": [{ "name": "said", "fields": tables[0]["value"]["struct"]["fields"] }],
    });
    let details = json!({ "defaults": defaults });
    let (abi, details) = (abi.to_string(), details.to_string());
    let sections =
        format!(r#"(@custom "meterchain.abi" {abi:?}) (@custom "meterchain.tables" {details:?})"#);
    let code = wat::parse_str(STORE_MODULE.replace("SECTIONS", &sections)).unwrap();
    devnet.write_file("store.wasm", &code);
    devnet.run_json(&format!(
        "contract deploy --module store.wasm --account pg --devnet net {options}"
    ));
    Abi::from_wasm(&code).unwrap()
}

type KeyAndValue = (Vec<u8>, Vec<u8>);

fn run_actions(devnet: &TestDevnet, actions: &[(&str, KeyAndValue)]) {
    let requests = actions.iter().map(|(action, (key, value))| {
        let args = json!({ "key": hex::encode(key), "value": hex::encode(value) });
        json!({ "sender": "player0", "contract": "pg", "action": action, "args": args, "max_cpu_us": 50_000 })
    });
    let signed = devnet.sign_requests(&Vec::from_iter(requests));
    for result in devnet.submit_signed("p0", &signed, "?wait=final") {
        assert_eq!(result["receipt"]["outcome"], "executed", "{result}");
    }
}

#[test]
fn tables_keep_values_exact_and_follow_upgrades() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server = PostgresServer::start();
    let databases = TestDatabase::list_both(&server, &devnet);
    let _mirrors = (databases.each_ref()).map(|database| database.spawn_mirror(&devnet, ""));
    let assert_rows = |query: &str, create_expected: &dyn Fn(&TestDatabase) -> Value| {
        for database in &databases {
            database.wait_for_height(devnet.get_height("p0"));
            assert_eq!(
                json!(database.query(query)),
                create_expected(database),
                "{}: {query}",
                database.0
            );
        }
    };
    assert_rows(
        "SELECT count(*) FROM arcade_balances WHERE key = 'player0'",
        &|_| json!([["1"]]),
    );

    // The name of each field in the ABI and in SQL, its type and a value.
    let (long_names, second_column) = (
        ["x", "y"].map(|end| [LONG_NAME, end].concat()),
        [&LONG_NAME[2..], "_2"].concat(),
    );
    let cases = [
        ("select", "select", json!("string"), json!(TEXT)),
        (
            "Select",
            "select_2",
            json!("u64"),
            json!(u64::MAX.to_string()),
        ),
        (
            "xmin",
            "xmin_2",
            json!("u128"),
            json!(u128::MAX.to_string()),
        ),
        ("key", "key_2", json!("i128"), json!(i128::MIN.to_string())),
        ("_id", "id", json!("i64"), json!(i64::MIN.to_string())),
        (&long_names[0], LONG_NAME, json!("u128"), json!("100000000")),
        (&long_names[1], &second_column, json!("u64"), json!("0")),
        ("flag", "flag", json!("bool"), json!(true)),
        ("absent", "absent", json!({ "option": "u32" }), json!(null)),
        (
            "kind",
            "kind",
            json!({ "enum": { "name": "Kind", "variants": ["a", "b"] } }),
            json!("b"),
        ),
        ("tags", "tags", json!({ "list": "string" }), json!([TEXT])),
    ];
    let fields = list_fields(&Vec::from_iter(
        cases.iter().map(|case| (case.0, case.2.clone())),
    ));
    let value = Value::from_iter(cases.iter().map(|case| (case.0, case.3.clone())));
    let create_counters = |count_type: &str| {
        create_table(
            "counters",
            "u8",
            &list_fields(&[("count", json!(count_type))]),
        )
    };
    let wide_fields = Value::from_iter(
        (0..400).map(|index| json!({ "name": format!("f{index}"), "type": "u128" })),
    );
    let tables = [
        create_table("class", "string", &fields),
        create_counters("u32"),
        create_table("wide", "u8", &wide_fields),
    ];
    let abi = deploy_store(&devnet, &tables, json!([]), "");
    let encode_row =
        |key: &str, value: &Value| abi.encode_row("class", &json!(key), value).unwrap();
    let mut nul_value = value.clone();
    (nul_value["select"], nul_value["tags"]) = (json!("a\0b"), json!(["\0"]));
    run_actions(
        &devnet,
        &[
            ("set", encode_row(TEXT, &value)),
            ("set", encode_row("n\0", &nul_value)),
            ("set", encode_row("n\u{fffd}", &value)),
            ("set", encode_row("removed", &value)),
            ("set", (encode_row("undecodable", &value).0, vec![0xff])),
            ("set", (b"undeclared\0".into(), vec![1])),
            ("set", (b"wide\0\x01".into(), vec![0xff; 400 * 16])),
            ("set", (b"counters\0\x01".into(), vec![7, 0, 0, 0])),
            ("emit", (b"said".into(), encode_row("", &value).1)),
        ],
    );
    run_actions(
        &devnet,
        &[
            ("remove", encode_row("removed", &value)),
            ("emit", (b"said".into(), vec![0xff])),
        ],
    );

    let columns = Vec::from_iter(cases.iter().map(|case| format!(r#""{}""#, case.1))).join(", ");
    let cells = Value::from_iter(cases.iter().map(|case| convert_to_cell(&case.3)));
    assert_rows(
        &format!("SELECT {columns} FROM _pg_class ORDER BY _id LIMIT 1"),
        &|_| json!([cells]),
    );
    let event_columns = columns.replace("key_2", "key");
    assert_rows(
        &format!("SELECT {event_columns} FROM _pg_said_events WHERE _data_hex IS NULL"),
        &|_| json!([cells]),
    );
    assert_rows("SELECT data FROM events ORDER BY height", &|_| {
        json!([[value], ["ff"]])
    });
    assert_rows("SELECT value->>'f399' FROM _pg_wide", &|_| {
        json!([[u128::MAX.to_string()]])
    });
    assert_rows(
        r#"SELECT key, "select", tags, _exact, _value_hex FROM _pg_class ORDER BY _id"#,
        &|database| {
            let exact = json!({ "key": "n\0", "select": "a\0b", "tags": ["\0"] });
            json!([
                [TEXT, TEXT, [TEXT], null, null],
                match database.is_sqlite() {
                    true => json!(["n\0", "a\0b", ["\0"], null, null]),
                    false => json!(["n\u{fffd}", "a\u{fffd}b", ["\u{fffd}"], exact, null]),
                },
                ["n\u{fffd}", TEXT, [TEXT], null, null],
                ["undecodable", null, null, null, "ff"],
            ])
        },
    );

    // The upgrade appends a field, changes the type of another, and replaces a table by one whose name is taken.
    for database in &databases {
        database.query("CREATE VIEW _pg_scores AS SELECT count FROM _pg_counters");
    }
    let mut fields = fields;
    (fields.as_array_mut().unwrap()).push(json!({ "name": "level", "type": "u8" }));
    let scores = json!({ "name": "scores", "key": [], "value": "u8" });
    let tables = [
        create_table("class", "string", &fields),
        create_counters("string"),
        scores,
    ];
    let defaults = json!([{ "table": "class", "field": "level", "value_hex": "03" }]);
    deploy_store(
        &devnet,
        &tables,
        defaults,
        "--allow table:counters --allow table:wide --allow event:said",
    );
    run_actions(
        &devnet,
        &[
            ("set", (b"counters\0\x02".into(), vec![1, 0, 0, 0, b'x'])),
            ("set", (b"scores\0".into(), vec![9])),
            (
                "emit",
                (b"said".into(), [encode_row("", &value).1, vec![5]].concat()),
            ),
        ],
    );
    assert_rows("SELECT level FROM _pg_class ORDER BY _id", &|_| {
        json!([["3"], ["3"], ["3"], [null]])
    });
    assert_rows(
        "SELECT flag, level FROM _pg_said_events ORDER BY _height",
        &|_| json!([["1", null], [null, null], ["1", "5"]]),
    );
    assert_rows(
        "SELECT count, count_old, _value_hex FROM _pg_counters ORDER BY _id",
        &|_| json!([[null, null, "07000000"], ["x", null, null]]),
    );
    assert_rows("SELECT count(*) FROM _pg_wide", &|_| json!([["0"]]));
    assert_rows(
        "SELECT value, name FROM _pg_scores_2, meterchain_tables WHERE abi_name = 'scores'",
        &|_| json!([["9", "_pg_scores_2"]]),
    );
}

#[test]
fn indexed_text_a_long_query_and_a_column_named_true_stop_neither_the_mirror_nor_its_readers() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server = PostgresServer::start();
    let databases = TestDatabase::list_both(&server, &devnet);
    let _mirrors = (databases.each_ref()).map(|database| database.spawn_mirror(&devnet, ""));
    let wait_for_mirrors = || {
        let height = devnet.get_height("p0");
        (databases.each_ref()).map(|database| database.wait_for_height(height))
    };
    let mut fields = vec![("True", json!("bool")), ("name", json!("string"))];
    let table = create_table("guilds", "u8", &list_fields(&fields));
    let abi = deploy_store(&devnet, &[table], json!([]), "");
    wait_for_mirrors();
    let [postgres, sqlite] = &databases;
    postgres.query("CREATE INDEX ON _pg_guilds (name)");
    let name = String::from_iter((0..60u8).map(|seed| format!("é{}", Hash::of_bytes(&[seed]))));
    let row = abi.encode_row("guilds", &json!(1), &json!({ "True": false, "name": name }));
    run_actions(&devnet, &[("set", row.unwrap())]);
    wait_for_mirrors();
    let query = "SELECT name = left(_exact::json->>'name', length(name) - 65) || chr(65533) || right(name, 64), _exact::json->>'name' FROM _pg_guilds";
    assert_eq!(json!(postgres.query(query)), json!([["1", name]]));

    let url = postgres.0.clone();
    std::thread::spawn(move || {
        TestDatabase(url).try_query("SELECT pg_sleep(600) FROM _pg_guilds AS report")
    });
    let list_queries = |condition: &str| {
        let filter = format!("{condition} AND pid <> pg_backend_pid()");
        postgres.query(&format!("SELECT pid FROM pg_stat_activity WHERE {filter}"))
    };
    wait_until("the report runs", || {
        !list_queries("wait_event = 'PgSleep'").is_empty()
    });
    fields.push(("level", json!("u8")));
    let table = create_table("guilds", "u8", &list_fields(&fields));
    let defaults = json!([{ "table": "guilds", "field": "level", "value_hex": "07" }]);
    deploy_store(&devnet, &[table], defaults, "--allow event:said");
    wait_until("the mirror waits for its lock", || {
        !list_queries("wait_event_type = 'Lock'").is_empty()
    });
    let reader = TestDatabase(format!("{}?options=-cstatement_timeout%3D60s", postgres.0));
    assert_eq!(reader.query("SELECT count(*) FROM _pg_guilds"), [["1"]]);
    postgres
        .query("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    wait_for_mirrors();
    for database in [postgres, sqlite] {
        assert_eq!(database.query("SELECT level FROM _pg_guilds"), [["7"]]);
    }
}

#[test]
fn mirror_creates_more_tables_than_one_transaction_can_lock() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server =
        PostgresServer::start_with_settings("max_connections = 10\nmax_locks_per_transaction = 20");
    let fields = list_fields(&[("name", json!("string"))]);
    let tables = (0..1_000).map(|index| create_table(&format!("t{index}"), "u8", &fields));
    deploy_store(&devnet, &Vec::from_iter(tables), json!([]), "");
    let [postgres, _] = TestDatabase::list_both(&server, &devnet);
    let _mirror = postgres.spawn_mirror(&devnet, "");
    postgres.wait_for_height(devnet.get_height("p0"));
    let query = "SELECT count(*) FROM meterchain_tables WHERE contract = 'pg' AND kind = 'rows' AND is_complete";
    assert_eq!(postgres.query(query), [["1000"]]);
}

/// Starts a chain whose first contract has `event_count` events and no table.
fn start_devnet_with_events(event_count: usize) -> TestDevnet {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let events = (0..event_count).map(|index| json!({ "name": format!("e{index}"), "fields": [] }));
    let abi =
        json!({ "version": 1, "actions": [], "tables": [], "events": Value::from_iter(events) });
    let module = format!(
        r#"(module (memory 1) (@custom "meterchain.abi" {:?}))"#,
        abi.to_string()
    );
    devnet.write_file("events.wasm", wat::parse_str(module).unwrap());
    devnet.run_json("contract deploy --module events.wasm --account analytics --devnet net");
    devnet
}

#[test]
fn copy_is_incomplete_while_it_has_created_only_tables_of_events() {
    let devnet = start_devnet_with_events(100);
    let database = TestDatabase(format!("sqlite:{}", devnet.get_path("rows.db").display()));
    (database.spawn_mirror(&devnet, "--until-height 0"))
        .wait_for_exit()
        .expect_success();
    let query = "SELECT count(*) FROM arcade_balances WHERE key = 'player0'";
    assert_eq!(database.query(query), [["1"]]);
}

/// Abandons the blocks above `height`.
fn recover_at_height(devnet: &TestDevnet, height: u64) {
    devnet.run_json(&format!(
        "blocks export --devnet net --to-height {height} --output backup.blocks"
    ));
    devnet.wipe_node("p0");
    let config = "--config net/nodes/p0/config.toml";
    devnet.run_json(&format!("blocks import {config} backup.blocks"));
    devnet.run_json(&format!("chain resume {config} --height {height}"));
    devnet.run_verb("start p0");
}

#[test]
fn mirror_follows_a_recovery_with_more_tables_than_one_transaction_can_lock() {
    let devnet = start_devnet_with_events(1_500);
    let server =
        PostgresServer::start_with_settings("max_connections = 10\nmax_locks_per_transaction = 20");
    let [postgres, _] = TestDatabase::list_both(&server, &devnet);
    let _mirror = postgres.spawn_mirror(&devnet, "");
    let height = devnet.get_height("p0");
    postgres.wait_for_height(height + 1);
    recover_at_height(&devnet, height);
    wait_until("the mirror follows the recovery", || {
        postgres.query("SELECT incarnation FROM meterchain_cursor WHERE is_complete") == [["1"]]
    });
}

/// Appends a field to a table and to an event, while overlapping queries read `tables`.
fn upgrade_beside_long_queries(tables: &str) {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server = PostgresServer::start();
    let [postgres, _] = TestDatabase::list_both(&server, &devnet);
    let mut fields = vec![("name", json!("string"))];
    let table = create_table("guilds", "u8", &list_fields(&fields));
    deploy_store(&devnet, &[table], json!([]), "");
    let _mirror = postgres.spawn_mirror(&devnet, "");
    postgres.wait_for_height(devnet.get_height("p0"));

    // Each query starts while the previous one has 2 s left, unless it must wait for its lock.
    let (_stop_sender, stop) = mpsc::channel::<()>();
    let (error_sender, errors) = mpsc::channel();
    let url = postgres.0.clone();
    let query = format!("SELECT pg_sleep(2.5), count(*) FROM {tables}");
    std::thread::spawn(move || {
        while stop.recv_timeout(Duration::from_millis(500)) == Err(RecvTimeoutError::Timeout) {
            let reader = TestDatabase(url.clone());
            let (query, error_sender) = (query.clone(), error_sender.clone());
            std::thread::spawn(move || {
                if let Err(error) = reader.try_query(&query) {
                    drop(error_sender.send(format!("{error:#}")));
                }
            });
        }
    });
    wait_until("a query runs", || {
        let query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
        !postgres.query(query).is_empty()
    });
    fields.push(("level", json!("u8")));
    let table = create_table("guilds", "u8", &list_fields(&fields));
    let defaults = json!([{ "table": "guilds", "field": "level", "value_hex": "07" }]);
    deploy_store(&devnet, &[table], defaults, "--allow event:said");
    postgres.wait_for_height(devnet.get_height("p0"));
    assert_eq!(
        postgres.query("SELECT count(level) FROM _pg_guilds"),
        [["0"]]
    );
    assert_eq!(errors.try_recv().ok(), None);
}

#[test]
fn mirror_adds_a_column_although_long_queries_always_overlap() {
    upgrade_beside_long_queries("_pg_guilds");
}

#[test]
fn upgrade_of_two_tables_does_not_deadlock_with_queries_that_join_them() {
    upgrade_beside_long_queries("_pg_said_events, _pg_guilds");
}

/// Mirrors each of `rows` into a table that has `indexes`, and checks that no value is lost.
fn mirror_indexed_rows(indexes: &[&str], rows: &[Value], check: impl FnOnce(&TestDatabase)) {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server = PostgresServer::start();
    let [postgres, _] = TestDatabase::list_both(&server, &devnet);
    let fields = [
        ("name", json!("string")),
        ("tags", json!({ "list": "string" })),
    ];
    let table = create_table("guilds", "u8", &list_fields(&fields));
    let abi = deploy_store(&devnet, &[table], json!([]), "");
    let _mirror = postgres.spawn_mirror(&devnet, "");
    postgres.wait_for_height(devnet.get_height("p0"));
    for statement in indexes {
        postgres.query(statement);
    }
    let encode_row = |(key, row)| ("set", abi.encode_row("guilds", &json!(key), row).unwrap());
    run_actions(
        &devnet,
        &Vec::from_iter(rows.iter().enumerate().map(encode_row)),
    );
    postgres.wait_for_height(devnet.get_height("p0"));
    let restore_row = |cells: &Vec<Value>| {
        let get_value = |name, index| cells[2].get(name).unwrap_or(&cells[index]);
        json!({ "name": get_value("name", 0), "tags": get_value("tags", 1) })
    };
    let cells = postgres.query("SELECT name, tags, _exact FROM _pg_guilds ORDER BY key");
    assert_eq!(Vec::from_iter(cells.iter().map(restore_row)), rows);
    check(&postgres);
}

/// Returns 64 bytes for each of `seeds`, which PostgreSQL cannot compress.
fn create_random_text(seeds: Range<u8>) -> String {
    String::from_iter(seeds.map(|seed| Hash::of_bytes(&[seed]).to_string()))
}

#[test]
fn different_texts_stay_different_under_a_unique_index() {
    let prefix = create_random_text(0..50);
    let digest = Hash::of_bytes(format!("{prefix}a").as_bytes());
    let names = [
        format!("{prefix}a"),
        format!("{prefix}b"),
        // What the column has for the first.
        format!("{}\u{fffd}{digest}", &prefix[..2_533]),
        "a\0".into(),
        "a\u{fffd}".into(),
        "a".into(),
    ];
    let rows = names.map(|name| json!({ "name": name, "tags": [] }));
    let indexes = ["ALTER TABLE _pg_guilds ADD UNIQUE (name)"];
    mirror_indexed_rows(&indexes, &rows, |postgres| {
        let query = "SELECT name FROM _pg_guilds WHERE key IN (0, 5) ORDER BY key";
        let expected = json!([[rows[2]["name"]], ["a"]]);
        assert_eq!(json!(postgres.query(query)), expected);
    });
}

#[test]
fn old_rows_do_not_violate_a_unique_index_but_a_real_duplicate_does() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --set deployment_delay_slots=1 --devnet net");
    let server = PostgresServer::start();
    let databases = TestDatabase::list_both(&server, &devnet);
    let table = create_table("guilds", "u16", &list_fields(&[("name", json!("string"))]));
    let abi = deploy_store(&devnet, &[table], json!([]), "");
    let set_name = |key: u16, name: &str| {
        let row = abi.encode_row("guilds", &json!(key), &json!({ "name": name }));
        ("set", row.unwrap())
    };
    // The last row is on the second page.
    let keys = Vec::from_iter(0..=1_000);
    for keys in keys.chunks(50) {
        let actions = keys.iter().map(|key| set_name(*key, &format!("n{key}")));
        run_actions(&devnet, &Vec::from_iter(actions));
    }
    let height = devnet.get_height("p0");
    run_actions(&devnet, &[set_name(0, "renamed")]);
    run_actions(&devnet, &[set_name(1_000, "n0")]);
    for database in &databases {
        (database.spawn_mirror(&devnet, "--until-height 0"))
            .wait_for_exit()
            .expect_success();
        database.query("CREATE UNIQUE INDEX guild_names ON _pg_guilds (name)");
    }
    recover_at_height(&devnet, height);
    devnet.wait_for_height("p0", height + 1);

    for database in &databases {
        let select_reply = |path: &str| {
            // A transaction copies for this long, so that each page gets its own.
            if path.contains("/guilds/rows") {
                std::thread::sleep(Duration::from_millis(500));
            }
            Reply::Forward(devnet.get_url("p0"))
        };
        let run_mirror = |options: &str| database.spawn_mirror(&devnet, options).wait_for_exit();
        intercept_requests("--until-height 0", run_mirror, select_reply).expect_success();
        let query = "SELECT count(*) FROM _pg_guilds WHERE name = 'n' || key";
        assert_eq!(database.query(query), [["1001"]]);
    }
    run_actions(&devnet, &[set_name(1_000, "n0")]);
    for database in &databases {
        (database.spawn_mirror(&devnet, "--until-height 0"))
            .wait_for_exit()
            .expect_failure("cannot insert into _pg_guilds");
    }
}

#[test]
fn only_values_that_an_index_on_an_expression_or_on_json_refuses_are_cut() {
    let long_text = create_random_text(0..150);
    let many_tags = Vec::from_iter((0..150).map(|seed| create_random_text(seed..seed + 1)));
    let rows = [
        json!({ "name": "Ann", "tags": ["a"] }),
        json!({ "name": long_text, "tags": ["b"] }),
        json!({ "name": "Bob", "tags": ["c", long_text] }),
        json!({ "name": "Cat", "tags": many_tags }),
        json!({ "name": "d".repeat(5_000), "tags": ["d".repeat(5_000)] }),
    ];
    let indexes = [
        "CREATE INDEX ON _pg_guilds (lower(name))",
        "CREATE INDEX ON _pg_guilds ((tags->>1))",
        "CREATE INDEX ON _pg_guilds (tags)",
    ];
    mirror_indexed_rows(&indexes, &rows, |postgres| {
        let query =
            "SELECT left(name, 3), left(tags->>0, 1), _exact IS NULL FROM _pg_guilds ORDER BY key";
        let expected = json!([
            ["Ann", "a", "1"],
            [&long_text[..3], "b", "0"],
            ["Bob", "c", "0"],
            ["Cat", null, "0"],
            ["ddd", "d", "1"],
        ]);
        assert_eq!(json!(postgres.query(query)), expected);
    });
}
