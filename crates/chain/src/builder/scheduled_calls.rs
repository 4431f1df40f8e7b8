//! Runs the due scheduled calls at the start of the leader's block.

use meterchain_metering::TrialLimit;
use meterchain_types::{BlockEntry, LocalFault, ResourceCost, SignedTransaction};

use super::{BlockBuilder, BlockUsage};
use crate::budget::Budget;

/// A scheduled call cannot be abandoned, so it ends as `time_exceeded` at the first checkpoint after
/// this time that permits it. That is five times its highest bill.
const MAX_SCHEDULED_RUN_NS: u64 = 100_000_000;
/// Under rules that do not cap their share, calls could fill every block. A leader therefore keeps room
/// for transactions at each multiple of this height. No retry delay below the longest is a multiple
/// of it, so the call that it ends can succeed at its next attempt.
const ROOM_PERIOD: u64 = 3;

/// The limits of one run of a scheduled call.
#[derive(Clone, Copy)]
pub(super) struct ScheduledRun {
    /// See [`meterchain_metering::Watchdog::set_mandatory`].
    pub limit_ns: u64,
    /// What the run must leave of the block's budget. Otherwise it is repeated with a `limit_ns` of 0.
    reserved: ResourceCost,
}

impl ScheduledRun {
    /// Returns whether `entry` leaves too little of `budget`.
    pub fn is_excessive(self, entry: &BlockEntry, budget: Budget) -> bool {
        let cost = ResourceCost::of_entry(entry);
        budget.fuel.saturating_sub(cost.fuel) < self.reserved.fuel
            || budget.cold_keys.saturating_sub(cost.cold_keys) < self.reserved.cold_keys
    }
}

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
            due_calls.record_entry(self.append_scheduled_call(call)?)?;
        }
        Ok(false)
    }

    fn append_scheduled_call(
        &mut self,
        call: SignedTransaction,
    ) -> Result<&BlockEntry, LocalFault> {
        let (calls, entry_index, mut runs) = ([call], self.entries.len(), Vec::new());
        for (limit_ns, reserved) in [
            (MAX_SCHEDULED_RUN_NS, self.compute_transaction_room()),
            (0, ResourceCost::default()),
        ] {
            self.scheduled_run = Some(ScheduledRun { limit_ns, reserved });
            runs = (self.execute_batch(&calls, TrialLimit::NONE, |_| false)?).runs;
            self.scheduled_run = None;
            if self.entries.len() > entry_index {
                return Ok(&self.entries[entry_index]);
            }
        }
        Err(LocalFault::Corruption(format!(
            "the scheduled call {} has no receipt: {runs:?}",
            calls[0].id()
        )))
    }

    /// Returns the fuel and the cold keys that this leader keeps from the scheduled calls.
    fn compute_transaction_room(&self) -> ResourceCost {
        let environment = self.block.shared.get_environment();
        let (rules, parameters) = (environment.rules, &environment.epoch.parameters);
        (rules.scheduled_calls.zip(rules.resources.as_ref()))
            .filter(|(rules, _)| {
                !rules.has_capped_share && environment.height.is_multiple_of(ROOM_PERIOD)
            })
            .map_or_else(ResourceCost::default, |(rules, resources)| {
                rules.compute_block_limit(parameters, resources.compute_key_limit(parameters))
            })
    }

    /// Runs the scheduled calls that the block still must hold, after which it takes no other.
    pub fn finish_scheduled_calls(&mut self) -> Result<(), LocalFault> {
        self.execute_scheduled_calls(|_| true)?;
        self.block.due_calls = None;
        Ok(())
    }
}
