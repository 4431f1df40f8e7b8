//! Extends the history towards genesis, on a node that keeps every block but has installed a snapshot.
//!
//! Each step commits one pack directly below the first block, so the readable history never has a gap.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{FinalBlock, Hash, LocalFault};
use parking_lot::Mutex;

use super::catalog::Catalog;
use super::detached::DetachedHistory;
use super::error::{HistoryError, Result};
use super::index_file::get_index_name;
use super::log::get_log_name;
use super::pack::write_pack;
use super::pack_range::{PackRange, get_pack_name};
use super::record::RecordFile;
use super::{HistoryStore, TopicSource};

/// Recovery removes a file with this suffix.
const TEMPORARY_PACK_NAME: &str = "backfill.tmp";

impl HistoryStore {
    /// Sets the height from which the node promises to have every block. By default it promises none.
    pub fn set_required_height(&self, height: u64) {
        self.0.required_height.store(height, Ordering::Relaxed);
    }

    /// Returns the height of [`Self::set_required_height`].
    pub fn get_required_height(&self) -> u64 {
        self.0.required_height.load(Ordering::Relaxed)
    }

    /// Returns the heights that the next [`Self::prepend_blocks`] adds, or `None` if the history is
    /// complete or has a budget. It first joins the node's own packs from before a snapshot.
    pub fn find_backfill_heights(&self) -> std::result::Result<Option<Range<u64>>, LocalFault> {
        if self.0.config.retention_bytes.is_some() {
            return Ok(None);
        }
        while self.join_detached_history()? {}
        let end_height = self.get_catalog().get_local_heights().start;
        let last_height = end_height.checked_sub(1);
        Ok(last_height.map(|height| self.get_pack_heights(height).start..end_height))
    }

    /// Durably adds the blocks of `heights`, a suffix of [`Self::find_backfill_heights`], if they are the
    /// ancestors of the first stored block. It adds nothing if the history changes there meanwhile.
    ///
    /// `fetch_block` is called in order, for those that the node lacks. It must verify bodies,
    /// signatures and certificates. Call this from one background thread.
    pub fn prepend_blocks(
        &self,
        heights: Range<u64>,
        fetch_block: impl FnMut(u64) -> Option<FinalBlock> + Send,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<(), LocalFault> {
        let catalog = self.get_catalog();
        if heights.is_empty() || heights.end != catalog.get_local_heights().start {
            return Ok(());
        }
        let file = RecordFile::create_temporary(&*self.0.file_system, TEMPORARY_PACK_NAME)?;
        let result =
            (self.write_earlier_pack(&catalog, &file, heights.clone(), fetch_block, source))
                .and_then(|pack| self.commit_earlier_pack(&catalog, pack));
        self.remove_file(TEMPORARY_PACK_NAME)?;
        Ok(result?)
    }

    /// Writes `heights` and the packed blocks of the same range into `file`, and describes that pack.
    fn write_earlier_pack(
        &self,
        catalog: &Catalog,
        file: &RecordFile,
        heights: Range<u64>,
        fetch_block: impl FnMut(u64) -> Option<FinalBlock> + Send,
        source: Option<&dyn TopicSource>,
    ) -> Result<PackRange> {
        let detached_log = (catalog.detached.last())
            .and_then(|detached| detached.open_log(&self.0.file_system, catalog, &heights));
        let (local, min_free_bytes) = (self.without_archive(), self.0.config.min_free_bytes);
        let sequence = Mutex::new((fetch_block, None::<Hash>));
        let read_block = |height| {
            // The block log needs the reserve more than old blocks do.
            self.check_free_space(min_free_bytes.saturating_mul(2))?;
            let (fetch_block, parent_id) = &mut *sequence.lock();
            let block = match heights.contains(&height) {
                true => (detached_log.as_ref())
                    .and_then(|log| log.read_block(height).ok()?)
                    .or_else(|| fetch_block(height)),
                false => local.read_pack(height, |pack| pack.read_block(height))?,
            };
            let block = (block.filter(|block| block.block.header.height == height))
                .ok_or(HistoryError::HeightUnavailable { height })?;
            let header = &block.block.header;
            if let Some(id) = parent_id.replace(header.id()) {
                check_parent(height, header.parent_id, id)?;
            }
            if height + 1 == heights.end {
                check_parent(heights.end, self.read_parent_id(heights.end)?, header.id())?;
            }
            Ok(block)
        };
        let end_height = (self.get_pack_heights(heights.start).end).min(catalog.packs.heights.end);
        let (header, byte_count) = write_pack(file, heights.start..end_height, read_block, source)?;
        file.sync()?;
        Ok(PackRange {
            heights: header.heights,
            first_slot: header.first_slot,
            byte_count,
        })
    }

    /// Makes the temporary file, which `pack` describes, the first pack. `previous` is the catalog
    /// from which it was written.
    fn commit_earlier_pack(&self, previous: &Catalog, pack: PackRange) -> Result<()> {
        let file_system = &*self.0.file_system;
        let pack_heights = self.get_pack_heights(pack.heights.start);
        // The packer can be writing a file of the same name.
        let _packing = self.0.packing.lock();
        let _maintenance = self.0.maintenance.lock();
        let mut packs = self.get_catalog().packs.clone();
        if packs.heights.start != previous.packs.heights.start
            || packs.heights.end.min(pack_heights.end) != pack.heights.end
        {
            return Ok(());
        }
        let name = get_pack_name(pack_heights.start);
        if packs.heights.is_empty() {
            // A pack without the file `packs` always means that the file was lost.
            packs.store(file_system)?;
        } else if packs.heights.start < pack_heights.end {
            let replaced_bytes = RecordFile::open(file_system, &name)?.get_length()?;
            packs.byte_count = packs.byte_count.saturating_sub(replaced_bytes);
        }
        (file_system.rename_file(TEMPORARY_PACK_NAME, &name))
            .and_then(|()| file_system.sync_directory())
            .map_err(HistoryError::wrap_io("rename", TEMPORARY_PACK_NAME))?;
        self.0.local_packs.clear();
        self.extend_packs(packs, &pack)
    }

    /// Joins the packs of the latest detached history once the first block is their child, and deletes
    /// its log once the packs hold those blocks. Returns whether it has changed anything.
    fn join_detached_history(&self) -> Result<bool> {
        let _maintenance = self.0.maintenance.lock();
        let catalog = self.get_catalog();
        let first_height = catalog.get_local_heights().start;
        let mut list = catalog.detached.clone();
        let Some(detached) = list.last_mut() else {
            return Ok(false);
        };
        let mut obsolete_numbers = 0..0;
        if first_height <= detached.get_first_height() {
            obsolete_numbers = detached.segment_numbers.clone();
            list.pop();
        } else if first_height == detached.packs.heights.end && !detached.packs.heights.is_empty() {
            match (self.open_local_pack(first_height - 1)).and_then(|pack| pack.read_last_id()) {
                // The next step replaces that pack.
                Err(error) if error.is_corruption() => {
                    detached.truncate_packs(first_height - 1, self.0.config.pack_block_count);
                }
                last_id => {
                    check_parent(first_height, self.read_parent_id(first_height)?, last_id?)?;
                    self.extend_packs(catalog.packs.clone(), &detached.packs)?;
                    return Ok(true);
                }
            }
        } else {
            return Ok(false);
        }
        DetachedHistory::store_list(&*self.0.file_system, &list)?;
        Arc::make_mut(&mut self.0.catalog.lock()).detached = list;
        for number in obsolete_numbers {
            self.remove_file(&get_log_name(number))?;
            self.remove_file(&get_index_name(number))?;
        }
        Ok(true)
    }

    /// Commits `packs` with the `earlier` ones. The caller holds the lock `maintenance`.
    fn extend_packs(&self, mut packs: PackRange, earlier: &PackRange) -> Result<()> {
        (packs.heights.start, packs.first_slot) = (earlier.heights.start, earlier.first_slot);
        packs.byte_count += earlier.byte_count;
        packs.store(&*self.0.file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        Ok(())
    }

    fn read_parent_id(&self, height: u64) -> Result<Hash> {
        let header = self.without_archive().find_header(height)?;
        Ok((header.ok_or(HistoryError::HeightUnavailable { height })?).parent_id)
    }
}

/// Checks that the block at `height`, whose parent is `actual`, follows the block `expected`.
fn check_parent(height: u64, actual: Hash, expected: Hash) -> Result<()> {
    match actual == expected {
        true => Ok(()),
        false => Err(HistoryError::UnexpectedParent {
            height,
            actual,
            expected,
        }),
    }
}
