//! Tags: the sponsor and the topics by which a transaction is found, besides its id and its sender.
//!
//! Topics depend on the contracts' ABIs, so tags are indexed apart from the path that stores blocks:
//! by the packer, or by a search that meets a block before the packer does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use meterchain_types::{Event, LocalFault, Name, Receipt, Transaction};
use parking_lot::Mutex;

use super::block_index::compute_key;
use super::error::{HistoryError, Result};
use super::totals::BlockTotals;

/// Above the blocks that have no pack while the packer keeps up.
const MAX_CACHED_BLOCK_COUNT: usize = 512;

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

/// Returns the distinct index keys of the tags of an entry, without `omitted_topic`.
pub(super) fn list_tag_keys(
    source: &dyn TopicSource,
    slot: u64,
    (transaction, receipt): (&Transaction, &Receipt),
    omitted_topic: Option<&str>,
) -> Result<Vec<u32>> {
    let sponsor_tag = transaction.options.sponsor.as_ref().map(get_sponsor_tag);
    let mut keys = Vec::from_iter(sponsor_tag.as_deref().map(compute_key));
    for event in &receipt.events {
        let topics = (source.list_topics(slot, event)).map_err(HistoryError::Topics)?;
        let others = (topics.iter()).filter(|topic| Some(topic.as_str()) != omitted_topic);
        keys.extend(others.map(|topic| compute_key(topic.as_bytes())));
    }
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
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
        if blocks.len() > MAX_CACHED_BLOCK_COUNT {
            blocks.pop_first();
        }
        tags
    }

    pub fn remove_blocks_below(&self, end_height: u64) {
        self.0.lock().retain(|height, _| *height >= end_height);
    }
}
