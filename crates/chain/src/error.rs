//! Verdicts on blocks, kept apart from failures of this node.

use meterchain_metering::InvalidReceipt;
use meterchain_types::{LocalFault, Name, Refusal, TransactionId};

/// Why a block was not applied.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlockError {
    /// Every honest node rejects the block, permanently.
    #[error("the block breaks rule {rule}: {0}", rule = .0.rule())]
    Invalid(#[from] InvalidBlock),
    /// This node failed. The block may be valid.
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

/// A broken validity rule.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum InvalidBlock {
    #[error(
        "slot {slot} is not after the parent's slot {parent_slot}, or has no 64-bit block time"
    )]
    SlotOutOfOrder { slot: u64, parent_slot: u64 },
    #[error("{field} is {recorded}, but the parent requires {expected}")]
    WrongPosition {
        field: &'static str,
        recorded: String,
        expected: String,
    },
    #[error(
        "the header of view {view} names producer {producer}, but is not from the leader of that view"
    )]
    WrongProducer { view: u64, producer: Name },
    #[error("transaction {id}: {refusal}")]
    InvalidTransaction {
        id: TransactionId,
        refusal: Box<Refusal>,
    },
    #[error("transaction {id} is already on this branch")]
    DuplicateTransaction { id: TransactionId },
    #[error("transaction {id}: {error}")]
    InvalidReceipt {
        id: TransactionId,
        error: Box<InvalidReceipt>,
    },
    #[error("the seed proof does not verify for producer {producer}")]
    InvalidSeedProof { producer: Name },
    #[error("transaction {id}: draw {draw_index} is not derived from the block's seed")]
    WrongDraw { id: TransactionId, draw_index: u32 },
    #[error("entry {id} neither records a requested seed nor settles its contract's oldest ticket")]
    UnexpectedDrawEntry { id: TransactionId },
    #[error("the signature for the tickets of block {height} does not verify")]
    InvalidTicketSeed { height: u64 },
    #[error("transaction {id} uses {required} {resource}, but the block has {remaining} left")]
    LimitExceeded {
        id: TransactionId,
        resource: &'static str,
        required: u64,
        remaining: u64,
    },
    #[error("the header's {field} is {recorded}, but replay gives {expected}")]
    CommitmentMismatch {
        field: &'static str,
        recorded: String,
        expected: String,
    },
    #[error("the rejected settlement {id} is not followed by its postponement")]
    MissingPostponement { id: TransactionId },
    #[error("transaction {id} is not the scheduled call that is due at its position")]
    UnexpectedScheduledCall { id: TransactionId },
    #[error(
        "the block has room for the due call of {contract}.{action} under key {key}, but lacks it"
    )]
    MissingScheduledCall {
        contract: Name,
        action: Name,
        key: u64,
    },
}

impl InvalidBlock {
    /// Returns the number of the broken rule, `"R1"` to `"R14"`, as in
    /// `docs/reference/protocol.md`.
    pub fn rule(&self) -> &'static str {
        match self {
            Self::SlotOutOfOrder { .. }
            | Self::WrongPosition { .. }
            | Self::WrongProducer { .. } => "R1",
            Self::InvalidTransaction { .. } | Self::DuplicateTransaction { .. } => "R2",
            Self::InvalidReceipt { error, .. } => error.rule(),
            Self::InvalidSeedProof { .. } | Self::WrongDraw { .. } => "R8",
            Self::LimitExceeded { .. } => "R11",
            Self::CommitmentMismatch { .. } => "R12",
            Self::UnexpectedDrawEntry { .. }
            | Self::InvalidTicketSeed { .. }
            | Self::MissingPostponement { .. } => "R14",
            Self::UnexpectedScheduledCall { .. } | Self::MissingScheduledCall { .. } => "R13",
        }
    }
}

/// Evaluates to the name and both values of the first listed field in which two structs differ.
macro_rules! find_differing_field {
    // This form does not compile unless it lists every field of `$name` but `$skipped`.
    ($recorded:expr, $expected:expr, $name:ident without $skipped:ident, [$($field:ident),+]) => {{
        let $name { $skipped: _, $($field: _),+ } = $recorded;
        find_differing_field!($recorded, $expected, [$($field),+])
    }};
    ($recorded:expr, $expected:expr, [$($field:ident),+]) => {
        None$(.or_else(|| {
            let (recorded, expected) = (&$recorded.$field, &$expected.$field);
            (recorded != expected).then(|| {
                (stringify!($field), crate::error::format_value(recorded), crate::error::format_value(expected))
            })
        }))+
    };
}

pub(crate) use find_differing_field;

/// Formats `value` for a message, truncated because a producer chooses its size.
pub(crate) fn format_value(value: &impl std::fmt::Debug) -> String {
    format!("{value:?}").chars().take(400).collect()
}
