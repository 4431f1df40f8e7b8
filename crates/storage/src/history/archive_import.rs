//! Selects the archive's blocks and snapshots that a node may import or pass on.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use meterchain_archive::{BranchDirectory, ReadPattern};
use meterchain_types::{FinalBlock, Hash, LocalFault, decode};

use super::HistoryStore;
use super::archive_link::{ArchiveLink, PACK_PREFIX, PARTIAL_PREFIX, get_key};
use super::error::{self, HistoryError};
use super::pack::Pack;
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
                let abandoned = link.list_marked_packs()?;
                loop {
                    let pack =
                        self.open_live_pack(link, &abandoned, height + 1, ReadPattern::Sparse);
                    let Some((pack, end_height)) = pack? else {
                        return Ok(());
                    };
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

    /// Returns the height of the archive's last block on this node's branch. Its pack may be damaged.
    pub fn find_last_archived_height(&self) -> Result<Option<u64>, LocalFault> {
        (self.0.archive.as_ref()).map_or(Ok(None), |link| self.find_last_height(link))
    }

    pub(super) fn find_last_height(&self, link: &ArchiveLink) -> Result<Option<u64>, LocalFault> {
        let find_height = || {
            let (abandoned, pattern) = (link.list_marked_packs()?, ReadPattern::Sparse);
            let mut last_height = None;
            for directory in &link.archive.list_directories() {
                for pack in
                    self.open_partial_packs(link, directory, 0..directory.heights.end, pattern)?
                {
                    let height = pack.header.heights.start;
                    match self.open_live_pack_in(link, directory, &abandoned, height, pattern) {
                        Err(error) if error.is_corruption() => {}
                        live => last_height = last_height.max(live?.map(|(_, end)| end - 1)),
                    }
                }
                for heights in self
                    .list_directory_packs(link, directory, usize::MAX)?
                    .into_iter()
                    .rev()
                {
                    let key = get_key(&directory.prefix, PACK_PREFIX, heights.start);
                    let pack = link.open_pack(&key, &heights, pattern);
                    let mut live_heights = match pack
                        .and_then(|pack| find_live_heights(&pack, directory, &abandoned))
                    {
                        Err(error) if error.is_corruption() => {
                            heights.start..heights.end.min(directory.heights.end)
                        }
                        live_heights => live_heights?,
                    };
                    if let height @ Some(_) = live_heights.next_back() {
                        last_height = last_height.max(height);
                        break;
                    }
                }
            }
            let forks = self.list_fork_directories(link)?.into_iter();
            Ok(last_height.max(forks.map(|directory| directory.heights.end - 1).max()))
        };
        Ok(find_height().map_err(|error| link.report_error(error))?)
    }

    /// Returns the id of the archive's block at `height`, unless that is missing or abandoned.
    pub fn find_archived_id(&self, height: u64) -> Result<Option<Hash>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(None);
        };
        let find_id = || {
            let abandoned = link.list_marked_packs()?;
            (self.open_live_pack(link, &abandoned, height, ReadPattern::Sparse)?)
                .map(|(pack, _)| Ok(pack.read_header(height)?.0.id()))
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
            let (pack, end_height) =
                (self.open_pack_for_scan(link, height)).map_err(report_error)?;
            for height in height..end_height.min(last_height + 1) {
                visit(pack.read_block(height).map_err(report_error)?)?;
            }
            height = end_height;
        }
        Ok(())
    }

    /// Opens a pack of `height` for reading it in sequence up to the returned height. It is of an
    /// abandoned branch only if the archive has no other.
    pub(super) fn open_pack_for_scan(
        &self,
        link: &ArchiveLink,
        height: u64,
    ) -> error::Result<(Pack, u64)> {
        let (abandoned, pattern) = (link.list_marked_packs()?, ReadPattern::Sequential);
        if let Some(live) = self.open_live_pack(link, &abandoned, height, pattern)? {
            return Ok(live);
        }
        let heights = self.get_pack_heights(height);
        let pack = link.open_pack(&link.get_pack_key(&heights), &heights, pattern)?;
        Ok((pack, heights.end))
    }

    /// Opens the pack whose block at `height` is not abandoned, and returns where such blocks end.
    /// Until the pack with a recovery's first block is archived, that of the earlier incarnation has
    /// the preceding blocks, or that of another branch.
    pub(super) fn open_live_pack(
        &self,
        link: &ArchiveLink,
        abandoned: &BTreeMap<Hash, u64>,
        height: u64,
        pattern: ReadPattern,
    ) -> error::Result<Option<(Pack, u64)>> {
        let open_pack = |directories: &[BranchDirectory]| {
            self.open_live_pack_among(link, directories, abandoned, height, pattern)
        };
        let own = open_pack(&link.archive.list_directories());
        if !(own.as_ref()).map_or_else(HistoryError::is_corruption, Option::is_none) {
            return own;
        }
        match open_pack(&self.list_fork_directories(link)?) {
            Err(error) if !error.is_corruption() => Err(error),
            live @ Ok(Some(_)) => live,
            _ => own,
        }
    }

    /// Like [`Self::open_live_pack`], in `directories` only.
    pub(super) fn open_live_pack_among(
        &self,
        link: &ArchiveLink,
        directories: &[BranchDirectory],
        abandoned: &BTreeMap<Hash, u64>,
        height: u64,
        pattern: ReadPattern,
    ) -> error::Result<Option<(Pack, u64)>> {
        let (end_height, mut result) = (self.get_pack_heights(height).end, None);
        for directory in directories.iter().rev() {
            if directory.heights.start >= end_height || directory.heights.end <= height {
                continue;
            }
            match self.open_live_pack_in(link, directory, abandoned, height, pattern) {
                Err(error) if !error.is_corruption() => return Err(error),
                live @ Ok(Some(_)) => return live,
                failure if matches!(result, None | Some(Err(HistoryError::MissingFile { .. }))) => {
                    result = Some(failure);
                }
                _ => {}
            }
        }
        result.unwrap_or(Ok(None))
    }

    fn open_live_pack_in(
        &self,
        link: &ArchiveLink,
        directory: &BranchDirectory,
        abandoned: &BTreeMap<Hash, u64>,
        height: u64,
        pattern: ReadPattern,
    ) -> error::Result<Option<(Pack, u64)>> {
        let heights = self.get_pack_heights(height);
        let open_pack = || -> error::Result<_> {
            let key = get_key(&directory.prefix, PACK_PREFIX, heights.start);
            let pack = link.open_pack(&key, &heights, pattern)?;
            Ok((find_live_heights(&pack, directory, abandoned)?, pack))
        };
        let abandoned_id = match open_pack() {
            Ok((live, pack)) if live.contains(&height) => return Ok(Some((pack, live.end))),
            // Such a mark does not tell whether the blocks before that pack's first are abandoned too.
            Ok((live, pack)) if live.start == live.end => pack.read_last_id().map(Some),
            Err(error) if !error.is_corruption() => return Err(error),
            result => result.map(|_| None),
        };
        for pack in self.open_partial_packs(link, directory, heights.start..height + 1, pattern)? {
            let (live, last_id) = (
                find_live_heights(&pack, directory, abandoned)?,
                pack.read_last_id()?,
            );
            if live.contains(&height) && !matches!(abandoned_id, Ok(Some(id)) if id == last_id) {
                return Ok(Some((pack, live.end)));
            }
        }
        abandoned_id.map(|_| None)
    }

    /// Opens the packs in `partial-blocks/` that start within `first_heights`, except damaged ones.
    fn open_partial_packs(
        &self,
        link: &ArchiveLink,
        directory: &BranchDirectory,
        first_heights: Range<u64>,
        pattern: ReadPattern,
    ) -> error::Result<Vec<Pack>> {
        let heights = link
            .list_heights(&directory.prefix, PARTIAL_PREFIX, usize::MAX)?
            .into_iter();
        (heights.filter(|height| first_heights.contains(height)))
            .map(|height| {
                let key = get_key(&directory.prefix, PARTIAL_PREFIX, height);
                let pack = link.open_pack(&key, &self.get_pack_heights(height), pattern)?;
                pack.read_last_id().map(|_| pack)
            })
            .filter(|pack| !pack.as_ref().is_err_and(HistoryError::is_corruption))
            .collect()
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

/// Returns the heights of `pack`, which is in `directory`, that no recovery has abandoned.
fn find_live_heights(
    pack: &Pack,
    directory: &BranchDirectory,
    abandoned: &BTreeMap<Hash, u64>,
) -> error::Result<Range<u64>> {
    let (heights, marked_height) = (&pack.header.heights, abandoned.get(&pack.read_last_id()?));
    Ok(heights.start
        ..directory
            .heights
            .end
            .min(*marked_height.unwrap_or(&heights.end)))
}
