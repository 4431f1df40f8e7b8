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
const MAX_DETECTION_BLOCK_COUNT: u64 = 172_800;
/// A pause also stops a run. A first detection is therefore short, and each further one within a
/// day lasts this many times as long.
const DETECTION_GROWTH_FACTOR: u64 = 9;

/// Each entry took over [`MIN_STOPPED_NS`] of real time, which bounds their number.
#[derive(Default)]
pub(crate) struct CpuLimit {
    /// The blocks for which a stopped run makes this node count as limited, or 0 after a day without one.
    detection_block_count: u64,
    /// The blocks since the latest stopped run.
    elapsed_block_count: u64,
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
        self.record_stop();
        if !has_drawn {
            let delay_ns = cost.elapsed_ns.saturating_add(cost.stopped_ns);
            (self.actions).insert(get_action_key(transaction), SLOW_BLOCK_COUNT);
            (self.senders).add_bounded_delay(transaction.sender, delay_ns);
            (self.contracts).add_bounded_delay(transaction.contract, delay_ns);
        }
    }

    fn record_stop(&mut self) {
        if !self.is_detected() {
            self.detection_block_count = (self.detection_block_count * DETECTION_GROWTH_FACTOR)
                .clamp(SLOW_BLOCK_COUNT, MAX_DETECTION_BLOCK_COUNT);
        }
        self.elapsed_block_count = 0;
    }

    /// Returns whether a run was recently stopped for longer than it ran.
    pub fn is_detected(&self) -> bool {
        self.elapsed_block_count < self.detection_block_count
    }

    /// Returns whether `transaction` gets no heavy run after a draw of the current block.
    pub fn is_postponed(&self, transaction: &Transaction) -> bool {
        (self.senders.is_exceeded(&transaction.sender)
            || self.contracts.is_exceeded(&transaction.contract))
            && self.actions.contains_key(&get_action_key(transaction))
    }

    /// Counts one final block.
    pub fn apply_block(&mut self) {
        self.elapsed_block_count += 1;
        if self.elapsed_block_count == MAX_DETECTION_BLOCK_COUNT {
            self.detection_block_count = 0;
        }
        reduce_values(&mut self.actions, 1);
        self.senders.apply_block();
        self.contracts.apply_block();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records the stops of one pause, and returns the blocks for which they count.
    fn count_limited_blocks(limit: &mut CpuLimit) -> u64 {
        (0..25).for_each(|_| limit.record_stop());
        let mut block_count = 0;
        while limit.is_detected() {
            limit.apply_block();
            block_count += 1;
        }
        block_count
    }

    #[test]
    fn detection_lasts_for_a_day_only_if_stops_recur() {
        let mut limit = CpuLimit::default();
        let counts = [(); 5].map(|()| count_limited_blocks(&mut limit));
        assert_eq!(counts, [256, 2_304, 20_736, 172_800, 256]);
    }
}
