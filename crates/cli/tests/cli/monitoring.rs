//! The metrics of a running node, against `promtool` and the shipped alerts and dashboard.

use std::fs::File;
use std::process::Command;

use meterchain_client::NodeClient;
use serde_json::json;

use crate::support::{RUNTIME, TestDevnet, create_request, wait_until};

fn read_metrics(devnet: &TestDevnet) -> String {
    let node = NodeClient::new(&devnet.get_url("p0")).unwrap();
    String::from_utf8(
        RUNTIME
            .block_on(node.get_bytes("/metrics"))
            .unwrap()
            .to_vec(),
    )
    .unwrap()
}

#[test]
fn metrics_match_the_receipts_and_pass_promtool() {
    let devnet = TestDevnet::start("--producers 1 --accounts 10");
    let request = create_request("player0", "roll", json!({}));
    let mut signed = devnet.sign_requests(&[request.clone(), request]);
    signed.push(json!({ "transaction": "AAAA" }));
    let results = devnet.submit_signed("p0", &signed, "?wait=final");
    let charged_us: u64 = results[..2]
        .iter()
        .map(|result| result["receipt"]["charged_us"].as_u64().unwrap())
        .sum();

    let expected_lines = [
        format!(r#"meterchain_billed_cpu_total{{producer="p0"}} {charged_us}"#),
        r#"meterchain_final_transactions_total{outcome="executed",producer="p0"} 2"#.to_owned(),
        r#"meterchain_refusals_total{code="malformed"} 1"#.to_owned(),
        "meterchain_pending_transactions 0".to_owned(),
        "meterchain_ready 1".to_owned(),
        "meterchain_voting 1".to_owned(),
    ];
    for expected in expected_lines {
        wait_until(&expected, || {
            read_metrics(&devnet).lines().any(|line| line == expected)
        });
    }

    let metrics = read_metrics(&devnet);
    let queries = concat!(
        include_str!("../../../../monitoring/alerts.yml"),
        include_str!("../../../../monitoring/dashboard.json")
    );
    for name in queries.split(|character: char| !character.is_ascii_lowercase() && character != '_')
    {
        // An equivocation series exists only once a producer has equivocated.
        if name.starts_with("meterchain_") && name != "meterchain_equivocations_total" {
            assert!(
                metrics
                    .lines()
                    .any(|line| line.split([' ', '{']).next() == Some(name)),
                "{name} is not exported"
            );
        }
    }

    devnet.write_file("metrics.txt", metrics);
    let output = Command::new("promtool")
        .args(["check", "metrics"])
        .stdin(File::open(devnet.get_path("metrics.txt")).unwrap())
        .output()
        .expect("scripts/test installs promtool");
    assert!(output.status.success(), "{output:?}");
}
