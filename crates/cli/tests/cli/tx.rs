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
