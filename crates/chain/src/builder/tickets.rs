//! Records seeds and settles tickets in the leader's block.

use meterchain_metering::TrialLimit;
use meterchain_types::{
    DrawTerms, LocalFault, Name, SignedTransaction, ThresholdSignature, Transaction,
};

use super::{BlockBuilder, BlockUsage, RunStatus};

/// The settlements in one batch, which can run in parallel.
const BATCH_LENGTH: usize = 128;

impl BlockBuilder {
    /// Records `signature`, which the caller has verified under the parent's keys, as the seed of
    /// the tickets of block `height`. Returns whether the block took it.
    pub fn record_seed(
        &mut self,
        height: u64,
        signature: ThresholdSignature,
    ) -> Result<bool, LocalFault> {
        let record =
            DrawTerms::create_seed_record(height, signature, self.block.shared.context.slot);
        Ok(self.execute_draw_entries(vec![record], |_| false)? > 0)
    }

    /// Returns the contracts that have tickets from earlier blocks.
    pub fn list_ticket_contracts(&self) -> Result<Vec<Name>, LocalFault> {
        self.block.tickets.list_contracts()
    }

    /// Settles a batch of the oldest tickets of `contract` that have their seed and that `is_admitted`
    /// accepts, until `should_stop` returns true. Returns their number, which is 0 if none can follow now.
    pub fn settle_tickets(
        &mut self,
        contract: Name,
        is_admitted: impl Fn(&Transaction) -> bool,
        should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<usize, LocalFault> {
        let settlements = self
            .block
            .tickets
            .list_settlements(contract, BATCH_LENGTH)?;
        let admitted = settlements.into_iter().take_while(is_admitted);
        self.execute_draw_entries(admitted.collect(), should_stop)
    }

    /// A peer can forward anything, so only this module's own entries can be next.
    pub(super) fn is_next_draw_entry(
        &mut self,
        transaction: &SignedTransaction,
    ) -> Result<bool, LocalFault> {
        Ok(self.accepts_draw_entries && self.block.tickets.is_next_entry(transaction)?)
    }

    fn execute_draw_entries(
        &mut self,
        bodies: Vec<Transaction>,
        should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<usize, LocalFault> {
        if bodies.is_empty() {
            return Ok(0);
        }
        let to_entry = |body| SignedTransaction::new(body, Vec::new());
        let transactions = Vec::from_iter(bodies.into_iter().map(to_entry));
        self.finish_scheduled_calls()?;
        self.accepts_draw_entries = true;
        let meter = self.block.shared.chain.replay_meter.clone();
        let report = self.execute_batch(&transactions, TrialLimit::NONE, should_stop);
        let entry_count = report.map(|report| {
            // No scheduler has selected these runs, so their costs are booked as those of a replay are.
            if let Some(meter) = meter {
                let runs = (report.runs.iter()).filter(|run| run.status == RunStatus::Included);
                (meter.observer)
                    .record_runs(report.entries, &Vec::from_iter(runs.map(|run| run.cost)));
            }
            report.entries.len()
        });
        self.accepts_draw_entries = false;
        entry_count
    }
}
