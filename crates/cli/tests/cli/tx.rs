use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use serde_json::json;

use crate::support::{TestDevnet, create_request};

#[test]
fn sign_needs_no_node_keeps_the_order_and_names_a_bad_line() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    devnet.run_verb("kill p0");
    let mut requests = vec![create_request("player0", "roll", json!({})); 500];
    for (index, request) in requests.iter_mut().enumerate() {
        request["expiry_slot"] = json!((index / 2).to_string());
    }
    let signed = devnet.sign_requests(&requests);
    assert_eq!(signed.len(), 500);
    for (index, pair) in signed.chunks(2).enumerate() {
        assert!(pair.iter().all(|line| {
            line["id"]
                .as_str()
                .unwrap()
                .starts_with(&format!("{index:016x}"))
        }));
        assert_ne!(pair[0]["id"], pair[1]["id"]);
    }
    for (line, cause) in [
        ("{".to_owned(), "line 3"),
        (
            create_request("player0", "rol", json!({})).to_string(),
            "rol",
        ),
        (
            create_request("player0", "transfer", json!({ "to": "ann" })).to_string(),
            "amount",
        ),
        (
            create_request("Player 0", "roll", json!({})).to_string(),
            "invalid name",
        ),
        ("x".repeat(3 << 20), "exceeds"),
    ] {
        let completion = devnet
            .run_with_input(
                "tx sign --devnet net",
                &format!("{0}\r\n\r\n{line}\r\n{0}", requests[0]),
            )
            .expect_failure(cause);
        assert_eq!(completion.parse_json_lines().len(), 1);
    }
}

#[test]
fn a_line_is_signed_before_the_input_ends_and_can_be_sent_and_looked_up() {
    let devnet = TestDevnet::start("--producers 1 --accounts 1");
    let mut signer = devnet
        .create_command("tx sign --devnet net")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    writeln!(
        signer.stdin.as_mut().unwrap(),
        "{}",
        create_request("player0", "roll", json!({}))
    )
    .unwrap();
    let line = BufReader::new(signer.stdout.as_mut().unwrap())
        .lines()
        .next()
        .unwrap()
        .unwrap();
    assert!(signer.wait().unwrap().success());

    let result = devnet
        .run_with_input("tx send --devnet net", &line)
        .expect_success()
        .parse_json();
    assert_eq!(result["receipt"]["outcome"], "executed");
    assert_eq!(
        devnet.run_json(&format!(
            "tx get {} --url {}",
            result["id"].as_str().unwrap(),
            devnet.get_url("p0")
        )),
        result
    );
    let refused = devnet.sign_requests(&[create_request("nobody", "roll", json!({}))]);
    let completion = devnet
        .run_with_input("tx send --devnet net", &refused[0].to_string())
        .expect_failure("did not execute");
    assert_eq!(completion.parse_json()["error"]["code"], "unknown_account");
}

#[test]
fn copies_with_one_idempotency_key_run_once_at_any_node() {
    let devnet = TestDevnet::start("--producers 4 --followers 1 --accounts 1");
    devnet.run_json("account sponsor arcade --player-allowance-us 1000000 --devnet net");
    let mut request = create_request("player0", "roll", json!({}));
    request["idempotency_key"] = json!(u64::MAX.to_string());
    (devnet.run_with_input("tx sign --devnet net", &request.to_string()))
        .expect_failure("needs an expiry_slot");
    let slot = devnet.get_json("p0", "/v1/status")["final_slot"].as_u64();
    request["expiry_slot"] = json!(slot.unwrap() + 500);
    let mut requests = vec![request; 3];
    requests[1]["max_cpu_us"] = json!(4_321);
    requests[2]["sponsor"] = json!("arcade");
    let copies = devnet.sign_requests(&requests);
    let pairs = || ["p0", "p2", "f0"].into_iter().zip(copies.chunks(1));
    for (node, copy) in pairs() {
        assert_ne!(devnet.submit_signed(node, copy, "")[0]["status"], "refused");
    }
    let receipts =
        Vec::from_iter(pairs().map(|(node, copy)| {
            devnet.submit_signed(node, copy, "?wait=final")[0]["receipt"].take()
        }));
    assert_eq!(
        (&receipts[0]["id"], &receipts[0]["outcome"]),
        (&copies[0]["id"], &json!("executed"))
    );
    assert_eq!(receipts, vec![receipts[0].clone(); 3]);
}
