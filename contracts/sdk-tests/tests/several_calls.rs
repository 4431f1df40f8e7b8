use meterchain_sdk::Name;
use meterchain_sdk::testing::{Outcome, SigningKey, TestChain};
use sdk_tests::*;

const CONTRACT: &str = "sdk-tests";
const ALICE: Name = Name::new("alice");

#[test]
fn calls_share_their_writes_and_their_outcome() {
    let mut chain = TestChain::new();
    let write = |text: &str| (CONTRACT, write_note::call(1, Some(text.into())));
    let list = || (CONTRACT, list_notes::call(ALICE, None));
    let receipt = chain.send_calls("alice", (list(), write("first"), list()));
    assert_eq!(receipt.unwrap(), (vec![], (), vec!["first".to_owned()]));

    let draw = (CONTRACT, shuffle_cards::call([1, 2, 3]));
    let receipt = chain.send_calls("alice", (write("second"), draw, list()));
    assert_eq!(receipt.error_code.as_deref(), Some("draw_before_last_call"));
    assert_eq!(receipt.failed_call_index, Some(1));
    assert_eq!(chain.send_call("alice", list().1).unwrap(), ["first"]);
}

#[test]
fn session_key_and_sponsor_cover_only_their_entries() {
    let mut chain = TestChain::new();
    let send_calls = |chain: &mut TestChain| {
        let calls = (
            (CONTRACT, write_note::call(1, None)),
            (CONTRACT, get_identities::call()),
        );
        let receipt = chain.send_calls("alice", calls);
        (receipt.outcome, receipt.error_code.unwrap_or_default())
    };
    chain.set_signing_key(SigningKey::session(&["sdk-tests:get_identities"]));
    assert_eq!(
        send_calls(&mut chain),
        (Outcome::Rejected, "invalid_signature".into())
    );
    chain.set_signing_key(SigningKey::session(&["token", CONTRACT]));
    assert_eq!(send_calls(&mut chain).0, Outcome::Executed);
    chain.set_sponsored_calls(Some(&["sdk-tests:write_note"]));
    assert_eq!(
        send_calls(&mut chain),
        (Outcome::Rejected, "not_sponsored".into())
    );
}

#[test]
fn passkey_adds_fuel() {
    let mut chain = TestChain::new();
    let fuel = chain.send_call("alice", get_identities::call()).fuel;
    chain.set_signing_key(SigningKey::Passkey);
    assert!(chain.send_call("alice", get_identities::call()).fuel > fuel + 200_000);
}
