//! Computes and stores the tags of blocks that the history already holds.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::LocalFault;

use super::HistoryStore;
use super::block_reader::{BlockReader, PlainEntry};
use super::error::{HistoryError, Result};
use super::pack::append_tags;
use super::tags::{BlockTags, TagBudget, TopicSource};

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
        let index = catalog.find_segment(height).and_then(|(segment, _)| {
            segment.read_block_index(height, |index| (index.list_tagged_entries(), index.totals))
        });
        let mut budget = TagBudget::new();
        let mut add_entry = |entry: PlainEntry| -> Result<()> {
            let keys = budget.list_keys(source, row.slot, (&entry.body, &entry.receipt))?;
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
        let (tagged_height, ordering) = (
            self.0.tagged_height.load(Ordering::Relaxed),
            Ordering::Relaxed,
        );
        let heights = (self.get_catalog().list_packs())
            .map(|packs| packs.heights.start..packs.heights.end.min(tagged_height))
            .rfind(|heights| !heights.is_empty());
        let Some(heights) = heights.filter(|heights| heights.end - 1 <= source.get_height()) else {
            return Ok(false);
        };
        let start_height = (self.get_pack_heights(heights.end - 1).start).max(heights.start);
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
        let _maintenance = self.0.maintenance.lock();
        if let Some(link) = &self.0.archive {
            (link.uploaded_height).fetch_min(start_height, Ordering::Relaxed);
        }
        self.update_pack_bytes(start_height, |stored_bytes| stored_bytes + byte_count)?;
        Ok(true)
    }
}
