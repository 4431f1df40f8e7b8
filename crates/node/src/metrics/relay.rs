//! Metrics of the relay tree and of catch-up.

use meterchain_network::NetworkStatus;
use prometheus::{Gauge, IntCounter};
use tokio::sync::watch;

use super::registry::Registry;

/// The value of a gauge whose quantity does not exist.
const UNDEFINED: f64 = -1.0;

#[derive(Clone)]
pub(crate) struct RelayMetrics {
    depth: Gauge,
    child_count: Gauge,
    parent_count: IntCounter,
    remaining_blocks: Gauge,
    remaining_seconds: Gauge,
    remaining_snapshot_parts: Gauge,
}

impl RelayMetrics {
    pub(super) fn new(registry: &Registry) -> Self {
        Self {
            depth: registry.add_gauge("relay_depth", "Hops to a producer, or -1 without a path"),
            child_count: registry.add_gauge("relay_children", "Children in the relay tree"),
            parent_count: registry.add_counter(
                "relay_parents_total",
                "Relay parents that this node has attached to",
            ),
            remaining_blocks: registry.add_gauge(
                "sync_remaining_blocks",
                "Certified blocks that catch-up has yet to fetch",
            ),
            remaining_seconds: registry.add_gauge(
                "sync_remaining_seconds",
                "Estimated time to catch up, or -1 without an estimate",
            ),
            remaining_snapshot_parts: registry.add_gauge(
                "sync_remaining_snapshot_parts",
                "Parts of a snapshot that are yet to be imported",
            ),
        }
    }

    /// Updates the metrics until the network layer stops.
    pub async fn track_status(self, mut status: watch::Receiver<NetworkStatus>) {
        status.mark_changed();
        while status.changed().await.is_ok() {
            self.record_status(&status.borrow_and_update());
        }
    }

    fn record_status(&self, status: &NetworkStatus) {
        self.depth
            .set(status.depth.map_or(UNDEFINED, |depth| depth as f64));
        self.child_count.set(status.child_count as f64);
        self.parent_count
            .inc_by(status.parent_generation - self.parent_count.get());
        self.remaining_blocks.set(status.sync.map_or(0.0, |sync| {
            sync.target_height.saturating_sub(sync.height) as f64
        }));
        self.remaining_seconds.set(status.sync.map_or(0.0, |sync| {
            sync.remaining_time
                .map_or(UNDEFINED, |time| time.as_secs() as f64)
        }));
        self.remaining_snapshot_parts
            .set(status.snapshot.map_or(0.0, |snapshot| {
                f64::from(snapshot.part_count - snapshot.imported_part_count)
            }));
    }
}
