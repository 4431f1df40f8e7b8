use meterchain_sdk::Name;
use meterchain_sdk::testing::{FailedCall, TestChain};
use sdk_tests::debugging::*;
use sdk_tests::{Operation, TOTALS, compute};

const ALICE: Name = Name::new("alice");

fn parse_hex<const LENGTH: usize>(text: &str) -> [u8; LENGTH] {
    std::array::from_fn(|index| u8::from_str_radix(&text[2 * index..][..2], 16).unwrap())
}

fn format_location(path: &str, source: &str, code: &str) -> String {
    let index = source.lines().position(|line| line.contains(code)).unwrap();
    format!(" at {path}:{}:", index + 1)
}

#[test]
fn panic_has_its_location_and_message() {
    let receipt = TestChain::new().send_call("alice", pick_element::call(5, 0));
    let location = format_location(
        "src/debugging.rs",
        include_str!("../src/debugging.rs"),
        "[1, 2][",
    );
    let message = "index out of bounds: the len is 2 but the index is 5";
    assert_eq!(
        receipt.logs,
        ["picking 5", &format!("panicked{location}5: {message}")]
    );
    assert_eq!(receipt.error_code.unwrap(), "unreachable");
}

#[test]
#[should_panic(expected = "panicked at src/debugging.rs")]
fn unwrap_shows_the_panic() {
    TestChain::new()
        .send_call("alice", pick_element::call(5, 0))
        .unwrap();
}

#[test]
fn overflow_has_its_location() {
    for (operation, code) in [
        (Operation::Add, "left + right"),
        (Operation::CheckedAdd, "checked_add"),
        (Operation::Narrow, "i8::try_from"),
    ] {
        let receipt = TestChain::new().send_call("alice", compute::call(operation, i64::MAX, 1));
        let location = format_location("src/lib.rs", include_str!("../src/lib.rs"), code);
        assert!(receipt.logs[0].contains(&location), "{:?}", receipt.logs);
    }
}

#[test]
fn long_message_is_truncated_between_characters() {
    let receipt = TestChain::new().send_call("alice", pick_element::call(1, 2_000));
    assert_eq!(receipt.logs, [format!("picking 1{}", "é".repeat(507))]);
    assert_eq!(receipt.unwrap(), 2);
}

#[test]
fn cryptography_matches_the_standard_vectors() {
    let mut chain = TestChain::new();
    assert_eq!(
        chain.call_view(hash_bytes::call(b"abc".into())).unwrap(),
        parse_hex("ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad")
    );
    // RFC 8032, section 7.1, test 2.
    let public_key = parse_hex("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c");
    let signature = parse_hex(
        "92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da\
         085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00",
    );
    for (byte, expected) in [(0x72, true), (0x73, false)] {
        let call = check_signature::call(public_key, signature, vec![byte]);
        assert_eq!(chain.call_view(call).unwrap(), expected);
    }
}

#[test]
fn calls_after_a_draw_pay_and_cannot_cancel_it() {
    let (mut chain, token) = (TestChain::new(), Name::new("token"));
    chain.deploy_module("token", "sdk-tests.wasm");
    chain
        .send_call("alice", pay_after_draw::call(token, vec![1; 100]))
        .unwrap();

    chain.allow_warnings();
    let receipt = chain
        .script_draws([9])
        .send_call("alice", pay_after_draw::call(token, vec![5, 0, 2]));
    let expected = FailedCall {
        index: 1,
        error_code: "aborted".into(),
        abort_name: Some("lost".into()),
    };
    assert_eq!(receipt.failed_calls, [expected]);
    assert_eq!(chain.get_row(&TOTALS, &ALICE), Some(9));
    assert_eq!(
        chain.select_contract("token").get_row(&TOTALS, &ALICE),
        Some(107)
    );
}
