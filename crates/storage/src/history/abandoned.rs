//! Archived packs of a branch that a recovery has abandoned.
//!
//! Such a pack is copied to `abandoned/HEIGHT-ID.pack`, where `HEIGHT` is its first abandoned block
//! and `ID` the id of its last one. The copy keeps the blocks once the new branch replaces the pack,
//! and until then tells nodes without a chain of their own not to import them.
//!
//! Nodes cannot delete objects, so an empty `abandoned/HEIGHT-ID.REVISION` revokes such a mark if its
//! highest revision is odd, and renews it if that is even.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use meterchain_archive::{ReadPattern, WriteMode};
use meterchain_types::{Hash, LocalFault, SignedHeader};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, get_key};
use super::error::{HistoryError, Result};
use super::pack::Pack;
use super::record::RecordFile;

const PREFIX: &str = "abandoned/";

/// The first abandoned height of a saved pack, and the id of its last block.
type AbandonedPackMarker = (u64, Hash);

fn get_mark_key((height, id): AbandonedPackMarker, suffix: impl std::fmt::Display) -> String {
    format!("{PREFIX}{height:012}-{id}.{suffix}")
}

fn is_revoked(revision: u32) -> bool {
    revision % 2 == 1
}

impl ArchiveLink {
    /// Returns the highest revision of each mark.
    fn list_marks(&self) -> Result<BTreeMap<AbandonedPackMarker, u32>> {
        let names = self.archive.list_names(PREFIX, usize::MAX);
        let parse_name = |name: &String| {
            let (height, rest) = name.split_once('-')?;
            let (id, revision) = match rest.split_once('.')? {
                (id, "pack") => (id, 0),
                (id, revision) => (id, revision.parse().ok()?),
            };
            Some(((height.parse().ok()?, id.parse().ok()?), revision))
        };
        let names = names.map_err(HistoryError::wrap_io("list", PREFIX))?;
        let mut marks = BTreeMap::new();
        for (mark, revision) in names.iter().filter_map(parse_name) {
            let highest: &mut u32 = marks.entry(mark).or_default();
            *highest = (*highest).max(revision);
        }
        Ok(marks)
    }

    /// Returns the first abandoned height of each marked pack, by the id of its last block.
    pub(super) fn list_abandoned_packs(&self) -> Result<BTreeMap<Hash, u64>> {
        // Of several marks of one pack, the one with the lowest height stays.
        let marks = self.list_marks()?.into_iter().rev();
        let valid_marks = marks.filter(|(_, revision)| !is_revoked(*revision));
        Ok(valid_marks.map(|((height, id), _)| (id, height)).collect())
    }

    fn write_revision(&self, mark: AbandonedPackMarker, revision: u32) -> Result<()> {
        let key = get_mark_key(mark, revision);
        (self.archive.write_empty_object(&key)).map_err(HistoryError::wrap_io("upload", &key))?;
        tracing::warn!("added {key} to the archive");
        Ok(())
    }

    /// Saves `pack`, whose blocks from `height` on are abandoned, and reads the copy back.
    pub(super) fn save_abandoned_pack(&self, pack: &Pack, height: u64) -> Result<()> {
        let (marks, mark) = (self.list_marks()?, (height, pack.read_last_id()?));
        if !self.is_branch_live.load(Ordering::Relaxed)
            && (marks.iter()).any(|((_, id), revision)| *id == mark.1 && is_revoked(*revision))
        {
            return Err(HistoryError::Archive(format!(
                "{} differs from this node's blocks, and a recovery has returned to it: this node is on an abandoned branch",
                pack.file.get_name()
            )));
        }
        self.copy_abandoned_pack(pack, mark)?;
        match marks.get(&mark) {
            Some(revision) if is_revoked(*revision) => self.write_revision(mark, revision + 1),
            _ => Ok(()),
        }
    }

    fn copy_abandoned_pack(&self, pack: &Pack, mark: AbandonedPackMarker) -> Result<()> {
        let (key, height) = (get_mark_key(mark, "pack"), mark.0);
        let open_file =
            |key| RecordFile::new(key, self.archive.open_object(key, ReadPattern::Sequential));
        let verify_object = |key| Pack::open(open_file(key))?.verify_checksums();
        if verify_object(&key).is_ok() {
            return Ok(());
        }
        let source_key = pack.file.get_name();
        let source = open_file(source_key).get_handle();
        (self.archive)
            .write_file(&key, source, pack.get_length()?, WriteMode::Replace)
            .map_err(HistoryError::wrap_io("upload", &key))?;
        // The copy of a damaged pack is damaged too.
        if let Err(error) = verify_object(&key)
            && !(matches!(error, HistoryError::Corrupt { .. })
                && matches!(verify_object(source_key), Err(HistoryError::Corrupt { .. })))
        {
            return Err(self.report_error(error));
        }
        tracing::warn!(
            "the archive's blocks {height} to {} are of an abandoned branch; saved them as {key}",
            pack.header.heights.end - 1
        );
        Ok(())
    }
}

impl HistoryStore {
    /// Declares whether the local history is the branch that the network extends. Only then does a
    /// writer replace archived blocks of a later branch, or revoke the marks of its own.
    pub fn set_branch_live(&self, is_live: bool) {
        if let Some(link) = &self.0.archive {
            link.is_branch_live.store(is_live, Ordering::Relaxed);
        }
    }

    fn is_branch_live(&self) -> bool {
        (self.0.archive.as_ref()).is_some_and(|link| link.is_branch_live.load(Ordering::Relaxed))
    }

    /// Marks the archived blocks that are not in the local history's chain as abandoned, because the
    /// network continues from the final block, and returns their number. It fails if that needs a
    /// write to a read-only archive.
    pub fn abandon_archived_blocks(&self) -> std::result::Result<u64, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(0);
        };
        self.set_branch_live(true);
        let next_height = self.get_catalog().get_heights().end.max(1);
        let abandon_blocks = || {
            let marked = link.list_abandoned_packs()?;
            // A partial pack and the one at its key can have the same blocks.
            let mut block_counts = BTreeMap::new();
            let mut abandon_pack = |pack: &Pack, last_id| -> Result<bool> {
                let heights = &pack.header.heights;
                let first_height = match self.find_abandoned_height(pack)? {
                    Some(height) => height,
                    None if heights.end > next_height => next_height.max(heights.start),
                    None => return Ok(false),
                };
                let block_count: &mut u64 = block_counts.entry(heights.end).or_default();
                *block_count = (heights.end - first_height).max(*block_count);
                if (marked.get(&last_id)).is_some_and(|height| *height <= first_height) {
                    return Ok(true);
                }
                if !link.archive.is_writable() {
                    return Err(HistoryError::Archive(format!(
                        "it has block {first_height}, which this node cannot mark as abandoned with archive.read_only; run the command first on a node that writes to the archive"
                    )));
                }
                link.save_abandoned_pack(pack, first_height).map(|()| true)
            };
            for pack in self.open_partial_packs(link, 0..u64::MAX, ReadPattern::Sparse)? {
                abandon_pack(&pack, pack.read_last_id()?)?;
            }
            for heights in self.list_archived_packs(link)?.into_iter().rev() {
                let pack = self.open_archived_pack(link, heights.start);
                let (last_id, pack) = match pack.and_then(|pack| Ok((pack.read_last_id()?, pack))) {
                    // No node imports a damaged pack.
                    Err(error) if error.is_corruption() => continue,
                    result => result?,
                };
                // The branch that an earlier recovery chose can have replaced older packs.
                if !abandon_pack(&pack, last_id)? && !marked.contains_key(&last_id) {
                    break;
                }
            }
            Ok(block_counts.values().sum::<u64>())
        };
        Ok(abandon_blocks().map_err(|error| link.report_error(error))?)
    }

    /// Compares the final block with the archive, if that reaches so far. After a recovery that did
    /// not mark the abandoned blocks, a writer marks them, and another node reports them. A writer on
    /// the live branch also restores the packs of that branch that are marked.
    pub fn check_archive_branch(&self) -> std::result::Result<(), LocalFault> {
        let (Some(link), Some(final_height)) = (&self.0.archive, self.get_final_height()?) else {
            return Ok(());
        };
        let check_branch = || {
            let (mut height, mut abandoned) = (final_height, Vec::new());
            loop {
                let pack = match self.open_archived_pack(link, height) {
                    Err(error) if error.is_corruption() => break,
                    pack => pack?,
                };
                let Some(first_height) = self.find_abandoned_height(&pack)? else {
                    break;
                };
                // Packs are marked from the last to the first, so the first tells for all.
                if abandoned.is_empty() {
                    if (link.list_abandoned_packs()?).contains_key(&pack.read_last_id()?) {
                        break;
                    }
                    if !link.archive.is_writable() {
                        return Err(HistoryError::Archive(format!(
                            "its blocks from {first_height} on are of an abandoned branch, and no writer has marked them"
                        )));
                    }
                }
                abandoned.push(first_height);
                height = pack.header.heights.end;
            }
            abandoned.into_iter().rev().try_for_each(|height| {
                link.save_abandoned_pack(&self.open_archived_pack(link, height)?, height)
            })
        };
        let result = check_branch().and_then(|()| self.restore_marked_packs(link));
        Ok(result.map_err(|error| link.report_error(error))?)
    }

    /// Puts each marked pack of the live branch back at its key, and revokes its mark.
    fn restore_marked_packs(&self, link: &ArchiveLink) -> Result<()> {
        if !link.archive.is_writable() || !self.is_branch_live() {
            return Ok(());
        }
        // Each pack tells the id that its predecessor must have.
        for (mark @ (height, last_id), revision) in link.list_marks()?.into_iter().rev() {
            let (heights, ids) = (self.get_pack_heights(height), self.open_pack_ids()?);
            if is_revoked(revision) || self.find_id_before(&ids, heights.end)? != Some(last_id) {
                continue;
            }
            let open_pack = || link.open_matching_pack(&heights, last_id, ReadPattern::Sparse);
            let pack = open_pack().or_else(|_| {
                let key = get_mark_key(mark, "pack");
                let saved = link.open_pack(&key, &heights, ReadPattern::Sequential)?;
                saved.verify_blocks()?;
                self.secure_copy(link, &saved, true)?;
                open_pack()
            })?;
            if pack.header.heights == heights {
                ids.write_id(heights.start, pack.read_header(heights.start)?.0.parent_id)?;
            }
            link.write_revision(mark, revision + 1)?;
            tracing::warn!(
                "the archive's blocks {height} to {} are of the live branch; revoked their mark",
                heights.end - 1
            );
        }
        Ok(())
    }

    /// Opens the archive's pack of `height`, which may be of any branch.
    pub(super) fn open_archived_pack(&self, link: &ArchiveLink, height: u64) -> Result<Pack> {
        let heights = self.get_pack_heights(height);
        let key = get_key(PACK_PREFIX, heights.start);
        link.open_pack(&key, &heights, ReadPattern::Sparse)
    }

    /// Returns the first height from which `pack` can be of an abandoned branch, or `None` if it
    /// agrees with the local history. It fails if the local history is neither the live branch nor
    /// the later one, which has the later slot at the first height where they differ.
    pub(super) fn find_abandoned_height(&self, pack: &Pack) -> Result<Option<u64>> {
        let (local, archived) = (self.get_catalog().get_local_heights(), &pack.header.heights);
        let read_own_header = |height| -> Result<SignedHeader> {
            let header = self.without_archive().find_header(height)?;
            header.ok_or(HistoryError::HeightUnavailable { height })
        };
        let common = local.start.max(archived.start)..local.end.min(archived.end);
        let Some(last_height) = common.clone().next_back() else {
            // A descendant of the final block has a later slot.
            let is_abandoned = (1..=archived.start).contains(&local.end)
                && pack.header.first_slot <= read_own_header(local.end - 1)?.slot;
            return Ok(is_abandoned.then_some(archived.start));
        };
        if pack.read_header(last_height)?.0.id() == read_own_header(last_height)?.id() {
            return Ok(None);
        }
        for height in common {
            let (other, own) = (pack.read_header(height)?.0, read_own_header(height)?);
            if other.id() != own.id() && other.slot >= own.slot && !self.is_branch_live() {
                return Err(HistoryError::Archive(format!(
                    "block {height} in {} differs from this node's and is not older: either this node is on an abandoned branch, or the pack is foreign",
                    pack.file.get_name()
                )));
            } else if other.parent_id != own.parent_id {
                break;
            } else if other.id() != own.id() {
                return Ok(Some(height));
            }
        }
        Ok(Some(archived.start))
    }
}
