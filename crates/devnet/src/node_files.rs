//! Each node's key and configuration file.

use std::fs;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::num::NonZeroUsize;

use meterchain_api::ApiConfig;
use meterchain_crypto::derive_devnet_key;
use meterchain_node::{
    DEVNET_NETWORK_KEY_NAME, NETWORK_KEY_FILE, NodeConfig, ProducerConfig, RelayConfig,
    StorageConfig,
};
use meterchain_server::{GatewayConfig, GatewayNodeConfig, write_key_file};

use crate::directory::{get_node_directory, replace_file};
use crate::{Devnet, NodeEntry, Role};

pub(crate) const FAULT_CONTROLS_FILE: &str = "faults.json";
const KEY_FILE: &str = "producer.key";
const COPY_RETENTION_BYTES: u64 = 20 << 30;
const FOLLOWER_SEED_COUNT: usize = 4;
const FOLLOWERS_PER_GATEWAY: usize = 3;
const MAX_WORKER_THREADS: usize = 16;

impl Devnet {
    pub(crate) fn create_node_files(&self, worker_threads: Option<usize>) -> anyhow::Result<()> {
        // The nodes are rarely all busy at once, so each gets twice its share of the cores.
        let core_count = std::thread::available_parallelism()?.get();
        let shared_threads =
            (2 * core_count / self.nodes().len()).clamp(1, core_count.min(MAX_WORKER_THREADS));
        let worker_threads =
            worker_threads.or((!self.manifest.is_distributed).then_some(shared_threads));
        self.create_network_key()?;
        for (index, node) in self.nodes().iter().enumerate() {
            let node_directory = get_node_directory(&self.directory, &node.name);
            fs::create_dir_all(&node_directory)?;
            if node.role.has_producer_keys() && !node_directory.join(KEY_FILE).exists() {
                write_key_file(
                    &node_directory.join(KEY_FILE),
                    &derive_devnet_key(&node.name).to_seed(),
                )?;
            }
            if node.role == Role::Gateway {
                let config = GatewayNodeConfig {
                    name: node.name.clone(),
                    genesis_file: "../../genesis.json".into(),
                    data_directory: node.data_directory.clone(),
                    api_address: self.get_listen_address(node, node.api_port),
                    fault_controls_file: Some(FAULT_CONTROLS_FILE.into()),
                    gateway: GatewayConfig {
                        followers: Vec::new(),
                    },
                    api: ApiConfig::for_devnet(),
                };
                self.write_gateway_config(node, config)?;
                continue;
            }
            let config = NodeConfig {
                worker_threads,
                fault_controls_file: Some(FAULT_CONTROLS_FILE.into()),
                // A throttle's signals wake every thread, and the node pays for that out of its share.
                api: ApiConfig {
                    io_threads: worker_threads
                        .and_then(|count| NonZeroUsize::new(count.div_ceil(2))),
                    ..ApiConfig::for_devnet()
                },
                // A node that keeps every block would search for those before a copy's first.
                storage: StorageConfig {
                    retention_bytes: (self.manifest.copy_of.is_some())
                        .then_some(COPY_RETENTION_BYTES),
                    ..StorageConfig::default()
                },
                ..NodeConfig::new(
                    node.name.clone(),
                    "../../genesis.json".into(),
                    node.data_directory.clone(),
                    self.create_relay_config(index),
                )
            };
            self.write_config(index, config)?;
        }
        Ok(())
    }

    /// Writes the network key unless it exists, and returns whether it was missing.
    pub(crate) fn create_network_key(&self) -> anyhow::Result<bool> {
        let path = self.directory.join(NETWORK_KEY_FILE);
        let is_missing = !path.exists();
        if is_missing {
            write_key_file(&path, &derive_devnet_key(DEVNET_NETWORK_KEY_NAME).to_seed())?;
        }
        Ok(is_missing)
    }

    /// Brings the configuration files in line with the manifest and keeps their other settings.
    pub(crate) fn update_node_files(&self) -> anyhow::Result<()> {
        for (index, node) in self.nodes().iter().enumerate() {
            let text = fs::read_to_string(self.get_config_path(&node.name))?;
            match node.role {
                Role::Gateway => self.write_gateway_config(node, toml::from_str(&text)?)?,
                _ => self.write_config(index, toml::from_str(&text)?)?,
            }
        }
        Ok(())
    }

    fn write_gateway_config(
        &self,
        node: &NodeEntry,
        mut config: GatewayNodeConfig,
    ) -> anyhow::Result<()> {
        config.data_directory = node.data_directory.clone();
        config.api_address = self.get_listen_address(node, node.api_port);
        config.gateway.followers = (self.select_followers(node).into_iter())
            .map(|follower| format!("{}:{}", follower.host, follower.consensus_port()))
            .collect();
        replace_file(
            &self.get_config_path(&node.name),
            toml::to_string(&config)?.as_bytes(),
        )
    }

    /// Divides the gateways evenly and in order among the followers, so that with as many of each in
    /// every region, each prefers one of its own. Its standbys are the next ones, its region's first.
    fn select_followers(&self, gateway: &NodeEntry) -> Vec<&NodeEntry> {
        let list_nodes =
            |role| Vec::from_iter(self.nodes().iter().filter(|node| node.role == role));
        let (gateways, mut followers) = (list_nodes(Role::Gateway), list_nodes(Role::Follower));
        let index = gateways
            .iter()
            .position(|node| *node == gateway)
            .unwrap_or(0);
        let first_index = index * followers.len() / gateways.len();
        followers.rotate_left(first_index);
        followers.sort_by_key(|follower| follower.region != gateway.region);
        followers.truncate(FOLLOWERS_PER_GATEWAY);
        followers
    }

    fn write_config(&self, index: usize, mut config: NodeConfig) -> anyhow::Result<()> {
        let node = &self.nodes()[index];
        config.data_directory = node.data_directory.clone();
        config.api_address = self.get_listen_address(node, node.api_port);
        config.relay = self.create_relay_config(index);
        if node.role == Role::Follower && self.nodes().iter().any(|node| node.role == Role::Gateway)
        {
            config.api.admin_address = Some(self.get_listen_address(node, node.consensus_port()));
        }
        if node.role.has_producer_keys() {
            let peers = self.list_voters().map(|peer| {
                Ok((
                    peer.name.parse()?,
                    format!("{}:{}", peer.host, peer.consensus_port()),
                ))
            });
            config.producer = Some(ProducerConfig {
                key_file: KEY_FILE.into(),
                listen_address: self.get_listen_address(node, node.consensus_port()),
                peers: peers.collect::<anyhow::Result<_>>()?,
            });
        }
        replace_file(
            &self.get_config_path(&node.name),
            toml::to_string(&config)?.as_bytes(),
        )
    }

    fn create_relay_config(&self, index: usize) -> RelayConfig {
        let node = &self.nodes()[index];
        let mut seeds: Vec<_> = self
            .list_voters()
            .filter(|peer| peer.name != node.name)
            .map(NodeEntry::get_relay_address)
            .collect();
        if node.role == Role::Follower {
            // Evenly spaced, so that a failure of consecutive producers leaves a seed.
            let seed_count = seeds.len().min(FOLLOWER_SEED_COUNT);
            seeds = (0..seed_count)
                .map(|seed_index| {
                    seeds[(index + seed_index * seeds.len() / seed_count) % seeds.len()].clone()
                })
                .collect();
        }
        RelayConfig {
            listen_address: self.get_listen_address(node, node.relay_port()),
            advertised_address: Some(node.get_relay_address()),
            seeds,
            network_key_file: format!("../../{NETWORK_KEY_FILE}").into(),
        }
    }

    fn list_voters(&self) -> impl Iterator<Item = &NodeEntry> {
        self.nodes()
            .iter()
            .take_while(|node| node.role.has_producer_keys())
    }

    fn get_listen_address(&self, node: &NodeEntry, port: u16) -> SocketAddr {
        let has_ipv6_host = self.nodes().iter().any(|node| node.host.starts_with('['));
        match (self.manifest.is_distributed, has_ipv6_host) {
            (true, true) => (Ipv6Addr::UNSPECIFIED, port).into(),
            (true, false) => (Ipv4Addr::UNSPECIFIED, port).into(),
            (false, _) => (node.host.parse().unwrap_or(Ipv4Addr::LOCALHOST), port).into(),
        }
    }
}
