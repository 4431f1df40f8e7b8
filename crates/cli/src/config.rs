//! `meterchain config`: a node's configuration file and its systemd unit.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf, absolute};

use anyhow::{Context, ensure};
use meterchain_node::{NETWORK_KEY_FILE, NodeConfig, ProducerConfig, RelayConfig};
use meterchain_server::{
    GatewayNodeConfig, RoleConfig, check_config, check_gateway_config, load_genesis,
    load_role_config,
};
use meterchain_types::{Genesis, Name, PublicKey};
use serde_json::json;

use crate::files::create_new_file;
use crate::options::{parse_assignment, parse_host, parse_ip_address};
use crate::output::Output;

/// The API port. The relay and consensus ports follow it.
pub const DEFAULT_BASE_PORT: u16 = 8480;
const MAX_BASE_PORT: u16 = u16::MAX - 2;

#[derive(clap::Subcommand)]
pub enum ConfigCommand {
    /// Writes a commented configuration, and checks it
    Init(InitOptions),
    /// Checks a configuration with its genesis and key, without starting the node
    Check {
        /// The configuration file
        #[arg(value_name = "FILE")]
        path: PathBuf,
    },
    /// Prints a systemd unit that runs this binary with a configuration
    Systemd {
        /// The configuration file
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// The user who owns the key file and the data directory
        #[arg(long, default_value = "meterchain")]
        user: Name,
    },
}

#[derive(clap::Args)]
pub struct InitOptions {
    /// The new configuration file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The node's name in logs; a producer uses its name on the chain
    #[arg(long)]
    name: Name,
    /// The genesis file
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The directory of blocks, state and journals
    #[arg(long, value_name = "PATH", default_value = "/var/lib/meterchain")]
    data_directory: PathBuf,
    /// How other nodes reach this one. PORT is the API's, 8480 by default; the relay and consensus ports follow it
    #[arg(long, value_name = "HOST[:PORT]")]
    address: NodeAddress,
    /// A producer, as its --name and --address; a producer lists all of them, a follower a few
    #[arg(long = "peer", value_name = "NAME=HOST[:PORT]", num_args = 1.., value_parser = parse_assignment::<Name, NodeAddress>)]
    peers: Vec<(Name, NodeAddress)>,
    /// Makes the node a producer with this secret key
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The secret that all nodes share [default: network.key next to the genesis file]
    #[arg(long, value_name = "FILE")]
    network_key_file: Option<PathBuf>,
    /// Serves the API on all interfaces instead of loopback only
    #[arg(long)]
    public_api: bool,
}

#[derive(Clone)]
struct NodeAddress {
    host: String,
    base_port: u16,
}

impl std::str::FromStr for NodeAddress {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let (host, base_port) = match text
            .rsplit_once(':')
            .filter(|_| parse_ip_address(text).is_none())
        {
            Some((host, port)) => (
                host,
                port.parse()
                    .ok()
                    .filter(|port| (1..=MAX_BASE_PORT).contains(port))
                    .with_context(|| {
                        format!("expected a port from 1 to {MAX_BASE_PORT}, got {port:?}")
                    })?,
            ),
            None => (text, DEFAULT_BASE_PORT),
        };
        Ok(Self {
            host: parse_host(host)?,
            base_port,
        })
    }
}

impl NodeAddress {
    const RELAY_OFFSET: u16 = 1;
    const CONSENSUS_OFFSET: u16 = 2;

    fn format_address(&self, port_offset: u16) -> String {
        format!("{}:{}", self.host, self.base_port + port_offset)
    }

    /// A node that others reach through a loopback address listens only there.
    fn get_listen_address(&self, port_offset: u16) -> SocketAddr {
        let loopback_address = parse_ip_address(&self.host).filter(IpAddr::is_loopback);
        let address = loopback_address.unwrap_or(self.get_unspecified_address());
        (address, self.base_port + port_offset).into()
    }

    /// Returns the address of all interfaces, in the family of the host.
    fn get_unspecified_address(&self) -> IpAddr {
        match parse_ip_address(&self.host) {
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
            _ => Ipv4Addr::UNSPECIFIED.into(),
        }
    }
}

impl ConfigCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let config = match &self {
            Self::Init(options) => options.create_config()?,
            Self::Check { path } => match load_role_config(path)? {
                RoleConfig::Node(config) => *config,
                RoleConfig::Gateway(config) => return check_gateway(&config, output),
            },
            Self::Systemd { path, user } => {
                let unit = render_unit(&absolute(path)?, *user)?;
                return output.print_result(&json!({ "unit": unit }), unit.trim_end());
            }
        };
        let genesis = load_genesis(&config.genesis_file)?;
        let public_key = check_config(&config, &genesis)?;
        if let Self::Init(options) = &self {
            create_new_file(&options.output, &config.render_with_comments()?)?;
        }
        let (chain_id, notes) = (
            genesis.compute_chain_id(),
            list_notes(&config, &genesis, public_key),
        );
        let role = if config.producer.is_some() {
            "producer"
        } else {
            "follower"
        };
        output.print_result(
            &json!({ "name": config.name, "role": role, "chain_id": chain_id, "public_key": public_key, "notes": notes }),
            format_args!("valid configuration of {role} {} on chain {chain_id}{}", config.name, notes.iter().map(|note| format!("\nnote: {note}")).collect::<String>()),
        )
    }
}

fn check_gateway(config: &GatewayNodeConfig, output: Output) -> anyhow::Result<()> {
    let genesis = load_genesis(&config.genesis_file)?;
    check_gateway_config(config, &genesis)?;
    let chain_id = genesis.compute_chain_id();
    output.print_result(
        &json!({ "name": config.name, "role": "gateway", "chain_id": chain_id }),
        format_args!(
            "valid configuration of gateway {} on chain {chain_id}",
            config.name
        ),
    )
}

impl InitOptions {
    fn create_config(&self) -> anyhow::Result<NodeConfig> {
        let peers = self.peers.iter().filter(|(name, _)| *name != self.name);
        let default_key_file = self.genesis.with_file_name(NETWORK_KEY_FILE);
        let network_key_file = self.network_key_file.as_ref().unwrap_or(&default_key_file);
        let relay = RelayConfig {
            network_key_file: absolute(network_key_file)?,
            listen_address: self.address.get_listen_address(NodeAddress::RELAY_OFFSET),
            advertised_address: Some(self.address.format_address(NodeAddress::RELAY_OFFSET)),
            seeds: peers
                .clone()
                .map(|(_, address)| address.format_address(NodeAddress::RELAY_OFFSET))
                .collect(),
        };
        let mut config = NodeConfig::new(
            self.name.to_string(),
            absolute(&self.genesis)?,
            absolute(&self.data_directory)?,
            relay,
        );
        config.api_address = (
            if self.public_api {
                self.address.get_unspecified_address()
            } else {
                Ipv4Addr::LOCALHOST.into()
            },
            self.address.base_port,
        )
            .into();
        if let Some(key_file) = &self.key_file {
            config.producer = Some(ProducerConfig {
                key_file: absolute(key_file)?,
                listen_address: self
                    .address
                    .get_listen_address(NodeAddress::CONSENSUS_OFFSET),
                peers: peers
                    .map(|(name, address)| {
                        (*name, address.format_address(NodeAddress::CONSENSUS_OFFSET))
                    })
                    .collect(),
            });
        }
        Ok(config)
    }
}

/// Returns findings that are correct only if they are intended, or if the producers have changed since genesis.
fn list_notes(
    config: &NodeConfig,
    genesis: &Genesis,
    public_key: Option<PublicKey>,
) -> Vec<String> {
    let mut notes = Vec::new();
    if genesis.is_devnet {
        notes.push("the genesis is a devnet's, whose keys anyone can derive".to_owned());
    }
    if let Some((producer, public_key)) = config.producer.as_ref().zip(public_key) {
        let (own, others): (Vec<_>, Vec<_>) = genesis
            .producers
            .iter()
            .partition(|listed| listed.public_key == public_key);
        match own[..] {
            [] => notes.push(
                "the key is not in genesis; the node votes only in epochs that include it"
                    .to_owned(),
            ),
            [listed] if listed.name.as_str() != config.name => notes.push(format!(
                "the key belongs to producer {}; no other node may run with it",
                listed.name
            )),
            _ => {}
        }
        notes.extend(
            others
                .iter()
                // A producer whose key was replaced is in genesis with its former key.
                .filter(|listed| listed.name.as_str() != config.name)
                .filter(|listed| !producer.peers.contains_key(&listed.name))
                .map(|listed| {
                    format!(
                        "producer.peers has no address for genesis producer {}",
                        listed.name
                    )
                }),
        );
    }
    notes
}

fn render_unit(config_path: &Path, user: Name) -> anyhow::Result<String> {
    let config = load_role_config(config_path)?;
    let record_paths = match &config {
        RoleConfig::Node(config) => render_record_paths(config_path, config)?,
        RoleConfig::Gateway(_) => String::new(),
    };
    let (data_directory, record_directory, archive) = match config {
        RoleConfig::Node(config) => (
            config.data_directory,
            config.record_directory,
            config.archive,
        ),
        RoleConfig::Gateway(config) => (config.data_directory, None, None),
    };
    let mut writable_paths = quote_unit_path(&data_directory)?;
    let archive = archive.filter(|archive| !archive.read_only);
    for directory in
        (archive.and_then(|archive| archive.directory).into_iter()).chain(record_directory)
    {
        // With the prefix, the node also starts while that volume is not mounted.
        writable_paths += &quote_unit_path(&directory)?.replacen('"', " \"-", 1);
    }
    Ok(format!(
        include_str!("meterchain.service"),
        user = user,
        executable = quote_unit_path(&std::env::current_exe()?)?,
        // Only command arguments are subject to variable substitution.
        config = quote_unit_path(config_path)?.replace('$', "$$"),
        writable_paths = writable_paths,
        record_paths = record_paths,
        data_directory = quote_unit_path(&data_directory)?,
        upgrade_exit_code = crate::UPGRADE_REQUIRED_EXIT_CODE,
    ))
}

/// Returns the lines that let a producer or a writer without `record_directory` record its recoveries.
fn render_record_paths(config_path: &Path, config: &NodeConfig) -> anyhow::Result<String> {
    let key_file = config
        .producer
        .as_ref()
        .map(|producer| producer.key_file.as_path());
    let writes_archive = (config.archive.as_ref()).is_some_and(|archive| !archive.read_only);
    if config.record_directory.is_some() || !(key_file.is_some() || writes_archive) {
        return Ok(String::new());
    }
    let join_paths = |paths: BTreeSet<&Path>| {
        let quote_path = |path| Ok(quote_unit_path(path)?.replacen('"', "\"-", 1));
        anyhow::Ok(
            paths
                .into_iter()
                .map(quote_path)
                .collect::<anyhow::Result<Vec<_>>>()?
                .join(" "),
        )
    };
    let listed_files = || key_file.into_iter().chain([config.genesis_file.as_path()]);
    let other_files = [config_path, &config.relay.network_key_file];
    Ok(format!(
        "# The node records each recovery in KEY_FILE.chains or GENESIS_FILE.chains.\nReadWritePaths={}\nReadOnlyPaths={}\n",
        join_paths(listed_files().filter_map(Path::parent).collect())?,
        join_paths(listed_files().chain(other_files).collect())?,
    ))
}

/// systemd ignores a path with `..` in it.
fn resolve_parent_components(path: &Path) -> anyhow::Result<PathBuf> {
    let Some(prefix) = path.ancestors().find(|prefix| prefix.ends_with("..")) else {
        return Ok(path.components().collect());
    };
    let directory =
        (prefix.canonicalize()).with_context(|| format!("cannot resolve {}", prefix.display()))?;
    Ok(directory
        .join(path.strip_prefix(prefix)?)
        .components()
        .collect())
}

fn quote_unit_path(path: &Path) -> anyhow::Result<String> {
    let path = resolve_parent_components(path)?;
    let text = path
        .to_str()
        .with_context(|| format!("{path:?} is not UTF-8"))?;
    ensure!(
        !text.contains(char::is_control),
        "{path:?} has a control character"
    );
    Ok(format!(
        "\"{}\"",
        text.replace('\\', "\\\\")
            .replace('"', "\\\"")
            .replace('%', "%%")
    ))
}
