//! Tags: the sponsor and the topics by which a transaction is found, besides its id and its sender.
//!
//! Topics depend on the contracts' ABIs, so tags are indexed apart from the path that stores blocks:
//! by the packer, or by a search that meets a block before the packer does.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use meterchain_types::{Event, LocalFault, Name, Receipt, Transaction};
use parking_lot::Mutex;

use super::block_index::compute_key;
use super::error::{HistoryError, Result};
use super::totals::BlockTotals;

/// Above the blocks that have no pack while the packer keeps up.
const MAX_CACHED_BLOCK_COUNT: usize = 512;
const MAX_CACHED_BYTES: usize = 96 << 20;
/// The topics of an entry that are always indexed.
const OWN_TOPIC_COUNT: usize = 4;
/// The further topics that the entries of a block share, in block order.
const SHARED_TOPIC_COUNT: usize = 1 << 16;
/// Replaces the topics of an entry that exceeds those. Every search by topic reads such an entry.
pub(super) const ANY_TOPIC_TAG: &[u8] = &[0xfe];

/// Knows the topics of the events up to some height.
pub trait TopicSource: Sync {
    /// Returns the height of the last block whose events it knows.
    fn get_height(&self) -> u64;
    /// Returns the topics of `event` by the ABI that its contract had in `slot`.
    fn list_topics(&self, slot: u64, event: &Event)
    -> std::result::Result<Vec<String>, LocalFault>;
}

/// Returns the value under which the transactions that name `sponsor` are indexed.
pub(super) fn get_sponsor_tag(sponsor: &Name) -> Vec<u8> {
    // No topic has this byte, because it is not UTF-8.
    [&[0xff], sponsor.as_bytes()].concat()
}

/// Chooses the index keys of one block's entries. Topics cost no fuel, and a list in an event can have
/// one for every two bytes, so their number needs a limit of its own.
#[derive(Clone, Copy)]
pub(super) struct TagBudget {
    remaining_count: usize,
}

/// The tags of one entry.
pub(super) struct EntryTags {
    sponsor_key: Option<u32>,
    /// Distinct and sorted. `None` if they are known to exceed the budget.
    topic_keys: Option<Vec<u32>>,
}

impl TagBudget {
    pub fn new() -> Self {
        Self {
            remaining_count: SHARED_TOPIC_COUNT,
        }
    }

    /// Reads the tags of an entry, which must then go to [`Self::select_keys`] in block order.
    pub fn read_tags(
        self,
        source: &dyn TopicSource,
        slot: u64,
        (transaction, receipt): (&Transaction, &Receipt),
    ) -> Result<EntryTags> {
        let sponsor_tag = transaction.options.sponsor.as_ref().map(get_sponsor_tag);
        let mut tags = EntryTags {
            sponsor_key: sponsor_tag.as_deref().map(compute_key),
            topic_keys: None,
        };
        let mut keys = BTreeSet::new();
        for event in &receipt.events {
            let topics = (source.list_topics(slot, event)).map_err(HistoryError::Topics)?;
            for topic in topics {
                keys.insert(compute_key(topic.as_bytes()));
                if keys.len() > OWN_TOPIC_COUNT + self.remaining_count {
                    return Ok(tags);
                }
            }
        }
        tags.topic_keys = Some(Vec::from_iter(keys));
        Ok(tags)
    }

    /// Returns the distinct keys under which the next entry is indexed.
    pub fn select_keys(&mut self, tags: EntryTags) -> Vec<u32> {
        let fitting_keys = tags.topic_keys.and_then(|keys| {
            let shared_count = keys.len().saturating_sub(OWN_TOPIC_COUNT);
            self.remaining_count = self.remaining_count.checked_sub(shared_count)?;
            Some(keys)
        });
        let mut keys = fitting_keys.unwrap_or_else(|| vec![compute_key(ANY_TOPIC_TAG)]);
        keys.extend(tags.sponsor_key.filter(|key| !keys.contains(key)));
        keys
    }

    /// Calls [`Self::read_tags`] and [`Self::select_keys`].
    pub fn list_keys(
        &mut self,
        source: &dyn TopicSource,
        slot: u64,
        entry: (&Transaction, &Receipt),
    ) -> Result<Vec<u32>> {
        let tags = self.read_tags(source, slot, entry)?;
        Ok(self.select_keys(tags))
    }
}

/// The tags and the totals of one block in the log.
#[derive(Default)]
pub(super) struct BlockTags {
    /// Each index key with the bytes of its entry within the encoded block.
    postings: Vec<(u32, Range<u32>)>,
    pub totals: BlockTotals,
}

impl BlockTags {
    pub fn add_postings(&mut self, keys: &[u32], range: &Range<u32>) {
        (self.postings).extend(keys.iter().map(|key| (*key, range.clone())));
    }

    /// Returns the entries that may have `tag`, in block order.
    pub fn find_entries(&self, tag: &[u8]) -> impl Iterator<Item = Range<u32>> {
        let key = compute_key(tag);
        self.postings[self.postings.partition_point(|posting| posting.0 < key)..]
            .iter()
            .take_while(move |posting| posting.0 == key)
            .map(|posting| posting.1.clone())
    }
}

/// The tags of blocks in the log, by height.
#[derive(Default)]
pub(super) struct LogTags(Mutex<BTreeMap<u64, Arc<BlockTags>>>);

impl LogTags {
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn get_block(&self, height: u64) -> Option<Arc<BlockTags>> {
        self.0.lock().get(&height).cloned()
    }

    pub fn insert_block(&self, height: u64, mut tags: BlockTags) -> Arc<BlockTags> {
        (tags.postings).sort_unstable_by_key(|(key, range)| (*key, range.start));
        tags.postings.shrink_to_fit();
        let (tags, mut blocks) = (Arc::new(tags), self.0.lock());
        blocks.insert(height, tags.clone());
        let count_bytes = |tags: &Arc<BlockTags>| size_of_val(tags.postings.as_slice());
        let mut byte_count: usize = blocks.values().map(count_bytes).sum();
        while (blocks.len() > MAX_CACHED_BLOCK_COUNT || byte_count > MAX_CACHED_BYTES)
            && let Some((_, oldest)) = blocks.pop_first()
        {
            byte_count -= count_bytes(&oldest);
        }
        tags
    }

    pub fn remove_blocks_below(&self, end_height: u64) {
        self.0.lock().retain(|height, _| *height >= end_height);
    }
}
