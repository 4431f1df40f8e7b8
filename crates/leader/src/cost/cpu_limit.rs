//! Detects a CPU limit from the runs that it stops, and rations the view extensions that it needs.
//!
//! A call without a draw can read an earlier draw of its block, and run for long only after a loss.
//! A limited leader therefore extends its view for every heavy run after a draw. Other leaders do
//! not, because an extension delays their skip if they fail.

use ahash::HashMap;
use meterchain_chain::RunCost;
use meterchain_types::Transaction;

use super::slow_draws::{ContractDebts, SLOW_BLOCK_COUNT, SenderDebts, reduce_values};
use super::{ActionKey, get_action_key};

/// A run that was stopped for less does not endanger a view.
const MIN_STOPPED_NS: u64 = 32_000_000;
/// One day. The run that reveals a limit has no extension, so that must be rare.
const DETECTION_BLOCK_COUNT: u64 = 172_800;

/// Each entry took over [`MIN_STOPPED_NS`] of real time, which bounds their number.
#[derive(Default)]
pub(crate) struct CpuLimit {
    /// The blocks for which this node still counts as limited.
    remaining_block_count: u64,
    /// The blocks for which each action still counts as slow.
    actions: HashMap<ActionKey, u64>,
    senders: SenderDebts,
    contracts: ContractDebts,
}

impl CpuLimit {
    /// Books a run or a replay of `transaction`. If it `has_drawn`, `SlowDraws` rations it instead.
    pub fn record_run(&mut self, transaction: &Transaction, cost: RunCost, has_drawn: bool) {
        if cost.stopped_ns <= cost.elapsed_ns.max(MIN_STOPPED_NS) {
            return;
        }
        self.remaining_block_count = DETECTION_BLOCK_COUNT;
        if !has_drawn {
            let delay_ns = cost.elapsed_ns.saturating_add(cost.stopped_ns);
            (self.actions).insert(get_action_key(transaction), SLOW_BLOCK_COUNT);
            (self.senders).add_bounded_delay(transaction.sender, delay_ns);
            (self.contracts).add_bounded_delay(transaction.contract, delay_ns);
        }
    }

    /// Returns whether a run was recently stopped for longer than it ran.
    pub fn is_detected(&self) -> bool {
        self.remaining_block_count > 0
    }

    /// Returns whether `transaction` gets no heavy run after a draw of the current block.
    pub fn is_postponed(&self, transaction: &Transaction) -> bool {
        (self.senders.is_exceeded(&transaction.sender)
            || self.contracts.is_exceeded(&transaction.contract))
            && self.actions.contains_key(&get_action_key(transaction))
    }

    /// Counts one final block.
    pub fn apply_block(&mut self) {
        self.remaining_block_count = self.remaining_block_count.saturating_sub(1);
        reduce_values(&mut self.actions, 1);
        self.senders.apply_block();
        self.contracts.apply_block();
    }
}
