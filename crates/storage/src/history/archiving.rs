//! Copies packs to the archive, and removes local ones after verifying them there.
//!
//! Only a complete pack ever replaces the object at a pack's key, so no order of concurrent writers
//! loses blocks. It has the same blocks, unless an older release has saved that object as abandoned.

use std::ops::Range;
use std::sync::atomic::Ordering;

use meterchain_archive::{ReadPattern, WriteMode};
use meterchain_types::LocalFault;

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PARTIAL_PREFIX, get_key};
use super::error::{HistoryError, Result};
use super::pack::{Pack, write_pack};
use super::record::RecordFile;

/// Recovery removes a file with this suffix.
const MERGED_PACK_NAME: &str = "merged.tmp";

/// What the archive holds at a key, compared with a local pack.
enum ArchivedCopy {
    /// It has all blocks of the local pack.
    Sufficient,
    Missing,
    /// It is damaged, or lacks blocks or the index of tags.
    Insufficient,
    /// Release 0.4.0 or earlier has saved it as abandoned.
    Abandoned(Box<Pack>),
}

impl HistoryStore {
    /// Does one step of the work with an archive, and returns whether there was any: it removes the
    /// oldest local pack if the history exceeds its budget, or else uploads a pack. A failed removal
    /// is reported once nothing is left to upload. Call it from one background thread. It holds no
    /// lock while it waits for the archive.
    pub fn archive_pack(&self) -> std::result::Result<bool, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(false);
        };
        let removal = self.remove_archived_pack(link);
        if removal == Ok(true) || (link.archive.is_writable() && self.upload_next_pack(link)?) {
            return Ok(true);
        }
        // A failed repair must not stop the others, because it can need the next pack's first header.
        let (mut min_height, mut first_error) = (0, None);
        let find_damaged_height = |min_height: u64| {
            link.damaged_heights
                .lock()
                .range(min_height..)
                .next()
                .copied()
        };
        while let Some(height) = find_damaged_height(min_height) {
            let result = match self.get_catalog().find_packs(height) {
                Some(packs) if packs.heights.end >= self.get_pack_heights(height).end => {
                    self.secure_pack(link, height, true)
                }
                Some(_) => self.repair_local_pack(link, height).map(drop),
                None => Ok(()),
            };
            if let Err(error) = result {
                first_error.get_or_insert(error);
                min_height = height + 1;
                continue;
            }
            link.damaged_heights.lock().remove(&height);
            return Ok(true);
        }
        first_error.map_or(removal, |error| Err(error.into()))
    }

    fn remove_archived_pack(&self, link: &ArchiveLink) -> std::result::Result<bool, LocalFault> {
        let detached_removal = match self.compute_excess_bytes()? {
            0 => Ok(false),
            _ => self.remove_archived_detached_pack(link),
        };
        if matches!(detached_removal, Ok(true)) || self.remove_archived_latest_pack(link)? {
            return Ok(true);
        }
        Ok(detached_removal?)
    }

    /// Removes the oldest pack of the latest range, if that is due.
    fn remove_archived_latest_pack(
        &self,
        link: &ArchiveLink,
    ) -> std::result::Result<bool, LocalFault> {
        let height = self.get_catalog().packs.heights.start;
        let end_height = self.get_pack_heights(height).end;
        let remove_pack = || -> Result<bool> {
            if !self.should_remove_pack()? {
                return Ok(false);
            }
            // The copy is verified again before the removal, which can be days after the upload.
            self.secure_pack(link, height, true)?;
            // Without the digests, the first search verifies the copy's indexes.
            (self.open_local_pack(height))
                .and_then(|pack| self.record_local_indexes(&pack))
                .ok();
            let _maintenance = self.0.maintenance.lock();
            if self.get_catalog().packs.heights.start == height {
                self.remove_oldest_pack()?;
            }
            Ok(true)
        };
        match remove_pack() {
            // The removal also reads the start of the next pack.
            Err(error)
                if error.is_corruption()
                    && self.get_catalog().packs.heights.contains(&end_height)
                    && (self.repair_local_pack(link, end_height))
                        .map_err(|error| link.report_error(error))? =>
            {
                Ok(true)
            }
            result => Ok(result?),
        }
    }

    fn upload_next_pack(&self, link: &ArchiveLink) -> Result<bool> {
        let find_height = || self.find_complete_pack(link.uploaded_height.load(Ordering::Relaxed));
        let Some(height) = find_height() else {
            return Ok(false);
        };
        // A damaged pack is retried after the later ones.
        if let Err(error) = self.secure_pack(link, height, false)
            && !link.damaged_heights.lock().contains(&height)
        {
            return Err(error);
        }
        // A backfill can have added an earlier pack meanwhile.
        let _maintenance = self.0.maintenance.lock();
        if find_height() == Some(height) {
            (link.uploaded_height).store(self.get_pack_heights(height).end, Ordering::Relaxed);
        }
        Ok(true)
    }

    /// Returns the first height of the first local pack that has a block from `min_height` on and ends
    /// with its range of heights. The archive takes no other pack.
    pub(super) fn find_complete_pack(&self, min_height: u64) -> Option<u64> {
        self.get_catalog().list_packs().find_map(|packs| {
            let heights = packs.get_complete_heights(self.0.config.pack_block_count);
            (heights.start.max(min_height) < heights.end)
                .then(|| heights.start.max(self.get_pack_heights(min_height).start))
        })
    }

    /// Returns `Ok` once the archive has the blocks of the local pack that starts at `height`. An
    /// existing copy is read whole only if `is_thorough`.
    pub(super) fn secure_pack(
        &self,
        link: &ArchiveLink,
        height: u64,
        is_thorough: bool,
    ) -> Result<()> {
        let secure_blocks = || -> Result<()> {
            let local = self.open_local_pack(height)?;
            match link.archive.is_writable() {
                true => self.secure_copy(link, &local, is_thorough)?,
                false => drop(self.verify_archived_copy(link, height)?),
            }
            link.record_pack(&local);
            Ok(())
        };
        let result =
            secure_blocks().or_else(|error| match self.repair_local_pack(link, height)? {
                true => secure_blocks(),
                false => Err(error),
            });
        result.map_err(|error| link.report_error(error))
    }

    /// Returns the number of final blocks that this node has not yet found in a writable archive.
    pub fn count_unarchived_blocks(&self) -> u64 {
        let catalog = self.get_catalog();
        self.get_writable_link().map_or(0, |link| {
            let uploaded_height = link.uploaded_height.load(Ordering::Relaxed);
            (catalog
                .list_detached_heights()
                .into_iter()
                .chain([catalog.get_local_heights()]))
            .map(|heights| {
                heights
                    .end
                    .saturating_sub(heights.start.max(uploaded_height))
            })
            .sum()
        })
    }

    pub(super) fn get_writable_link(&self) -> Option<&ArchiveLink> {
        (self.0.archive.as_ref()).filter(|link| link.archive.is_writable())
    }

    /// Uploads `local` unless the archive has its blocks.
    pub(super) fn secure_copy(
        &self,
        link: &ArchiveLink,
        local: &Pack,
        is_thorough: bool,
    ) -> Result<()> {
        let heights = self.get_pack_heights(local.header.heights.start);
        let key = link.get_pack_key(&heights);
        let merged = match self.inspect_copy(link, &key, local, is_thorough)? {
            // Release 0.5.0 did not complete a pack from that of another branch.
            ArchivedCopy::Sufficient => match self.merge_with_earlier_incarnation(link, local)? {
                Some(merged) if merged.header.heights == heights => Some(merged),
                _ => return Ok(()),
            },
            ArchivedCopy::Missing => {
                let merged = self.merge_with_earlier_incarnation(link, local)?;
                let pack = merged.as_ref().unwrap_or(local);
                return self.upload_pack(link, &key, pack, WriteMode::Create);
            }
            ArchivedCopy::Insufficient => None,
            ArchivedCopy::Abandoned(copy) => self.merge_packs(&copy, local)?,
        };
        let pack = merged.as_ref().unwrap_or(local);
        if pack.header.heights == heights {
            return self.upload_pack(link, &key, pack, WriteMode::Replace);
        }
        // Every writer of this key has the same heights.
        let directory_prefix = link.archive.get_directory_prefix(heights.end - 1);
        let key = get_key(&directory_prefix, PARTIAL_PREFIX, pack.header.heights.start);
        match self.inspect_copy(link, &key, pack, is_thorough)? {
            ArchivedCopy::Sufficient => Ok(()),
            _ => self.upload_pack(link, &key, pack, WriteMode::Replace),
        }
    }

    fn upload_pack(
        &self,
        link: &ArchiveLink,
        key: &str,
        pack: &Pack,
        mode: WriteMode,
    ) -> Result<()> {
        // A damaged local pack must not replace a copy.
        pack.verify_checksums()?;
        (link.archive)
            .write_file(key, pack.file.get_handle(), pack.get_length()?, mode)
            .map_err(HistoryError::wrap_io("upload", key))?;
        link.packs.clear();
        match self.inspect_copy(link, key, pack, true)? {
            ArchivedCopy::Sufficient => Ok(()),
            _ => Err(HistoryError::Archive(format!(
                "{key} differs from what was uploaded"
            ))),
        }
    }

    fn inspect_copy(
        &self,
        link: &ArchiveLink,
        key: &str,
        local: &Pack,
        is_thorough: bool,
    ) -> Result<ArchivedCopy> {
        let heights = self.get_pack_heights(local.header.heights.start);
        let pattern = match is_thorough {
            true => ReadPattern::Sequential,
            false => ReadPattern::Sparse,
        };
        let inspect = || {
            let copy = link.open_pack(key, &heights, pattern)?;
            if copy.read_last_id()? != local.read_last_id()? {
                if !(link.list_marked_packs()?).contains_key(&copy.read_last_id()?) {
                    return Err(HistoryError::Archive(format!(
                        "{key} has other blocks than this node, and no recovery has abandoned them; if this node is on the live branch, move that object away"
                    )));
                }
                return Ok(ArchivedCopy::Abandoned(Box::new(copy)));
            }
            let can_add_tags = local.header.heights == heights && local.has_tags()?;
            if copy.header.heights.start > local.header.heights.start
                || (can_add_tags && !copy.has_tags()?)
            {
                return Ok(ArchivedCopy::Insufficient);
            }
            match is_thorough.then(|| copy.find_difference(local)) {
                None | Some(Ok(None)) => Ok(ArchivedCopy::Sufficient),
                Some(Err(error)) => Err(error),
                // The last ids are equal, so one of the packs does not match its own headers.
                Some(Ok(Some(height))) => {
                    local.verify_blocks()?;
                    let reason = format!("block {height} differs from this node's");
                    Err(copy.file.report_corruption(0, reason))
                }
            }
        };
        match inspect() {
            Err(HistoryError::MissingFile { file_name }) if file_name == key => {
                Ok(ArchivedCopy::Missing)
            }
            Err(error) if matches!(&error, HistoryError::Corrupt { file_name, .. } if file_name == key) =>
            {
                let error = link.report_error(error);
                tracing::warn!(%error, "the archive's copy of a pack is unusable");
                Ok(ArchivedCopy::Insufficient)
            }
            result => result,
        }
    }

    /// Calls [`Self::merge_packs`] with the pack in which a recovery has forked, if there is one.
    fn merge_with_earlier_incarnation(
        &self,
        link: &ArchiveLink,
        local: &Pack,
    ) -> Result<Option<Pack>> {
        let start = local.header.heights.start;
        if start == self.get_pack_heights(start).start {
            return Ok(None);
        }
        let abandoned = link.list_marked_packs()?;
        let earlier = self.open_live_pack(link, &abandoned, start - 1, ReadPattern::Sequential);
        let key = link.get_pack_key(&self.get_pack_heights(start));
        match earlier.and_then(|earlier| {
            let earlier = earlier.filter(|(pack, _)| pack.file.get_name() != key);
            earlier.map_or(Ok(None), |(pack, _)| self.merge_packs(&pack, local))
        }) {
            Err(error) if error.is_corruption() => Ok(None),
            merged => merged,
        }
    }

    /// Completes `local` with the earlier blocks of `abandoned`, if those are its ancestors. After a
    /// recovery from a snapshot, no node has them.
    fn merge_packs(&self, abandoned: &Pack, local: &Pack) -> Result<Option<Pack>> {
        let Range { start, end } = local.header.heights;
        if abandoned.header.heights.start >= start
            || abandoned.read_header(start - 1)?.0.id() != local.read_header(start)?.0.parent_id
        {
            return Ok(None);
        }
        let file = RecordFile::create_temporary(&*self.0.file_system, MERGED_PACK_NAME)?;
        self.remove_file(MERGED_PACK_NAME)?;
        let read_block = |height| match height < start {
            true => abandoned.read_block(height),
            false => local.read_block(height),
        };
        write_pack(&file, abandoned.header.heights.start..end, read_block, None)?;
        Pack::open(file).map(Some)
    }
}
