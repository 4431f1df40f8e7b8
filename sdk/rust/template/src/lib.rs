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

/// Commits the sender to `number`. About a block later, the chain runs `roll_die`.
#[action]
pub fn guess(number: u32) -> Result<(), Error> {
    let sender = get_direct_sender();
    let mut player = PLAYERS.get(&sender).unwrap_or_default();

    // Everything that can fail, and any stake, belongs here. Nobody knows the roll yet.
    if !(1..=6).contains(&number) {
        return Err(Error::NumberOutOfRange);
    }
    let time_us = get_time_us();
    if time_us < player.next_guess_time_us {
        return Err(Error::CooldownActive);
    }
    player.next_guess_time_us = time_us + COOLDOWN_US;
    PLAYERS.set(&sender, &player);

    // This transaction pays for the fuel that `roll_die` can use.
    roll_die::call(number).defer_draw(300_000);
    Ok(())
}

/// Rolls a die and returns it. The player who guessed scores 6 points if it shows `number`.
#[action]
pub fn roll_die(number: u32) -> u32 {
    // This aborts unless the chain settles a ticket from `guess`, which it does exactly once.
    let roll = 1 + redeem_ticket().next_below(6);
    if roll == number {
        let player = get_sender();
        let score = PLAYERS.update(&player, |row| {
            row.score += 6;
            row.score
        });
        GuessWon { player, score }.emit();
    }
    roll
}
