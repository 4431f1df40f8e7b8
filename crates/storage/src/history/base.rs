//! What a node keeps about the blocks before its first segment, after pruning or a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{
    BlockHeader, Certificate, Hash, SEED_HISTORY_LENGTH, SignedHeader, TransactionId,
};

use super::error::{HistoryError, Result};
use super::record::RecordFile;
use crate::file_system::FileSystem;

const FILE_NAME: &str = "base";

/// The content of the file `base`. A history that starts at genesis has no such file.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Base {
    pub first_segment_number: u64,
    /// The `seeds_hash` of the block before `seeds[0]`.
    pub seeds_anchor: Hash,
    /// The seeds of the blocks directly before the first stored block.
    pub seeds: Vec<Hash>,
    /// The unexpired ids of earlier blocks, from a snapshot. `None` once the stored blocks cover
    /// one transaction lifetime, which pruning keeps.
    pub transaction_ids: Option<Vec<TransactionId>>,
    /// The epoch boundaries before the first stored block.
    pub boundaries: Vec<(SignedHeader, Certificate)>,
}

impl Base {
    pub fn load(file_system: &dyn FileSystem) -> Result<Self> {
        match RecordFile::open(file_system, FILE_NAME) {
            Err(HistoryError::MissingFile { .. }) => Ok(Self {
                first_segment_number: 0,
                seeds_anchor: Hash::ZERO,
                seeds: Vec::new(),
                transaction_ids: Some(Vec::new()),
                boundaries: Vec::new(),
            }),
            file => Ok(file?.read_file_header()?.0),
        }
    }

    /// Replaces the file atomically. This is the commit point of pruning and of a snapshot.
    pub fn store(&self, file_system: &dyn FileSystem) -> Result<()> {
        RecordFile::create_atomically(file_system, FILE_NAME, |file| {
            file.write_file_header(self).map(drop)
        })
    }

    pub fn has_snapshot_ids(&self) -> bool {
        (self.transaction_ids.as_ref()).is_some_and(|ids| !ids.is_empty())
    }

    /// Returns the `seeds_hash` after the first `seed_count` seeds.
    pub fn compute_seeds_hash(&self, seed_count: usize) -> Hash {
        self.seeds[..seed_count]
            .iter()
            .fold(self.seeds_anchor, |hash, seed| {
                BlockHeader::extend_seeds_hash(&hash, seed)
            })
    }

    /// Appends `seeds` and drops those that no later block can read.
    pub fn extend_seeds(&mut self, seeds: &[Hash]) {
        self.seeds.extend(seeds);
        let excess_count = self
            .seeds
            .len()
            .saturating_sub(SEED_HISTORY_LENGTH as usize);
        self.seeds_anchor = self.compute_seeds_hash(excess_count);
        self.seeds.drain(..excess_count);
        self.seeds.shrink_to_fit();
    }
}
