//! Runs the due scheduled calls at the start of the leader's block.

use meterchain_metering::TrialLimit;
use meterchain_types::LocalFault;

use super::{BlockBuilder, BlockUsage};

/// A scheduled call cannot be abandoned, so it ends as `time_exceeded` at the first checkpoint after
/// this time that permits it. That is five times its highest bill.
pub(super) const MAX_SCHEDULED_RUN_NS: u64 = 100_000_000;

impl BlockBuilder {
    /// Runs the scheduled calls that the block must hold, and then further due ones until
    /// `should_stop` returns true. Returns whether it stopped for that reason.
    ///
    /// They precede all transactions, so executing one, or sealing, first runs the mandatory calls
    /// and leaves the others to later blocks.
    pub fn execute_scheduled_calls(
        &mut self,
        mut should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<bool, LocalFault> {
        let Some(mut due_calls) = self.block.due_calls.take() else {
            return Ok(false);
        };
        while let Some(call) = due_calls.find_next(&self.block.shared.get_state())? {
            if !due_calls.is_next_mandatory() && should_stop(self.get_usage()) {
                self.block.due_calls = Some(due_calls);
                return Ok(true);
            }
            self.is_call_scheduled = true;
            let calls = [call];
            let report = self.execute_batch(&calls, TrialLimit::NONE, |_| false)?;
            let Some(entry) = report.entries.first() else {
                return Err(LocalFault::Corruption(format!(
                    "the scheduled call {} has no receipt: {:?}",
                    calls[0].id(),
                    report.runs
                )));
            };
            due_calls.record_entry(entry)?;
            self.is_call_scheduled = false;
        }
        Ok(false)
    }

    /// Runs the scheduled calls that the block still must hold, after which it takes no other.
    pub fn finish_scheduled_calls(&mut self) -> Result<(), LocalFault> {
        self.execute_scheduled_calls(|_| true)?;
        self.block.due_calls = None;
        Ok(())
    }
}
