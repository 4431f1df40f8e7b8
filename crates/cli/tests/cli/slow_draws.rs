//! Work after a draw must not cost a view, because the transactions of a lost view draw again.

use std::time::Duration;

use serde_json::json;

use crate::contract::run_offline;
use crate::contract_safety::write_source;
use crate::support::TestDevnet;

const SOURCE: &str = r#"
    extern crate alloc;
    #[derive(Event)] pub struct Padding { bytes: alloc::string::String }
    #[action] pub fn emit() {
        reserve_fuel(20_000_000).next_u64();
        let event = Padding { bytes: "x".repeat(4_000) };
        (0..62).for_each(|_| event.emit());
    }
    #[action] pub fn compute() -> u64 {
        let seed = reserve_fuel(200_000_000).next_u64();
        (1..4_000_000).fold(seed, |value, index| (value ^ seed) % index)
    }"#;

/// Returns whether a view is lost during one of ten calls of `action` under the verb `fault`.
fn has_lost_view(action: &str, fault: &str, repair: &str) -> bool {
    let devnet = TestDevnet::start("--producers 4 --accounts 10");
    devnet.run_json("contract new game");
    write_source(&devnet, "game", SOURCE);
    run_offline(
        &devnet,
        "game",
        "contract deploy --devnet ../net --account game",
    )
    .expect_success();
    let count_lost_views = || {
        let height = devnet.get_height("p0");
        let block = devnet.get_json("p0", &format!("/v1/blocks/{height}"));
        block["view"].as_u64().unwrap() - height
    };
    let initial_count = count_lost_views();
    (0..10).any(|index| {
        let signed = devnet.sign_requests(&[json!({
            "sender": format!("player{index}"), "contract": "game", "action": action, "args": {}, "max_cpu_us": 200_000,
        })]);
        devnet.run_verb(&format!("{fault} p0 p1 p2 p3"));
        // A node that has already lost views may refuse the call.
        let request = json!({ "transactions": [signed[0]["transaction"]] });
        devnet.post_json("p0", "/v1/transactions", &request).ok();
        std::thread::sleep(Duration::from_secs(6));
        devnet.run_verb(&format!("{repair} p0 p1 p2 p3"));
        devnet.wait_for_height("p0", devnet.get_height("p0") + 4);
        count_lost_views() > initial_count
    })
}

#[test]
#[should_panic(expected = "known issue: a large receipt costs its view")]
fn known_issue_large_receipt_keeps_its_view_on_a_thin_link() {
    assert!(
        !has_lost_view(
            "emit",
            "bandwidth --mbit-per-second 1",
            "bandwidth --mbit-per-second 1000"
        ),
        "known issue: a large receipt costs its view"
    );
}

#[test]
#[should_panic(expected = "known issue: a long run costs its view")]
fn known_issue_long_run_keeps_its_view_under_a_cpu_limit() {
    assert!(
        !has_lost_view("compute", "throttle --cores 0.05", "throttle --off"),
        "known issue: a long run costs its view"
    );
}
