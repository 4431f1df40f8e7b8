//! What the network layer needs from the node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meterchain_types::{EpochConfig, FinalBlock, SignedHeader, SignedTransaction};

/// The node's last applied final block and its role.
#[derive(Clone)]
pub struct LocalStatus {
    /// The header of the last applied final block.
    pub header: Arc<SignedHeader>,
    /// The epoch of the block after `header`.
    pub epoch: Arc<EpochConfig>,
    /// The size of the state after `header`.
    pub state_bytes: u64,
    /// Whether the node has caught up since it started.
    pub is_ready: bool,
    /// Whether the node votes in `epoch`, which makes it a root of the relay tree.
    pub is_producer: bool,
    /// How late a producer gets blocks, which it reports as the delay of its path.
    pub quorum_delay: Duration,
    /// Returns whether the other producers could finalize blocks without this one's learning of them.
    /// It is a function because silence causes no update.
    pub is_cut_off: Arc<dyn Fn() -> bool + Send + Sync>,
    /// Whether it sends its votes and chunks to other regions, in datagrams that a full queue drops.
    pub has_distant_peers: bool,
}

/// The verified content of a snapshot manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotInfo {
    /// The height of the snapshot's block.
    pub height: u64,
    /// The number of parts.
    pub part_count: u32,
}

/// The reachable peer with the oldest block, when none has the node's next one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PrunedPeer {
    /// The height of that block.
    pub first_height: u64,
}

/// The reason for which the node refused a manifest or a part.
#[derive(Clone, Debug, thiserror::Error)]
#[error("snapshot rejected: {0}")]
pub struct SnapshotRejected(pub String);

impl SnapshotRejected {
    fn unsupported() -> Self {
        Self("the host does not import snapshots".to_owned())
    }
}

/// The node, as the network layer calls it. By default it neither serves nor imports snapshots.
pub trait Host: Clone + Send + Sync + 'static {
    /// Takes consecutive final blocks, the last of which has a certificate. Their parent links,
    /// header signatures, body commitments and certificates are verified. The first may be blocks
    /// that the node has obtained by itself meanwhile. The next call waits for this one.
    fn deliver_final(&self, blocks: Vec<FinalBlock>) -> impl Future<Output = ()> + Send;

    /// Takes an unverified message that the parent passed to `Network::publish_stream`. The
    /// connection to the parent is not read until the call returns.
    fn deliver_stream(&self, message: Bytes) -> impl Future<Output = ()> + Send;

    /// Takes unverified transactions from a child. Calls overlap, up to a limit for each child.
    fn deliver_transactions(
        &self,
        transactions: Vec<SignedTransaction>,
    ) -> impl Future<Output = ()> + Send;

    /// Pins a recent final state, and returns its height and manifest.
    fn get_snapshot_manifest(&self) -> impl Future<Output = Option<(u64, Bytes)>> + Send {
        async { None }
    }

    /// Returns a part of the snapshot at `height`, if that is still pinned.
    fn read_snapshot_part(
        &self,
        _height: u64,
        _index: u32,
    ) -> impl Future<Output = Option<Bytes>> + Send {
        async { None }
    }

    /// Returns whether a snapshot may replace the node's history. `peer` is `None` if some peer may have
    /// the node's next block.
    fn accepts_snapshot(&self, _peer: Option<PrunedPeer>) -> impl Future<Output = bool> + Send {
        async { true }
    }

    /// Verifies a manifest and starts an import, discarding any unfinished one.
    fn begin_snapshot(
        &self,
        _manifest: Bytes,
    ) -> impl Future<Output = Result<SnapshotInfo, SnapshotRejected>> + Send {
        async { Err(SnapshotRejected::unsupported()) }
    }

    /// Verifies and stores a part. Parts arrive in index order.
    fn import_snapshot_part(
        &self,
        _index: u32,
        _part: Bytes,
    ) -> impl Future<Output = Result<(), SnapshotRejected>> + Send {
        async { Err(SnapshotRejected::unsupported()) }
    }

    /// Installs the imported snapshot. The next delivered block is the child of its block.
    fn finish_snapshot(&self) -> impl Future<Output = Result<(), SnapshotRejected>> + Send {
        async { Err(SnapshotRejected::unsupported()) }
    }
}
