//! What tells the archive's branches apart: the signed lineages, and the marks of older releases.
//!
//! Release 0.4.0 and earlier resumed a chain within incarnation 0. They copied each abandoned pack to
//! `abandoned/HEIGHT-ID.pack`, where `HEIGHT` is its first abandoned block and `ID` the id of its last
//! one. An empty `abandoned/HEIGHT-ID.REVISION` revokes such a mark if its highest revision is odd.

use std::collections::BTreeMap;

use meterchain_archive::ReadPattern;
use meterchain_types::{Hash, LocalFault, encode};

use super::HistoryStore;
use super::archive_link::ArchiveLink;
use super::error::{HistoryError, Result};
use crate::{SignedLineage, TrustAnchor};

const MARK_PREFIX: &str = "abandoned/";
const LINEAGE_PREFIX: &str = "lineages/";

impl ArchiveLink {
    /// Returns the first abandoned height of each marked pack, by the id of its last block.
    pub(super) fn list_marked_packs(&self) -> Result<BTreeMap<Hash, u64>> {
        let parse_name = |name: &String| -> Option<((u64, Hash), u32)> {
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
        // Of several marks of one pack, the one with the lowest height stays.
        let marks = (revisions.into_iter().rev()).filter(|(_, revision)| revision % 2 == 0);
        Ok(marks.map(|((height, id), _)| (id, height)).collect())
    }
}

impl HistoryStore {
    /// Returns the archive's lineages by ascending number. It fails if one does not verify, because
    /// the archive's live branch is then unknown.
    pub fn list_archived_lineages(
        &self,
        anchor: &TrustAnchor,
    ) -> std::result::Result<Vec<SignedLineage>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(Vec::new());
        };
        let names = link.archive.list_names(LINEAGE_PREFIX, usize::MAX);
        let names = names.map_err(HistoryError::wrap_io("list", LINEAGE_PREFIX));
        let is_lineage_name = |name: &String| {
            (name.split_once('-')).is_some_and(|(number, salt)| {
                number.parse::<u32>().is_ok() && u64::from_str_radix(salt, 16).is_ok()
            })
        };
        let mut lineages = Vec::new();
        for name in
            (names.map_err(|error| link.report_error(error))?.into_iter()).filter(is_lineage_name)
        {
            let key = format!("{LINEAGE_PREFIX}{name}");
            let signed = SignedLineage::decode_verified(&link.archive.read_object(&key)?, anchor);
            lineages.push(signed.map_err(|error| {
                link.report_error(HistoryError::Archive(format!(
                    "{key} is invalid: {error}; restart a writer of that incarnation, which repairs it, or delete it"
                )))
            })?);
        }
        lineages.sort_by_key(|signed| signed.lineage().get_current().number);
        Ok(lineages)
    }

    /// Stores `signed` in the archive, if this node writes to one. Nodes that import from it then
    /// follow that branch.
    pub fn archive_lineage(&self, signed: &SignedLineage) -> std::result::Result<(), LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(());
        };
        let key = format!("{LINEAGE_PREFIX}{}", signed.lineage().get_current());
        link.archive.write_object(&key, encode(signed).into())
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
    /// if that is `None`, the stored branch lacks up to its final block.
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
        let recoveries = own.list_recoveries().iter().chain(other.list_recoveries());
        let fork_height = (recoveries.map(|recovery| recovery.height))
            .filter(|height| !own.shares_block(&other, height + 1))
            .fold(final_height, u64::min);
        let other_link = ArchiveLink::new(link.archive.with_lineage(other));
        let last_height = self.find_last_height(&other_link)?;
        Ok(last_height.unwrap_or(0).saturating_sub(fork_height))
    }
}
