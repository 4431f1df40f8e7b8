//! A season of matches, auctions and a jackpot, priced in `token`. Every deadline is a scheduled call
//! and every spin a deferred draw, so the game needs no process beside the nodes.

#![no_std]

pub mod auctions;
pub mod jackpot;
pub mod matches;
pub mod standings;

use meterchain_sdk::prelude::*;

const TOKEN: Name = Name::new("token");
const US_PER_SECOND: u64 = 1_000_000;

#[derive(ContractError, Debug)]
pub enum Error {
    NotOwner = 1,
    SeasonNotOpen = 2,
    AlreadyJoined = 3,
    NotJoined = 4,
    MatchExists = 5,
    UnknownMatch = 6,
    NotYourTurn = 7,
    InvalidMove = 8,
    TooLate = 9,
    UnknownAuction = 10,
    BidTooLow = 11,
    OwnCoins = 12,
}

/// Returns the time `duration_s` seconds from now.
fn compute_deadline_us(duration_s: u32) -> u64 {
    get_time_us() + u64::from(duration_s) * US_PER_SECOND
}

/// Takes `amount` from what `player` has approved for this contract.
fn collect_coins(player: Name, amount: u64) {
    token::transfer_from::call(player, get_contract(), amount).invoke(&TOKEN);
}
