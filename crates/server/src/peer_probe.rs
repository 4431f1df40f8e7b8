//! Finds the producers whose consensus port this node reaches. A future producer is not in the mesh,
//! so only this shows whether its epoch could start.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use meterchain_api::{PeerProbe, ReachablePeers};
use meterchain_node::ProducerConfig;
use meterchain_transport::{NetworkKeys, probe_listener};
use meterchain_types::PublicKey;
use parking_lot::Mutex;
use tokio::time::sleep;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_INTERVAL: Duration = Duration::from_secs(4);
/// The probes of one minute, of which the fastest has not waited for a busy peer.
const ROUND_TRIP_SAMPLE_COUNT: usize = 15;

/// The latest probe of each address in `producer.peers` that accepts connections.
#[derive(Clone)]
pub(crate) struct PeerProbes {
    network_keys: NetworkKeys,
    by_name: Arc<Mutex<BTreeMap<String, Probe>>>,
}

struct Probe {
    start_time: Instant,
    /// `None` for another program.
    producer_key: Option<PublicKey>,
    /// Returns whether the peer had one of the given keys.
    shares_key: Box<dyn Fn(&NetworkKeys) -> bool + Send>,
    min_round_trip: Duration,
}

impl PeerProbes {
    pub fn start(config: &ProducerConfig, network_keys: &NetworkKeys) -> Self {
        let probes = Self {
            network_keys: network_keys.clone(),
            by_name: Arc::default(),
        };
        for (name, address) in config.peers.clone() {
            tokio::spawn(probes.clone().probe_peer(name.to_string(), address));
        }
        probes
    }

    async fn probe_peer(self, name: String, address: String) {
        let mut round_trips = VecDeque::new();
        loop {
            let start_time = Instant::now();
            if let Ok(answer) = probe_listener(&address, CONNECT_TIMEOUT).await {
                round_trips.truncate(ROUND_TRIP_SAMPLE_COUNT - 1);
                round_trips.push_front(
                    answer
                        .as_ref()
                        .map_or(CONNECT_TIMEOUT, |answer| answer.round_trip),
                );
                let probe = Probe {
                    start_time,
                    producer_key: (answer.as_ref()).map(|answer| PublicKey(answer.producer_key)),
                    shares_key: Box::new(move |keys| {
                        answer.as_ref().is_none_or(|answer| answer.shares_key(keys))
                    }),
                    min_round_trip: round_trips.iter().copied().min().unwrap_or_default(),
                };
                self.by_name.lock().insert(name.clone(), probe);
            } else {
                self.by_name.lock().remove(&name);
            }
            sleep(PROBE_INTERVAL).await;
        }
    }

    /// Leaves out the peers without any of the current network keys, which the mesh would refuse.
    pub fn describe_peers(&self, regions: Vec<Vec<String>>) -> ReachablePeers {
        let (mut keys, mut probes) = (BTreeMap::new(), BTreeMap::new());
        for (name, probe) in self.by_name.lock().iter() {
            if (probe.shares_key)(&self.network_keys) {
                keys.insert(name.clone(), probe.producer_key);
                let timing = PeerProbe {
                    age_ms: probe.start_time.elapsed().as_millis() as u64,
                    round_trip_ms: probe.min_round_trip.as_millis() as u64,
                };
                probes.extend(probe.producer_key.map(|_| (name.clone(), timing)));
            }
        }
        ReachablePeers {
            keys,
            probes,
            regions,
        }
    }
}

#[cfg(test)]
mod tests {
    use commonware_runtime::{Listener, Stream};
    use meterchain_transport::{ProbeReply, bind_listener};

    use super::*;

    /// The runtime has one thread, so no probe runs between the change of the key and the assertion.
    #[tokio::test]
    async fn peer_is_unreachable_once_the_shared_key_is_deleted() {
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
        let peers = PeerProbes::start(&config, &network_keys);
        let is_reachable = || {
            matches!(
                peers.describe_peers(Vec::new()).keys.get("p1"),
                Some(Some(_))
            )
        };
        while !is_reachable() {
            sleep(Duration::from_millis(10)).await;
        }
        network_keys.replace_keys(&[[2; 32]]);
        assert!(
            !is_reachable(),
            "a probe's result outlasts the shared network key"
        );
    }
}
