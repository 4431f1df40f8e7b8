//! Tags: the sponsor and the topics by which a transaction is found, besides its id and its sender.
//!
//! Topics depend on the contracts' ABIs, so tags are indexed apart from the path that stores blocks:
//! in a pack when it is written, and in the log when a search first needs them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{BlockEntry, Event, LocalFault, Name, get_encoded_length};
use parking_lot::Mutex;

use super::HistoryStore;
use super::block_index::{Posting, compute_key};
use super::error::{HistoryError, Result};
use super::pack::append_tags;

/// Above the blocks that have no pack while the packer keeps up.
const MAX_CACHED_BLOCK_COUNT: usize = 512;

/// Knows the topics of the events up to some height.
pub trait TopicSource {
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

/// Returns the distinct index keys of the tags of `entry`. A topic that equals the sender has none,
/// because the index of senders finds it.
pub(super) fn list_tag_keys(
    source: &dyn TopicSource,
    slot: u64,
    entry: &BlockEntry,
) -> Result<Vec<u32>> {
    let transaction = &entry.transaction;
    let sponsor_tag = transaction.options.sponsor.as_ref().map(get_sponsor_tag);
    let mut keys = Vec::from_iter(sponsor_tag.as_deref().map(compute_key));
    for event in &entry.receipt.events {
        let topics = (source.list_topics(slot, event)).map_err(HistoryError::Topics)?;
        let others = (topics.iter()).filter(|topic| *topic != transaction.sender.as_str());
        keys.extend(others.map(|topic| compute_key(topic.as_bytes())));
    }
    keys.sort_unstable();
    keys.dedup();
    Ok(keys)
}

/// The tags of blocks in the log, by height. Each block's postings are sorted by key.
#[derive(Default)]
pub(super) struct LogTags(Mutex<BTreeMap<u64, Arc<Vec<Posting>>>>);

impl LogTags {
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

impl HistoryStore {
    /// Returns the postings of the logged block at `height` that may have `tag`, without a
    /// `block_index`, and the number of entries that were decoded for that.
    pub(super) fn find_logged_tags(
        &self,
        catalog: &super::Catalog,
        source: &dyn TopicSource,
        height: u64,
        tag: &[u8],
    ) -> Result<(Vec<Posting>, usize)> {
        let (cached, mut entry_count) = (self.0.log_tags.0.lock().get(&height).cloned(), 0);
        let postings = match cached {
            Some(postings) => postings,
            None => {
                let (log, row) = (catalog.locate_block(height)?)
                    .ok_or(HistoryError::HeightUnavailable { height })?;
                let range = row.header_length..row.block.payload_length;
                let entries: Vec<BlockEntry> = log.read_value(row.block, range)?;
                let mut postings = Vec::new();
                let mut offset = row.header_length + size_of::<u32>() as u32;
                for entry in &entries {
                    let range = offset..offset + get_encoded_length(entry) as u32;
                    offset = range.end;
                    let keys = list_tag_keys(source, row.slot, entry)?;
                    postings.extend(keys.into_iter().map(|key| Posting {
                        key,
                        block_index: 0,
                        range: range.clone(),
                    }));
                }
                postings.sort_by_key(|posting| posting.key);
                entry_count = entries.len();
                let (postings, mut cache) = (Arc::new(postings), self.0.log_tags.0.lock());
                cache.retain(|height, _| !catalog.packs.heights.contains(height));
                cache.insert(height, postings.clone());
                if cache.len() > MAX_CACHED_BLOCK_COUNT {
                    cache.pop_first();
                }
                postings
            }
        };
        let key = compute_key(tag);
        let matches = postings[postings.partition_point(|posting| posting.key < key)..]
            .iter()
            .take_while(|posting| posting.key == key);
        Ok((matches.cloned().collect(), entry_count))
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
