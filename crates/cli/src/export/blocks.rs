//! Downloads the receipts or the events of a range of blocks.

use std::ops::Range;

use anyhow::{Context, ensure};
use futures::{StreamExt, stream};
use meterchain_types::{Name, get_block_time_us};
use serde_json::Value;

use super::spool::ColumnType::{self, Text, Time, Unsigned};
use super::spool::{Column, Spool};
use crate::options::Network;
use crate::time::PastTime;

const PREFETCHED_BLOCK_COUNT: usize = 8;

const RECEIPT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("action", Text),
    ("outcome", Text),
    ("error_code", Text),
    ("cpu_us", Unsigned),
    ("charged_us", Unsigned),
    ("fuel", Unsigned),
    ("args", Text),
    ("return_value", Text),
];

const EVENT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("name", Text),
    ("data", Text),
];

#[derive(Clone, Copy)]
pub enum Subject {
    Receipts,
    Events,
}

#[derive(clap::Args, serde::Serialize)]
pub struct BlockSelection {
    /// The first height [default: the oldest that the node has]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "from")]
    from_height: Option<u64>,
    /// The last height [default: the final height]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "to")]
    to_height: Option<u64>,
    /// Only blocks from this time on: a UTC time or date, or an age such as 2h
    #[arg(long, value_name = "TIME")]
    from: Option<PastTime>,
    /// Only blocks before this time
    #[arg(long, value_name = "TIME")]
    to: Option<PastTime>,
    /// Only the transactions of this account
    #[arg(long, value_name = "ACCOUNT")]
    sender: Option<Name>,
    /// Only transactions that call this contract, or events that it emits
    #[arg(long)]
    contract: Option<Name>,
    /// Only transactions that call this action, or their events
    #[arg(long)]
    action: Option<Name>,
}

impl BlockSelection {
    pub async fn download_rows(
        &self,
        network: &Network,
        subject: Subject,
        spool: &mut Spool,
    ) -> anyhow::Result<()> {
        let columns = match subject {
            Subject::Receipts => RECEIPT_COLUMNS,
            Subject::Events => EVENT_COLUMNS,
        };
        spool.set_columns(Vec::from_iter(columns.iter().map(|(name, column_type)| {
            Column {
                name: (*name).to_owned(),
                column_type: *column_type,
            }
        })));
        let mut heights = match spool.get_position()? {
            Some(heights) => heights,
            None => self.resolve_heights(network).await?,
        };
        let mut blocks = stream::iter(heights.clone())
            .map(|height| download_block(network, height, "full"))
            .buffered(PREFETCHED_BLOCK_COUNT);
        while let Some(block) = blocks.next().await {
            let (block, mut rows) = (block?, Vec::new());
            let time_us = Value::from(block["slot"].as_u64().and_then(get_block_time_us));
            for receipt in block["transactions"]
                .as_array()
                .context("a block has no receipts")?
            {
                let items = match subject {
                    Subject::Receipts => std::slice::from_ref(receipt),
                    Subject::Events => receipt["events"].as_array().map_or(&[][..], Vec::as_slice),
                };
                for item in items.iter().filter(|item| self.matches(receipt, item)) {
                    rows.push(Vec::from_iter(columns.iter().map(|(name, _)| {
                        match *name {
                            "time" => time_us.clone(),
                            "height" | "id" | "sender" => receipt[name].clone(),
                            // Bytes that do not match the ABI are in hex.
                            name => item
                                .get(format!("{name}_hex"))
                                .unwrap_or(&item[name])
                                .clone(),
                        }
                    })));
                }
            }
            heights.start += 1;
            spool.append_rows(rows, &heights)?;
        }
        spool.save_progress()
    }

    fn matches(&self, receipt: &Value, item: &Value) -> bool {
        [
            (self.sender, &receipt["sender"]),
            (self.contract, &item["contract"]),
            (self.action, &receipt["action"]),
        ]
        .iter()
        .all(|(expected, actual)| expected.is_none_or(|name| **actual == name.as_str()))
    }

    async fn resolve_heights(&self, network: &Network) -> anyhow::Result<Range<u64>> {
        let status = network.select_node().await?;
        let (stored, current_slot) = (
            status.first_height..status.final_height + 1,
            network.client.get_current_slot(),
        );
        let mut heights = self.from_height.unwrap_or(stored.start)
            ..self
                .to_height
                .map_or(stored.end, |height| height.saturating_add(1));
        if let Some(time) = self.from {
            heights.start =
                find_height(network, stored.clone(), time.resolve_slot(current_slot)).await?;
        }
        if let Some(time) = self.to {
            heights.end =
                find_height(network, stored.clone(), time.resolve_slot(current_slot)).await?;
        }
        ensure!(
            heights.start <= heights.end && heights.end <= stored.end,
            "expected a range that starts before its end and ends by the final height {}, got heights {heights:?}",
            status.final_height
        );
        if self.from_height.is_none() && heights.start == stored.start && stored.start > 0 {
            tracing::warn!(
                "the node's history starts at height {}; earlier blocks are left out",
                stored.start
            );
        }
        Ok(heights)
    }
}

async fn download_block(network: &Network, height: u64, detail: &str) -> anyhow::Result<Value> {
    let path = format!("/v1/blocks/{height}?receipts={detail}");
    (network
        .client
        .request_with_retries(|node| node.get_json(&path))
        .await)
        .with_context(|| format!("no node provides block {height}; the same command resumes"))
}

/// Returns the first of `heights` whose block has at least `slot`, or their end.
async fn find_height(network: &Network, mut heights: Range<u64>, slot: u64) -> anyhow::Result<u64> {
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match download_block(network, middle, "none").await?["slot"].as_u64() >= Some(slot) {
            true => heights.end = middle,
            false => heights.start = middle + 1,
        }
    }
    Ok(heights.start)
}
