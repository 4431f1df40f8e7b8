//! What a process or a simulation supplies to a node.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use meterchain_chain::ChainState;
use meterchain_crypto::ProducerKeys;
use meterchain_platform::{Clocks, PeerFilter, WorkerPool};
use meterchain_storage::{FileSystem, HistoryStore, StateStore};
use meterchain_transport::{DatagramSocket, NetworkKeys};
use meterchain_types::{Block, FinalBlock, PublicKey};

/// Receives what a node may tell its clients.
pub trait NodeListener: Send + Sync {
    /// Takes each final block, in order, once it and a certificate that covers it are on disk.
    fn publish_final(&self, block: &FinalBlock, state: &ChainState);

    /// Takes a follower's newest final blocks as soon as they are verified, before their replay.
    fn publish_certified(&self, _block: &Block) {}

    /// Takes `true` once the node has caught up, and `false` if it stops applying blocks.
    fn set_ready(&self, is_ready: bool);

    /// Called once a divergence or a conflict has stopped the ledger.
    fn report_divergence(&self) {
        self.set_ready(false);
    }

    /// Called once the node has seen conflicting certificates.
    fn report_conflict(&self) {}

    /// Takes `true` from when peers have pruned the node's next block until the node applies one.
    fn set_branch_unknown(&self, _is_unknown: bool) {}

    /// Takes `true` when the node falls several final blocks behind, and `false` when it recovers.
    fn set_lagging(&self, _is_lagging: bool) {}

    /// Takes `true` when a producer is cut off from the quorum that makes the blocks.
    fn set_isolated(&self, _is_isolated: bool) {}

    /// Takes whether the node is a follower whose source of blocks answers its pings.
    fn set_connected(&self, _is_connected: bool) {}

    /// Takes the function that returns whether the node is a producer that is not cut off.
    fn set_mesh_check(&self, _is_connected: Box<dyn Fn() -> bool + Send + Sync>) {}

    /// Takes the longest time that blocks need from the producers into the node's state, if known.
    fn set_max_delay(&self, _max_delay: Option<Duration>) {}
}

/// What a node gets from its machine. A simulation supplies its own of each.
pub struct NodeResources {
    /// The keys that `NodeConfig::producer` refers to.
    pub producer_keys: Option<ProducerKeys>,
    /// The keys that `RelayConfig::network_key_file` refers to.
    pub network_keys: NetworkKeys,
    /// The UDP socket at `ProducerConfig::listen_address`.
    pub datagram_socket: Option<Arc<dyn DatagramSocket>>,
    /// The block log.
    pub history: HistoryStore,
    /// The state checkpoints.
    pub state_store: StateStore,
    /// A directory for the snapshots that the node serves. The node deletes its contents.
    pub snapshot_files: Arc<dyn FileSystem>,
    /// The wall and CPU clocks.
    pub clocks: Clocks,
    /// The threads for signatures, execution and hashing.
    pub workers: WorkerPool,
    /// The peers that the node may exchange messages with.
    pub peer_filter: Arc<dyn PeerFilter>,
    /// Where [`Evidence`](crate::Evidence) is saved. With `None`, a divergence stops the node.
    pub evidence_directory: Option<PathBuf>,
}

impl NodeResources {
    /// Returns the signing key of a producer.
    pub fn get_producer_key(&self) -> Option<PublicKey> {
        Some(self.producer_keys.as_ref()?.signing_key().public_key())
    }
}
