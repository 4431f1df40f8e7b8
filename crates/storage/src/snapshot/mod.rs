//! Snapshots: the state and the recent history at one final block, in parts that are verified
//! one by one against a finality certificate. `docs/operations/backup.md` describes the format.

mod export;
mod file;
mod history_parts;
mod import;
mod manifest;
mod verifier;

use meterchain_crypto::HeaderError;
use meterchain_state::InvalidSubtree;
use meterchain_types::{DecodeError, Hash, Incarnation, LocalFault, TransactionId};

pub use self::{
    export::SnapshotExport,
    file::SnapshotFile,
    import::{SnapshotImport, StagedSnapshot, import_state, resume_installation},
    manifest::{HistoryManifest, Manifest},
    verifier::SnapshotVerifier,
};
use crate::InvalidLineage;
pub use crate::TrustAnchor;

/// Why the bytes of a snapshot are refused.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum InvalidSnapshot {
    #[error("malformed encoding: {0}")]
    Malformed(#[from] DecodeError),
    #[error("malformed compression: {0}")]
    MalformedCompression(#[from] lz4_flex::block::DecompressError),
    #[error("it needs protocol version {0}, which this build does not implement")]
    UnknownProtocol(u32),
    #[error("it belongs to chain {actual}, expected {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("it holds only the state of block {0}, without a certificate or the recent history")]
    StateOnly(u64),
    #[error(transparent)]
    NotFinal(#[from] HeaderError),
    #[error("its lineage is invalid: {0}")]
    WrongLineage(#[from] InvalidLineage),
    #[error("its block {height} is of incarnation {actual}, expected {expected}")]
    OtherBranch {
        height: u64,
        actual: Incarnation,
        expected: Incarnation,
    },
    #[error("the transactions of block {0} do not match its header")]
    WrongTransactions(u64),
    #[error("the headers are not the ancestors of block {0} over one transaction lifetime")]
    WrongAncestors(u64),
    #[error("the seeds are not the seed history of block {0}")]
    WrongSeeds(u64),
    #[error("the calls of transaction {0} match no digest in the state")]
    WrongCalls(TransactionId),
    #[error(transparent)]
    WrongSubtree(#[from] InvalidSubtree),
    #[error("the subtrees combine to state root {actual}, expected {expected}")]
    WrongRoot { actual: Hash, expected: Hash },
    #[error("it has {actual} parts, expected {expected}")]
    WrongPartCount { actual: usize, expected: usize },
}

/// The failure of an import.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The source is at fault.
    #[error("invalid snapshot: {0}")]
    Invalid(InvalidSnapshot),
    /// This node is at fault.
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

impl From<InvalidSnapshot> for ImportError {
    fn from(error: InvalidSnapshot) -> Self {
        Self::Invalid(error)
    }
}
