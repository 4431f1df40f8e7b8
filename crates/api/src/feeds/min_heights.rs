//! The heights that a submission requires of the node.

/// The states that may answer a submission.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
pub struct MinHeights {
    /// No older state admits a transaction.
    pub admission: u64,
    /// No older state refuses one.
    pub refusal: u64,
}
