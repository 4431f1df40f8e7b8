//! The pay-then-reveal example of `docs/guide/contracts.md`.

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
