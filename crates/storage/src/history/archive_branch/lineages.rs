//! The archive's signed lineages, which tell its live branch.
//!
//! `lineages/NUMBER-SALT` exists from the recovery on. Once that incarnation has a final block, its
//! directory gets a copy, which proves that it has run. Its snapshot manifests hold further copies.

use std::collections::BTreeSet;

use bytes::Bytes;
use meterchain_archive::{MANIFEST_PREFIX, format_prefix};
use meterchain_types::{Incarnation, LocalFault, decode, encode};

use crate::history::HistoryStore;
use crate::history::archive_link::{ArchiveLink, PACK_PREFIX, PARTIAL_PREFIX};
use crate::history::error::{self, HistoryError};
use crate::snapshot::Manifest;
use crate::{SignedLineage, TrustAnchor};

const LINEAGE_PREFIX: &str = "lineages/";
const DIRECTORY_PREFIX: &str = "incarnations/";

/// Returns the key of the lineage of `incarnation`, and that of its copy.
fn get_lineage_keys(incarnation: Incarnation) -> [String; 2] {
    [
        format!("{LINEAGE_PREFIX}{incarnation}"),
        format_prefix(incarnation) + "lineage",
    ]
}

impl ArchiveLink {
    fn list_names(&self, prefix: &str, limit: usize) -> error::Result<Vec<String>> {
        (self.archive.list_names(prefix, limit)).map_err(HistoryError::wrap_io("list", prefix))
    }

    fn find_object(&self, key: &str) -> error::Result<Option<Bytes>> {
        (self.archive.find_object(key)).map_err(HistoryError::wrap_io("read", key))
    }

    fn has_incarnation(&self, incarnation: Incarnation) -> error::Result<bool> {
        for prefix in [PACK_PREFIX, PARTIAL_PREFIX, MANIFEST_PREFIX] {
            if !(self.list_names(&(format_prefix(incarnation) + prefix), 1)?).is_empty() {
                return Ok(true);
            }
        }
        let [_, copy_key] = get_lineage_keys(incarnation);
        Ok(self.find_object(&copy_key)?.is_some())
    }

    /// See [`HistoryStore::list_archived_lineages`]. `own` is the node's highest incarnation.
    fn list_verified_lineages(
        &self,
        anchor: &TrustAnchor,
        own: Incarnation,
    ) -> error::Result<Vec<SignedLineage>> {
        let (mut lineages, mut highest_number) = (Vec::new(), own.number);
        for incarnation in self.list_incarnations()?.into_iter().rev() {
            if let Some(signed) =
                self.find_lineage(incarnation, |signed| signed.verify(anchor).is_ok())?
            {
                highest_number = highest_number.max(incarnation.number);
                lineages.push(signed);
            } else if incarnation.number >= highest_number && incarnation != own {
                let [key, _] = get_lineage_keys(incarnation);
                let obsolete_key = match self.has_incarnation(incarnation)? {
                    true => format_prefix(incarnation),
                    false if self.find_object(&key)?.is_some() => key.clone(),
                    false => continue,
                };
                return Err(HistoryError::Archive(format!(
                    "{key} is invalid or missing; copy that recovery's file there, or start a writer of that incarnation, which repairs it. To give up that incarnation, move {obsolete_key} away"
                )));
            }
        }
        lineages.reverse();
        Ok(lineages)
    }

    /// Returns each incarnation that has a lineage or a directory, by ascending number.
    pub(super) fn list_incarnations(&self) -> error::Result<Vec<Incarnation>> {
        let parse_name = |name: &String| {
            let (number, salt) = name.split_once('-')?;
            Some((number.parse().ok()?, u64::from_str_radix(salt, 16).ok()?))
        };
        let mut pairs = BTreeSet::new();
        for prefix in [LINEAGE_PREFIX, DIRECTORY_PREFIX] {
            pairs.extend((self.list_names(prefix, usize::MAX)?.iter()).filter_map(parse_name));
        }
        let incarnations = pairs.into_iter();
        Ok((incarnations.map(|(number, salt)| Incarnation { number, salt })).collect())
    }

    /// Returns the first copy of the lineage of `incarnation` for which `is_valid` holds.
    pub(super) fn find_lineage(
        &self,
        incarnation: Incarnation,
        is_valid: impl Fn(&SignedLineage) -> bool,
    ) -> error::Result<Option<SignedLineage>> {
        let is_expected = |signed: &SignedLineage| {
            signed.lineage().get_current() == incarnation && is_valid(signed)
        };
        for key in get_lineage_keys(incarnation) {
            let signed = (self.find_object(&key)?).and_then(|bytes| decode(&bytes).ok());
            if let signed @ Some(_) = signed.filter(is_expected) {
                return Ok(signed);
            }
        }
        let prefix = format_prefix(incarnation) + MANIFEST_PREFIX;
        for name in self.list_names(&prefix, usize::MAX)? {
            let bytes = self.find_object(&format!("{prefix}{name}"))?;
            let signed = bytes.and_then(|bytes| decode::<Manifest>(&bytes).ok()?.signed_lineage);
            if let signed @ Some(_) = signed.filter(is_expected) {
                return Ok(signed);
            }
        }
        Ok(None)
    }
}

impl HistoryStore {
    /// Returns the archive's lineages by ascending number. It fails if the highest incarnation has
    /// no valid one, because the archive's live branch is then unknown.
    pub fn list_archived_lineages(
        &self,
        anchor: &TrustAnchor,
    ) -> Result<Vec<SignedLineage>, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(Vec::new());
        };
        let own = (self.get_highest_lineage()).map(|signed| signed.lineage().get_current());
        let lineages = link.list_verified_lineages(anchor, own.unwrap_or_default());
        Ok(lineages.map_err(|error| link.report_error(error))?)
    }

    /// Returns whether the archive shows that `incarnation` has finalized a block.
    pub fn has_archived_incarnation(&self, incarnation: Incarnation) -> Result<bool, LocalFault> {
        let Some(link) = &self.0.archive else {
            return Ok(false);
        };
        Ok((link.has_incarnation(incarnation)).map_err(|error| link.report_error(error))?)
    }

    /// Stores `signed` in the archive, if this node writes to one. Nodes that import from it then
    /// follow that branch.
    pub fn archive_lineage(&self, signed: &SignedLineage) -> Result<(), LocalFault> {
        let Some(link) = self.get_writable_link() else {
            return Ok(());
        };
        let [key, _] = get_lineage_keys(signed.lineage().get_current());
        link.archive.write_object(&key, encode(signed).into())
    }

    /// Makes a writer store each copy of its lineage that is due, unless a valid one exists. Returns
    /// `false` while its incarnation has no final block, which makes the second copy due.
    pub fn secure_archived_lineage(&self, anchor: &TrustAnchor) -> Result<bool, LocalFault> {
        let (Some(link), Some(own)) = (self.get_writable_link(), self.get_signed_lineage()) else {
            return Ok(true);
        };
        let has_started = self.get_final_height()? > Some(own.header().height);
        let keys = get_lineage_keys(own.lineage().get_current());
        for key in &keys[..=usize::from(has_started)] {
            if let Some(bytes) =
                (link.find_object(key)).map_err(|error| link.report_error(error))?
            {
                // Another writer's copy can have other signatures.
                let stored = SignedLineage::decode_verified(&bytes, anchor);
                if stored.is_ok_and(|stored| stored.lineage() == own.lineage()) {
                    continue;
                }
                link.archive.record_error();
                tracing::warn!("replacing {key} in the archive, which is damaged");
            }
            link.archive.write_object(key, encode(&*own).into())?;
        }
        Ok(has_started)
    }
}
