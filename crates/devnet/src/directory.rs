//! Creating and opening a devnet directory.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use meterchain_server::load_genesis;
use meterchain_types::{Hash, Name};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::control::ControlState;
use crate::genesis::{GenesisSettings, create_genesis};
use crate::manifest::{Manifest, NodeEntry, PORTS_PER_NODE, Role};
use crate::ports::get_preferred_port;
use crate::regions::RegionLayout;

const MANIFEST_FILE: &str = "devnet.json";
const LOCK_FILE: &str = "devnet.lock";
const MAX_NODE_COUNT: usize = 2_000;

/// The nodes of a new devnet.
#[derive(Clone, Debug)]
pub struct Topology {
    /// The number of producers in epoch 0.
    pub producer_count: u16,
    /// The number of nodes with producer keys outside epoch 0.
    pub standby_count: u16,
    /// The number of followers.
    pub follower_count: u16,
    /// The number of gateways.
    pub gateway_count: u16,
    /// The size of each node's worker pool. By default local nodes divide the cores between them.
    pub worker_threads: Option<usize>,
    /// `None` runs every node on this machine's loopback interface.
    pub placement: Option<Placement>,
    /// The regions of a devnet without a placement.
    pub regions: Option<RegionLayout>,
}

impl Topology {
    pub(crate) fn list_producer_names(&self) -> anyhow::Result<Vec<Name>> {
        let producers = list_roles(self)
            .into_iter()
            .take(self.producer_count.into());
        producers.map(|(name, _)| Ok(name.parse()?)).collect()
    }
}

/// The machines of a distributed devnet.
#[derive(Clone, Debug)]
pub struct Placement {
    /// Nodes are assigned to these hosts round-robin, producers first.
    pub hosts: Vec<String>,
    /// The API port of each host's first node.
    pub base_port: u16,
    /// The absolute path under which each node has a data directory with its name.
    pub data_directory: PathBuf,
}

/// A devnet directory.
#[derive(Clone, Debug)]
pub struct Devnet {
    pub(crate) directory: PathBuf,
    pub(crate) manifest: Manifest,
}

impl Devnet {
    /// Returns whether `directory` holds a devnet.
    pub fn exists(directory: &Path) -> bool {
        directory.join(MANIFEST_FILE).exists()
    }

    /// Opens an existing devnet, running or not.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        ensure!(
            Self::exists(directory),
            "{} is not a devnet directory: it has no {MANIFEST_FILE}; create one with `meterchain devnet up`",
            directory.display()
        );
        Ok(Self {
            directory: directory.canonicalize()?,
            manifest: read_json(&directory.join(MANIFEST_FILE))?,
        })
    }

    /// Writes the genesis, keys and configurations. With a placement, the files depend on the arguments alone.
    pub fn create(
        directory: &Path,
        topology: &Topology,
        settings: &GenesisSettings,
    ) -> anyhow::Result<Self> {
        let genesis = create_genesis(settings, &topology.list_producer_names()?)?;
        Self::create_files(directory, topology, &genesis, |_| Ok(()))
    }

    /// `add_files` runs once `genesis` is written, and before any node has a directory.
    pub(crate) fn create_files(
        directory: &Path,
        topology: &Topology,
        genesis: &impl Serialize,
        add_files: impl FnOnce(&mut Self) -> anyhow::Result<()>,
    ) -> anyhow::Result<Self> {
        let roles = list_roles(topology);
        ensure!(
            topology.gateway_count == 0 || topology.follower_count > 0,
            "gateways need a follower; add --followers 2"
        );
        ensure!(
            roles.len() <= MAX_NODE_COUNT,
            "a devnet has at most {MAX_NODE_COUNT} nodes, got {}",
            roles.len()
        );
        fs::create_dir_all(directory)
            .with_context(|| format!("cannot create directory {}", directory.display()))?;
        let directory = directory.canonicalize()?;
        // The lock file marks the files of an interrupted creation, which may be replaced.
        for name in ["genesis.json", "control.json", "nodes"] {
            ensure!(
                directory.join(LOCK_FILE).exists() || !directory.join(name).exists(),
                "{} already holds {name} but is not a devnet; choose another directory",
                directory.display()
            );
        }
        let mut nodes = assign_addresses(&directory, roles, topology.placement.as_ref())?;
        if let Some(regions) = &topology.regions {
            ensure!(
                topology.placement.is_none(),
                "--regions emulates links on one machine, and cannot be combined with --hosts"
            );
            regions.assign_regions(&mut nodes)?;
        }
        let mut devnet = Self {
            directory,
            manifest: Manifest {
                chain_id: Hash::ZERO,
                is_distributed: topology.placement.is_some(),
                nodes,
                regions: topology.regions.clone(),
                copy_of: None,
            },
        };
        let _lock = devnet.lock_directory()?;
        ensure!(
            !Self::exists(&devnet.directory),
            "{} already holds a devnet",
            devnet.directory.display()
        );
        let path = devnet.get_genesis_path();
        let write_genesis = || {
            let mut writer = BufWriter::new(File::create(&path)?);
            serde_json::to_writer(&mut writer, genesis)?;
            writer.flush()
        };
        write_genesis().with_context(|| format!("cannot write {}", path.display()))?;
        devnet.manifest.chain_id = load_genesis(&path)?.compute_chain_id();
        add_files(&mut devnet)?;
        devnet.create_node_files(topology.worker_threads)?;
        if !devnet.manifest.is_distributed {
            devnet
                .nodes()
                .iter()
                .try_for_each(|node| devnet.create_chain(node))?;
        }
        if topology.regions.is_some() {
            devnet.publish_faults(&mut ControlState::default())?;
        }
        devnet.save_manifest()?;
        Ok(devnet)
    }

    /// Returns the absolute path of the directory.
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Returns the chain id.
    pub fn chain_id(&self) -> Hash {
        self.manifest.chain_id
    }

    /// Returns the nodes, producers first.
    pub fn nodes(&self) -> &[NodeEntry] {
        &self.manifest.nodes
    }

    /// Returns the node called `name`.
    pub fn get_node(&self, name: &str) -> anyhow::Result<&NodeEntry> {
        self.nodes()
            .iter()
            .find(|node| node.name == name)
            .with_context(|| {
                let ranges = self
                    .nodes()
                    .chunk_by(|left, right| left.role == right.role)
                    .map(|group| match group {
                        [first, .., last] => format!("{} to {}", first.name, last.name),
                        _ => group[0].name.clone(),
                    });
                format!(
                    "unknown node {name:?}: the devnet has {}",
                    ranges.collect::<Vec<_>>().join(" and ")
                )
            })
    }

    /// Returns the nodes that `selector` names: a node, a region, a role such as `followers`, or a region's
    /// nodes of one role, such as `east.followers`.
    pub fn select_nodes(&self, selector: &str) -> anyhow::Result<Vec<&NodeEntry>> {
        let nodes = Vec::from_iter(self.nodes().iter().filter(|node| node.matches(selector)));
        match nodes.is_empty() {
            true => Ok(vec![self.get_node(selector)?]),
            false => Ok(nodes),
        }
    }

    /// Returns the path of the genesis file.
    pub fn get_genesis_path(&self) -> PathBuf {
        self.directory.join("genesis.json")
    }

    /// Returns the path of a node's configuration file.
    pub fn get_config_path(&self, name: &str) -> PathBuf {
        get_node_directory(&self.directory, name).join("config.toml")
    }

    /// Returns the path of a node's log file.
    pub fn get_log_path(&self, name: &str) -> PathBuf {
        get_node_directory(&self.directory, name).join("node.log")
    }

    pub(crate) fn save_manifest(&self) -> anyhow::Result<()> {
        write_json(&self.directory.join(MANIFEST_FILE), &self.manifest)
    }

    /// Excludes other commands until the file is dropped.
    pub(crate) fn lock_directory(&self) -> anyhow::Result<File> {
        lock_file(&self.directory.join(LOCK_FILE))
    }
}

pub(crate) fn get_node_directory(directory: &Path, name: &str) -> PathBuf {
    directory.join("nodes").join(name)
}

fn list_roles(topology: &Topology) -> Vec<(String, Role)> {
    let groups = [
        ('p', Role::Producer, topology.producer_count),
        ('s', Role::Standby, topology.standby_count),
        ('f', Role::Follower, topology.follower_count),
        ('g', Role::Gateway, topology.gateway_count),
    ];
    groups
        .into_iter()
        .flat_map(|(prefix, role, count)| {
            (0..count).map(move |index| (format!("{prefix}{index}"), role))
        })
        .collect()
}

fn assign_addresses(
    directory: &Path,
    roles: Vec<(String, Role)>,
    placement: Option<&Placement>,
) -> anyhow::Result<Vec<NodeEntry>> {
    let mut next_ports = BTreeMap::new();
    let mut nodes = Vec::new();
    for (index, (name, role)) in roles.into_iter().enumerate() {
        let (host, api_port, data_directory) = match placement {
            None => (
                "127.0.0.1",
                get_preferred_port(directory, index),
                get_node_directory(directory, &name).join("data"),
            ),
            Some(Placement {
                hosts,
                base_port,
                data_directory,
            }) => {
                let host = hosts[index
                    .checked_rem(hosts.len())
                    .context("expected at least one host")?]
                .as_str();
                let next_port = next_ports.entry(host).or_insert(*base_port);
                let api_port = *next_port;
                *next_port = api_port.checked_add(PORTS_PER_NODE).with_context(|| {
                    format!("base port {base_port} leaves no ports for node {name}")
                })?;
                (host, api_port, data_directory.join(&name))
            }
        };
        let mut node = NodeEntry {
            name,
            role,
            region: None,
            api_url: String::new(),
            data_directory,
            host: host.to_owned(),
            api_port,
        };
        node.set_api_port(api_port);
        nodes.push(node);
    }
    Ok(nodes)
}

pub(crate) fn lock_file(path: &Path) -> anyhow::Result<File> {
    File::options()
        .append(true)
        .create(true)
        .open(path)
        .and_then(|file| file.lock().map(|()| file))
        .with_context(|| format!("cannot lock {}", path.display()))
}

pub(crate) fn read_json<T: DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    fs::read(path)
        .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
        .with_context(|| format!("cannot read {}", path.display()))
}

pub(crate) fn write_json(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    replace_file(path, &serde_json::to_vec_pretty(value)?)
}

/// Replaces `path` atomically. The caller holds the directory lock.
pub(crate) fn replace_file(path: &Path, content: &[u8]) -> anyhow::Result<()> {
    let temporary_path = path.with_extension("tmp");
    fs::write(&temporary_path, content)
        .and_then(|()| fs::rename(&temporary_path, path))
        .with_context(|| format!("cannot write {}", path.display()))
}
