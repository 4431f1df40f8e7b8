//! Uses an archived pack's index only if it matches a digest that this node has computed, from its own
//! copy of the pack or after reading every block.
//!
//! The file of digests is never synced: a lost or damaged digest matches nothing, and is computed again.

use std::sync::Arc;

use meterchain_archive::ReadPattern;

use super::archive_link::ArchiveLink;
use super::error::Result;
use super::pack::{IndexDigests, Pack, PackIndex};
use super::{HistoryStore, TopicSource};
use crate::file_system::File;

const FILE_NAME: &str = "archived-indexes";
const INDEXES_PER_PACK: u64 = PackIndex::Tags as u64 + 1;

/// Searches the indexes of one pack.
pub(super) struct IndexSearch<'a> {
    history: &'a HistoryStore,
    pack: &'a Pack,
    /// Required for [`PackIndex::Tags`].
    source: Option<&'a dyn TopicSource>,
    /// The entries that were read to verify an index.
    pub verified_entry_count: usize,
}

impl<'a> IndexSearch<'a> {
    pub fn new(
        history: &'a HistoryStore,
        pack: &'a Pack,
        source: Option<&'a dyn TopicSource>,
    ) -> Self {
        Self {
            history,
            pack,
            source,
            verified_entry_count: 0,
        }
    }

    /// Returns the ordinals of all entries that have `value`, and possibly others. `None` means that
    /// the pack has no complete index of tags.
    pub fn find_ordinals(&mut self, index: PackIndex, value: &[u8]) -> Result<Option<Vec<u32>>> {
        let (history, pack) = (self.history, self.pack);
        let Some(link) = (history.0.archive.as_ref()).filter(|_| pack.is_verifying()) else {
            return pack.find_ordinals(index, value);
        };
        if index != PackIndex::Tags {
            let ordinals = self.search_verified_index(link, index, value)?;
            let reason = "an index does not match the blocks";
            return (ordinals.map(Some)).ok_or_else(|| pack.file.report_corruption(0, reason));
        }
        if pack.has_tags()? {
            match self.search_verified_index(link, index, value)? {
                None => link.archive.record_error(),
                ordinals => return Ok(ordinals),
            }
        }
        // The caller scans the ordinals of each block instead, and every digest covers those.
        self.find_ordinals(PackIndex::Senders, value).map(|_| None)
    }

    fn search_verified_index(
        &mut self,
        link: &ArchiveLink,
        index: PackIndex,
        value: &[u8],
    ) -> Result<Option<Vec<u32>>> {
        let (history, pack) = (self.history, self.pack);
        let search_known_index = || match history.load_index_digests(pack, index) {
            Some(digests) => pack.find_matching_ordinals(index, value, &digests),
            None => Ok(None),
        };
        if let ordinals @ Some(_) = search_known_index()? {
            return Ok(ordinals);
        }
        let _verification = link.index_verification.lock();
        // The previous holder of the lock can have verified this pack.
        let mut ordinals = search_known_index()?;
        if ordinals.is_none() {
            let heights = history.get_pack_heights(pack.header.heights.start);
            let copy =
                link.open_matching_pack(&heights, pack.read_last_id()?, ReadPattern::Sequential)?;
            self.verified_entry_count += copy.prepare_scan()?.len();
            for (derived_index, postings) in copy.derive_postings(self.source)? {
                let Some(digests) = copy.compute_index_digests(derived_index, &postings)? else {
                    let name = pack.file.get_name();
                    tracing::warn!(
                        "the index {derived_index:?} of the archive's {name} omits entries"
                    );
                    continue;
                };
                history.store_index_digests(pack, derived_index, &digests);
                if derived_index == index {
                    ordinals = pack.find_matching_ordinals(index, value, &digests)?;
                }
            }
        }
        Ok(ordinals)
    }
}

impl HistoryStore {
    /// Stores the digests of a `pack` that this node has built, before it is pruned.
    pub(super) fn record_local_indexes(&self, pack: &Pack) -> Result<()> {
        for index in [PackIndex::Ids, PackIndex::Senders, PackIndex::Tags] {
            if let Some(digests) = pack.compute_index_digests(index, &[])? {
                self.store_index_digests(pack, index, &digests);
            }
        }
        Ok(())
    }

    fn load_index_digests(&self, pack: &Pack, index: PackIndex) -> Option<IndexDigests> {
        let (file, offset) = self.locate_index_digests(pack, index)?;
        let mut digests = IndexDigests::default();
        file.read_at(offset, digests.as_flattened_mut()).ok()?;
        (digests != IndexDigests::default()).then_some(digests)
    }

    /// A failure, as on a full disk, only repeats the verification.
    fn store_index_digests(&self, pack: &Pack, index: PackIndex, digests: &IndexDigests) {
        if let Some((file, offset)) = self.locate_index_digests(pack, index) {
            file.write_at(offset, digests.as_flattened()).ok();
        }
    }

    fn locate_index_digests(&self, pack: &Pack, index: PackIndex) -> Option<(Arc<dyn File>, u64)> {
        let files = &self.0.file_system;
        let file = (files.open_file(FILE_NAME)).or_else(|_| files.create_file(FILE_NAME));
        let pack_number = pack.header.heights.start / self.0.config.pack_block_count;
        let entry_index = pack_number * INDEXES_PER_PACK + index as u64;
        Some((file.ok()?, entry_index * size_of::<IndexDigests>() as u64))
    }
}
