//! The deferred draw of `docs/guide/contracts.md`.

use meterchain_sdk::prelude::*;

#[action]
pub fn bet_on_number(number: u32) {
    // Take the stake here, from `get_direct_sender()`.
    spin_wheel::call(number).defer_draw(500_000);
}

#[action]
pub fn spin_wheel(number: u32) -> bool {
    // This aborts unless the chain settles a ticket.
    let has_won = redeem_ticket().next_below(37) == number;
    // Pay `get_sender()` here, with `send_to`.
    has_won
}
