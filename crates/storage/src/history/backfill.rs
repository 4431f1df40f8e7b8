//! Adds blocks that the history lacks below its latest range, from a peer, an archive or a file.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use meterchain_types::{FinalBlock, Hash, LocalFault, SignedHeader, encode};

use super::error::{HistoryError, Result};
use super::pack::PackWriter;
use super::pack_range::PackRange;
use super::record::RecordFile;
use super::{HistoryStore, TopicSource};

/// Recovery removes a file with this suffix.
pub(super) const TEMPORARY_PACK_NAME: &str = "backfill.tmp";

/// Writes earlier blocks into packs. Each pack is durable once it is complete, and the last one after
/// [`Self::commit_pack`]. A history may have only one inserter at a time.
pub struct BlockInserter {
    history: HistoryStore,
    /// The pack in progress, and the id of its last block.
    draft: Option<(PackWriter, Hash)>,
    /// The last block of `draft`, if it has come from [`Self::insert_block`].
    inserted_header: Option<Arc<SignedHeader>>,
}

impl BlockInserter {
    /// Returns an inserter for `history`.
    pub fn new(history: &HistoryStore) -> Self {
        Self {
            history: history.without_archive(),
            draft: None,
            inserted_header: None,
        }
    }

    /// Adds `block` if it is in a gap of the history, and returns whether it was. The caller must have
    /// verified its body and signatures, and a certificate that covers it, and its source states that it is
    /// of the node's branch. A pack has an index of tags if all its blocks had a `source`.
    pub fn insert_block(
        &mut self,
        block: &FinalBlock,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<bool, LocalFault> {
        let height = block.block.header.height;
        let gaps = self.history.list_missing_heights();
        let Some(gap) = gaps.iter().find(|gap| gap.contains(&height)) else {
            return Ok(false);
        };
        if height + 1 == self.history.get_catalog().get_local_heights().start {
            let parent_id = self.history.read_parent_id(height + 1)?;
            check_parent(height + 1, parent_id, block.block.id())
                .inspect_err(|_| self.draft = None)?;
        }
        self.append_block(block, source)?;
        self.inserted_header = Some(block.block.header.clone());
        if height + 1 == gap.end.min(self.history.get_pack_heights(height).end) {
            self.commit_pack()?;
        }
        Ok(true)
    }

    /// Adds the detached `block`, which no pack holds.
    pub(super) fn add_block(
        &mut self,
        block: &FinalBlock,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<(), LocalFault> {
        let height = block.block.header.height;
        self.append_block(block, source)?;
        match height + 1 == self.history.get_pack_heights(height).end {
            true => self.commit_pack(),
            false => Ok(()),
        }
    }

    /// A failure discards the pack in progress.
    fn append_block(
        &mut self,
        block: &FinalBlock,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<(), LocalFault> {
        let (header, height) = (&block.block.header, block.block.header.height);
        if self.draft.as_ref().is_some_and(|(writer, _)| {
            writer.heights.end != height || writer.has_tags() != source.is_some()
        }) {
            self.commit_pack()?;
        }
        let (history, draft) = (&self.history, self.draft.take());
        // The block log needs the reserve more than old blocks do.
        history.check_free_space(history.0.config.min_free_bytes.saturating_mul(2))?;
        let mut writer = match draft {
            Some((writer, id)) => check_parent(height, header.parent_id, id).map(|()| writer)?,
            None => {
                let file =
                    RecordFile::create_temporary(&*history.0.file_system, TEMPORARY_PACK_NAME)?;
                PackWriter::new(file, height, source.is_some())?
            }
        };
        writer.add_block(&encode(block), source)?;
        self.draft = Some((writer, header.id()));
        Ok(())
    }

    /// Durably stores the pack in progress.
    pub fn commit_pack(&mut self) -> std::result::Result<(), LocalFault> {
        let Some((writer, _)) = self.draft.take() else {
            return Ok(());
        };
        let (history, file) = (&self.history, writer.file.clone());
        let (header, byte_count) = writer.finish()?;
        file.sync()?;
        if let Some(last) = self.inserted_header.take() {
            history.record_proven_block(&last)?;
        }
        let pack = PackRange {
            heights: header.heights,
            first_slot: header.first_slot,
            byte_count,
        };
        Ok(history.commit_earlier_pack(pack)?)
    }
}

impl Drop for BlockInserter {
    fn drop(&mut self) {
        self.history.remove_file(TEMPORARY_PACK_NAME).ok();
    }
}

impl HistoryStore {
    /// Sets the height from which the node promises to have every block. By default it promises none.
    pub fn set_required_height(&self, height: u64) {
        self.0.required_height.store(height, Ordering::Relaxed);
    }

    /// Returns the height of [`Self::set_required_height`].
    pub fn get_required_height(&self) -> u64 {
        self.0.required_height.load(Ordering::Relaxed)
    }

    /// Returns whether the history has no budget.
    pub fn keeps_all_blocks(&self) -> bool {
        self.0.config.retention_bytes.is_none()
    }

    /// Returns whether the history would keep a block below its first one.
    pub fn has_room_for_earlier_blocks(&self) -> bool {
        (self.0.config.retention_bytes).is_none_or(|bytes| self.get_stored_bytes() < bytes)
    }

    /// Returns the heights below the latest range that the local disk lacks, in ascending order.
    pub fn list_missing_heights(&self) -> Vec<Range<u64>> {
        let catalog = self.get_catalog();
        let heights = 0..catalog.get_local_heights().start;
        subtract_ranges(heights, &catalog.list_detached_heights())
    }

    /// Returns the heights below the latest range that the local disk has, in ascending order.
    pub fn list_earlier_heights(&self) -> Vec<Range<u64>> {
        self.get_catalog().list_detached_heights()
    }

    /// Returns those of [`Self::list_earlier_heights`] that a peer can use: each range that is known to be of
    /// this branch, up to its last certificate.
    pub fn list_certified_earlier_heights(
        &self,
    ) -> std::result::Result<Vec<Range<u64>>, LocalFault> {
        let local = self.without_archive().hide_unproven_blocks();
        let mut ranges = local.list_earlier_heights();
        for heights in &mut ranges {
            while !heights.is_empty() && !local.has_certificate(heights.end - 1)? {
                heights.end -= 1;
            }
        }
        ranges.retain(|heights| !heights.is_empty());
        Ok(ranges)
    }

    /// Copies the newest missing blocks that the archive has, up to a pack, and returns whether there were
    /// any. The archive's packs are linked to this chain in that order. No [`BlockInserter`] may be in use
    /// meanwhile.
    pub fn copy_archived_blocks(
        &self,
        source: Option<&dyn TopicSource>,
    ) -> std::result::Result<bool, LocalFault> {
        let archived = self.with_archive();
        for mut gap in self.list_missing_heights().into_iter().rev() {
            while let Some(height) = gap
                .next_back()
                .filter(|height| self.is_only_in_archive(*height))
            {
                if let Some(archive_gap) = self.find_archive_gap(height) {
                    gap.end = archive_gap.start;
                    continue;
                }
                let pack_heights =
                    archived.read_pack(height, |pack| Ok(pack.header.heights.clone()));
                let Ok(Some(pack_heights)) = pack_heights else {
                    break;
                };
                let mut inserter = BlockInserter::new(self);
                for height in pack_heights.start.max(gap.start)..=height {
                    let block = archived.read_block(height)?;
                    inserter.insert_block(
                        &block.ok_or(HistoryError::HeightUnavailable { height })?,
                        source,
                    )?;
                }
                inserter.commit_pack()?;
                self.join_earlier_blocks(source)?;
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Lists the temporary file, which `pack` describes, as a range, and joins that with its neighbours.
    fn commit_earlier_pack(&self, pack: PackRange) -> Result<()> {
        {
            let _maintenance = self.0.maintenance.lock();
            let catalog = self.get_catalog();
            if catalog.packs.heights.is_empty() {
                // A pack without the file `packs` always means that the file was lost.
                catalog.packs.store(&*self.0.file_system)?;
            }
            let name = pack.get_detached_name(pack.heights.start, self.0.config.pack_block_count);
            self.rename_earlier_pack(&name, pack.heights.start)?;
            let mut detached = catalog.detached.clone();
            detached.ranges.push(pack);
            self.commit_detached(detached)?;
        }
        self.join_complete_packs().map(drop)
    }

    /// Renames the temporary file, whose first block has `height`, to `name`. The caller holds the lock
    /// `maintenance`.
    pub(super) fn rename_earlier_pack(&self, name: &str, height: u64) -> Result<()> {
        let file_system = &self.0.file_system;
        (file_system.rename_file(TEMPORARY_PACK_NAME, name))
            .and_then(|()| file_system.sync_directory())
            .map_err(HistoryError::wrap_io("rename", TEMPORARY_PACK_NAME))?;
        self.0.local_packs.clear();
        if let Some(link) = &self.0.archive {
            link.uploaded_height.fetch_min(height, Ordering::Relaxed);
        }
        Ok(())
    }

    pub(super) fn read_parent_id(&self, height: u64) -> Result<Hash> {
        let header = self.without_archive().find_header(height)?;
        Ok((header.ok_or(HistoryError::HeightUnavailable { height })?).parent_id)
    }
}

/// Returns the parts of `heights` outside `excluded`, which is in ascending order.
pub(super) fn subtract_ranges(mut heights: Range<u64>, excluded: &[Range<u64>]) -> Vec<Range<u64>> {
    let mut parts = Vec::new();
    for range in excluded {
        parts.push(heights.start..range.start.min(heights.end));
        heights.start = heights.start.max(range.end);
    }
    parts.push(heights);
    parts.retain(|part| !part.is_empty());
    parts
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
