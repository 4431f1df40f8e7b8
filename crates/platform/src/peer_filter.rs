//! Network partitions without operating-system privileges.

/// Decides which peers a node exchanges messages with.
pub trait PeerFilter: Send + Sync {
    /// Returns false while traffic to and from `node_name` must be dropped.
    fn is_reachable(&self, node_name: &str) -> bool;
}

/// The filter of every node outside a devnet.
#[derive(Clone, Copy, Debug)]
pub struct AllowAllPeers;

impl PeerFilter for AllowAllPeers {
    fn is_reachable(&self, _node_name: &str) -> bool {
        true
    }
}
