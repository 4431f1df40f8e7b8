use serde_json::{Value, json};

use crate::support::{TestDevnet, Workspace};

fn get_counts(report: &Value) -> [u64; 6] {
    [
        "offered", "executed", "failed", "rejected", "refused", "lost",
    ]
    .map(|name| report[format!("{name}_count")].as_u64().unwrap())
}

#[test]
fn the_report_agrees_with_the_chain() {
    let devnet = TestDevnet::start("--producers 2 --followers 1 --accounts 50");
    let report = devnet.run_json("bench --devnet net --rate 200 --duration 3 --seed 7");
    assert_eq!(get_counts(&report), [600, 600, 0, 0, 0, 0], "{report}");
    assert_eq!(
        json!([report["state_roots_match"], report["compared_node_count"]]),
        json!([true, 3])
    );
    assert!(
        ["p50", "p99", "p999", "max"]
            .map(|name| report["latency_ms"][name].as_f64().unwrap())
            .is_sorted()
    );
    assert_eq!(
        report["series"]
            .as_array()
            .unwrap()
            .iter()
            .map(|second| second["final_count"].clone())
            .collect::<Value>(),
        json!([200, 200, 200])
    );
    assert!(report["bills"]["arcade.roll"]["producer_ratio"].as_f64() >= Some(1.0));

    // The same seed again, through a bare URL, one transaction per request.
    let report = devnet.run_json(&format!(
        "bench --url {} --rate 50 --duration 1 --seed 7 --batch-size 1 --http1",
        devnet.get_url("f0")
    ));
    assert_eq!(get_counts(&report), [50, 50, 0, 0, 0, 0], "{report}");
    let report = devnet.run_json(
        "bench --devnet net --targets followers,p1 --rate 50 --duration 1 --workload transfer",
    );
    assert_eq!(
        report["bills"]
            .as_object()
            .unwrap()
            .keys()
            .collect::<Vec<_>>(),
        ["arcade.transfer"]
    );
    assert_eq!(
        devnet.run_json("verify --devnet net")["transaction_count"],
        700
    );
}

#[test]
fn every_kind_of_result_is_counted() {
    let workspace = Workspace::new();
    workspace.write_file("accounts.csv", "name,allowance_us,balance\nann,100000,1\n");
    let devnet = TestDevnet::start_in(workspace, "--producers 1 --accounts-file accounts.csv");
    for (recipient, amount, max_cpu_us, expected) in [
        ("ann", 2, 5_000, [4, 0, 4, 0, 0, 0]),
        ("overflow.sink", 1, 5_000, [4, 0, 0, 4, 0, 0]),
        ("ann", 1, 100_001, [4, 0, 0, 0, 4, 0]),
    ] {
        devnet.write_file("mix.toml", format!("[[actions]]\naction = 'transfer'\nmax_cpu_us = {max_cpu_us}\nargs = {{ to = '{recipient}', amount = {amount} }}"));
        let report =
            devnet.run_json("bench --devnet net --rate 4 --duration 1 --workload mix.toml");
        assert_eq!(get_counts(&report), expected, "{report}");
        assert_eq!(report["latency_ms"]["p50"].is_null(), expected[4] > 0);
    }
    devnet.write_file("mix.toml", "[[actions]]\naction = 'raid'");
    devnet
        .run_command("bench --devnet net --rate 4 --duration 1 --workload mix.toml")
        .expect_failure("boss");

    devnet.run_verb("kill p0");
    let report = devnet
        .run_command("bench --devnet net --rate 4 --duration 1 --lifetime 1 --json")
        .expect_failure("no node answers")
        .parse_json();
    assert_eq!(get_counts(&report), [4, 0, 0, 0, 0, 4]);
    assert_eq!(
        report["latency_ms"],
        json!({ "p50": null, "p99": null, "p999": null, "max": null })
    );
}

#[test]
fn a_flood_is_counted_apart_from_the_players() {
    let devnet = TestDevnet::start("--producers 2 --accounts 50");
    for _ in 0..2 {
        let report = devnet.run_json("bench --devnet net --rate 50 --duration 2 --flood 800");
        assert_eq!(get_counts(&report), [100, 100, 0, 0, 0, 0], "{report}");
        assert_eq!(report["flood"]["offered_count"], 1_600);
        for (kind, answer) in [
            ("over-allowance", "allowance_exceeded"),
            ("bad-signature", "invalid_signature"),
            ("duplicate", "pending"),
        ] {
            assert!(
                report["flood"]["responses"][kind][answer].as_u64() > Some(0),
                "{report}"
            );
        }
    }
    let list_receipts = |name: &str| {
        devnet.run_json(&format!("account history {name} --devnet net"))["transactions"]
            .as_array()
            .unwrap()
            .clone()
    };
    assert_eq!(
        list_receipts("flood.overflow.0")[0]["error_code"],
        "arithmetic_overflow"
    );
    // Seven copies were sent in each run, of one transaction per second.
    assert!((1..=4).contains(&list_receipts("flood.duplicate.0").len()));
}

#[test]
fn shares_of_accounts_with_supplied_keys_add_up_to_the_load() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let key = devnet.run_json("key generate load.key");
    let key = key["public_key"].as_str().unwrap();
    let rows = (0..6).map(|index| format!("tester{index},1000000000,{key}\n"));
    let list = format!("name,allowance_us,public_key\n{}", String::from_iter(rows));
    devnet.write_file("testers.csv", list);
    devnet.run_json("account import testers.csv --devnet net");
    devnet.write_file("rolls.toml", "[[actions]]\naction = \"roll\"");
    let url = devnet.get_url("p0");
    let executed_counts = [1, 2].map(|number| {
        let report = devnet.run_json(&format!(
            "bench --url {url} --rate 60 --duration 1 --workload rolls.toml \
             --accounts-file testers.csv --key-file load.key --share {number}/2 \
             --reads 20 --save {number}.json"
        ));
        get_counts(&report)[1]
    });
    assert!(!executed_counts.contains(&0), "{executed_counts:?}");
    assert_eq!(executed_counts.iter().sum::<u64>(), 60);
    let merged = devnet.run_json("bench --merge 1.json 2.json");
    assert_eq!(get_counts(&merged), [60, 60, 0, 0, 0, 0], "{merged}");
    assert_eq!(merged["series"][0]["final_count"], 60, "{merged}");
    assert_eq!(merged["reads"]["answered_count"], 20, "{merged}");
    (devnet.run_command("bench --merge 1.json 1.json")).expect_failure("has the same run");
    (devnet.run_command("bench --devnet net --rate 1 --duration 1 --start-at 1000"))
        .expect_failure("after --start-at");
}

#[test]
fn connected_players_keep_their_receipts_and_feeds_when_their_node_dies() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 40");
    let workload = "[[actions]]\naction = \"open_pack\"\nargs = { count = 50 }";
    devnet.write_file("packs.toml", workload);
    let start_height = devnet.get_height("p0");
    let bench = devnet.spawn_command(
        "bench --devnet net --targets followers --rate 50 --duration 8 --workload packs.toml \
         --connections 20 --feeds --rows arcade/players/{account} arcade/bosses/0 --json",
    );
    devnet.wait_for_height("f0", start_height + 8);
    devnet.run_verb("kill f0");
    let report = bench.wait_for_exit().expect_success().parse_json();
    assert_eq!(get_counts(&report), [400, 400, 0, 0, 0, 0], "{report}");
    // Two of five packs hold a legendary item, whose event names the player.
    assert!(
        report["feed"]["delivery_count"].as_u64() > Some(40),
        "{report}"
    );
    assert_eq!(report["feed"]["repeated_count"], 0, "{report}");
    assert_eq!(report["feed"]["gap_count"], 0, "{report}");
    assert!(
        report["rows"]["delivery_count"].as_u64() > Some(0),
        "{report}"
    );
    assert_eq!(report["rows"]["repeated_count"], 0, "{report}");
    assert_eq!(report["rows"]["gap_count"], 0, "{report}");
}
