//! The rejections that a builder ran and then left out, because their share of the block was used up.
//!
//! Running one again in every turn would give its sender unlimited free time on the leader. Only
//! builders read this, so it never reaches a verdict.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_types::{ResourceCost, TransactionId};
use parking_lot::Mutex;

/// About 6 MiB.
const MAX_ENTRY_COUNT: usize = 65_536;

/// Clones share the entries, which are in order of expiry.
#[derive(Clone, Default)]
pub(crate) struct OmittedRejections(Arc<Mutex<BTreeMap<TransactionId, ResourceCost>>>);

impl OmittedRejections {
    pub fn get_cost(&self, id: &TransactionId) -> Option<ResourceCost> {
        self.0.lock().get(id).copied()
    }

    /// Adds the rejection `id`, and drops those that expired before `slot`.
    pub fn record_cost(&self, id: TransactionId, cost: ResourceCost, slot: u64) {
        let mut entries = self.0.lock();
        while entries.len() >= MAX_ENTRY_COUNT
            || (entries.keys().next()).is_some_and(|id| id.expiry_slot() < slot)
        {
            entries.pop_first();
        }
        entries.insert(id, cost);
    }
}
