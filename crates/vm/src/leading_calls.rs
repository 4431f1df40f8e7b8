//! The calls that precede the last one of a transaction.
//!
//! A later call could abort after a loss, so these can neither draw nor reserve. For the draw rules
//! they are like calls that the last action makes before its draw, except that they have no caller.

use meterchain_types::LeadingResult;

use crate::Halt;
use crate::frame::Frame;
use crate::session::Session;

impl Session<'_> {
    /// Runs them in order, up to the first failure.
    pub fn run_leading_calls(&mut self) -> Result<(), Halt> {
        for call in self.call.leading_calls {
            let first_event_index = self.events.len();
            let return_value =
                Frame::new(self, &call.contract, &call.args).run_action(call.action.as_str())?;
            let event_count = self.events.len().abs_diff(first_event_index);
            self.leading_results.push(LeadingResult {
                return_value,
                event_count: event_count.try_into().map_err(crate::to_fault)?,
            });
        }
        Ok(())
    }

    /// Returns whether a leading call, or one of its callees, is running.
    pub fn is_in_leading_call(&self) -> bool {
        self.leading_results.len() < self.call.leading_calls.len()
    }

    /// Returns whether the running contract is the only one that may draw.
    pub fn is_in_last_action(&self) -> bool {
        self.callers.is_empty() && !self.is_in_leading_call()
    }
}
