//! The node's configuration file.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use meterchain_api::ApiConfig;
use meterchain_archive::ArchiveConfig;
use meterchain_mempool::{AdmissionConfig, MempoolConfig};
use meterchain_network::{NetworkConfig, NetworkLimits, SnapshotPolicy};
use meterchain_platform::PeerFilter;
use meterchain_transport::NetworkKeys;
use meterchain_types::{Hash, Name};
use serde::{Deserialize, Serialize};

/// The settings of one node. None of them can change a block verdict.
#[derive(Clone, Debug, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's name in logs and handshakes.
    pub name: String,
    /// The genesis file.
    pub genesis_file: PathBuf,
    /// The directory of blocks, state and journals. It is created if missing.
    pub data_directory: PathBuf,
    /// An existing directory that outlasts `data_directory`, for the records of created chains and of
    /// recoveries. The default is beside the key file and the genesis file, so set it if those are read-only.
    pub record_directory: Option<PathBuf>,
    /// The address of the HTTP API.
    #[serde(default = "get_default_api_address")]
    pub api_address: SocketAddr,
    /// The size of the worker pool. The default is the number of cores, at most 16.
    pub worker_threads: Option<usize>,
    /// A JSON file of `FaultControls`. Only a devnet genesis accepts it.
    pub fault_controls_file: Option<PathBuf>,
    /// Present on a node that votes.
    pub producer: Option<ProducerConfig>,
    /// The connections for block relay and catch-up.
    pub relay: RelayConfig,
    /// Ignored. Every file that release 0.4.0 wrote has this section.
    #[serde(default, skip_serializing)]
    pub timeouts: serde::de::IgnoredAny,
    /// The limits of the HTTP API.
    #[serde(default)]
    pub api: ApiConfig,
    /// The limits of the mempool.
    #[serde(default)]
    pub mempool: MempoolConfig,
    /// The limits of transaction admission.
    #[serde(default)]
    pub admission: AdmissionConfig,
    /// The retention of final blocks.
    #[serde(default)]
    pub storage: StorageConfig,
    /// The directory or S3 bucket to which the node moves old blocks and writes snapshots.
    pub archive: Option<ArchiveConfig>,
}

/// The settings of a node that votes.
#[derive(Clone, Debug, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields)]
pub struct ProducerConfig {
    /// The producer's 32-byte seed in hex, readable only by its owner and its group.
    pub key_file: PathBuf,
    /// The address on which other producers connect.
    pub listen_address: SocketAddr,
    /// Each producer's `host:port`, by producer name.
    #[serde(default)]
    pub peers: BTreeMap<Name, String>,
}

/// The connections for block relay and catch-up.
#[derive(Clone, Debug, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields)]
pub struct RelayConfig {
    /// The address on which followers and syncing nodes connect.
    pub listen_address: SocketAddr,
    /// The `host:port` under which other nodes reach `listen_address`.
    pub advertised_address: Option<String>,
    /// The relay `host:port` of a few other nodes. Producers and followers can share one list.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// The secrets that admit a node to the network, one on each line, readable by their owner alone.
    /// The node follows changes to the file.
    #[serde(default = "get_default_network_key_file")]
    pub network_key_file: PathBuf,
}

/// The retention of final blocks.
#[derive(Clone, Debug, Default, Serialize, Deserialize, documented::DocumentedFields)]
#[serde(deny_unknown_fields, default)]
pub struct StorageConfig {
    /// The byte budget of history. By default a producer without an archive keeps everything, and other
    /// nodes keep 20 GiB.
    pub retention_bytes: Option<u64>,
    /// Keeps every block on the local disk, whatever the node's role.
    pub archive: bool,
    /// The node stops cleanly when the disk has less free space.
    pub min_free_bytes: Option<u64>,
    /// The memory budget for state pages. The default is 384 MiB.
    pub state_cache_bytes: Option<usize>,
    /// An empty node that prunes starts from a snapshot if the chain has reached this height. The
    /// default is 1,200.
    pub snapshot_sync_min_height: Option<u64>,
}

/// The name of the network key's file, which is created next to the genesis file.
pub const NETWORK_KEY_FILE: &str = "network.key";
/// The name from which a devnet derives its network key.
pub const DEVNET_NETWORK_KEY_NAME: &str = "network";

const DEFAULT_SNAPSHOT_SYNC_MIN_HEIGHT: u64 = 1_200;
const DEFAULT_RETENTION_BYTES: u64 = 20 << 30;

fn get_default_api_address() -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 8480))
}

fn get_default_network_key_file() -> PathBuf {
    NETWORK_KEY_FILE.into()
}

impl NodeConfig {
    /// Returns a follower's configuration with default limits.
    pub fn new(
        name: String,
        genesis_file: PathBuf,
        data_directory: PathBuf,
        relay: RelayConfig,
    ) -> Self {
        Self {
            name,
            genesis_file,
            data_directory,
            record_directory: None,
            relay,
            api_address: get_default_api_address(),
            worker_threads: None,
            fault_controls_file: None,
            producer: None,
            timeouts: serde::de::IgnoredAny,
            api: ApiConfig::default(),
            mempool: MempoolConfig::default(),
            admission: AdmissionConfig::default(),
            storage: StorageConfig::default(),
            archive: None,
        }
    }

    /// Returns when the node may replace its history by a snapshot. One that keeps every block never
    /// does, nor one that starts at a `final_height` with blocks that it may still have to archive.
    pub fn get_snapshot_policy(&self, final_height: u64) -> SnapshotPolicy {
        let min_height = self.storage.snapshot_sync_min_height;
        match self.get_retention_bytes() {
            None => SnapshotPolicy::Never,
            Some(_) if final_height > 0 && self.writes_archive() => SnapshotPolicy::Never,
            Some(_) => SnapshotPolicy::Preferred {
                min_height: min_height.unwrap_or(DEFAULT_SNAPSHOT_SYNC_MIN_HEIGHT),
            },
        }
    }

    /// Returns the relay's settings for a node whose history ends at `final_height`.
    pub fn create_network_config(
        &self,
        chain_id: Hash,
        network_keys: NetworkKeys,
        peer_filter: Arc<dyn PeerFilter>,
        final_height: u64,
    ) -> NetworkConfig {
        let must_vote_soon = self.producer.is_some() && !self.writes_archive();
        let snapshot_policy = match self.get_snapshot_policy(final_height) {
            // It keeps its blocks, and fetches those in between afterwards.
            SnapshotPolicy::Never if must_vote_soon && self.storage.archive => {
                SnapshotPolicy::OnlyWhenFaster
            }
            SnapshotPolicy::Never if must_vote_soon => SnapshotPolicy::WhenFaster {
                min_height: u64::MAX,
            },
            SnapshotPolicy::Preferred { min_height } if must_vote_soon => {
                SnapshotPolicy::WhenFaster { min_height }
            }
            // The host then restarts the writer to import from its archive, or names the missing blocks.
            SnapshotPolicy::Never if self.get_retention_bytes().is_some() => {
                SnapshotPolicy::WhenPruned
            }
            policy => policy,
        };
        NetworkConfig {
            node_name: self.name.clone(),
            chain_id,
            listen_address: self.relay.listen_address,
            advertised_address: self.relay.advertised_address.clone(),
            seed_addresses: self.relay.seeds.clone(),
            network_keys,
            peer_filter,
            snapshot_policy,
            limits: NetworkLimits::default(),
        }
    }

    fn writes_archive(&self) -> bool {
        self.archive
            .as_ref()
            .is_some_and(|archive| !archive.read_only)
    }

    /// Returns the byte budget of history, or `None` if every block is kept.
    pub fn get_retention_bytes(&self) -> Option<u64> {
        let default_bytes =
            (self.producer.is_none() || self.writes_archive()).then_some(DEFAULT_RETENTION_BYTES);
        self.storage
            .retention_bytes
            .or(default_bytes)
            .filter(|_| !self.storage.archive)
    }
}
