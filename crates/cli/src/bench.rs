//! `meterchain bench`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use clap::value_parser;
use meterchain_bench::{
    AccountShare, BenchConfig, FloodConfig, FloodKind, Measurements, PlayerConfig, ReadConfig,
    Report, RowTemplate, Workload, run_bench,
};
use meterchain_client::{Client, MAX_BATCH_SIZE, NodeClient, Protocol};
use meterchain_crypto::SecretKey;
use meterchain_devnet::{FULL_BALANCE_HOLDER, get_player_name};
use meterchain_server::read_key_file;
use meterchain_types::Name;
use serde::de::IgnoredAny;
use strum::VariantNames;

use crate::account_file::{AccountFile, AccountRow, Column};
use crate::options::{Network, NetworkOptions, parse_positive, parse_seconds};
use crate::output::Output;
use crate::runtime::listen_for_interruption;

const MAX_RATE: f64 = 10_000_000.0;
const MAX_ACCOUNT_COUNT: u32 = 1 << 25;

#[derive(clap::Args)]
pub struct BenchOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// Transactions per second
    #[arg(long, value_name = "N", value_parser = parse_rate, required_unless_present = "merge")]
    rate: Option<f64>,
    /// The length of the schedule
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, required_unless_present = "merge")]
    duration: Option<Duration>,
    /// Also writes the counts and histograms to this file, for --merge
    #[arg(long, value_name = "FILE")]
    save: Option<PathBuf>,
    /// Offers no load, and reports the saved runs of several generators as one
    #[arg(long, value_name = "FILE", num_args = 1.., conflicts_with_all = ["rate", "duration"])]
    merge: Vec<PathBuf>,
    #[command(flatten)]
    traffic: TrafficOptions,
}

#[derive(clap::Parser)]
pub struct TrafficOptions {
    /// arcade, transfer, greedy, or a TOML file that describes another mix
    #[arg(long, default_value = "arcade")]
    workload: String,
    /// Determines the senders, actions and arguments
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The nodes that receive the load: URLs, names, regions or roles, such as `east.followers` [default: all nodes]
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    targets: Vec<String>,
    /// The nodes that receive it while none of the targets is healthy
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',', requires = "targets")]
    fallback_targets: Vec<String>,
    /// Sends only from the first N accounts [default: all players]
    #[arg(long, value_name = "N")]
    accounts: Option<usize>,
    /// Sends from the accounts of this list, busiest first, instead of a devnet's players
    #[arg(long, value_name = "CSV", requires = "key_files")]
    accounts_file: Option<PathBuf>,
    /// The secret keys of the list's public keys; accounts may share one
    #[arg(long = "key-file", value_name = "FILE", num_args = 1.., requires = "accounts_file")]
    key_files: Vec<PathBuf>,
    /// Sends only one share of the senders' transactions, so that COUNT generators with the same
    /// seed and rate offer the load together
    #[arg(long, value_name = "NUMBER/COUNT", default_value = "1/1")]
    share: AccountShare,
    /// Starts the load at this Unix time, so that several generators start together [default: when ready]
    #[arg(long, value_name = "SECONDS")]
    start_at: Option<u32>,
    /// Spreads the senders over N WebSockets, instead of sending HTTP requests
    #[arg(long, value_name = "N", conflicts_with = "http1")]
    connections: Option<std::num::NonZeroUsize>,
    /// Subscribes each sender to the events that have its name as a topic, and times their delivery
    #[arg(long, requires = "connections")]
    feeds: bool,
    /// Makes each WebSocket follow this row, and checks and times its changes. `{account}` stands for
    /// the socket's first account, as in `arcade/balances/{account}`. The key `top=N` follows the last N rows
    #[arg(long, value_name = "CONTRACT/TABLE/KEY", num_args = 1.., requires = "connections")]
    rows: Vec<RowTemplate>,
    /// Times the deliveries from these nodes' first report of a block, such as a gateway's followers
    /// [default: the first report on any of the WebSockets]
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',', requires = "connections")]
    finality_nodes: Vec<String>,
    /// Also sends N reads per second over HTTP, which --share divides too
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    reads: Option<f64>,
    /// The paths of those reads, in turn. `{account}` stands for an account, as skewed as the senders
    #[arg(
        long = "read-path",
        value_name = "PATH",
        requires = "reads",
        default_value = "/v1/accounts/{account}"
    )]
    read_paths: Vec<String>,
    /// The most transactions in one request
    #[arg(long, value_name = "N", default_value_t = MAX_BATCH_SIZE as u64, value_parser = value_parser!(u64).range(1..=MAX_BATCH_SIZE as u64))]
    batch_size: u64,
    /// The longest that a transaction waits for the others in its request; it counts as latency
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u64).range(..=1_000))]
    batch_window_ms: u64,
    /// The time from a transaction's scheduled send to its expiry
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(1..=290))]
    lifetime: u64,
    /// Sends the same bytes to the next node when a request has had no answer for this long, then for
    /// up to four times as long, and repeats what an overloaded node refuses
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    resend_after: Option<Duration>,
    /// Submits over HTTP/1.1, with a connection per open request, instead of HTTP/2
    #[arg(long)]
    http1: bool,
    /// Also sends N bad submissions per second, which the report counts apart
    #[arg(long, value_name = "N", value_parser = parse_rate)]
    flood: Option<f64>,
    /// The kinds of bad submissions, in equal shares
    #[arg(long, value_name = "KIND", value_delimiter = ',', requires = "flood", default_values = FloodKind::VARIANTS,
        value_parser = PossibleValuesParser::new(FloodKind::VARIANTS).try_map(|name| name.parse::<FloodKind>()))]
    flood_kinds: Vec<FloodKind>,
}

pub fn parse_rate(text: &str) -> anyhow::Result<f64> {
    parse_positive(text)
        .ok()
        .filter(|rate| *rate <= MAX_RATE)
        .with_context(|| format!("expected a positive number of at most {MAX_RATE}"))
}

impl BenchOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let measurements = match self.rate.zip(self.duration) {
            Some((rate, duration)) => {
                let (network, interruption) = (self.network.open()?, listen_for_interruption()?);
                (self
                    .traffic
                    .measure_load(&network, rate, duration, interruption))
                .await?
            }
            None => merge_measurements(&self.merge)?,
        };
        let report = measurements.create_report();
        output.print_result(&report, &report)?;
        if let Some(path) = &self.save {
            std::fs::write(path, serde_json::to_vec(&measurements)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        report.check_state_roots()
    }
}

impl Default for TrafficOptions {
    fn default() -> Self {
        clap::Parser::parse_from(["bench"])
    }
}

impl TrafficOptions {
    pub async fn offer_load(
        self,
        network: &Network,
        rate: f64,
        duration: Duration,
        wait_for_interruption: impl AsyncFnMut(),
    ) -> anyhow::Result<Report> {
        let measurements = self.measure_load(network, rate, duration, wait_for_interruption);
        Ok(measurements.await?.create_report())
    }

    async fn measure_load(
        self,
        network: &Network,
        rate: f64,
        duration: Duration,
        wait_for_interruption: impl AsyncFnMut(),
    ) -> anyhow::Result<Measurements> {
        let resolve_nodes = |names: &[String]| match names {
            [] => Ok(Vec::new()),
            names => network.resolve_nodes(names),
        };
        let finality_nodes = resolve_nodes(&self.finality_nodes)?;
        let (workload, targets) = (
            Workload::load(&self.workload)?,
            self.resolve_targets(network)?,
        );
        // The run starts even while no node answers, and reports what happened.
        network.select_node_if_reachable().await?;
        let mut abis = BTreeMap::new();
        for contract in workload.list_contracts() {
            abis.insert(contract, network.get_abi(contract).await?);
        }
        let keyed_accounts = (self.accounts_file.as_deref())
            .map(|path| load_keyed_accounts(path, &self.key_files))
            .transpose()?;
        let mut accounts = match (&keyed_accounts, &network.devnet) {
            (Some(accounts), _) => accounts.iter().map(|(name, _)| *name).collect(),
            (None, Some(devnet)) => devnet.list_player_names()?,
            (None, None) => (0..count_players(&network.client).await?)
                .map(get_player_name)
                .collect(),
        };
        if let Some(count) = self.accounts {
            ensure!(
                count <= accounts.len(),
                "--accounts {count} exceeds the chain's {} players",
                accounts.len()
            );
            accounts.truncate(count);
        }
        let flood = match self.flood {
            Some(rate) => Some(FloodConfig {
                rate,
                kinds: self.flood_kinds,
                arcade_abi: network.get_abi("arcade".parse()?).await?,
                overflow_recipient: FULL_BALANCE_HOLDER.parse()?,
            }),
            None => None,
        };
        let config = BenchConfig {
            chain_id: network.get_chain_id().await?,
            protocol: if self.http1 {
                Protocol::Http1
            } else {
                Protocol::Http2
            },
            players: self.connections.map(|count| PlayerConfig {
                connection_count: count.get(),
                has_feeds: self.feeds,
                rows: self.rows,
                finality_nodes,
            }),
            key_seeds: keyed_accounts.into_iter().flatten().collect(),
            share: self.share,
            seed: self.seed,
            max_batch_size: self.batch_size as usize,
            batch_window: Duration::from_millis(self.batch_window_ms),
            lifetime: Duration::from_secs(self.lifetime),
            resend_timeout: self.resend_after,
            targets,
            fallback_targets: resolve_nodes(&self.fallback_targets)?,
            start_time: self
                .start_at
                .map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into())),
            reads: self.reads.map(|rate| ReadConfig {
                rate,
                paths: self.read_paths,
            }),
            accounts,
            workload,
            abis,
            rate,
            duration,
            flood,
        };
        run_bench(&network.client, config, wait_for_interruption).await
    }

    fn resolve_targets(&self, network: &Network) -> anyhow::Result<Vec<NodeClient>> {
        if self.targets.is_empty() {
            return Ok(network.client.nodes().to_vec());
        }
        network.resolve_nodes(&self.targets)
    }
}

fn merge_measurements(paths: &[PathBuf]) -> anyhow::Result<Measurements> {
    let mut total: Option<Measurements> = None;
    for path in paths {
        let mut add_file = || -> anyhow::Result<()> {
            let measurements = serde_json::from_slice(&std::fs::read(path)?)
                .context("expected a file that `bench --save` has written")?;
            match &mut total {
                Some(total) => total.merge_from(measurements)?,
                None => total = Some(measurements),
            }
            Ok(())
        };
        add_file().with_context(|| format!("cannot merge {}", path.display()))?;
    }
    total.context("--merge needs a file")
}

/// Returns the accounts of the list at `path`, each with the secret seed of its public key.
fn load_keyed_accounts(
    path: &Path,
    key_files: &[PathBuf],
) -> anyhow::Result<Vec<(Name, [u8; 32])>> {
    let mut seeds = BTreeMap::new();
    for key_file in key_files {
        let seed = read_key_file(key_file)?;
        seeds.insert(SecretKey::from_seed(seed).public_key(), seed);
    }
    let rows = AccountFile::read_valid_rows(path, &[Column::PublicKey])?;
    let find_seed = |row: &AccountRow| {
        let seed = (row
            .public_key
            .and_then(|key| seeds.get(&key.unverified_key.to_ed25519()?)))
        .with_context(|| format!("no --key-file has the key of account {}", row.name))?;
        Ok((row.name, *seed))
    };
    rows.iter().map(find_seed).collect()
}

/// Finds the number of accounts `player0…` by bisection.
async fn count_players(client: &Client) -> anyhow::Result<u32> {
    let (mut low, mut high) = (0, MAX_ACCOUNT_COUNT);
    while low < high {
        let middle = u32::midpoint(low, high);
        match client
            .find_account::<IgnoredAny>(get_player_name(middle))
            .await?
        {
            Some(_) => low = middle + 1,
            None => high = middle,
        }
    }
    Ok(low)
}
