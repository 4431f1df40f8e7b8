//! What transactions cost this node, by sender and by contract.

mod history;
mod lane;
mod throttle;

use std::sync::Arc;

use meterchain_types::{Block, EpochConfig, Refusal, SignedTransaction};
use parking_lot::{RwLock, RwLockReadGuard};

use self::history::{BlockCosts, CostHistory};
pub(crate) use self::history::{CostClass, compute_entry_cost_ns};
pub use self::lane::Lane;
pub(crate) use self::lane::{
    MAX_LIGHT_COST_NS, compute_byte_cost_ns, compute_cost_ns, compute_fuel,
};
use self::throttle::Throttle;
use crate::fair_queue::Estimate;

/// The costs that outlast a block. Clones share them.
#[derive(Clone)]
pub struct CostLedger(Arc<RwLock<Costs>>);

/// The contents of a [`CostLedger`].
pub struct Costs {
    pub(crate) history: CostHistory,
    throttle: Throttle,
    slot: u64,
    producer_count: u64,
}

impl CostLedger {
    /// Returns an empty ledger.
    pub fn new(epoch: &EpochConfig) -> Self {
        Self(Arc::new(RwLock::new(Costs {
            history: CostHistory::default(),
            throttle: Throttle::new(epoch),
            slot: 0,
            producer_count: epoch.producers.len() as u64,
        })))
    }

    /// Locks the ledger for reading.
    pub fn read_costs(&self) -> RwLockReadGuard<'_, Costs> {
        self.0.read()
    }

    /// Records the receipts of the final `block`.
    pub fn apply_final(&self, block: &Block, epoch: &EpochConfig) {
        let block_costs = BlockCosts::of_block(block);
        let mut costs = self.0.write();
        costs.history.apply_final(block_costs);
        costs.throttle.apply_final(block, epoch);
        (costs.slot, costs.producer_count) = (block.header.slot, epoch.producers.len() as u64);
    }

    /// Counts the admission of `transaction` against the budget of throttled senders.
    pub fn record_admission(&self, transaction: &SignedTransaction) {
        self.0.write().throttle.consume_budget(transaction);
    }

    pub(crate) fn record_excess_rejection(&self, transaction: &SignedTransaction, fuel: u64) {
        let mut costs = self.0.write();
        let slot = costs.slot;
        costs.throttle.record_rejection(transaction, fuel, slot);
    }

    pub(crate) fn record_unbilled_time(&self, transaction: &SignedTransaction, unbilled_ns: u64) {
        let mut costs = self.0.write();
        let total_ns = unbilled_ns.saturating_mul(costs.producer_count);
        costs.history.record_unbilled_time(transaction, total_ns);
    }
}

impl Costs {
    /// Returns the lane in which `transaction` starts.
    pub fn select_lane(&self, transaction: &SignedTransaction) -> Lane {
        if self.throttle.is_throttled(transaction) {
            Lane::Uncharged
        } else {
            Lane::classify_size(transaction)
        }
    }

    /// Returns the position of `transaction` in the queue of `lane`.
    pub fn estimate_cost(&self, transaction: &SignedTransaction, lane: Lane) -> Estimate {
        self.history.estimate_cost(transaction, lane)
    }

    /// Returns whether any sender can be throttled.
    pub fn has_rejections(&self) -> bool {
        !self.throttle.is_empty()
    }

    /// Refuses `transaction` if its sender is throttled and their shared budget is exhausted.
    pub fn check_admission(&self, transaction: &SignedTransaction) -> Result<(), Refusal> {
        self.throttle.check_budget(transaction)
    }
}
