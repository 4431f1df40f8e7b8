//! Exports during recoveries and upgrades, and of unusual ranges, receipts and rows.

use std::fs::File;

use parquet::file::reader::{FileReader, SerializedFileReader};
use serde_json::json;

use crate::export::{read_csv, recover_at_height_2};
use crate::intercepted_requests::{Reply, run_intercepted};
use crate::mirror::test_database::TestDatabase;
use crate::support::{TestDevnet, Workspace};
use crate::upgrade_checks::{deploy_source, fill_rows, start_contract_devnet};

#[test]
fn range_that_cannot_be_meant_is_refused() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    for command in [
        "export receipts --output rows.csv",
        "account history player0 --totals",
    ] {
        for (range, expected) in [
            ("--from 0", "expected an age"),
            ("--from 2127-01-01", "after the chain's time"),
            ("--from 1s --to 1h", "after its end"),
        ] {
            (devnet.run_command(&format!("{command} {range} --devnet net")))
                .expect_failure(expected);
        }
    }
}

#[test]
fn first_height_after_the_last_is_refused() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 2);
    let export = "export receipts --output rows.csv --devnet net --from-height 2 --to-height";
    (devnet.run_command(&format!("{export} 1"))).expect_failure("after its end");
    devnet.run_json(&format!("{export} 2"));
}

/// Runs an export that saves all its rows, and then fails to create `name`.
fn interrupt_after_last_block(devnet: &TestDevnet, command: &str, name: &str) {
    std::os::unix::fs::symlink("absent/rows.csv", devnet.get_path(name)).unwrap();
    devnet.run_command(command).expect_failure(name);
    std::fs::remove_file(devnet.get_path(name)).unwrap();
}

#[test]
fn resumed_export_ends_at_the_current_time() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.open_packs("p0", 1);
    for (index, range) in ["", "--from 1d", "--from-height 0 --to 0s"]
        .iter()
        .enumerate()
    {
        let name = format!("rows{index}.csv");
        let export = format!("export receipts {range} --output {name} --devnet net");
        interrupt_after_last_block(&devnet, &export, &name);
        devnet.open_packs("p0", 1);
        devnet.wait_for_height("p0", devnet.get_height("p0") + 2);
        assert_eq!(devnet.run_json(&export)["row_count"], index + 2, "{range}");
    }
}

#[test]
fn resumed_export_omits_rows_that_have_become_older_than_its_age() {
    let workspace = Workspace::new();
    workspace.run_json("devnet backfill --dir net --producers 1 --accounts 20 --worker-threads 2 --blocks 1000 --transactions-per-block 1");
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1_001);
    let get_slot = |height: u64| {
        let block = devnet.get_json("p0", &format!("/v1/blocks/{height}?receipts=none"));
        block["slot"].as_u64().unwrap()
    };
    let age_seconds = (get_slot(devnet.get_height("p0")) - get_slot(100)) / 2;
    let export = format!(
        "export receipts --action roll --from {age_seconds}s --output rows.csv --devnet net"
    );
    interrupt_after_last_block(&devnet, &export, "rows.csv");
    devnet.wait_for_height("p0", devnet.get_height("p0") + 8);

    let min_slot = get_slot(devnet.get_height("p0")) - 2 * age_seconds;
    let resumed = devnet.run_command(&export).expect_success();
    assert!(resumed.stderr.contains("resuming after"));
    let rows = read_csv(&devnet, "rows.csv");
    let heights = Vec::from_iter(rows[1..].iter().map(|row| row[0].parse::<u64>().unwrap()));
    assert!(get_slot(heights[0]) >= min_slot, "{}", heights[0]);
    assert_eq!(heights, Vec::from_iter(heights[0]..=1_000));
}

#[test]
fn bound_between_two_blocks_selects_the_later_one() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.open_packs("p0", 1);
    devnet.run_json("export receipts --output all.csv --devnet net");
    let time = read_csv(&devnet, "all.csv")[1][1].replace("00Z", "01Z");
    for (bound, expected) in [("to", 1), ("from", 0)] {
        let command = format!("export receipts --{bound} {time} --output {bound}.csv --devnet net");
        assert_eq!(devnet.run_json(&command)["row_count"], expected);
    }
}

#[test]
fn export_of_blocks_from_two_branches_fails() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.wait_for_height("p0", 3);
    let command = "export receipts --to-height 3 --output rows.csv";
    run_intercepted(&devnet, command, |path| match path {
        "/v1/blocks/2?receipts=full" => {
            let mut block = devnet.get_json("p0", path);
            block["id"] = block["parent_id"].clone();
            Reply::Json(block)
        }
        _ => Reply::Forward(devnet.get_url("p0")),
    })
    .expect_failure("a recovery has abandoned");
    devnet.run_json(&format!("{command} --devnet net"));
}

#[test]
fn table_export_that_resumes_after_a_recovery_has_no_abandoned_rows() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1500");
    devnet.wait_for_height("p0", 2);
    devnet.run_json("blocks export --devnet net --to-height 2 --output backup.blocks");
    devnet.run_json(r#"contract call arcade transfer {"to":"player999","amount":777} --sender player0 --devnet net"#);
    let export = "export table arcade balances --output";
    interrupt_after_first_page(&devnet, &format!("{export} resumed.csv"));
    let abandoned_height = devnet.get_height("p0");
    recover_at_height_2(&devnet);
    devnet.wait_for_height("p0", abandoned_height);

    let [resumed, expected] = ["resumed.csv", "expected.csv"].map(|name| {
        devnet.run_json(&format!("{export} {name} --devnet net"));
        Vec::from_iter(read_csv(&devnet, name).iter().map(|row| row[1..].to_vec()))
    });
    assert!(resumed == expected, "the export has rows of two branches");
}

#[test]
fn exports_start_again_while_a_recovered_chain_is_below_their_height() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --accounts 1500 --worker-threads 2 --blocks 1000",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1_001);
    devnet.run_json("blocks export --devnet net --to-height 2 --output backup.blocks");
    let receipts = "export receipts --action absent --output receipts.csv --devnet net";
    interrupt_after_last_block(&devnet, receipts, "receipts.csv");
    let table = "export table arcade balances --output balances.csv";
    interrupt_after_first_page(&devnet, table);
    recover_at_height_2(&devnet);
    devnet.wait_for_height("p0", 3);
    for command in [receipts, &format!("{table} --devnet net")] {
        let completion = devnet.run_command(command).expect_success();
        assert!(completion.stderr.contains("starts again"), "{command}");
    }
}

#[test]
fn table_export_at_mixed_heights_keeps_a_field_that_is_renamed_meanwhile() {
    let devnet = start_contract_devnet("");
    let deploy_field = |name: &str| {
        let source = format!(
            r#"#[derive(Data)] pub struct Hero {{ {name}: u32 }}
               #[table] const HEROES: Table<u32, Hero> = Table::new("heroes");
               #[action] pub fn fill(start: u32, end: u32) {{ (start..end).for_each(|id| HEROES.set(&id, &Hero {{ {name}: 7 }})) }}"#
        );
        deploy_source(&devnet, &source, "--allow table:heroes").expect_success();
    };
    deploy_field("gold");
    for start in [0, 400, 800] {
        fill_rows(&devnet, start, start + 400);
    }
    let export = "export table quest heroes --allow-mixed-heights --output rows.csv";
    interrupt_after_first_page(&devnet, export);
    deploy_field("coins");
    devnet.run_json(&format!("{export} --devnet net"));
    let rows = read_csv(&devnet, "rows.csv");
    assert_eq!(rows.iter().filter(|row| row[2] == "7").count(), 1_200);
}

fn interrupt_after_first_page(devnet: &TestDevnet, command: &str) {
    run_intercepted(devnet, command, |path| match path.contains("cursor=") {
        true => Reply::Status(403),
        false => Reply::Forward(devnet.get_url("p0")),
    })
    .expect_failure("the same command resumes");
}

#[test]
fn retried_call_has_the_row_and_the_events_of_its_original_sender() {
    let devnet = start_contract_devnet("");
    let source = r#"
        #[derive(Event)] pub struct Paid { #[topic] to: Name }
        #[action] pub fn play() {
            reserve_fuel(500_000).next_u64();
            pay::call(get_sender()).send_to(&Name::new("vault"));
        }
        #[action] pub fn pay(to: Name) { Paid { to }.emit() }"#;
    for account in ["game", "vault"] {
        deploy_source(&devnet, source, &format!("--account {account}")).expect_success();
    }
    let run_json = |command: &str| devnet.run_json(&format!("{command} --devnet net"));
    run_json("contract pause vault");
    let result = run_json(
        r#"contract call arcade transfer {"to":"player1","amount":100} --then game play {} --sender player0 --max-cpu-us 5000"#,
    );
    let call_id = result["receipt"]["calls"][0]["id"].as_str().unwrap();
    run_json("contract resume vault");
    run_json(&format!("tx retry {call_id} --sender player1"));

    run_json("export receipts --contract vault --output calls.csv");
    let rows = read_csv(&devnet, "calls.csv");
    assert_eq!(
        Vec::from_iter(rows[1..].iter().map(|row| &row[2..7])),
        ["failed", "executed"].map(|outcome| [call_id, "player0", "vault", "pay", outcome])
    );
    for filter in ["sender", "topic"] {
        run_json(&format!(
            "export events --{filter} player0 --action play --output {filter}.csv"
        ));
        let rows = read_csv(&devnet, &format!("{filter}.csv"));
        assert_eq!(
            Vec::from_iter(rows[1..].iter().map(|row| &row[3..6])),
            [["player0", "vault", "paid"]]
        );
    }
    let events = run_json("export events --contract vault --output vault.csv");
    assert_eq!(events["row_count"], 1);
    run_json("export events --output all.csv");
    let rows = read_csv(&devnet, "all.csv");
    assert_eq!(
        Vec::from_iter(rows[1..].iter().map(|row| &row[3..6])),
        [["player0", "vault", "paid"]]
    );
    for subject in ["events", "events --topic player0"] {
        let command = format!(
            "export {subject} --action pay --output {}.csv",
            subject.len()
        );
        assert_eq!(run_json(&command)["row_count"], 1, "{subject}");
    }
    let transfers = run_json("export receipts --action transfer --output transfers.csv");
    assert_eq!(transfers["row_count"], 1);

    // If no node has the first attempt, a mirror neither stops nor guesses the sender.
    let height = devnet.get_height("p0");
    for (is_pruned, expected_sender) in [(false, "player0"), (true, "unknown")] {
        let path = devnet.get_path(format!("{expected_sender}.db"));
        let database = TestDatabase(format!("sqlite:{}", path.display()));
        let range = format!("--from-height 1 --until-height {height}");
        let command = format!("export follow --database {} {range}", database.0);
        run_intercepted(&devnet, &command, |path| {
            match is_pruned && path.starts_with("/v1/transactions/") {
                true => Reply::Json(json!({ "error": { "code": "history_unavailable" } })),
                false => Reply::Forward(devnet.get_url("p0")),
            }
        })
        .expect_success();
        assert_eq!(
            database.query(r#"SELECT coalesce(_sender, 'unknown'), "to" FROM vault_paid_events"#),
            [[expected_sender, "player0"]]
        );
        assert_eq!(
            database.query("SELECT sender FROM receipts WHERE action = 'transfer'"),
            [["player0"]]
        );
    }

    // The events of another contract need no block of the first attempt.
    run_intercepted(
        &devnet,
        "export events --contract arcade --output other.csv",
        |path| match path.starts_with("/v1/transactions/") {
            true => Reply::Status(410),
            false => Reply::Forward(devnet.get_url("p0")),
        },
    )
    .expect_success();
}

#[test]
fn receipt_that_a_large_response_left_undecoded_is_downloaded_again() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.open_packs("p0", 1);
    // A node of release 0.5.0 has no marker.
    let large_text = "x".repeat(32 << 20);
    for (name, value) in [
        ("is_truncated", json!(true)),
        ("return_value", json!(large_text)),
    ] {
        run_intercepted(
            &devnet,
            &format!("export receipts --output {name}.csv"),
            |path| {
                let mut response = devnet.get_json("p0", path);
                if let Some(receipt) = response.pointer_mut("/transactions/0") {
                    receipt[name] = value.clone();
                    (receipt["args"], receipt["args_hex"]) = (json!(null), json!("02"));
                }
                Reply::Json(response)
            },
        )
        .expect_success();
        assert_eq!(
            read_csv(&devnet, &format!("{name}.csv"))[1][11],
            r#"{"count":2}"#
        );
    }
}

#[test]
fn repeated_copy_has_the_current_rows() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    let database = TestDatabase(format!("sqlite:{}", devnet.get_path("rows.db").display()));
    let copy = format!(
        "export follow --database {} --until-height 0 --devnet net",
        database.0
    );
    let export = "export table arcade balances --output rows.csv --devnet net";
    devnet.run_json(&copy);
    interrupt_after_last_block(&devnet, export, "rows.csv");
    devnet.run_json(r#"contract call arcade transfer {"to":"player1","amount":7} --sender player0 --devnet net"#);
    devnet.run_json(&copy);
    let query = "SELECT value FROM arcade_balances WHERE key = 'player1'";
    assert_eq!(database.query(query), [["1000000000007"]]);
    devnet.run_json(export);
    let rows = read_csv(&devnet, "rows.csv");
    assert!(
        rows.iter()
            .any(|row| row[1..3] == ["player1", "1000000000007"])
    );
}

#[test]
fn mirror_gets_the_changes_of_blocks_whose_rows_a_gateway_lacks() {
    let devnet = TestDevnet::start("--producers 1 --accounts 2");
    devnet.wait_for_height("p0", 2);
    let (first_state_height, mut paths) = (devnet.get_height("p0") + 8, Vec::new());
    let command = format!(
        "export follow --database sqlite:rows.db --until-height {first_state_height} --from-height 1"
    );
    let details = json!({ "first_state_height": first_state_height });
    let error = json!({ "code": "state_unavailable", "message": "", "retryable": false, "details": details });
    run_intercepted(&devnet, &command, |path| {
        paths.push(path.to_owned());
        // A request that waits for its block would hold up the others.
        if path == format!("/v1/blocks/{}/changes", devnet.get_height("p0") + 1) {
            return Reply::Unavailable("not_ready");
        }
        match (1..first_state_height).any(|height| path.contains(&format!("&height={height}&"))) {
            true => Reply::Error(410, error.clone()),
            false => Reply::Forward(devnet.get_url("p0")),
        }
    })
    .expect_success();
    let has_changes = |height| paths.contains(&format!("/v1/blocks/{height}/changes"));
    assert!((1..=first_state_height).all(has_changes), "{paths:?}");
}

#[test]
fn row_group_is_limited_in_bytes() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    devnet.open_packs("p0", 3);
    run_intercepted(&devnet, "export receipts --output rows.parquet", |path| {
        let mut response = devnet.get_json("p0", path);
        for receipt in response["transactions"]
            .as_array_mut()
            .into_iter()
            .flatten()
        {
            receipt["args"] = "x".repeat(17 << 20).into();
        }
        Reply::Json(response)
    })
    .expect_success();
    let reader = SerializedFileReader::new(File::open(devnet.get_path("rows.parquet")).unwrap());
    assert_eq!(reader.unwrap().num_row_groups(), 2);
}
