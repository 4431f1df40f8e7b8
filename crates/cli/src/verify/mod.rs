//! `meterchain verify`: replays the final chain and compares every node with the result.

mod comparison;
pub mod replay;

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use meterchain_client::ClientError;
use meterchain_server::load_genesis;
use meterchain_types::Hash;
use serde::Serialize;

use self::comparison::{NodeComparison, Verdict, compare_nodes};
use self::replay::{StartingPoint, replay_chain};
use crate::backup::SnapshotSource;
use crate::options::{Network, NetworkOptions, parse_seconds};
use crate::output::{Output, format_table};
use crate::runtime::run_until_interrupted;

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(20);
/// The text output of a larger network omits the nodes that match.
const MAX_LISTED_NODES: usize = 32;

#[derive(clap::Args)]
pub struct VerifyOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// The chain's genesis [default: the devnet's]
    #[arg(long, value_name = "FILE")]
    genesis: Option<PathBuf>,
    /// Replays only the blocks after this snapshot, for a chain whose earlier blocks are lost or pruned
    #[arg(long, value_name = "FILE")]
    snapshot: Option<PathBuf>,
    #[command(flatten)]
    scope: Scope,
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Scope {
    /// The first height to compare. Earlier blocks are replayed without checking transaction signatures [default: 0, or the one after the snapshot]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// The last height to replay and compare [default: the highest final height]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
    /// How long to wait for a node that is behind or does not answer [default: 20]
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    timeout: Option<Duration>,
}

#[derive(Serialize)]
pub struct Report {
    state_roots_match: bool,
    chain_id: Hash,
    from_height: u64,
    to_height: u64,
    transaction_count: u64,
    state_root: Hash,
    nodes: Vec<NodeComparison>,
}

impl VerifyOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.connect().await?;
        let genesis_path = network.find_genesis_path(self.genesis)?;
        // Handling the signal lets the replay remove its temporary state.
        let verification = verify_chain(
            &network,
            &genesis_path,
            self.snapshot.as_deref(),
            self.scope,
        );
        let report = run_until_interrupted(verification)
            .await?
            .context("interrupted")?;
        output.print_result(&report, &report)?;
        report.check_success()
    }
}

pub async fn verify_chain(
    network: &Network,
    genesis_path: &Path,
    snapshot_path: Option<&Path>,
    scope: Scope,
) -> anyhow::Result<Report> {
    let genesis = load_genesis(genesis_path)?;
    let chain_id = genesis.compute_chain_id();
    let final_height = network.select_node().await?.final_height;
    let served_chain_id = network.client.get_chain().await?.chain_id;
    ensure!(
        served_chain_id == chain_id,
        "the nodes run chain {served_chain_id}, but {} describes chain {chain_id}",
        genesis_path.display()
    );
    let start_path = network.get_start_snapshot_path();
    let min_height = match snapshot_path.or(start_path.as_deref()) {
        Some(path) => (SnapshotSource::open_file(path)?.manifest.header().height).saturating_add(1),
        None => 0,
    };
    let from_height = scope.from_height.unwrap_or(min_height);
    let to_height = scope.to_height.unwrap_or(final_height);
    ensure!(
        to_height <= final_height,
        "--to-height {to_height} exceeds the final height {final_height}"
    );
    ensure!(
        min_height <= to_height,
        "the snapshot has height {}, expected one below the last height {to_height}",
        min_height - 1
    );
    ensure!(
        from_height <= to_height,
        "--from-height {from_height} exceeds the last height {to_height}"
    );

    let replay =
        replay_chain(
            network,
            genesis,
            snapshot_path.map_or(StartingPoint::Genesis, StartingPoint::SnapshotFile),
            from_height..=to_height,
            |_, _, _| Ok(()),
        )
        .await
        .map_err(|error| {
            match error.downcast_ref().and_then(ClientError::code) {
        Some("history_unavailable") => error.context(
            "the replay needs a block that is lost or pruned; pass a later snapshot as --snapshot",
        ),
        _ => error,
    }
        })?;
    let nodes = compare_nodes(
        network,
        &replay.headers,
        scope.timeout.unwrap_or(DEFAULT_TIMEOUT),
    )
    .await?;
    Ok(Report {
        state_roots_match: nodes.iter().all(|node| node.verdict != Verdict::Diverged)
            && nodes.iter().any(|node| node.compared_count > 0),
        chain_id,
        from_height,
        to_height,
        transaction_count: replay.transaction_count,
        state_root: replay.headers[replay.headers.len() - 1].state_root,
        nodes,
    })
}

impl Report {
    /// Fails if a node differs from the replay, or should be running and does not answer.
    pub fn check_success(&self) -> anyhow::Result<()> {
        let failures: Vec<_> = self
            .nodes
            .iter()
            .filter_map(|node| Some(format!("node {}: {}", node.name, node.error.as_ref()?)))
            .collect();
        ensure!(
            failures.is_empty(),
            "{} of {} nodes could not be verified:\n  {}",
            failures.len(),
            self.nodes.len(),
            failures[..failures.len().min(MAX_LISTED_NODES)].join("\n  ")
        );
        ensure!(self.state_roots_match, "no node was compared");
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            from_height,
            to_height,
            transaction_count,
            state_root,
            nodes,
            ..
        } = self;
        let listed = nodes
            .iter()
            .filter(|node| nodes.len() <= MAX_LISTED_NODES || node.verdict != Verdict::Match);
        writeln!(
            formatter,
            "{}\n",
            format_table(
                ["NODE", "ROOTS COMPARED", "RESULT"],
                listed.map(|node| [
                    node.name.clone(),
                    node.compared_count.to_string(),
                    node.verdict.to_string()
                ])
            )
        )?;
        writeln!(
            formatter,
            "replayed {transaction_count} transactions in blocks {from_height} to {to_height}, ending at state root {state_root}"
        )?;
        write!(
            formatter,
            "{} of {} nodes match the replay",
            nodes
                .iter()
                .filter(|node| node.verdict == Verdict::Match)
                .count(),
            nodes.len()
        )
    }
}
