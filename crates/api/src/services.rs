//! What the node provides to the API.

use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::Chain;
use meterchain_mempool::{Admission, Mempool};
use meterchain_models::{ReachablePeers, SkippedProducer};
use meterchain_platform::Clocks;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::PublicKey;

type SnapshotFuture = futures::future::BoxFuture<'static, Result<bytes::Bytes, String>>;

/// The parts of the node that the API uses.
pub struct Services {
    /// The name by which gateways know the node.
    pub node_name: String,
    /// Runs simulations.
    pub chain: Chain,
    /// Holds the final blocks and their indexes.
    pub history: HistoryStore,
    /// Holds the states of recent heights.
    pub state_store: StateStore,
    /// Holds the pending transactions.
    pub mempool: Mempool,
    /// Admits submitted transactions.
    pub admission: Admission,
    /// The clocks of simulations.
    pub clocks: Clocks,
    /// Returns the time since the machine's start, suspensions included, by which blocks age.
    pub read_boot_time: Arc<dyn Fn() -> Duration + Send + Sync>,
    /// Returns a snapshot manifest or part, or the reason why it is unavailable.
    pub read_snapshot: Arc<dyn Fn(SnapshotQuery) -> SnapshotFuture + Send + Sync>,
    /// Returns the body of `/metrics`.
    pub render_metrics: Arc<dyn Fn() -> String + Send + Sync>,
    /// Takes the error code of each refused transaction.
    pub record_refusal: Arc<dyn Fn(&str) + Send + Sync>,
    /// Returns the producers whose turns are being skipped, or `None` unless the node votes.
    pub list_skipped_producers: Arc<dyn Fn() -> Option<Vec<SkippedProducer>> + Send + Sync>,
    /// Returns the producers whose consensus port the node reaches, or `None` on a follower.
    pub list_reachable_peers: Arc<dyn Fn() -> Option<ReachablePeers> + Send + Sync>,
    /// The signing key of a node that is configured as a producer.
    pub producer_key: Option<PublicKey>,
    /// Whether the genesis allows publicly derivable keys.
    pub is_devnet: bool,
}

/// A request to [`Services::read_snapshot`].
#[derive(Clone, Copy, Debug)]
pub enum SnapshotQuery {
    /// The manifest of a snapshot, which the node takes if it has none that fits.
    Manifest {
        /// The lowest acceptable height. By default any recent snapshot fits.
        min_height: Option<u64>,
    },
    /// A part of a snapshot whose manifest was requested recently.
    Part {
        /// The height of the snapshot.
        height: u64,
        /// The index of the part.
        index: u32,
    },
}
