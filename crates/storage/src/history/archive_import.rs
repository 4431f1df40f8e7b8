//! Selects the archive's blocks and snapshots that a node may import or pass on.

use bytes::Bytes;
use meterchain_types::{FinalBlock, Hash, LocalFault, decode};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, get_key};
use super::error::{self, HistoryError};
use super::pack::Pack;
use crate::archive::ReadPattern;
use crate::snapshot::Manifest;

/// How many manifests one search reads.
const MAX_MANIFEST_READS: usize = 16;

/// The archived blocks that follow a given block without a gap, and are not abandoned.
#[derive(Debug, PartialEq)]
pub struct ArchivedBranch {
    /// The height of the last of them, or of the given block if there is none.
    pub last_height: u64,
    /// Why the next pack cannot be read, if it exists.
    pub damage: Option<LocalFault>,
}

impl HistoryStore {
    /// Follows the archive from the block `id` at `height`. It fails if a pack does not continue its
    /// predecessor, because the earlier blocks may then be abandoned.
    pub fn follow_archived_branch(
        &self,
        mut height: u64,
        mut id: Hash,
    ) -> Result<ArchivedBranch, LocalFault> {
        let mut damage = None;
        if let Some(link) = &self.0.archive {
            let mut follow_branch = || {
                let abandoned = link.list_abandoned_packs()?;
                loop {
                    let pack = self.open_archived_pack(link, height + 1)?;
                    let heights = &pack.header.heights;
                    let end_height = abandoned.get(&pack.read_last_id()?);
                    let end_height = *end_height.unwrap_or(&heights.end);
                    if !(heights.start..end_height).contains(&(height + 1)) {
                        return Ok(());
                    }
                    if pack.read_header(height + 1)?.0.parent_id != id {
                        return Err(HistoryError::Archive(format!(
                            "block {} in {} is not a child of block {id}, so the two are of different branches",
                            height + 1,
                            pack.file.get_name()
                        )));
                    }
                    (height, id) = (end_height - 1, pack.read_header(end_height - 1)?.0.id());
                }
            };
            match follow_branch() {
                Ok(()) | Err(HistoryError::MissingFile { .. }) => {}
                Err(error) if error.is_corruption() => {
                    damage = Some(link.report_error(error).into());
                }
                Err(error) => return Err(link.report_error(error).into()),
            }
        }
        Ok(ArchivedBranch {
            last_height: height,
            damage,
        })
    }

    /// Returns the height of the archive's last block that is not marked as abandoned. Its pack may
    /// be damaged.
    pub fn find_last_archived_height(&self) -> Result<Option<u64>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(None);
        };
        let find_height = || {
            let abandoned = link.list_abandoned_packs()?;
            for heights in self.list_archived_packs(link)?.into_iter().rev() {
                let read_live_heights = || -> error::Result<_> {
                    let pack = self.open_archived_pack(link, heights.start)?;
                    let end_height = abandoned.get(&pack.read_last_id()?);
                    Ok(pack.header.heights.start..*end_height.unwrap_or(&heights.end))
                };
                let mut live_heights = match read_live_heights() {
                    Err(error) if error.is_corruption() => heights,
                    live_heights => live_heights?,
                };
                if let Some(height) = live_heights.next_back() {
                    return Ok(Some(height));
                }
            }
            Ok(None)
        };
        Ok(find_height().map_err(|error| link.report_error(error))?)
    }

    /// Returns the id of the archive's block at `height`, unless that is missing or abandoned.
    pub fn find_archived_id(&self, height: u64) -> Result<Option<Hash>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(None);
        };
        let find_id = || {
            let pack = self.open_archived_pack(link, height)?;
            let end_height = link.list_abandoned_packs()?.remove(&pack.read_last_id()?);
            let heights = pack.header.heights.start..end_height.unwrap_or(u64::MAX);
            (heights.contains(&height))
                .then(|| Ok(pack.read_header(height)?.0.id()))
                .transpose()
        };
        match find_id() {
            Err(HistoryError::MissingFile { .. }) => Ok(None),
            id => Ok(id.map_err(|error| link.report_error(error))?),
        }
    }

    /// Passes the archived blocks from `height` to `last_height` to `visit`. They are not verified.
    pub fn visit_archived_blocks<E: From<LocalFault>>(
        &self,
        mut height: u64,
        last_height: u64,
        mut visit: impl FnMut(FinalBlock) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some(link) = self.0.archive.as_ref().filter(|_| height <= last_height) {
            let report_error = |error| LocalFault::from(link.report_error(error));
            let heights = self.get_pack_heights(height);
            let pack = (self.open_pack_for_scan(link, height)).map_err(report_error)?;
            for height in height..heights.end.min(last_height + 1) {
                visit(pack.read_block(height).map_err(report_error)?)?;
            }
            height = heights.end;
        }
        Ok(())
    }

    /// Opens the archive's pack of `height`, which may be of any branch, for reading it in sequence.
    pub(super) fn open_pack_for_scan(
        &self,
        link: &ArchiveLink,
        height: u64,
    ) -> error::Result<Pack> {
        let heights = self.get_pack_heights(height);
        link.open_pack(
            &get_key(PACK_PREFIX, heights.start),
            &heights,
            ReadPattern::Sequential,
        )
    }

    /// Returns the archive's latest manifest up to `max_height` whose block is in this node's chain,
    /// with its encoding.
    pub fn find_archived_snapshot(
        &self,
        max_height: u64,
    ) -> Result<Option<(Manifest, Bytes)>, LocalFault> {
        let Some(archive) = self.get_archive() else {
            return Ok(None);
        };
        let max_height = max_height.min(self.get_final_height()?.unwrap_or(0));
        let heights = archive.list_snapshots(max_height)?;
        for height in heights.into_iter().take(MAX_MANIFEST_READS) {
            let Ok(Some(header)) = self.with_archive().read_header(height) else {
                continue;
            };
            let bytes = archive.read_snapshot_object(height, None)?;
            match decode::<Manifest>(&bytes) {
                Ok(manifest) if manifest.header().id() == header.id() => {
                    return Ok(Some((manifest, bytes)));
                }
                _ => tracing::warn!(
                    height,
                    "ignoring an archived snapshot that is damaged or not of this node's chain"
                ),
            }
        }
        Ok(None)
    }
}
