//! The metrics of a running node, against `promtool` and the shipped alerts and dashboard.

use std::fs::File;
use std::process::Command;

use meterchain_client::NodeClient;
use serde_json::json;

use crate::support::{RUNTIME, TestDevnet, create_request, is_ready, wait_until};

pub fn read_metrics(devnet: &TestDevnet, node_name: &str) -> String {
    let node = NodeClient::new(&devnet.get_url(node_name)).unwrap();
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
    let devnet = TestDevnet::start("--producers 1 --followers 1 --gateways 1 --accounts 10");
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
            read_metrics(&devnet, "p0")
                .lines()
                .any(|line| line == expected)
        });
    }

    let [metrics, gateway_metrics] = ["p0", "g0"].map(|name| read_metrics(&devnet, name));
    let queries = concat!(
        include_str!("../../../../monitoring/alerts.yml"),
        include_str!("../../../../monitoring/dashboard.json")
    );
    for name in queries.split(|character: char| !character.is_ascii_lowercase() && character != '_')
    {
        // These series exist only after the first fault.
        let fault_counters = [
            "meterchain_equivocations_total",
            "meterchain_gateway_invalid_messages_total",
        ];
        if name.starts_with("meterchain_") && !fault_counters.contains(&name) {
            let metrics = match name.starts_with("meterchain_gateway_") {
                true => &gateway_metrics,
                false => &metrics,
            };
            assert!(
                metrics
                    .lines()
                    .any(|line| line.split([' ', '{']).next() == Some(name)),
                "{name} is not exported"
            );
        }
    }

    for metrics in [metrics, gateway_metrics] {
        devnet.write_file("metrics.txt", metrics);
        let output = Command::new("promtool")
            .args(["check", "metrics"])
            .stdin(File::open(devnet.get_path("metrics.txt")).unwrap())
            .output()
            .expect("scripts/test installs promtool");
        assert!(output.status.success(), "{output:?}");
    }
}

#[test]
fn a_halted_chain_is_reported_as_a_stall_of_finality() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    let is_stalled = || {
        let metrics = read_metrics(&devnet, "f0");
        !metrics.contains("meterchain_stalled_seconds{activity=\"finality\"} 0\n")
    };
    devnet.run_verb("kill p0");
    wait_until("finality has stalled", is_stalled);
    devnet.run_verb("start p0");
    wait_until("finality has resumed", || !is_stalled());
}

#[test]
fn a_catch_up_does_not_count_as_present_traffic() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    devnet.open_packs("p0", 5);
    devnet.wait_for_height("p0", devnet.get_height("p0") + 2);
    devnet.wipe_node("f0");
    devnet.run_verb("start f0");
    wait_until("f0 is ready", || is_ready(&devnet.get_url("f0")));

    devnet.open_packs("f0", 2);
    let expected = r#"meterchain_final_transactions_total{outcome="executed",producer="p0"} 2"#;
    wait_until(expected, || {
        read_metrics(&devnet, "f0")
            .lines()
            .any(|line| line == expected)
    });
}

#[test]
fn finality_latency_is_measured_or_omitted_while_block_time_is_ahead_of_the_clocks() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 10");
    let read_slot = |name| {
        devnet.get_json(name, "/v1/status")["final_slot"]
            .as_u64()
            .unwrap()
    };
    let read_latency = |name, suffix: &str| -> f64 {
        let prefix = format!("meterchain_finality_latency_seconds_{suffix} ");
        let metrics = read_metrics(&devnet, name);
        let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
        value.unwrap().parse().unwrap()
    };
    wait_until("the follower measures", || {
        read_latency("f0", "count") > 0.0
    });
    let skewed_slot = read_slot("p0") + 7_200;
    devnet.run_verb("skew --offset-ms=3600000 p0");
    wait_until("block time is ahead", || read_slot("f0") >= skewed_slot);
    devnet.run_verb("skew --offset-ms=0 p0");
    devnet.wait_for_height("f0", devnet.get_height("p0") + 4);

    let (sample_count, sum_seconds) = (read_latency("f0", "count"), read_latency("p0", "sum"));
    devnet.wait_for_height("f0", devnet.get_height("p0") + 4);
    assert_eq!(read_latency("f0", "count"), sample_count);
    // The corrected clock runs 2% slow, so a block that is final within 10 ms has a latency of 0.
    devnet.run_verb("slow-disk --sync-ms 50 p0");
    wait_until("the producer measures", || {
        read_latency("p0", "sum") > sum_seconds
    });
}
