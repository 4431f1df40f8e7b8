//! The file `lineage`: the recoveries that led to the stored blocks, and one that has abandoned them.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_state::State;
use meterchain_types::{Lineage, LocalFault};

use super::HistoryStore;
use super::error::{HistoryError, Result};
use super::record::RecordFile;
use crate::file_system::FileSystem;
use crate::{OperatorKeys, SignedLineage};

const FILE_NAME: &str = "lineage";

/// The content of the file. A history that knows no recovery has no such file.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct StoredLineages {
    /// The lineage of the stored blocks.
    own: Option<Arc<SignedLineage>>,
    /// The highest known lineage, if its branch lacks the final block.
    superseding: Option<Arc<SignedLineage>>,
}

impl StoredLineages {
    pub fn load(file_system: &dyn FileSystem) -> Result<Self> {
        match RecordFile::open(file_system, FILE_NAME) {
            Err(HistoryError::MissingFile { .. }) => Ok(Self::default()),
            file => Ok(file?.read_file_header()?.0),
        }
    }
}

impl HistoryStore {
    /// Returns the recoveries on the branch of the stored blocks. It reads no file.
    pub fn get_lineage(&self) -> Lineage {
        let signed = self.get_signed_lineage();
        signed.map_or_else(Lineage::default, |signed| signed.lineage().clone())
    }

    /// Returns the proof of [`Self::get_lineage`], unless that is empty.
    pub fn get_signed_lineage(&self) -> Option<Arc<SignedLineage>> {
        self.0.lineages.lock().own.clone()
    }

    /// Returns the known lineage with the highest number, which can be of another branch.
    pub fn get_highest_lineage(&self) -> Option<Arc<SignedLineage>> {
        let lineages = self.0.lineages.lock();
        lineages.superseding.clone().or(lineages.own.clone())
    }

    /// Returns the number of [`Self::get_highest_lineage`], or 0.
    pub fn get_highest_incarnation_number(&self) -> u32 {
        (self.get_highest_lineage()).map_or(0, |signed| signed.lineage().get_current().number)
    }

    /// Returns whether a recovery has abandoned the final block.
    pub fn is_abandoned(&self) -> bool {
        self.0.lineages.lock().superseding.is_some()
    }

    /// Returns whether the branch of `lineage` has every stored final block.
    pub fn is_on_branch(&self, lineage: &Lineage) -> std::result::Result<bool, LocalFault> {
        let final_height = self.get_final_height()?.unwrap_or(0);
        // A recovery of release 0.4.0 or earlier has left two branches in incarnation 0.
        let has_other_id =
            (lineage.list_recoveries().iter()).try_fold(false, |found, recovery| {
                let header = self.without_archive().read_header(recovery.height)?;
                Ok::<_, LocalFault>(
                    found || header.is_some_and(|own| own.id() != recovery.block_id),
                )
            })?;
        Ok(!has_other_id && self.get_lineage().shares_block(lineage, final_height))
    }

    /// Returns whether the node follows the verified `signed` from a peer or the archive. `state` is its
    /// latest one.
    ///
    /// It gives up blocks only for keys that are still the operator's in `state`. Otherwise a replaced
    /// key could stop the chain, by resuming it from a block before the replacement.
    pub fn accepts_lineage(
        &self,
        signed: &SignedLineage,
        state: &State,
    ) -> std::result::Result<bool, LocalFault> {
        Ok(
            signed.lineage().get_current().number > self.get_highest_incarnation_number()
                && (self.is_on_branch(signed.lineage())?
                    || (signed.check_signatures(&OperatorKeys::read(state)?)).is_ok()),
        )
    }

    /// Durably records the verified `signed`, unless its number is not the highest. The history then
    /// follows its branch or, if that lacks the final block, is abandoned. No block may be appended
    /// during the call, and none of an earlier incarnation above the fork after it.
    pub fn record_lineage(&self, signed: SignedLineage) -> std::result::Result<(), LocalFault> {
        if signed.lineage().get_current().number <= self.get_highest_incarnation_number() {
            return Ok(());
        }
        let lineages = match self.is_on_branch(signed.lineage())? {
            true => StoredLineages {
                own: Some(signed.into()),
                superseding: None,
            },
            false => StoredLineages {
                own: self.get_signed_lineage(),
                superseding: Some(signed.into()),
            },
        };
        RecordFile::create_atomically(&*self.0.file_system, FILE_NAME, |file| {
            file.write_file_header(&lineages)
        })?;
        *self.0.lineages.lock() = lineages;
        self.select_archive_branch();
        Ok(())
    }

    pub(super) fn select_archive_branch(&self) {
        if let Some(link) = &self.0.archive {
            link.archive.set_lineage(self.get_lineage());
            link.reset_links();
        }
    }
}
