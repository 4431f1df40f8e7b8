//! A halted chain accepts no correction, so the next epoch needs a quorum that is known to work.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::ensure;
use futures::{StreamExt, stream};
use meterchain_client::{ChainInfo, NodeStatus};
use meterchain_crypto::get_quorum;
use meterchain_types::{Name, PROTOCOL_VERSION, Producer};
use tokio::time::{Instant, sleep};

use crate::options::Network;

const STATUS_CONCURRENCY: usize = 32;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The longest wait for the next final block.
const BLOCK_TIMEOUT: Duration = Duration::from_secs(30);
/// Blocks that can be final after their producer has stopped.
const IN_FLIGHT_BLOCK_COUNT: u64 = 2;
/// A producer that makes no block in this many rotations counts as stopped.
const ROTATION_COUNT: u64 = 3;

/// Returns the current epoch, or fails if `activation_height` has passed. The chain would then
/// activate the change at once.
pub async fn check_activation(
    network: &Network,
    activation_height: u64,
) -> anyhow::Result<ChainInfo> {
    let final_height = network.wait_for_fresh_node().await?.final_height;
    ensure!(
        activation_height == 0 || activation_height > final_height,
        "the activation height {activation_height} is not above the final height {final_height}"
    );
    Ok(network.client.get_chain().await?)
}

/// Fails unless a quorum of `producers` is running, has caught up and implements `protocol_version`.
pub async fn check_producers(
    network: &Network,
    chain: &ChainInfo,
    producers: &[Producer],
    protocol_version: u32,
) -> anyhow::Result<()> {
    ensure!(
        protocol_version <= PROTOCOL_VERSION,
        "this build implements protocol versions up to {PROTOCOL_VERSION}, not {protocol_version}; schedule it with the new build, or use --force"
    );
    let is_upgrade = protocol_version > chain.protocol_version;
    let is_same_set = producers.len() == chain.producers.len()
        && producers
            .iter()
            .all(|producer| chain.producers.contains(producer));
    if is_same_set && !is_upgrade {
        return Ok(());
    }
    let nodes = list_statuses(network).await;
    // The first release reports no version.
    let is_capable =
        |status: &NodeStatus| status.max_protocol_version.unwrap_or(1) >= protocol_version;
    let outdated = nodes.iter().filter(|(_, status)| !is_capable(status));
    let outdated_urls = Vec::from_iter(outdated.map(|(url, _)| *url));
    ensure!(
        outdated_urls.is_empty(),
        "these nodes do not implement protocol version {protocol_version} and would stop: {}; upgrade them first, or use --force",
        outdated_urls.join(", ")
    );

    let has_ready_node = |producer: &Producer| {
        (nodes.iter())
            .any(|(_, status)| status.ready && status.producer_key == Some(producer.public_key))
    };
    let (mut working, mut unobserved, mut failures) =
        (BTreeSet::new(), BTreeSet::new(), Vec::new());
    for producer in producers {
        let is_retained = chain.producers.contains(producer);
        if (is_upgrade || !is_retained) && !has_ready_node(producer) {
            failures.push(format!(
                "{}: no ready node among the given URLs has its key",
                producer.name
            ));
        } else if is_retained {
            unobserved.insert(producer.name);
        } else {
            working.insert(producer.name);
        }
    }
    let quorum = get_quorum(producers.len());
    if working.len() + unobserved.len() >= quorum {
        let required_count = quorum.saturating_sub(working.len());
        let observed = observe_producers(network, chain, &unobserved, required_count).await?;
        let silent = unobserved
            .difference(&observed)
            .filter(|_| observed.len() < required_count);
        failures.extend(silent.map(|name| format!("{name}: it made no block during the check")));
        unobserved = observed;
    }
    let working_count = working.len() + unobserved.len();
    ensure!(
        working_count >= quorum,
        "the new quorum is {quorum}, but at most {working_count} of the {} producers are known to work, so the chain could halt:\n  {}\nstart them and add their APIs to --url, change fewer at a time, or use --force",
        producers.len(),
        failures.join("\n  ")
    );
    for failure in failures {
        tracing::warn!("the quorum does not count producer {failure}");
    }
    Ok(())
}

async fn list_statuses(network: &Network) -> Vec<(&str, NodeStatus)> {
    let responses = stream::iter(network.client.nodes())
        .map(async |node| Some((node.url(), node.identify_chain().await.ok()?.1)))
        .buffered(STATUS_CONCURRENCY);
    responses.filter_map(std::future::ready).collect().await
}

/// Returns those of `candidates` that make a new block, as soon as there are `required_count`.
async fn observe_producers(
    network: &Network,
    chain: &ChainInfo,
    candidates: &BTreeSet<Name>,
    required_count: usize,
) -> anyhow::Result<BTreeSet<Name>> {
    tracing::info!("waiting for new blocks of {required_count} producers");
    let mut height = network.select_node().await?.final_height + IN_FLIGHT_BLOCK_COUNT;
    let last_height = height + ROTATION_COUNT * chain.producers.len() as u64;
    let (mut observed, mut deadline) = (BTreeSet::new(), Instant::now() + BLOCK_TIMEOUT);
    while observed.len() < required_count && height < last_height && Instant::now() < deadline {
        sleep(POLL_INTERVAL).await;
        let headers = (network.client)
            .request_with_retries(|node| node.list_headers(height + 1..=last_height))
            .await?;
        for header in headers {
            (height, deadline) = (header.height, Instant::now() + BLOCK_TIMEOUT);
            observed.extend(candidates.get(&header.producer));
        }
    }
    Ok(observed)
}
