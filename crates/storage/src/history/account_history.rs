//! Paged reads of one sender's transactions.

use std::fmt;
use std::str::FromStr;

use meterchain_types::{LocalFault, Name};

use super::HistoryStore;
use super::read::{StoredTransaction, read_transaction};

/// Bounds the work for one page. At the default size, this is 256 GiB of blocks.
const MAX_SEGMENTS_PER_PAGE: usize = 4096;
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

    fn from_str(text: &str) -> Result<Self, InvalidCursor> {
        match text
            .split_once('-')
            .map(|(height, offset)| (height.parse(), offset.parse()))
        {
            Some((Ok(height), Ok(offset))) => Ok(Self { height, offset }),
            _ => Err(InvalidCursor),
        }
    }
}

/// One page of a sender's final transactions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AccountHistoryPage {
    /// The transactions, newest first.
    pub transactions: Vec<StoredTransaction>,
    /// `None` at the start of the stored history. A short page can still have a cursor.
    pub next_cursor: Option<HistoryCursor>,
}

impl HistoryStore {
    /// Returns up to `limit` transactions of `sender` that precede `cursor`, or the newest ones.
    pub fn read_account_history(
        &self,
        sender: &Name,
        cursor: Option<HistoryCursor>,
        limit: usize,
    ) -> Result<AccountHistoryPage, LocalFault> {
        self.read_catalog(|catalog| {
            let get_block_start = |height| HistoryCursor { height, offset: 0 };
            let mut cursor = cursor.unwrap_or(get_block_start(catalog.get_heights().end));
            let end = catalog
                .segments
                .partition_point(|segment| get_block_start(segment.get_heights().start) < cursor);
            let start = end.saturating_sub(MAX_SEGMENTS_PER_PAGE);
            let (mut transactions, mut byte_count) = (Vec::new(), 0);
            for segment in catalog.segments[start..end].iter().rev() {
                let first_height = segment.get_heights().start;
                for posting in segment.find_by_sender(sender)?.iter().rev() {
                    let position = HistoryCursor {
                        height: first_height + u64::from(posting.block_index),
                        offset: posting.range.start,
                    };
                    if position >= cursor {
                        continue;
                    }
                    if transactions.len() >= limit || byte_count >= MAX_BYTES_PER_PAGE {
                        return Ok(AccountHistoryPage {
                            transactions,
                            next_cursor: Some(cursor),
                        });
                    }
                    cursor = position;
                    byte_count += posting.range.len();
                    let stored = read_transaction(segment, posting)?;
                    if stored.entry.transaction.sender == *sender {
                        transactions.push(stored);
                    }
                }
                cursor = get_block_start(first_height);
            }
            Ok(AccountHistoryPage {
                transactions,
                next_cursor: (start > 0).then_some(cursor),
            })
        })
    }
}
