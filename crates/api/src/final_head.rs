//! The latest final block and the state after it.

use std::time::{Duration, Instant};

use meterchain_chain::ChainState;
use meterchain_models::Freshness;
use meterchain_types::Refusal;
use serde_json::json;

use crate::error::{ApiError, ApiResult};

/// What the API answers from.
#[derive(Clone)]
pub struct FinalHead {
    pub chain_state: ChainState,
    /// Whether the node has caught up since its start, and still applies blocks.
    pub has_caught_up: bool,
    /// Whether the node has seen conflicting certificates, so that its branch may be abandoned.
    pub has_conflict: bool,
    /// Whether peers have later blocks that the node cannot link to its own.
    pub is_branch_unknown: bool,
    /// Whether a conflict or a replay that differs has stopped the node's ledger.
    pub has_diverged: bool,
    /// Whether peers are several final blocks ahead.
    pub is_lagging: bool,
    /// Whether the node is a producer that cannot send transactions to a quorum.
    pub is_isolated: bool,
    /// How often the head has moved to a block that is not its child. After each such snapshot
    /// installation, earlier heights can have other blocks.
    pub generation: u64,
    /// When a node without delay would have received the block.
    pub due_time: Instant,
    /// The age beyond which the head is stale.
    pub max_age: Duration,
}

impl FinalHead {
    pub fn get_freshness(&self) -> Freshness {
        let age = self.due_time.elapsed();
        Freshness {
            height: self.chain_state.header.height,
            slot: self.chain_state.header.slot,
            epoch: self.chain_state.epoch.epoch,
            stale: !self.has_caught_up || self.is_lagging || self.is_isolated || age > self.max_age,
            age_ms: age.as_millis() as u64,
        }
    }

    /// Returns whether later final blocks may exist, so that nothing may be refused from this state.
    pub fn is_stale(&self) -> bool {
        self.get_freshness().stale
    }

    /// Returns whether only the admin address gives stale answers.
    pub fn may_be_abandoned(&self) -> bool {
        self.has_conflict || self.is_branch_unknown
    }

    pub fn get_time_until_stale(&self) -> Duration {
        self.max_age.saturating_sub(self.due_time.elapsed())
    }

    pub fn check_fresh(&self) -> ApiResult<()> {
        self.check_freshness(false).map(drop)
    }

    /// Returns the freshness, which is stale only if `allows_stale`.
    pub fn check_freshness(&self, allows_stale: bool) -> ApiResult<Freshness> {
        let freshness = self.get_freshness();
        match freshness.stale && !allows_stale {
            true => Err(ApiError::from(Refusal::NotReady {}).with_details(json!(freshness))),
            false => Ok(freshness),
        }
    }

    pub fn check_caught_up(&self) -> Result<(), Refusal> {
        self.has_caught_up.then_some(()).ok_or(Refusal::NotReady {})
    }
}
