//! Finds the producers whose consensus port this node reaches. A future producer is not in the mesh,
//! so only this shows whether its epoch could start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::ReachablePeers;
use meterchain_transport::{NetworkKeys, probe_listener};
use meterchain_types::PublicKey;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::ProducerConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// Returns who answered the latest probe of each address in `config.peers`, except peers without any
/// of `network_keys`, which the mesh would refuse.
pub(crate) fn start_peer_probes(
    config: &ProducerConfig,
    network_keys: &NetworkKeys,
) -> Arc<Mutex<ReachablePeers>> {
    let peers = Arc::new(Mutex::new(ReachablePeers {
        keys: BTreeMap::new(),
    }));
    for (name, address) in config.peers.clone() {
        let (peers, name) = (peers.clone(), name.to_string());
        let network_keys = network_keys.clone();
        tokio::spawn(async move {
            loop {
                match probe_listener(&address, &network_keys, CONNECT_TIMEOUT).await {
                    Ok(reply) => peers.lock().keys.insert(name.clone(), reply.map(PublicKey)),
                    Err(_) => peers.lock().keys.remove(&name),
                };
                sleep(PROBE_INTERVAL).await;
            }
        });
    }
    peers
}
