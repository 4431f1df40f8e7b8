//! Actions that a contract schedules for itself, and that the chain runs with no transaction.

use crate::view_guard::refuse_in_view;
use crate::{Call, Data, Name, SdkError, abort, get_caller, get_sender, host};

const SLOT_DURATION_US: u64 = 500_000;

impl<R: Data> Call<R> {
    /// Makes the chain run this action of the running contract once `get_time_us()` has reached
    /// `time_us`. See [`schedule_at_slot`](Self::schedule_at_slot).
    ///
    /// ```no_run
    /// # use meterchain_sdk::prelude::*;
    /// #[action]
    /// pub fn end_turn(match_id: u64) {
    ///     require_scheduled_call();
    /// }
    ///
    /// # let match_id = 7;
    /// end_turn::call(match_id).schedule_at_time(match_id, get_time_us() + 30_000_000);
    /// ```
    pub fn schedule_at_time(&self, key: u64, time_us: u64) {
        // A block's times start one slot before its own.
        self.schedule_at_slot(key, time_us.div_ceil(SLOT_DURATION_US) + 1);
    }

    /// Makes the chain run this action of the running contract in the first block from `slot` on that
    /// has room for it, but not in this one. It replaces the action's pending call with the same `key`.
    ///
    /// The contract's account pays the bill, and the call counts against its storage quota until it
    /// has succeeded. The chain repeats a failed call after 1 s, 2 s, 4 s and so on, up to an hour.
    pub fn schedule_at_slot(&self, key: u64, slot: u64) {
        refuse_in_view("schedule a call");
        let (action, args) = (self.action, &self.arguments);
        // SAFETY: both ranges are live slices.
        unsafe {
            host::schedule_call(
                action.as_ptr(),
                action.len(),
                key,
                slot,
                args.as_ptr(),
                args.len(),
            );
        }
    }

    /// Cancels this action's pending call with `key`, whatever its arguments. Returns whether there was one.
    pub fn cancel_scheduled(&self, key: u64) -> bool {
        refuse_in_view("cancel a scheduled call");
        // SAFETY: the range is a live slice.
        unsafe { host::cancel_scheduled_call(self.action.as_ptr(), self.action.len(), key) != 0 }
    }
}

/// Aborts with [`SdkError::NotScheduled`] unless the chain runs this action because the contract
/// scheduled it. Without this check, any account can call the action at any time.
pub fn require_scheduled_call() {
    if get_caller().is_some() || get_sender() != Name::new("system") {
        abort(SdkError::NotScheduled);
    }
}
