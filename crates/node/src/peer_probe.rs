//! Finds the producers whose consensus port this node reaches. A future producer is not in the mesh,
//! so only this shows whether its epoch could start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meterchain_api::ReachablePeers;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::ProducerConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// Returns the port of each entry of `config.peers` whose address accepted the latest TCP connection.
pub(crate) fn start_peer_probes(config: &ProducerConfig) -> Arc<Mutex<ReachablePeers>> {
    let peers = Arc::new(Mutex::new(ReachablePeers {
        own_port: config.listen_address.port(),
        ports: BTreeMap::new(),
    }));
    for (name, address) in config.peers.clone() {
        let (peers, name) = (peers.clone(), name.to_string());
        tokio::spawn(async move {
            loop {
                let connecting = async { TcpStream::connect(&address).await?.peer_addr() };
                match timeout(CONNECT_TIMEOUT, connecting).await {
                    Ok(Ok(socket)) => peers.lock().ports.insert(name.clone(), socket.port()),
                    _ => peers.lock().ports.remove(&name),
                };
                sleep(PROBE_INTERVAL).await;
            }
        });
    }
    peers
}
