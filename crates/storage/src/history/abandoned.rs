//! Archived packs of a branch that a recovery has abandoned.
//!
//! Such a pack is copied to `abandoned/HEIGHT-ID.pack`, where `HEIGHT` is its first abandoned block
//! and `ID` the id of its last one. The copy keeps the blocks once the new branch replaces the pack,
//! and until then tells nodes without a chain of their own not to import them.

use std::collections::BTreeMap;

use meterchain_types::{Hash, LocalFault, SignedHeader};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, get_key};
use super::error::{HistoryError, Result};
use super::pack::Pack;
use super::record::RecordFile;
use crate::archive::{ReadPattern, WriteMode};

const PREFIX: &str = "abandoned/";

impl ArchiveLink {
    /// Returns the first abandoned height of each saved pack, by the id of its last block.
    pub(super) fn list_abandoned_packs(&self) -> Result<BTreeMap<Hash, u64>> {
        let names = self.archive.list_names(PREFIX, usize::MAX);
        let parse_name = |name: &String| {
            let (height, id) = name.strip_suffix(".pack")?.split_once('-')?;
            Some((id.parse().ok()?, height.parse().ok()?))
        };
        let names = names.map_err(HistoryError::wrap_io("list", PREFIX))?;
        // Of several names of one pack, the one with the lowest height stays.
        Ok(names.iter().rev().filter_map(parse_name).collect())
    }

    /// Saves `pack`, whose blocks from `height` on are abandoned, and reads the copy back.
    pub(super) fn save_abandoned_pack(&self, pack: &Pack, height: u64) -> Result<()> {
        let key = format!("{PREFIX}{height:012}-{}.pack", pack.read_last_id()?);
        let open_file =
            |key| RecordFile::new(key, self.archive.open_object(key, ReadPattern::Sequential));
        let verify_copy = || Pack::open(open_file(&key))?.verify_checksums();
        if verify_copy().is_ok() {
            return Ok(());
        }
        let source = open_file(pack.file.get_name()).get_handle();
        (self.archive)
            .write_file(&key, source, pack.get_length()?, WriteMode::Replace)
            .map_err(HistoryError::wrap_io("upload", &key))?;
        verify_copy().map_err(|error| self.report_error(error))?;
        tracing::warn!(
            "the archive's blocks {height} to {} are of an abandoned branch; saved them as {key}",
            pack.header.heights.end - 1
        );
        Ok(())
    }
}

impl HistoryStore {
    /// Marks the archived blocks above the final height as abandoned, because the chain will reuse
    /// their heights, and returns their number. It fails if that needs a write to a read-only archive.
    pub fn abandon_archived_blocks(&self) -> std::result::Result<u64, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(0);
        };
        let next_height = self.get_catalog().get_heights().end.max(1);
        let abandon_blocks = || {
            let (marked, mut block_count) = (link.list_abandoned_packs()?, 0);
            for height in link.list_heights(PACK_PREFIX, usize::MAX)? {
                let heights = self.get_pack_heights(height);
                if heights.start != height || heights.end <= next_height {
                    continue;
                }
                let pack = match self.open_archived_pack(link, height) {
                    // No node imports a damaged pack.
                    Err(error) if error.is_corruption() => continue,
                    pack => pack?,
                };
                let first_height = (self.find_abandoned_height(&pack)?)
                    .unwrap_or(next_height.max(pack.header.heights.start));
                block_count += heights.end - first_height;
                if (marked.get(&pack.read_last_id()?)).is_some_and(|height| *height <= first_height)
                {
                    continue;
                }
                if !link.archive.is_writable() {
                    return Err(HistoryError::Archive(format!(
                        "it has block {first_height}, which this node cannot mark as abandoned with archive.read_only; run the command first on a node that writes to the archive"
                    )));
                }
                link.save_abandoned_pack(&pack, first_height)?;
            }
            Ok(block_count)
        };
        Ok(abandon_blocks().map_err(|error| link.report_error(error))?)
    }

    /// Compares the final block with the archive, if that reaches so far. After a recovery that did
    /// not mark the abandoned blocks, a writer marks them, and another node reports them.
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
        Ok(check_branch().map_err(|error| link.report_error(error))?)
    }

    /// Opens the archive's pack of `height`, which may be of any branch.
    pub(super) fn open_archived_pack(&self, link: &ArchiveLink, height: u64) -> Result<Pack> {
        let heights = self.get_pack_heights(height);
        let key = get_key(PACK_PREFIX, heights.start);
        link.open_pack(&key, &heights, ReadPattern::Sparse)
    }

    /// Returns the first height from which `pack` can be of an abandoned branch, or `None` if it
    /// agrees with the local history. It fails if the local history is not the later branch.
    ///
    /// A recovery continues after every abandoned block, so at one height the later slot wins.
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
            if other.id() != own.id() && other.slot >= own.slot {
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
