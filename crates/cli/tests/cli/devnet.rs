use std::net::TcpListener;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::support::{
    TestDevnet, Workspace, create_request, get_process_state, is_ready, wait_until,
};

fn have_exited(nodes: &[Value]) -> bool {
    nodes
        .iter()
        .all(|node| get_process_state(&node["pid"]).is_none())
}

#[test]
fn up_returns_ready_nodes_and_resumes_the_same_chain() {
    let devnet = TestDevnet::start("--producers 2 --followers 1 --accounts 3");
    let nodes = devnet.list_nodes();
    assert_eq!(
        nodes
            .iter()
            .map(|node| json!([node["name"], node["role"]]))
            .collect::<Value>(),
        json!([["p0", "producer"], ["p1", "producer"], ["f0", "follower"]])
    );
    for node in &nodes {
        assert!(is_ready(node["api_url"].as_str().unwrap()));
        assert!(Path::new(node["data_directory"].as_str().unwrap()).is_absolute());
    }
    let signed = devnet.sign_requests(&[create_request("player2", "roll", json!({}))]);
    let results = devnet.submit_signed("f0", &signed, "?wait=final");
    assert_eq!(results[0]["receipt"]["outcome"], "executed");

    let running = devnet.run_verb("status");
    assert_eq!(devnet.run_verb("up --detach")[0]["pid"], running[0]["pid"]);
    assert!(
        devnet
            .run_verb("down")
            .iter()
            .all(|node| node["state"] == "stopped")
    );
    assert!(have_exited(&running));
    devnet
        .run_command("devnet up --dir net --producers 3 --detach")
        .expect_failure("2 producers");

    std::fs::remove_dir_all(nodes[2]["data_directory"].as_str().unwrap()).unwrap();
    // Reading the pipes to their end returns only if no node has inherited them.
    assert!(
        devnet
            .create_command("devnet up --dir net --detach")
            .output()
            .unwrap()
            .status
            .success()
    );
    devnet.wait_for_height("f0", 1);
    assert_eq!(devnet.submit_signed("f0", &signed, ""), results);
}

#[test]
fn a_copied_devnet_gets_other_ports_while_the_original_has_a_killed_node() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let workspace = Workspace::new();
    devnet.run_verb("down");
    assert!(
        std::process::Command::new("cp")
            .arg("-a")
            .arg(devnet.get_path("net"))
            .arg(workspace.get_path("net"))
            .status()
            .unwrap()
            .success()
    );
    devnet.run_verb("up --detach");
    let url = devnet.get_url("p0");
    devnet.run_verb("kill p0");
    let copy = TestDevnet::start_in(workspace, "");
    assert_ne!(copy.get_url("p0"), url);
    devnet.run_verb("start p0");
    wait_until("the original node is back on its port", || is_ready(&url));

    devnet.run_verb("down");
    let _listener = TcpListener::bind(url.strip_prefix("http://").unwrap()).unwrap();
    assert_ne!(devnet.run_verb("up --detach")[0]["api_url"], url);
    assert!(is_ready(&copy.get_url("p0")));
}

#[test]
fn occupied_listen_address_is_named_in_the_error() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_verb("kill p0");
    let address = devnet.load_config("p0").producer.unwrap().listen_address;
    let _listener = TcpListener::bind(address).unwrap();
    devnet
        .run_command("node --config net/nodes/p0/config.toml")
        .expect_failure(&format!("producer.listen_address {address}"));
}

#[test]
fn a_foreground_devnet_ends_with_its_command() {
    let workspace = Workspace::new();
    for (signal, expected_exit_code) in [(Signal::KILL, None), (Signal::INT, Some(0))] {
        let up = workspace.spawn_command("devnet up --dir net --producers 1 --accounts 1 --json");
        wait_until("the devnet runs", || up.read_stderr().contains("Ctrl-C"));
        up.send_signal(signal);
        let completion = up.wait_for_exit();
        assert_eq!(completion.exit_code, expected_exit_code);
        wait_until("the nodes exit", || {
            have_exited(completion.parse_json()["nodes"].as_array().unwrap())
        });
    }
}

#[test]
fn deleting_the_manifest_ends_the_nodes() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let nodes = devnet.run_verb("heal");
    std::fs::remove_file(devnet.get_path("net/devnet.json")).unwrap();
    wait_until("the nodes exit", || have_exited(&nodes));
}

#[test]
fn failures_name_their_cause_and_change_nothing() {
    let workspace = Workspace::new();
    workspace
        .run_command("devnet status --dir net")
        .expect_failure("not a devnet directory");
    workspace
        .run_command("devnet up --dir net --producers 0")
        .expect_failure("--producers");
    for (row, cause) in [("ann,x,1", "line 2"), ("operator,1,1", "reserved")] {
        workspace.write_file(
            "accounts.csv",
            format!("name,allowance_us,balance\n{row}\n"),
        );
        workspace
            .run_command("devnet up --dir net --accounts-file accounts.csv")
            .expect_failure(cause);
    }
    assert!(!workspace.get_path("net").exists());

    let devnet = TestDevnet::start_in(workspace, "--producers 1 --accounts 1");
    devnet
        .run_command("devnet kill --dir net p0 p9")
        .expect_failure("unknown node \"p9\"");
    devnet
        .run_command("node --config net/nodes/p0/config.toml")
        .expect_failure("another process");
    assert!(is_ready(&devnet.get_url("p0")));
    devnet.run_verb("kill p0");
    devnet.write_file("net/genesis.json", "{");
    devnet
        .run_command("devnet up --dir net --detach")
        .expect_failure("invalid genesis");
}

/// A throttle's signals wake every thread, and the node pays for that out of its share.
#[test]
fn node_starts_threads_only_for_its_share_of_the_machine() {
    let devnet = TestDevnet::start("--producers 1 --accounts 300");
    // Large blocks start the packer's pool, whether or not the node keeps up with them.
    devnet.run_command("bench --devnet net --rate 3000 --duration 2");
    let tasks = std::fs::read_dir(format!(
        "/proc/{}/task",
        devnet.run_verb("status")[0]["pid"]
    ))
    .unwrap();
    let names = Vec::from_iter(
        tasks.filter_map(|task| std::fs::read_to_string(task.unwrap().path().join("comm")).ok()),
    );
    let io_thread_count = names
        .iter()
        .filter(|name| name.starts_with("api-io"))
        .count();
    assert!(io_thread_count <= 2, "{names:?}");
    assert!(
        !names.iter().any(|name| name.starts_with("packer-")),
        "{names:?}"
    );
}

#[test]
fn generate_writes_the_same_files_on_every_machine() {
    let machines = [Workspace::new(), Workspace::new()];
    for machine in &machines {
        let nodes = machine.run_json("devnet generate --dir net --hosts a.invalid,b.invalid --genesis-slot 7 --data-directory /data --producers 2 --followers 1 --accounts 5")["nodes"].take();
        assert_eq!(nodes[1]["api_url"], "http://b.invalid:8480");
        assert_eq!(nodes[2]["api_url"], "http://a.invalid:8483");
        assert_eq!(nodes[2]["data_directory"], "/data/f0");
    }
    for file in [
        "devnet.json",
        "genesis.json",
        "nodes/p1/config.toml",
        "nodes/p1/producer.key",
        "nodes/f0/config.toml",
    ] {
        assert_eq!(
            machines[0].read_file(&format!("net/{file}")),
            machines[1].read_file(&format!("net/{file}")),
            "{file}"
        );
    }
    assert!(
        machines[0]
            .read_file("net/nodes/p1/config.toml")
            .contains("api_address = \"0.0.0.0:8480\"")
    );
}

#[test]
fn regions_delay_both_directions_and_name_their_nodes() {
    let workspace = Workspace::new();
    let link = r#"{ between = ["near", "far"], round_trip_ms = 1400 }"#;
    workspace.write_file(
        "regions.toml",
        format!("regions = [\"near\", \"far\"]\nlinks = [{link}]"),
    );
    let options = "--producers 1 --followers 2 --accounts 1 --regions regions.toml";
    let devnet = TestDevnet::start_in(workspace, options);
    let signed = devnet.sign_requests(&[create_request("player0", "roll", json!({}))]);
    let start_time = std::time::Instant::now();
    let results = devnet.submit_signed("f1", &signed, "?wait=final");
    assert_eq!(results[0]["receipt"]["outcome"], "executed");
    assert!(start_time.elapsed().as_millis() >= 1_400);

    let list_cut_off_nodes = |selector: &str| {
        let nodes = devnet.run_verb(&format!("partition {selector}"));
        devnet.run_verb("heal");
        let nodes = nodes.iter().filter(|node| node["partition_group"] != 0);
        Value::from_iter(nodes.map(|node| node["name"].clone()))
    };
    assert_eq!(list_cut_off_nodes("near"), json!(["p0", "f0"]));
    assert_eq!(
        list_cut_off_nodes("near.followers far"),
        json!(["f0", "f1"])
    );
}
