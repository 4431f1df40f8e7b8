//! Finds damage in either copy of a pack, and repairs a local pack from the archive.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::LocalFault;

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::error::{HistoryError, Result};
use super::pack::write_pack;
use super::pack_range::get_pack_name;
use super::record::RecordFile;
use crate::archive::ReadPattern;

/// Recovery removes a file with this suffix.
const REPAIRED_PACK_NAME: &str = "repaired.tmp";

impl HistoryStore {
    /// Reads both copies of one uploaded pack whole, repairs either from the other, and returns the
    /// pack's size. Successive calls cycle through the local packs. Call it from the thread that
    /// calls [`Self::archive_pack`].
    pub fn scrub_next_pack(&self) -> std::result::Result<u64, LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(0);
        };
        let mut heights = self.get_catalog().packs.heights.clone();
        heights.end = (heights.end).min(link.uploaded_height.load(Ordering::Relaxed));
        let next_height = Some(link.scrubbed_height.load(Ordering::Relaxed));
        let next_height = next_height.filter(|height| heights.contains(height));
        let Some(height) = next_height.or(heights.next()) else {
            return Ok(0);
        };
        (link.scrubbed_height).store(self.get_pack_heights(height).end, Ordering::Relaxed);
        (self.repair_local_pack(link, height)).map_err(|error| link.report_error(error))?;
        self.secure_pack(link, height, true)?;
        Ok(self.open_local_pack(height)?.file.get_length()?)
    }

    /// Makes [`Self::archive_pack`] check and repair the local pack of `height`.
    pub(super) fn request_pack_repair(&self, height: u64) {
        if let Some(link) = &self.0.archive {
            let first_height = self.get_catalog().packs.heights.start;
            (link.damaged_heights.lock())
                .insert(self.get_pack_heights(height).start.max(first_height));
        }
    }

    /// Rewrites the local pack of `height` from the archive if it is damaged, and returns whether it
    /// was. A pack that stays damaged is listed in `damaged_heights`.
    pub(super) fn repair_local_pack(&self, link: &ArchiveLink, height: u64) -> Result<bool> {
        link.damaged_heights.lock().remove(&height);
        let pack = self.open_local_pack(height);
        match pack.and_then(|pack| pack.verify_checksums()) {
            Err(error) if error.is_corruption() => {}
            result => return result.map(|()| false),
        }
        let name = get_pack_name(self.get_pack_heights(height).start);
        if let Err(error) = self.rewrite_local_pack(link, height, &name) {
            link.damaged_heights.lock().insert(height);
            self.remove_file(REPAIRED_PACK_NAME)?;
            return Err(HistoryError::Archive(format!(
                "this node's history/{name} is damaged, so replace it with another node's; the repair failed: {}",
                error.describe_archive_failure()
            )));
        }
        link.archive.record_error();
        tracing::warn!("repaired this node's damaged history/{name} from the archive");
        Ok(true)
    }

    /// `height` is the first block of the local pack `name`.
    fn rewrite_local_pack(&self, link: &ArchiveLink, height: u64, name: &str) -> Result<()> {
        let (file_system, heights) = (&*self.0.file_system, self.get_pack_heights(height));
        let local = self.without_archive();
        let last_id = match local.find_header(heights.end - 1) {
            Ok(header) => header.map(|header| header.id()),
            Err(_) => (local.find_header(heights.end)?).map(|header| header.parent_id),
        };
        let last_id = last_id.ok_or(HistoryError::HeightUnavailable { height })?;
        let copy = link.open_matching_pack(&heights, last_id, ReadPattern::Sequential)?;
        let file = RecordFile::create_temporary(file_system, REPAIRED_PACK_NAME)?;
        let read_block = |height| copy.read_block(height);
        let (_, byte_count) = write_pack(&file, height..heights.end, read_block, None)?;
        file.sync()?;

        let _maintenance = self.0.maintenance.lock();
        let mut packs = self.get_catalog().packs.clone();
        if !packs.heights.contains(&height) {
            return self.remove_file(REPAIRED_PACK_NAME);
        }
        let damaged_bytes = RecordFile::open(file_system, name).and_then(|file| file.get_length());
        (file_system.rename_file(REPAIRED_PACK_NAME, name))
            .map_err(HistoryError::wrap_io("rename", REPAIRED_PACK_NAME))?;
        self.0.local_packs.clear();
        (self.0.tagged_height).fetch_max(heights.end, Ordering::Relaxed);
        packs.byte_count =
            (packs.byte_count + byte_count).saturating_sub(damaged_bytes.unwrap_or(byte_count));
        packs.store(file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        Ok(())
    }
}
