//! Links the archived packs below a missing or damaged one, which no parent id reaches.
//!
//! A certificate proves that a block was final on some branch. Its `seeds_hash` proves which one,
//! because a resumed chain repeats no seed of an abandoned block.

use meterchain_types::{BlockHeader, Hash, SEED_HISTORY_LENGTH, decode};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, FinalityCheck};
use super::error::Result;
use super::pack_ids::PackIds;
use crate::snapshot::Manifest;

/// The most packs, and the most snapshots for each, whose seeds one search compares.
const MAX_ATTEMPTS: usize = 8;

impl HistoryStore {
    /// Finds the newest pack below `gap_height` that is of this chain, stores its last id in `ids`,
    /// and returns the height at which it ends.
    pub(super) fn link_below_gap(
        &self,
        link: &ArchiveLink,
        ids: &PackIds,
        gap_height: u64,
        is_final: FinalityCheck,
    ) -> Result<Option<u64>> {
        let (abandoned, mut attempt_count) = (link.list_marked_packs()?, 0);
        let mut packs = Vec::new();
        for directory in link.archive.list_directories() {
            packs.extend(self.list_directory_packs(link, &directory, usize::MAX)?);
        }
        packs.dedup();
        for heights in packs
            .into_iter()
            .rev()
            .filter(|heights| heights.end <= gap_height)
        {
            if ids.read_id(heights.end)?.is_some() {
                return Ok(Some(heights.end));
            }
            let pack = self.open_archived_pack(link, heights.start);
            let (header, certificate) =
                match pack.and_then(|pack| pack.read_header(heights.end - 1)) {
                    Err(error) if error.is_corruption() => continue,
                    result => result?,
                };
            if abandoned.contains_key(&header.id())
                || !certificate.is_some_and(|certificate| is_final(&header, &certificate))
            {
                continue;
            }
            attempt_count += 1;
            match self.find_seeds_hash(link, heights.end - 1) {
                Some(seeds_hash) if seeds_hash == header.seeds_hash => {
                    ids.write_id(heights.end, header.id())?;
                    return Ok(Some(heights.end));
                }
                Some(_) if attempt_count < MAX_ATTEMPTS => {}
                _ => break,
            }
        }
        Ok(None)
    }

    /// Returns this chain's `seeds_hash` at `height`, if the local seeds or those of a readable
    /// archived snapshot reach it.
    pub(super) fn find_seeds_hash(&self, link: &ArchiveLink, height: u64) -> Option<Hash> {
        let read_from_snapshot = |snapshot_height: u64| {
            let header = self.with_archive().find_header(snapshot_height).ok()??;
            let bytes = link
                .archive
                .read_snapshot_object(snapshot_height, None)
                .ok()?;
            let manifest: Manifest = decode(&bytes).ok()?;
            (manifest.header().id() == header.id())
                .then(|| read_snapshot_seeds_hash(link, &manifest, height))?
        };
        let local_hash = self.without_archive().read_seeds_hash(height).ok()?;
        local_hash.or_else(|| {
            let heights = link.archive.list_snapshots(height + SEED_HISTORY_LENGTH);
            (heights.ok()?.into_iter().take(MAX_ATTEMPTS)).find_map(read_from_snapshot)
        })
    }
}

/// Returns the `seeds_hash` at `height` on the branch of the archived snapshot `manifest`, if its seeds
/// are readable and reach that height.
pub(super) fn read_snapshot_seeds_hash(
    link: &ArchiveLink,
    manifest: &Manifest,
    height: u64,
) -> Option<Hash> {
    let (header, index) = (manifest.header(), manifest.subtrees.len() as u32);
    let part = link
        .archive
        .read_snapshot_object(header.height, Some(index));
    let (anchor, seeds): (Hash, Vec<Hash>) = decode(&part.ok()?).ok()?;
    let later_count = header.height.checked_sub(height)? as usize;
    let (earlier, later) = seeds.split_at(seeds.len().checked_sub(later_count)?);
    let extend_hash = |hash, seed| BlockHeader::extend_seeds_hash(&hash, seed);
    let seeds_hash = earlier.iter().fold(anchor, extend_hash);
    (later.iter().fold(seeds_hash, extend_hash) == header.seeds_hash).then_some(seeds_hash)
}
