//! The archive's snapshots above its last pack. A writer uploads one before its backlog of packs.

use meterchain_archive::ReadPattern;
use meterchain_types::{LocalFault, decode};

use crate::history::HistoryStore;
use crate::history::archive_gaps::read_snapshot_seeds_hash;
use crate::history::archive_link::ArchiveLink;
use crate::history::error::{HistoryError, Result};
use crate::snapshot::Manifest;

/// A snapshot that no archived block leads to.
pub(super) struct LaterSnapshot {
    pub height: u64,
    /// The slot of its block, unless the manifest is damaged.
    pub slot: Option<u64>,
}

impl HistoryStore {
    /// Returns the heights of the snapshots above [`Self::find_last_archived_height`] that are not abandoned, latest
    /// first. They are not verified.
    pub fn list_later_snapshots(&self) -> std::result::Result<Vec<u64>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(Vec::new());
        };
        let snapshots = self.list_later_snapshots_in(link)?.into_iter();
        Ok(snapshots.map(|snapshot| snapshot.height).collect())
    }

    /// Returns the height of the last block on this node's branch that a pack or a snapshot has.
    pub fn find_last_restorable_height(&self) -> std::result::Result<Option<u64>, LocalFault> {
        (self.0.archive.as_ref()).map_or(Ok(None), |link| self.find_last_restorable_height_in(link))
    }

    pub(super) fn find_last_restorable_height_in(
        &self,
        link: &ArchiveLink,
    ) -> std::result::Result<Option<u64>, LocalFault> {
        match self.list_later_snapshots_in(link)?.first() {
            Some(snapshot) => Ok(Some(snapshot.height)),
            None => self.find_last_height(link),
        }
    }

    pub(super) fn list_later_snapshots_in(
        &self,
        link: &ArchiveLink,
    ) -> std::result::Result<Vec<LaterSnapshot>, LocalFault> {
        let (last_height, mut snapshots) = (self.find_last_height(link)?, Vec::new());
        let heights = link.archive.list_snapshots(u64::MAX)?.into_iter();
        for height in heights.filter(|height| Some(*height) > last_height) {
            let manifest = decode::<Manifest>(&link.archive.read_snapshot_object(height, None)?);
            if let Ok(manifest) = &manifest
                && (self.is_snapshot_abandoned(link, manifest, last_height))
                    .map_err(|error| link.report_error(error))?
            {
                continue;
            }
            let slot = manifest.ok().map(|manifest| manifest.header().slot);
            snapshots.push(LaterSnapshot { height, slot });
        }
        Ok(snapshots)
    }

    /// Returns whether a recovery of release 0.4.0 or earlier has abandoned the snapshot: its seeds differ
    /// from those of the last live block, or equal those of the marked block after it.
    fn is_snapshot_abandoned(
        &self,
        link: &ArchiveLink,
        manifest: &Manifest,
        last_height: Option<u64>,
    ) -> Result<bool> {
        // Those releases cannot run rules with incarnations.
        if (manifest.header().get_rules()).is_ok_and(|rules| rules.has_incarnations) {
            return Ok(false);
        }
        let marks = link.list_marked_packs()?;
        let has_equal_seeds = |height: u64, is_live: bool| {
            let pack = match is_live {
                true => (self.open_live_pack(link, &marks, height, ReadPattern::Sparse)?)
                    .map(|(pack, _)| pack),
                false => Some(self.open_archived_pack(link, height)?),
            };
            let Some(pack) = pack.filter(|pack| pack.header.heights.contains(&height)) else {
                return Ok(None);
            };
            let seeds_hash = pack.read_header(height)?.0.seeds_hash;
            let snapshot_hash = read_snapshot_seeds_hash(link, manifest, height);
            Ok(snapshot_hash.map(|hash| hash == seeds_hash))
        };
        let compare_seeds = |height, is_live| match has_equal_seeds(height, is_live) {
            Err::<_, HistoryError>(error) if error.is_corruption() => Ok(None),
            result => result,
        };
        let last_height = last_height.unwrap_or(0);
        Ok(compare_seeds(last_height, true)? == Some(false)
            || compare_seeds(last_height + 1, false)? == Some(true))
    }
}
