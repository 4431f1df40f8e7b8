//! The regions of the producers, and whether the chain would survive the loss of one.

use std::sync::Arc;

use meterchain_crypto::get_quorum;
use meterchain_types::{EpochConfig, Name};
use parking_lot::Mutex;
use prometheus::Gauge;

use super::registry::Registry;
use crate::peers::Mesh;

/// Only a node with a producer key has them.
pub(super) struct RegionMetrics {
    regions: Arc<Mutex<Vec<Vec<Name>>>>,
    region_count: Gauge,
    loss_margin: Gauge,
}

impl RegionMetrics {
    /// Each sample is stored in `regions`.
    pub fn new(registry: &Registry, regions: Arc<Mutex<Vec<Vec<Name>>>>) -> Self {
        Self {
            regions,
            region_count: registry.add_gauge("regions", "Regions with an active producer"),
            loss_margin: registry.add_gauge(
                "region_loss_margin",
                "Active producers beyond a quorum without the largest region",
            ),
        }
    }

    pub fn sample_regions(&self, mesh: &Mesh, epoch: &EpochConfig) {
        let mut regions = Vec::new();
        if let Some(own_name) = mesh.get_own_name(epoch) {
            let mut peers = mesh.list_peers(epoch);
            peers.retain(|peer| mesh.status.get_round_trip(peer).is_some());
            regions = (mesh.sender.get_links().get_regions()).group_peers(&peers);
            regions[0].push(own_name);
        }
        let sizes = regions.iter().map(Vec::len);
        let remaining_count = sizes.clone().sum::<usize>() - sizes.max().unwrap_or(0);
        (self.loss_margin).set(remaining_count as f64 - get_quorum(epoch.producers.len()) as f64);
        self.region_count.set(regions.len() as f64);
        *self.regions.lock() = regions;
    }
}
