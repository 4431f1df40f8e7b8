//! Settings of the network layer.

use std::net::SocketAddr;
use std::sync::Arc;

use meterchain_platform::PeerFilter;
use meterchain_transport::NetworkKeys;
use meterchain_types::Hash;

/// The identity, addresses and limits of one node.
#[derive(Clone)]
pub struct NetworkConfig {
    /// The name that peers log and pass to their [`PeerFilter`].
    pub node_name: String,
    /// Peers with another chain id are refused.
    pub chain_id: Hash,
    /// The socket to listen on.
    pub listen_address: SocketAddr,
    /// The `host:port` that peers dial. The default is `listen_address`, in which peers replace an
    /// unspecified IP address by the source address of the connection.
    pub advertised_address: Option<String>,
    /// The `host:port` of a few other nodes. The node's own address is ignored.
    pub seed_addresses: Vec<String>,
    /// The node exchanges messages only with peers that have one of these keys.
    pub network_keys: NetworkKeys,
    /// Closes connections to unreachable peers.
    pub peer_filter: Arc<dyn PeerFilter>,
    /// When to download a snapshot instead of blocks.
    pub snapshot_policy: SnapshotPolicy,
    /// Resource limits.
    pub limits: NetworkLimits,
}

impl NetworkConfig {
    pub(crate) fn get_advertised_address(&self) -> String {
        (self.advertised_address.clone()).unwrap_or_else(|| self.listen_address.to_string())
    }
}

/// When a node downloads a snapshot instead of the blocks before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotPolicy {
    /// Only replay blocks. For nodes that must keep the whole history.
    Never,
    /// When no reachable peer keeps the next block.
    WhenPruned,
    /// As `WhenPruned`, and also when the node is at genesis and far behind.
    Preferred {
        /// The lowest certified height at which a node at genesis takes a snapshot.
        min_height: u64,
    },
    /// When a peer has the next block, but the replay would take longer.
    OnlyWhenFaster,
    /// As `Preferred`, and also whenever the replay would take longer. A quorum can be waiting for a
    /// producer.
    WhenFaster {
        /// See [`Self::Preferred`].
        min_height: u64,
    },
}

/// Bounds on the resources that peers can make a node use.
#[derive(Clone, Copy, Debug)]
pub struct NetworkLimits {
    /// The maximum number of children of a producer.
    pub producer_fan_out: usize,
    /// The maximum number of children of a follower.
    pub follower_fan_out: usize,
    /// The maximum number of deeper followers that send transactions straight to a producer.
    pub max_shortcut_count: usize,
    /// The maximum number of accepted connections, children and shortcuts included.
    pub max_inbound_connections: usize,
    /// The largest frame from a parent or a catch-up peer. It holds the longest run of default-sized
    /// blocks that leaders leave to one certificate. A longer one is fetched only as a last resort.
    pub max_frame_bytes: usize,
    /// A child with more unsent bytes than this is disconnected.
    pub max_child_queue_bytes: usize,
    /// The rate at which old blocks and snapshot parts are served to all peers together.
    pub serving_bytes_per_second: u64,
    /// The number of those responses that are produced at a time.
    pub serving_thread_count: usize,
    /// The number of block ranges that a catch-up requests at a time.
    pub max_range_requests: usize,
}

impl Default for NetworkLimits {
    fn default() -> Self {
        Self::from_core_count(2)
    }
}

impl NetworkLimits {
    /// Returns limits at which a peer with `core_count` cores can feed another one's replay, and keeps
    /// three quarters of them for itself.
    pub fn from_core_count(core_count: usize) -> Self {
        Self {
            producer_fan_out: 4,
            follower_fan_out: 8,
            max_shortcut_count: 64,
            max_inbound_connections: 192,
            max_frame_bytes: 96 << 20,
            max_child_queue_bytes: 16 << 20,
            serving_bytes_per_second: (core_count.max(2) as u64).saturating_mul(40 << 20),
            serving_thread_count: (core_count / 4).max(1),
            max_range_requests: core_count.saturating_mul(2).clamp(4, 16),
        }
    }
}
