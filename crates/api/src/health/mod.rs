//! Decides what a node may answer, from the node's [`SyncReport`] and the age of its final block.
//!
//! Routes, feeds and submissions read only the resulting [`NodeHealth`].

mod arrival;

use std::sync::Arc;
use std::time::Duration;

pub use self::arrival::{ArrivalEstimator, BootTime};

/// Where a node stands relative to the chain's final blocks.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, borsh::BorshSerialize, borsh::BorshDeserialize,
)]
pub enum SyncPhase {
    /// It has not caught up since its start.
    #[default]
    Starting,
    /// It has never caught up since it was empty, so its blocks can be those of an abandoned branch.
    Unconfirmed,
    /// It knows of no fault.
    Current,
    /// Peers are several final blocks ahead.
    Lagging,
    /// It is a producer that cannot send transactions to a quorum.
    Isolated,
    /// It applies no more blocks, because its replay contradicts a certificate.
    Diverged,
    /// It applies no more blocks, because a recovery has abandoned its branch or it has seen a
    /// conflicting certificate.
    Conflicted,
}

impl SyncPhase {
    /// Returns whether the node has caught up since its start, and still applies blocks.
    pub fn has_caught_up(self) -> bool {
        matches!(self, Self::Current | Self::Lagging | Self::Isolated)
    }
}

/// What a node knows about its position. Each report replaces the previous one.
#[derive(Clone)]
pub struct SyncReport {
    /// Whether it keeps up.
    pub phase: SyncPhase,
    /// The longest time that blocks take from the producers into the node's state, by its round
    /// trips and its lag. `None` means that it is unknown.
    pub max_delay: Option<Duration>,
    /// Returns whether a follower's parent, or a producer's peers, answer. It is a function
    /// because silence causes no report.
    pub is_connected: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl From<SyncPhase> for SyncReport {
    fn from(phase: SyncPhase) -> Self {
        Self {
            phase,
            max_delay: None,
            is_connected: Arc::new(|| false),
        }
    }
}

/// The verdicts on a node at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodeHealth {
    /// How long ago a node without delay received the final block.
    pub age: Duration,
    /// Whether the node may answer from its state at all.
    pub has_caught_up: bool,
    /// Whether later final blocks may exist, so that nothing may be refused from the state.
    pub is_stale: bool,
    /// Whether peers are several final blocks ahead.
    pub is_lagging: bool,
    /// Whether the node applies no more blocks.
    pub has_diverged: bool,
    /// Whether its branch may be abandoned, so that only the admin address gives stale answers.
    pub may_be_abandoned: bool,
    /// Whether it can carry a socket's transactions and receipts, if its certified blocks are recent.
    pub can_serve_sockets: bool,
}

impl NodeHealth {
    /// Judges a node in `phase` whose final block has `age`.
    pub fn compute(phase: SyncPhase, age: Duration, max_age: Duration) -> Self {
        Self {
            age,
            has_caught_up: phase.has_caught_up(),
            is_stale: phase != SyncPhase::Current || age > max_age,
            is_lagging: phase == SyncPhase::Lagging,
            has_diverged: matches!(phase, SyncPhase::Diverged | SyncPhase::Conflicted),
            may_be_abandoned: matches!(phase, SyncPhase::Unconfirmed | SyncPhase::Conflicted),
            can_serve_sockets: matches!(phase, SyncPhase::Current | SyncPhase::Lagging),
        }
    }
}
