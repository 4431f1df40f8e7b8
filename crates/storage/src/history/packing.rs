//! Compresses final blocks into packs, and finds the pack of a height on disk or in the archive.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::LocalFault;

use super::error::{HistoryError, Result};
use super::pack::{Pack, PackWriter};
use super::pack_range::get_pack_name;
use super::record::RecordFile;
use super::segment::read_final_bytes;
use super::{HistoryStore, TopicSource};

/// The next pack while it is written. Recovery removes a file with this suffix.
const DRAFT_NAME: &str = "next-pack.tmp";
/// How many more packs' blocks the log may hold while packing is deferred.
const MAX_DEFERRED_PACK_COUNT: u64 = 2;
/// How many blocks may wait while packing is paused. That covers a turn, and those since the packer's last poll.
const MAX_PAUSED_BLOCK_COUNT: u64 = 4;

impl HistoryStore {
    /// Stops packing after the current block until a few packs wait, so that a node that is behind
    /// spends its processor on catching up.
    pub fn set_packing_deferred(&self, is_deferred: bool) {
        (self.0.is_packing_deferred).store(is_deferred, Ordering::Relaxed);
    }

    /// Lets the newest few blocks wait, so that a leader spends its processor on its block. That never
    /// delays the completion of a pack, however long the pause lasts.
    pub fn set_packing_paused(&self, is_paused: bool) {
        (self.0.is_packing_paused).store(is_paused, Ordering::Relaxed);
    }

    /// Returns the latest value of [`Self::set_packing_deferred`].
    pub fn is_packing_deferred(&self) -> bool {
        self.0.is_packing_deferred.load(Ordering::Relaxed)
    }

    /// Compresses the oldest complete range of final blocks that has no pack, and returns whether there
    /// was one. [`Self::maintain`] then removes their log. A failure leaves the history as it was.
    ///
    /// The pack gets no index of tags until [`Self::index_pack_tags`] adds it.
    pub fn pack_blocks(&self) -> std::result::Result<bool, LocalFault> {
        Ok(self.extend_next_pack(None)?)
    }

    /// Like [`Self::pack_blocks`], with an index of tags. It also compresses the blocks of an incomplete
    /// range that `source` knows, so that the work is spread evenly and searches find their tags.
    pub fn pack_blocks_with_tags(
        &self,
        source: &dyn TopicSource,
    ) -> std::result::Result<bool, LocalFault> {
        Ok(self.extend_next_pack(Some(source))?)
    }

    fn extend_next_pack(&self, source: Option<&dyn TopicSource>) -> Result<bool> {
        let mut draft = self.0.packing.lock();
        let packed_heights = self.get_catalog().packs.heights.clone();
        let start_height = packed_heights.end;
        // A backfill leaves an incomplete last pack, which this one replaces.
        let mut heights = self.get_pack_heights(start_height);
        heights.start = heights.start.max(packed_heights.start);
        // A failure or a panic drops the writer, so the next call starts again.
        let writer = (draft.take()).filter(|writer| {
            writer.heights.start == heights.start && writer.has_tags() == source.is_some()
        });
        let result = self
            .write_draft(writer, heights.clone(), source)
            .and_then(|writer| {
                match writer {
                    Some(writer) if writer.heights.end == heights.end => {
                        return self.commit_draft(writer, start_height).map(|()| true);
                    }
                    writer => *draft = writer,
                }
                Ok(false)
            });
        if result.is_err() {
            self.0.file_system.remove_file(DRAFT_NAME).ok();
        }
        match result {
            // Pruning or a snapshot has removed those blocks meanwhile.
            Err(_) if self.get_catalog().packs.heights.end != start_height => Ok(true),
            result => result,
        }
    }

    /// Adds the blocks that are due to `writer`, and creates it for the first one.
    fn write_draft(
        &self,
        mut writer: Option<PackWriter>,
        heights: Range<u64>,
        source: Option<&dyn TopicSource>,
    ) -> Result<Option<PackWriter>> {
        let config = &self.0.config;
        let get_end_height = || {
            let end_height = self.get_catalog().get_heights().end;
            let is_paused =
                self.0.is_packing_paused.load(Ordering::Relaxed) && end_height < heights.end;
            let deferred_block_count = match self.is_packing_deferred() {
                true => MAX_DEFERRED_PACK_COUNT * config.pack_block_count,
                false if is_paused => MAX_PAUSED_BLOCK_COUNT,
                false => 0,
            };
            end_height
                .saturating_sub(deferred_block_count)
                .min(source.map_or(u64::MAX, |source| source.get_height().saturating_add(1)))
                .min(heights.end)
        };
        if source.is_none() && get_end_height() < heights.end {
            return Ok(None);
        }
        let next_height = writer
            .as_ref()
            .map_or(heights.start, |writer| writer.heights.end);
        for height in (next_height..).take_while(|height| *height < get_end_height()) {
            // The block log needs the reserve more than a pack does.
            self.check_free_space(
                (config.min_free_bytes).saturating_add(config.min_free_bytes / 2),
            )?;
            let bytes = (self.read_from_log(height, read_final_bytes)).inspect_err(|error| {
                if error.is_corruption() {
                    self.0.log_corruption.get_or_init(|| error.to_string());
                }
            });
            let bytes = match bytes? {
                None => self.read_pack(height, |pack| pack.read_encoded_block(height))?,
                bytes => bytes,
            };
            let bytes = bytes.ok_or(HistoryError::HeightUnavailable { height })?;
            let writer = match &mut writer {
                Some(writer) => writer,
                None => {
                    let file = RecordFile::create_temporary(&*self.0.file_system, DRAFT_NAME)?;
                    writer.insert(PackWriter::new(file, height, source.is_some())?)
                }
            };
            let tags = writer.add_block(&bytes, source)?;
            if source.is_some() {
                self.0.log_tags.insert_block(height, tags);
            }
        }
        Ok(writer)
    }

    /// Lists the pack of `writer`, if the packs still end at `end_height`.
    fn commit_draft(&self, writer: PackWriter, end_height: u64) -> Result<()> {
        let (file_system, file) = (&*self.0.file_system, writer.file.clone());
        let (header, byte_count) = writer.finish()?;
        file.sync()?;

        let _maintenance = self.0.maintenance.lock();
        let mut packs = self.get_catalog().packs.clone();
        if packs.heights.end != end_height {
            return self.remove_file(DRAFT_NAME);
        }
        if packs.heights.is_empty() {
            // A pack without the file `packs` then always means that the file was lost.
            packs.store(file_system)?;
            packs.first_slot = header.first_slot;
        }
        let name = get_pack_name(self.get_pack_heights(header.heights.start).start);
        if header.heights.start < end_height {
            let replaced_bytes = RecordFile::open(file_system, &name)?.get_length()?;
            packs.byte_count = packs.byte_count.saturating_sub(replaced_bytes);
        }
        (file_system.rename_file(DRAFT_NAME, &name))
            .and_then(|()| file_system.sync_directory())
            .map_err(HistoryError::wrap_io("rename", DRAFT_NAME))?;
        if header.heights.start < end_height {
            self.0.local_packs.clear();
        }
        packs.heights.end = header.heights.end;
        packs.byte_count += byte_count;
        packs.store(file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        self.0.log_tags.remove_blocks_below(header.heights.end);
        Ok(())
    }

    /// Returns the range of heights of a complete pack that holds `height`.
    pub(super) fn get_pack_heights(&self, height: u64) -> Range<u64> {
        let block_count = self.0.config.pack_block_count;
        let start = height - height % block_count;
        start..start.saturating_add(block_count)
    }

    pub(super) fn get_local_pack_name(&self, height: u64) -> String {
        let catalog = self.get_catalog();
        match catalog.detached.find_range_index(height) {
            Some(index) if !catalog.packs.heights.contains(&height) => catalog.detached.ranges
                [index]
                .get_detached_name(height, self.0.config.pack_block_count),
            _ => get_pack_name(self.get_pack_heights(height).start),
        }
    }

    /// Commits a new size of the packs that hold `height`. The caller holds the lock `maintenance`.
    pub(super) fn update_pack_bytes(
        &self,
        height: u64,
        update: impl FnOnce(u64) -> u64,
    ) -> Result<()> {
        let mut catalog = Arc::unwrap_or_clone(self.get_catalog());
        if catalog.packs.heights.contains(&height) {
            catalog.packs.byte_count = update(catalog.packs.byte_count);
            catalog.packs.store(&*self.0.file_system)?;
            Arc::make_mut(&mut self.0.catalog.lock()).packs = catalog.packs;
        } else if let Some(index) = catalog.detached.find_range_index(height) {
            let packs = &mut catalog.detached.ranges[index];
            packs.byte_count = update(packs.byte_count);
            self.commit_detached(catalog.detached)?;
        }
        Ok(())
    }

    pub(super) fn open_local_pack(&self, height: u64) -> Result<Pack> {
        let name = self.get_local_pack_name(height);
        Pack::open(RecordFile::open(&*self.0.file_system, &name)?)
    }

    /// Runs `read` on the pack of `height`, or returns `None` if this handle reaches no such pack.
    /// It holds no lock, because the archive can be slow.
    pub(super) fn read_pack<T>(
        &self,
        height: u64,
        mut read: impl FnMut(&Pack) -> Result<T>,
    ) -> Result<Option<T>> {
        let is_local = || self.get_catalog().find_packs(height).is_some();
        while is_local() {
            match (self.0.local_packs).read_pack(height, || self.open_local_pack(height), &mut read)
            {
                // The pack has been pruned, or merged into another one.
                Err(HistoryError::MissingFile { file_name })
                    if !is_local() || file_name != self.get_local_pack_name(height) => {}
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
        Ok(self.search_height_by_slot(heights, slot)?)
    }

    pub(super) fn search_height_by_slot(&self, heights: Range<u64>, slot: u64) -> Result<u64> {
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
