//! The game contract of the devnet and the benchmarks.
//!
//! Each action checks its arguments before it draws. After a draw it only adds to counters that
//! cannot overflow and writes rows of a fixed size, so no failure depends on what was drawn.

#![no_std]

mod combat;

use meterchain_sdk::prelude::*;

use crate::combat::Battlefield;

/// The largest `rounds` of a battle.
pub const MAX_ROUND_COUNT: u32 = 20_000;
/// The largest `count` of a pack.
pub const MAX_PACK_SIZE: u32 = 50;
/// The total damage that defeats a boss.
pub const BOSS_HEALTH: u32 = 100_000;
/// The price of a chest, in coins.
pub const CHEST_PRICE: u64 = 100;

const BASE_RESERVED_FUEL: u64 = 300_000;
const RANKED_RESERVED_FUEL: u64 = 500_000;
const RESERVED_FUEL_PER_ROUND: u64 = 16_000;
const RESERVED_FUEL_PER_ITEM: u64 = 30_000;

/// Coins by account.
#[table]
pub const BALANCES: Table<Name, u64> = Table::new("balances");

/// Statistics by account.
#[table]
pub const PLAYERS: Table<Name, Player> = Table::new("players");

/// Bosses by number.
#[table]
pub const BOSSES: Table<u32, Boss> = Table::new("bosses");

/// The damage that each account has dealt in ranked raids.
#[table]
pub const RANKED_DAMAGE: Table<Name, u64> = Table::new("ranked_damage");

/// Those accounts by their damage. An `Index` would do this too, but its build and its checks
/// would make the module half again as large.
#[table]
pub const LEADERBOARD: Table<(u64, Name), ()> = Table::new("leaderboard");

/// Items by owner and serial number.
#[table]
pub const ITEMS: Table<(Name, u64), Item> = Table::new("items");

/// Chests that are paid for and not yet opened, by owner.
#[table]
pub const CHESTS: Table<Name, RevealTicket> = Table::new("chests");

#[derive(ContractError, Debug)]
pub enum Error {
    InsufficientBalance = 1,
    TooManyRounds = 2,
    PackTooLarge = 3,
    ChestAlreadyBought = 4,
    NoChest = 5,
    UnknownPlayer = 6,
    CoinsAlreadyClaimed = 7,
}

#[derive(Data, Default, Debug, PartialEq)]
pub struct Player {
    pub score: u64,
    pub item_count: u64,
    pub win_count: u64,
    pub loss_count: u64,
    /// The time of the latest roll or battle.
    pub last_played_us: u64,
    /// The CPU time that the latest roll or battle had used.
    pub last_cpu_us: u64,
}

#[derive(Data, Default, Debug, PartialEq)]
pub struct Boss {
    pub damage: u32,
    pub defeat_count: u64,
}

#[derive(Data, Clone, Copy, Debug, PartialEq)]
pub enum Rarity {
    Common,
    Rare,
    Epic,
    Legendary,
}

#[derive(Data, Clone, Copy, Debug, PartialEq)]
pub struct Item {
    /// One of 16 designs.
    pub kind: u8,
    pub rarity: Rarity,
    pub power: u16,
}

#[derive(Event, Debug, PartialEq)]
pub struct Jackpot {
    #[topic]
    pub player: Name,
}

#[derive(Event, Debug, PartialEq)]
pub struct BossDefeated {
    pub boss: u32,
    #[topic]
    pub player: Name,
}

#[derive(Event, Debug, PartialEq)]
pub struct LegendaryFound {
    #[topic]
    pub player: Name,
    pub serial_number: u64,
}

#[derive(Data, Debug, PartialEq)]
pub struct BattleResult {
    pub has_won: bool,
    pub duration_us: u64,
    pub cpu_us: u64,
}

/// Rolls a number from 1 to 100, adds it to the sender's score and returns it.
#[action]
pub fn roll() -> u32 {
    let sender = get_sender();
    let time_us = get_time_us();
    let value = 1 + reserve_fuel(BASE_RESERVED_FUEL).next_below(100);
    if value == 100 {
        Jackpot { player: sender }.emit();
    }
    PLAYERS.update(&sender, |player| {
        player.score += u64::from(value);
        player.last_played_us = time_us;
        player.last_cpu_us = get_cpu_us();
    });
    value
}

/// Moves `amount` coins from the sender to `to`, which needs a balance or an account.
#[action]
pub fn transfer(to: Name, amount: u64) -> Result<(), Error> {
    withdraw_coins(&get_direct_sender(), amount)?;
    BALANCES.update_or_else(&to, || create_first_row(&to), |balance| *balance += amount);
    Ok(())
}

/// Gives the price of one chest to a sender that has never had a balance.
#[action]
pub fn claim_coins() -> Result<(), Error> {
    let sender = get_sender();
    if BALANCES.get(&sender).is_some() {
        return Err(Error::CoinsAlreadyClaimed);
    }
    BALANCES.set(&sender, &CHEST_PRICE);
    Ok(())
}

/// Deals 1 to 1,000 damage to `boss`, adds it to the sender's score and returns it.
#[action]
pub fn raid(boss: u32) -> u32 {
    deal_damage(boss, BASE_RESERVED_FUEL)
}

/// Like [`raid`], and also counts the damage for the leaderboard.
#[action]
pub fn ranked_raid(boss: u32) -> u32 {
    let damage = deal_damage(boss, RANKED_RESERVED_FUEL);
    let sender = get_sender();
    let previous_total = RANKED_DAMAGE.get(&sender).unwrap_or_default();
    let total = previous_total + u64::from(damage);
    RANKED_DAMAGE.set(&sender, &total);
    LEADERBOARD.remove(&(previous_total, sender));
    LEADERBOARD.set(&(total, sender), &());
    damage
}

fn deal_damage(boss: u32, reserved_fuel: u64) -> u32 {
    let sender = get_sender();
    let damage = 1 + reserve_fuel(reserved_fuel).next_below(1_000);
    BOSSES.update(&boss, |row| {
        row.damage += damage;
        if row.damage >= BOSS_HEALTH {
            row.damage = 0;
            row.defeat_count += 1;
            BossDefeated {
                boss,
                player: sender,
            }
            .emit();
        }
    });
    PLAYERS.update(&sender, |player| player.score += u64::from(damage));
    damage
}

/// Simulates `rounds` rounds of combat against `opponent` and records the result for both players.
#[action]
pub fn battle(opponent: Name, rounds: u32) -> Result<BattleResult, Error> {
    if rounds > MAX_ROUND_COUNT {
        return Err(Error::TooManyRounds);
    }
    let mut opponent_row = PLAYERS
        .get(&opponent)
        .unwrap_or_else(|| create_first_row(&opponent));
    let start_time_us = get_time_us();
    let start_cpu_us = get_cpu_us();
    let mut generator =
        reserve_fuel(BASE_RESERVED_FUEL + u64::from(rounds) * RESERVED_FUEL_PER_ROUND);
    let battlefield = Battlefield::new(&mut generator.create_seeded_generator());
    let has_won = battlefield.simulate_rounds(rounds, &mut generator.create_seeded_generator());
    let end_cpu_us = get_cpu_us();
    let end_time_us = get_time_us();

    let record_result = |player: &mut Player, is_winner: bool| {
        player.win_count += u64::from(is_winner);
        player.loss_count += u64::from(!is_winner);
    };
    // This row is written first, because the opponent can be the sender.
    record_result(&mut opponent_row, !has_won);
    PLAYERS.set(&opponent, &opponent_row);
    PLAYERS.update(&get_sender(), |player| {
        record_result(player, has_won);
        player.last_played_us = end_time_us;
        player.last_cpu_us = end_cpu_us;
    });
    Ok(BattleResult {
        has_won,
        duration_us: end_time_us - start_time_us,
        cpu_us: end_cpu_us - start_cpu_us,
    })
}

/// Mints `count` random items for the sender and returns them.
#[action]
pub fn open_pack(count: u32) -> Result<Vec<Item>, Error> {
    if count > MAX_PACK_SIZE {
        return Err(Error::PackTooLarge);
    }
    let sender = get_sender();
    let serial_numbers = allocate_serial_numbers(&sender, count);
    let mut generator =
        reserve_fuel(BASE_RESERVED_FUEL + u64::from(count) * RESERVED_FUEL_PER_ITEM)
            .create_seeded_generator();
    let items = serial_numbers.map(|serial_number| {
        let rarity = match generator.next_below(100) {
            0..70 => Rarity::Common,
            70..92 => Rarity::Rare,
            92..99 => Rarity::Epic,
            _ => Rarity::Legendary,
        };
        mint_item(sender, serial_number, rarity, &mut generator)
    });
    Ok(items.collect())
}

/// Pays for a chest and returns the first height at which it can be opened.
///
/// A chest is valuable, so its item comes from a future block's seed instead of a draw.
#[action]
pub fn buy_chest() -> Result<u64, Error> {
    let sender = get_direct_sender();
    if CHESTS
        .get(&sender)
        .is_some_and(|ticket| ticket.get_status() != RevealStatus::Expired)
    {
        return Err(Error::ChestAlreadyBought);
    }
    withdraw_coins(&sender, CHEST_PRICE)?;
    let ticket = RevealTicket::commit();
    CHESTS.set(&sender, &ticket);
    Ok(ticket.get_ready_height())
}

/// Opens the sender's chest and returns its item.
#[action]
pub fn open_chest() -> Result<Item, Error> {
    let sender = get_sender();
    let mut generator = CHESTS.get(&sender).ok_or(Error::NoChest)?.reveal(&sender);
    CHESTS.remove(&sender);
    let rarity = match generator.next_below(100) {
        0..60 => Rarity::Rare,
        60..90 => Rarity::Epic,
        _ => Rarity::Legendary,
    };
    let serial_number = allocate_serial_numbers(&sender, 1).start;
    Ok(mint_item(sender, serial_number, rarity, &mut generator))
}

/// Returns the initial value of a row of `owner`, or aborts if that account does not exist.
fn create_first_row<V: Default>(owner: &Name) -> V {
    if !has_account(owner) {
        abort(Error::UnknownPlayer);
    }
    V::default()
}

fn withdraw_coins(owner: &Name, amount: u64) -> Result<(), Error> {
    BALANCES.update(owner, |balance| {
        *balance = balance
            .checked_sub(amount)
            .ok_or(Error::InsufficientBalance)?;
        Ok(())
    })
}

fn allocate_serial_numbers(owner: &Name, count: u32) -> core::ops::Range<u64> {
    PLAYERS.update(owner, |player| {
        let first_serial_number = player.item_count;
        player.item_count += u64::from(count);
        first_serial_number..player.item_count
    })
}

fn mint_item(
    owner: Name,
    serial_number: u64,
    rarity: Rarity,
    generator: &mut SeededGenerator,
) -> Item {
    let item = Item {
        kind: generator.next_below(16) as u8,
        rarity,
        power: 100 * rarity as u16 + 1 + generator.next_below(100) as u16,
    };
    ITEMS.set(&(owner, serial_number), &item);
    if rarity == Rarity::Legendary {
        LegendaryFound {
            player: owner,
            serial_number,
        }
        .emit();
    }
    item
}
