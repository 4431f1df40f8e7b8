//! What a process or a simulation supplies to a node.

use std::path::PathBuf;
use std::sync::Arc;

use meterchain_api::SyncReport;
use meterchain_chain::ChainState;
use meterchain_crypto::ProducerKeys;
use meterchain_platform::{Clocks, PeerFilter, WorkerPool};
use meterchain_storage::{FileSystem, HistoryStore, StateStore};
use meterchain_transport::{DatagramSocket, NetworkKeys};
use meterchain_types::{FinalBlock, PublicKey};

/// Receives what a node may tell its clients.
pub trait NodeListener: Send + Sync {
    /// Takes each final block, in order, once it and a certificate that covers it are on disk.
    fn publish_final(&self, block: &FinalBlock, state: &ChainState);

    /// Follows each [`Self::publish_final`], on a thread for which no client waits.
    fn release_blocks(&self);

    /// Takes a follower's newest final blocks as soon as they are verified, before their replay.
    fn publish_certified(&self, block: &FinalBlock);

    /// Takes note of a recovery that abandons the node's blocks, and whose signers were the operator's
    /// keys at an earlier block only. It is genuine only if the node's branch has ended.
    fn report_disputed_branch(&self);

    /// Takes the node's position whenever it may have changed.
    fn publish_sync_report(&self, report: SyncReport);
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
