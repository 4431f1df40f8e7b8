//! `meterchain lag`: measures how long after its first finality each node applies each block.

mod report;

use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::ensure;
use futures::StreamExt;
use meterchain_client::{HeaderSummary, NodeClient};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout_at;

use self::report::{NodeSamples, Observations};
use crate::options::{Network, NetworkOptions, parse_seconds};
use crate::output::Output;

/// The blocks that pass while the subscriptions are opened.
const WARM_UP_BLOCK_COUNT: u64 = 6;
const RECONNECT_DELAY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct LagOptions {
    #[command(flatten)]
    network: NetworkOptions,
    /// The number of consecutive blocks to observe
    #[arg(long, value_name = "COUNT", default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..=172_800))]
    blocks: u64,
    /// How long to wait for the slowest nodes after the last block, or for any new block
    #[arg(long, value_name = "SECONDS", default_value = "30", value_parser = parse_seconds)]
    timeout: Duration,
    /// Nodes to leave out of the overall percentiles: names, URLs, `producers` or `followers`.
    /// They still mark first finality, and their roots are compared
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    exclude: Vec<String>,
}

impl LagOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.open()?;
        let nodes = self.list_nodes(&network)?;
        let from_height = network.select_node().await?.final_height + WARM_UP_BLOCK_COUNT;
        let to_height = from_height + self.blocks - 1;

        let (sender, mut receiver) = mpsc::unbounded_channel();
        let mut subscriptions = JoinSet::new();
        for (index, node) in network.client.nodes().iter().enumerate() {
            let sender = sender.clone();
            let report = move |header| drop(sender.send((index, Instant::now(), header)));
            subscriptions.spawn(follow_node(node.clone(), from_height, to_height, report));
        }
        drop(sender);
        let mut observations = Observations::new(nodes);
        let mut deadline = Instant::now() + self.timeout;
        while let Ok(Some((index, time, header))) =
            timeout_at(deadline.into(), receiver.recv()).await
        {
            if !observations.has_block(header.height) {
                deadline = time + self.timeout;
            }
            observations.record_header(index, time, header);
        }
        let block_count = observations.count_blocks();
        let report = observations.create_report(from_height, to_height);
        output.print_result(&report, &report)?;
        ensure!(
            report.state_roots_match,
            "the nodes report different blocks or state roots"
        );
        ensure!(
            block_count as u64 == self.blocks,
            "only {block_count} of {} blocks became final",
            self.blocks
        );
        Ok(())
    }

    fn list_nodes(&self, network: &Network) -> anyhow::Result<Vec<NodeSamples>> {
        let excluded = if self.exclude.is_empty() {
            Vec::new()
        } else {
            network.resolve_nodes(&self.exclude)?
        };
        let mut nodes = Vec::new();
        for node in network.client.nodes() {
            let mut entries = network.devnet.iter().flat_map(|devnet| devnet.nodes());
            let entry = entries.find(|entry| entry.api_url == node.url());
            let name = entry.map_or(node.url(), |entry| &entry.name).to_owned();
            let is_excluded = excluded.iter().any(|other| other.url() == node.url());
            nodes.push(NodeSamples::new(name, is_excluded));
        }
        Ok(nodes)
    }
}

/// Calls `report` once per height, in order. After a failure it resumes at the next height.
async fn follow_node(
    node: NodeClient,
    mut next_height: u64,
    to_height: u64,
    report: impl Fn(HeaderSummary),
) {
    while next_height <= to_height {
        if let Ok(headers) = node.stream_headers(next_height..=to_height).await {
            let mut headers = pin!(headers);
            while let Some(Ok(header)) = headers.next().await
                && header.height == next_height
            {
                next_height += 1;
                report(header);
            }
        }
        tokio::time::sleep(RECONNECT_DELAY).await;
    }
}
