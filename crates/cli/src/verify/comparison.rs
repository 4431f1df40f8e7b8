//! Compares each node's headers with the replayed ones.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use meterchain_client::{ClientError, HeaderSummary, NodeClient, NodeStatus};
use meterchain_devnet::{NodeReport, ProcessState};
use serde::Serialize;

use crate::options::Network;

const NODE_CONCURRENCY: usize = 64;
const HEADERS_PER_STEP: usize = 10_000;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After a snapshot, a node links its archive only once the current pack of 128 blocks is complete.
const ARCHIVE_LINK_TIMEOUT: Duration = Duration::from_secs(70);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// The node has reached the last height, and every block that it stores matches.
    Match,
    /// The node has not reached the last height, and matches up to its own.
    Behind,
    /// A `devnet` command has stopped or paused the node.
    Stopped,
    Unreachable,
    /// The node stores none of the replayed blocks, and no node that matches has its final block.
    Unverified,
    Diverged,
}

#[derive(Serialize)]
pub struct NodeComparison {
    pub name: String,
    pub api_url: String,
    pub verdict: Verdict,
    pub compared_count: u64,
    pub divergent_height: Option<u64>,
    pub error: Option<String>,
}

/// `expected` holds at least one header, at consecutive heights.
pub async fn compare_nodes(
    network: &Network,
    expected: &[HeaderSummary],
    timeout: Duration,
) -> anyhow::Result<Vec<NodeComparison>> {
    let reports = network
        .devnet
        .as_ref()
        .map(|devnet| devnet.inspect_processes())
        .transpose()?
        .unwrap_or_default();
    let deadline = Instant::now() + timeout;
    let compare_node = async |node: &NodeClient| {
        let report = reports
            .iter()
            .find(|report| report.node.api_url.eq_ignore_ascii_case(node.url()));
        let name = report
            .map_or(node.url(), |report| &report.node.name)
            .to_owned();
        let mut comparison = NodeComparison {
            name,
            api_url: node.url().to_owned(),
            verdict: Verdict::Stopped,
            compared_count: 0,
            divergent_height: None,
            error: None,
        };
        if !matches!(
            report,
            Some(NodeReport {
                state: ProcessState::Stopped | ProcessState::Paused,
                ..
            })
        ) {
            match comparison.compare_headers(node, expected, deadline).await {
                Ok(verdict) => comparison.verdict = verdict,
                Err(error) => {
                    (comparison.verdict, comparison.error) =
                        (Verdict::Unreachable, Some(error.to_string()))
                }
            }
        }
        comparison
    };
    let nodes = network.client.nodes();
    let mut comparisons: Vec<_> = stream::iter(nodes)
        .map(&compare_node)
        .buffered(NODE_CONCURRENCY)
        .collect()
        .await;
    let (compared, uncompared): (Vec<_>, Vec<_>) = (nodes.iter().zip(&mut comparisons))
        .filter(|(_, comparison)| comparison.verdict == Verdict::Match)
        .partition(|(_, comparison)| comparison.compared_count > 0);
    let references = Vec::from_iter(compared.into_iter().map(|(node, _)| node));
    let deadline = Instant::now() + timeout;
    for (node, comparison) in uncompared {
        if let Err(error) = check_final_block(node, &references, deadline).await {
            (comparison.verdict, comparison.error) = (Verdict::Unverified, Some(error.to_string()));
        }
    }
    Ok(comparisons)
}

/// Fails unless one of `references` has the final block of `node` by `deadline`.
async fn check_final_block(
    node: &NodeClient,
    references: &[&NodeClient],
    deadline: Instant,
) -> anyhow::Result<()> {
    let status = node.get_status().await?;
    let (height, block_id) = (status.final_height, status.final_block_id);
    loop {
        for reference in references {
            let headers = reference.list_headers(height..=height).await;
            if headers.iter().flatten().any(|header| header.id == block_id) {
                return Ok(());
            }
        }
        anyhow::ensure!(
            Instant::now() < deadline,
            "its history starts at height {}, after the replayed blocks, and no matching node has its block {block_id} at height {height}",
            status.first_height
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

impl NodeComparison {
    async fn compare_headers(
        &mut self,
        node: &NodeClient,
        expected: &[HeaderSummary],
        deadline: Instant,
    ) -> Result<Verdict, ClientError> {
        let last_height = expected[expected.len() - 1].height;
        let status = wait_for_height(node, last_height, deadline).await?;
        let verdict = loop {
            self.compared_count = 0;
            match self.compare_stored_headers(node, expected).await {
                Err(error)
                    if error.code() == Some("archive_unavailable")
                        && !status.has_diverged
                        && Instant::now() < deadline + ARCHIVE_LINK_TIMEOUT => {}
                verdict => break verdict,
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        };
        if status.has_diverged && self.divergent_height.is_none() {
            let is_compared = verdict.is_ok() && status.final_height <= last_height;
            self.divergent_height = is_compared.then_some(status.final_height + 1);
            let remedy =
                verdict.map_or(", and compare its blocks through its admin address", |_| "");
            self.error = Some(format!(
                "it has stopped at height {} on a divergence or a conflict; see its log and its evidence directory{remedy}",
                status.final_height
            ));
            return Ok(Verdict::Diverged);
        }
        Ok(match verdict? {
            Verdict::Match if status.final_height < last_height => Verdict::Behind,
            verdict => verdict,
        })
    }

    async fn compare_stored_headers(
        &mut self,
        node: &NodeClient,
        expected: &[HeaderSummary],
    ) -> Result<Verdict, ClientError> {
        for step in expected.chunks(HEADERS_PER_STEP) {
            for actual in node
                .list_headers(step[0].height..=step[step.len() - 1].height)
                .await?
            {
                let replayed = &step[(actual.height - step[0].height) as usize];
                if actual != *replayed {
                    self.divergent_height = Some(actual.height);
                    self.error = Some(format!(
                        "at height {} it has block {} with state root {}, but the replay gives block {} with state root {}",
                        actual.height,
                        actual.id,
                        actual.state_root,
                        replayed.id,
                        replayed.state_root
                    ));
                    return Ok(Verdict::Diverged);
                }
                self.compared_count += 1;
            }
        }
        Ok(Verdict::Match)
    }
}

/// Returns the node's status once it has reached `height` or has diverged, or else at `deadline`.
async fn wait_for_height(
    node: &NodeClient,
    height: u64,
    deadline: Instant,
) -> Result<NodeStatus, ClientError> {
    loop {
        let result = node.get_status().await;
        let is_settled = |status: &NodeStatus| status.final_height >= height || status.has_diverged;
        if result.as_ref().is_ok_and(is_settled) || Instant::now() >= deadline {
            return result;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
