//! Packs the logs from before a snapshot, and joins the ranges between which no block is missing.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{LocalFault, SignedHeader};

use super::backfill::{BlockInserter, TEMPORARY_PACK_NAME, subtract_ranges};
use super::catalog::Catalog;
use super::error::{HistoryError, Result};
use super::pack::write_pack;
use super::pack_range::{PackRange, get_pack_name};
use super::record::RecordFile;
use super::{HistoryStore, TopicSource};

/// Two ranges between which no block is missing.
struct AdjacentRanges {
    lower: PackRange,
    /// It is empty if the latest range has no pack.
    upper: PackRange,
}

impl HistoryStore {
    /// Packs and joins the blocks below the latest range as far as possible. No [`BlockInserter`] may be
    /// in use meanwhile.
    pub fn join_earlier_blocks(
        &self,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<(), LocalFault> {
        if !self.0.are_seeds_compared.swap(true, Ordering::Relaxed) {
            let _maintenance = self.0.maintenance.lock();
            self.compare_detached_blocks(&[])?;
        }
        self.pack_detached_logs(source)?;
        while self.join_complete_packs()? | self.merge_incomplete_pack(source)? {}
        Ok(())
    }

    fn pack_detached_logs(
        &self,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<(), LocalFault> {
        let catalog = self.get_catalog();
        for log in &catalog.detached.logs {
            if source.is_some_and(|source| source.get_height() < log.heights.end - 1) {
                continue;
            }
            let catalog = self.get_catalog();
            let packed = Vec::from_iter(catalog.list_packs().map(|packs| packs.heights.clone()));
            let mut inserter = BlockInserter::new(self);
            for height in subtract_ranges(log.heights.clone(), &packed)
                .into_iter()
                .flatten()
            {
                match self.read_logged_block(height) {
                    // Pruning has removed it, or its segment cannot be opened.
                    Ok(None) => {}
                    Ok(Some(block)) => inserter.add_block(&block, source)?,
                    Err(error) if error.is_corruption() => {
                        tracing::warn!(height, %error, "skipping a damaged block from before a snapshot");
                        inserter.commit_pack()?;
                        let _maintenance = self.0.maintenance.lock();
                        let mut detached = self.get_catalog().detached.clone();
                        for log in &mut detached.logs {
                            if log.heights.contains(&height) {
                                log.heights.start = height + 1;
                            }
                        }
                        self.commit_detached(detached)?;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
            inserter.commit_pack()?;
        }
        Ok(())
    }

    /// Compares the detached blocks with the `ancestors` that came with the installed snapshot.
    pub(crate) fn compare_with_ancestors(
        &self,
        ancestors: &[SignedHeader],
    ) -> std::result::Result<(), LocalFault> {
        let _maintenance = self.0.maintenance.lock();
        Ok(self.compare_detached_blocks(ancestors)?)
    }

    /// Excludes the detached blocks that the last snapshot's seeds or `ancestors` contradict, and records
    /// those that they prove. The caller holds the lock `maintenance`.
    pub(super) fn compare_detached_blocks(&self, ancestors: &[SignedHeader]) -> Result<()> {
        self.exclude_other_branch(ancestors)?;
        let unproven_heights = self.list_unproven_heights();
        for header in ancestors {
            if unproven_heights.contains(&header.height) {
                self.record_proven_block(header)?;
            }
        }
        self.confirm_blocks_with_equal_seeds()
    }

    fn exclude_other_branch(&self, ancestors: &[SignedHeader]) -> Result<()> {
        let (catalog, local) = (self.get_catalog(), self.without_archive());
        let is_contradicted = |height: u64| {
            (local.find_header(height).ok().flatten()).is_some_and(|header| {
                (ancestors.iter()).any(|other| other.height == height && other.id() != header.id())
                    || (catalog.compute_base_seeds_hash(height))
                        .is_some_and(|hash| hash != header.seeds_hash)
            })
        };
        let mut detached = catalog.detached.clone();
        for log in &mut detached.logs {
            if log.heights.clone().next_back().is_some_and(is_contradicted) {
                let heights = Vec::from_iter(log.heights.clone());
                let own_count = heights.partition_point(|height| !is_contradicted(*height));
                log.heights.end = log.heights.start + own_count as u64;
                tracing::warn!(
                    height = log.heights.end,
                    "discarding the blocks of another branch"
                );
            }
        }
        if !(detached.logs.iter().map(|log| &log.heights)).eq(catalog
            .detached
            .logs
            .iter()
            .map(|log| &log.heights))
        {
            self.commit_detached(detached)?;
        }
        loop {
            let catalog = self.get_catalog();
            let mut last_heights =
                (catalog.detached.ranges.iter()).map(|packs| packs.heights.end - 1);
            let Some(height) = last_heights.find(|height| is_contradicted(*height)) else {
                return Ok(());
            };
            self.exclude_last_pack(&catalog, height)?;
        }
    }

    /// Renames the pack that ends with the block at `height`, which is of another branch. A recovery of
    /// release 0.4.0 or earlier leaves such blocks. The caller holds the lock `maintenance`.
    fn exclude_last_pack(&self, catalog: &Catalog, height: u64) -> Result<()> {
        let (name, mut detached) = (self.get_local_pack_name(height), catalog.detached.clone());
        let (file_system, new_name) = (&*self.0.file_system, format!("{name}.abandoned"));
        let byte_count = RecordFile::open(file_system, &name)?.get_length()?;
        (file_system.rename_file(&name, &new_name))
            .map_err(HistoryError::wrap_io("rename", &name))?;
        for packs in &mut detached.ranges {
            if packs.heights.contains(&height) {
                packs.heights.end = self.get_pack_heights(height).start;
                packs.byte_count = packs.byte_count.saturating_sub(byte_count);
            }
        }
        tracing::warn!(
            "block {height} is of another branch, so its pack is now history/{new_name}"
        );
        self.commit_detached(detached)
    }

    /// Returns the newest ranges that are adjacent at the start of a pack if `is_aligned`, or else within
    /// one, and whose blocks are linked. The caller holds the lock `maintenance`.
    fn find_linked_ranges(&self, is_aligned: bool) -> Result<Option<AdjacentRanges>> {
        let (catalog, local) = (self.get_catalog(), self.without_archive());
        let ranges = Vec::from_iter(catalog.list_packs());
        for (index, [lower, upper]) in ranges.array_windows().rev().enumerate() {
            let height = upper.heights.start;
            if lower.heights.end != height
                || (self.get_pack_heights(height).start == height) != is_aligned
            {
                continue;
            }
            let is_linked = || {
                let last_id = local.find_header(height - 1)?.map(|header| header.id());
                Result::Ok(last_id == Some(self.read_parent_id(height)?))
            };
            match is_linked() {
                Ok(true) => {
                    let (lower, upper) = (PackRange::clone(lower), PackRange::clone(upper));
                    return Ok(Some(AdjacentRanges { lower, upper }));
                }
                // Only the latest range is known to be of this node's branch.
                Ok(false) if index == 0 => {
                    return self.exclude_last_pack(&catalog, height - 1).map(|()| None);
                }
                // The read has requested a repair.
                Err(error) if !error.is_corruption() => return Err(error),
                _ => {}
            }
        }
        Ok(None)
    }

    /// Joins the ranges that need no new pack for it, and returns whether there were any.
    pub(super) fn join_complete_packs(&self) -> Result<bool> {
        let (_maintenance, mut has_joined) = (self.0.maintenance.lock(), false);
        while let Some(AdjacentRanges { lower, mut upper }) = self.find_linked_ranges(true)? {
            upper.byte_count += lower.byte_count;
            self.extend_range(upper, &lower)?;
            has_joined = true;
        }
        Ok(has_joined)
    }

    /// Joins two ranges that share the heights of a pack, and returns whether there were such ranges.
    fn merge_incomplete_pack(&self, source: Option<&dyn TopicSource>) -> Result<bool> {
        let ranges = {
            let _maintenance = self.0.maintenance.lock();
            self.find_linked_ranges(false)?
        };
        let Some(AdjacentRanges { lower, upper }) = ranges else {
            return Ok(false);
        };
        let (file_system, local) = (&*self.0.file_system, self.without_archive());
        let (height, pack_heights) = (lower.heights.end, self.get_pack_heights(lower.heights.end));
        let heights =
            lower.heights.start.max(pack_heights.start)..upper.heights.end.min(pack_heights.end);
        if source.is_some_and(|source| source.get_height() < heights.end - 1) {
            return Ok(false);
        }
        self.check_free_space(self.0.config.min_free_bytes.saturating_mul(2))?;
        let file = RecordFile::create_temporary(file_system, TEMPORARY_PACK_NAME)?;
        let read_block = |height| {
            (local.read_pack(height, |pack| pack.read_block(height))?)
                .ok_or(HistoryError::HeightUnavailable { height })
        };
        let (_, byte_count) = write_pack(&file, heights.clone(), read_block, source)?;
        file.sync()?;

        // The packer can be writing a file of the same name.
        let _packing = self.0.packing.lock();
        let _maintenance = self.0.maintenance.lock();
        let catalog = self.get_catalog();
        let find_range = |start| {
            catalog
                .list_packs()
                .find(|packs| packs.heights.start == start)
        };
        let (Some(lower), Some(mut upper)) = (
            find_range(lower.heights.start).filter(|packs| packs.heights.end == height),
            (find_range(height).cloned())
                .filter(|packs| packs.heights.end.min(pack_heights.end) == heights.end),
        ) else {
            return self.remove_file(TEMPORARY_PACK_NAME).map(|()| true);
        };
        let get_length =
            |height| RecordFile::open(file_system, &self.get_local_pack_name(height))?.get_length();
        let (mut replaced_bytes, mut name) =
            (get_length(height - 1)?, get_pack_name(pack_heights.start));
        if !upper.heights.is_empty() {
            replaced_bytes += get_length(height)?;
            name = self.get_local_pack_name(height);
        }
        self.rename_earlier_pack(&name, heights.start)?;
        upper.byte_count =
            (lower.byte_count + upper.byte_count + byte_count).saturating_sub(replaced_bytes);
        self.extend_range(upper, lower).map(|()| true)
    }

    /// Commits `upper` with the heights of `lower`. The caller holds the lock `maintenance`.
    fn extend_range(&self, mut upper: PackRange, lower: &PackRange) -> Result<()> {
        let catalog = self.get_catalog();
        let mut detached = catalog.detached.clone();
        let is_latest = upper.heights.start == catalog.packs.heights.start;
        (upper.heights.start, upper.first_slot) = (lower.heights.start, lower.first_slot);
        if is_latest {
            upper.store(&*self.0.file_system)?;
            Arc::make_mut(&mut self.0.catalog.lock()).packs = upper;
        } else {
            detached.ranges.push(upper);
        }
        self.commit_detached(detached)
    }
}
