//! Actions that exercise the parts of the SDK that `arcade` does not use.

#![no_std]

pub mod aliasing;
pub mod debugging;
pub mod model;
pub mod roulette;
pub mod storage;
mod tickets;

use meterchain_sdk::prelude::*;

pub use crate::tickets::{TICKETS, buy_ticket, place_bet, reveal_prize, settle_bet};

#[table]
pub const NOTES: Table<(Name, i32), String> = Table::new("notes");

/// The table of the AssemblyScript `counter` contract, to which a test upgrades this one.
#[table]
pub const TOTALS: Table<Name, u64> = Table::new("totals");

#[derive(Data, Clone, Copy, Debug)]
pub enum Operation {
    Add,
    Subtract,
    Multiply,
    Divide,
    Negate,
    Shift,
    Power,
    Sum,
    Absolute,
    CheckedAdd,
    Narrow,
    WrappingAdd,
}

#[derive(ContractError)]
pub enum Error {
    Lost = 1,
    TicketOutstanding = 2,
    NoTicket = 3,
}

#[derive(Data, Debug, PartialEq)]
pub struct Identities {
    pub sender: Name,
    pub caller: Option<Name>,
    pub contract: Name,
}

#[action]
pub fn compute(operation: Operation, left: i64, right: i64) -> i64 {
    match operation {
        Operation::Add => left + right,
        Operation::Subtract => left - right,
        Operation::Multiply => left * right,
        Operation::Divide => left / right,
        Operation::Negate => -left,
        Operation::Shift => left << right,
        Operation::Power => left.pow(right as u32),
        Operation::Sum => [left, right].iter().sum(),
        Operation::Absolute => left.abs(),
        Operation::CheckedAdd => left.checked_add(right).or_overflow(),
        Operation::Narrow => i8::try_from(left).or_overflow().into(),
        Operation::WrappingAdd => left.wrapping_add(right),
    }
}

#[action]
pub fn write_note(number: i32, text: Option<String>) {
    let key = (get_direct_sender(), number);
    match text {
        Some(text) => NOTES.set(&key, &text),
        None => NOTES.remove(&key),
    }
}

#[action]
pub fn list_notes(owner: Name, after: Option<i32>) -> Vec<String> {
    let mut rows = NOTES.iter_prefix(&owner);
    if let Some(number) = after {
        rows = rows.start_after(&(owner, number));
    }
    rows.map(|(_, text)| text).collect()
}

#[action]
pub fn get_identities() -> Identities {
    Identities {
        sender: get_sender(),
        caller: get_caller(),
        contract: get_contract(),
    }
}

#[action]
pub fn forward_get_identities(contract: Name) -> Identities {
    get_identities::call().invoke(&contract)
}

#[action]
pub fn forward_write_note(contract: Name) {
    write_note::call(0, None).invoke(&contract);
}

/// Grows two vectors in turn, `round_count` times, and returns the sum of their elements.
#[action]
pub fn allocate(length: u32, round_count: u32) -> u64 {
    let run_round = |_| {
        let mut vectors = [Vec::new(), Vec::new()];
        (0..length).for_each(|index| vectors[index as usize % 2].push(u64::from(index)));
        vectors.iter().flatten().sum::<u64>()
    };
    (0..round_count).map(run_round).sum()
}

/// Does what a game must not do: aborts after a losing draw, and reserves `fuel` as told.
#[action]
pub fn draw_unfairly(fuel: u64) -> Result<(), Error> {
    match reserve_fuel(fuel).next_below(2) {
        0 => Err(Error::Lost),
        _ => Ok(()),
    }
}

#[action]
pub fn shuffle_cards(cards: [u8; 3]) -> [u8; 3] {
    let mut shuffled = cards;
    reserve_fuel(200_000).shuffle(&mut shuffled);
    shuffled
}

#[action]
pub fn fill_stack() -> u8 {
    core::hint::black_box(&[core::hint::black_box(1_u8); 40_000])[0]
}

#[derive(Event)]
pub struct Ping {
    pub value: u8,
}

#[action]
pub fn emit_ping() {
    Ping { value: 1 }.emit();
}
