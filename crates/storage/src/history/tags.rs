//! Tags: the sponsor and the topics by which a transaction is found, besides its id and its sender.
//!
//! Topics depend on the contracts' ABIs, so tags are indexed apart from the path that stores blocks:
//! by the packer, or by a search that meets a block before the packer does.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{Event, LocalFault, Name, Receipt, Transaction};
use parking_lot::Mutex;

use super::HistoryStore;
use super::block_index::compute_key;
use super::block_reader::{BlockReader, PlainEntry};
use super::error::{HistoryError, Result};
use super::pack::append_tags;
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

impl HistoryStore {
    /// Returns the tags of the logged block at `height`, and the number of entries that were decoded for that.
    pub(super) fn load_logged_tags(
        &self,
        catalog: &super::Catalog,
        source: &dyn TopicSource,
        height: u64,
    ) -> Result<(Arc<BlockTags>, usize)> {
        if let Some(tags) = self.0.log_tags.get_block(height) {
            return Ok((tags, 0));
        }
        let (log, row) =
            (catalog.locate_block(height)?).ok_or(HistoryError::HeightUnavailable { height })?;
        let (bytes, mut tags) = (log.read_payload(row.block)?, BlockTags::default());
        let report_corruption = |error| log.report_corruption(row.block.offset, error);
        let index = (catalog.get_segment(height))
            .read_block_index(height, |index| (index.list_tagged_entries(), index.totals));
        let mut add_entry = |entry: PlainEntry| -> Result<()> {
            let keys = list_tag_keys(source, row.slot, (&entry.body, &entry.receipt), None)?;
            tags.add_postings(&keys, &entry.range);
            tags.totals.add_receipt(&entry.receipt);
            Ok(())
        };
        match &index {
            Some((ranges, _)) => {
                for range in ranges {
                    add_entry(
                        PlainEntry::decode_at(&bytes, range.start).map_err(report_corruption)?,
                    )?;
                }
            }
            None => {
                let mut reader = BlockReader::new(&bytes).map_err(report_corruption)?;
                while let Some(entry) = reader.read_entry().map_err(report_corruption)? {
                    add_entry(entry)?;
                }
            }
        }
        let entry_count = tags.totals.transaction_count as usize;
        tags.totals = index.map_or(tags.totals, |(_, totals)| totals);
        Ok((self.0.log_tags.insert_block(height, tags), entry_count))
    }

    /// Visits the next local pack, from the newest to the oldest, and adds the index of tags if an
    /// import or release 0.2.0 wrote it without one. Returns whether there was a pack to visit. Call
    /// it from the thread that packs blocks.
    pub fn index_pack_tags(
        &self,
        source: &dyn TopicSource,
    ) -> std::result::Result<bool, LocalFault> {
        let heights = self.get_catalog().packs.heights.clone();
        let (tagged_height, ordering) = (
            self.0.tagged_height.load(Ordering::Relaxed),
            Ordering::Relaxed,
        );
        let end_height = heights.end.min(tagged_height);
        if end_height <= heights.start || end_height > source.get_height().saturating_add(1) {
            return Ok(false);
        }
        let start_height = self.get_pack_heights(end_height - 1).start;
        let result = self
            .open_local_pack(start_height)
            .and_then(|pack| ((!pack.has_tags()?).then(|| append_tags(&pack, source))).transpose());
        // Other failures are retried, but a damaged pack must not keep the older ones from being indexed.
        if result
            .as_ref()
            .err()
            .is_none_or(HistoryError::is_corruption)
        {
            // This fails if a repair has replaced a later pack meanwhile.
            (self.0.tagged_height)
                .compare_exchange(tagged_height, start_height, ordering, ordering)
                .ok();
        }
        if result.as_ref().is_err_and(HistoryError::is_corruption) {
            self.request_pack_repair(start_height);
        }
        let Some(byte_count) = result? else {
            return Ok(true);
        };
        self.0.local_packs.clear();
        if let Some(link) = &self.0.archive {
            (link.uploaded_height).fetch_min(start_height, Ordering::Relaxed);
        }
        let _maintenance = self.0.maintenance.lock();
        let mut packs = self.get_catalog().packs.clone();
        if packs.heights.contains(&(end_height - 1)) {
            packs.byte_count += byte_count;
            packs.store(&*self.0.file_system)?;
            Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        }
        Ok(true)
    }
}
