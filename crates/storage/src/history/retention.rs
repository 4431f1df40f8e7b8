//! The two operations that move the start of the history: pruning and installing a snapshot.

use std::sync::Arc;

use meterchain_types::{
    Certificate, FinalBlock, Hash, LocalFault, MAX_LIFETIME_SLOTS, SignedHeader, TransactionId,
};

use super::HistoryStore;
use super::base::Base;
use super::catalog::{Catalog, remove_files};
use super::error::{self, HistoryError};
use super::log::{SegmentLog, check_certificate};
use super::segment::Segment;

/// A pruning node keeps this multiple of `min_free_bytes` free, so that it prunes instead of stopping.
const FREE_SPACE_FACTOR: u64 = 4;

impl HistoryStore {
    /// Atomically replaces the history with one that starts at the snapshot block `first_block`.
    ///
    /// `seeds` end with that block's seed, and `seeds_anchor` is the `seeds_hash` before `seeds[0]`.
    /// `transaction_ids` are the ids that are unexpired at that block.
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
            segments: vec![Arc::new(segment)],
        });
        drop(writer);
        Ok(self.remove_segments_below(first_segment_number)?)
    }

    /// Removes the oldest segments until the history fits `retention_bytes` and the disk.
    pub(super) fn prune_segments(&self, checkpoint_height: u64) -> error::Result<()> {
        let catalog = self.get_catalog();
        let prune_count = self.count_prunable_segments(&catalog, checkpoint_height)?;
        if prune_count == 0 {
            return Ok(());
        }
        let first_retained = &catalog.segments[prune_count];
        let mut base = Base::clone(&catalog.base);
        base.first_segment_number = first_retained.number;
        base.transaction_ids = None;
        base.extend_seeds(
            &catalog.read_seeds(catalog.get_heights().start..first_retained.get_heights().start)?,
        );
        for segment in &catalog.segments[..prune_count] {
            base.boundaries
                .extend_from_slice(&segment.get_summary().boundaries);
        }
        base.store(&*self.0.file_system)?;
        {
            let mut current = self.0.catalog.lock();
            *current = Arc::new(Catalog {
                base: Arc::new(base),
                segments: current.segments[prune_count..].to_vec(),
            });
        }
        self.remove_segments_below(first_retained.number)
    }

    fn count_prunable_segments(
        &self,
        catalog: &Catalog,
        checkpoint_height: u64,
    ) -> error::Result<usize> {
        let Some(retention_bytes) = self.0.config.retention_bytes else {
            return Ok(0);
        };
        let available_bytes = self
            .0
            .file_system
            .get_available_bytes()
            .map_err(HistoryError::wrap_io("stat", "."))?;
        let missing_bytes = self
            .0
            .config
            .min_free_bytes
            .saturating_mul(FREE_SPACE_FACTOR)
            .saturating_sub(available_bytes);
        let mut excess_bytes = catalog
            .get_stored_bytes()
            .saturating_sub(retention_bytes)
            .max(missing_bytes);
        if excess_bytes == 0 {
            return Ok(0);
        }
        let Some((_, checkpoint)) = catalog.locate_block(checkpoint_height)? else {
            return Ok(0);
        };
        // The duplicate set is rebuilt from the blocks of one transaction lifetime. A snapshot also
        // needs one older header, which proves that none of those blocks is missing.
        let oldest_required_slot = checkpoint.slot.saturating_sub(MAX_LIFETIME_SLOTS);
        let mut prune_count = 0;
        for [segment, next] in catalog.segments.array_windows() {
            if excess_bytes == 0
                || next
                    .get_summary()
                    .first_slot
                    .is_none_or(|slot| slot >= oldest_required_slot)
            {
                break;
            }
            excess_bytes = excess_bytes.saturating_sub(segment.get_stored_bytes());
            prune_count += 1;
        }
        Ok(prune_count)
    }

    fn remove_segments_below(&self, first_segment_number: u64) -> error::Result<()> {
        // Waits for the reads that started with the previous catalog.
        drop(self.0.readers.write());
        remove_files(&*self.0.file_system, |_, number| {
            number.is_some_and(|number| number < first_segment_number)
        })
    }
}
