//! Finds damage in either copy of a pack, and repairs a local pack from the archive or another node.

use std::ops::Range;
use std::sync::atomic::Ordering;

use meterchain_archive::ReadPattern;
use meterchain_types::{FinalBlock, Hash, LocalFault};

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::detached::intersect_ranges;
use super::error::{HistoryError, Result};
use super::pack::{Pack, write_pack};
use super::record::RecordFile;

/// Recovery removes a file with this suffix.
const REPAIRED_PACK_NAME: &str = "repaired.tmp";
const FETCHED_PACK_NAME: &str = "fetched.tmp";

impl HistoryStore {
    /// Reads both copies of one uploaded pack whole, repairs either from the other, and returns the
    /// pack's size. Successive calls cycle through the local packs. Call it from the thread that
    /// calls [`Self::archive_pack`].
    pub fn scrub_next_pack(&self) -> std::result::Result<u64, LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(0);
        };
        let find_uploaded_pack = |min_height| {
            (self.find_complete_pack(min_height))
                .filter(|height| *height < link.uploaded_height.load(Ordering::Relaxed))
        };
        let next_height = find_uploaded_pack(link.scrubbed_height.load(Ordering::Relaxed));
        let Some(height) = next_height.or_else(|| find_uploaded_pack(0)) else {
            return Ok(0);
        };
        (link.scrubbed_height).store(self.get_pack_heights(height).end, Ordering::Relaxed);
        (self.repair_local_pack(link, height)).map_err(|error| link.report_error(error))?;
        self.secure_pack(link, height, true)?;
        Ok(self.open_local_pack(height)?.file.get_length()?)
    }

    /// Has the local pack of `height` checked and repaired, first by [`Self::archive_pack`].
    pub(super) fn request_pack_repair(&self, height: u64) {
        let heights = (self.0.archive.as_ref())
            .map_or(&self.0.unrepaired_heights, |link| &link.damaged_heights);
        let first_height = self.get_local_pack_heights(height).start;
        heights.lock().insert(first_height);
    }

    /// Repairs the local packs that reads have failed on, and returns whether it has repaired one.
    /// [`Self::list_damaged_packs`] then returns the others.
    pub fn repair_packs_from_archive(&self) -> bool {
        let Some(link) = &self.0.archive else {
            return false;
        };
        let (heights, mut has_repaired) = (link.damaged_heights.lock().clone(), false);
        for height in heights.into_iter().rev() {
            match self.repair_local_pack(link, height) {
                Ok(is_repaired) => has_repaired |= is_repaired,
                Err(error) => tracing::warn!("{error}"),
            }
        }
        has_repaired
    }

    /// Returns the heights of each damaged local pack that needs [`Self::restore_pack`]. The newest
    /// is first, because a repair can need the next pack's first header.
    pub fn list_damaged_packs(&self) -> std::result::Result<Vec<Range<u64>>, LocalFault> {
        let (heights, mut packs) = (self.0.unrepaired_heights.lock().clone(), Vec::new());
        for height in heights.into_iter().rev() {
            if self.get_catalog().find_packs(height).is_some() && self.is_pack_damaged(height)? {
                packs.push(self.get_local_pack_heights(height));
            } else {
                self.0.unrepaired_heights.lock().remove(&height);
            }
        }
        Ok(packs)
    }

    /// Rewrites the local pack of `height` with another node's blocks, if they are those of this chain.
    /// `read_block` is called in order, and must verify signatures and certificates, which no id covers.
    pub fn restore_pack(
        &self,
        height: u64,
        read_block: impl Fn(u64) -> Option<FinalBlock>,
    ) -> std::result::Result<(), LocalFault> {
        let read_block =
            |height| read_block(height).ok_or(HistoryError::HeightUnavailable { height });
        let last_id = self.find_last_id(height)?;
        Ok(self.rewrite_local_pack(height, last_id, FETCHED_PACK_NAME, read_block)?)
    }

    fn get_local_pack_heights(&self, height: u64) -> Range<u64> {
        (self.get_catalog().find_packs(height)).map_or(height..height, |packs| {
            intersect_ranges(&self.get_pack_heights(height), &packs.heights)
        })
    }

    fn is_pack_damaged(&self, height: u64) -> Result<bool> {
        match (self.open_local_pack(height)).and_then(|pack| pack.verify_checksums()) {
            Err(error) if error.is_corruption() => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Rewrites the local pack of `height` from the archive if it is damaged, and returns whether it
    /// was. A pack that stays damaged is listed in `damaged_heights`.
    pub(super) fn repair_local_pack(&self, link: &ArchiveLink, height: u64) -> Result<bool> {
        link.damaged_heights.lock().remove(&height);
        if !self.is_pack_damaged(height)? {
            return Ok(false);
        }
        let name = self.get_local_pack_name(height);
        let result = self.find_last_id(height).and_then(|last_id| {
            let heights = self.get_pack_heights(height);
            let copy = link.open_matching_pack(&heights, last_id, ReadPattern::Sequential)?;
            self.rewrite_local_pack(height, last_id, REPAIRED_PACK_NAME, |height| {
                copy.read_block(height)
            })
        });
        if let Err(error) = result {
            link.damaged_heights.lock().insert(height);
            self.0.unrepaired_heights.lock().insert(height);
            return Err(HistoryError::Archive(format!(
                "this node's history/{name} is damaged, so replace it with another node's; the repair failed: {}",
                error.describe_archive_failure()
            )));
        }
        link.archive.record_error();
        tracing::warn!("repaired this node's damaged history/{name} from the archive");
        Ok(true)
    }

    /// Returns the id of the last block in the pack of `height`, which may be damaged.
    fn find_last_id(&self, height: u64) -> Result<Hash> {
        let (local, end_height) = (
            self.without_archive(),
            self.get_local_pack_heights(height).end,
        );
        let last_id = match local.find_header(end_height - 1) {
            Ok(header) => header.map(|header| header.id()),
            Err(_) => (local.find_header(end_height)?).map(|header| header.parent_id),
        };
        last_id.ok_or(HistoryError::HeightUnavailable { height })
    }

    fn rewrite_local_pack(
        &self,
        height: u64,
        last_id: Hash,
        temporary_name: &str,
        read_block: impl Fn(u64) -> Result<FinalBlock>,
    ) -> Result<()> {
        let (file_system, heights) = (&*self.0.file_system, self.get_local_pack_heights(height));
        if heights.is_empty() {
            return Ok(());
        }
        let name = &self.get_local_pack_name(height);
        let file = RecordFile::create_temporary(file_system, temporary_name)?;
        let write_copy =
            || {
                let (_, byte_count) = write_pack(&file, heights.clone(), read_block, None)?;
                file.sync()?;
                let copy = Pack::open(file)?;
                copy.verify_blocks()?;
                match copy.read_last_id()? {
                    id if id == last_id => Ok(byte_count),
                    _ => Err((copy.file)
                        .report_corruption(0, format!("its last block is not {last_id}"))),
                }
            };
        let byte_count =
            write_copy().or_else(|error| self.remove_file(temporary_name).and(Err(error)))?;

        let _packing = self.0.packing.lock();
        let _maintenance = self.0.maintenance.lock();
        if self.get_local_pack_heights(height) != heights
            || self.get_local_pack_name(height) != *name
        {
            return self.remove_file(temporary_name);
        }
        let damaged_bytes = RecordFile::open(file_system, name).and_then(|file| file.get_length());
        (file_system.rename_file(temporary_name, name))
            .map_err(HistoryError::wrap_io("rename", temporary_name))?;
        self.0.local_packs.clear();
        (self.0.tagged_height).fetch_max(heights.end, Ordering::Relaxed);
        self.update_pack_bytes(height, |stored_bytes| {
            (stored_bytes + byte_count).saturating_sub(damaged_bytes.unwrap_or(byte_count))
        })
    }
}
