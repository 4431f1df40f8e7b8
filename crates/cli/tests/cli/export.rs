//! `meterchain export`, and the filters of `account history`.

use std::fs::File;

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::{Row, RowAccessor};
use rustix::process::Signal;
use serde_json::json;

use crate::support::{TestDevnet, Workspace, create_request};

fn read_csv(devnet: &TestDevnet, name: &str) -> Vec<Vec<String>> {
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
