//! The table of contents of a snapshot.

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_state::{Changes, Subtree, Summary, build_upper_pages};
use meterchain_types::{
    BlockHeader, Certificate, FinalBlock, Hash, MAX_LIFETIME_SLOTS, SignedHeader, Version,
};

use super::InvalidSnapshot;

/// Describes the parts of a snapshot: one for each of `subtrees`, followed by those of `history`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Manifest {
    /// The format version.
    pub version: Version<1>,
    /// The chain that `block` belongs to.
    pub chain_id: Hash,
    /// The block after which the snapshot was taken.
    pub block: FinalBlock,
    /// A partition of the state.
    pub subtrees: Vec<Subtree>,
    /// `None` if the source cannot prove its recent history. Such a snapshot can be inspected,
    /// but not installed.
    pub history: Option<HistoryManifest>,
}

/// Describes one part with the seeds, followed by the parts with transaction ids.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryManifest {
    /// The last header of each epoch before the block's.
    pub boundaries: Vec<(SignedHeader, Certificate)>,
    /// The headers before the block, oldest first. The first is too old to hold an unexpired
    /// transaction, which proves that the others are complete.
    pub ancestors: Vec<SignedHeader>,
    /// For each part with ids, the number of blocks of `ancestors[1..]` that it covers.
    pub block_counts: Vec<u16>,
}

impl Manifest {
    /// Returns the header of the snapshot's block.
    pub fn header(&self) -> &SignedHeader {
        &self.block.block.header
    }

    /// Returns the number of parts.
    pub fn count_parts(&self) -> usize {
        self.subtrees.len()
            + self
                .history
                .as_ref()
                .map_or(0, |history| 1 + history.block_counts.len())
    }

    /// Checks `subtrees` against the header's state root. Returns the summary of the state and the
    /// pages above the subtrees.
    pub fn verify_subtrees(&self) -> Result<(Summary, Changes), InvalidSnapshot> {
        let (summary, upper_pages) = build_upper_pages(&self.subtrees)?;
        let (actual, expected) = (summary.hash, self.header().state_root);
        if actual != expected {
            return Err(InvalidSnapshot::WrongRoot { actual, expected });
        }
        Ok((summary, upper_pages))
    }
}

/// Tells whether no transaction up to the block `ancestor` can be unexpired at `header`.
pub(super) fn precedes_lifetime(ancestor: &BlockHeader, header: &BlockHeader) -> bool {
    ancestor.height == 0 || ancestor.slot < header.slot.saturating_sub(MAX_LIFETIME_SLOTS)
}
