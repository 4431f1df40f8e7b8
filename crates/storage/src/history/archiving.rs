//! Copies packs to the archive, and removes local ones after verifying them there.

use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_types::{FinalBlock, LocalFault, MAX_LIFETIME_SLOTS};
use parking_lot::Mutex;

use super::HistoryStore;
use super::catalog::HistoryStart;
use super::error::{HistoryError, Result};
use super::pack::Pack;
use super::pack_range::{get_pack_name, parse_pack_name};
use super::packing::PackCache;
use super::record::RecordFile;
use crate::archive::{Archive, ReadPattern, WriteMode};

const PREFIX: &str = "blocks/";

/// What a history knows about its archive. None of it is stored.
pub(super) struct ArchiveLink {
    pub archive: Archive,
    /// `None` if the archive is empty. Until it has answered, it is assumed to start at genesis, so
    /// that a request fails instead of being told that its blocks do not exist.
    start: Mutex<Option<HistoryStart>>,
    /// The local packs below this height have been found in the archive or written to it.
    uploaded_height: AtomicU64,
    packs: PackCache,
}

impl ArchiveLink {
    pub fn new(archive: Archive) -> Self {
        Self {
            archive,
            start: Mutex::new(Some(HistoryStart::default())),
            uploaded_height: AtomicU64::new(0),
            packs: PackCache::default(),
        }
    }

    pub fn get_start(&self) -> Option<HistoryStart> {
        *self.start.lock()
    }

    /// Runs `read` on the pack that is named after `start_height` and must hold `height`.
    pub fn read_pack<T>(
        &self,
        start_height: u64,
        height: u64,
        read: impl FnOnce(&Pack) -> Result<T>,
    ) -> Result<T> {
        let open_pack = || self.open_pack(start_height, ReadPattern::Random);
        (self.packs.read_pack(height, open_pack, read)).map_err(|error| self.report_error(error))
    }

    fn open_pack(&self, start_height: u64, pattern: ReadPattern) -> Result<Pack> {
        let key = get_key(start_height);
        Pack::open(RecordFile::new(
            &key,
            self.archive.open_object(&key, pattern),
        ))
    }

    /// Counts `error`. Damage in the archive is no corruption of this node's data.
    fn report_error(&self, error: HistoryError) -> HistoryError {
        self.archive.record_error();
        HistoryError::Archive(match error {
            HistoryError::Corrupt {
                file_name,
                offset,
                reason,
            } => format!("{file_name} is damaged at offset {offset}: {reason}"),
            HistoryError::MissingFile { file_name } => format!("{file_name} is missing"),
            HistoryError::Io {
                operation,
                file_name,
                source,
            } => format!("cannot {operation} {file_name}: {source}"),
            HistoryError::Archive(message) => message,
            error => error.to_string(),
        })
    }

    /// Returns `Ok` once the archive has the blocks of `local`. It replaces a missing or damaged
    /// copy, but never one with other blocks. An existing copy is read whole only if `is_thorough`.
    fn secure_copy(&self, start_height: u64, local: &Pack, is_thorough: bool) -> Result<()> {
        let key = get_key(start_height);
        let mode = match self.inspect_copy(start_height, local, is_thorough) {
            Ok(true) => return Ok(()),
            Ok(false) => WriteMode::Replace,
            Err(HistoryError::MissingFile { .. }) => WriteMode::Create,
            // An incomplete pack must not replace blocks that it lacks.
            Err(error) if error.is_corruption() && local.header.heights.start == start_height => {
                let error = self.report_error(error);
                tracing::warn!(%error, "replacing a pack in the archive with the local copy");
                WriteMode::Replace
            }
            Err(error) => return Err(error),
        };
        // A damaged local pack must not replace a copy.
        local.verify_checksums()?;
        (self.archive.write_file(&key, local.file.get_handle(), mode))
            .map_err(HistoryError::wrap_io("upload", &key))?;
        self.packs.clear();
        match self.inspect_copy(start_height, local, true)? {
            true => Ok(()),
            false => Err(HistoryError::Archive(format!(
                "{key} lacks blocks after its upload"
            ))),
        }
    }

    /// Returns whether the copy starts early enough to hold all blocks of `local`.
    fn inspect_copy(&self, start_height: u64, local: &Pack, is_thorough: bool) -> Result<bool> {
        let pattern = match is_thorough {
            true => ReadPattern::Sequential,
            false => ReadPattern::Random,
        };
        let copy = self.open_pack(start_height, pattern)?;
        let (actual, expected) = (&copy.header.heights, &local.header.heights);
        if actual.end != expected.end {
            let reason = format!("it has heights {actual:?}, expected {expected:?}");
            return Err(copy.file.report_corruption(0, reason));
        }
        let is_complete = actual.start <= expected.start;
        if (is_thorough || !is_complete)
            && let Some(height) = copy.find_difference(local)?
        {
            return Err(HistoryError::Archive(format!(
                "block {height} in {} differs from this node's; after a recovery that reused heights, move the abandoned packs out of the archive",
                get_key(start_height)
            )));
        }
        if is_complete {
            let start = HistoryStart::of_pack(&copy);
            let mut known_start = self.start.lock();
            *known_start = Some(known_start.map_or(start, |known| known.min(start)));
        }
        Ok(is_complete)
    }
}

fn get_key(start_height: u64) -> String {
    format!("{PREFIX}{}", get_pack_name(start_height))
}

impl HistoryStore {
    /// Returns a handle whose reads continue in the archive below the local history. Such reads
    /// can take seconds or fail, so consensus and replay must not use it.
    pub fn with_archive(&self) -> Self {
        Self(self.0.clone(), true)
    }

    /// Returns a handle that reads only the local disk, as the one that `open` returns does.
    pub fn without_archive(&self) -> Self {
        Self(self.0.clone(), false)
    }

    /// Returns the node's archive.
    pub fn get_archive(&self) -> Option<&Archive> {
        Some(&self.0.archive.as_ref()?.archive)
    }

    /// Returns whether `height` precedes the local history and is expected in the archive.
    pub fn is_only_in_archive(&self, height: u64) -> bool {
        let start = self.0.archive.as_ref().and_then(ArchiveLink::get_start);
        start.is_some_and(|start| start.height <= height)
            && height < self.get_catalog().get_local_heights().start
    }

    /// Returns whether finding a transaction with `expiry_slot` can read the archive.
    pub fn searches_archive(&self, expiry_slot: u64) -> bool {
        let start = self.get_start_for_slot(expiry_slot.saturating_sub(MAX_LIFETIME_SLOTS));
        start.is_some_and(|start| self.is_only_in_archive(start.height))
    }

    /// Asks the archive for its first block. Other nodes can add earlier ones at any time.
    pub fn refresh_archive_start(&self) -> std::result::Result<(), LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(());
        };
        let find_start = || {
            let name = (link.archive.find_first_name(PREFIX))
                .map_err(HistoryError::wrap_io("list", PREFIX))?;
            let start_height = name.as_deref().and_then(parse_pack_name);
            let pack = start_height.map(|height| link.open_pack(height, ReadPattern::Random));
            Ok(pack.transpose()?.as_ref().map(HistoryStart::of_pack))
        };
        *link.start.lock() = find_start().map_err(|error| link.report_error(error))?;
        Ok(())
    }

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
        let (local, pack_heights) = (self.open_local_pack(height)?, self.get_pack_heights(height));
        // The copy is verified again before the removal, which can be days after the upload.
        (link.secure_copy(pack_heights.start, &local, removes_pack))
            .map_err(|error| link.report_error(error))?;
        (link.uploaded_height).fetch_max(pack_heights.end, Ordering::Relaxed);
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

    /// Returns whether the archive has the block at `height`.
    pub fn has_archived_block(&self, height: u64) -> std::result::Result<bool, LocalFault> {
        Ok(self
            .open_archived_pack(height, ReadPattern::Random)?
            .is_some())
    }

    /// Passes the archived blocks from `height` to the end of their pack to `visit`, and returns
    /// `false` if the archive lacks that block. The blocks are not verified.
    pub fn visit_archived_blocks<E: From<LocalFault>>(
        &self,
        height: u64,
        mut visit: impl FnMut(FinalBlock) -> std::result::Result<(), E>,
    ) -> std::result::Result<bool, E> {
        let Some((link, pack)) = self.open_archived_pack(height, ReadPattern::Sequential)? else {
            return Ok(false);
        };
        for height in height..pack.header.heights.end {
            let block = pack.read_block(height);
            visit(block.map_err(|error| LocalFault::from(link.report_error(error)))?)?;
        }
        Ok(true)
    }

    fn open_archived_pack(
        &self,
        height: u64,
        pattern: ReadPattern,
    ) -> std::result::Result<Option<(&ArchiveLink, Pack)>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(None);
        };
        match link.open_pack(self.get_pack_heights(height).start, pattern) {
            Ok(pack) => Ok((pack.header.heights.contains(&height)).then_some((link, pack))),
            Err(HistoryError::MissingFile { .. }) => Ok(None),
            Err(error) => Err(link.report_error(error).into()),
        }
    }

    /// Returns the archive if this handle reads it.
    pub(super) fn get_archive_link(&self) -> Option<&ArchiveLink> {
        self.0.archive.as_ref().filter(|_| self.1)
    }

    pub(super) fn get_writable_link(&self) -> Option<&ArchiveLink> {
        (self.0.archive.as_ref()).filter(|link| link.archive.is_writable())
    }
}
