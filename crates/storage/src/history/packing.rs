//! Compresses final blocks into packs, and finds the pack of a height on disk or in the archive.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::LocalFault;
use parking_lot::Mutex;

use super::error::{HistoryError, Result};
use super::pack::{Pack, write_pack};
use super::pack_range::get_pack_name;
use super::record::{RecordFile, TEMPORARY_SUFFIX};
use super::{HistoryStore, TopicSource};

/// More than the packs of one transaction lifetime, which status requests search.
const CACHED_PACK_COUNT: usize = 8;
/// How many more packs' blocks the log may hold while packing is deferred.
const MAX_DEFERRED_PACK_COUNT: u64 = 2;

/// The most recently used packs.
#[derive(Default)]
pub(super) struct PackCache(Mutex<VecDeque<Arc<Pack>>>);

impl PackCache {
    /// Runs `read` on the pack of `height`. A pack that fails is opened again by the next call.
    pub fn read_pack<T>(
        &self,
        height: u64,
        open_pack: impl FnOnce() -> Result<Pack>,
        read: impl FnOnce(&Pack) -> Result<T>,
    ) -> Result<T> {
        let has_height = |pack: &Arc<Pack>| pack.header.heights.contains(&height);
        let cached = self.0.lock().iter().find(|pack| has_height(pack)).cloned();
        let pack = cached.map_or_else(|| open_pack().map(Arc::new), Ok)?;
        let result = match has_height(&pack) {
            true => read(&pack),
            false => Err((pack.file).report_corruption(0, format!("it lacks block {height}"))),
        };
        let mut packs = self.0.lock();
        packs.retain(|pack| !has_height(pack));
        if result.is_ok() {
            packs.truncate(CACHED_PACK_COUNT - 1);
            packs.push_front(pack);
        }
        result
    }

    /// Closes the files, which releases the disk space of removed ones.
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

impl HistoryStore {
    /// Lets a few packs wait, so that a node that lags spends its processor on catching up.
    pub fn set_packing_deferred(&self, is_deferred: bool) {
        (self.0.is_packing_deferred).store(is_deferred, Ordering::Relaxed);
    }

    /// Compresses the oldest range of final blocks that has no pack, and returns whether there was
    /// one. [`Self::maintain`] then removes their log. Call it from one background thread; a failure
    /// leaves the history as it was.
    ///
    /// The pack gets no index of tags until [`Self::index_pack_tags`] adds it.
    pub fn pack_blocks(&self) -> std::result::Result<bool, LocalFault> {
        self.pack_next_range(None)
    }

    /// Like [`Self::pack_blocks`], with an index of tags. It waits until `source` knows the blocks.
    pub fn pack_blocks_with_tags(
        &self,
        source: &dyn TopicSource,
    ) -> std::result::Result<bool, LocalFault> {
        self.pack_next_range(Some(source))
    }

    fn pack_next_range(
        &self,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<bool, LocalFault> {
        let (file_system, config) = (&*self.0.file_system, &self.0.config);
        let _packing = self.0.packing.lock();
        let catalog = self.get_catalog();
        let start_height = catalog.packs.heights.end;
        // A backfill leaves an incomplete last pack, which this one replaces.
        let mut heights = self.get_pack_heights(start_height);
        heights.start = heights.start.max(catalog.packs.heights.start);
        let deferred_block_count = match self.0.is_packing_deferred.load(Ordering::Relaxed) {
            true => MAX_DEFERRED_PACK_COUNT * config.pack_block_count,
            false => 0,
        };
        if heights.end + deferred_block_count > catalog.get_heights().end
            || source.is_some_and(|source| source.get_height() < heights.end - 1)
        {
            return Ok(false);
        }
        let name = get_pack_name(self.get_pack_heights(start_height).start);
        if catalog.packs.heights.is_empty() {
            // A pack without the file `packs` then always means that the file was lost.
            let _maintenance = self.0.maintenance.lock();
            self.get_catalog().packs.store(file_system)?;
        }
        let replaced_bytes = match heights.start < start_height {
            true => RecordFile::open(file_system, &name)?.get_length()?,
            false => 0,
        };
        let read_block = |height| {
            // The block log needs the reserve more than a pack does.
            self.check_free_space(
                config
                    .min_free_bytes
                    .saturating_add(config.min_free_bytes / 2),
            )?;
            if height < start_height {
                let block = self.read_pack(height, |pack| pack.read_block(height))?;
                return block.ok_or(HistoryError::HeightUnavailable { height });
            }
            let block = self.read_logged_block(height).inspect_err(|error| {
                if error.is_corruption() {
                    self.0.log_corruption.get_or_init(|| error.to_string());
                }
            });
            block?.ok_or(HistoryError::HeightUnavailable { height })
        };
        let result = RecordFile::create_atomically(file_system, &name, |file| {
            write_pack(file, heights.clone(), read_block, source)
        });
        if result.is_err() {
            (file_system.remove_file(&format!("{name}{TEMPORARY_SUFFIX}"))).ok();
        }

        let _maintenance = self.0.maintenance.lock();
        let mut packs = self.get_catalog().packs.clone();
        if packs.heights.end != start_height {
            // Pruning or a snapshot has removed those blocks meanwhile.
            self.remove_file(&name)?;
            return Ok(true);
        }
        let (header, byte_count) = result?;
        if packs.heights.is_empty() {
            packs.first_slot = header.first_slot;
        }
        packs.heights.end = heights.end;
        packs.byte_count = (packs.byte_count + byte_count).saturating_sub(replaced_bytes);
        if replaced_bytes > 0 {
            self.0.local_packs.clear();
        }
        packs.store(file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        Ok(true)
    }

    /// Returns the range of heights of a complete pack that holds `height`.
    pub(super) fn get_pack_heights(&self, height: u64) -> Range<u64> {
        let block_count = self.0.config.pack_block_count;
        let start = height - height % block_count;
        start..start.saturating_add(block_count)
    }

    pub(super) fn open_local_pack(&self, height: u64) -> Result<Pack> {
        let name = get_pack_name(self.get_pack_heights(height).start);
        Pack::open(RecordFile::open(&*self.0.file_system, &name)?)
    }

    /// Runs `read` on the pack of `height`, or returns `None` if this handle reaches no such pack.
    /// It holds no lock, because the archive can be slow.
    pub(super) fn read_pack<T>(
        &self,
        height: u64,
        mut read: impl FnMut(&Pack) -> Result<T>,
    ) -> Result<Option<T>> {
        let is_local = || self.get_catalog().packs.heights.contains(&height);
        if is_local() {
            match (self.0.local_packs).read_pack(height, || self.open_local_pack(height), &mut read)
            {
                Err(HistoryError::MissingFile { .. }) if !is_local() => {}
                Err(error) if error.is_corruption() => {
                    self.request_pack_repair(height);
                    return Err(error);
                }
                result => return result.map(Some),
            }
        }
        match self.get_archive_link() {
            Some(link) if self.is_only_in_archive(height) => {
                self.read_archived_pack(link, height, read).map(Some)
            }
            _ => Ok(None),
        }
    }

    /// Returns the first of `heights` whose block has at least `slot`, or their end.
    pub fn find_height_by_slot(
        &self,
        heights: Range<u64>,
        slot: u64,
    ) -> std::result::Result<u64, LocalFault> {
        let start_height = self.find_pack_by_slot(heights.clone(), slot)?;
        let mut heights = start_height..self.get_pack_heights(start_height).end.min(heights.end);
        while !heights.is_empty() {
            let height = heights.start.midpoint(heights.end);
            match self.find_header(height)? {
                Some(header) if header.slot >= slot => heights.end = height,
                _ => heights.start = height + 1,
            }
        }
        Ok(heights.end)
    }

    /// Returns the first of `heights` in the first range of a pack whose last block has at least
    /// `slot`, or their end. It reads no pack that is more than twice as old as the result.
    pub(super) fn find_pack_by_slot(&self, heights: Range<u64>, slot: u64) -> Result<u64> {
        let (mut heights, mut distance) = (self.skip_lost_blocks(heights, slot), 1u64);
        while !heights.is_empty() {
            let height =
                (heights.start.midpoint(heights.end)).max(heights.end.saturating_sub(distance));
            distance = distance
                .saturating_mul(2)
                .max(self.0.config.pack_block_count);
            let pack_heights = self.get_pack_heights(height);
            let end_height = pack_heights.end.min(heights.end);
            let last_slot = match self
                .read_catalog(|catalog| catalog.read_header(end_height - 1))?
            {
                Some(header) => Some(header.slot),
                None => match self.read_pack(end_height - 1, |pack| Ok(pack.header.last_slot)) {
                    Ok(last_slot) => last_slot,
                    Err(error) => {
                        heights = self.exclude_gap(heights, height, slot).ok_or(error)?;
                        continue;
                    }
                },
            };
            match last_slot >= Some(slot) {
                true => heights.end = pack_heights.start.max(heights.start),
                false => heights.start = end_height,
            }
        }
        Ok(heights.start)
    }

    /// Returns the part of `heights` that holds `slot`, if that is before or after a gap at `height`.
    fn exclude_gap(&self, heights: Range<u64>, height: u64, slot: u64) -> Option<Range<u64>> {
        let mut gap = self.find_archive_gap(height)?;
        loop {
            match self.find_header(gap.end) {
                Ok(Some(header)) if header.slot <= slot => {
                    return Some(gap.end.min(heights.end)..heights.end);
                }
                Ok(_) => break,
                Err(_) => gap.end = self.find_archive_gap(gap.end)?.end,
            }
        }
        while gap.start > heights.start {
            match self.find_header(gap.start - 1) {
                Ok(header) => return (header?.slot >= slot).then_some(heights.start..gap.start),
                Err(_) => gap.start = self.find_archive_gap(gap.start - 1)?.start,
            }
        }
        None
    }
}
