//! Deferred draws, and the pay-then-reveal tickets of earlier protocol versions.

use meterchain_sdk::prelude::*;

use crate::Error;

#[table]
pub const TICKETS: Table<Name, RevealTicket> = Table::new("tickets");

#[action]
pub fn buy_ticket() -> Result<(), Error> {
    let sender = get_direct_sender();
    // Replacing a ticket that can still be revealed would lose its payment.
    let previous = TICKETS.get(&sender);
    if previous.is_some_and(|ticket| ticket.get_status() != RevealStatus::Expired) {
        return Err(Error::TicketOutstanding);
    }
    // Take the payment here.
    TICKETS.set(&sender, &RevealTicket::commit());
    Ok(())
}

/// Succeeds 8 or more blocks later, and within a day.
#[action]
pub fn reveal_prize() -> Result<u32, Error> {
    let sender = get_direct_sender();
    let mut generator = TICKETS.get(&sender).ok_or(Error::NoTicket)?.reveal(&sender);
    TICKETS.remove(&sender);
    Ok(generator.next_below(100))
}

#[action]
pub fn place_bet(number: u32, max_fuel: u64) {
    settle_bet::call(number).defer_draw(max_fuel);
}

/// Returns its sender, its argument and the roll. A roll of 0 reads the time.
#[action]
pub fn settle_bet(number: u32) -> (Name, u32, u32) {
    let roll = redeem_ticket().next_below(1_000_000);
    if roll == 0 {
        get_time_us();
    }
    (get_sender(), number, roll)
}
