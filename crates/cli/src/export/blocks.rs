//! Downloads the receipts or the events of a range of blocks.

use std::ops::Range;

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use meterchain_client::NodeClient;
use meterchain_client::{ClientError, HeaderSummary};
use meterchain_types::{Name, get_block_time_us};
use serde_json::{Value, json};

use super::receipts::{decode_receipts, extract_settled_call};
use super::spool::ColumnType::{self, Text, Time, Unsigned};
use super::spool::{Column, Spool};
use crate::history_range::{
    check_range_start, download_block, download_block_id, download_slot, encode_query,
    find_first_height, resolve_range, wait_for_range_end,
};
use crate::options::Network;
use crate::time::PastTime;

const PREFETCHED_BLOCK_COUNT: usize = 8;
/// A search by topic lists the newest first, so the matches of this many blocks are held in memory.
const SEARCHED_BLOCK_COUNT: u64 = 256;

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
    ("sponsor", Text),
    ("failed_call_count", Unsigned),
    ("incarnation", Unsigned),
];

const EVENT_COLUMNS: &[(&str, ColumnType)] = &[
    ("height", Unsigned),
    ("time", Time),
    ("id", Text),
    ("sender", Text),
    ("contract", Text),
    ("name", Text),
    ("data", Text),
    ("sponsor", Text),
    ("event_index", Unsigned),
];

#[derive(Clone, Copy)]
pub enum Subject {
    Receipts,
    Events,
}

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
    /// Only the transactions of this account
    #[arg(long, value_name = "ACCOUNT")]
    sender: Option<Name>,
    /// Only transactions that call this contract; for events and with --topic, the contract that emits
    #[arg(long)]
    contract: Option<Name>,
    /// Only transactions that call this action, or their events
    #[arg(long)]
    action: Option<Name>,
    /// Only the transactions that name this sponsor
    #[arg(long, value_name = "ACCOUNT")]
    sponsor: Option<Name>,
    /// Only events that have this value in a topic field, or their transactions
    #[arg(long, value_name = "VALUE")]
    topic: Option<String>,
    /// Only events with this name, or their transactions
    #[arg(long, value_name = "NAME", requires = "topic")]
    event: Option<Name>,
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
        let step = (self.topic.as_ref()).map_or(1, |_| SEARCHED_BLOCK_COUNT);
        let end_height = heights.end;
        let mut batches = stream::iter(heights.clone().step_by(step as usize))
            .map(|height| self.download_receipts(network, height..end_height.min(height + step)))
            .buffered(if step == 1 { PREFETCHED_BLOCK_COUNT } else { 1 });
        let (mut previous_id, mut is_one_branch) = (None, true);
        while is_one_branch && let Some(batch) = batches.next().await {
            let (receipts, block) = batch?;
            heights.start = end_height.min(heights.start + step);
            if let Some(mut block) = block {
                is_one_branch = previous_id.is_none_or(|id| id == block["parent_id"])
                    && (!heights.is_empty() || block["id"] == last_id);
                previous_id = Some(block["id"].take());
            }
            let mut rows = Vec::new();
            for mut receipt in receipts {
                let origin = match self.can_select_call(subject, &receipt) {
                    true => extract_settled_call(network, &mut receipt).await?,
                    false => None,
                };
                let items = self.select_items(subject, &receipt);
                rows.extend(items.iter().map(|item| create_row(columns, &receipt, item)));
                if let Some(origin) = &origin {
                    // The transaction that drew has its row at its own height.
                    let mut items = self.select_items(subject, origin);
                    items.retain(|item| !std::ptr::eq(*item, origin));
                    rows.extend(items.iter().map(|item| create_row(columns, origin, item)));
                }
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
        if download_block_id(network, saved_heights.end - 1).await? != saved_id {
            tracing::warn!("a recovery has abandoned blocks of this export, so it starts again");
            return Ok(None);
        }
        Ok(Some((heights, last_id)))
    }

    /// Returns the receipts and the header of one block, or with a topic the receipts of `heights` that have it.
    async fn download_receipts(
        &self,
        network: &Network,
        heights: Range<u64>,
    ) -> anyhow::Result<(Vec<Value>, Option<Value>)> {
        let take_receipts = async |response: &mut Value| {
            let mut receipts: Vec<Value> = serde_json::from_value(response["transactions"].take())?;
            decode_receipts(network, &mut receipts).await?;
            anyhow::Ok(receipts)
        };
        if self.topic.is_none() {
            let mut block = download_block(network, heights.start, "full").await?;
            return Ok((take_receipts(&mut block).await?, Some(block)));
        }
        let format_time = |slot| get_block_time_us(slot).map(|time_us| time_us.to_string());
        let first_slot = download_slot(network, heights.start).await?;
        let last_slot = download_slot(network, heights.end - 1).await?;
        // The node would compare the action with that of a retry, so `select_items` does.
        let filters = [
            ("topic", self.topic.clone()),
            ("event", self.event.map(|name| name.to_string())),
            ("contract", self.contract.map(|name| name.to_string())),
            ("from_time_us", format_time(first_slot)),
            ("to_time_us", format_time(last_slot + 1)),
        ];
        let (mut receipts, mut cursor) = (Vec::new(), Some(format!("{}-0", heights.end)));
        while cursor.is_some() {
            let paging = [("limit", Some("1000".to_owned())), ("cursor", cursor)];
            let path = format!(
                "/v1/history?{}",
                encode_query(filters.iter().chain(&paging))
            );
            let get_complete_page = async |node: &NodeClient| {
                let page: Value = node.get_json(&path).await?;
                let is_complete = page["first_height"].as_u64() <= Some(heights.start)
                    && page["height"].as_u64() >= Some(heights.end - 1);
                (is_complete.then_some(page))
                    .ok_or_else(|| node.create_history_error("it lacks some of those blocks"))
            };
            let mut page = (network
                .client
                .request_with_retries(&get_complete_page)
                .await)
                .with_context(|| format!("cannot search the heights {heights:?}"))?;
            receipts.extend(take_receipts(&mut page).await?);
            cursor = page["next_cursor"].as_str().map(str::to_owned);
        }
        receipts.reverse();
        Ok((receipts, None))
    }

    /// Returns false if `receipt` shows that no row comes from a call that it may have retried.
    fn can_select_call(&self, subject: Subject, receipt: &Value) -> bool {
        let has_contract = |event: &Value| {
            self.contract
                .is_none_or(|name| event["contract"] == name.as_str())
        };
        match subject {
            Subject::Receipts => self.contract != Some(Name::SYSTEM),
            Subject::Events => receipt["events"]
                .as_array()
                .into_iter()
                .flatten()
                .any(has_contract),
        }
    }

    /// Returns the selected events of `receipt`, or itself and its calls after a draw.
    fn select_items<'a>(&self, subject: Subject, receipt: &'a Value) -> Vec<&'a Value> {
        let is_equal = |expected: Option<Name>, actual: &Value| {
            expected.is_none_or(|name| *actual == name.as_str())
        };
        if !is_equal(self.sender, &receipt["sender"])
            || !is_equal(self.sponsor, &receipt["sponsor"])
        {
            return Vec::new();
        }
        let list_field = |name: &str| receipt[name].as_array().into_iter().flatten();
        let has_action = |item: &Value| is_equal(self.action, &item["action"]);
        let has_contract = |item: &Value| is_equal(self.contract, &item["contract"]);
        match (subject, &self.topic) {
            (_, Some(_)) if !has_action(receipt) => Vec::new(),
            (Subject::Receipts, Some(_)) => {
                Vec::from_iter([receipt].into_iter().chain(list_field("calls")))
            }
            (Subject::Receipts, None) => ([receipt].into_iter().chain(list_field("calls")))
                .filter(|item| has_contract(item) && has_action(item))
                .collect(),
            (Subject::Events, Some(_)) => list_field("matching_event_indexes")
                .filter_map(|index| receipt["events"].get(index.as_u64()? as usize))
                .collect(),
            (Subject::Events, None) => list_field("events")
                .filter(|event| has_contract(event) && has_action(receipt))
                .collect(),
        }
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
        let stored = find_first_height(network, &status).await..status.final_height + 1;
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

/// Returns the row of `item`, which is `receipt`, one of its calls after a draw or one of its events.
fn create_row(columns: &[(&str, ColumnType)], receipt: &Value, item: &Value) -> Vec<Value> {
    let get_cell = |name: &str| match name {
        "time" => receipt["slot"].as_u64().and_then(get_block_time_us).into(),
        "height" | "sender" | "sponsor" | "incarnation" => receipt[name].clone(),
        "id" => item.get(name).unwrap_or(&receipt[name]).clone(),
        "failed_call_count" => item["failed_calls"].as_array().map_or(0, Vec::len).into(),
        "event_index" => (receipt["events"].as_array())
            .and_then(|events| events.element_offset(item))
            .into(),
        // The transaction pays for its calls.
        "cpu_us" | "charged_us" => item.get(name).cloned().unwrap_or(json!(0)),
        // Bytes that do not match the ABI are in hex.
        _ => (item.get(format!("{name}_hex")).unwrap_or(&item[name])).clone(),
    };
    Vec::from_iter(columns.iter().map(|(name, _)| get_cell(name)))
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

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    #[test]
    fn a_failed_call_shows_in_its_own_row_and_in_that_of_its_transaction() {
        let receipt = json!({
            "id": "aa", "sender": "ann", "contract": "game", "outcome": "executed", "charged_us": 9,
            "failed_calls": [{ "index": 0 }],
            "calls": [{ "id": "aa00", "contract": "token", "outcome": "rejected" }],
        });
        let columns =
            ["id", "sender", "outcome", "charged_us", "failed_call_count"].map(|name| (name, Text));
        let create_rows = |arguments: &[&str]| {
            let command = BlockSelection::augment_args(Command::new("").no_binary_name(true));
            let selection = BlockSelection::from_arg_matches(&command.get_matches_from(arguments));
            let items = selection.unwrap().select_items(Subject::Receipts, &receipt);
            Value::from_iter(
                items
                    .iter()
                    .map(|item| create_row(&columns, &receipt, item)),
            )
        };
        let call_row = json!(["aa00", "ann", "rejected", 0, 0]);
        assert_eq!(
            create_rows(&[]),
            json!([["aa", "ann", "executed", 9, 1], call_row])
        );
        assert_eq!(create_rows(&["--contract", "token"]), json!([call_row]));
    }

    #[test]
    fn equal_events_have_distinct_rows_whose_index_does_not_depend_on_the_selection() {
        let event = json!({ "contract": "game", "name": "won", "data": 1 });
        let receipt = json!({ "id": "aa", "events": [{ "contract": "token" }, event, event] });
        let command = BlockSelection::augment_args(Command::new("").no_binary_name(true));
        let matches = command.get_matches_from(["--contract", "game"]);
        let selection = BlockSelection::from_arg_matches(&matches).unwrap();
        let items = selection.select_items(Subject::Events, &receipt);
        let get_index = |item| create_row(EVENT_COLUMNS, &receipt, item).pop().unwrap();
        assert_eq!(
            Value::from_iter(items.into_iter().map(get_index)),
            json!([1, 2])
        );
    }
}
