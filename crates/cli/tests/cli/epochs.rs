use std::net::{SocketAddr, TcpListener};

use serde_json::json;

use crate::intercepted_requests::{Reply, run_intercepted};
use crate::lost_disks::copy_files;
use crate::monitoring::read_metrics;
use crate::support::{Completion, TestDevnet, wait_until};

/// Returns the producers of the latest eight blocks.
fn list_recent_producers(devnet: &TestDevnet) -> Vec<String> {
    let page = devnet.get_json("f0", "/v1/blocks?limit=8");
    page["blocks"]
        .as_array()
        .unwrap()
        .iter()
        .map(|header| header["producer"].as_str().unwrap().to_owned())
        .collect()
}

#[test]
fn producers_and_parameters_change_under_load() {
    let devnet = TestDevnet::start("--producers 4 --standbys 1 --followers 1 --accounts 100");
    let write_record =
        |command: &str| devnet.write_file("record.json", devnet.run_json(command).to_string());
    let change_epoch = |epoch: u64, options: &str| {
        devnet.run_json(&format!("epoch schedule {options} --devnet net"));
        wait_until("the epoch starts", || {
            devnet.get_json("f0", "/v1/chain")["epoch"] == epoch
        });
        devnet.wait_for_height("f0", devnet.get_height("f0") + 8);
    };
    let wait_for_block_of = |name: &str| {
        wait_until(&format!("{name} produces a block"), || {
            list_recent_producers(&devnet)
                .iter()
                .any(|producer| producer == name)
        })
    };
    devnet.run_under_load(|| {
        write_record("key show net/nodes/s0/producer.key --producer s0");
        change_epoch(1, "--add-producer record.json");
        wait_for_block_of("s0");

        change_epoch(
            2,
            "--remove-producer p1 --capacity 9000 --set deployment_delay_slots=3",
        );
        assert!(!list_recent_producers(&devnet).contains(&"p1".to_owned()));
        assert_eq!(
            devnet.run_json("epoch show --devnet net")["parameters"]["deployment_delay_slots"],
            3
        );

        write_record("key generate new.key --producer p2");
        change_epoch(3, "--add-producer record.json");
        assert!(!list_recent_producers(&devnet).contains(&"p2".to_owned()));
        devnet.run_verb("kill p2");
        std::fs::rename(
            devnet.get_path("new.key"),
            devnet.get_path("net/nodes/p2/producer.key"),
        )
        .unwrap();
        devnet.run_verb("start p2");
        wait_for_block_of("p2");

        // An empty node verifies its way across all three changes.
        devnet.run_verb("kill f0");
        std::fs::remove_dir_all(devnet.get_path("net/nodes/f0/data")).unwrap();
        devnet.run_verb("start f0");
        devnet.wait_for_height("f0", devnet.get_height("p0"));
    });
}

#[test]
fn a_rolling_restart_loses_no_transaction() {
    let devnet = TestDevnet::start("--producers 4 --accounts 100");
    devnet.run_under_load(|| {
        for name in ["p0", "p1", "p2", "p3"] {
            let height = devnet.get_height(name);
            devnet.run_verb(&format!("kill {name}"));
            devnet.run_verb(&format!("start {name}"));
            devnet.wait_for_height(name, height + 4);
        }
    });
}

#[test]
fn nodes_stop_at_an_unknown_protocol_version() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 1");
    let schedule = |options: &str| {
        devnet.run_command(&format!("epoch schedule {options} --devnet net --json"))
    };
    schedule("").expect_failure("change nothing");
    schedule("--remove-producer p9").expect_failure("not a producer");
    schedule("--set max_fuel_per_us=1").expect_failure("max_fuel_per_us is 1");
    devnet.write_file(
        "record.json",
        devnet
            .run_json("key generate new.key --producer p9")
            .to_string(),
    );
    schedule("--add-producer record.json --remove-producer p0 --remove-producer p1")
        .expect_failure("quorum");
    schedule("--protocol-version 99 --activation-height 1000000").expect_failure("--force");
    schedule("--protocol-version 99 --activation-height 1000000 --force").expect_success();
    let mut next_epoch = devnet.run_json("epoch show --devnet net")["next_epoch"].take();
    assert_eq!(next_epoch["activation_height"], 1_000_000);
    schedule("--capacity 100").expect_failure("--replace");

    // The chain moves a past height to the next block, so this does not depend on timing.
    let args = json!({ "activation_height": 0, "protocol_version": 99, "producers": next_epoch["producers"].take(), "parameters": next_epoch["parameters"].take() });
    let signed = devnet.sign_requests(&[json!({ "sender": "operator", "contract": "system", "action": "schedule_epoch", "args": args, "max_cpu_us": 5_000 })]);
    let result = devnet.submit_signed("f0", &signed, "?wait=final").remove(0);
    let last_height = result["receipt"]["height"].as_u64().unwrap();
    wait_until("every node has stopped", || {
        devnet
            .run_verb("status")
            .iter()
            .all(|node| node["state"] == "crashed")
    });
    let message = format!(
        "upgrade required: protocol version 99 activates at height {},",
        last_height + 1
    );
    for name in ["p0", "p1", "p2", "p3", "f0"] {
        assert!(
            devnet
                .read_file(&format!("net/nodes/{name}/node.log"))
                .contains(&message)
        );
        let restart = devnet.run_command(&format!("node --config net/nodes/{name}/config.toml"));
        assert_eq!(restart.expect_failure(&message).exit_code, Some(3));
    }
}

#[test]
fn producers_lead_in_the_order_that_the_operator_states() {
    let devnet =
        TestDevnet::start("--producers 4 --followers 1 --accounts 10 --leader-order p2,p0,p3,p1");
    let check_leaders = |order: [&str; 4]| {
        let first_height = devnet.get_height("f0") + 1;
        devnet.wait_for_height("f0", first_height + 3);
        for height in first_height..first_height + 4 {
            let block = devnet.get_json("f0", &format!("/v1/blocks/{height}"));
            let read_number = |field: &str| block[field].as_u64().unwrap();
            let index = (read_number("epoch") + read_number("view")) % 4;
            assert_eq!(block["producer"], order[index as usize]);
        }
    };
    check_leaders(["p2", "p0", "p3", "p1"]);
    let schedule_order = |order: &str| {
        devnet.run_command(&format!(
            "epoch schedule --leader-order {order} --devnet net"
        ))
    };
    schedule_order("p0,p1,p2").expect_failure("omits producer p3");
    schedule_order("p0,p1,p2,p3,p0").expect_failure("names p0 twice");
    schedule_order("p0,p1,p2,p4").expect_failure("p4, which is not a producer");
    schedule_order("p3,p0,p1,p2").expect_success();
    wait_until("epoch 1 starts", || {
        devnet.get_json("f0", "/v1/chain")["epoch"] == 1
    });
    check_leaders(["p3", "p0", "p1", "p2"]);
}

fn restart_with_peers(devnet: &TestDevnet, node_name: &str, peers: &[(&str, SocketAddr)]) {
    devnet.run_verb(&format!("kill {node_name}"));
    devnet.edit_config(node_name, |config| {
        let peers = peers
            .iter()
            .map(|(name, address)| (name.parse().unwrap(), address.to_string()));
        config.producer.as_mut().unwrap().peers = peers.collect();
    });
    devnet.run_verb(&format!("start {node_name}"));
    devnet.wait_for_height(node_name, 1);
}

fn add_producers(devnet: &TestDevnet, node_names: &[&str]) -> Completion {
    let mut command = "epoch schedule --devnet net".to_owned();
    for name in node_names {
        let record = devnet.run_json(&format!(
            "key show net/nodes/{name}/producer.key --producer {name}"
        ));
        devnet.write_file(name, record.to_string());
        devnet.wait_for_height(name, devnet.get_height("p0") + 2);
        command += &format!(" --add-producer {name}");
    }
    devnet.run_command(&command)
}

#[test]
fn new_producers_count_only_if_they_reach_each_other() {
    let devnet = TestDevnet::start("--producers 1 --standbys 2 --accounts 10");
    let get_peer = |name| {
        (
            name,
            devnet.load_config(name).producer.unwrap().listen_address,
        )
    };
    let relay_address = devnet.load_config("s1").relay.listen_address;
    restart_with_peers(&devnet, "s1", &[get_peer("p0"), ("s0", get_peer("p0").1)]);
    restart_with_peers(&devnet, "s0", &[get_peer("p0"), ("s1", relay_address)]);
    add_producers(&devnet, &["s0", "s1"]).expect_failure("s0: neither it nor s1 reaches the other");

    // One direction suffices.
    restart_with_peers(&devnet, "s0", &["p0", "s1"].map(get_peer));
    add_producers(&devnet, &["s0", "s1"]).expect_success();
    devnet.wait_for_height("s1", devnet.get_height("p0") + 4);
}

#[test]
fn wrong_host_with_the_right_port_does_not_count_as_reachable() {
    let devnet = TestDevnet::start("--producers 1 --standbys 1 --accounts 10");
    let mut address = devnet.load_config("p0").producer.unwrap().listen_address;
    address.set_ip([127, 0, 0, 2].into());
    let _listener = TcpListener::bind(address).unwrap();
    restart_with_peers(&devnet, "p0", &[]);
    restart_with_peers(&devnet, "s0", &[("p0", address)]);
    add_producers(&devnet, &["s0"]).expect_failure("s0: neither it nor p0 reaches the other");
}

#[test]
fn schedule_and_metrics_name_a_region_that_the_quorum_needs() {
    let devnet = TestDevnet::start("--producers 4 --standbys 1 --accounts 1 --regions four");
    for expected in ["meterchain_regions 4", "meterchain_region_loss_margin 0"] {
        wait_until(expected, || {
            read_metrics(&devnet, "p0")
                .lines()
                .any(|line| line == expected)
        });
    }
    let schedule = devnet.run_command("epoch schedule --devnet net --set deployment_delay_slots=3");
    assert!(!schedule.expect_success().stderr.contains("would halt"));

    wait_until("s0 has measured its distance to p0", || {
        let status = devnet.get_json("s0", "/v1/status");
        (status["reachable_peers"]["probes"]["p0"]["round_trip_ms"].as_u64())
            .is_some_and(|ms| ms < 20)
    });
    let stderr = add_producers(&devnet, &["s0"]).expect_success().stderr;
    assert_eq!(stderr.matches("would halt").count(), 1, "{stderr}");
    assert!(
        stderr.contains("the region with p0, s0 would halt"),
        "{stderr}"
    );
    wait_until("the margin is negative", || {
        read_metrics(&devnet, "p3").contains("meterchain_region_loss_margin -1\n")
    });
}

#[test]
fn schedule_counts_no_probe_from_before_the_end_of_a_key_rotation() {
    let devnet = TestDevnet::start("--producers 1 --standbys 1 --followers 1 --accounts 1");
    let old_key = devnet.read_file("net/network.key");
    devnet.run_json("key generate new.key");
    let new_key = devnet.read_file("new.key");
    // The follower has both keys, so the standby stays ready.
    devnet.run_verb("kill p0 s0 f0");
    for (name, keys) in [
        ("p0", old_key.clone() + &new_key),
        ("s0", old_key.clone()),
        ("f0", old_key + &new_key),
    ] {
        let file_name = format!("{name}.key");
        copy_files(&devnet, "new.key", &file_name);
        devnet.write_file(&file_name, keys);
        devnet.edit_config(name, |config| {
            config.relay.network_key_file = devnet.get_path(&file_name);
        });
    }
    devnet.run_verb("up --detach");
    let record = devnet.run_json("key show net/nodes/s0/producer.key --producer s0");
    devnet.write_file("s0", record.to_string());
    wait_until("s0 has just reached p0", || {
        let age_ms =
            &devnet.get_json("s0", "/v1/status")["reachable_peers"]["probes"]["p0"]["age_ms"];
        age_ms.as_u64().is_some_and(|age_ms| age_ms < 2_000)
    });
    devnet.write_file("p0.key", new_key);
    (devnet.run_command("epoch schedule --devnet net --add-producer s0")).expect_failure("s0: ");
}

/// The headers name `p0` for every block, as while the others have no turns.
#[test]
fn schedule_counts_a_voter_that_makes_no_block() {
    let devnet = TestDevnet::start("--producers 4 --accounts 1");
    devnet.run_verb("kill p3");
    let select_reply = |path: &str| {
        if !path.starts_with("/v1/blocks?") {
            return Reply::Forward(devnet.get_url("p0"));
        }
        let mut page = devnet.get_json("p0", path);
        for header in page["blocks"].as_array_mut().unwrap() {
            header["producer"] = json!("p0");
        }
        Reply::Json(page)
    };
    let schedule = |name: &str| {
        let command = format!("epoch schedule --remove-producer {name}");
        run_intercepted(&devnet, &command, select_reply)
    };
    schedule("p0").expect_failure("p3: it signed no block or certificate");
    schedule("p3").expect_success();
}
