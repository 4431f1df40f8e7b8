//! What tells the archive's branches apart: the signed lineages, and the marks of older releases.
//!
//! Release 0.4.0 and earlier resumed a chain within incarnation 0. They copied each abandoned pack to
//! `abandoned/HEIGHT-ID.pack`, where `HEIGHT` is its first abandoned block and `ID` the id of its last
//! one. An empty `abandoned/HEIGHT-ID.REVISION` revokes such a mark if its highest revision is odd.

mod fork_packs;
mod later_snapshots;
mod lineages;

use std::collections::BTreeMap;

use meterchain_archive::ReadPattern;
use meterchain_types::{Hash, LocalFault};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, get_key};
use super::error::{HistoryError, Result};
use crate::SignedLineage;

const MARK_PREFIX: &str = "abandoned/";

/// The first abandoned height of a pack, and the id of its last block.
type Mark = (u64, Hash);

impl ArchiveLink {
    /// Returns the first abandoned height of each marked pack, by the id of its last block.
    pub(super) fn list_marked_packs(&self) -> Result<BTreeMap<Hash, u64>> {
        // Of several marks of one pack, the one with the lowest height stays.
        let marks = self.list_marks()?.into_keys().rev();
        Ok(marks.map(|(height, id)| (id, height)).collect())
    }

    /// Returns the marks that are not revoked, each with its highest revision.
    fn list_marks(&self) -> Result<BTreeMap<Mark, u32>> {
        let parse_name = |name: &String| -> Option<(Mark, u32)> {
            let (height, rest) = name.split_once('-')?;
            let (id, revision) = match rest.split_once('.')? {
                (id, "pack") => (id, 0),
                (id, revision) => (id, revision.parse().ok()?),
            };
            Some(((height.parse().ok()?, id.parse().ok()?), revision))
        };
        let names = self.archive.list_names(MARK_PREFIX, usize::MAX);
        let names = names.map_err(HistoryError::wrap_io("list", MARK_PREFIX))?;
        let mut revisions = BTreeMap::new();
        for (mark, revision) in names.iter().filter_map(parse_name) {
            let highest: &mut u32 = revisions.entry(mark).or_default();
            *highest = (*highest).max(revision);
        }
        revisions.retain(|_, revision| *revision % 2 == 0);
        Ok(revisions)
    }
}

impl HistoryStore {
    /// Makes a writer revoke the marks of the blocks that its first recovery has returned to.
    pub fn revoke_obsolete_marks(&self) -> std::result::Result<(), LocalFault> {
        let lineage = self.get_lineage();
        let (Some(link), Some(recovery)) =
            (self.get_writable_link(), lineage.list_recoveries().first())
        else {
            return Ok(());
        };
        let is_obsolete = |(first_height, last_id): Mark| {
            let heights = self.get_pack_heights(first_height);
            let key = get_key("", PACK_PREFIX, heights.start);
            let pack = link.open_pack(&key, &heights, ReadPattern::Sparse)?;
            let height = recovery.height.min(heights.end - 1);
            Result::Ok(
                pack.read_last_id()? == last_id
                    && pack.header.heights.contains(&height)
                    && self.find_seeds_hash(link, height)
                        == Some(pack.read_header(height)?.0.seeds_hash),
            )
        };
        let revoke_marks = || {
            for (mark @ (height, id), revision) in link.list_marks()? {
                match (height <= recovery.height).then(|| is_obsolete(mark)) {
                    Some(Ok(true)) => {}
                    Some(Err(error)) if !error.is_corruption() => return Err(error),
                    _ => continue,
                }
                let key = format!("{MARK_PREFIX}{height:012}-{id}.{}", revision + 1);
                (link.archive.write_empty_object(&key))
                    .map_err(HistoryError::wrap_io("upload", &key))?;
                tracing::info!(
                    "a recovery has returned to marked blocks, so the archive now has {key}"
                );
            }
            Ok(())
        };
        Ok(revoke_marks().map_err(|error| link.report_error(error))?)
    }

    /// Returns the slot of the archive's last block on the branch of `signed`, or of the first
    /// incarnation if that is `None`. A damaged pack gives `None`.
    pub fn find_last_archived_slot(
        &self,
        signed: Option<&SignedLineage>,
    ) -> std::result::Result<Option<u64>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(None);
        };
        let lineage = signed.map_or_else(Default::default, |signed| signed.lineage().clone());
        let link = ArchiveLink::new(link.archive.with_lineage(lineage));
        let snapshots = self.list_later_snapshots_in(&link)?;
        if let slot @ Some(_) = snapshots.iter().find_map(|snapshot| snapshot.slot) {
            return Ok(slot);
        }
        let Some(height) = self.find_last_height(&link)? else {
            return Ok(None);
        };
        let read_slot = || {
            let pack = self.open_live_pack(
                &link,
                &link.list_marked_packs()?,
                height,
                ReadPattern::Sparse,
            )?;
            pack.map(|(pack, _)| Ok(pack.read_header(height)?.0.slot))
                .transpose()
        };
        match read_slot() {
            Err::<_, HistoryError>(error) if error.is_corruption() => Ok(None),
            slot => Ok(slot.map_err(|error| link.report_error(error))?),
        }
    }

    /// Returns how many of the archive's blocks on the branch of `signed`, or of the first incarnation
    /// if that is `None`, the stored branch lacks up to its final block. A snapshot counts for all
    /// blocks up to its own.
    pub fn count_later_archived_blocks(
        &self,
        signed: Option<&SignedLineage>,
    ) -> std::result::Result<u64, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(0);
        };
        let own = self.get_lineage();
        let other = signed.map_or_else(Default::default, |signed| signed.lineage().clone());
        let final_height = self.get_final_height()?.unwrap_or(0);
        let fork_height =
            (own.find_fork(&other)).map_or(final_height, |fork| fork.height.min(final_height));
        let other_link = ArchiveLink::new(link.archive.with_lineage(other));
        let last_height = self.find_last_restorable_height_in(&other_link)?;
        Ok(last_height.unwrap_or(0).saturating_sub(fork_height))
    }
}
