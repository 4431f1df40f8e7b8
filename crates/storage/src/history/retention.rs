//! The two operations that move the start of the history: pruning and installing a snapshot.

use std::io::ErrorKind;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{
    Certificate, FinalBlock, Hash, LocalFault, MAX_LIFETIME_SLOTS, SignedHeader, TransactionId,
};

use super::base::Base;
use super::catalog::Catalog;
use super::detached::{DetachedHistory, DetachedLog};
use super::error::{self, HistoryError};
use super::index_file::get_index_name;
use super::log::{SegmentLog, check_certificate, get_log_name};
use super::pack_ids::{PACK_IDS_FILE_NAME, PackIds};
use super::pack_range::{PackRange, get_pack_name};
use super::record::RecordFile;
use super::segment::Segment;
use super::{HistoryConfig, HistoryStore, ancestors};

/// A pruning node keeps this multiple of `min_free_bytes` free, so that it prunes instead of stopping.
const FREE_SPACE_FACTOR: u64 = 4;

impl HistoryConfig {
    /// Returns the disk space that a pruning node keeps free.
    pub fn get_target_free_bytes(&self) -> u64 {
        self.min_free_bytes.saturating_mul(FREE_SPACE_FACTOR)
    }
}

impl HistoryStore {
    /// Atomically starts a new latest range at the snapshot block `first_block`.
    ///
    /// `seeds` end with that block's seed, and `seeds_anchor` is the `seeds_hash` before `seeds[0]`.
    /// `transaction_ids` are the ids that are unexpired at that block. The earlier blocks are detached,
    /// and stay readable. With a budget and an archive it deletes the previous latest range instead, and
    /// fails unless [`Self::verify_archived_blocks`] has verified that there.
    pub fn install_snapshot(
        &self,
        first_block: &FinalBlock,
        seeds_anchor: Hash,
        mut seeds: Vec<Hash>,
        transaction_ids: Vec<TransactionId>,
        mut boundaries: Vec<(SignedHeader, Certificate)>,
    ) -> Result<(), LocalFault> {
        let header = &first_block.block.header;
        let (height, seed_count) = (header.height, seeds.len());
        check_certificate(first_block)?;
        if seeds.pop() != Some(header.seed()) || seeds.len() as u64 > height {
            return Err(HistoryError::InvalidSnapshotSeeds { height, seed_count }.into());
        }
        boundaries.retain(|(boundary, _)| boundary.height < height);

        let file_system = &self.0.file_system;
        let _maintenance = self.0.maintenance.lock();
        let mut writer = self.lock_writer()?;
        if height < writer.log.next_height {
            return Err(HistoryError::StaleSnapshot {
                height,
                final_height: writer.log.next_height - 1,
            }
            .into());
        }
        // The packs directly before a snapshot are kept, so they must be its ancestors.
        if height == writer.log.next_height {
            writer.log.check_final(std::slice::from_ref(first_block))?;
        }
        if let Some(height) = self.find_unverified_height() {
            return Err(LocalFault::Archive(format!(
                "a snapshot would delete block {height}, whose archived copy is not verified"
            )));
        }
        // The replaced history can be of an abandoned branch.
        self.remove_file(PACK_IDS_FILE_NAME)?;
        (file_system.sync_directory()).map_err(HistoryError::wrap_io("sync", "."))?;
        let previous = self.get_catalog();
        let packs = keep_adjacent_packs(&previous.packs, height);
        let mut detached = previous.detached.clone();
        // Only a backfill has a use for the genesis block alone.
        let has_blocks_to_keep = match self.0.config.retention_bytes {
            None => writer.log.next_height > 0,
            Some(_) => writer.log.next_height > 1 && self.0.archive.is_none(),
        };
        let is_detaching = has_blocks_to_keep && packs.heights.is_empty();
        if is_detaching {
            self.detach_latest_range(&previous, &mut detached)?;
        }
        let first_segment_number = writer.log.number + 1;
        let base = Base {
            first_segment_number,
            seeds_anchor,
            seeds,
            transaction_ids: Some(transaction_ids),
            boundaries,
        };
        let segment = writer.modify_log(|log| {
            *log = SegmentLog::create(
                &**file_system,
                first_segment_number,
                height,
                header.parent_id,
            )?;
            let blocks = log.append_final(std::slice::from_ref(first_block))?;
            base.store(&**file_system)?;
            Ok(Segment::from_log(file_system, log, blocks))
        })?;
        *self.0.catalog.lock() = Arc::new(Catalog {
            base: Arc::new(base),
            packs,
            detached,
            segments: vec![Arc::new(segment)],
        });
        drop(writer);
        self.0.log_tags.clear();
        self.0.archive.iter().for_each(|link| link.reset_links());
        self.0.local_packs.clear();
        if !is_detaching {
            return Ok(self.remove_unlisted_files(&previous)?);
        }
        // The incomplete last pack has a copy under another name.
        let last_heights = self.get_pack_heights(previous.packs.heights.end);
        if !previous.packs.heights.is_empty() && last_heights.start < previous.packs.heights.end {
            self.remove_file(&get_pack_name(last_heights.start))?;
        }
        self.commit_detached(self.get_catalog().detached.clone())?;
        Ok(self.compare_detached_blocks(&[])?)
    }

    /// Durably adds the latest range of `catalog` to `detached`. A restart ignores that unless a
    /// snapshot has been committed.
    fn detach_latest_range(
        &self,
        catalog: &Catalog,
        detached: &mut DetachedHistory,
    ) -> error::Result<()> {
        let (file_system, packs) = (&*self.0.file_system, &catalog.packs);
        let tail_name = packs.get_tail_name(self.0.config.pack_block_count);
        if let Some(name) = tail_name.filter(|_| !packs.heights.is_empty()) {
            let original_name = self.get_local_pack_name(packs.heights.end - 1);
            match RecordFile::open(file_system, &original_name) {
                Err(HistoryError::MissingFile { .. }) => {}
                original => original?.copy_to(file_system, &name)?,
            }
        }
        (detached.ranges).extend(Some(packs.clone()).filter(|packs| !packs.heights.is_empty()));
        detached.logs.push(DetachedLog {
            segment_numbers: catalog.base.first_segment_number
                ..catalog.split_segments().0.number + 1,
            heights: catalog.get_heights(),
            segments: catalog.segments.clone(),
        });
        detached.store(file_system)
    }

    /// Prunes at once if the disk has less than `min_free_bytes` free. A starting node would
    /// otherwise stop at its next block, before the first call of [`Self::maintain`]. It waits for the
    /// archive.
    pub fn reclaim_disk_space(&self, checkpoint_height: u64) -> Result<(), LocalFault> {
        if self.get_available_bytes()? < self.0.config.min_free_bytes {
            self.maintain(checkpoint_height)?;
            while self.has_removable_packs()? && self.archive_pack()? {}
        }
        Ok(())
    }

    /// Removes the segments that are packed, and then the oldest blocks until the history fits
    /// `retention_bytes` and the disk. With an archive, [`Self::archive_pack`] does the latter.
    pub(super) fn prune_history(&self) -> error::Result<()> {
        self.release_snapshot_ids()?;
        let catalog = self.get_catalog();
        // The log keeps the checkpoint's block, so that `base` has the seeds that a restart reads.
        let packed_height = (catalog.packs.heights.end).min(self.get_checkpoint_height());
        let is_packed = |next: &Arc<Segment>| next.get_heights().start <= packed_height;
        self.remove_segments(catalog.segments[1..].partition_point(is_packed))?;
        if self.0.archive.is_some() {
            return Ok(());
        }
        while self.compute_excess_bytes()? > 0 && self.remove_oldest_detached_file()? {}
        let remove_pack = || match self.should_remove_pack()? {
            true => self.remove_oldest_pack().map(|()| true),
            false => Ok(false),
        };
        while remove_pack().or_else(|error| match error.is_corruption() {
            true => self.remove_damaged_packs(),
            false => Err(error),
        })? {}
        self.remove_segments(self.count_excess_segments()?)
    }

    /// Deletes the ids that came with a snapshot once the stored blocks have them all. Each later
    /// change of `base` would write them again.
    fn release_snapshot_ids(&self) -> error::Result<()> {
        let catalog = self.get_catalog();
        if catalog.base.has_snapshot_ids()
            && let Some(start) = catalog.get_local_start()
            && (start.height == 0 || start.slot < self.find_oldest_required_slot()?)
        {
            self.remove_snapshot_ids(&catalog)?;
            self.remove_file(ancestors::FILE_NAME)?;
        }
        Ok(())
    }

    fn remove_snapshot_ids(&self, catalog: &Catalog) -> error::Result<()> {
        let mut base = Base::clone(&catalog.base);
        base.transaction_ids = None;
        base.store(&*self.0.file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).base = Arc::new(base);
        Ok(())
    }

    /// Returns whether pruning can reach the block at `height` before the chain has grown by `block_count`.
    pub(crate) fn may_prune_soon(&self, height: u64, block_count: u64) -> bool {
        let catalog = self.get_catalog();
        (self.0.config.retention_bytes).is_some_and(|bytes| catalog.get_stored_bytes() > bytes / 2)
            && height < catalog.get_local_heights().start + block_count
    }

    fn has_removable_packs(&self) -> error::Result<bool> {
        let has_detached_packs = !self.get_catalog().detached.ranges.is_empty();
        Ok(self.should_remove_pack()? || (has_detached_packs && self.compute_excess_bytes()? > 0))
    }

    /// Returns whether the history exceeds its budget, and no restart needs the oldest pack.
    pub(super) fn should_remove_pack(&self) -> error::Result<bool> {
        let heights = self.get_catalog().packs.heights.clone();
        if heights.is_empty() || self.compute_excess_bytes()? == 0 {
            return Ok(false);
        }
        let next_height = self.get_pack_heights(heights.start).end;
        let required_slot = self.find_oldest_required_slot()?;
        // While the state is rebuilt, the seeds before the checkpoint are only in the packs.
        Ok(
            self.get_checkpoint_height() >= self.get_catalog().get_heights().start
                && (self.find_header(next_height)?).is_some_and(|next| next.slot < required_slot),
        )
    }

    /// The caller holds the lock `maintenance`.
    pub(super) fn remove_oldest_pack(&self) -> error::Result<()> {
        let previous = self.get_catalog();
        let mut packs = previous.packs.clone();
        let oldest = self.open_local_pack(packs.heights.start)?;
        packs.byte_count = packs.byte_count.saturating_sub(oldest.file.get_length()?);
        if self.0.archive.is_some() {
            // The id can be found again in the archive, so a full disk does not prevent the removal.
            PackIds::open_or_create(&*self.0.file_system, self.0.config.pack_block_count)
                .and_then(|ids| ids.write_id(oldest.header.heights.end, oldest.read_last_id()?))
                .ok();
        }
        packs.heights.start = oldest.header.heights.end;
        if !packs.heights.is_empty() {
            packs.first_slot = self.open_local_pack(packs.heights.start)?.header.first_slot;
        }
        self.shorten_packs(&previous, packs)
    }

    /// Removes the oldest pack without reading it, and the unreadable ones that follow it, unless a
    /// restart needs them. Returns whether it did.
    fn remove_damaged_packs(&self) -> error::Result<bool> {
        let (previous, required_slot) = (self.get_catalog(), self.find_oldest_required_slot()?);
        let mut packs = previous.packs.clone();
        let next = loop {
            packs.heights.start = self.get_pack_heights(packs.heights.start).end;
            match self.find_header(packs.heights.start) {
                Err(error) if error.is_corruption() && !packs.heights.is_empty() => {}
                header => break header?,
            }
        };
        let Some(next) = next.filter(|next| next.slot < required_slot) else {
            return Ok(false);
        };
        (packs.first_slot, packs.byte_count) = (next.slot, 0);
        // The original length of a damaged file is unknown.
        for height in packs.list_start_heights(self.0.config.pack_block_count) {
            match RecordFile::open(&*self.0.file_system, &get_pack_name(height)) {
                Err(HistoryError::MissingFile { .. }) => {}
                file => packs.byte_count += file?.get_length()?,
            }
        }
        self.shorten_packs(&previous, packs).map(|()| true)
    }

    fn shorten_packs(&self, previous: &Catalog, packs: PackRange) -> error::Result<()> {
        // The ids of a snapshot complete only a history that still starts at it.
        if previous.base.transaction_ids.is_some() {
            self.remove_snapshot_ids(previous)?;
        }
        packs.store(&*self.0.file_system)?;
        Arc::make_mut(&mut self.0.catalog.lock()).packs = packs;
        self.remove_unlisted_files(previous)
    }

    fn count_excess_segments(&self) -> error::Result<usize> {
        let (catalog, mut excess_bytes) = (self.get_catalog(), self.compute_excess_bytes()?);
        if excess_bytes == 0 || !catalog.packs.heights.is_empty() {
            return Ok(0);
        }
        let required_slot = self.find_oldest_required_slot()?;
        let mut segment_count = 0;
        for [segment, next] in catalog.segments.array_windows() {
            let first_slot = next.get_summary().first_slot;
            if excess_bytes == 0 || first_slot.is_none_or(|slot| slot >= required_slot) {
                break;
            }
            excess_bytes = excess_bytes.saturating_sub(segment.get_stored_bytes());
            segment_count += 1;
        }
        Ok(segment_count)
    }

    fn remove_segments(&self, segment_count: usize) -> error::Result<()> {
        if segment_count == 0 {
            return Ok(());
        }
        let previous = self.get_catalog();
        let first_retained = &previous.segments[segment_count];
        let log_start_height = first_retained.get_heights().start;
        let packs = keep_adjacent_packs(&previous.packs, log_start_height);
        let mut base = Base::clone(&previous.base);
        base.first_segment_number = first_retained.number;
        if packs.heights.start > previous.get_local_heights().start {
            base.transaction_ids = None;
        }
        base.extend_seeds(&previous.read_seeds(previous.get_heights().start..log_start_height)?);
        for segment in &previous.segments[..segment_count] {
            base.boundaries
                .extend_from_slice(&segment.get_summary().boundaries);
        }
        base.store(&*self.0.file_system)?;
        {
            let mut current = self.0.catalog.lock();
            *current = Arc::new(Catalog {
                base: Arc::new(base),
                packs,
                segments: current.segments[segment_count..].to_vec(),
                detached: current.detached.clone(),
            });
        }
        self.remove_unlisted_files(&previous)
    }

    fn get_checkpoint_height(&self) -> u64 {
        self.0.checkpoint_height.load(Ordering::Relaxed)
    }

    /// The duplicate set is rebuilt from the blocks of one transaction lifetime. A snapshot also
    /// needs one older header, which proves that none of those blocks is missing.
    fn find_oldest_required_slot(&self) -> error::Result<u64> {
        let checkpoint = self
            .without_archive()
            .find_header(self.get_checkpoint_height())?;
        Ok(checkpoint.map_or(0, |header| header.slot.saturating_sub(MAX_LIFETIME_SLOTS)))
    }

    pub(super) fn compute_excess_bytes(&self) -> error::Result<u64> {
        let Some(retention_bytes) = self.0.config.retention_bytes else {
            return Ok(0);
        };
        let available_bytes = (self.0.file_system.get_available_bytes())
            .map_err(HistoryError::wrap_io("stat", "."))?;
        let missing_bytes = (self.0.config.get_target_free_bytes()).saturating_sub(available_bytes);
        let stored_bytes = self.get_catalog().get_stored_bytes();
        Ok(stored_bytes
            .saturating_sub(retention_bytes)
            .max(missing_bytes))
    }

    /// Removes the files of `previous` that precede the current catalog. Recovery removes those
    /// that a crash leaves.
    fn remove_unlisted_files(&self, previous: &Catalog) -> error::Result<()> {
        let (current, block_count) = (self.get_catalog(), self.0.config.pack_block_count);
        let numbers = previous.base.first_segment_number..current.base.first_segment_number;
        if !numbers.is_empty() {
            // Waits for the reads that started with the previous catalog.
            drop(self.0.readers.write());
        }
        for number in numbers {
            self.remove_file(&get_log_name(number))?;
            self.remove_file(&get_index_name(number))?;
        }
        let retained_heights = current.packs.align_heights(block_count);
        for height in (previous.packs.list_start_heights(block_count))
            .take_while(|height| !retained_heights.contains(height))
        {
            self.remove_file(&get_pack_name(height))?;
            self.0.local_packs.clear();
        }
        Ok(())
    }

    pub(super) fn remove_file(&self, name: &str) -> error::Result<()> {
        match self.0.file_system.remove_file(name) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.map_err(HistoryError::wrap_io("remove", name)),
        }
    }
}

/// Returns `packs` if no block is missing between them and the log, as recovery does.
fn keep_adjacent_packs(packs: &PackRange, log_start_height: u64) -> PackRange {
    match packs.heights.end >= log_start_height {
        true => packs.clone(),
        false => PackRange::starting_at(log_start_height),
    }
}
