//! Checks that the nodes have a whole range of the history, so that no answer is silently cut.

use std::cmp::Reverse;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::future::join_all;
use meterchain_client::{NodeClient, NodeStatus};
use serde::de::DeserializeOwned;
use serde_json::Value;

use crate::options::Network;
use crate::time::{PastTime, format_slot_time};

/// A range that ends about now becomes final within this time.
const FINALITY_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the error of the estimate of the chain's time.
const CLOCK_TOLERANCE_SLOTS: u64 = 4;

/// Returns the slots of `--from` and `--to`, unless the range starts after its end or in the future.
pub fn resolve_range(
    network: &Network,
    bounds: [Option<PastTime>; 2],
) -> anyhow::Result<[Option<u64>; 2]> {
    let current_slot = network.client.get_current_slot();
    let slots = bounds.map(|time| time.map(|time| time.resolve_slot(current_slot)));
    if let [Some(start_slot), end_slot] = slots {
        ensure!(
            start_slot <= current_slot + CLOCK_TOLERANCE_SLOTS,
            "the range starts at {}, after the chain's time {}",
            format_slot_time(start_slot),
            format_slot_time(current_slot)
        );
        if let Some(end_slot) = end_slot {
            ensure!(
                start_slot <= end_slot,
                "the range starts at {}, after its end at {}",
                format_slot_time(start_slot),
                format_slot_time(end_slot)
            );
        }
    }
    Ok(slots)
}

/// Selects a node after whose final block no block can precede `end_slot`, or without one a node
/// that is up to date, and returns its status.
pub async fn wait_for_range_end(
    network: &Network,
    end_slot: Option<u64>,
) -> anyhow::Result<NodeStatus> {
    let deadline = Instant::now() + FINALITY_TIMEOUT;
    loop {
        let status = network.select_node().await?;
        if end_slot.map_or(!status.stale, |slot| slot <= status.final_slot + 1) {
            return Ok(status);
        }
        let current_slot = network.client.get_current_slot();
        let end_slot = end_slot.unwrap_or(current_slot);
        ensure!(
            end_slot <= current_slot + CLOCK_TOLERANCE_SLOTS && Instant::now() < deadline,
            "the range ends at {}, but the blocks after height {} are not final yet at any node; for the blocks so far, pass --to {}",
            format_slot_time(end_slot),
            status.final_height,
            format_slot_time(status.final_slot)
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the longest run of blocks that the nodes have up to the end of a range: `end_slot`, else
/// `to_height`, else the final height of `selected`.
pub async fn find_stored_range(
    network: &Network,
    selected: &NodeStatus,
    to_height: Option<u64>,
    end_slot: Option<u64>,
) -> anyhow::Result<Range<u64>> {
    let mut stored = selected.first_height..selected.final_height + 1;
    if stored.start == 0 {
        return Ok(stored);
    }
    stored.start =
        (network.client.list_first_heights().await.into_iter()).fold(stored.start, u64::min);
    let statuses = join_all(network.client.nodes().iter().map(NodeClient::get_status)).await;
    let mut ranges = Vec::from_iter(
        statuses
            .into_iter()
            .flatten()
            .flat_map(|status| status.earlier_ranges),
    );
    ranges.sort_by_key(|range| Reverse(range.to_height));
    for range in ranges {
        if range.to_height + 1 >= stored.start {
            stored.start = stored.start.min(range.from_height);
            continue;
        }
        let has_end = match end_slot {
            Some(slot) => slot <= download_slot(network, range.to_height).await?,
            None => to_height.is_some_and(|height| height <= range.to_height),
        };
        if !has_end {
            break;
        }
        stored = range.from_height..range.to_height + 1;
    }
    Ok(stored)
}

/// Fails unless a history from `first_height` on has every block from `start_slot` on, by default genesis.
pub async fn check_range_start(
    network: &Network,
    first_height: u64,
    start_slot: Option<u64>,
) -> anyhow::Result<()> {
    if first_height > 0 {
        let first_slot = download_slot(network, first_height).await?;
        ensure!(
            start_slot >= Some(first_slot),
            "the range needs blocks before height {first_height}, of {}, and no node has them; add such a node to --url, or start the range later",
            format_slot_time(first_slot)
        );
    }
    Ok(())
}

/// Returns the slot of the block at `height`.
pub async fn download_slot(network: &Network, height: u64) -> anyhow::Result<u64> {
    let slot = download_block::<Value>(network, height, "none").await?["slot"].as_u64();
    slot.with_context(|| format!("block {height} has no slot"))
}

/// Returns the id of the block at `height`.
pub async fn download_block_id(network: &Network, height: u64) -> anyhow::Result<Value> {
    Ok(download_block::<Value>(network, height, "none").await?["id"].take())
}

/// Returns whether a recovery has abandoned the block `id`, which was final at `height`.
pub async fn is_block_abandoned(
    network: &Network,
    height: u64,
    id: &Value,
) -> anyhow::Result<bool> {
    let client = &network.client;
    if client.get_min_height() < height {
        let status = client.select_node().await?;
        if status.incarnation > 0 && status.ready && status.final_height < height {
            return Ok(true);
        }
    }
    Ok(download_block_id(network, height).await? != *id)
}

/// Returns the block at `height` with receipts of `detail`, from any node that has it.
pub async fn download_block<T: DeserializeOwned>(
    network: &Network,
    height: u64,
    detail: &str,
) -> anyhow::Result<T> {
    let path = format!("/v1/blocks/{height}?receipts={detail}");
    (network
        .client
        .request_with_retries(|node| node.download_json(&path))
        .await)
        .with_context(|| format!("no node provides block {height}; the same command resumes"))
}

/// Returns `pairs` that have a value as the query of a URL.
pub fn encode_query<'a>(pairs: impl IntoIterator<Item = &'a (&'a str, Option<String>)>) -> String {
    let pairs = (pairs.into_iter()).filter_map(|(name, value)| Some((name, value.as_ref()?)));
    form_urlencoded::Serializer::new(String::new())
        .extend_pairs(pairs)
        .finish()
}
