use std::collections::BTreeMap;

use meterchain_sdk::testing::TestChain;
use meterchain_sdk::{Call, Name, SdkError, Table};
use sdk_tests::*;

const ALICE: Name = Name::new("alice");

#[test]
fn every_kind_of_overflow_is_reported() {
    const OVERFLOW: Result<i64, &str> = Err("arithmetic_overflow");
    let mut chain = TestChain::new();
    for (operation, left, right, expected) in [
        (Operation::Add, i64::MAX - 1, 1, Ok(i64::MAX)),
        (Operation::Add, i64::MAX, 1, OVERFLOW),
        (Operation::Subtract, i64::MIN, 1, OVERFLOW),
        (Operation::Multiply, 1 << 32, 1 << 31, OVERFLOW),
        (Operation::Divide, i64::MIN, -1, OVERFLOW),
        (Operation::Divide, 1, 0, Err("unreachable")),
        (Operation::Negate, i64::MIN, 0, OVERFLOW),
        (Operation::Shift, 1, 64, OVERFLOW),
        (Operation::Power, 2, 63, OVERFLOW),
        (Operation::Sum, i64::MAX, 1, OVERFLOW),
        (Operation::Absolute, i64::MIN, 0, OVERFLOW),
        (Operation::CheckedAdd, i64::MAX, 1, OVERFLOW),
        (Operation::Narrow, 128, 0, OVERFLOW),
        (Operation::WrappingAdd, i64::MAX, 1, Ok(i64::MIN)),
    ] {
        let receipt = chain.send_call("alice", compute::call(operation, left, right));
        let actual = receipt
            .return_value
            .ok_or_else(|| receipt.error_code.as_deref().unwrap());
        assert_eq!(actual, expected, "{operation:?}");
    }
}

#[test]
fn prefix_scan_follows_key_order() {
    let mut chain = TestChain::new();
    let long_text = "é".repeat(1_000);
    for (sender, number, text) in [
        ("alice", 256, Some("c")),
        ("alice", -1, Some("a")),
        ("alice", 2, Some(&long_text)),
        ("alice", 3, Some("removed")),
        ("alice", 3, None),
        ("alice2", 0, Some("other owner")),
    ] {
        chain
            .send_call(sender, write_note::call(number, text.map(String::from)))
            .unwrap();
    }
    assert_eq!(
        chain
            .send_call("bob", list_notes::call(ALICE, None))
            .unwrap(),
        ["a", &long_text, "c"]
    );
    assert_eq!(
        chain
            .send_call("bob", list_notes::call(ALICE, Some(2)))
            .unwrap(),
        ["c"]
    );
}

#[test]
fn mismatched_bytes_give_named_errors() {
    let mut chain = TestChain::new();
    let call = || Call::<u64>::new("allocate").with_argument(&0_u32);
    for call in [call(), call().with_argument(&0_u64)] {
        assert_eq!(
            chain.send_call("alice", call).abort_name.unwrap(),
            "invalid_arguments"
        );
    }
    chain.set_row(&Table::new("notes"), &(ALICE, 0), &1_u8);
    assert!(
        chain
            .send_call("bob", list_notes::call(ALICE, None))
            .has_error(SdkError::InvalidRow)
    );
}

#[test]
fn nested_call_sees_its_caller() {
    let (mut chain, callee) = (TestChain::new(), Name::new("callee"));
    chain.deploy_module("callee", "sdk-tests.wasm");
    let expected = Identities {
        sender: ALICE,
        caller: Some(Name::new("sdk-tests")),
        contract: callee,
    };
    assert_eq!(
        chain
            .send_call("alice", forward_get_identities::call(callee))
            .unwrap(),
        expected
    );
    assert!(
        chain
            .send_call("alice", forward_write_note::call(callee))
            .has_error(SdkError::NestedCallRefused)
    );
    let direct = chain
        .select_contract("callee")
        .send_call("alice", get_identities::call());
    assert_eq!(
        direct.unwrap(),
        Identities {
            caller: None,
            ..expected
        }
    );
}

#[test]
fn allocator_grows_memory_and_reuses_blocks() {
    let mut chain = TestChain::new();
    // Without reuse, 10 rounds would need 5 MiB, and the memory limit is 2 MiB.
    assert_eq!(
        chain
            .send_call("alice", allocate::call(20_000, 10))
            .unwrap(),
        1_999_900_000
    );
    assert_eq!(
        chain
            .send_call("alice", allocate::call(300_000, 1))
            .error_code
            .unwrap(),
        "unreachable"
    );
}

#[test]
fn unfair_draws_give_warnings() {
    let mut chain = TestChain::new();
    chain.allow_warnings();
    let mut get_warnings = |draw, fuel| {
        chain
            .script_draws([draw])
            .send_call("alice", draw_unfairly::call(fuel))
            .warnings
    };
    assert!(get_warnings(1, 100_000).is_empty());
    assert!(get_warnings(0, 100_000)[0].contains("after a draw"));
    assert!(get_warnings(1, 1)[0].contains("reserve more"));
}

#[test]
#[should_panic(expected = "after a draw")]
fn failure_after_a_draw_fails_the_test() {
    drop(
        TestChain::new()
            .script_draws([0])
            .send_call("alice", draw_unfairly::call(100_000)),
    );
}

#[test]
fn shuffle_is_uniform() {
    let (mut chain, mut counts) = (TestChain::new(), BTreeMap::new());
    for _ in 0..1_200 {
        *counts
            .entry(
                chain
                    .send_call("alice", shuffle_cards::call([1, 2, 3]))
                    .unwrap(),
            )
            .or_insert(0) += 1;
    }
    assert!(
        counts.len() == 6 && counts.values().all(|count| (150..=250).contains(count)),
        "{counts:?}"
    );
}

#[test]
fn upgrade_to_assemblyscript_keeps_rows_and_checks_arithmetic() {
    let mut chain = TestChain::new();
    chain.set_row(&TOTALS, &ALICE, &10);
    chain.deploy_module("sdk-tests", "../counter/counter.wasm");
    let add = |amount: u64| Call::<u64>::new("add").with_argument(&amount);
    assert_eq!(
        chain
            .script_random_bytes([7])
            .send_call("alice", Call::<u64>::new("add_random"))
            .unwrap(),
        17
    );
    assert_eq!(
        chain.send_call("alice", add(0)).abort_name.unwrap(),
        "zero_amount"
    );
    assert_eq!(
        chain
            .send_call("alice", add(u64::MAX - 16))
            .error_code
            .unwrap(),
        "arithmetic_overflow"
    );
    assert_eq!(
        chain.send_call("alice", add(u64::MAX - 17)).unwrap(),
        u64::MAX
    );
}

#[test]
fn reveal_ticket_gives_one_prize_per_payment() {
    let mut chain = TestChain::new();
    chain.send_call("alice", buy_ticket::call()).unwrap();
    let ticket = chain.get_row(&TICKETS, &ALICE);
    for block_count in [1, 8] {
        chain.advance_blocks(block_count);
        let receipt = chain.send_call("alice", buy_ticket::call());
        assert!(receipt.has_error(Error::TicketOutstanding));
    }
    assert_eq!(chain.get_row(&TICKETS, &ALICE), ticket);
    chain.send_call("alice", reveal_prize::call()).unwrap();
    let receipt = chain.send_call("alice", reveal_prize::call());
    assert!(receipt.has_error(Error::NoTicket));
    chain.send_call("alice", buy_ticket::call()).unwrap();
}

#[test]
#[should_panic(expected = "stack")]
fn stack_overflow_is_explained() {
    TestChain::new()
        .send_call("alice", fill_stack::call())
        .unwrap();
}

#[test]
fn error_and_event_of_another_project_are_not_this_ones() {
    let other_path = concat!(env!("CARGO_TARGET_TMPDIR"), "/bank.wasm");
    std::fs::copy("sdk-tests.wasm", other_path).unwrap();
    let mut chain = TestChain::new();
    chain.deploy_module("copy", "sdk-tests.wasm");
    chain.deploy_module("bank", other_path);
    for (contract, is_own) in [("sdk-tests", true), ("copy", true), ("bank", false)] {
        chain.select_contract(contract);
        let receipt = chain.send_call("alice", reveal_prize::call());
        assert_eq!(receipt.abort_contract, Some(Name::new(contract)));
        assert_eq!(receipt.has_error(Error::NoTicket), is_own);
        let receipt = chain.send_call("alice", settle_bet::call(1));
        assert!(receipt.has_error(SdkError::NotSettlement));
        let receipt = chain.send_call("alice", emit_ping::call());
        assert_eq!(receipt.get_events::<Ping>().len(), usize::from(is_own));
    }
}
