//! A test for the project of `contract new`, after `player0` has guessed on a devnet.

use contract::{PLAYERS, guess};
use meterchain_sdk::Name;
use meterchain_sdk::testing::TestChain;

#[test]
fn snapshot_has_the_live_chain() {
    let (mut chain, player) = (TestChain::from_snapshot("live.snapshot"), Name::new("player0"));
    let before = chain.get_row(&PLAYERS, &player).unwrap();
    assert!(chain.get_height() > 3);
    assert!(chain.get_time_us() > before.next_guess_time_us - 1_000_000);
    assert!(chain.get_time_us() < before.next_guess_time_us + 3_600_000_000);

    chain.advance_blocks(2);
    let receipt = chain.send_call("player0", guess::call(3));
    let players = receipt.bill.find_table("my-dice", "players").unwrap();
    assert_eq!((players.call_count, players.get_count("cold_keys")), (2, 1));
    assert!(receipt.bill.to_string().contains("prepaid_fuel"));
    receipt.unwrap();
    assert_eq!(chain.script_draws([2]).settle_ticket::<u32>().unwrap(), 3);
    assert_eq!(chain.get_row(&PLAYERS, &player).unwrap().score, before.score + 6);
}

#[test]
#[should_panic(expected = "cannot read Cargo.toml: the file does not start with")]
fn other_file_is_refused() {
    TestChain::from_snapshot("Cargo.toml");
}
