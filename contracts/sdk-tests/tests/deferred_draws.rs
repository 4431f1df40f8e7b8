//! Deferred draws on the `TestChain`.

use std::panic::{AssertUnwindSafe, catch_unwind};

use meterchain_sdk::testing::TestChain;
use meterchain_sdk::{Name, SdkError};
use sdk_tests::{place_bet, settle_bet};

type Settlement = (Name, u32, u32);

#[test]
fn tickets_are_settled_in_order_for_their_senders_with_scripted_draws() {
    let mut chain = TestChain::new();
    for (sender, number) in [("ann", 1), ("bob", 2)] {
        chain
            .send_call(sender, place_bet::call(number, 100_000))
            .unwrap();
    }
    for (sender, number, roll) in [("ann", 1, 70), ("bob", 2, 80)] {
        let receipt = chain
            .script_draws([u64::from(roll)])
            .settle_ticket::<Settlement>();
        assert_eq!(receipt.unwrap(), (Name::new(sender), number, roll));
    }
}

#[test]
fn draws_that_are_not_scripted_depend_on_the_ticket_and_the_seed() {
    let list_rolls = |seed| {
        let mut chain = TestChain::new();
        chain.set_seed(seed);
        [(); 2].map(|()| {
            chain.send_call("ann", place_bet::call(1, 100_000)).unwrap();
            chain.settle_ticket::<Settlement>().unwrap().2
        })
    };
    let rolls = list_rolls(1);
    assert_ne!(rolls[0], rolls[1]);
    assert_eq!(list_rolls(1), rolls);
    assert_ne!(list_rolls(2), rolls);
}

#[test]
fn only_the_chain_redeems_a_ticket() {
    let mut chain = TestChain::new();
    chain.send_call("ann", place_bet::call(1, 100_000)).unwrap();
    assert!(
        chain
            .send_call("ann", settle_bet::call(1))
            .has_error(SdkError::NotSettlement)
    );
}

#[test]
fn limits_of_a_ticket_are_those_of_a_real_chain() {
    let mut chain = TestChain::new();
    chain.allow_warnings();
    let receipt = chain.send_call("ann", place_bet::call(1, 16_000_001));
    assert_eq!(receipt.error_code.unwrap(), "draw_limit_exceeded");
    chain.send_call("ann", place_bet::call(1, 100_000)).unwrap();
    let receipt = chain.script_draws([0]).settle_ticket::<Settlement>();
    assert_eq!(receipt.error_code.unwrap(), "forbidden_in_settlement");
    // The failed ticket stays pending.
    chain
        .script_draws([1])
        .settle_ticket::<Settlement>()
        .unwrap();
}

#[test]
fn settlement_can_pass_its_max_fuel_up_to_the_draw_limit() {
    for (draw_limit, expected) in [(16_000_000, None), (1_000, Some("reservation_exceeded"))] {
        let mut chain = TestChain::new();
        chain.allow_warnings();
        chain.set_draw_limit(draw_limit);
        chain.send_call("ann", place_bet::call(1, 1_000)).unwrap();
        let receipt = chain.script_draws([1]).settle_ticket::<Settlement>();
        assert_eq!(receipt.error_code.as_deref(), expected);
    }
}

#[test]
fn paused_contract_keeps_its_ticket_and_an_upgrade_keeps_the_pause() {
    let mut chain = TestChain::new();
    chain.allow_warnings();
    chain.send_call("ann", place_bet::call(1, 100_000)).unwrap();
    chain.set_paused("sdk-tests", true);
    chain.deploy_module("sdk-tests", "sdk-tests.wasm");
    assert!(catch_unwind(AssertUnwindSafe(|| chain.settle_ticket::<Settlement>())).is_err());
    chain.set_paused("sdk-tests", false);
    chain
        .script_draws([1])
        .settle_ticket::<Settlement>()
        .unwrap();
}

#[test]
#[should_panic = "action `settle_bet`: the settlement failed with forbidden_in_settlement"]
fn failed_settlement_fails_its_test() {
    let mut chain = TestChain::new();
    chain.send_call("ann", place_bet::call(1, 100_000)).unwrap();
    let _ = chain.script_draws([0]).settle_ticket::<Settlement>();
}

#[test]
#[should_panic = "fuel, but max_fuel is 1000"]
fn settlement_beyond_its_max_fuel_fails_its_test() {
    let mut chain = TestChain::new();
    chain.send_call("ann", place_bet::call(1, 1_000)).unwrap();
    let _ = chain.settle_ticket::<Settlement>();
}

#[test]
fn documented_bet_wins_only_on_its_number() {
    let source = include_str!("../src/roulette.rs");
    let example = &source[source.find("#[action]").unwrap()..];
    assert!(include_str!("../../../docs/guide/contracts.md").contains(example));

    let mut chain = TestChain::new();
    for (draw, has_won) in [(17, true), (18, false)] {
        let call = sdk_tests::roulette::bet_on_number::call(17);
        chain.send_call("ann", call).unwrap();
        let receipt = chain.script_draws([draw]).settle_ticket::<bool>();
        assert_eq!(receipt.unwrap(), has_won);
    }
}
