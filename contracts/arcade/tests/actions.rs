//! Run with `meterchain contract test --module arcade.wasm`.
//!
//! `send_call` panics if an action fails after a draw or exceeds its reservation, so every test
//! checks those too.

use arcade::*;
use meterchain_sdk::testing::{Outcome, TestChain};
use meterchain_sdk::{Name, RevealTicket, SdkError};

/// Names of the maximum length give the most expensive rows and events.
const SENDER: &str = "sender-with-the-maximum-length-0";
const ALICE: Name = Name::new(SENDER);
const BOB: Name = Name::new("target-with-the-maximum-length-0");

fn create_chain(alice_balance: u64, bob_balance: u64) -> TestChain {
    let mut chain = TestChain::new();
    chain.set_row(&BALANCES, &ALICE, &alice_balance);
    chain.set_row(&BALANCES, &BOB, &bob_balance);
    chain
}

fn get_balances(chain: &mut TestChain) -> [u64; 2] {
    [ALICE, BOB].map(|name| chain.get_row(&BALANCES, &name).unwrap())
}

#[test]
fn transfer_conserves_coins() {
    let mut chain = create_chain(10, 0);
    chain.set_max_cpu_us(5_000);
    chain.send_call(SENDER, transfer::call(BOB, 4)).unwrap();
    chain.send_call(SENDER, transfer::call(ALICE, 6)).unwrap();
    let receipt = chain.send_call(SENDER, transfer::call(BOB, 7));
    assert!(receipt.has_error(Error::InsufficientBalance));
    assert_eq!(get_balances(&mut chain), [6, 4]);
}

#[test]
fn counterparty_without_a_row_needs_an_account() {
    let (mut chain, carol) = (create_chain(10, 0), Name::new("carol"));
    let receipt = chain.send_call(SENDER, transfer::call(carol, 4));
    assert!(receipt.has_error(Error::UnknownPlayer));
    let receipt = chain.send_call(SENDER, battle::call(carol, 1));
    assert!(receipt.has_error(Error::UnknownPlayer));
    assert_eq!(get_balances(&mut chain), [10, 0]);

    chain.create_account("carol");
    chain.send_call(SENDER, transfer::call(carol, 4)).unwrap();
    chain.send_call(SENDER, battle::call(carol, 1)).unwrap();
    assert_eq!(chain.get_row(&BALANCES, &carol), Some(4));
}

#[test]
fn battle_against_the_sender_records_both_results() {
    let mut chain = TestChain::new();
    chain.send_call(SENDER, battle::call(ALICE, 1)).unwrap();
    let player = chain.get_row(&PLAYERS, &ALICE).unwrap();
    assert_eq!((player.win_count, player.loss_count), (1, 1));
}

#[test]
fn overflowing_transfer_is_rejected_and_writes_nothing() {
    let mut chain = create_chain(10, u64::MAX - 1);
    chain.send_call(SENDER, transfer::call(BOB, 1)).unwrap();
    let receipt = chain.send_call(SENDER, transfer::call(BOB, 1));
    assert_eq!(receipt.outcome, Outcome::Rejected);
    assert_eq!(receipt.error_code.unwrap(), "arithmetic_overflow");
    assert_eq!(get_balances(&mut chain), [9, u64::MAX]);
}

#[test]
fn roll_stores_all_three_inputs() {
    let mut chain = TestChain::new();
    chain.set_max_cpu_us(5_000);
    chain
        .script_times_us([123])
        .script_draws([99])
        .script_cpu_readings_us([45]);
    let receipt = chain.send_call(SENDER, roll::call());
    assert_eq!(receipt.get_events::<Jackpot>(), [Jackpot { player: ALICE }]);
    assert_eq!(receipt.unwrap(), 100);
    let expected = Player {
        score: 100,
        last_played_us: 123,
        last_cpu_us: 45,
        ..Player::default()
    };
    assert_eq!(chain.get_row(&PLAYERS, &ALICE), Some(expected));
}

#[test]
fn no_cpu_limit_fails_a_roll_after_its_draw() {
    let mut chain = TestChain::new();
    let mut outcomes = Vec::new();
    for max_cpu_us in 1..=5_000 {
        chain.set_max_cpu_us(max_cpu_us);
        outcomes.push(
            chain
                .script_draws([99])
                .send_call(SENDER, roll::call())
                .outcome,
        );
    }
    outcomes.dedup();
    assert_eq!(outcomes, [Outcome::Failed, Outcome::Executed]);
}

#[test]
fn raid_defeats_the_boss_at_its_health() {
    let mut chain = TestChain::new();
    chain.set_row(
        &BOSSES,
        &2,
        &Boss {
            damage: BOSS_HEALTH - 10,
            defeat_count: 0,
        },
    );
    assert_eq!(
        chain
            .script_draws([8])
            .send_call("carol", raid::call(2))
            .events,
        []
    );
    let receipt = chain.script_draws([0]).send_call(SENDER, raid::call(2));
    assert_eq!(
        receipt.get_events::<BossDefeated>(),
        [BossDefeated {
            boss: 2,
            player: ALICE
        }]
    );
    assert_eq!(
        chain.get_row(&BOSSES, &2),
        Some(Boss {
            damage: 0,
            defeat_count: 1
        })
    );
}

#[test]
fn only_ranked_raids_count_for_the_leaderboard() {
    let mut chain = TestChain::new();
    chain.script_draws([8]).send_call(SENDER, raid::call(2));
    for draw in [2, 999] {
        (chain.script_draws([draw])).send_call(SENDER, ranked_raid::call(2));
    }
    assert_eq!(chain.get_row(&RANKED_DAMAGE, &ALICE), Some(1_003));
    let ranks = [3, 1_003].map(|total| chain.get_row(&LEADERBOARD, &(total, ALICE)));
    assert_eq!(ranks, [None, Some(())]);
    assert_eq!(chain.get_row(&BOSSES, &2).unwrap().damage, 1_012);
}

#[test]
fn battle_is_even_and_updates_both_players() {
    let mut chain = TestChain::new();
    chain.create_account(BOB.as_str());
    let has_won = |index: &u32| {
        chain
            .send_call(SENDER, battle::call(BOB, index % 50))
            .unwrap()
            .has_won
    };
    let win_count = (0..1_000).filter(has_won).count() as u64;
    assert!((430..=570).contains(&win_count), "{win_count} wins");
    let [alice, bob] = [ALICE, BOB].map(|name| chain.get_row(&PLAYERS, &name).unwrap());
    assert_eq!([alice.win_count, bob.loss_count], [win_count; 2]);
    assert_eq!([alice.loss_count, bob.win_count], [1_000 - win_count; 2]);
}

#[test]
fn longest_battle_fits_the_cpu_limit_and_needs_a_higher_draw_limit() {
    let mut chain = TestChain::new();
    chain.create_account(BOB.as_str());
    let receipt = chain.send_call(SENDER, battle::call(BOB, MAX_ROUND_COUNT));
    assert_eq!(receipt.error_code.as_deref(), Some("draw_limit_exceeded"));
    chain.set_draw_limit(320_300_000);
    // No draw limit allows a reservation above 256 million fuel.
    let longest_round_count = 15_981;
    let receipt = chain.send_call(SENDER, battle::call(BOB, longest_round_count + 1));
    assert_eq!(receipt.error_code.as_deref(), Some("draw_limit_exceeded"));
    chain
        .script_times_us([100, 130])
        .script_cpu_readings_us([5, 25]);
    let result = chain
        .send_call(SENDER, battle::call(BOB, longest_round_count))
        .unwrap();
    assert_eq!((result.duration_us, result.cpu_us), (30, 20));
    let receipt = chain.send_call(SENDER, battle::call(BOB, MAX_ROUND_COUNT + 1));
    assert!(receipt.has_error(Error::TooManyRounds));
}

#[test]
fn packs_mint_consecutive_rows() {
    let mut chain = TestChain::new();
    let mut items = chain.send_call(SENDER, open_pack::call(5)).unwrap();
    items.extend(
        chain
            .send_call(SENDER, open_pack::call(MAX_PACK_SIZE))
            .unwrap(),
    );
    let stored: Vec<Item> = (0..)
        .map_while(|serial_number| chain.get_row(&ITEMS, &(ALICE, serial_number)))
        .collect();
    assert_eq!((stored.len(), stored), (55, items));
    let receipt = chain.send_call(SENDER, open_pack::call(MAX_PACK_SIZE + 1));
    assert!(receipt.has_error(Error::PackTooLarge));
}

#[test]
fn chest_does_not_depend_on_when_it_is_opened() {
    let open_after = |seed: u64, block_count: u64| {
        let mut chain = create_chain(CHEST_PRICE, 0);
        chain.set_seed(seed);
        assert_eq!(chain.send_call(SENDER, buy_chest::call()).unwrap(), 9);
        assert_eq!(get_balances(&mut chain), [0, 0]);
        chain.advance_blocks(block_count);
        chain.send_call(SENDER, open_chest::call())
    };
    let last_delay = RevealTicket::DELAY_BLOCKS + RevealTicket::LIFETIME_BLOCKS;
    assert!(open_after(1, 7).has_error(SdkError::RevealTooEarly));
    assert_eq!(
        open_after(1, 8).unwrap(),
        open_after(1, last_delay).unwrap()
    );
    assert_ne!(open_after(1, 8).unwrap(), open_after(2, 8).unwrap());
    assert!(open_after(1, last_delay + 1).has_error(SdkError::RevealExpired));
}

#[test]
fn chest_is_bought_and_opened_once() {
    let mut chain = create_chain(2 * CHEST_PRICE, 0);
    chain.send_call(SENDER, buy_chest::call()).unwrap();
    chain.advance_blocks(8);
    assert!(
        chain
            .send_call(SENDER, buy_chest::call())
            .has_error(Error::ChestAlreadyBought)
    );
    let item = chain.send_call(SENDER, open_chest::call()).unwrap();
    assert_eq!(chain.get_row(&ITEMS, &(ALICE, 0)), Some(item));
    assert!(
        chain
            .send_call(SENDER, open_chest::call())
            .has_error(Error::NoChest)
    );
}

#[test]
fn new_player_claims_the_price_of_one_chest() {
    let mut chain = TestChain::new();
    chain.send_call("guest", claim_coins::call()).unwrap();
    chain.send_call("guest", buy_chest::call()).unwrap();
    let receipt = chain.send_call("guest", claim_coins::call());
    assert!(receipt.has_error(Error::CoinsAlreadyClaimed));
}
