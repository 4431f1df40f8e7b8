//! Which producer leads each view.

use std::sync::Arc;

use super::{EpochConfig, Producer};

/// The leaders of the views after one block.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeaderSchedule {
    epoch: Arc<EpochConfig>,
}

impl LeaderSchedule {
    /// Returns the schedule at the start of `epoch`.
    pub fn new(epoch: Arc<EpochConfig>) -> Self {
        Self { epoch }
    }

    /// Returns the producer that leads `view`, or `None` if there is no producer.
    pub fn get_leader(&self, view: u64) -> Option<&Producer> {
        self.epoch.get_leader(view)
    }
}
