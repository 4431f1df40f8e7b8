//! Session keys and offers list contracts and actions, and cover no other call of a transaction.

use meterchain_testkit::{TestChain, assert_golden, derive_full_key, parse_name};
use meterchain_types::SystemAction::{AddKey, SetSponsorship};
use meterchain_types::{
    AccountKey, CallScope, ErrorCode, Rules, Sponsorship, Transaction, decode, encode,
};
use serde_json::json;

use crate::support::*;

fn parse_scope(text: &str) -> CallScope {
    CallScope::new(
        text.split(',')
            .map(|entry| entry.parse().unwrap())
            .collect(),
    )
    .unwrap()
}

fn create_key(key_name: &str, scope: &str) -> AccountKey {
    AccountKey::session(
        derive_full_key(key_name).public_key,
        parse_scope(scope),
        u64::MAX,
    )
}

fn create_offer(scope: &str) -> Sponsorship {
    Sponsorship {
        calls: parse_scope(scope),
        player_allowance_us: 1_000_000,
    }
}

/// Returns a transaction whose calls are `calls`, as `contract.action`.
fn create_named_calls(chain: &TestChain, calls: &[&str]) -> Transaction {
    let mut transaction = create_calls(chain, &vec![("probe", &[][..]); calls.len()]);
    let leading_calls = transaction.options.leading_calls.iter_mut();
    let names = leading_calls
        .map(|call| (&mut call.contract, &mut call.action))
        .chain([(&mut transaction.contract, &mut transaction.action)]);
    for ((contract, action), call) in names.zip(calls) {
        let names = call.split_once('.').unwrap();
        (*contract, *action) = (parse_name(names.0), parse_name(names.1));
    }
    transaction
}

const SCOPE: &str = "probe,callee:run,arcade:roll";
/// Calls, and the first that [`SCOPE`] lacks.
const CASES: [(&[&str], Option<&str>); 7] = [
    (&["probe.other"], None),
    (&["callee.run", "probe.run", "arcade.roll"], None),
    (&["arcade.transfer"], Some("arcade.transfer")),
    (&["arcade.transfer", "arcade.roll"], Some("arcade.transfer")),
    (
        &["probe.run", "callee.roll", "probe.run"],
        Some("callee.roll"),
    ),
    (&["probe.run", "player1.run"], Some("player1.run")),
    (&["system.set_sponsorship"], Some("system.set_sponsorship")),
];

#[test]
fn session_key_signs_only_if_every_call_is_listed() {
    let mut chain = TestChain::default();
    let key = create_key("session", SCOPE);
    assert_eq!(
        chain
            .run_system_action("player0", &AddKey { key })
            .error_code,
        None
    );
    for (calls, excluded_call) in CASES {
        let transaction = create_named_calls(&chain, calls);
        let signed = chain.sign_with_keys(transaction.clone(), &["session"]);
        let expected = excluded_call.map(|call| {
            format!("the signing keys do not authorize account player0 to call {call}")
        });
        assert_eq!(find_refusal(&chain, &signed), expected);
        let (block, _) = chain.build_block(&[chain.sign_transaction(transaction)]);
        let verdict = check_edited(&chain, &block, |_, entries| entries[0].transaction = signed);
        assert_eq!(
            verdict,
            excluded_call.map_or(Ok(()), |_| Err("R2")),
            "{calls:?}"
        );
    }
}

#[test]
fn sponsor_pays_only_if_every_call_is_listed() {
    let mut chain = TestChain::default();
    let sponsorship = Some(create_offer(SCOPE));
    chain.run_system_action("player1", &SetSponsorship { sponsorship });
    let add_sponsor = |mut transaction: Transaction| {
        transaction.options.sponsor = Some(parse_name("player1"));
        transaction
    };
    for (calls, excluded_call) in CASES {
        let transaction = add_sponsor(create_named_calls(&chain, calls));
        let expected = excluded_call.map(|call| format!("account player1 does not sponsor {call}"));
        assert_eq!(
            find_refusal(&chain, &chain.sign_transaction(transaction.clone())),
            expected
        );
        let is_rejected =
            chain.run_transaction(transaction).error_code == Some(ErrorCode::AllowanceExceeded);
        assert_eq!(is_rejected, excluded_call.is_some(), "{calls:?}");
    }
    for (scope, expected) in [
        ("arcade,player2", None),
        ("player2,player3:run", Some(ErrorCode::AllowanceExceeded)),
    ] {
        let key = create_key("session", scope);
        let transaction = add_sponsor(chain.create_system_transaction("player0", &AddKey { key }));
        assert_eq!(
            chain.run_transaction(transaction).error_code,
            expected,
            "{scope}"
        );
    }
    assert_eq!(get_usage(&chain, "player0").used_us, 0);
}

#[test]
fn scopes_have_limits() {
    let mut chain = TestChain::default();
    let mut add_key = |key| {
        chain
            .run_system_action("player0", &AddKey { key })
            .error_code
    };
    assert_eq!(
        add_key(create_key("session", "probe,system:add_key")),
        Some(ErrorCode::InvalidArguments)
    );
    let largest_scope =
        Vec::from_iter((0..32).map(|index| format!("probe:action{index}"))).join(",");
    for index in 0..4 {
        assert_eq!(
            add_key(create_key(&format!("session{index}"), &largest_scope)),
            None
        );
    }
    assert_eq!(
        add_key(create_key("session", "probe")),
        Some(ErrorCode::TooManyKeys)
    );
    let json = json!({ "calls": vec!["probe"; 33], "player_allowance_us": 1 });
    let error = serde_json::from_value::<Sponsorship>(json).unwrap_err();
    assert_eq!(
        error.to_string(),
        "the scope lists 33 contracts and actions, expected 1 to 32"
    );
}

#[test]
fn protocol_version_4_has_only_whole_contracts() {
    let mut chain = TestChain::with_rules(Rules::V4);
    for (scope, expected) in [
        ("probe", None),
        ("probe:run", Some(ErrorCode::InvalidArguments)),
    ] {
        let (key, sponsorship) = (create_key("session", scope), Some(create_offer(scope)));
        for action in [AddKey { key }, SetSponsorship { sponsorship }] {
            assert_eq!(
                chain.run_system_action("player0", &action).error_code,
                expected
            );
        }
    }
}

#[test]
fn each_scope_has_one_encoding() {
    let values = (create_key("session", SCOPE), create_offer(SCOPE));
    assert_golden("v5_call_scopes", encode(&values));
    assert_eq!(
        decode::<(AccountKey, Sponsorship)>(&encode(&values)).unwrap(),
        values
    );
    assert_eq!(encode(&parse_scope("probe")), encode(&parse_name("probe")));
    for entries in [parse_scope("probe").entries(), &[]] {
        decode::<CallScope>(&encode(&(0_u8, entries))).unwrap_err();
    }
    for (scope, json) in [
        (
            "probe",
            json!({ "contract": "probe", "player_allowance_us": "1000000" }),
        ),
        (
            "probe:run",
            json!({ "calls": ["probe:run"], "player_allowance_us": "1000000" }),
        ),
    ] {
        assert_eq!(json!(create_offer(scope)), json);
        assert_eq!(
            serde_json::from_value::<Sponsorship>(json).unwrap(),
            create_offer(scope)
        );
    }
}
