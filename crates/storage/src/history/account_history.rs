//! Paged reads of one sender's transactions.

use std::fmt;
use std::ops::ControlFlow::{self, Break, Continue};
use std::ops::Range;
use std::str::FromStr;

use meterchain_types::{LocalFault, Name, get_encoded_length};

use super::HistoryStore;
use super::block_index::Table;
use super::catalog::HistoryStart;
use super::error::Result;
use super::pack::Pack;
use super::read::{StoredTransaction, read_transaction};
use super::segment::Segment;

/// Bounds the work for one page. Each entry and each local index counts as one read.
const MAX_READS_PER_PAGE: usize = 4096;
const READS_PER_ARCHIVED_PACK: usize = 32;
/// Bounds the memory for one page when entries are large, as deployments are.
const MAX_BYTES_PER_PAGE: usize = 8 << 20;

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

/// Selects among the transactions of one sender.
#[derive(Clone, Debug)]
pub struct HistoryFilter {
    /// The slots of their blocks.
    pub slots: Range<u64>,
    /// The contract that they call.
    pub contract: Option<Name>,
    /// The action that they call.
    pub action: Option<Name>,
}

impl Default for HistoryFilter {
    fn default() -> Self {
        Self {
            slots: 0..u64::MAX,
            contract: None,
            action: None,
        }
    }
}

/// One page of a sender's final transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountHistoryPage {
    /// The transactions, newest first.
    pub transactions: Vec<StoredTransaction>,
    /// `None` if no earlier transaction can match. A short page can still have a cursor.
    pub next_cursor: Option<HistoryCursor>,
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

/// A search from `cursor` towards genesis. `Break` ends the page.
struct Scan<'a> {
    sender: &'a Name,
    filter: &'a HistoryFilter,
    limit: usize,
    /// Everything from here on has been searched.
    cursor: HistoryCursor,
    transactions: Vec<StoredTransaction>,
    byte_count: usize,
    read_count: usize,
    is_complete: bool,
}

impl Scan<'_> {
    fn has_room(&self) -> bool {
        self.transactions.len() < self.limit
            && self.byte_count < MAX_BYTES_PER_PAGE
            && self.read_count < MAX_READS_PER_PAGE
    }

    /// Takes the entry at `offset`, unless an earlier page has covered it.
    fn visit_entry(&mut self, offset: u32, stored: StoredTransaction) -> ControlFlow<()> {
        let (transaction, height) = (&stored.entry.transaction, stored.height);
        let position = HistoryCursor { height, offset };
        if position >= self.cursor {
            return Continue(());
        }
        self.is_complete = stored.slot < self.filter.slots.start;
        if self.is_complete || !self.has_room() {
            // The cursor then does not depend on where this node's files begin.
            self.cursor = HistoryCursor {
                height,
                offset: offset + 1,
            };
            return Break(());
        }
        self.cursor = position;
        self.read_count += 1;
        self.byte_count += get_encoded_length(&stored.entry);
        if transaction.sender == *self.sender
            && stored.slot < self.filter.slots.end
            && (self.filter.contract).is_none_or(|name| name == transaction.contract)
            && (self.filter.action).is_none_or(|name| name == transaction.action)
        {
            self.transactions.push(stored);
        }
        Continue(())
    }

    /// Moves the cursor to the `start` of a searched file, whose index cost `read_count` reads.
    fn finish_file(&mut self, start: HistoryStart, read_count: usize) -> ControlFlow<()> {
        self.cursor = self.cursor.min(HistoryCursor::before_block(start.height));
        self.read_count += read_count;
        self.is_complete = start.slot <= self.filter.slots.start;
        match self.is_complete || self.read_count >= MAX_READS_PER_PAGE {
            true => Break(()),
            false => Continue(()),
        }
    }

    fn search_segment(&mut self, segment: &Segment) -> Result<ControlFlow<()>> {
        let height = segment.get_heights().start;
        let Some(slot) = segment.get_summary().first_slot else {
            return Ok(Continue(()));
        };
        if HistoryCursor::before_block(height) >= self.cursor {
            return Ok(Continue(()));
        }
        if slot < self.filter.slots.end {
            for posting in segment.find_by_sender(self.sender)?.iter().rev() {
                let position = HistoryCursor {
                    height: height + u64::from(posting.block_index),
                    offset: posting.range.start,
                };
                if position < self.cursor
                    && (self.visit_entry(position.offset, read_transaction(segment, posting)?))
                        .is_break()
                {
                    return Ok(Break(()));
                }
            }
        }
        Ok(self.finish_file(HistoryStart { height, slot }, 1))
    }

    fn search_pack(&mut self, pack: &Pack, read_count: usize) -> Result<ControlFlow<()>> {
        let ordinals = pack.find_ordinals(Table::BySender, self.sender.as_bytes())?;
        for ordinal in ordinals.into_iter().rev() {
            let (height, slot) = pack.locate_entry(ordinal)?;
            if height <= self.cursor.height && slot < self.filter.slots.end {
                let (offset, stored) = pack.read_transaction(ordinal)?;
                if self.visit_entry(offset, stored).is_break() {
                    return Ok(Break(()));
                }
            }
        }
        Ok(self.finish_file(HistoryStart::of_pack(pack), read_count))
    }
}

impl HistoryStore {
    /// Returns up to `limit` transactions of `sender` that match `filter` and precede `cursor`, or
    /// the newest ones. A handle that does not read the archive ends its page where that begins.
    pub fn read_account_history(
        &self,
        sender: &Name,
        filter: &HistoryFilter,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> std::result::Result<AccountHistoryPage, LocalFault> {
        let mut scan = Scan {
            sender,
            filter,
            limit,
            cursor: cursor.unwrap_or(HistoryCursor::before_block(u64::MAX)),
            transactions: Vec::new(),
            byte_count: 0,
            read_count: 0,
            is_complete: false,
        };
        let flow = self.read_catalog(|catalog| {
            let end = HistoryCursor::before_block(catalog.get_heights().end);
            scan.cursor = scan.cursor.min(end);
            for segment in catalog.segments.iter().rev() {
                if scan.search_segment(segment)?.is_break() {
                    return Ok(Break(()));
                }
            }
            Ok(Continue(()))
        })?;
        if flow.is_continue() {
            self.search_packs(&mut scan)?;
        }
        let is_stored = |height| {
            height >= self.get_catalog().get_local_heights().start
                || self.is_only_in_archive(height)
        };
        let has_more = !scan.is_complete && scan.cursor.get_next_height().is_some_and(is_stored);
        Ok(AccountHistoryPage {
            transactions: scan.transactions,
            next_cursor: has_more.then_some(scan.cursor),
        })
    }

    fn search_packs(&self, scan: &mut Scan) -> Result<()> {
        if scan.filter.slots.end < u64::MAX
            && let Some(next_height) = scan.cursor.get_next_height()
            && let Some(start) = self.get_start_for_slot(scan.filter.slots.end)
        {
            let height =
                self.find_pack_by_slot(start.height..next_height + 1, scan.filter.slots.end)?;
            let end = HistoryCursor::before_block(self.get_pack_heights(height).end);
            scan.cursor = scan.cursor.min(end);
        }
        while let Some(height) = scan.cursor.get_next_height() {
            let read_count = match self.is_only_in_archive(height) {
                true => READS_PER_ARCHIVED_PACK,
                false => 1,
            };
            if self.read_pack(height, |pack| scan.search_pack(pack, read_count))?
                != Some(Continue(()))
            {
                break;
            }
        }
        Ok(())
    }
}
