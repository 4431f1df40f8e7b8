//! Proof that a block is final.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Block, Hash, Signature, Version};

/// A quorum's finalize votes. It makes `block_id` and all of its ancestors final.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    /// The format version.
    pub version: Version<1>,
    /// The epoch of the voters.
    pub epoch: u64,
    /// The view of the votes. For the last block of an epoch it can exceed the header's view.
    pub view: u64,
    /// The parent view that the votes name.
    pub parent_view: u64,
    /// The final block.
    pub block_id: Hash,
    /// Each voter's index in the epoch's producer list, ascending, with its signature.
    pub signatures: Vec<(u16, Signature)>,
}

/// A final block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FinalBlock {
    /// The block.
    pub block: Block,
    /// `None` if the certificate of a descendant made the block final.
    pub certificate: Option<Certificate>,
}
