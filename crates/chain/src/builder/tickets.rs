//! Records seeds and settles tickets in the leader's block.

use meterchain_metering::{RunCost, TrialLimit};
use meterchain_types::{
    BlockEntry, DrawTerms, ErrorCode, LocalFault, Name, ResourceCost, SignedTransaction,
    ThresholdSignature, Transaction,
};

use super::{BlockBuilder, BlockUsage, RunStatus};
use crate::block_state::BlockState;
use crate::records::read_contract;
use crate::ticket_queue::needs_postponement;

/// The settlements in one batch, which can run in parallel.
pub(super) const BATCH_LENGTH: usize = 128;
/// More than any postponement uses.
const POSTPONEMENT_ROOM: ResourceCost = ResourceCost {
    fuel: 100_000,
    bytes: 1_024,
    cold_keys: 0,
};
/// The code with which the SDK aborts a scan of an index that is being built.
const INDEX_INCOMPLETE_CODE: u32 = 4_000_000_007;
/// Until `contract deploy` has prepared the indexes of new code, a write of their table takes more fuel.
const INDEX_PREPARATION_SLOTS: u64 = 120;
/// What all leaders together spend in a slot on one contract's settlements that they leave out.
const HELD_FUEL_PER_SLOT: u64 = 1_000_000;

/// Returns the room that a block must have for `entry`, of format 4 or 5. Its outcome is fixed, so
/// unlike an immediate draw it can be left out because of its real size.
pub(super) fn compute_required_cost(entry: &BlockEntry) -> ResourceCost {
    match needs_postponement(entry) {
        true => ResourceCost::of_entry(entry).saturating_add(POSTPONEMENT_ROOM),
        false => ResourceCost::of_entry(entry),
    }
}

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

    /// Returns the contracts that have a ticket from an earlier block whose attempt is due.
    pub fn list_ticket_contracts(&self) -> Result<Vec<Name>, LocalFault> {
        self.block.tickets.list_contracts()
    }

    /// Runs a batch of the next settlements of `contract` that `is_admitted` accepts, until `should_stop`
    /// returns true. Returns the number of new entries, which is 0 if none can follow now.
    pub fn settle_tickets(
        &mut self,
        contract: Name,
        is_admitted: impl Fn(&Transaction) -> bool,
        should_stop: impl FnMut(BlockUsage) -> bool,
    ) -> Result<usize, LocalFault> {
        self.finish_scheduled_calls()?;
        let shared = &self.block.shared;
        let resume_slot = (shared.chain.settlement_resume_slots.lock().get(&contract)).copied();
        if resume_slot > Some(shared.context.slot) {
            return Ok(0);
        }
        let settlements = (self.block.tickets).list_settlements(
            contract,
            self.settlement_batch_length,
            || shared.has_allowance(shared.get_state(), &contract),
        )?;
        let admitted = settlements.into_iter().take_while(is_admitted);
        let entry_count = self.execute_draw_entries(admitted.collect(), should_stop)?;
        let Some(postponement) = self.block.tickets.get_postponement() else {
            self.settlement_batch_length =
                (self.settlement_batch_length.saturating_mul(2)).min(BATCH_LENGTH);
            return Ok(entry_count);
        };
        // The rest of the batch has run early in vain, which further rejections must not repeat.
        self.settlement_batch_length = 1;
        match self.execute_draw_entries(vec![postponement], |_| false)? {
            0 => Err(LocalFault::Corruption(format!(
                "the postponement of a settlement of {contract} has no receipt"
            ))),
            _ => Ok(entry_count.saturating_add(1)),
        }
    }

    /// A peer can forward anything, so only this module's own entries can be next.
    pub(super) fn is_next_draw_entry(
        &mut self,
        transaction: &SignedTransaction,
        state: BlockState<'_>,
    ) -> Result<bool, LocalFault> {
        let has_allowance = || (self.block.shared).has_allowance(state, &transaction.contract);
        Ok(self.accepts_draw_entries
            && (self.block.tickets).is_next_entry(transaction, has_allowance)?)
    }

    /// Returns whether a settlement of `cost` waits for the next block, because it alone takes over half
    /// of a slot's fuel or cold keys. Such settlements leave every other block to transactions.
    pub(super) fn excludes_transactions(&self, cost: ResourceCost) -> bool {
        let environment = self.block.shared.get_environment();
        let parameters = &environment.epoch.parameters;
        let key_limit = (environment.rules.resources.as_ref())
            .map_or(u64::MAX, |rules| rules.compute_key_limit(parameters));
        environment.height.is_multiple_of(2)
            && (cost.fuel > parameters.fuel_per_slot / 2 || cost.cold_keys > key_limit / 2)
    }

    /// Returns whether the settlement `entry` has failed because an upgrade's indexes are not ready, and
    /// then makes its contract's tickets wait. That keeps their order, and under version 5 their stakes.
    pub(super) fn hold_settlement(
        &self,
        entry: &BlockEntry,
        cost: RunCost,
    ) -> Result<bool, LocalFault> {
        let (shared, contract) = (&self.block.shared, entry.transaction.contract);
        let slot = shared.context.slot;
        let is_held = match entry.receipt.error_code {
            Some(ErrorCode::Aborted { code, .. }) => code == INDEX_INCOMPLETE_CODE,
            Some(ErrorCode::ReservationExceeded) if !shared.rules.has_sponsored_settlements => {
                let record = read_contract(&shared.parent.state, &contract)?.unwrap_or_default();
                // Code from genesis has no deployment.
                record.latest_deployment_slot > 0
                    && record.get_active_version(slot).is_some_and(|version| {
                        slot < version
                            .activation_slot
                            .saturating_add(INDEX_PREPARATION_SLOTS)
                    })
            }
            _ => false,
        };
        if is_held {
            let producer_count = shared.parent.epoch.producers.len().try_into();
            let total_fuel =
                (entry.receipt.fuel).saturating_mul(producer_count.unwrap_or(u64::MAX));
            let resume_slot = slot.saturating_add(total_fuel.div_ceil(HELD_FUEL_PER_SLOT));
            (shared.chain.settlement_resume_slots.lock()).insert(contract, resume_slot);
            if let Some(meter) = &shared.chain.replay_meter {
                (meter.observer).record_runs(std::slice::from_ref(entry), &[cost]);
            }
        }
        Ok(is_held)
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
