//! Finds the producers whose consensus port this node reaches. A future producer is not in the mesh,
//! so only this shows whether its epoch could start.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use meterchain_types::Name;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use crate::ProducerConfig;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(4);

/// Returns the names in `config.peers` whose address accepted the latest TCP connection.
pub(crate) fn start_peer_probes(config: &ProducerConfig) -> Arc<Mutex<BTreeSet<Name>>> {
    let reachable_names = Arc::new(Mutex::new(BTreeSet::new()));
    for (name, address) in config.peers.clone() {
        let reachable_names = reachable_names.clone();
        tokio::spawn(async move {
            loop {
                match timeout(CONNECT_TIMEOUT, TcpStream::connect(&address)).await {
                    Ok(Ok(_)) => reachable_names.lock().insert(name),
                    _ => reachable_names.lock().remove(&name),
                };
                sleep(PROBE_INTERVAL).await;
            }
        });
    }
    reachable_names
}
