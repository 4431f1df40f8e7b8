//! Lets a run continue after a recovery of its chain.

use std::time::{Duration, Instant};

use meterchain_client::{NodeStatus, select_transaction_incarnation};
use meterchain_types::SLOT_DURATION_US;
use parking_lot::RwLock;

/// The latest incarnation above 0 that a ready node has reported.
#[derive(Clone, Copy)]
pub(crate) struct ResumedBranch {
    pub incarnation: u32,
    /// The `incarnation` option of its transactions.
    pub option: Option<u32>,
    /// Its slot at `slot_time`, which can be below that of the abandoned branch.
    slot: u64,
    slot_time: Instant,
}

impl ResumedBranch {
    pub fn estimate_slot(&self, time: Instant) -> u64 {
        let duration = time.saturating_duration_since(self.slot_time);
        self.slot + duration.as_micros() as u64 / SLOT_DURATION_US
    }
}

#[derive(Default)]
pub(crate) struct BranchTracker(RwLock<Option<ResumedBranch>>);

impl BranchTracker {
    pub fn get_branch(&self) -> Option<ResumedBranch> {
        *self.0.read()
    }

    pub fn get_incarnation(&self) -> u32 {
        self.get_branch().map_or(0, |branch| branch.incarnation)
    }

    /// Returns whether `status` has started a later incarnation.
    pub fn record_status(&self, status: &NodeStatus) -> bool {
        if !status.ready || status.incarnation == 0 {
            return false;
        }
        let incarnation = status.incarnation;
        let option = select_transaction_incarnation(status.protocol_version, incarnation);
        match &mut *self.0.write() {
            Some(branch) if branch.incarnation >= incarnation => {
                if branch.incarnation == incarnation {
                    branch.option = branch.option.or(option);
                }
                false
            }
            branch => {
                *branch = Some(ResumedBranch {
                    incarnation,
                    option,
                    slot: status.final_slot,
                    slot_time: Instant::now() - Duration::from_millis(status.age_ms),
                });
                true
            }
        }
    }
}
