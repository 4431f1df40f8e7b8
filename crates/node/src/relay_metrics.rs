//! Prometheus metrics of the relay tree and of catch-up.

use meterchain_network::NetworkStatus;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use tokio::sync::watch;

/// The value of a gauge whose quantity does not exist.
const UNDEFINED: i64 = -1;

#[derive(Clone, Default)]
pub(crate) struct RelayMetrics {
    depth: Gauge,
    child_count: Gauge,
    parent_count: Counter,
    remaining_blocks: Gauge,
    remaining_seconds: Gauge,
    remaining_snapshot_parts: Gauge,
}

impl RelayMetrics {
    pub fn register(&self, registry: &mut Registry) {
        registry.register(
            "relay_parents",
            "Relay parents that this node has attached to",
            self.parent_count.clone(),
        );
        for (name, help, gauge) in [
            (
                "relay_depth",
                "Hops to a producer, or -1 without a path",
                &self.depth,
            ),
            (
                "relay_children",
                "Children in the relay tree",
                &self.child_count,
            ),
            (
                "sync_remaining_blocks",
                "Certified blocks that catch-up has yet to fetch",
                &self.remaining_blocks,
            ),
            (
                "sync_remaining_seconds",
                "Estimated time to catch up, or -1 without an estimate",
                &self.remaining_seconds,
            ),
            (
                "sync_remaining_snapshot_parts",
                "Parts of a snapshot that are yet to be imported",
                &self.remaining_snapshot_parts,
            ),
        ] {
            registry.register(name, help, gauge.clone());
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
            .set(status.depth.map_or(UNDEFINED, |depth| depth as i64));
        self.child_count.set(status.child_count as i64);
        self.parent_count
            .inc_by(status.parent_generation - self.parent_count.get());
        self.remaining_blocks.set(status.sync.map_or(0, |sync| {
            sync.target_height.saturating_sub(sync.height) as i64
        }));
        self.remaining_seconds.set(status.sync.map_or(0, |sync| {
            sync.remaining_time
                .map_or(UNDEFINED, |time| time.as_secs() as i64)
        }));
        self.remaining_snapshot_parts
            .set(status.snapshot.map_or(0, |snapshot| {
                i64::from(snapshot.part_count - snapshot.imported_part_count)
            }));
    }
}
