//! Keeps the two producers of a pair from dialling each other at the same time for ever.
//!
//! The network refuses a peer's connection while its own dial to that peer is open, which takes two
//! round trips. If that exceeds the pause between dials, each side refuses the other without end.
//! So the producer with the higher key suspends its dials periodically. It cannot stop for good,
//! because the other side may lack its address.

use std::time::Duration;

use commonware_cryptography::ed25519::PublicKey;
use commonware_p2p::authenticated::lookup::Oracle;
use commonware_p2p::{Address, AddressableManager, AddressableTrackedPeers};
use commonware_runtime::Clock;
use commonware_utils::ordered::Map;
use tokio::sync::watch;

use super::network_config::UNKNOWN_SOCKET;

const DIAL_PERIOD: Duration = Duration::from_secs(1);
/// Five round trips suffice for the peer to connect, so this covers round trips of 400 ms.
const SUSPENSION_PERIOD: Duration = Duration::from_secs(2);

/// The other producers of the current epoch, with their configured addresses.
pub(super) type PeerSet = Vec<(PublicKey, Option<Address>)>;

/// Tells the network which of `peer_sets` to accept and which to dial, until their sender is dropped.
pub(super) async fn schedule_dials(
    clock: impl Clock,
    mut oracle: Oracle<PublicKey>,
    local_key: PublicKey,
    mut peer_sets: watch::Receiver<PeerSet>,
) {
    let mut is_suspended = false;
    for set_index in 0.. {
        let (mut dialled_peers, mut inbound_peers) = (Vec::new(), Vec::new());
        for (key, address) in peer_sets.borrow_and_update().iter().cloned() {
            match address {
                Some(address) if !is_suspended || local_key < key => {
                    dialled_peers.push((key, address))
                }
                // A changed address would close the peer's connection.
                _ => {
                    inbound_peers.push((key, address.unwrap_or(Address::Symmetric(UNKNOWN_SOCKET))))
                }
            }
        }
        // The network accepts connections from the second set, but never dials it.
        let tracked_peers = AddressableTrackedPeers::new(
            Map::from_iter_dedup(dialled_peers),
            Map::from_iter_dedup(inbound_peers),
        );
        oracle.track(set_index, tracked_peers);
        let period = if is_suspended {
            SUSPENSION_PERIOD
        } else {
            DIAL_PERIOD
        };
        is_suspended = tokio::select! {
            biased;
            result = peer_sets.changed() => match result {
                Ok(()) => false,
                Err(_) => return,
            },
            () = clock.sleep(period) => !is_suspended,
        };
    }
}
