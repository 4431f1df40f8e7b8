//! Two players take turns removing 1 to 3 stones. Whoever takes the last one wins, and whoever lets
//! the turn time out loses.

use meterchain_sdk::prelude::*;

use crate::standings::{SEASON, award_points, get_open_season, get_player};
use crate::{Error, compute_deadline_us};

pub const STONE_COUNT: u8 = 9;
pub const WIN_POINTS: u64 = 3;

#[derive(Data, Clone, Debug, PartialEq)]
pub struct Match {
    /// `None` until an opponent has joined.
    pub mover: Option<Name>,
    pub other_player: Name,
    pub stone_count: u8,
    pub deadline_us: u64,
}

/// The opener chooses the id. A counter would make all matches wait for one row.
#[table]
pub const MATCHES: Table<u64, Match> = Table::new("matches");

#[derive(Event, Debug, PartialEq)]
pub struct MatchEnded {
    #[topic]
    pub winner: Name,
    #[topic]
    pub loser: Name,
    pub match_id: u64,
    pub is_timeout: bool,
}

/// Waits one turn for an opponent.
#[action]
pub fn open_match(match_id: u64) -> Result<(), Error> {
    let player = get_player()?;
    if MATCHES.get(&match_id).is_some() {
        return Err(Error::MatchExists);
    }
    start_turn(match_id, None, player, STONE_COUNT)
}

/// The opener moves first.
#[action]
pub fn join_match(match_id: u64) -> Result<(), Error> {
    let (player, state) = (get_player()?, get_running_match(match_id)?);
    if state.mover.is_some() || state.other_player == player {
        return Err(Error::MatchExists);
    }
    start_turn(match_id, Some(state.other_player), player, STONE_COUNT)
}

#[action]
pub fn take_stones(match_id: u64, count: u8) -> Result<(), Error> {
    let (player, state) = (get_direct_sender(), get_running_match(match_id)?);
    if state.mover != Some(player) {
        return Err(Error::NotYourTurn);
    }
    if !(1..=state.stone_count.min(3)).contains(&count) {
        return Err(Error::InvalidMove);
    }
    if count < state.stone_count {
        let stone_count = state.stone_count - count;
        return start_turn(match_id, Some(state.other_player), player, stone_count);
    }
    end_turn::call(match_id).cancel_scheduled(match_id);
    MATCHES.remove(&match_id);
    record_win(match_id, player, state.other_player, false);
    Ok(())
}

/// The turn has timed out.
#[action]
pub fn end_turn(match_id: u64) -> Result<(), Error> {
    require_scheduled_call();
    let state = MATCHES.get(&match_id).ok_or(Error::UnknownMatch)?;
    MATCHES.remove(&match_id);
    if let Some(mover) = state.mover {
        record_win(match_id, state.other_player, mover, true);
    }
    Ok(())
}

/// A timeout can run later than its deadline, so each move checks that too.
fn get_running_match(match_id: u64) -> Result<Match, Error> {
    let state = MATCHES.get(&match_id).ok_or(Error::UnknownMatch)?;
    (get_time_us() < state.deadline_us)
        .then_some(state)
        .ok_or(Error::TooLate)
}

fn start_turn(
    match_id: u64,
    mover: Option<Name>,
    other_player: Name,
    stone_count: u8,
) -> Result<(), Error> {
    // A running match goes on after the season's end.
    let season = SEASON.get(&()).ok_or(Error::SeasonNotOpen)?;
    let deadline_us = compute_deadline_us(season.turn_timeout_s);
    let state = Match {
        mover,
        other_player,
        stone_count,
        deadline_us,
    };
    MATCHES.set(&match_id, &state);
    // The same key replaces the previous turn's timeout.
    end_turn::call(match_id).schedule_at_time(match_id, deadline_us);
    Ok(())
}

/// A match that ends after the season gives no points, since the payout has begun.
fn record_win(match_id: u64, winner: Name, loser: Name, is_timeout: bool) {
    if get_open_season().is_ok() {
        award_points(winner, WIN_POINTS);
    }
    MatchEnded {
        winner,
        loser,
        match_id,
        is_timeout,
    }
    .emit();
}
