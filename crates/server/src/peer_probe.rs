//! Finds the producers whose consensus port this node reaches. A future producer is not in the mesh,
//! so only this shows whether its epoch could start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::ReachablePeers;
use meterchain_node::ProducerConfig;
use meterchain_transport::{NetworkKeys, probe_listener};
use meterchain_types::PublicKey;
use parking_lot::Mutex;
use tokio::time::sleep;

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

#[cfg(test)]
mod tests {
    use commonware_runtime::{Listener, Stream};
    use meterchain_transport::{ProbeReply, bind_listener};

    use super::*;

    /// The runtime has one thread, so no probe runs between the change of the key and the assertion.
    #[tokio::test]
    #[should_panic(expected = "known issue: a probe's result outlasts the shared network key")]
    async fn known_issue_peer_is_unreachable_once_the_shared_key_is_deleted() {
        let reply = ProbeReply {
            producer_key: [3; 32],
            network_keys: NetworkKeys::new(&[[1; 32]]),
        };
        let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
        let mut listener = listener.with_probe_reply(Some(reply));
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((_, _sink, mut stream)) = listener.accept().await {
                stream.recv(1).await.ok();
            }
        });
        let config = ProducerConfig {
            key_file: "producer.key".into(),
            listen_address: address,
            peers: [("p1".parse().unwrap(), address.to_string())].into(),
        };
        let network_keys = NetworkKeys::new(&[[1; 32], [2; 32]]);
        let peers = start_peer_probes(&config, &network_keys);
        let is_reachable = || matches!(peers.lock().keys.get("p1"), Some(Some(_)));
        while !is_reachable() {
            sleep(Duration::from_millis(10)).await;
        }
        network_keys.replace_keys(&[[2; 32]]);
        assert!(
            !is_reachable(),
            "known issue: a probe's result outlasts the shared network key"
        );
    }
}
