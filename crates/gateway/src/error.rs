//! Why a link to a follower ends.

use meterchain_api::ApiError;
use meterchain_crypto::HeaderError;
use meterchain_storage::InvalidLineage;
use meterchain_types::Hash;

/// What no correct follower sends.
#[derive(Debug, thiserror::Error)]
pub enum Violation {
    #[error("it is on chain {0}")]
    WrongChain(Hash),
    #[error(transparent)]
    Header(#[from] HeaderError),
    #[error("block {0} is of an abandoned incarnation")]
    Abandoned(u64),
    #[error("block {0} is outside the epoch that it names")]
    WrongEpoch(u64),
    #[error("block {0} conflicts with another certified block")]
    Conflict(u64),
    #[error("block {0} is not the child of the preceding block")]
    BrokenLink(u64),
    #[error("the entries of block {0} do not match its receipts_hash or transactions_hash")]
    WrongEntries(u64),
    #[error("the ids of block {0} do not match its transaction_ids_hash or the request")]
    WrongIds(u64),
    #[error("a proof does not match the state_root of block {0}")]
    WrongState(u64),
    #[error("its recovery is invalid: {0}")]
    Lineage(#[from] InvalidLineage),
    #[error(
        "its recovery abandons block {0}, whose operator keys have not signed it; if the recovery is genuine, restart this gateway"
    )]
    ReplacedKeys(u64),
    #[error("unexpected message: {0}")]
    Protocol(&'static str),
}

#[derive(Debug, thiserror::Error)]
pub enum LinkError {
    #[error("it has sent invalid data: {0}")]
    Invalid(#[from] Violation),
    #[error("the producers of epoch {0} are unknown")]
    UnknownEpoch(u64),
    #[error("{0}")]
    Closed(String),
    /// The follower's answer to one request.
    #[error(transparent)]
    Refused(#[from] ApiError),
}

impl LinkError {
    pub fn closed(cause: impl ToString) -> Self {
        Self::Closed(cause.to_string())
    }

    pub fn unexpected_reply() -> Self {
        Violation::Protocol("the reply does not fit the request").into()
    }
}
