//! A season on a test chain. Build `token` first: `cd ../token && meterchain contract build`.

use contract::Error;
use contract::auctions::*;
use contract::jackpot::*;
use contract::matches::*;
use contract::standings::*;
use meterchain_sdk::SdkError;
use meterchain_sdk::prelude::*;
use meterchain_sdk::testing::{Outcome, TestChain};

const SEASON_BLOCKS: u64 = 2_000;
const TURN_BLOCKS: u64 = 20;
const INITIAL_BALANCE: u64 = 1_000;
const TREASURY: u64 = 100;

fn get_balance(chain: &mut TestChain, name: &str) -> u64 {
    let balance = chain
        .select_contract("token")
        .get_row(&token::BALANCES, &Name::new(name));
    chain.select_contract("season");
    balance.unwrap_or(0)
}

fn set_balance(chain: &mut TestChain, name: &str, balance: u64) {
    chain.create_account(name);
    chain
        .select_contract("token")
        .set_row(&token::BALANCES, &Name::new(name), &balance);
    chain.select_contract("season");
}

/// Sends `call` in one transaction with an approval of `amount`.
fn pay_for<R: Data>(
    chain: &mut TestChain,
    player: &str,
    amount: u64,
    call: Call<R>,
) -> meterchain_sdk::testing::Receipt<((), R)> {
    let approval = token::approve::call(Name::new("season"), amount);
    chain.send_calls(player, (("token", approval), ("season", call)))
}

fn add_player(chain: &mut TestChain, name: &str) {
    set_balance(chain, name, INITIAL_BALANCE + ENTRY_FEE);
    pay_for(chain, name, ENTRY_FEE, join_season::call()).unwrap();
}

/// Returns a chain on which `ann` and `bob` have joined the season.
fn start_chain() -> TestChain {
    let mut chain = start_unfunded_chain();
    set_balance(&mut chain, "studio", TREASURY);
    pay_for(&mut chain, "studio", TREASURY, add_prizes::call(TREASURY)).unwrap();
    chain
}

fn start_unfunded_chain() -> TestChain {
    let mut chain = TestChain::new();
    chain.deploy_module("token", "../token/token.wasm");
    let start = set_season::call(SEASON_BLOCKS as u32 / 2, TURN_BLOCKS as u32 / 2);
    assert!(
        chain
            .send_call("ann", start.clone())
            .has_error(Error::NotOwner)
    );
    chain.send_call("season", start).unwrap();
    add_player(&mut chain, "ann");
    add_player(&mut chain, "bob");
    chain
}

fn start_match(chain: &mut TestChain) {
    chain.send_call("ann", open_match::call(7)).unwrap();
    chain.send_call("bob", join_match::call(7)).unwrap();
}

fn create_result(winner: &str, loser: &str, is_timeout: bool) -> [MatchEnded; 1] {
    [MatchEnded {
        winner: Name::new(winner),
        loser: Name::new(loser),
        match_id: 7,
        is_timeout,
    }]
}

#[test]
fn each_move_replaces_the_timeout_and_the_idle_player_loses() {
    let mut chain = start_chain();
    start_match(&mut chain);
    assert!(chain.advance_blocks(TURN_BLOCKS - 1).is_empty());
    chain.send_call("ann", take_stones::call(7, 2)).unwrap();
    assert!(chain.advance_blocks(TURN_BLOCKS).is_empty());
    assert!(
        chain
            .send_call("bob", take_stones::call(7, 1))
            .has_error(Error::TooLate)
    );
    let [timeout] = &chain.advance_blocks(100)[..] else {
        panic!("expected one timeout");
    };
    assert_eq!((timeout.key, timeout.height), (7, 2 * TURN_BLOCKS + 1));
    assert_eq!(
        timeout.receipt.get_events::<MatchEnded>(),
        create_result("ann", "bob", true)
    );
    assert_eq!(
        chain.get_row(&POINTS, &Name::new("ann")),
        Some(1 + WIN_POINTS)
    );
    assert_eq!(chain.get_row(&MATCHES, &7), None);
}

#[test]
fn last_stone_wins_and_cancels_the_timeout() {
    let mut chain = start_chain();
    start_match(&mut chain);
    chain.send_call("ann", take_stones::call(7, 3)).unwrap();
    chain.send_call("bob", take_stones::call(7, 3)).unwrap();
    assert!(chain.get_due_slot(end_turn::call(7), 7).is_some());
    let receipt = chain.send_call("ann", take_stones::call(7, 3));
    assert_eq!(
        receipt.get_events::<MatchEnded>(),
        create_result("ann", "bob", false)
    );
    assert_eq!(chain.get_due_slot(end_turn::call(7), 7), None);
    assert!(chain.advance_blocks(100).is_empty());
}

#[test]
fn not_even_the_owner_can_run_a_scheduled_action() {
    let mut chain = start_chain();
    start_match(&mut chain);
    for sender in ["bob", "season"] {
        for call in [
            end_turn::call(7),
            pay_batch::call(0),
            close_season::call(0),
            settle_auction::call(0),
        ] {
            assert!(
                chain
                    .send_call(sender, call)
                    .has_error(SdkError::NotScheduled)
            );
        }
    }
}

#[test]
fn approval_and_purchase_take_effect_together_or_not_at_all() {
    let mut chain = start_chain();
    let receipt = pay_for(&mut chain, "ann", ITEM_PRICE - 1, buy_item::call());
    assert_eq!(
        (receipt.outcome, receipt.failed_call_index),
        (Outcome::Failed, Some(1))
    );
    let key = (Name::new("ann"), Name::new("season"));
    assert_eq!(
        chain
            .select_contract("token")
            .get_row(&token::APPROVALS, &key),
        Some(0)
    );
    let ((), item_id) = pay_for(&mut chain, "ann", ITEM_PRICE, buy_item::call()).unwrap();
    assert_eq!(get_balance(&mut chain, "ann"), INITIAL_BALANCE - ITEM_PRICE);
    assert_eq!(
        chain.get_row(&ITEMS, &(Name::new("ann"), item_id)),
        Some(())
    );
}

#[test]
fn auction_settles_itself_after_an_extension_and_a_pause_of_the_token() {
    let mut chain = start_chain();
    add_player(&mut chain, "eve");
    let ((), item_id) = pay_for(&mut chain, "ann", ITEM_PRICE, buy_item::call()).unwrap();
    chain
        .send_call("ann", open_auction::call(item_id, 5))
        .unwrap();
    pay_for(&mut chain, "eve", 20, place_bid::call(item_id, 20)).unwrap();
    chain.advance_blocks(9);
    pay_for(&mut chain, "bob", 30, place_bid::call(item_id, 30)).unwrap();
    assert!(chain.advance_blocks(2 * u64::from(EXTENSION_S)).is_empty());

    // The failing settlement does not hold up the timeout of a match.
    start_match(&mut chain);
    chain.set_paused("token", true);
    chain.allow_warnings();
    let attempts = chain.advance_blocks(TURN_BLOCKS + 1);
    let results = attempts.iter().map(|attempt| {
        (
            attempt.action.as_str(),
            attempt.receipt.error_code.as_deref(),
        )
    });
    let failure = ("settle_auction", Some("contract_paused"));
    assert!(results.eq([failure, failure, failure, failure, ("end_turn", None)]));

    chain.set_paused("token", false);
    let [settlement] = &chain.advance_blocks(100)[..] else {
        panic!("expected one settlement");
    };
    assert_eq!(
        settlement.receipt.get_events::<AuctionSettled>()[0].amount,
        30
    );
    assert_eq!(
        chain.get_row(&ITEMS, &(Name::new("bob"), item_id)),
        Some(())
    );
    let balances = ["ann", "bob", "eve"].map(|name| get_balance(&mut chain, name));
    assert_eq!(
        balances,
        [INITIAL_BALANCE + 20, INITIAL_BALANCE - 30, INITIAL_BALANCE]
    );
}

#[test]
fn only_the_seller_ends_an_auction_early() {
    let mut chain = start_chain();
    let ((), item_id) = pay_for(&mut chain, "ann", ITEM_PRICE, buy_item::call()).unwrap();
    (chain.send_call("ann", open_auction::call(item_id, 3_600))).unwrap();
    let receipt = chain.send_call("bob", end_auction::call(item_id));
    assert!(receipt.has_error(Error::NotOwner));
    chain.send_call("ann", end_auction::call(item_id)).unwrap();
    assert_eq!(
        chain.advance_blocks(2 * u64::from(EXTENSION_S) + 1).len(),
        1
    );
    assert_eq!(
        chain.get_row(&ITEMS, &(Name::new("ann"), item_id)),
        Some(())
    );
}

#[test]
fn winning_spin_gets_the_stakes_up_to_its_own() {
    let mut chain = start_chain();
    for player in ["ann", "bob", "ann"] {
        pay_for(&mut chain, player, SPIN_PRICE, spin::call()).unwrap();
    }
    let receipt = chain.send_call("ann", settle_spin::call());
    assert!(receipt.has_error(SdkError::NotSettlement));
    let prizes = [1, 0, 1].map(|draw| chain.script_draws([draw]).settle_ticket::<u64>().unwrap());
    assert_eq!(prizes, [0, 2 * SPIN_PRICE, 0]);
    assert_eq!(get_balance(&mut chain, "bob"), INITIAL_BALANCE + SPIN_PRICE);
    assert_eq!(chain.get_row(&POT, &()), Some(SPIN_PRICE));
}

#[test]
fn payout_spends_no_bid_and_no_stake() {
    let mut chain = start_unfunded_chain();
    let ((), item_id) = pay_for(&mut chain, "ann", ITEM_PRICE, buy_item::call()).unwrap();
    (chain.send_call("ann", open_auction::call(item_id, SEASON_BLOCKS as u32))).unwrap();
    pay_for(&mut chain, "bob", 30, place_bid::call(item_id, 30)).unwrap();
    pay_for(&mut chain, "bob", SPIN_PRICE, spin::call()).unwrap();
    chain.script_draws([1]).settle_ticket::<u64>().unwrap();
    for _ in 0..10 {
        start_match(&mut chain);
        for player in ["ann", "bob", "ann"] {
            chain.send_call(player, take_stones::call(7, 3)).unwrap();
        }
    }
    chain.advance_blocks(SEASON_BLOCKS + 2);
    assert_eq!(get_balance(&mut chain, "season"), 30 + SPIN_PRICE);
    chain.advance_blocks(SEASON_BLOCKS);
    assert_eq!(get_balance(&mut chain, "ann"), INITIAL_BALANCE + 1 + 30);
}

#[test]
fn running_match_goes_on_after_the_season() {
    let mut chain = start_chain();
    start_match(&mut chain);
    chain.send_call("season", set_season::call(0, 10)).unwrap();
    chain.send_call("ann", take_stones::call(7, 3)).unwrap();
    let receipt = chain.send_call("ann", open_match::call(8));
    assert!(receipt.has_error(Error::SeasonNotOpen));
}

#[test]
fn payout_waits_while_the_contract_is_paused() {
    let mut chain = start_chain();
    chain.set_paused("season", true);
    assert!(chain.advance_blocks(SEASON_BLOCKS + 50).is_empty());
    chain.set_paused("season", false);
    assert_eq!(chain.advance_blocks(2).len(), 2);
    assert_eq!(get_balance(&mut chain, "bob"), INITIAL_BALANCE + 1);
}

#[test]
#[should_panic(
    expected = "the scheduled call of `pay_batch` under key 0 failed with insufficient_balance"
)]
fn failed_scheduled_call_fails_the_test() {
    let mut chain = start_chain();
    set_balance(&mut chain, "season", 1);
    chain.advance_blocks(SEASON_BLOCKS + 2);
}

#[test]
fn season_pays_10000_players_once() {
    let mut chain = start_chain();
    start_match(&mut chain);
    let names = Vec::from_iter((2..10_000).map(|index| format!("player{index}")));
    names.iter().for_each(|name| add_player(&mut chain, name));
    let attempts = chain.advance_blocks(10 * SEASON_BLOCKS);
    let batches = attempts
        .iter()
        .flat_map(|attempt| attempt.receipt.get_events::<BatchPaid>());
    let amounts = Vec::from_iter(batches.map(|batch| batch.amount));
    assert_eq!(
        (amounts.len(), amounts.iter().sum()),
        (100, 10_000 + WIN_POINTS)
    );
    assert!(attempts.last().unwrap().height < SEASON_BLOCKS + 30);
    assert_eq!(
        get_balance(&mut chain, "bob"),
        INITIAL_BALANCE + 1 + WIN_POINTS
    );
    assert!(
        names
            .iter()
            .all(|name| get_balance(&mut chain, name) == INITIAL_BALANCE + 1)
    );
    assert_eq!(get_balance(&mut chain, "season"), TREASURY - WIN_POINTS);
}
