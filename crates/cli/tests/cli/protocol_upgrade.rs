use serde_json::{Value, json};

use crate::support::{TestDevnet, create_request, wait_until};

#[test]
fn live_chain_moves_to_protocol_version_2_and_replays_from_genesis() {
    let devnet = TestDevnet::start(
        "--producers 4 --followers 1 --accounts 100 --protocol-version 1 --capacity 6000",
    );
    let roll = |options: &str| {
        devnet.run_command(&format!(
            "contract call arcade roll --sender player99 {options} --devnet net --json"
        ))
    };
    let sponsor = "account sponsor arcade --player-allowance-us 1000 --devnet net";
    devnet.run_under_load(|| {
        let receipt = roll("").expect_success().parse_json()["receipt"].take();
        assert_eq!(receipt["resource_us"], 0);
        roll("--sponsor arcade").expect_failure("protocol version 1");
        devnet
            .run_command(sponsor)
            .expect_failure("protocol version 1");
        let request = create_request("player98", "roll", json!({}));
        let signed_before = devnet.sign_requests(&[request]);

        // One producer misses the switch, and crosses it from its disk with cold caches.
        devnet.run_verb("kill p3");
        devnet.run_json("epoch schedule --protocol-version 2 --devnet net");
        wait_until("version 2 starts", || {
            devnet.get_json("f0", "/v1/chain")["protocol_version"] == 2
        });
        devnet.run_verb("start p3");
        let result = devnet
            .submit_signed("f0", &signed_before, "?wait=final")
            .remove(0);
        assert_eq!(result["receipt"]["outcome"], "executed");
        assert!(result["receipt"]["resource_us"].as_u64() > Some(0));
        devnet.run_json(sponsor);
        let receipt = roll("--sponsor arcade").expect_success().parse_json()["receipt"].take();
        assert_eq!(receipt["sponsor"], "arcade");

        devnet.run_verb("kill f0");
        devnet.wipe_node("f0");
        devnet.run_verb("start f0");
        for name in ["p3", "f0"] {
            devnet.wait_for_height(name, devnet.get_height("p0") + 1);
        }
    });

    // The upgraded chain has the limits of a new one.
    devnet.run_json("devnet generate --dir new --hosts 127.0.0.1 --genesis-slot 3598000000 --producers 1 --accounts 1");
    let genesis: Value = serde_json::from_str(&devnet.read_file("new/genesis.json")).unwrap();
    let parameters = devnet.get_json("p0", "/v1/chain")["parameters"].take();
    for (name, expected) in genesis["parameters"].as_object().unwrap() {
        assert_eq!(&parameters[name], expected, "{name}");
    }
}

#[test]
fn chain_refuses_an_epoch_change_that_has_become_stale() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_json("epoch schedule --capacity 12000 --prepare change.json --devnet net");
    let prepared: Value = serde_json::from_str(&devnet.read_file("change.json")).unwrap();
    devnet.run_json("epoch schedule --set deployment_delay_slots=3 --devnet net");

    // `tx sign` makes none of the checks of `tx submit`.
    let request = json!({
        "sender": "operator", "contract": "system", "action": prepared["action"], "args": prepared["args"], "max_cpu_us": 5_000,
    });
    let signed = devnet.sign_requests(&[request]);
    let result = devnet.submit_signed("p0", &signed, "?wait=final").remove(0);
    assert_eq!(result["receipt"]["error_code"], "stale_epoch_change");
    let chain = devnet.get_json("p0", "/v1/chain");
    assert_eq!(chain["parameters"]["deployment_delay_slots"], 3);
}
