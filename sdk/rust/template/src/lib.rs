//! A dice game: guess the roll, at most once a second.

#![no_std]

use meterchain_sdk::prelude::*;

const COOLDOWN_US: u64 = 1_000_000;

#[table]
pub const PLAYERS: Table<Name, Player> = Table::new("players");

#[derive(Data, Default, Debug, PartialEq)]
pub struct Player {
    pub score: u64,
    pub next_guess_time_us: u64,
}

#[derive(Event, Debug, PartialEq)]
pub struct GuessWon {
    pub player: Name,
    pub score: u64,
}

#[derive(ContractError, Debug)]
pub enum Error {
    NumberOutOfRange = 1,
    CooldownActive = 2,
}

/// Rolls a die and returns it. The sender scores 6 points if it shows `number`.
#[action]
pub fn guess(number: u32) -> Result<u32, Error> {
    let sender = get_direct_sender();
    let mut player = PLAYERS.get(&sender).unwrap_or_default();

    // Everything that can fail comes before the draw. A later failure would cancel a loss.
    if !(1..=6).contains(&number) {
        return Err(Error::NumberOutOfRange);
    }
    let time_us = get_time_us();
    if time_us < player.next_guess_time_us {
        return Err(Error::CooldownActive);
    }
    player.next_guess_time_us = time_us + COOLDOWN_US;
    let winning_score = player.score + 6;

    // The reservation covers the rest of the action, so it cannot run out of CPU after the draw.
    let roll = 1 + reserve_fuel(200_000).next_below(6);
    if roll == number {
        player.score = winning_score;
        GuessWon {
            player: sender,
            score: player.score,
        }
        .emit();
    }
    PLAYERS.set(&sender, &player);
    Ok(roll)
}
