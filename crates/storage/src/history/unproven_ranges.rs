//! Withholds the detached blocks that may be of another branch.
//!
//! A recovery of release 0.4.0 or earlier has left no trace in a header or a lineage. So a detached range
//! that ends with a block without incarnations needs a proof that its last block is of the node's branch.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use meterchain_types::{BlockHeader, Hash, LocalFault, Rules, SignedHeader};

use super::HistoryStore;
use super::catalog::Catalog;
use super::error::{HistoryError, Result};
use super::record::RecordFile;
use crate::file_system::FileSystem;

const FILE_NAME: &str = "proven-ids";

#[derive(Default)]
pub(super) struct BranchProofs {
    /// The content of the file: blocks without incarnations that are of the node's branch, by height.
    proven_ids: BTreeMap<u64, Hash>,
    /// The latest catalog that was filtered, and the result.
    filtered: Option<(Arc<Catalog>, Arc<Catalog>)>,
}

impl BranchProofs {
    pub fn load(file_system: &dyn FileSystem) -> Result<Self> {
        match RecordFile::open(file_system, FILE_NAME).and_then(|file| file.read_file_header()) {
            Err::<_, HistoryError>(error) if error.is_corruption() => Ok(Self::default()),
            result => Ok(Self {
                proven_ids: result?.0,
                filtered: None,
            }),
        }
    }
}

fn has_incarnations(header: &BlockHeader) -> bool {
    header.get_rules().is_ok_and(|rules| rules.has_incarnations)
}

/// Returns the heights of each detached range of packs and of each detached log, the highest end first.
fn list_parts(catalog: &Catalog) -> Vec<Range<u64>> {
    let packs = (catalog.detached.ranges.iter()).map(|packs| packs.heights.clone());
    let logs = (catalog.detached.logs.iter()).map(|log| log.heights.clone());
    let mut parts = Vec::from_iter(packs.chain(logs).filter(|heights| !heights.is_empty()));
    parts.sort_by_key(|heights| std::cmp::Reverse(heights.end));
    parts
}

impl HistoryStore {
    /// Returns a handle whose reads omit the detached blocks that may be of another branch. It is for
    /// answers to clients and peers, and must change nothing.
    pub fn hide_unproven_blocks(&self) -> Self {
        let mut store = self.clone();
        store.1.hides_unproven_blocks = true;
        store
    }

    /// Returns the last height of each detached range that [`Self::hide_unproven_blocks`] omits.
    pub fn list_unproven_heights(&self) -> Vec<u64> {
        let catalog = self.0.catalog.lock().clone();
        let proven_parts = list_parts(&self.filter_catalog(catalog.clone()));
        let mut parts = list_parts(&catalog);
        parts.retain(|heights| !proven_parts.contains(heights));
        Vec::from_iter(parts.iter().map(|heights| heights.end - 1))
    }

    /// Records that the block `header` is of the node's branch. That proves a range which ends with it.
    pub fn confirm_block(&self, header: &SignedHeader) -> std::result::Result<(), LocalFault> {
        let is_last = |heights: &Range<u64>| heights.end == header.height + 1;
        if !has_incarnations(header) && list_parts(&self.get_catalog()).iter().any(is_last) {
            self.record_proven_block(header)?;
        }
        Ok(())
    }

    /// Like [`Self::confirm_block`], but also for the last block of a range that is not listed yet.
    pub(super) fn record_proven_block(&self, header: &SignedHeader) -> Result<()> {
        let parts = list_parts(&self.0.catalog.lock());
        let mut proofs = self.0.branch_proofs.lock();
        if has_incarnations(header) || proofs.proven_ids.get(&header.height) == Some(&header.id()) {
            return Ok(());
        }
        let mut ids = proofs.proven_ids.clone();
        ids.retain(|height, _| parts.iter().any(|heights| heights.end == height + 1));
        ids.insert(header.height, header.id());
        RecordFile::create_atomically(&*self.0.file_system, FILE_NAME, |file| {
            file.write_file_header(&ids)
        })?;
        (proofs.proven_ids, proofs.filtered) = (ids, None);
        Ok(())
    }

    /// Records the last blocks of detached ranges whose seeds equal those that came with a snapshot.
    pub(super) fn confirm_blocks_with_equal_seeds(&self) -> Result<()> {
        let catalog = self.get_catalog();
        for height in self.list_unproven_heights() {
            // A recovery of a release without protocol version 3 has repeated the seeds of lost blocks.
            if let Some(header) = self.read_local_header(&catalog, height)
                && header.protocol_version >= Rules::V3.version
                && catalog.compute_base_seeds_hash(height) == Some(header.seeds_hash)
            {
                self.record_proven_block(&header)?;
            }
        }
        Ok(())
    }

    /// Returns `catalog` without the detached ranges that may be of another branch.
    pub(super) fn filter_catalog(&self, catalog: Arc<Catalog>) -> Arc<Catalog> {
        let mut proofs = self.0.branch_proofs.lock();
        let cached = (proofs.filtered.take()).filter(|(source, _)| Arc::ptr_eq(source, &catalog));
        if catalog.detached.ranges.is_empty() && catalog.detached.logs.is_empty() {
            return catalog;
        }
        let filter = || {
            let proven_parts = self.list_proven_parts(&catalog, &proofs.proven_ids);
            let mut filtered = Catalog::clone(&catalog);
            (filtered.detached.ranges).retain(|packs| proven_parts.contains(&packs.heights));
            (filtered.detached.logs).retain(|log| proven_parts.contains(&log.heights));
            Arc::new(filtered)
        };
        let filtered = cached.map_or_else(filter, |(_, filtered)| filtered);
        proofs.filtered = Some((catalog, filtered.clone()));
        filtered
    }

    fn list_proven_parts(
        &self,
        catalog: &Catalog,
        proven_ids: &BTreeMap<u64, Hash>,
    ) -> Vec<Range<u64>> {
        let read_header = |height| self.read_local_header(catalog, height);
        let mut proven_parts = vec![catalog.get_local_heights()];
        for heights in list_parts(catalog) {
            let is_proven = match read_header(heights.end - 1) {
                Some(last) => {
                    has_incarnations(&last)
                        || proven_ids.get(&last.height) == Some(&last.id())
                        || (proven_parts.iter().any(|part| part.contains(&heights.end))
                            && read_header(heights.end)
                                .is_some_and(|child| child.parent_id == last.id()))
                }
                // One damaged block does not hide the others.
                None => {
                    proven_ids.contains_key(&(heights.end - 1))
                        || read_header(heights.start).is_none_or(|header| has_incarnations(&header))
                }
            };
            proven_parts.extend(is_proven.then_some(heights));
        }
        proven_parts
    }

    /// Returns the intact local header at `height`. It does not take the lock `readers`.
    fn read_local_header(&self, catalog: &Catalog, height: u64) -> Option<SignedHeader> {
        let local = Self(self.0.clone(), Default::default());
        let read_packed = || local.read_pack(height, |pack| Ok(pack.read_header(height)?.0));
        (catalog.read_header(height).ok().flatten()).or_else(|| read_packed().ok()?)
    }
}
