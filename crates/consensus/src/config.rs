//! Local consensus settings.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use meterchain_crypto::ProducerKeys;
use meterchain_platform::{Clocks, PeerFilter};
use meterchain_transport::{DatagramSocket, NetworkKeys};
use meterchain_types::timing::{CERTIFICATION_TIMEOUT, LEADER_TIMEOUT};
use meterchain_types::{Hash, Name};
use serde::{Deserialize, Serialize};

use crate::ConsensusError;

/// The arguments of [`crate::start`].
#[derive(Clone)]
pub struct ConsensusConfig {
    /// Separates the votes and connections of different chains.
    pub chain_id: Hash,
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
    /// The engine's timeouts.
    pub timeouts: Timeouts,
}

/// The engine's timeouts. They affect progress, never safety.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, documented::DocumentedFields,
)]
#[serde(default, deny_unknown_fields)]
pub struct Timeouts {
    /// From entering a view until the vote to skip it, if there is no proposal. It must exceed one
    /// slot plus the clock difference between consecutive leaders.
    pub leader_ms: u64,
    /// From entering a view until the vote to skip it, if its proposal is not certified.
    pub certification_ms: u64,
    /// Between retransmissions of a vote to skip a view.
    pub retry_ms: u64,
    /// The silence after which a producer's views are skipped without waiting.
    pub skip_ms: u64,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            leader_ms: LEADER_TIMEOUT.as_millis() as u64,
            certification_ms: CERTIFICATION_TIMEOUT.as_millis() as u64,
            retry_ms: 500,
            skip_ms: 2_000,
        }
    }
}

impl Timeouts {
    /// Checks that the timeouts are in the order that the engine requires.
    pub fn validate(self) -> Result<(), ConsensusError> {
        let is_valid = (1..self.certification_ms).contains(&self.leader_ms)
            && self.certification_ms < self.skip_ms
            && (1..self.skip_ms).contains(&self.retry_ms);
        is_valid
            .then_some(())
            .ok_or(ConsensusError::InvalidTimeouts(self))
    }
}
