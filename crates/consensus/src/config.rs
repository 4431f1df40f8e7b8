//! Local consensus settings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use meterchain_crypto::ProducerKeys;
use meterchain_platform::{Clocks, PeerFilter};
use meterchain_transport::{DatagramSocket, NetworkKeys};
use meterchain_types::{Hash, Lineage, Name};

/// The arguments of [`crate::start`].
#[derive(Clone)]
pub struct ConsensusConfig {
    /// Separates the votes and connections of different chains.
    pub chain_id: Hash,
    /// Separates the connections of different incarnations, and their votes if the rules say so.
    pub lineage: Lineage,
    /// This producer's keys.
    pub keys: ProducerKeys,
    /// A peer must have one of these keys.
    pub network_keys: NetworkKeys,
    /// The mesh's listening socket.
    pub listen_address: SocketAddr,
    /// The UDP socket at `listen_address`. Without one, distant producers are reached over TCP.
    pub datagram_socket: Option<Arc<dyn DatagramSocket>>,
    /// Each producer's `host:port`. A producer without an entry can still connect to this one.
    pub peer_addresses: BTreeMap<Name, String>,
    /// Applies to every message sent or received.
    pub peer_filter: Arc<dyn PeerFilter>,
    /// The wall clock, which the producers compare.
    pub clocks: Clocks,
}
