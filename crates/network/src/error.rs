//! Failures of the network layer.

use std::net::SocketAddr;
use std::time::Duration;

use meterchain_types::{DecodeError, Hash, Incarnation, LocalFault};

use crate::SnapshotRejected;
use crate::verifier::FinalityError;

/// The reason for which the network layer could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The listening socket could not be bound.
    #[error("cannot listen on {0}: the address is in use or is not an address of this machine")]
    Bind(SocketAddr),
    /// The block history could not be read.
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

/// The reason for which a connection or a request ended.
#[derive(Debug, thiserror::Error)]
pub(crate) enum PeerError {
    #[error(transparent)]
    Transport(#[from] commonware_runtime::Error),
    #[error(
        "the peer ended the authentication: it has none of this node's network keys, or no free connection"
    )]
    Unauthenticated,
    #[error(
        "the peer ended the authentication after {0:.1?}: the round trip exceeds its limit, or it has none of this node's network keys"
    )]
    SlowAuthentication(Duration),
    #[error(
        "the handshake timed out: the round trip exceeds {0:?}, or the peer is frozen or unreachable"
    )]
    HandshakeTimeout(Duration),
    #[error("the connection was closed to make room for another peer")]
    Evicted,
    #[error("timeout")]
    Timeout,
    #[error("address {0:?} is not a resolvable host:port")]
    InvalidAddress(String),
    #[error("the address is this node's own")]
    OwnAddress,
    #[error("the peer filter excludes the peer")]
    Filtered,
    #[error("the peer declined the request")]
    Declined,
    #[error("the peer has no acyclic path to a producer")]
    NoPath,
    #[error("the peer's highest block is of another branch")]
    OtherBranch,
    #[error("the peer is in incarnation {actual}, expected {expected}")]
    OtherIncarnation {
        actual: Incarnation,
        expected: Incarnation,
    },
    #[error("a recovery has abandoned this node's blocks")]
    Abandoned,
    #[error("the peer has chain id {actual}, expected {expected}")]
    WrongChain { actual: Hash, expected: Hash },
    #[error("frame of {actual} bytes exceeds the limit of {limit}")]
    FrameTooLarge { actual: usize, limit: usize },
    #[error("malformed message: {0}")]
    Malformed(#[from] DecodeError),
    #[error("unexpected message, expected {0}")]
    Unexpected(&'static str),
    #[error(transparent)]
    Finality(#[from] FinalityError),
    #[error(transparent)]
    Snapshot(#[from] SnapshotRejected),
}

impl PeerError {
    /// Returns whether no honest node of this chain can cause the error.
    pub(crate) fn is_protocol_violation(&self) -> bool {
        match self {
            Self::Finality(error) => !matches!(error, FinalityError::UnknownEpoch(_)),
            Self::WrongChain { .. }
            | Self::FrameTooLarge { .. }
            | Self::Malformed(_)
            | Self::Unexpected(_)
            | Self::Snapshot(_) => true,
            _ => false,
        }
    }
}
