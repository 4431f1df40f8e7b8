use serde_json::json;

use crate::support::{TestDevnet, create_request, get_process_state, wait_until};

#[test]
fn bench_loses_nothing_while_nodes_are_killed_paused_and_cut_off() {
    let devnet = TestDevnet::start("--producers 4 --accounts 100");
    let report = devnet.run_under_load(|| {
        for (node, fault, repair) in [
            ("p1", "kill p1", "start p1"),
            ("p2", "pause p2", "resume p2"),
            ("p3", "partition p3", "heal"),
        ] {
            devnet.run_verb(fault);
            devnet.wait_for_height("p0", devnet.get_height("p0") + 8);
            devnet.run_verb(repair);
            devnet.wait_for_height(node, devnet.get_height("p0") + 4);
        }
    });
    assert!(report["resent_count"].as_u64() > Some(0));
    // Resending has executed nothing twice.
    assert_eq!(
        devnet.run_json("verify --devnet net")["transaction_count"],
        report["offered_count"]
    );
}

#[test]
fn a_partitioned_node_answers_clients_and_delivers_their_transactions_after_healing() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 2");
    devnet.run_verb("partition p3 f0");
    devnet.wait_for_height("p0", devnet.get_height("p0") + 4);
    let isolated_height = devnet.get_height("p3");
    let signed = devnet.sign_requests(&[create_request("player0", "roll", json!({}))]);
    assert_eq!(
        devnet.submit_signed("p3", &signed, "")[0]["status"],
        "pending"
    );
    devnet.wait_for_height("p0", devnet.get_height("p0") + 4);
    assert_eq!(devnet.get_height("p3"), isolated_height);
    assert!(devnet.get_height("f0") < devnet.get_height("p0") - 3);
    assert_eq!(
        devnet.get_json("p3", "/v1/status")["pending_bill_us"],
        "5000"
    );

    devnet.run_verb("heal");
    wait_until("the pending bill is released", || {
        devnet.get_json("p3", "/v1/status")["pending_bill_us"] == "0"
    });
    assert_eq!(
        devnet.submit_signed("p3", &signed, "")[0]["receipt"]["outcome"],
        "executed"
    );
}

#[test]
fn a_clock_offset_applies_to_stopped_and_running_nodes() {
    const DAY_SLOTS: u64 = 172_800;
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    let get_slot = || {
        devnet.get_json("p0", "/v1/status")["final_slot"]
            .as_u64()
            .unwrap()
    };
    let initial_slot = get_slot();
    devnet.run_verb("down");
    devnet.run_verb("skew --offset-ms=86400000 p0");
    devnet.run_verb("skew --offset-ms -86400000 f0");
    assert_eq!(
        devnet.run_verb("up --detach")[1]["clock_offset_ms"],
        -86_400_000
    );
    wait_until("blocks are dated a day ahead", || {
        get_slot() > initial_slot + DAY_SLOTS
    });
    devnet.run_verb("skew --offset-ms=172800000 p0");
    wait_until("blocks are dated two days ahead", || {
        get_slot() > initial_slot + 2 * DAY_SLOTS
    });
    devnet.wait_for_height("f0", devnet.get_height("p0"));
    let signed = devnet.sign_requests(&[create_request("player0", "roll", json!({}))]);
    assert_eq!(
        devnet.submit_signed("f0", &signed, "?wait=final")[0]["receipt"]["outcome"],
        "executed"
    );
}

#[test]
fn a_cpu_limit_survives_a_restart_and_its_removal_does_not_end_a_pause() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    devnet.run_verb("throttle --cores 0.001 f0");
    devnet.run_verb("kill f0");
    let pid = devnet.run_verb("start f0")[1]["pid"].take();
    wait_until("the limit stops the node", || {
        get_process_state(&pid) == Some('T')
    });
    devnet.run_verb("pause f0");
    devnet.run_verb("throttle --off f0");
    devnet.wait_for_height("p0", devnet.get_height("p0") + 2);
    assert_eq!(get_process_state(&pid), Some('T'));
    devnet.run_verb("resume f0");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
}

#[test]
fn degraded_producer_is_named_with_its_reason_until_it_recovers() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 10");
    assert!(devnet.get_json("f0", "/v1/status")["skipped_producers"].is_null());
    let is_skipped = || {
        let skipped = devnet.get_json("p0", "/v1/status")["skipped_producers"].take();
        skipped
            .as_array()
            .is_some_and(|list| list.iter().any(|producer| producer["name"] == "p3"))
    };
    for (verb, limit, field) in [
        ("delay --ms", 900, "delay_ms"),
        ("slow-disk --sync-ms", 600, "sync_ms"),
    ] {
        assert_eq!(
            devnet.run_verb(&format!("{verb} {limit} p3"))[3][field],
            limit
        );
        wait_until("p3 is skipped", is_skipped);
        devnet.run_verb(&format!("{verb} 0 p3"));
        wait_until("p3 is no longer skipped", || !is_skipped());
    }
    let nodes = devnet.run_verb("bandwidth --mbit-per-second 1 p3 f0");
    assert_eq!(nodes[4]["link_mbit_per_second"], 1);
    devnet.open_packs("f0", 10);
}

#[test]
fn second_node_with_a_producer_key_logs_a_warning() {
    let devnet = TestDevnet::start("--producers 4 --standbys 1 --accounts 10");
    devnet.run_verb("kill s0");
    devnet.edit_config("s0", |config| {
        config.producer.as_mut().unwrap().key_file = devnet.get_path("net/nodes/p0/producer.key");
    });
    devnet.run_verb("start s0");
    wait_until("one of the two nodes warns", || {
        let logs = ["p0", "s0"].map(|name| devnet.read_file(&format!("net/nodes/{name}/node.log")));
        logs.iter()
            .any(|log| log.contains("another node votes with this node's producer key"))
    });
}

#[test]
fn producers_switch_to_datagrams_while_their_links_are_long_and_lossy() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 100");
    let node = meterchain_client::NodeClient::new(&devnet.get_url("p0")).unwrap();
    let read_metrics = || {
        let body = crate::support::RUNTIME.block_on(node.get_bytes("/metrics"));
        String::from_utf8_lossy(&body.unwrap()).into_owned()
    };
    let wait_for_datagram_peers = |count: u32| {
        let expected = format!("meterchain_datagram_peers {count}\n");
        wait_until(&expected, || read_metrics().contains(&expected));
    };
    let report = devnet.run_under_load(|| {
        devnet.run_verb("delay --ms 40 p0 p1 p2 p3");
        let nodes = devnet.run_verb("loss --percent 0.5 p0 p1 p2 p3");
        assert_eq!(nodes[0]["loss_ppm"], 5_000);
        wait_for_datagram_peers(3);
        devnet.wait_for_height("f0", devnet.get_height("p0") + 4);
        devnet.run_verb("delay --ms 0 p0 p1 p2 p3");
        wait_for_datagram_peers(0);
    });
    assert_eq!(report["lost_count"], 0);
    (devnet.run_command("devnet loss --percent 101 p0 --dir net"))
        .expect_failure("expected 0 to 100");
}
