//! `contract query --watch`, and with it the Rust client's row subscription.

use serde_json::{Value, json};

use crate::support::{TestDevnet, wait_until};

#[test]
fn watch_prints_each_change_once_although_its_node_dies() {
    let devnet = TestDevnet::start("--producers 1 --followers 2 --accounts 2");
    let urls = ["f0", "f1"].map(|name| devnet.get_url(name));
    // Whichever node it selects first, each is killed while it is the only one.
    let process = devnet.spawn_command(&format!(
        "contract query --url {} arcade balances player0 --watch",
        urls.join(",")
    ));
    let wait_for_lines = |count| {
        wait_until("an update is printed", || {
            process.read_stdout().matches('\n').count() >= count
        })
    };
    wait_for_lines(1);
    let mut heights = Vec::new();
    for name in ["f0", "f1"] {
        devnet.run_verb(&format!("kill {name}"));
        let call = r#"contract call --devnet net --sender player0 arcade transfer {"to":"player1","amount":1}"#;
        heights.push(devnet.run_json(call)["receipt"]["height"].take());
        wait_for_lines(1 + heights.len());
        devnet.run_verb(&format!("start {name}"));
        devnet.wait_for_height(name, devnet.get_height("p0"));
    }
    let describe_line = |line| {
        let update: Value = serde_json::from_str(line).unwrap();
        json!([
            update["height"],
            update["is_snapshot"],
            update["rows"][0]["value"]
        ])
    };
    assert_eq!(
        Vec::from_iter(process.read_stdout().lines().skip(1).map(describe_line)),
        [
            json!([heights[0], false, "999999999999"]),
            json!([heights[1], false, "999999999998"])
        ]
    );
}
