//! The limits, timeouts and peer addresses of the mesh's connections.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use commonware_cryptography::ChaCha20Poly1305;
use commonware_cryptography::ed25519::PrivateKey;
use commonware_p2p::authenticated::lookup;
use commonware_p2p::{Address, Ingress};
use commonware_runtime::{Clock, Quota};
use commonware_stream::SakeCups;
use commonware_utils::{Hostname, NZU32, NZUsize};
use meterchain_transport::create_handshake;
use meterchain_types::Name;

use meterchain_crypto::get_namespace;

use super::dial_schedule::{Refusals, WaitingPeers};
use super::key_proof::KeyCheck;
use super::timed_handshake::TimedHandshake;
use crate::scheme::get_private_key;
use crate::{ConsensusConfig, ConsensusError, ConsensusStatus};

/// The largest message that [`MeshSender::send`](super::MeshSender::send) accepts.
pub const MAX_MESSAGE_BYTES: usize = 2 << 20;
/// Limits the TCP connect of a dial, which takes one round trip.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// Limits a whole dial, from the resolution of its address to the end of its handshake.
pub(super) const DIAL_TIMEOUT: Duration = CONNECT_TIMEOUT.saturating_mul(2);
/// The least time between the starts of two connections with one peer.
pub(super) const CONNECTION_COOLDOWN: Duration = Duration::from_millis(200);
/// The largest producer set. Each channel's mailbox holds this many bursts.
const MAX_PEERS: usize = 128;
/// Stands in where the network requires an address that it neither dials nor checks.
pub(super) const UNKNOWN_SOCKET: SocketAddr =
    SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

pub(super) fn create_network_config(
    clock: impl Clock,
    config: &ConsensusConfig,
    status: ConsensusStatus,
    refusals: Refusals,
    waiting_peers: WaitingPeers,
    key_check: KeyCheck,
) -> lookup::Config<TimedHandshake<SakeCups<PrivateKey, ChaCha20Poly1305>>> {
    lookup::Config {
        handshake: TimedHandshake {
            inner: create_handshake(get_private_key(&config.keys)),
            read_clock: Arc::new(move || clock.current()),
            status,
            refusals,
            waiting_peers,
            key_check,
        },
        namespace: get_namespace(
            b"meterchain/mesh/v1",
            &config.chain_id,
            config.lineage.get_current(),
        ),
        listen: config.listen_address,
        allow_private_ips: true,
        allow_dns: true,
        // Keys authenticate peers. Source addresses change with NAT and with replaced machines.
        bypass_ip_check: true,
        max_message_size: MAX_MESSAGE_BYTES as u32,
        max_peers_per_set: NZUsize!(MAX_PEERS),
        mailbox_size: NZUsize!(512),
        send_batch_size: NZUsize!(16),
        // Each side needs up to two round trips.
        handshake_timeout: 2 * CONNECT_TIMEOUT,
        dial_timeout: DIAL_TIMEOUT,
        peer_connection_cooldown: CONNECTION_COOLDOWN,
        max_concurrent_handshakes: NZU32!(512),
        // All producers of a devnet share one address.
        allowed_handshake_rate_per_ip: Quota::per_second(NZU32!(512)),
        allowed_handshake_rate_per_subnet: Quota::per_second(NZU32!(1_024)),
        ping_frequency: Duration::from_secs(2),
        dial_frequency: Duration::from_millis(20),
        tracked_peer_sets: NZUsize!(1),
        // Blocking only replaces the connection. A long exclusion would turn one double vote by a
        // restored producer into a lasting fault.
        block_duration: Duration::from_millis(200),
    }
}

/// Parses each `host:port`. Host names are resolved again at every dial.
pub(crate) fn parse_addresses(
    addresses: &BTreeMap<Name, String>,
) -> Result<BTreeMap<Name, Address>, ConsensusError> {
    let parse_address = |text: &str| {
        if let Ok(socket) = text.parse() {
            return Some(Address::Symmetric(socket));
        }
        let (host, port) = text.rsplit_once(':')?;
        let ingress = Ingress::Dns {
            host: Hostname::new(host).ok()?,
            port: port.parse().ok()?,
        };
        Some(Address::Asymmetric {
            ingress,
            egress: UNKNOWN_SOCKET,
        })
    };
    addresses
        .iter()
        .map(|(&name, address)| match parse_address(address) {
            Some(parsed) => Ok((name, parsed)),
            None => Err(ConsensusError::InvalidAddress {
                name,
                address: address.clone(),
            }),
        })
        .collect()
}
