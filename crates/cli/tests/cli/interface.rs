//! The HTTP contract, as a client of a real devnet sees it.

use meterchain_client::ClientError;
use serde_json::{Value, json};

use crate::support::{TestDevnet, Workspace, create_request, get_json, wait_until};

#[track_caller]
fn assert_has_fields(value: &Value, fields: &str) {
    for field in fields.split_whitespace() {
        assert!(value.get(field).is_some(), "{field} is missing in {value}");
    }
}

#[track_caller]
fn assert_api_error(result: Result<Value, ClientError>, expected_status: u16, expected_code: &str) {
    assert!(
        matches!(&result, Err(ClientError::Api { status, error }) if *status == expected_status && error.code == expected_code),
        "{result:?}"
    );
}

#[test]
fn every_arcade_action_is_final_with_the_same_receipt_on_every_node() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 2");
    let mut requests = vec![
        create_request("player0", "roll", json!({})),
        create_request(
            "player0",
            "transfer",
            json!({ "to": "player1", "amount": "5" }),
        ),
    ];
    for (action, args) in [
        ("raid", json!({ "boss": 3 })),
        ("open_pack", json!({ "count": 50 })),
        ("battle", json!({ "opponent": "player1", "rounds": 15_000 })),
    ] {
        let mut request =
            json!({ "sender": "player0", "contract": "arcade", "action": action, "args": args });
        let simulation = devnet.post_json("f0", "/v1/simulate", &request).unwrap();
        assert_has_fields(&simulation, "outcome fuel suggested_max_cpu_us");
        request["max_cpu_us"] = simulation["suggested_max_cpu_us"].clone();
        requests.push(request);
    }
    let signed = devnet.sign_requests(&requests);
    let results = devnet.submit_signed("f0", &signed, "?wait=final");
    assert_eq!(devnet.submit_signed("p0", &signed, "?wait=final"), results);
    for (line, result) in signed.iter().zip(&results) {
        let receipt = &result["receipt"];
        assert_has_fields(
            receipt,
            "id height sender contract action args max_cpu_us outcome error_code cpu_us charged_us fuel inputs return_value events",
        );
        assert_eq!(
            (&result["id"], &result["status"], &receipt["outcome"]),
            (&line["id"], &json!("final"), &json!("executed")),
            "{receipt}"
        );
        assert_eq!(
            devnet.get_json(
                "p0",
                &format!("/v1/transactions/{}", line["id"].as_str().unwrap())
            ),
            *result
        );
        let block = devnet.get_json("p0", &format!("/v1/blocks/{}", receipt["height"]));
        assert_has_fields(
            &block,
            "height slot time_us id parent_id producer state_root",
        );
        assert!(block["transactions"].as_array().unwrap().contains(receipt));
    }
    for kind in ["time", "random", "cpu"] {
        let count_inputs = |index: usize| {
            results[index]["receipt"]["inputs"]
                .as_array()
                .unwrap()
                .iter()
                .filter(|input| input["kind"] == kind)
                .count()
        };
        assert!(count_inputs(0) >= 1 && count_inputs(4) >= 2, "{kind}");
    }
    assert_eq!(
        devnet.get_json("f0", "/v1/contracts/arcade/tables/balances/rows/player1")["value"],
        "1000000000005"
    );
    assert_has_fields(
        &devnet.get_json("f0", "/v1/status"),
        "ready final_height final_slot final_block_id state_root pending_count pending_bill_us",
    );
    assert_has_fields(
        &devnet.get_json("f0", "/v1/chain")["parameters"],
        "window_slots precision min_fuel_per_us max_fuel_per_us",
    );
    assert_has_fields(
        &devnet.get_json("f0", "/v1/accounts/player0")["cpu"],
        "allowance_us used_us available_us scaled_usage last_charged_slot",
    );
}

#[test]
fn accounts_from_a_file_meet_their_allowance_and_overflow_limits() {
    let workspace = Workspace::new();
    workspace.write_file("accounts.csv", format!("\u{feff}name;allowance_us;balance;used_us\r\nrich;{0};{0};{0}\r\nann;1000000;10;\r\npoor;4999;1;0\r\n", u64::MAX));
    let devnet = TestDevnet::start_in(workspace, "--producers 1 --accounts-file accounts.csv");
    let genesis = devnet.get_json("p0", "/v1/blocks/0");
    let cpu = devnet.get_json("p0", "/v1/accounts/rich")["cpu"].take();
    assert_eq!(
        (&cpu["scaled_usage"], &cpu["last_charged_slot"]),
        (&json!(format!("{}000", u64::MAX)), &genesis["slot"])
    );
    assert_api_error(
        get_json(&devnet.get_url("p0"), "/v1/accounts/player0"),
        404,
        "unknown_account",
    );

    let mut signed = devnet.sign_requests(&[
        create_request("ann", "transfer", json!({ "to": "rich", "amount": 1 })),
        create_request("poor", "roll", json!({})),
        create_request("nobody", "roll", json!({})),
    ]);
    signed.push(json!({ "transaction": "AAAA" }));
    let results = devnet.submit_signed("p0", &signed, "?wait=final");
    let receipt = &results[0]["receipt"];
    assert_eq!(
        json!([
            receipt["outcome"],
            receipt["error_code"],
            receipt["charged_us"]
        ]),
        json!(["rejected", "arithmetic_overflow", 0])
    );
    assert_eq!(
        results[1..]
            .iter()
            .map(|result| result["error"]["code"].clone())
            .collect::<Value>(),
        json!(["allowance_exceeded", "unknown_account", "malformed"])
    );
    let details = &results[1]["error"]["details"];
    assert_eq!(
        *details,
        json!({ "height": details["height"], "required_us": "5000", "available_us": "4999", "retry_slot": null })
    );
    assert_eq!(
        devnet.get_json("p0", "/v1/status")["state_root"],
        genesis["state_root"]
    );
}

#[test]
fn a_node_that_has_not_caught_up_gives_no_answers() {
    let devnet = TestDevnet::start("--producers 1 --followers 1 --accounts 1");
    for verb in ["kill f0", "partition f0", "start f0"] {
        devnet.run_verb(verb);
    }
    let url = devnet.get_url("f0");
    wait_until("the API listens", || get_json(&url, "/v1/status").is_ok());
    for path in [
        "/health/ready",
        "/v1/accounts/player0",
        "/v1/contracts/arcade/tables/balances/rows",
    ] {
        assert_api_error(get_json(&url, path), 503, "not_ready");
    }
    devnet.run_verb("heal");
    devnet.wait_for_height("f0", devnet.get_height("p0"));
}

#[test]
fn a_devnet_node_admits_a_burst_of_100_000_transactions_from_one_sender() {
    let devnet = TestDevnet::start("--producers 2 --accounts 1");
    devnet.run_verb("kill p1");
    let signed = devnet.sign_requests(&vec![create_request("player0", "roll", json!({})); 100_000]);
    std::thread::scope(|scope| {
        for batch in signed.chunks(1_000) {
            scope.spawn(|| {
                for result in devnet.submit_signed("p0", batch, "") {
                    assert_eq!(result["status"], "pending", "{result}");
                }
            });
        }
    });
    let status = devnet.get_json("p0", "/v1/status");
    assert_eq!(
        json!([status["pending_count"], status["pending_bill_us"]]),
        json!([100_000, "500000000"])
    );
}
