//! `meterchain export`, and the filters of `account history`.

use std::fs::File;

use meterchain_testkit::ARCADE_CODE;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Row, RowAccessor};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{TestDevnet, Workspace, create_request, get_json};

pub fn read_csv(devnet: &TestDevnet, name: &str) -> Vec<Vec<String>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.has_headers(false).from_path(devnet.get_path(name));
    (reader.unwrap().deserialize())
        .map(Result::unwrap)
        .collect()
}

fn read_parquet(devnet: &TestDevnet, name: &str) -> Vec<Row> {
    let reader = SerializedFileReader::new(File::open(devnet.get_path(name)).unwrap()).unwrap();
    reader
        .get_row_iter(None)
        .unwrap()
        .map(Result::unwrap)
        .collect()
}

#[test]
fn exports_match_the_api_and_resume_after_sigkill() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --accounts 1500 --worker-threads 2 --blocks 1000 --transactions-per-block 4",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 1_001);
    let export_rows = |arguments: &str| {
        devnet.run_json(&format!("export {arguments} --devnet net"))["row_count"].take()
    };

    assert_eq!(
        export_rows("receipts --action roll --output whole.csv"),
        4_000
    );
    let interrupted =
        devnet.spawn_command("export receipts --action roll --output resumed.csv --devnet net");
    while !devnet
        .get_path("resumed.csv.partial/progress.json")
        .exists()
    {
        assert!(!devnet.get_path("resumed.csv").exists());
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    interrupted.send_signal(Signal::KILL);
    interrupted.wait_for_exit();
    devnet
        .run_command("export events --output resumed.csv --devnet net")
        .expect_failure("belongs to the export");
    let resumed =
        devnet.run_command("export receipts --action roll --output resumed.csv --devnet net");
    assert!(resumed.expect_success().stderr.contains("resuming after"));
    assert_eq!(
        devnet.read_file("resumed.csv"),
        devnet.read_file("whole.csv")
    );
    assert!(!devnet.get_path("resumed.csv.partial").exists());

    let rows = read_csv(&devnet, "whole.csv");
    let receipt = devnet.get_json("p0", "/v1/blocks/1?receipts=full")["transactions"][0].take();
    assert_eq!(rows[0][..4], ["height", "time", "id", "sender"]);
    assert_eq!(
        json!([rows[1][2], rows[1][3]]),
        json!([receipt["id"], receipt["sender"]])
    );
    export_rows("receipts --action roll --output whole.parquet");
    let describe_row = |row: &Row| {
        (
            row.get_string(2).unwrap().clone(),
            row.get_ulong(9).unwrap().to_string(),
        )
    };
    assert!(
        (read_parquet(&devnet, "whole.parquet")
            .iter()
            .map(describe_row))
        .eq(rows[1..].iter().map(|row| (row[2].clone(), row[9].clone())))
    );

    // One roll in a hundred is a jackpot.
    let jackpot_count = rows.iter().filter(|row| row[12] == "100").count();
    assert!(jackpot_count > 0);
    assert_eq!(
        export_rows("events --contract arcade --output events.csv"),
        jackpot_count
    );
    assert_eq!(
        export_rows("events --contract other --output none.parquet"),
        0
    );
    let events = read_csv(&devnet, "events.csv");
    let winner = &events[1][3];
    let expected = Vec::from_iter(events.iter().filter(|row| row[3] == *winner).cloned());
    export_rows(&format!("events --topic {winner} --output topic.csv"));
    assert_eq!(read_csv(&devnet, "topic.csv")[1..], expected);
    let history = devnet.run_json(&format!("account history --topic {winner} --devnet net"));
    let ids = (history["transactions"].as_array().unwrap().iter()).map(|entry| &entry["id"]);
    assert!(ids.rev().eq(expected.iter().map(|row| &row[2])));
    assert_eq!(
        export_rows(&format!(
            "events --topic {winner} --event other --output other.csv"
        )),
        0
    );

    let (sender, from, to) = (&rows[2_001][3], &rows[1_001][1], &rows[3_001][1]);
    let is_selected = |row: &&Vec<String>| row[3] == *sender && (from..to).contains(&&row[1]);
    let expected_count = rows.iter().filter(is_selected).count();
    let range = format!("--from {from} --to {to}");
    assert_eq!(
        export_rows(&format!(
            "receipts --sender {sender} {range} --output range.csv"
        )),
        expected_count
    );
    let totals = devnet.run_json(&format!(
        "account history {sender} {range} --totals --devnet net"
    ));
    assert_eq!(totals["totals"][0]["executed_count"], expected_count);
    let charged_us: u64 = (rows.iter().filter(is_selected))
        .map(|row| row[9].parse::<u64>().unwrap())
        .sum();
    assert_eq!(totals["totals"][0]["charged_us"], charged_us);

    // The table has two pages.
    let transfer = create_request(
        "player0",
        "transfer",
        json!({ "to": "player1", "amount": 7 }),
    );
    devnet.submit_signed("p0", &devnet.sign_requests(&[transfer]), "?wait=final");
    let balance = devnet.get_json("p0", "/v1/contracts/arcade/tables/balances/rows/player1");
    assert!(export_rows("table arcade balances --output balances.parquet").as_u64() >= Some(1_500));
    let balances = read_parquet(&devnet, "balances.parquet");
    let row = balances
        .iter()
        .find(|row| row.get_string(1).unwrap() == "player1");
    assert_eq!(
        balance["value"],
        row.unwrap().get_ulong(2).unwrap().to_string()
    );
    devnet.open_packs("p0", 1);
    assert_eq!(export_rows("table arcade items --output items.csv"), 2);
    assert_eq!(read_csv(&devnet, "items.csv")[2][1..3], ["player0", "1"]);
    export_rows("table arcade players --output players.csv");
    assert_eq!(
        read_csv(&devnet, "players.csv")[0][..3],
        ["height", "key", "value.score"]
    );
}

#[test]
fn exports_and_totals_are_complete_or_fail() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --followers 1 --accounts 10 --worker-threads 2 --blocks 300",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.edit_config("f0", |config| {
        config.storage.snapshot_sync_min_height = Some(10)
    });
    for name in ["p0", "f0"] {
        devnet.run_verb(&format!("start {name}"));
        devnet.wait_for_height(name, 301);
    }
    let [complete, pruned] = ["p0", "f0"].map(|name| devnet.get_url(name));
    let first_height = devnet.get_json("f0", "/v1/status")["first_height"].take();
    assert!(first_height.as_u64() >= Some(300));

    for (index, range) in ["", "--from 1h", "--from 1h --to 0s"].iter().enumerate() {
        let export = format!("export receipts --action roll {range} --output {index}.csv");
        let totals = format!("account history player0 --action roll --totals {range}");
        for command in [&export, &totals] {
            (devnet.run_command(&format!("{command} --url {pruned}")))
                .expect_failure(&format!("height {first_height}"));
        }
        let result = devnet.run_json(&format!("{export} --url {pruned},{complete}"));
        assert_eq!(result["row_count"], 300);
        let rows = read_csv(&devnet, &format!("{index}.csv"));
        let result = devnet.run_json(&format!("{totals} --url {pruned},{complete}"));
        assert_eq!(
            result["totals"][0]["executed_count"],
            rows.iter().filter(|row| row[3] == "player0").count()
        );
    }
    for command in [
        "export receipts --output future.csv",
        "account history player0 --totals",
    ] {
        (devnet.run_command(&format!(
            "{command} --to 2127-01-01T00:00:00+02:00 --url {complete}"
        )))
        .expect_failure("are not final yet");
    }
    let path = format!("/v1/accounts/player0/totals?to_time_us={}", u64::MAX);
    assert!(get_json(&complete, &path).unwrap_err().is_transient());

    // A sponsor that has ended its offer still accounts for what it paid.
    let run_json = |command: &str| devnet.run_json(&format!("{command} --url {complete}"));
    run_json("account sponsor player1 --contract arcade --player-allowance-us 10000");
    let receipt =
        run_json("contract call arcade buy_chest --sender player0 --sponsor player1")["receipt"]
            .take();
    run_json("account end-sponsorship player1");
    let history = run_json("account history player1 --action buy_chest");
    assert_eq!(history["transactions"][0]["id"], receipt["id"]);
    run_json("export receipts --sponsor player1 --from 1h --output sponsored.csv");
    let rows = read_csv(&devnet, "sponsored.csv");
    assert_eq!(rows.len(), 2);
    assert_eq!([&rows[0][13], &rows[1][13]], ["sponsor", "player1"]);
}

#[test]
fn a_table_export_starts_again_when_no_node_keeps_its_height() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1500");
    devnet.wait_for_height("p0", 12);
    let export = "export table arcade balances --devnet net --output";
    devnet.run_json(&format!("{export} expected.csv"));
    // A follower that starts from a snapshot has no earlier state, like a node that has restarted.
    devnet.wipe_node("f0");
    devnet.edit_config("f0", |config| {
        config.storage.snapshot_sync_min_height = Some(1)
    });
    devnet.run_verb("start f0");
    devnet.wait_for_height("f0", 12);
    let page = devnet.get_json("p0", "/v1/contracts/arcade/tables/balances/rows?limit=1");
    let selection =
        json!({ "contract": "arcade", "table": "balances", "allow_mixed_heights": false });
    let progress = json!({
        "query": { "chain_id": devnet.get_json("p0", "/v1/status")["chain_id"], "query": { "table": selection } },
        "columns": [],
        "position": { "height": 0, "next_cursor": page["next_cursor"] },
        "byte_count": 0,
        "row_count": 1,
    });
    std::fs::create_dir(devnet.get_path("actual.csv.partial")).unwrap();
    devnet.write_file("actual.csv.partial/progress.json", progress.to_string());

    let output = devnet.run_command(&format!(
        "{export} actual.csv --url {}",
        devnet.get_url("f0")
    ));
    assert!(output.expect_success().stderr.contains("starts again"));
    let [actual, expected] = ["actual.csv", "expected.csv"]
        .map(|name| Vec::from_iter(read_csv(&devnet, name).iter().map(|row| row[1..].to_vec())));
    assert_eq!(actual, expected);
}

#[test]
fn a_search_by_topic_fails_for_a_deployment_without_that_topic() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let (section_name, mut plain_code) = (b"meterchain.topics", ARCADE_CODE.to_vec());
    let offset = (plain_code.windows(section_name.len())).rposition(|bytes| bytes == section_name);
    plain_code[offset.unwrap()] = b'x';
    devnet.write_file("plain.wasm", plain_code);
    devnet.write_file("arcade.wasm", ARCADE_CODE);
    let deploy_module = |arguments: &str| {
        devnet.run_command(&format!(
            "contract deploy --account arcade --devnet net --module {arguments}"
        ))
    };
    let export_events = |arguments: &str| {
        devnet.run_command(&format!(
            "export events --topic player0 --devnet net {arguments}"
        ))
    };

    deploy_module("plain.wasm").expect_failure("jackpot.player is no longer a topic");
    let overrides = ["jackpot", "boss_defeated", "legendary_found"]
        .map(|event| format!("--allow topic:{event}.player"));
    deploy_module(&format!("plain.wasm {}", overrides.join(" "))).expect_success();
    let height = devnet.get_height("p0");
    export_events(&format!("--from-height {height} --output plain.csv"))
        .expect_failure("no selected contract declares a topic");
    deploy_module("arcade.wasm").expect_success();
    export_events("--output all.csv").expect_failure("of arcade is not a topic");
    devnet
        .run_command("account history player0 --topic player0 --totals --devnet net")
        .expect_failure("of arcade is not a topic");
    export_events("--to-height 1 --output earlier.csv").expect_success();
    let height = devnet.get_height("p0");
    export_events(&format!("--from-height {height} --output later.csv")).expect_success();
}

#[test]
fn an_export_that_resumes_after_a_recovery_has_no_abandoned_rows() {
    let workspace = Workspace::new();
    workspace.run_json(
        "devnet backfill --dir net --producers 1 --accounts 20 --worker-threads 2 --blocks 6",
    );
    let devnet = TestDevnet::from_workspace(workspace);
    devnet.run_verb("start p0");
    devnet.wait_for_height("p0", 7);
    devnet.run_json("blocks export --devnet net --to-height 2 --output backup.blocks");
    // The export saves all its rows, and then fails to create its file.
    let export = "export receipts --to-height 6 --output rows.csv --devnet net";
    std::os::unix::fs::symlink("absent/rows.csv", devnet.get_path("rows.csv")).unwrap();
    devnet.run_command(export).expect_failure("rows.csv");
    assert!(devnet.get_path("rows.csv.partial/progress.json").exists());
    std::fs::remove_file(devnet.get_path("rows.csv")).unwrap();

    recover_at_height_2(&devnet);
    devnet.wait_for_height("p0", 7);
    assert_eq!(devnet.run_json(export)["row_count"], 2);
}

/// Restarts the only producer from `backup.blocks`.
pub fn recover_at_height_2(devnet: &TestDevnet) {
    devnet.wipe_node("p0");
    devnet.run_json("blocks import --config net/nodes/p0/config.toml backup.blocks");
    devnet.run_json("chain resume --config net/nodes/p0/config.toml --height 2");
    devnet.run_verb("start p0");
}
