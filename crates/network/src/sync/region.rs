//! Asks near peers that are catching up too before a distant one, so that a region which returns fetches
//! each range over the long links once (`journal/decisions/network/returning-regions.md`).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::SyncStatus;
use crate::shared::NetworkState;

/// The most near peers that are asked for one range.
const MAX_ASKED_COUNT: usize = 8;

/// What one catch-up knows of the near peers.
pub(super) struct RegionSources {
    shared: Arc<NetworkState>,
    /// By the first height of a range.
    asked_addresses: BTreeMap<u64, BTreeSet<String>>,
    /// The peers that are not catching up, and so are ordinary sources.
    pub current_addresses: BTreeSet<String>,
    /// The peers that have supplied a verified range. Only they get several requests at a time.
    pub proven_addresses: BTreeSet<String>,
}

impl RegionSources {
    pub(super) fn new(shared: Arc<NetworkState>) -> Self {
        Self {
            shared,
            asked_addresses: BTreeMap::new(),
            current_addresses: BTreeSet::new(),
            proven_addresses: BTreeSet::new(),
        }
    }

    /// Returns the near peer to ask for the range from `first_height` instead of `source_address`, and
    /// announces the request to the others. `is_busy` tells whether a peer has an unanswered request.
    pub(super) fn choose_address(
        &mut self,
        first_height: u64,
        source_address: &str,
        is_overdue: bool,
        is_busy: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let (shared, ranges) = (&self.shared, &self.shared.shared_ranges);
        let lag = SyncStatus::from_heights(first_height, shared.verifier.get_certified_height());
        if lag < SyncStatus::Behind || shared.addresses.lock().is_near(source_address) {
            return None;
        }
        let asked = self.asked_addresses.entry(first_height).or_default();
        let may_ask =
            !is_overdue && asked.len() < MAX_ASKED_COUNT && !ranges.has_source(first_height);
        let address = shared.addresses.lock().choose_near_address(|address| {
            !may_ask
                || asked.contains(address)
                || self.current_addresses.contains(address)
                || is_busy(address) && !self.proven_addresses.contains(address)
        });
        ranges.record_request(first_height, address.is_none());
        asked.extend(address.clone());
        address
    }

    /// Forgets the ranges below `next_height` that no peer can still need from memory.
    pub(super) fn remove_old_ranges(&mut self, next_height: u64) {
        self.asked_addresses = self.asked_addresses.split_off(&next_height);
        let stored_height = self.shared.history.get_final_height().ok().flatten();
        (self.shared.shared_ranges).remove_ranges(stored_height.unwrap_or(u64::MAX), next_height);
    }
}

impl Drop for RegionSources {
    fn drop(&mut self) {
        self.shared.shared_ranges.remove_ranges(u64::MAX, u64::MAX);
    }
}
