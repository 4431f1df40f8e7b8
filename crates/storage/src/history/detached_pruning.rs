//! Prunes the blocks below the latest range. No restart needs them.

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::error::Result;
use super::record::RecordFile;

impl HistoryStore {
    /// Removes the oldest detached pack or segment, and returns whether there was one. The caller holds
    /// the lock `maintenance`.
    pub(super) fn remove_oldest_detached_file(&self) -> Result<bool> {
        let mut detached = self.get_catalog().detached.clone();
        let pack_height = detached.ranges.first().map(|packs| packs.heights.start);
        let oldest_log = (detached.logs.iter_mut()).min_by_key(|log| log.heights.start);
        match (oldest_log, pack_height) {
            (Some(log), _) if pack_height.is_none_or(|height| log.heights.start < height) => {
                let segment_end = log
                    .segments
                    .first()
                    .map(|segment| segment.get_heights().end);
                log.heights.start = segment_end.unwrap_or(log.heights.end);
                self.commit_detached(detached)?;
            }
            (_, Some(height)) => self.remove_detached_pack(height)?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Removes the first pack of the oldest range for which the archive has an equal copy, and returns
    /// whether there was one. Blocks that the archive lacks do not keep those of later ranges on disk.
    pub(super) fn remove_archived_detached_pack(&self, link: &ArchiveLink) -> Result<bool> {
        let mut result = Ok(false);
        for packs in &self.get_catalog().detached.ranges {
            let height = packs.heights.start;
            let copy = if packs.heights.end >= self.get_pack_heights(height).end {
                self.secure_pack(link, height, true)
            } else if self.has_archived_tail(link, height) {
                Ok(())
            } else {
                continue;
            };
            // No parent id leads from the latest range to this pack.
            let copy = copy.and_then(|()| self.record_pack_links(height));
            match copy {
                Err(error) => result = result.and(Err(error)),
                Ok(()) => {
                    let _maintenance = self.0.maintenance.lock();
                    // A backfill can have added blocks to the pack meanwhile.
                    let catalog = self.get_catalog();
                    if (catalog.detached.ranges.iter()).any(|other| other.heights == packs.heights)
                    {
                        self.remove_detached_pack(height)?;
                    }
                    return Ok(true);
                }
            }
        }
        result
    }

    /// Durably records the id by which the archive's copy of the pack of `height` is known to be of this chain.
    fn record_pack_links(&self, height: u64) -> Result<()> {
        let (pack, ids) = (self.open_local_pack(height)?, self.open_pack_ids()?);
        let heights = self.get_pack_heights(height);
        let is_proven = (self.hide_unproven_blocks().get_catalog().find_packs(height)).is_some();
        if is_proven && pack.header.heights.end == heights.end {
            ids.write_id(heights.end, pack.read_last_id()?)?;
            // Without the digests, the first search verifies the copy's indexes.
            self.record_local_indexes(&pack).ok();
        }
        ids.sync(&*self.0.file_system)
    }

    /// The archive takes no pack that lacks its last blocks, but another node can have uploaded them.
    fn has_archived_tail(&self, link: &ArchiveLink, height: u64) -> bool {
        let compare_blocks = || {
            let local = self.open_local_pack(height)?;
            let (copy, _) = self.open_pack_for_scan(link, height)?;
            for height in local.header.heights.clone() {
                if local.read_block(height)?.block != copy.read_block(height)?.block {
                    return Ok(false);
                }
            }
            Result::Ok(true)
        };
        compare_blocks().unwrap_or(false)
    }

    /// Removes the pack of `height`, with which a range starts. The caller holds the lock `maintenance`.
    fn remove_detached_pack(&self, height: u64) -> Result<()> {
        let (name, mut detached) = (
            self.get_local_pack_name(height),
            self.get_catalog().detached.clone(),
        );
        let byte_count =
            RecordFile::open(&*self.0.file_system, &name).and_then(|file| file.get_length());
        if let Some(index) = detached.find_range_index(height) {
            let packs = &mut detached.ranges[index];
            packs.heights.start = self.get_pack_heights(height).end;
            packs.byte_count = packs.byte_count.saturating_sub(byte_count.unwrap_or(0));
            // The slot of a damaged pack stays too low, so that searches read that pack and fail.
            if !packs.heights.is_empty()
                && let Ok(next) = self.open_local_pack(packs.heights.start)
            {
                packs.first_slot = next.header.first_slot;
            }
        }
        self.commit_detached(detached)?;
        self.remove_file(&name)
    }
}
