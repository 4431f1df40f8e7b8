//! What a node verifies in its archive before it deletes blocks that it does not upload.

use std::sync::atomic::Ordering;

use meterchain_archive::ReadPattern;
use meterchain_types::LocalFault;

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::error::{HistoryError, Result};

impl HistoryStore {
    /// Fails if a snapshot at `height` would make the archive's writer skip blocks that are not lost, or if
    /// [`Self::verify_archived_blocks`] does.
    pub fn prepare_snapshot_installation(
        &self,
        height: u64,
    ) -> std::result::Result<(), LocalFault> {
        if self.get_writable_link().is_some()
            && let Some(last_height) = self.find_last_archived_height()?
            && last_height + 1 < height
            && !(self.list_lost_heights()?.iter())
                .any(|lost| lost.start <= last_height + 1 && height <= lost.end)
        {
            return Err(LocalFault::Archive(format!(
                "it ends at block {last_height}, so a writer that starts from a snapshot at height {height} would leave a gap"
            )));
        }
        self.verify_archived_blocks()
    }

    /// Reads the archived copy of every local block, which [`Self::install_snapshot`] requires.
    pub fn verify_archived_blocks(&self) -> std::result::Result<(), LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(());
        };
        while let Some(height) = self.find_unverified_height() {
            let end_height = self.verify_archived_copy(link, height);
            let end_height = end_height.map_err(|error| link.report_error(error))?;
            link.verified_height.store(end_height, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns the first local block after genesis that [`Self::verify_archived_blocks`] has
    /// yet to find in the archive.
    pub(super) fn find_unverified_height(&self) -> Option<u64> {
        // Without a budget, a snapshot deletes nothing.
        self.0.config.retention_bytes?;
        let (link, heights) = (
            self.0.archive.as_ref()?,
            self.get_catalog().get_local_heights(),
        );
        let verified_height = link.verified_height.load(Ordering::Relaxed);
        (heights.start.max(verified_height).max(1)..heights.end).next()
    }

    /// Compares the local blocks from `height` to the end of their pack with the archive's, and
    /// returns the height after them.
    pub(super) fn verify_archived_copy(&self, link: &ArchiveLink, height: u64) -> Result<u64> {
        let (catalog, heights) = (self.get_catalog(), self.get_pack_heights(height));
        let report_difference =
            |height| HistoryError::Archive(format!("it has no copy of this node's block {height}"));
        if (catalog.find_packs(height)).is_some_and(|packs| packs.heights.end >= heights.end) {
            let local = self.open_local_pack(height)?;
            let copy =
                link.open_matching_pack(&heights, local.read_last_id()?, ReadPattern::Sequential)?;
            let difference = match copy.header.heights.start > height {
                true => Some(height),
                false => copy.find_difference(&local)?,
            };
            return difference.map_or(Ok(heights.end), |height| Err(report_difference(height)));
        }
        let (copy, _) = self.open_pack_for_scan(link, height)?;
        let end_height = heights.end.min(catalog.get_heights().end);
        for height in height..end_height {
            let local = match self.read_logged_block(height)? {
                None => self
                    .without_archive()
                    .read_pack(height, |pack| pack.read_block(height))?,
                block => block,
            };
            if local.map(|local| local.block) != Some(copy.read_block(height)?.block) {
                return Err(report_difference(height));
            }
        }
        Ok(end_height)
    }
}
