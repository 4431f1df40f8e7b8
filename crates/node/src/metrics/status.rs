//! Gauges that are sampled from the node's current status.

use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_api::SyncPhase;
use meterchain_consensus::GateState;
use meterchain_mempool::Mempool;
use meterchain_network::{LocalStatus, NetworkStatus};
use meterchain_storage::{HistoryStore, StateStore};
use tokio::sync::watch;

use super::NodeMetrics;
use super::regions::RegionMetrics;
use crate::peers::Mesh;
use crate::stall_monitor::Activities;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// A gauge's name, its help text and the function that samples it.
type GaugeDefinition<Source> = (&'static str, &'static str, fn(&Source) -> f64);

const NODE_GAUGES: [GaugeDefinition<StatusSampler>; 12] = [
    ("ready", "1 once the node has caught up", |node| {
        node.local_status.borrow().is_ready.into()
    }),
    (
        "diverged",
        "1 if replay or the final chain disagrees with a certified block",
        |node| node.ledger_stop.borrow().is_some().into(),
    ),
    (
        "final_height",
        "Height of the last final block on this node's disk",
        |node| node.get_final_height() as f64,
    ),
    (
        "lag_blocks",
        "Final blocks that a peer has and this node has not applied",
        |node| {
            let peer_height = node
                .network_status
                .borrow()
                .ready_height
                .unwrap_or_default();
            peer_height.saturating_sub(node.get_final_height()) as f64
        },
    ),
    (
        "pending_transactions",
        "Transactions in the mempool",
        |node| node.mempool.get_status().pending_count as f64,
    ),
    (
        "pending_bytes",
        "Encoded size of the mempool's transactions",
        |node| node.mempool.get_status().pending_bytes as f64,
    ),
    (
        "history_bytes",
        "Size of the block log, its indexes and the local packs",
        |node| node.history.get_stored_bytes() as f64,
    ),
    (
        "unarchived_blocks",
        "Final blocks that this node has not yet found in its archive",
        |node| node.history.count_unarchived_blocks() as f64,
    ),
    (
        "archive_errors",
        "Failed archive operations and damaged objects since the start",
        |node| (node.history.get_archive()).map_or(0.0, |archive| archive.get_error_count() as f64),
    ),
    ("state_bytes", "Size of the state's files", |node| {
        node.state_store.get_statistics().disk_bytes as f64
    }),
    (
        "state_cached_bytes",
        "Memory of the cached state pages",
        |node| node.state_store.get_statistics().cached_bytes as f64,
    ),
    (
        "disk_available_bytes",
        "Free space on the data directory's disk",
        |node| {
            node.history
                .get_available_bytes()
                .map_or(f64::NAN, |bytes| bytes as f64)
        },
    ),
];

const PRODUCER_GAUGES: [GaugeDefinition<Mesh>; 6] = [
    ("voting", "1 while this producer votes", |mesh| {
        (mesh.status.get_gate_state() == GateState::Voting).into()
    }),
    (
        "gated",
        "1 while the rejoin gate keeps this producer from voting",
        |mesh| {
            matches!(
                mesh.status.get_gate_state(),
                GateState::Polling | GateState::Observing
            )
            .into()
        },
    ),
    (
        "quorum_margin",
        "Reachable producers that can vote, this one included, beyond a quorum",
        |mesh| mesh.status.get_quorum_margin() as f64,
    ),
    (
        "peer_clock_skew_seconds",
        "Median difference between the other producers' clocks and this one's",
        |mesh| mesh.status.get_clock_skew_us().unwrap_or_default() as f64 / 1e6,
    ),
    (
        "datagram_peers",
        "Distant producers that datagrams reach",
        |mesh| mesh.sender.get_links().count_distant_peers().0 as f64,
    ),
    (
        "distant_tcp_peers",
        "Distant producers that only TCP reaches",
        |mesh| mesh.sender.get_links().count_distant_peers().1 as f64,
    ),
];

pub(crate) struct StatusSampler {
    pub mempool: Mempool,
    pub history: HistoryStore,
    pub state_store: StateStore,
    pub mesh: Option<Mesh>,
    pub local_status: watch::Receiver<LocalStatus>,
    pub network_status: watch::Receiver<NetworkStatus>,
    pub ledger_stop: watch::Receiver<Option<SyncPhase>>,
}

impl StatusSampler {
    /// Registers the gauges, and returns the task that updates them.
    pub fn start<C: Clock>(
        self,
        clock: C,
        metrics: &NodeMetrics,
    ) -> impl Future<Output = ()> + use<C> {
        let node_gauges = NODE_GAUGES
            .map(|(name, help, sample)| (metrics.registry.add_gauge(name, help), sample));
        let producer_gauges = self.mesh.clone().map(|mesh| {
            (
                mesh,
                PRODUCER_GAUGES
                    .map(|(name, help, sample)| (metrics.registry.add_gauge(name, help), sample)),
                RegionMetrics::new(&metrics.registry, metrics.regions.clone()),
            )
        });
        let (activities, turns) = (metrics.activities.clone(), metrics.turns.clone());
        async move {
            let mut position = (0, 0);
            loop {
                self.report_sync_progress(&activities, &mut position);
                node_gauges
                    .iter()
                    .for_each(|(gauge, sample)| gauge.set(sample(&self)));
                if let Some((mesh, gauges, regions)) = &producer_gauges {
                    let epoch = self.local_status.borrow().epoch.clone();
                    regions.sample_regions(mesh, &epoch);
                    (mesh.status).set_caught_up(self.local_status.borrow().is_ready);
                    turns.record_reports(mesh.status.list_producer_reports());
                    gauges
                        .iter()
                        .for_each(|(gauge, sample)| gauge.set(sample(mesh)));
                }
                clock.sleep(SAMPLE_INTERVAL).await;
            }
        }
    }

    /// A node waits for catch-up while it knows of a later final block, and otherwise for finality.
    /// `previous` is the final height and the number of snapshot parts at the previous call.
    fn report_sync_progress(&self, activities: &Activities, previous: &mut (u64, u32)) {
        let (height, network) = (self.get_final_height(), self.network_status.borrow());
        let part_count = network.snapshot.map(|status| status.imported_part_count);
        let peer_height = network
            .handshake_height
            .max(network.ready_height.unwrap_or(0));
        let is_catching_up = peer_height > height || part_count.is_some();
        activities.catch_up.set_busy(is_catching_up);
        activities.finality.set_busy(!is_catching_up);
        let position = (height, part_count.unwrap_or(0));
        if std::mem::replace(previous, position) != position {
            activities.catch_up.record_progress();
            activities.finality.record_progress();
        }
    }

    fn get_final_height(&self) -> u64 {
        self.local_status.borrow().header.height
    }
}
