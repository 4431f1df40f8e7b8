//! Ordinary code in which two accesses reach one row, and rows of an earlier version.

use meterchain_sdk::prelude::*;

#[table]
pub const COINS: Table<u32, u64> = Table::new("coins");

#[table]
pub const SCORES: IndexedTable<u32, u64> = IndexedTable::new("scores", &[&BY_SCORE]);

#[table]
const BY_SCORE: Index<u32, u64, u64> = Index::new("by_score", |_, score| *score);

/// It has the name and the types of `BY_SCORE`.
const UNATTACHED: Index<u32, u64, u64> = Index::new("by_score", |_, score| score / 2);

#[table]
const INPUTS: IndexedTable<u8, ()> = IndexedTable::new("inputs", &[&BY_INPUT]);

const BY_INPUT: Index<u8, (), u64> = Index::new("by_input", |kind, ()| match kind {
    0 => COINS.get(&0).unwrap_or(0),
    1 => COINS.iter().count() as u64,
    2 => get_time_us(),
    3 => get_height(),
    4 => get_sender().as_str().len() as u64,
    5 => {
        get_hero::call(0).send_to(&Name::new("other"));
        0
    }
    _ => 0,
});

#[derive(Data, Clone, Copy, Debug, PartialEq)]
pub enum Class {
    Knight,
    Mage,
}

#[derive(Data, Debug, PartialEq)]
pub struct Hero {
    pub gold: u16,
    /// A comment is an attribute too.
    #[data(default = -2)]
    pub luck: i16,
    #[data(default = Class::Mage)]
    pub class: Class,
    #[data(default)]
    pub title: Option<String>,
}

#[table]
pub const HEROES: Table<u32, Hero> = Table::new("heroes");

#[action]
pub fn transfer_coins(from: u32, to: u32, amount: u64) {
    COINS.update(&from, |source| {
        *source -= amount;
        COINS.update(&to, |target| *target += amount);
    });
}

#[action]
pub fn remove_within_update(player: u32) {
    SCORES.update(&player, |_| SCORES.remove(&player));
}

#[action]
pub fn halve_scores() {
    for (player, score) in SCORES.iter_by(&BY_SCORE).rev() {
        SCORES.set(&player, &(score / 2));
    }
}

#[action]
pub fn shift_coins() {
    for (player, coins) in COINS.iter() {
        COINS.remove(&player);
        COINS.set(&(player + 10), &coins);
    }
}

#[view]
pub fn list_scores(is_attached: bool) -> Vec<(u32, u64)> {
    match is_attached {
        true => SCORES.iter_by(&BY_SCORE).collect(),
        false => SCORES.iter_by(&UNATTACHED).collect(),
    }
}

#[action]
pub fn index_input(kind: u8) {
    INPUTS.set(&kind, &());
}

#[action]
pub fn r#move(r#type: u8) -> u8 {
    r#type
}

#[view]
pub fn get_hero(id: u32) -> Option<Hero> {
    HEROES.get(&id)
}

#[view]
pub fn echo_hero(hero: Hero) -> Hero {
    hero
}

/// The compiler calls the C function of this name for `%` of floats.
#[action]
pub fn fmod(dividend: u8, divisor: u8) -> bool {
    f64::from(dividend) % f64::from(divisor) > 0.0
}
