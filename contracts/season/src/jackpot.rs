//! A jackpot that each spin feeds, and that one spin in a hundred wins. No producer can predict it.

use meterchain_sdk::prelude::*;

use crate::{TOKEN, collect_coins};

pub const SPIN_PRICE: u64 = 5;
pub const ODDS: u32 = 100;
/// Covers a win with its transfer.
const SETTLEMENT_FUEL: u64 = 400_000;

#[table]
pub const POT: Table<(), u64> = Table::new("pot");

#[derive(Event, Debug, PartialEq)]
pub struct SpinSettled {
    #[topic]
    pub player: Name,
    pub prize: u64,
}

#[action]
pub fn spin() {
    collect_coins(get_direct_sender(), SPIN_PRICE);
    settle_spin::call().defer_draw(SETTLEMENT_FUEL);
}

/// The stake enters the pot only here, so a prize depends on no later spin.
#[action]
pub fn settle_spin() -> u64 {
    let is_win = redeem_ticket().next_below(ODDS) == 0;
    let (player, pot) = (get_sender(), POT.get(&()).unwrap_or(0) + SPIN_PRICE);
    let prize = if is_win { pot } else { 0 };
    POT.set(&(), &(pot - prize));
    if is_win {
        token::transfer::call(player, prize).send_to(&TOKEN);
    }
    SpinSettled { player, prize }.emit();
    prize
}
