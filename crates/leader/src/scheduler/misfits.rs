//! Bounds the time that one block loses to transactions that run in the wrong lane.
//!
//! A trial that is abandoned is not charged, so many accounts could fill a block with them.

use ahash::HashMap;
use meterchain_types::SignedTransaction;

use crate::cost::{CostClass, Lane};

/// Every transaction gets its trial until misfits have cost this much.
const MAX_WASTED_NS: u64 = 20_000_000;

/// The runs of one class since its first misfit.
struct ClassRuns {
    run_count: u32,
    misfit_count: u32,
    lane: Lane,
}

#[derive(Default)]
pub(crate) struct Misfits {
    wasted_ns: u64,
    classes: HashMap<CostClass, ClassRuns>,
}

impl Misfits {
    /// `proper_lane` is the lane in which the transaction should have run, unless it did.
    pub fn record_run(
        &mut self,
        transaction: &SignedTransaction,
        proper_lane: Option<Lane>,
        cost_ns: u64,
    ) {
        if let Some(lane) = proper_lane {
            self.wasted_ns = self.wasted_ns.saturating_add(cost_ns);
            let runs = self.classes.entry(CostClass::of_transaction(transaction));
            let runs = runs.or_insert(ClassRuns {
                run_count: 0,
                misfit_count: 0,
                lane,
            });
            runs.run_count += 1;
            runs.misfit_count += 1;
            runs.lane = lane;
        } else if !self.classes.is_empty()
            && let Some(runs) = self
                .classes
                .get_mut(&CostClass::of_transaction(transaction))
        {
            runs.run_count += 1;
        }
    }

    /// Returns a lane if most runs of the transaction's class were misfits. A single one does not
    /// count, because preemption can make any run slow.
    pub fn predict_lane(&self, transaction: &SignedTransaction) -> Option<Lane> {
        if self.wasted_ns < MAX_WASTED_NS {
            return None;
        }
        let runs = self.classes.get(&CostClass::of_transaction(transaction))?;
        (runs.misfit_count > 1 && 2 * runs.misfit_count >= runs.run_count).then_some(runs.lane)
    }
}
