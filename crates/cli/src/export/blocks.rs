//! Downloads the receipts or the events of a range of blocks.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use meterchain_client::NodeClient;
use meterchain_client::Prefetcher;
use meterchain_client::{ClientError, HeaderSummary};
use meterchain_export::{
    CompleteReceipt, OriginPolicy, ReceiptConverter, Row, RowFilter, Subject, convert_receipts,
};
use meterchain_types::get_block_time_us;
use serde::Deserialize;
use serde_json::Value;
use serde_json::value::RawValue;

use super::spool::{Column, RowBatch, Spool};
use crate::history_range::{
    check_range_start, download_block, download_block_id, download_slot, encode_query,
    find_stored_range, is_block_abandoned, resolve_range, wait_for_range_end,
};
use crate::options::Network;
use crate::time::PastTime;

const PREFETCHED_BLOCK_COUNT: usize = 8;
/// A search by topic lists the newest first, so the matches of this many blocks are held in memory.
const SEARCHED_BLOCK_COUNT: u64 = 256;

#[derive(clap::Args, serde::Serialize)]
pub struct BlockSelection {
    /// The first height [default: 0]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "from")]
    from_height: Option<u64>,
    /// The last height [default: the final height]
    #[arg(long, value_name = "HEIGHT", conflicts_with = "to")]
    to_height: Option<u64>,
    /// Only blocks from this time on: a time, a date in UTC, or an age such as 2h
    #[arg(long, value_name = "TIME")]
    from: Option<PastTime>,
    /// Only blocks before this time
    #[arg(long, value_name = "TIME")]
    to: Option<PastTime>,
    #[command(flatten)]
    #[serde(flatten)]
    filter: RowFilter,
}

#[derive(Deserialize)]
struct BlockReceipts {
    id: Value,
    parent_id: Value,
    transactions: Vec<Box<RawValue>>,
}

struct BlockLink {
    id: Value,
    parent_id: Value,
}

#[derive(Deserialize)]
struct TopicPage {
    height: u64,
    first_height: u64,
    next_cursor: Option<String>,
    transactions: Vec<Box<RawValue>>,
}

#[derive(Clone)]
struct BatchEncoder {
    filter: RowFilter,
    subject: Subject,
}

impl ReceiptConverter for BatchEncoder {
    type Batch = RowBatch;

    fn get_origin_policy(&self, settlement: &Value) -> OriginPolicy {
        match self.filter.can_select_call(self.subject, settlement) {
            true => OriginPolicy::Required,
            false => OriginPolicy::Unused,
        }
    }

    fn convert(&self, receipts: &[CompleteReceipt]) -> anyhow::Result<RowBatch> {
        let columns = self.subject.get_columns();
        let list_cells = |row: Row<'_>| {
            Vec::from_iter((columns.iter()).map(|(name, _)| row.get_cell(name).into_owned()))
        };
        let rows =
            (receipts.iter()).flat_map(|receipt| self.filter.select_rows(self.subject, receipt));
        RowBatch::new(&Vec::from_iter(rows.map(list_cells)))
    }
}

impl BlockSelection {
    pub async fn download_rows(
        &self,
        network: &Network,
        subject: Subject,
        spool: &mut Spool,
    ) -> anyhow::Result<()> {
        let columns = subject.get_columns();
        let spool_columns = Vec::from_iter(columns.iter().map(|(name, column_type)| Column {
            name: (*name).to_owned(),
            column_type: *column_type,
        }));
        // Another release can have started this export.
        if !spool.get_columns().is_empty() && spool.get_columns() != spool_columns {
            spool.clear_rows()?;
        }
        let (mut heights, last_id) = self.find_position(network, spool).await?;
        spool.set_columns(spool_columns);
        let step = (self.filter.topic.as_ref()).map_or(1, |_| SEARCHED_BLOCK_COUNT);
        let end_height = heights.end;
        let prefetcher = Prefetcher::default();
        let mut batches = stream::iter(heights.clone().step_by(step as usize))
            .map(|height| {
                let heights = height..end_height.min(height + step);
                prefetcher.limit_download(self.download_batches(network, subject, heights))
            })
            .buffered(if step == 1 { PREFETCHED_BLOCK_COUNT } else { 1 });
        let (mut previous_id, mut is_one_branch) = (None, true);
        while is_one_branch && let Some((batch, _permit)) = batches.next().await {
            let (rows, link) = batch?;
            heights.start = end_height.min(heights.start + step);
            if let Some(BlockLink { id, parent_id }) = link {
                is_one_branch = previous_id.is_none_or(|previous_id| previous_id == parent_id)
                    && (!heights.is_empty() || id == last_id);
                previous_id = Some(id);
            }
            if is_one_branch {
                spool.append_rows(rows, &(&heights, &last_id))?;
            }
        }
        if !is_one_branch
            || !last_id.is_null() && download_block_id(network, end_height - 1).await? != last_id
        {
            spool.clear_rows()?;
            bail!("a recovery has abandoned blocks of this export; the same command starts again");
        }
        spool.save_progress()
    }

    /// Returns the heights that remain, and the id of the range's last block.
    async fn find_position(
        &self,
        network: &Network,
        spool: &mut Spool,
    ) -> anyhow::Result<(Range<u64>, Value)> {
        if let Some((heights, last_id)) = spool.get_position::<(Range<u64>, Value)>()? {
            if let Some(position) = self.resume_range(network, spool, heights, last_id).await? {
                return Ok(position);
            }
            spool.clear_rows()?;
        }
        let heights = self.resolve_heights(network).await?;
        let last_id = match heights.is_empty() {
            true => Value::Null,
            false => download_block_id(network, heights.end - 1).await?,
        };
        Ok((heights, last_id))
    }

    /// Moves the bounds that depend on the current time, so that the file equals that of a new
    /// export. Returns the new position, or `None` if no saved row is usable.
    async fn resume_range(
        &self,
        network: &Network,
        spool: &mut Spool,
        saved_heights: Range<u64>,
        saved_id: Value,
    ) -> anyhow::Result<Option<(Range<u64>, Value)>> {
        let is_abandoned = async || {
            let height = saved_heights.end - 1;
            let is_abandoned = is_block_abandoned(network, height, &saved_id).await?;
            if is_abandoned {
                tracing::warn!(
                    "a recovery has abandoned blocks of this export, so it starts again"
                );
            }
            anyhow::Ok(is_abandoned)
        };
        // The resumed chain can lack the heights that are requested below.
        if is_abandoned().await? {
            return Ok(None);
        }
        let is_age = |time| matches!(time, Some(PastTime::Age { .. }));
        let has_fixed_end = self.to_height.is_some() || self.to.is_some() && !is_age(self.to);
        let mut heights = saved_heights.clone();
        if is_age(self.from) {
            let current = self.resolve_heights(network).await?;
            if current.start >= heights.start {
                return Ok(None);
            }
            spool.skip_leading_rows(|row| row[0].as_u64() < Some(current.start))?;
            heights.end = heights.end.max(current.end);
        } else if !has_fixed_end {
            // The nodes may have pruned the saved blocks since.
            let end_slot = resolve_range(network, [None, self.to])?[1];
            let status = wait_for_range_end(network, end_slot).await?;
            let end_height = status.final_height + 1;
            heights.end = heights.end.max(match end_slot {
                Some(slot) => find_height(network, heights.end..end_height, slot).await?,
                None => end_height,
            });
        }
        // In this order, a recovery between the two requests fails a later check.
        let last_id = download_block_id(network, heights.end - 1).await?;
        Ok((!is_abandoned().await?).then_some((heights, last_id)))
    }

    /// Returns the rows and the ids of one block, or with a topic the rows of `heights`.
    async fn download_batches(
        &self,
        network: &Network,
        subject: Subject,
        heights: Range<u64>,
    ) -> anyhow::Result<(Vec<RowBatch>, Option<BlockLink>)> {
        let filter = &self.filter;
        let encoder = BatchEncoder {
            filter: filter.clone(),
            subject,
        };
        if filter.topic.is_none() {
            let block: BlockReceipts = download_block(network, heights.start, "full").await?;
            let link = BlockLink {
                id: block.id,
                parent_id: block.parent_id,
            };
            let batches = convert_receipts(&network.client, &encoder, block.transactions);
            return Ok((batches.await?, Some(link)));
        }
        let format_time = |slot| get_block_time_us(slot).map(|time_us| time_us.to_string());
        let first_slot = download_slot(network, heights.start).await?;
        let last_slot = download_slot(network, heights.end - 1).await?;
        // The node would compare the action with that of a retry, so `select_items` does.
        let filters = [
            ("topic", filter.topic.clone()),
            ("event", filter.event.map(|name| name.to_string())),
            ("contract", filter.contract.map(|name| name.to_string())),
            ("from_time_us", format_time(first_slot)),
            ("to_time_us", format_time(last_slot + 1)),
        ];
        let (mut pages, mut cursor) = (Vec::new(), Some(format!("{}-0", heights.end)));
        while cursor.is_some() {
            let paging = [("limit", Some("1000".to_owned())), ("cursor", cursor)];
            let path = format!(
                "/v1/history?{}",
                encode_query(filters.iter().chain(&paging))
            );
            let get_complete_page = async |node: &NodeClient| {
                let page: TopicPage = node.get_json(&path).await?;
                let is_complete =
                    page.first_height <= heights.start && page.height >= heights.end - 1;
                (is_complete.then_some(page))
                    .ok_or_else(|| node.create_history_error("it lacks some of those blocks"))
            };
            let mut page = (network
                .client
                .request_with_retries(&get_complete_page)
                .await)
                .with_context(|| format!("cannot search the heights {heights:?}"))?;
            page.transactions.reverse();
            pages.push(convert_receipts(&network.client, &encoder, page.transactions).await?);
            cursor = page.next_cursor;
        }
        Ok((pages.into_iter().rev().flatten().collect(), None))
    }

    async fn resolve_heights(&self, network: &Network) -> anyhow::Result<Range<u64>> {
        if let Some((from_height, to_height)) = self.from_height.zip(self.to_height) {
            ensure!(
                from_height <= to_height,
                "the range starts at height {from_height}, after its end at height {to_height}"
            );
        }
        let [start_slot, end_slot] = resolve_range(network, [self.from, self.to])?;
        let status = match self.to_height {
            Some(_) => network.select_node().await?,
            None => wait_for_range_end(network, end_slot).await?,
        };
        let stored = find_stored_range(network, &status, self.to_height, end_slot).await?;
        // Each block has its own slot, so no earlier block needs to be read.
        let find_by_slot = |slot: u64| {
            let block_count = status.final_slot.saturating_sub(slot);
            let min_height = stored
                .start
                .max(status.final_height.saturating_sub(block_count));
            find_height(network, min_height..stored.end, slot)
        };
        let mut heights = self.from_height.unwrap_or(0)
            ..(self.to_height).map_or(stored.end, |height| height.saturating_add(1));
        if let Some(slot) = end_slot {
            heights.end = find_by_slot(slot).await?;
        }
        if let Some(slot) = start_slot {
            heights.start = find_by_slot(slot).await?;
        }
        if heights.start < stored.start || (start_slot.is_some() && heights.start == stored.start) {
            check_range_start(network, stored.start, start_slot).await?;
        }
        ensure!(
            heights.start <= heights.end && heights.end <= stored.end,
            "expected a range that starts before its end and ends by the final height {}, got heights {heights:?}",
            status.final_height
        );
        Ok(heights)
    }
}

/// Returns the first of `heights` whose block has at least `slot`, or their end.
async fn find_height(network: &Network, mut heights: Range<u64>, slot: u64) -> anyhow::Result<u64> {
    while !heights.is_empty() {
        let middle = heights.start.midpoint(heights.end);
        match probe_slot(network, middle).await? {
            Ok(middle_slot) if middle_slot >= slot => heights.end = middle,
            Ok(_) => heights.start = middle + 1,
            Err(gap) => heights = exclude_gap(network, heights, gap, slot).await?,
        }
    }
    Ok(heights.start)
}

/// Returns the part of `heights` that holds `slot`, which must be before or after `gap`.
async fn exclude_gap(
    network: &Network,
    heights: Range<u64>,
    mut gap: Range<u64>,
    slot: u64,
) -> anyhow::Result<Range<u64>> {
    loop {
        match probe_slot(network, gap.end).await? {
            Ok(end_slot) if end_slot <= slot => return Ok(gap.end.min(heights.end)..heights.end),
            Ok(_) => break,
            Err(next_gap) => gap.end = next_gap.end,
        }
    }
    while gap.start > heights.start {
        match probe_slot(network, gap.start - 1).await? {
            // The first block of the gap has at least the next slot.
            Ok(start_slot) if start_slot + 1 >= slot => return Ok(heights.start..gap.start),
            Ok(_) => break,
            Err(previous_gap) => gap.start = previous_gap.start,
        }
    }
    anyhow::bail!("the range starts or ends within blocks {gap:?}, which the archive lacks")
}

/// Returns the slot of the block at `height`, or the heights around it that the archive lacks.
async fn probe_slot(network: &Network, height: u64) -> anyhow::Result<Result<u64, Range<u64>>> {
    let path = format!("/v1/blocks/{height}?receipts=none");
    match network.client.get_json::<HeaderSummary>(&path).await {
        Ok(header) => Ok(Ok(header.slot)),
        Err(error) => match get_archive_gap(&error).filter(|gap| gap.contains(&height)) {
            Some(gap) => Ok(Err(gap)),
            None => download_slot(network, height).await.map(Ok),
        },
    }
}

/// Returns the heights that the archive lacks, if `error` names them.
fn get_archive_gap(error: &ClientError) -> Option<Range<u64>> {
    let ClientError::Api { error, .. } = error else {
        return None;
    };
    Some(
        error.details["from_height"].as_u64()?
            ..error.details["to_height"].as_u64()?.checked_add(1)?,
    )
}
