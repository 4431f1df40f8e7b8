//! Deferred draws: one transaction commits a stake, and the chain settles it about a block later.

use crate::view_guard::refuse_in_view;
use crate::{Call, Data, Generator, SdkError, abort, host};

impl<R: Data> Call<R> {
    /// Commits a ticket: the chain runs this action of the running contract exactly once, for the
    /// same sender, with random bytes that nobody knows yet. It needs protocol version 5.
    ///
    /// The transaction pays for `max_fuel` now, which must cover the action's most expensive path.
    /// Take the stake now too, and pass everything that the prize depends on as arguments. From version 6
    /// on, a settlement that fails is retried with the same bytes at the contract's cost, so a loss must execute.
    ///
    /// ```no_run
    /// # use meterchain_sdk::prelude::*;
    /// #[action]
    /// pub fn place_bet(number: u32) {
    ///     // Take the stake here.
    ///     settle_bet::call(number).defer_draw(200_000);
    /// }
    ///
    /// #[action]
    /// pub fn settle_bet(number: u32) -> bool {
    ///     redeem_ticket().next_below(37) == number
    /// }
    /// ```
    pub fn defer_draw(&self, max_fuel: u64) {
        refuse_in_view("defer a draw");
        let (action, args) = (self.action, &self.arguments);
        // SAFETY: both ranges are live slices.
        unsafe {
            host::defer_draw(
                action.as_ptr(),
                action.len(),
                args.as_ptr(),
                args.len(),
                max_fuel,
            );
        }
    }
}

/// Returns the generator of the ticket that the running action settles. Aborts with
/// [`SdkError::NotSettlement`] unless the chain runs the action because of [`Call::defer_draw`].
///
/// A settlement cannot read the time, its CPU use, the slot, the height or a block's seed. It calls
/// other contracts with [`Call::send_to`], as after any draw.
#[inline]
pub fn redeem_ticket() -> Generator {
    if host::is_settlement() == 0 {
        abort(SdkError::NotSettlement);
    }
    Generator(())
}
