//! Options that several commands share.

use std::net::IpAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use meterchain_abi::Abi;
use meterchain_client::{AccountInfo, Client, ClientError, NodeClient, NodeStatus};
use meterchain_crypto::{SecretKey, derive_devnet_key};
use meterchain_devnet::{ARCADE_CODE, Devnet};
use meterchain_server::{load_genesis, read_key_file};
use meterchain_types::{
    AccountKey, Hash, Name, Rules, SignedTransaction, SystemAction, Transaction,
};
use serde_json::Value;

/// Selects the chain that a command talks to.
#[derive(Clone, clap::Args)]
pub struct NetworkOptions {
    /// The directory of a devnet [env: METERCHAIN_DEVNET]
    #[arg(long, value_name = "DIRECTORY")]
    devnet: Option<PathBuf>,
    /// The API of a node, instead of the devnet's nodes; repeat it or separate URLs by commas
    /// [env: METERCHAIN_URL, unless --devnet is given]
    #[arg(long = "url", value_name = "URL", value_delimiter = ',')]
    urls: Vec<String>,
}

impl NetworkOptions {
    /// Resolves the options without contacting a node.
    pub fn open(&self) -> anyhow::Result<Network> {
        let get_variable = |name| std::env::var_os(name).filter(|value| !value.is_empty());
        let urls = match get_variable("METERCHAIN_URL") {
            Some(value) if self.urls.is_empty() && self.devnet.is_none() => {
                Vec::from_iter(value.to_string_lossy().split(',').map(str::to_owned))
            }
            _ => self.urls.clone(),
        };
        let directory = (self.devnet.clone()).or(get_variable("METERCHAIN_DEVNET").map(Into::into));
        let devnet = directory.as_deref().map(Devnet::open).transpose()?;
        let client = match devnet {
            Some(devnet) if urls.is_empty() => return Network::from_devnet(devnet),
            Some(ref devnet) => Client::for_chain(devnet.chain_id(), urls)?,
            None => {
                ensure!(!urls.is_empty(), "expected --devnet DIRECTORY or --url URL");
                Client::new(urls)?
            }
        };
        Ok(Network { client, devnet })
    }

    /// Resolves the options and selects the most advanced node.
    pub async fn connect(&self) -> anyhow::Result<Network> {
        let network = self.open()?;
        network.select_node().await?;
        Ok(network)
    }
}

/// The chain that a command talks to.
pub struct Network {
    pub client: Client,
    pub devnet: Option<Devnet>,
}

impl Network {
    pub fn from_devnet(devnet: Devnet) -> anyhow::Result<Self> {
        Ok(Self {
            client: Client::for_chain(
                devnet.chain_id(),
                devnet.nodes().iter().map(|node| &node.api_url),
            )?,
            devnet: Some(devnet),
        })
    }

    /// Directs later requests to the most advanced node, and returns its status.
    pub async fn select_node(&self) -> anyhow::Result<NodeStatus> {
        match self.client.select_node().await {
            Err(error @ ClientError::WrongChain { .. }) => Err(error.into()),
            result => result.context("no node answers"),
        }
    }

    /// Selects a node if one answers. Nodes of another chain are an error all the same.
    pub async fn select_node_if_reachable(&self) -> anyhow::Result<()> {
        match self.client.select_node().await {
            Err(error @ ClientError::WrongChain { .. }) => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// Selects a node with a recent final block, for a decision that stale state would falsify.
    pub async fn wait_for_fresh_node(&self) -> anyhow::Result<NodeStatus> {
        (self.client.wait_for_fresh_node().await)
            .context("no node has a recent final block; nothing was sent")
    }

    /// Returns `answer` with `"stale": true` if only stale nodes could be read.
    pub fn mark_staleness(&self, mut answer: Value) -> Value {
        if self.client.has_stale_answer() {
            answer["stale"] = true.into();
        }
        answer
    }

    /// Returns the path given with `--genesis`, or else the devnet's genesis file.
    pub fn find_genesis_path(&self, option: Option<PathBuf>) -> anyhow::Result<PathBuf> {
        option
            .or(self.devnet.as_ref().map(Devnet::get_genesis_path))
            .context("--url needs --genesis FILE, from which the replay starts")
    }

    /// Returns the snapshot that takes the place of the genesis, if the devnet is a copy of another chain.
    pub fn get_start_snapshot_path(&self) -> Option<PathBuf> {
        self.devnet.as_ref()?.get_start_snapshot_path()
    }

    /// Returns the nodes that `targets` name: each is a URL, a node's name, `producers` or `followers`.
    pub fn resolve_nodes(&self, targets: &[String]) -> anyhow::Result<Vec<NodeClient>> {
        let mut urls = Vec::new();
        for target in targets {
            if target.contains(':') {
                urls.push(target);
                continue;
            }
            let devnet = self.devnet.as_ref().with_context(|| {
                format!("node {target:?} is not a URL, and node names need --devnet")
            })?;
            urls.extend(
                devnet
                    .select_nodes(target)?
                    .iter()
                    .map(|node| &node.api_url),
            );
        }
        let client = match self.client.get_chain_id() {
            Some(chain_id) => Client::for_chain(chain_id, urls)?,
            None => Client::new(urls)?,
        };
        Ok(client.nodes().to_vec())
    }

    /// Needs no running node on a devnet.
    pub async fn get_chain_id(&self) -> anyhow::Result<Hash> {
        match self.client.get_chain_id() {
            Some(chain_id) => Ok(chain_id),
            None => Ok(self.client.get_chain().await?.chain_id),
        }
    }

    pub async fn is_devnet(&self) -> anyhow::Result<bool> {
        Ok(self.devnet.is_some() || self.client.get_chain().await?.is_devnet)
    }

    pub async fn get_account(&self, name: Name) -> anyhow::Result<AccountInfo> {
        self.client
            .find_account(name)
            .await?
            .with_context(|| format!("account {name} does not exist"))
    }

    /// Fails if the chain's protocol version lacks `action`, or a kind of key, scope or right in it.
    pub async fn check_action_exists(&self, action: &SystemAction) -> anyhow::Result<()> {
        if action.exists_under(Rules::V1) {
            return Ok(());
        }
        let version = self.client.get_chain().await?.protocol_version;
        ensure!(
            Rules::find(version).is_none_or(|rules| action.exists_under(rules)),
            "protocol version {version} has no action {} with these arguments; upgrade the chain with `meterchain epoch schedule --protocol-version`",
            action.name()
        );
        Ok(())
    }

    /// Returns whether a transaction can name the ABI fingerprint of its arguments, with which the
    /// chain refuses it after an incompatible upgrade. A stopped devnet's genesis can answer.
    pub async fn accepts_fingerprints(&self) -> anyhow::Result<bool> {
        let has_options =
            |version| Rules::find(version).is_none_or(|rules| rules.has_transaction_options);
        let chain = match self.devnet {
            Some(_) => self.client.get_chain().await,
            None => {
                (self
                    .client
                    .request_with_retries(|node| node.get_json("/v1/chain")))
                .await
            }
        };
        match (chain, &self.devnet) {
            (Ok(chain), _) => Ok(has_options(chain.protocol_version)),
            // The protocol version never decreases.
            (Err(_), Some(devnet))
                if has_options(load_genesis(&devnet.get_genesis_path())?.protocol_version) =>
            {
                Ok(true)
            }
            (Err(error), _) => Err(error).context("cannot get the chain's protocol version"),
        }
    }

    /// For a devnet's `arcade` contract, the genesis ABI applies while no node is ready.
    pub async fn get_abi(&self, contract: Name) -> anyhow::Result<Abi> {
        let has_genesis_abi = self.devnet.is_some()
            && self.get_start_snapshot_path().is_none()
            && contract.as_str() == "arcade";
        let result = match has_genesis_abi {
            true => self.client.get_abi(contract).await,
            // The connections of an idle command can have closed unnoticed.
            false => {
                (self
                    .client
                    .request_with_retries(|node| node.get_abi(contract)))
                .await
            }
        };
        match result {
            Err(error) if error.is_transient() && has_genesis_abi => {
                Ok(Abi::from_wasm(ARCADE_CODE)?)
            }
            result => result.with_context(|| format!("cannot get the ABI of contract {contract}")),
        }
    }
}

/// Selects the keys that sign.
#[derive(Clone, clap::Args)]
pub struct KeyOptions {
    /// A secret key that signs; repeat it for an M-of-N account [default: the sender's devnet key]
    #[arg(
        long = "key-file",
        value_name = "FILE",
        env = "METERCHAIN_KEY_FILE",
        hide_env_values = true
    )]
    pub key_files: Vec<PathBuf>,
}

impl KeyOptions {
    pub async fn load_keys(&self, network: &Network) -> anyhow::Result<Keys> {
        ensure!(
            !self.key_files.is_empty() || network.is_devnet().await?,
            "expected --key-file, because the chain is not a devnet"
        );
        Ok(Keys(
            self.key_files
                .iter()
                .map(|path| read_key_file(path).map(SecretKey::from_seed))
                .collect::<Result<_, _>>()?,
        ))
    }
}

/// The keys from `--key-file`. If there is none, each sender's devnet key signs.
pub struct Keys(Vec<SecretKey>);

impl Keys {
    /// Keeps as many keys as `sender` requires, because a simulated `max_cpu_us` covers no more signatures.
    pub async fn remove_surplus(&mut self, network: &Network, sender: Name) -> anyhow::Result<()> {
        if self.0.len() > 1 {
            let account = network.get_account(sender).await?;
            self.0.sort_by_key(|key| {
                (
                    !account.keys.contains(&AccountKey::full(key.public_key())),
                    key.public_key(),
                )
            });
            self.0.dedup_by_key(|key| key.public_key());
            self.0.truncate(account.threshold.into());
        }
        Ok(())
    }

    pub fn sign_transaction(&self, chain_id: &Hash, body: Transaction) -> SignedTransaction {
        let devnet_key = self
            .0
            .is_empty()
            .then(|| derive_devnet_key(body.sender.as_str()));
        meterchain_crypto::sign_transaction(
            chain_id,
            body,
            &self.0.iter().chain(&devnet_key).collect::<Vec<_>>(),
        )
    }
}

/// Parses a finite number above zero.
pub fn parse_positive(text: &str) -> anyhow::Result<f64> {
    text.parse()
        .ok()
        .filter(|value| (1e-3..=1e9).contains(value))
        .context("expected a number from 0.001 to 1000000000")
}

/// Parses a positive number of seconds.
pub fn parse_seconds(text: &str) -> anyhow::Result<Duration> {
    parse_positive(text.strip_suffix('s').unwrap_or(text)).map(Duration::from_secs_f64)
}

/// Returns a host in the form that a port can follow, which for IPv6 has brackets.
pub fn parse_host(text: &str) -> anyhow::Result<String> {
    let host = text.trim();
    if let Some(IpAddr::V6(address)) = parse_ip_address(host) {
        return Ok(format!("[{address}]"));
    }
    ensure!(
        !host.is_empty()
            && host
                .chars()
                .all(|character| character.is_ascii_alphanumeric() || ".-_".contains(character)),
        "expected a host name or IP address without a port"
    );
    Ok(host.to_owned())
}

/// Parses an IP address, with or without brackets.
pub fn parse_ip_address(host: &str) -> Option<IpAddr> {
    let address = host
        .strip_prefix('[')
        .and_then(|rest| rest.strip_suffix(']'));
    address.unwrap_or(host).parse().ok()
}

/// Parses `NAME=VALUE`.
pub fn parse_assignment<
    K: FromStr<Err: Into<anyhow::Error>>,
    V: FromStr<Err: Into<anyhow::Error>>,
>(
    text: &str,
) -> anyhow::Result<(K, V)> {
    let (name, value) = text
        .split_once('=')
        .context("expected a name, `=` and a value")?;
    Ok((
        name.parse().map_err(Into::into)?,
        value.parse().map_err(Into::into)?,
    ))
}

/// Returns the default threshold of an account with `key_count` keys.
pub fn get_majority(key_count: usize) -> u8 {
    (key_count / 2 + 1).try_into().unwrap_or(u8::MAX)
}
