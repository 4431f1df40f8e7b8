use contract::{Error, GuessWon, PLAYERS, guess, roll_die};
use meterchain_sdk::{Name, SdkError};
use meterchain_sdk::testing::TestChain;

const ALICE: Name = Name::new("alice");

#[test]
fn correct_guess_scores() {
    let mut chain = TestChain::new();
    chain.send_call("alice", guess::call(3)).unwrap();
    // `next_below(6)` returns 2, so the die shows 3.
    let receipt = chain.script_draws([2]).settle_ticket::<u32>();

    assert_eq!(receipt.get_events::<GuessWon>()[0].player, ALICE);
    assert_eq!(receipt.unwrap(), 3);
    assert_eq!(chain.get_row(&PLAYERS, &ALICE).unwrap().score, 6);
}

#[test]
fn player_cannot_roll_without_a_guess() {
    let receipt = TestChain::new().send_call("alice", roll_die::call(3));
    assert!(receipt.has_error(SdkError::NotSettlement));
}

#[test]
fn second_guess_waits_for_the_cooldown() {
    let mut chain = TestChain::new();
    chain.send_call("alice", guess::call(1)).unwrap();

    chain.advance_blocks(1);
    let receipt = chain.send_call("alice", guess::call(1));
    assert!(receipt.has_error(Error::CooldownActive));

    chain.advance_blocks(1);
    chain.send_call("alice", guess::call(1)).unwrap();
}

#[test]
fn overflow_rejects_the_transaction() {
    let mut chain = TestChain::new();
    chain.script_times_us([u64::MAX]);
    let receipt = chain.send_call("alice", guess::call(1));

    assert_eq!(receipt.error_code.unwrap(), "arithmetic_overflow");
    assert_eq!(chain.get_row(&PLAYERS, &ALICE), None);
}
