//! The players, their points, and the payout at the end of the season.

use meterchain_sdk::prelude::*;

use crate::{Error, TOKEN, collect_coins, compute_deadline_us};

/// The players of one payout call. Their transfers use about half of a scheduled call's limit.
pub const BATCH_SIZE: u64 = 100;
/// The payout calls that one call schedules.
const MAX_SCHEDULED_BATCH_COUNT: u64 = 200;
/// What a player pays to join. It covers the coin for their first point.
pub const ENTRY_FEE: u64 = 1;

#[derive(Data, Clone, Debug, PartialEq)]
pub struct Season {
    pub end_time_us: u64,
    pub turn_timeout_s: u32,
}

#[table]
pub const SEASON: Table<(), Season> = Table::new("season");

#[table]
pub const PLAYER_COUNT: Table<(), u64> = Table::new("player_count");

/// The players in the order in which they joined, so that each payout call has a range of its own.
#[table]
pub const PLAYERS: Table<u64, Name> = Table::new("players");

/// Each point is worth one coin, which is set aside when the point is awarded.
#[table]
pub const POINTS: Table<Name, u64> = Table::new("points");

/// The coins that can still become points. The contract's balance also has bids, stakes and owed
/// prizes, so it cannot tell what the payout may spend.
#[table]
pub const PRIZE_POOL: Table<(), u64> = Table::new("prize_pool");

#[derive(Event)]
pub struct BatchPaid {
    pub batch_index: u64,
    pub amount: u64,
}

/// Opens the season or moves its end, which it schedules. Only the contract's own account may.
#[action]
pub fn set_season(duration_s: u32, turn_timeout_s: u32) -> Result<(), Error> {
    if get_direct_sender() != get_contract() {
        return Err(Error::NotOwner);
    }
    if SEASON.get(&()).is_some() {
        get_open_season()?;
    }
    let end_time_us = compute_deadline_us(duration_s);
    SEASON.set(
        &(),
        &Season {
            end_time_us,
            turn_timeout_s,
        },
    );
    close_season::call(0).schedule_at_time(0, end_time_us);
    Ok(())
}

/// Adds `amount` of the sender's coins to the prize pool.
#[action]
pub fn add_prizes(amount: u64) -> Result<(), Error> {
    let sender = get_direct_sender();
    if sender == get_contract() {
        return Err(Error::OwnCoins);
    }
    collect_prizes(sender, amount);
    Ok(())
}

#[action]
pub fn join_season() -> Result<(), Error> {
    let player = get_direct_sender();
    get_open_season()?;
    if POINTS.get(&player).is_some() {
        return Err(Error::AlreadyJoined);
    }
    collect_coins(player, ENTRY_FEE);
    let index = PLAYER_COUNT.update(&(), |count| core::mem::replace(count, *count + 1));
    PLAYERS.set(&index, &player);
    POINTS.set(&player, &1);
    Ok(())
}

/// Schedules the payout calls from `first_batch_index` on, which then share a few blocks.
#[action]
pub fn close_season(first_batch_index: u64) {
    require_scheduled_call();
    let batch_count = PLAYER_COUNT.get(&()).unwrap_or(0).div_ceil(BATCH_SIZE);
    let end_index = batch_count.min(first_batch_index + MAX_SCHEDULED_BATCH_COUNT);
    for index in first_batch_index..end_index {
        pay_batch::call(index).schedule_at_slot(index, 0);
    }
    if end_index < batch_count {
        close_season::call(end_index).schedule_at_slot(0, 0);
    }
}

/// If `token` is paused, the chain repeats this call until it succeeds.
#[action]
pub fn pay_batch(batch_index: u64) {
    require_scheduled_call();
    let indexes = batch_index * BATCH_SIZE..(batch_index + 1) * BATCH_SIZE;
    // Consecutive keys are cheap only if no other access comes between them.
    let players = Vec::from_iter(indexes.map_while(|index| PLAYERS.get(&index)));
    let mut amount = 0;
    for player in players {
        let points = POINTS.get(&player).unwrap_or(0);
        token::transfer::call(player, points).invoke(&TOKEN);
        amount += points;
    }
    BatchPaid {
        batch_index,
        amount,
    }
    .emit();
}

pub(crate) fn collect_prizes(payer: Name, amount: u64) {
    collect_coins(payer, amount);
    PRIZE_POOL.update(&(), |pool| *pool += amount);
}

/// Gives `player` up to `max_points`, as far as the prize pool covers them.
pub(crate) fn award_points(player: Name, max_points: u64) {
    let pool = PRIZE_POOL.get(&()).unwrap_or(0);
    let awarded_points = max_points.min(pool);
    PRIZE_POOL.set(&(), &(pool - awarded_points));
    POINTS.update(&player, |points| *points += awarded_points);
}

pub(crate) fn get_open_season() -> Result<Season, Error> {
    (SEASON.get(&()))
        .filter(|season| get_time_us() < season.end_time_us)
        .ok_or(Error::SeasonNotOpen)
}

/// Returns the sender, who must have joined the open season.
pub(crate) fn get_player() -> Result<Name, Error> {
    get_open_season()?;
    let player = get_direct_sender();
    POINTS.get(&player).map(|_| player).ok_or(Error::NotJoined)
}
