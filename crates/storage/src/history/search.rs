//! Paged searches for the transactions of a sender, a sponsor or a topic.

use std::fmt;
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;
use std::str::FromStr;

use meterchain_types::{LocalFault, Name, Outcome, get_encoded_length};

use super::HistoryStore;
use super::catalog::{Catalog, HistoryStart};
use super::error::{HistoryError, Result};
use super::pack::{Pack, PackIndex};
use super::stored_transaction::StoredTransaction;
use super::tags::{ANY_TOPIC_TAG, TopicSource, get_sponsor_tag};
use super::verified_indexes::IndexSearch;

/// The cost of one indexed entry or local index, relative to an entry that is read in sequence.
const READ_COST: usize = 16;
const ARCHIVED_PACK_COST: usize = 32 * READ_COST;
/// Bounds the work for one page.
const MAX_COST_PER_PAGE: usize = 4096 * READ_COST;
/// Bounds the memory for one page when entries are large, as deployments are.
const MAX_BYTES_PER_PAGE: usize = 8 << 20;
const BYTES_PER_COST: usize = 1 << 10;

/// A position in the chain; the next page holds what precedes it. It is valid at every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct HistoryCursor {
    height: u64,
    /// The start of an entry within the encoded block.
    offset: u32,
}

/// Text that is not a [`HistoryCursor`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid cursor: expected the next_cursor of an earlier page, such as 1200-4096")]
pub struct InvalidCursor;

impl fmt::Display for HistoryCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.offset)
    }
}

impl FromStr for HistoryCursor {
    type Err = InvalidCursor;

    fn from_str(text: &str) -> std::result::Result<Self, InvalidCursor> {
        match text
            .split_once('-')
            .map(|(height, offset)| (height.parse(), offset.parse()))
        {
            Some((Ok(height), Ok(offset))) => Ok(Self { height, offset }),
            _ => Err(InvalidCursor),
        }
    }
}

impl HistoryCursor {
    /// Returns the position before the first entry of the block at `height`.
    pub fn before_block(height: u64) -> Self {
        Self { height, offset: 0 }
    }

    /// Returns the height of the newest block that the next page can include.
    pub fn get_next_height(self) -> Option<u64> {
        self.height.checked_sub((self.offset == 0).into())
    }
}

/// Selects transactions. It needs a `sender`, a `sponsor` or a `topic`.
#[derive(Clone, Debug)]
pub struct HistoryFilter {
    /// The slots of their blocks.
    pub slots: Range<u64>,
    /// Their sender. With `sponsor`, a transaction has to match only one of the two.
    pub sender: Option<Name>,
    /// The sponsor that paid for them. Anyone can name a sponsor in a transaction that is rejected, so
    /// that matches only if the chain itself has sent it.
    pub sponsor: Option<Name>,
    /// A topic of one of their events.
    pub topic: Option<String>,
    /// The name of that event.
    pub event: Option<Name>,
    /// The contract that emits that event, or without a `topic` the one that they call.
    pub contract: Option<Name>,
    /// The action that they call.
    pub action: Option<Name>,
}

impl Default for HistoryFilter {
    fn default() -> Self {
        Self {
            slots: 0..u64::MAX,
            sender: None,
            sponsor: None,
            topic: None,
            event: None,
            contract: None,
            action: None,
        }
    }
}

impl HistoryFilter {
    fn matches(&self, stored: &StoredTransaction, source: &dyn TopicSource) -> Result<bool> {
        let transaction = &stored.entry.transaction;
        let has_account = self.sender.or(self.sponsor).is_none()
            || self.sender == Some(transaction.sender)
            || (self.sponsor == Some(transaction.get_payer())
                && (stored.entry.receipt.outcome() != Outcome::Rejected
                    || transaction.is_unsigned()));
        let mut calls = (transaction.iter_calls())
            .filter(|call| self.action.is_none_or(|name| name == *call.action));
        if !has_account || !self.slots.contains(&stored.slot) || calls.clone().next().is_none() {
            return Ok(false);
        }
        Ok(match self.topic {
            None => calls.any(|call| self.contract.is_none_or(|name| name == *call.contract)),
            Some(_) => !(self
                .find_events(stored, source)
                .map_err(HistoryError::Topics)?)
            .is_empty(),
        })
    }

    /// Returns the indexes of the events of `stored` that match `topic`, `event` and `contract`.
    pub fn find_events(
        &self,
        stored: &StoredTransaction,
        source: &dyn TopicSource,
    ) -> std::result::Result<Vec<u32>, LocalFault> {
        let mut indexes = Vec::new();
        for (index, event) in (0..).zip(&stored.entry.receipt.events) {
            if let Some(topic) = &self.topic
                && self.contract.is_none_or(|name| name == event.contract)
                && self.event.is_none_or(|name| name == event.name)
                && source.list_topics(stored.slot, event)?.contains(topic)
            {
                indexes.push(index);
            }
        }
        Ok(indexes)
    }
}

/// One page of final transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPage {
    /// The transactions, newest first.
    pub transactions: Vec<StoredTransaction>,
    /// `None` if no earlier stored transaction can match. A short page can still have a cursor.
    pub next_cursor: Option<HistoryCursor>,
    /// Whether the stored history starts within the page, after the filter's first slot.
    pub is_truncated: bool,
    /// The height after the lost blocks at which a truncated page ends.
    pub lost_end_height: Option<u64>,
    /// The first height of the searched range, if that is below a gap in the local history.
    pub earlier_start_height: Option<u64>,
}

/// A search from `cursor` towards genesis. `Break` ends the page.
struct Scan<'a> {
    filter: &'a HistoryFilter,
    source: &'a dyn TopicSource,
    /// Every match is found under this sender or under this tag.
    sender: Option<Name>,
    tag: Option<Vec<u8>>,
    /// The topic as a name. See [`Pack::has_sender_topics`].
    topic_sender: Option<Name>,
    limit: usize,
    /// Everything from here on has been searched.
    cursor: HistoryCursor,
    transactions: Vec<StoredTransaction>,
    byte_count: usize,
    cost: usize,
    is_complete: bool,
}

type Flow = Result<ControlFlow<()>>;

impl Scan<'_> {
    /// Takes the entry at `offset`, unless an earlier page has covered it.
    fn visit_entry(&mut self, offset: u32, stored: StoredTransaction, cost: usize) -> Flow {
        let height = stored.height;
        let position = HistoryCursor { height, offset };
        if position >= self.cursor {
            return Ok(Continue(()));
        }
        self.is_complete = stored.slot < self.filter.slots.start;
        let is_match = self.filter.matches(&stored, self.source)?;
        // A full page ends at the next match, so that its cursor does not lead to an empty page.
        let is_full =
            self.transactions.len() >= self.limit || self.byte_count >= MAX_BYTES_PER_PAGE;
        if self.is_complete || (is_match && is_full) || self.cost >= MAX_COST_PER_PAGE {
            // The cursor then does not depend on where this node's files begin.
            self.cursor = HistoryCursor {
                height,
                offset: offset + 1,
            };
            return Ok(Break(()));
        }
        let byte_count = get_encoded_length(&stored.entry);
        self.cursor = position;
        self.cost += cost + byte_count / BYTES_PER_COST;
        if is_match {
            self.byte_count += byte_count;
            self.transactions.push(stored);
        }
        Ok(Continue(()))
    }

    /// Moves the cursor to the `start` of a searched range, whose index had `cost`.
    fn finish_range(&mut self, start: HistoryStart, cost: usize) -> ControlFlow<()> {
        self.cursor = self.cursor.min(HistoryCursor::before_block(start.height));
        self.cost += cost;
        self.is_complete = start.covers_slot(self.filter.slots.start);
        match self.is_complete || self.cost >= MAX_COST_PER_PAGE {
            true => Break(()),
            false => Continue(()),
        }
    }

    /// Searches the segment of `last_height` from there down to its start or to a local pack.
    fn search_log(&mut self, history: &HistoryStore, catalog: &Catalog, last_height: u64) -> Flow {
        let (segment, first_height) =
            (catalog.find_segment(last_height)).ok_or(HistoryError::HeightUnavailable {
                height: last_height,
            })?;
        let segment_height = segment.get_heights().start;
        let first_height = match catalog.packs.heights.end {
            end if end <= last_height => end.max(first_height),
            _ => first_height,
        };
        let by_sender = self.sender.map(|sender| segment.find_by_sender(&sender));
        let by_sender = by_sender.transpose()?.unwrap_or_default();
        let rows = segment.read_rows(first_height..last_height + 1)?;
        let log = segment.open_log()?;
        self.cost += READ_COST;
        for (index, row) in rows.iter().enumerate().rev() {
            let (height, slot) = (first_height + index as u64, row.slot);
            let block_index = (height - segment_height) as u32;
            let find_start =
                |index| by_sender.partition_point(|posting| posting.block_index < index);
            let postings = &by_sender[find_start(block_index)..find_start(block_index + 1)];
            let mut ranges = Vec::from_iter(postings.iter().map(|posting| posting.range.clone()));
            let mut cost = 0;
            if let Some(tag) = &self.tag {
                let (tags, entry_count) = history.load_logged_tags(catalog, self.source, height)?;
                ranges.extend(tags.find_entries(tag));
                if self.filter.topic.is_some() {
                    ranges.extend(tags.find_entries(ANY_TOPIC_TAG));
                }
                ranges.sort_by_key(|range| range.start);
                cost = 1 + entry_count;
            }
            for range in ranges.into_iter().rev() {
                let offset = range.start;
                if (HistoryCursor { height, offset }) < self.cursor && slot < self.filter.slots.end
                {
                    let entry = log.read_value(row.block, range)?;
                    let stored = StoredTransaction {
                        height,
                        slot,
                        entry,
                    };
                    if self.visit_entry(offset, stored, READ_COST)?.is_break() {
                        return Ok(Break(()));
                    }
                }
            }
            if (self.finish_range(HistoryStart { height, slot }, cost)).is_break() {
                return Ok(Break(()));
            }
        }
        Ok(Continue(()))
    }

    fn search_pack(&mut self, history: &HistoryStore, pack: &Pack, pack_cost: usize) -> Flow {
        let mut indexes = IndexSearch::new(history, pack, self.tag.as_ref().map(|_| self.source));
        let mut tagged = match &self.tag {
            Some(tag) => indexes.find_ordinals(PackIndex::Tags, tag)?,
            None => Some(Vec::new()),
        };
        if self.filter.topic.is_some()
            && let Some(ordinals) = tagged
        {
            let unindexed = indexes.find_ordinals(PackIndex::Tags, ANY_TOPIC_TAG)?;
            tagged = unindexed.map(|unindexed| [ordinals, unindexed].concat());
        }
        let (ordinals, entry_cost) = match tagged {
            Some(mut ordinals) => {
                let topic_sender = match self.topic_sender {
                    Some(name) if !pack.has_sender_topics()? => Some(name),
                    _ => None,
                };
                if let Some(sender) = self.sender.or(topic_sender) {
                    let by_sender = indexes.find_ordinals(PackIndex::Senders, sender.as_bytes())?;
                    ordinals.extend(by_sender.into_iter().flatten());
                }
                ordinals.sort_unstable();
                ordinals.dedup();
                (ordinals, READ_COST)
            }
            None => (Vec::from_iter(pack.prepare_scan()?), 1),
        };
        for ordinal in ordinals.into_iter().rev() {
            let (height, slot) = pack.locate_entry(ordinal)?;
            if HistoryCursor::before_block(height) < self.cursor && slot < self.filter.slots.end {
                let cost = entry_cost + pack.count_unverified_entries(height)?;
                let (offset, stored) = pack.read_transaction(ordinal)?;
                if self.visit_entry(offset, stored, cost)?.is_break() {
                    return Ok(Break(()));
                }
            }
        }
        let cost = pack_cost + indexes.verified_entry_count;
        Ok(self.finish_range(HistoryStart::of_pack(pack), cost))
    }
}

impl HistoryStore {
    /// Returns up to `limit` transactions that match `filter` and precede `cursor`, or the newest ones
    /// that `source` knows. A handle that does not read the archive ends its page where that begins.
    pub fn search_transactions(
        &self,
        filter: &HistoryFilter,
        source: &dyn TopicSource,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> std::result::Result<HistoryPage, LocalFault> {
        let (sender, tag) = match &filter.topic {
            Some(topic) => (None, Some(topic.as_bytes().to_vec())),
            None => (filter.sender, filter.sponsor.as_ref().map(get_sponsor_tag)),
        };
        let end_height = self.get_catalog().get_heights().end;
        let end =
            HistoryCursor::before_block(end_height.min(source.get_height().saturating_add(1)));
        let mut scan = Scan {
            filter,
            source,
            sender,
            tag,
            topic_sender: filter.topic.as_ref().and_then(|topic| topic.parse().ok()),
            limit,
            cursor: cursor.map_or(end, |cursor| cursor.min(end)),
            transactions: Vec::new(),
            byte_count: 0,
            cost: 0,
            is_complete: false,
        };
        let lost_end_height = self.run_scan(&mut scan)?;
        let is_stored = |height: &u64| {
            !(self.list_missing_heights().iter()).any(|gap| gap.contains(height))
                || (self.is_only_in_archive(*height) && lost_end_height.is_none())
        };
        let next_height = scan.cursor.get_next_height().filter(|_| !scan.is_complete);
        let last_heights = [Some(scan.cursor.height), scan.cursor.get_next_height()];
        let earlier_range = (self.list_earlier_heights().into_iter()).find(|heights| {
            last_heights
                .iter()
                .flatten()
                .any(|height| heights.contains(height))
        });
        Ok(HistoryPage {
            earlier_start_height: earlier_range.map(|heights| heights.start),
            transactions: scan.transactions,
            next_cursor: next_height.filter(is_stored).map(|_| scan.cursor),
            is_truncated: next_height.is_some_and(|height| !is_stored(&height)),
            lost_end_height,
        })
    }

    /// Returns the height of the first block with at least `slot`, if it and its parent are detached.
    fn find_detached_end_height(&self, slot: u64) -> Result<Option<u64>> {
        let (catalog, local) = (self.get_catalog(), self.without_archive());
        if (catalog.get_local_start()).is_none_or(|start| start.slot <= slot) {
            return Ok(None);
        }
        for heights in catalog.list_detached_heights() {
            let height = local.search_height_by_slot(heights.clone(), slot)?;
            if height < heights.end {
                return Ok((height > heights.start).then_some(height));
            }
        }
        Ok(None)
    }

    /// Returns the height after lost blocks if the scan reaches them.
    fn run_scan(&self, scan: &mut Scan) -> Result<Option<u64>> {
        let end_slot = scan.filter.slots.end;
        if let Some(end_height) = self.find_detached_end_height(end_slot)? {
            scan.cursor = scan.cursor.min(HistoryCursor::before_block(end_height));
        } else if end_slot < u64::MAX
            && let Some(next_height) = scan.cursor.get_next_height()
            && let Some(start) = self.get_start_for_slot(end_slot)
        {
            let find_pack = |slot| self.find_pack_by_slot(start.height..next_height + 1, slot);
            // A range that ends with the last block before a gap needs no pack of that gap.
            let height = find_pack(end_slot)
                .or_else(|error| find_pack(end_slot.saturating_sub(1)).map_err(|_| error))?;
            let end = HistoryCursor::before_block(self.get_pack_heights(height).end);
            scan.cursor = scan.cursor.min(end);
        }
        while let Some(height) = scan.cursor.get_next_height() {
            let mut flow = self.read_catalog(|catalog| {
                let is_only_in_log =
                    catalog.find_segment(height).is_some() && catalog.find_packs(height).is_none();
                (is_only_in_log.then(|| scan.search_log(self, catalog, height))).transpose()
            })?;
            if flow.is_none() {
                let pack_cost = match self.is_only_in_archive(height) {
                    true => ARCHIVED_PACK_COST,
                    false => READ_COST,
                };
                flow = match self.read_pack(height, |pack| scan.search_pack(self, pack, pack_cost))
                {
                    Err(HistoryError::LostBlocks { next_height }) => return Ok(Some(next_height)),
                    flow => flow?,
                };
            }
            if flow != Some(Continue(())) {
                break;
            }
        }
        Ok(None)
    }
}
