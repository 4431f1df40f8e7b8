//! The template's deferred draw on real nodes, through each event that involves the draw keys.

use serde_json::Value;

use crate::contract::run_offline;
use crate::support::{TestDevnet, wait_until};

fn deploy_dice(devnet: &TestDevnet) {
    devnet.run_json("contract new dice");
    run_offline(devnet, "dice", "contract deploy --devnet ../net").expect_success();
}

fn format_guess(player_index: usize) -> String {
    format!(r#"contract call --devnet net --sender player{player_index} dice guess {{"number":3}}"#)
}

/// Returns the settlement of a guess.
fn roll_die(devnet: &TestDevnet, player_index: usize) -> Value {
    let mut result = devnet.run_json(&format_guess(player_index));
    let settlement = result["settlements"][0].take();
    assert_eq!(
        settlement["id"],
        result["receipt"]["events"][0]["data"]["id"]
    );
    assert_eq!(settlement["sender"], format!("player{player_index}"));
    assert!((1..=6).contains(&settlement["return_value"].as_u64().unwrap()));
    settlement
}

#[test]
fn upgraded_chain_settles_tickets_across_new_producers_and_a_lost_disk() {
    let devnet = TestDevnet::start("--producers 4 --standbys 1 --accounts 4 --protocol-version 4");
    (devnet.run_command("epoch deal --devnet net")).expect_failure("need protocol version 5");
    devnet.run_json("epoch schedule --protocol-version 5 --devnet net");
    assert_eq!(
        devnet.run_json("epoch show --devnet net")["has_draw_keys"],
        true
    );
    (devnet.run_command("epoch deal --devnet net")).expect_failure("--replace");
    deploy_dice(&devnet);
    let id = roll_die(&devnet, 0)["id"].take();

    let record = devnet.run_json("key show net/nodes/s0/producer.key --producer s0");
    devnet.write_file("record.json", record.to_string());
    devnet.run_json("epoch schedule --add-producer record.json --remove-producer p0 --devnet net");
    roll_die(&devnet, 1);

    // Without p2, the quorum needs the shares of the new producer and of the emptied one.
    devnet.wipe_node("p1");
    devnet.run_verb("start p1");
    devnet.wait_for_height("p1", devnet.get_height("p2") + 16);
    devnet.run_verb("kill p2");
    roll_die(&devnet, 2);
    devnet.run_json("epoch deal --replace --devnet net");
    roll_die(&devnet, 3);

    let replay = devnet.run_json(&format!("tx replay {} --devnet net", id.as_str().unwrap()));
    let host_calls = replay["host_calls"].as_array().unwrap();
    assert!(
        host_calls
            .iter()
            .any(|call| call["function"] == "draw_random"),
        "{replay}"
    );
    let history = devnet.run_json("account history player0 --devnet net");
    assert!(history.to_string().contains("roll_die"), "{history}");
    devnet.run_json("verify --devnet net");
}

#[test]
fn upgrade_at_a_later_height_names_the_command_that_deals() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1 --protocol-version 4");
    let schedule = "epoch schedule --protocol-version 5 --devnet net --activation-height";
    let completion = devnet
        .run_command(&format!("{schedule} 1000000"))
        .expect_success();
    assert!(
        completion.stderr.contains("meterchain epoch deal"),
        "{}",
        completion.stderr
    );
    devnet.run_json(&format!(
        "{schedule} {} --replace --force",
        devnet.get_height("p0") + 12
    ));
    wait_until("the epoch starts", || {
        devnet.get_json("p0", "/v1/chain")["protocol_version"] == 5
    });
    deploy_dice(&devnet);
    (devnet.run_command(&format_guess(0))).expect_failure("draw_keys_missing");
    devnet.run_json("epoch deal --prepare deal.json --devnet net");
    devnet.run_json("epoch deal --devnet net");
    roll_die(&devnet, 0);
    (devnet.run_command("tx submit deal.json --devnet net")).expect_failure("stale: has_draw_keys");
}
