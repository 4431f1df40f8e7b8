//! Copies packs to the archive, and removes local ones after verifying them there.
//!
//! Only a complete pack ever replaces the object at a pack's key, so no order of concurrent writers
//! loses blocks. A pack of an abandoned branch is saved before it is replaced.

use std::ops::Range;
use std::sync::atomic::Ordering;

use meterchain_types::LocalFault;

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, PARTIAL_PREFIX, get_key};
use super::error::{HistoryError, Result};
use super::pack::{Pack, write_pack};
use super::record::RecordFile;
use crate::archive::{ReadPattern, WriteMode};

/// Recovery removes a file with this suffix.
const MERGED_PACK_NAME: &str = "merged.tmp";

/// What the archive holds at a key, compared with a local pack.
enum ArchivedCopy {
    /// It has all blocks of the local pack.
    Sufficient,
    Missing,
    /// It is damaged, or lacks blocks or the index of tags.
    Insufficient,
    /// It has blocks of an abandoned branch, and has been saved.
    Abandoned(Box<Pack>),
}

impl HistoryStore {
    /// Does one step of the work with a writable archive, and returns whether there was any: it
    /// removes the oldest local pack if the history exceeds its budget, or else uploads a pack.
    /// Call it from one background thread. It holds no lock while it waits for the archive.
    pub fn archive_pack(&self) -> std::result::Result<bool, LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(false);
        };
        let heights = self.get_catalog().packs.heights.clone();
        let removes_pack = self.should_remove_pack()?;
        let uploaded_height = link.uploaded_height.load(Ordering::Relaxed);
        let height = match removes_pack {
            true => heights.start,
            false => heights.start.max(uploaded_height),
        };
        if height >= heights.end {
            return Ok(false);
        }
        let local = self.open_local_pack(height)?;
        // The copy is verified again before the removal, which can be days after the upload.
        (self.secure_copy(link, &local, removes_pack)).map_err(|error| link.report_error(error))?;
        link.record_pack(&local);
        (link.uploaded_height).fetch_max(local.header.heights.end, Ordering::Relaxed);
        if removes_pack {
            let _maintenance = self.0.maintenance.lock();
            if self.get_catalog().packs.heights.start == height {
                self.remove_oldest_pack()?;
            }
        }
        Ok(true)
    }

    /// Returns the number of final blocks that this node has not yet found in a writable archive.
    pub fn count_unarchived_blocks(&self) -> u64 {
        let heights = self.get_catalog().get_local_heights();
        self.get_writable_link().map_or(0, |link| {
            let uploaded_height = link.uploaded_height.load(Ordering::Relaxed);
            heights
                .end
                .saturating_sub(heights.start.max(uploaded_height))
        })
    }

    pub(super) fn get_writable_link(&self) -> Option<&ArchiveLink> {
        (self.0.archive.as_ref()).filter(|link| link.archive.is_writable())
    }

    /// Returns `Ok` once the archive has the blocks of `local`. An existing copy is read whole only
    /// if `is_thorough`.
    fn secure_copy(&self, link: &ArchiveLink, local: &Pack, is_thorough: bool) -> Result<()> {
        let heights = self.get_pack_heights(local.header.heights.start);
        let key = get_key(PACK_PREFIX, heights.start);
        let merged = match self.inspect_copy(link, &key, local, is_thorough)? {
            ArchivedCopy::Sufficient => return Ok(()),
            ArchivedCopy::Missing => return self.upload_pack(link, &key, local, WriteMode::Create),
            ArchivedCopy::Insufficient => None,
            ArchivedCopy::Abandoned(copy) => self.merge_packs(&copy, local)?,
        };
        let pack = merged.as_ref().unwrap_or(local);
        if pack.header.heights == heights {
            return self.upload_pack(link, &key, pack, WriteMode::Replace);
        }
        // Every writer of this key has the same heights.
        let key = get_key(PARTIAL_PREFIX, pack.header.heights.start);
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
            if let Some(height) = self.find_abandoned_height(&copy)? {
                link.save_abandoned_pack(&copy, height)?;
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
                // The ids are equal, so the block does not match its own header.
                Some(Ok(Some(height))) => Err(HistoryError::Archive(format!(
                    "the body or the certificate of block {height} in {key} differs from this node's"
                ))),
            }
        };
        match inspect() {
            Err(HistoryError::MissingFile { file_name }) if file_name == key => {
                Ok(ArchivedCopy::Missing)
            }
            Err(error) if error.is_corruption() => {
                let error = link.report_error(error);
                tracing::warn!(%error, "the archive's copy of a pack is unusable");
                Ok(ArchivedCopy::Insufficient)
            }
            result => result,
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
