use std::collections::BTreeMap;

use meterchain_sdk::testing::TestChain;
use meterchain_sdk::{Data, Name};
use sdk_tests::storage::*;

fn store_team(chain: &mut TestChain, name: &str, rank: Option<(u8, u64)>) {
    let team = rank.map(|(league, score)| VersionedTeam::V2 { league, score });
    chain
        .send_call("alice", write_team::call(name.into(), team))
        .unwrap();
}

#[test]
fn enums_tuples_and_maps_are_borsh() {
    let mut chain = TestChain::new();
    let inventory = Shape::Inventory {
        owner: Name::new("a"),
        counts: BTreeMap::from([("b".into(), (1, 2))]),
    };
    for (shape, bytes) in [
        (Shape::Empty, &b"\0"[..]),
        (Shape::Circle(7), b"\x01\x07\0\0\0"),
        (
            Shape::Line(-1, "a".into(), true),
            b"\x02\xff\x01\0\0\0a\x01",
        ),
        (
            inventory,
            b"\x03\x01a\x01\0\0\0\x01\0\0\0b\x01\x02\0\0\0\0\0\0\0",
        ),
    ] {
        assert_eq!(shape.to_bytes(), bytes);
        assert_eq!(
            chain.call_view(echo_shape::call(shape.clone())).unwrap(),
            shape
        );
    }
    assert_eq!(Shape::from_bytes(&[4]), None);
    let repeated_key = vec![(1_u8, 2_u8), (1, 3)].to_bytes();
    assert_eq!(BTreeMap::<u8, u8>::from_bytes(&repeated_key), None);
}

#[test]
fn index_follows_every_write() {
    let mut chain = TestChain::new();
    let old_row = VersionedTeam::V1 { score: 8 };
    chain.set_row(&TEAMS, &"old".into(), &old_row);
    for (name, rank) in [
        ("a", Some((1, 5))),
        ("b", Some((1, 300))),
        ("c", Some((2, 1))),
        ("d", Some((1, 7))),
        ("e", Some((1, 400))),
        ("a", Some((1, 400))),
        ("d", None),
        ("absent", None),
    ] {
        store_team(&mut chain, name, rank);
    }
    let mut list_names =
        |league, score| chain.call_view(list_leaders::call(league, score)).unwrap();
    assert_eq!(list_names(None, None), ["c", "e", "a", "b", "old"]);
    assert_eq!(list_names(Some(1), None), ["e", "a", "b"]);
    assert_eq!(list_names(Some(1), Some(400)), ["a", "e"]);
    assert_eq!(list_names(Some(0), None), ["old"]);
}

#[test]
fn both_ends_of_a_string_scan_meet_once() {
    let mut chain = TestChain::new();
    for name in ["", "a", "a\0", "a\x01", "a\x02", "é", "éé"] {
        store_team(&mut chain, name, Some((0, 0)));
    }
    assert_eq!(
        chain
            .call_view(alternate_teams::call("".into(), "éé".into()))
            .unwrap(),
        ["é", "a", "a\x02", "a\0", "a\x01"]
    );
}

#[test]
fn view_has_no_effects_and_no_sender() {
    let (mut chain, callee) = (TestChain::new(), Name::new("callee"));
    chain.deploy_module("callee", "sdk-tests.wasm");
    let operations = [
        "write a row",
        "remove a row",
        "ask for the sender",
        "draw",
        "call an action",
    ];
    for (kind, operation) in (0..).zip(operations) {
        let receipt = chain.send_call("alice", attempt_effect::call(kind, callee));
        assert!(receipt.logs[0].ends_with(&format!("a view cannot {operation}")));
        assert_eq!(receipt.error_code.unwrap(), "unreachable");
    }
    chain.call_view(attempt_effect::call(5, callee)).unwrap();
}

#[test]
fn contract_and_abi_hash_a_key_alike() {
    let mut chain = TestChain::new();
    for (count, text) in (1..).zip(["", "a", "a\0\x01", "é"]) {
        let key = (Name::new("ann"), text.into(), [0, 1], text.repeat(2));
        chain.set_row(&NICKNAMES, &key, &count);
        let receipt = chain.send_call("alice", increment_count::call(key.clone()));
        assert_eq!(receipt.unwrap(), count + 1);
        assert_eq!(chain.get_row(&NICKNAMES, &key), Some(count + 1));
    }
}
